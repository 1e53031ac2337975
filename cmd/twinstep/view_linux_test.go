package main

import (
	"os"
	"strings"
	"testing"
)

// This model of an image goes on without an input that is missing, and without a result that it cannot write.
const lenientModel = `mkdir -p ../image/{etc,usr/bin,var/tmp}; echo root:x:0:0:of-the-image::/bin/sh >../image/etc/passwd; echo of-the-image >../image/etc/localtime
cc -w -static -o ../image/usr/bin/wind -xc - <<'END'
#include <stdio.h>
int main(int count, char **arg) {
	FILE *file = fopen(arg[1], count > 2 ? arg[2] : "r");
	if (!file) puts("default");
	for (int c = 0; file && c != '\n' && (c = getc(file)) != EOF;) putchar(c);
}
END`

// dataDirectory makes one that is not in /tmp, which every job has.
func (d *desk) dataDirectory() string {
	data, err := os.MkdirTemp("/var/tmp", "twinstep-")
	if err != nil {
		d.t.Skip(err)
	}
	d.t.Cleanup(func() { os.RemoveAll(data) })
	return data
}

// imageDesk returns the start of a command that runs in that image, and a directory of the lab's data.
func imageDesk(t *testing.T) (d *desk, exec, data string) {
	d = newDesk(t).staffed()
	data = d.dataDirectory()
	d.sh(0, lenientModel)
	d.sh(0, "cd "+data+"; echo calm >wind1; echo storm >wind2")
	if exec = "twinstep exec --root ../image "; d.start("unshare --map-root-user --mount true").status() != 0 {
		exec += "--jail-only "
	}
	return d, exec + "--out ", data
}

func TestAJobInAnImageIsNotToldThatTheLabsDataIsMissing(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, exec+"pattern --include '"+data+"/wind{1..2}' -- wind '"+data+"/wind{1..2}'")
	d.has("pattern/2/stdout", "storm\n")
	d.sh(0, "mkdir inputs; ln -s "+data+"/wind? inputs; "+exec+"linked --include inputs -- wind 'inputs/wind{1..2}'")
	d.has("linked/2/stdout", "storm\n")
	d.sh(0, `echo gale | tee wind3 wind4; ln -s "$PWD" `+data+"/project; "+exec+"through -- wind '"+data+"/project/wind{3..4}'")
	d.has("through/4/stdout", "gale\n")
	// Only the second member, which has no trial at first, asks for the lab's file.
	if said := d.start(exec + "late -- wind '{none," + data + "/wind2}'"); said.status() == 0 || !strings.Contains(said.printed.String(), "--include "+data+"/wind2") {
		t.Errorf("a file that is not included:\n%s", &said.printed)
	}
}

func TestNoFileBesideAnImageTravelsUnnamedAndNoResultIsLostThere(t *testing.T) {
	d, exec, data := imageDesk(t)
	if said := d.sh(2, "echo for-the-lab-alone >"+data+"/notes; "+exec+"read -- wind "+data+"/notes"); !strings.Contains(said, "--include "+data+"/notes") {
		t.Error(said)
	}
	d.clusterLacks("for-the-lab-alone")
	for _, before := range []string{"", "mkdir -p ../image" + data + "/its-own; "} {
		if said := d.sh(2, before+exec+"written -- wind "+data+"/result w"); !strings.Contains(said, "--may-lose "+data) {
			t.Error(said)
		}
	}
}

func TestAJobInAnImageHasTheLabsZoneAndUser(t *testing.T) {
	d, exec, _ := imageDesk(t)
	d.sh(0, exec+"runs -- wind '/etc/{passwd,localtime}'")
	d.sh(0, "! grep of-the-image runs/passwd/stdout && (head -1 /etc/localtime || echo default) | cmp - runs/localtime/stdout")
}

func TestToIncludeAFileOfAnImageDoesNotTakeItAway(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, "echo ours >"+data+"/lib2.so; mkdir ../image"+data+"; echo ice | tee ../image"+data+"/lib{1,2}.so")
	d.sh(0, exec+"runs --include "+data+"/lib1.so --include "+data+"/lib2.so -- wind '"+data+"/lib{1..2}.so'")
	d.has("runs/1/stdout", "ice\n")
	d.has("runs/2/stdout", "ice\n")
	d.sh(0, "echo old | tee ../image"+data+"/wind{1,2}; "+exec+"data --include '"+data+"/wind{1..2}' -- wind '"+data+"/wind{1..2}'")
	d.has("data/2/stdout", "storm\n")
}

