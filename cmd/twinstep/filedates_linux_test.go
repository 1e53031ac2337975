package main

import (
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

func TestADateAfter2262KeepsItsOrder(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo 'touch -d 2050-01-01 old; touch -d 2${1}00-01-01 new; ls -t old new | sed -n 1p; rm old new' >run.sh; `+execInto+"runs --clean-env -- sh run.sh '{1..3}'")
	d.has("runs/3/stdout", "new\n")
}

func TestAJobReadsBackATimeOfAccessThatItHasSet(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `echo 'touch -d 2001-01-01 t2; touch -d 2002-01-01 t1; touch -a t$1; ls -tu t1 t2 | sed -n 1p; rm t1 t2' >run.sh; `+execInto+"runs --clean-env -- sh run.sh '{1..2}'")
	d.has("runs/2/stdout", "t2\n")
}

func TestKnownBugASavedFileLacksADateAfter2262(t *testing.T) {
	known.Failing(t, "b2-mutes-1", `has "2262\n", not "2300\n"`)
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs --clean-env -- touch -d '2{3..4}00-06-01' far")
	d.sh(0, "date -r runs/*3*/far +%Y >year")
	d.has("year", "2300\n")
}

func TestTheRunOutsideHasTheLabsDateAfter2262(t *testing.T) {
	d := newDesk(t).staffed()
	if d.sh(0, "mkdir in; echo a | tee restart in/a >../said; touch -d 2300-06-01 restart in/a; date -r restart +%Y") != "2300\n" {
		t.Skip("this file system has no such dates")
	}
	d.sh(0, `echo 'date -r restart +%Y; date -r a +%Y' >run.sh; twinstep exec --out runs --clean-env --file in -- sh run.sh '{1..2}'`)
	d.has("runs/2/stdout", "2300\n2300\n")
}
