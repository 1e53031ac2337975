package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The model of an image goes through a table, and then reads the file that it is told to.
const imagesModel = `mkdir -p ../image/opt ../image/usr/bin ../image/etc ../image/root/.ssh; cc -w -O1 -static -o ../image/usr/bin/tides -xc - <<'END'
#include <stdio.h>
int main(int count, char **arg) {
	unsigned long sum = 0;
	char word[99] = "";
	FILE *table = fopen("/opt/table", "r"), *last;
	for (long day = 0; day < 40; day++) {
		fseek(table, day << 20, SEEK_SET), sum += getc(table);
		for (int i = 0; i < 5000000; i++) sum = sum * 31 + i;
	}
	if (last = fopen(arg[1], "r")) fscanf(last, "%98s", word);
	printf("%s\n", word), fprintf(fopen("sum", "w"), "%lu\n", sum);
}
END
head -c 40M /dev/urandom >../image/opt/table; echo neap >../image/opt/neap; echo spring >../image/etc/spring; ln -s /etc/spring ../image/opt/spring
echo private >../outside; ln -s /etc/hostname ../image/opt/host; ln -s ../../outside ../image/opt/up; echo hunter2-of-the-image >../image/root/.ssh/id_rsa; ln -s /root/.ssh/id_rsa ../image/opt/key`

// blobsOver describes, by path, the files of at least this size that the cluster's machines have.
func (d *desk) blobsOver(size int64) map[string]fs.FileInfo {
	found := map[string]fs.FileInfo{}
	filepath.Walk(filepath.Join(d.root, "cluster"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Size() >= size && len(info.Name()) >= 64 {
			found[path] = info
		}
		return nil
	})
	return found
}

func TestAJobHasAllOfAnImageAndNothingElse(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, imagesModel)
	flags := "--root ../image"
	if d.start("unshare --map-root-user --mount true").status() != 0 {
		flags += " --jail-only"
	}
	command := "twinstep exec " + flags + " --out runs -- tides '/opt/{neap,spring,none,host,up}'"
	d.sh(0, command)
	for member, want := range map[string]string{"neap": "neap", "spring": "spring", "none": "", "host": "", "up": ""} {
		d.has("runs/"+member+"/stdout", want+"\n")
	}
	fetched := d.blobsOver(40 << 20)
	if said := d.sh(2, execInto+"keys --root ../image -- tides '/opt/{neap,key}'"); !strings.Contains(said, "keys or tokens") {
		t.Errorf("a job that opens a key:\n%s", said)
	}
	d.clusterLacks("hunter2-of-the-image")
	again := d.blobsOver(40 << 20)
	for path, info := range again {
		if !os.SameFile(fetched[path], info) || len(again) != 3 {
			t.Errorf("a second program with the same image has brought %s, one of %d copies", path, len(again))
		}
	}

	batches := len(d.batches())
	if d.sh(0, command); len(d.batches()) != batches {
		t.Error("the same command has run its jobs again")
	}
	d.sh(0, "echo new >../image/opt/none; "+command)
	d.has("runs/none/stdout", "new\n")
}

func TestEvidenceHasOnlyThePartsOfAnImageThatItsStepRead(t *testing.T) {
	d := newDesk(t).hire("", "ada").hire("lie:seed=1", "liar").replays(false)
	run := d.start(imagesModel + "\n" + execInto + "runs --root ../image -- tides /opt/neap")
	var verdict struct{ ID, Worker, Kind string }
	d.until("the liar has a verdict", func() bool {
		return json.Unmarshal([]byte(d.sh(0, "twinstep verdicts --json")), &verdict) == nil || run.hasEnded()
	})
	d.replays(true).hire("", "bob")
	run.exits(0)
	d.must(json.Unmarshal([]byte(d.sh(0, "twinstep verdicts --json")), &verdict))
	var checkpoint struct{ CA string }
	d.must(json.Unmarshal([]byte(d.sh(0, "twinstep checkpoint --json")), &checkpoint))
	d.sh(0, fmt.Sprintf("twinstep evidence %s >evidence && env -u TWINSTEP_TOKEN twinstep verify evidence --ca %s", verdict.ID, checkpoint.CA))
	if size := len(d.read("evidence")); verdict.Worker != "liar" || verdict.Kind != "wrong-step" || size > 20<<20 {
		t.Errorf("the verdict is %+v, and its evidence has %d bytes", verdict, size)
	}
}