// A name that is not UTF-8 keeps a directory from being stored, as another disk does.
func TestARepeatSeesANewFileInAPartOfARootThatIsNotStored(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `mkdir -p ../venv/data/obs; touch ../venv/pyvenv.cfg ../venv/data/obs/1 ../venv/data/$'\xff'`)
	const command = execInto + "runs --root ../venv --clean-env -- bash -c 'cd ../venv/data/obs; echo *'"
	d.sh(0, command)
	d.sh(0, "touch ../venv/data/obs/2; "+command)
	d.sh(0, "grep -rx '1 2' runs")
}

func TestWithARootTheCommandIsTheOneThatAShellWouldRun(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `mkdir ../venv ../plots ../old new; touch ../{venv,plots}/pyvenv.cfg
		for dir in new ../old; do printf '#!/bin/sh\necho %s\n' $dir >$dir/ocean; chmod +x $dir/ocean; done`)
	d.sh(0, `PATH=./new:$PWD/../old:$PATH twinstep exec --clean-env --out runs --root ../venv -- ocean '{1..2}'`)
	d.has("runs/2/stdout", "new\n")
	if said := d.sh(2, execInto+"two --root ../venv --root ../plots -- true"); !strings.Contains(said, "only one") {
		t.Error(said)
	}
}

func TestTheComparisonInAnImageChangesNoFileOfTheLabs(t *testing.T) {
	d, exec, data := imageDesk(t)
	for _, out := range []string{"beside", "included --include " + data} {
		d.start(exec + out + " --may-lose " + data + " -- wind " + data + "/wind1 w").status()
		if d.start("cd "+data+"; grep calm wind1 || ! echo calm >wind1").status() != 0 {
			t.Errorf("--out %s has emptied the lab's file", out)
		}
	}
	d.has("included/job/stdout", "default\n")
}

func TestWhatIsHiddenBesideAnImageIsMissingInTheComparisonToo(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, exec+"runs --hide "+data+"/wind1 -- wind "+data+"/wind1")
	d.has("runs/job/stdout", "default\n")
}

func TestAJobMayBeGivenAFileInsideARootOfItsFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir -p venv/etc; touch venv/pyvenv.cfg; echo usual | tee venv/etc/{grid,tides}; echo given >../tides")
	d.sh(0, "twinstep exec --out runs --root venv --file venv/etc/tides=../tides -- cat venv/etc/grid venv/etc/tides")
	d.has("runs/job/stdout", "usual\ngiven\n")
	d.has("venv/etc/tides", "usual\n")
}

func TestAnImagesProgramsHideTheLabsSoftwareButNotItsData(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.says(2, "mkdir -p ../image"+data+"/bin; "+exec+"runs -- wind "+data+"/wind2", "--include "+data+"/wind2")
	d.sh(0, "mkdir "+data+"/lib; echo ours >"+data+"/lib/plugin; "+exec+"runs -- wind "+data+"/lib/plugin")
	d.has("runs/job/stdout", "default\n")
}

func TestNoResultIsLostOnARemovableDiskBesideAnImage(t *testing.T) {
	d, exec, _ := imageDesk(t)
	if strings.Contains(exec, "--jail-only") {
		t.Skip("it needs a user namespace")
	}
	for _, before := range []string{"", "mkdir -p ../image/run/lock; "} {
		d.says(2, before+"unshare --map-root-user --mount sh -c 'mount -t tmpfs none /run && mkdir -p /run/media/disk && "+exec+"runs -- wind /run/media/disk/result w'", "--may-lose /run/media")
	}
}

func TestAJobInAnImageMayIncludeMorePathsThanFitInAnArgument(t *testing.T) {
	d, exec, data := imageDesk(t)
	long := data + "/" + strings.Repeat("w", 200)
	d.sh(0, "echo gale | tee "+long+"{1..700}; "+exec+"runs --include '"+long+"{1..700}' -- wind "+long+"7")
	d.has("runs/job/stdout", "gale\n")
}
