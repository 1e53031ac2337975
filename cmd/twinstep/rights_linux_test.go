package main

import (
	"os"
	"strings"
	"testing"
)

// humbly returns the words that make the modes of files bind a command, even one of root's.
func (d *desk) humbly() string {
	const rights = "-dac_override,-dac_read_search,-fowner"
	words := "setpriv --bounding-set " + rights + " --inh-caps " + rights + " "
	if os.Geteuid() != 0 {
		return ""
	} else if d.start("touch ../shut; chmod 0 ../shut; "+words+"test ! -r ../shut").status() != 0 {
		d.t.Skip("root cannot give up its rights here")
	}
	return words
}

func TestAnInputThatTheLabMayNotReadDoesNotLookMissing(t *testing.T) {
	d := newDesk(t).staffed()
	exec := d.humbly() + "twinstep exec --clean-env --out "
	d.sh(0, "echo observed >forcing; chmod 0 forcing")
	if said := d.sh(1, exec+"runs -- bash -c 'if [ -f forcing ]; then cat forcing; else echo default; fi'"); !strings.Contains(said, "Permission denied") {
		t.Error(said)
	}
	d.sh(0, exec+"asks -- bash -c '[ -f forcing ] && [ ! -r forcing ] && echo shut' '{1..2}'")
	d.has("asks/2/stdout", "shut\n")
}

func TestASearchPassesOverADirectoryThatTheLabMayNotList(t *testing.T) {
	d := newDesk(t).staffed()
	exec := d.humbly() + "twinstep exec --clean-env --out "
	d.sh(0, "mkdir obs shut; touch {obs,shut}/a.nc; chmod 0 shut")
	defer os.Chmod(d.dir+"/shut", 0o755)
	for _, out := range []string{"../runs", "../all --include shut"} {
		d.sh(0, exec+out+" -- bash -c 'echo */*.nc; [ -r shut ] || echo shut' '{1..2}'")
		d.has(strings.Fields(out)[0]+"/2/stdout", "obs/a.nc\nshut\n")
	}
}

// Like fontconfig, this model tries to get the right to write, and then to make a file with a random name.
func TestAJobMayTryAnyNameWhereNoResultsAre(t *testing.T) {
	d := newDesk(t).staffed()
	data := d.dataDirectory()
	d.sh(0, "mkdir -p "+data+`/{fonts,home/.cache,theirs}; cc -w -o plot -xc - <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
int main(int count, char **arg) {
	char name[999];
	chmod(arg[1], 0755), sprintf(name, "%s/XXXXXX", arg[1]), mkstemp(name), puts("plotted");
}
END`)
	d.sh(2, execInto+"refused -- ./plot "+data+"/fonts")
	d.sh(0, execInto+"flag --may-lose "+data+"/fonts -- ./plot "+data+"/fonts '{1..2}'")
	d.sh(0, "HOME="+data+"/home "+execInto+"cache -- ./plot "+data+"/home/.cache '{1..2}'")
	if d.start("chown 4242 "+data+"/theirs").status() == 0 {
		d.sh(0, d.humbly()+"twinstep exec --jail-only --out theirs -- ./plot "+data+"/theirs '{1..2}'")
	}
}

func TestAJobCannotWriteAFileOfItsFolderThatTheLabCannot(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "touch log; chown 4242 log || chmod 444 log")
	if os.Geteuid() == 0 && d.start("test -O log").status() == 0 {
		t.Skip("root cannot give a file away here, and may write all of its own")
	}
	d.sh(0, d.humbly()+"twinstep exec --clean-env --out runs -- bash -c 'echo more >>log || echo refused'")
	d.has("runs/job/stdout", "refused\n")
}

func TestTheComparisonClearsUpAfterAModelThatSealsADirectory(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir ../tmp; TMPDIR="+d.root+"/tmp "+d.humbly()+"twinstep exec --clean-env --out runs -- bash -c 'mkdir out; echo 1 >out/a; chmod 555 out'")
	d.sh(0, "chmod -R u+w runs ../tmp; ! ls -d ../tmp/twinstep-check-*")
}
