package main

import "testing"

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

func TestASavedFileHasADateAfter2262(t *testing.T) {
	d := newDesk(t).staffed()
	if d.start("touch -d 2400-06-01 ../far && [ $(date -r ../far +%Y) = 2400 ]").status() != 0 {
		t.Skip("this file system has no such dates")
	}
	d.script("run.sh", `[ ! -e far ] || date -r far +%Y; touch -d ${1}00-06-01 far; touch -d 2350-01-01 other`)
	d.sh(0, compared+"../mon -- ./run.sh '{23,24}'; date -r ../mon/23/far +%Y >../year")
	d.has("../year", "2300\n")
	d.sh(0, compared+"../tue --after ../mon -- ./run.sh '{23,24}'")
	d.has("../tue/24/stdout", "2400\n")

	// Most file systems end in 2446. The files then keep their order.
	d.sh(0, execInto+"../farther --clean-env -- sh -c 'touch -d 9000-01-01 a; touch -d 9100-01-01 b; touch -d 2300-01-01 c'")
	d.sh(0, "cd ../farther/job; [ b -nt a ] && [ a -nt c ]")
}

func TestTheRunOutsideHasTheLabsDateAfter2262(t *testing.T) {
	d := newDesk(t).staffed()
	if d.sh(0, "mkdir in; echo a | tee restart in/a >../said; touch -d 2300-06-01 restart in/a; date -r restart +%Y") != "2300\n" {
		t.Skip("this file system has no such dates")
	}
	d.sh(0, `echo 'date -r restart +%Y; date -r a +%Y' >run.sh; twinstep exec --out runs --clean-env --file in -- sh run.sh '{1..2}'`)
	d.has("runs/2/stdout", "2300\n2300\n")
}
