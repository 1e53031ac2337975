package main

import (
	"strings"
	"testing"
)

// These tests are of the directories that both the lab and an image have.

func TestAJobInAnImageIsNotToldThatDataInLocalShareIsMissing(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, "cd "+data+"; mkdir -p .local/share; mv wind2 .local/share")
	file := data + "/.local/share/wind2"
	d.says(2, "HOME="+data+" "+exec+"runs -- wind "+file, "--include "+file)
	d.sh(0, "HOME="+data+" "+exec+"runs --include "+file+" -- wind "+file)
	d.has("runs/job/stdout", "storm\n")
}

// countingModel says how many names in a directory begin with a w.
const countingModel = `cc -w -static -o ../image/usr/bin/count -xc - <<'END'
#include <dirent.h>
#include <stdio.h>
int isWind(const struct dirent *e) { return e->d_name[0] == 'w'; }
int main(int count, char **arg) { struct dirent **found; printf("%d", scandir(arg[1], &found, isWind, 0)); }
END`

func TestAListingOfADirectoryThatAnImageHasTooLacksNoFileOfTheLabs(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, "mkdir -p ../image"+data+"/its-own; "+countingModel)
	d.says(2, exec+"runs -- count "+data, "--include "+data+"/wind1")
	// Only the second member, which has no trial at first, lists it.
	if c := d.start(exec + "late -- count '{/usr," + data + "}'"); c.status() == 0 || !strings.Contains(c.printed.String(), "--include "+data+"/wind1") {
		t.Errorf("a listing that no trial has made:\n%s", &c.printed)
	}
	d.sh(0, exec+"later --include '"+data+"/wind{1..2}' -- count '{/usr,"+data+"}'")
	second := strings.ReplaceAll(data, "/", "_") + "/stdout"
	d.has("later/"+second, "2")
	d.sh(0, exec+"hidden --hide '"+data+"/wind{1..2}' -- count '{/usr,"+data+"}'")
	d.has("hidden/"+second, "0")
	d.sh(0, exec+"runs --include '"+data+"/wind{1..2}' -- count "+data)
	d.has("runs/job/stdout", d.sh(0, "../image/usr/bin/count "+data))
}

func TestARepeatFindsTheLabsNewFileInADirectoryThatAnImageHasToo(t *testing.T) {
	d, exec, data := imageDesk(t)
	command := exec + "runs -- wind '" + data + "/wind{3..4}'"
	d.sh(0, "mkdir ../image"+data+"; echo breeze >../image"+data+"/wind3; "+command)
	d.says(0, "touch "+data+"/notes; "+command, "already has")
	if c := d.start("echo gale >" + data + "/wind4; " + command); c.status() == 0 || !strings.Contains(c.printed.String(), "--include "+data+"/wind4") {
		t.Fatalf("the lab's new file:\n%s", &c.printed)
	}
	d.sh(0, strings.Replace(command, " -- ", " --include "+data+"/wind4 -- ", 1))
	d.has("runs/4/stdout", "gale\n")
}

func TestNoResultBelowVarLibIsLostBesideAnImage(t *testing.T) {
	d, exec, _ := imageDesk(t)
	d.sh(2, "unshare --map-root-user --mount sh -c 'mount -t tmpfs none /var/lib && mkdir /var/lib/ocean && "+exec+"runs -- wind /var/lib/ocean/result w'")
}

func TestARepeatKeepsNoListingInAnImageThatLacksTheLabsNewFile(t *testing.T) {
	d, exec, data := imageDesk(t)
	d.sh(0, "rm "+data+"/wind?; mkdir -p ../image"+data+"/later/its-own; "+countingModel)
	first, second, neither := exec+"first -- count "+data, exec+"second -- count '{/usr,"+data+"}'", exec+"neither -- count /usr"
	for _, command := range []string{first, second, neither} {
		d.sh(0, command)
		d.says(0, command, "already has")
	}
	d.says(2, "echo gale >"+data+"/wind3; "+first, "--include "+data+"/wind3")
	if c := d.start(second); c.status() == 0 || !strings.Contains(c.printed.String(), "--include "+data+"/wind3") {
		t.Errorf("a listing that no trial has made:\n%s", &c.printed)
	}
	d.says(0, neither, "already has")

	// The lab did not have this directory when the job ran.
	later := exec + "later -- count " + data + "/later"
	d.sh(0, later)
	d.says(2, "mkdir "+data+"/later; echo gale >"+data+"/later/wind4; "+later, "--include "+data+"/later/wind4")
}
