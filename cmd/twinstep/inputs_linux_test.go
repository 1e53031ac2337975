package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// published returns a desk whose folder has a copy in ../pub, and a function that checks the outputs of a command against that copy.
func published(t *testing.T, setUp string) (*desk, func(status int, command, change, flags, want string)) {
	d, runs := newDesk(t).staffed(), 0
	d.sh(0, setUp+"; cp -a . ../pub")
	return d, func(status int, command, change, flags, want string) {
		t.Helper()
		if command != "" {
			runs++
			d.sh(0, fmt.Sprintf("cp -a ../pub ../lab%d; cd ../lab%[1]d; %s", runs, strings.Replace(command, "EXEC", fmt.Sprint(execInto, "../runs", runs), 1)))
			d.sh(0, "twinstep receipt "+d.lastBatch().Name+" >../receipt")
		}
		verify := fmt.Sprintf("twinstep verify ../receipt --ca %s --output ../runs%d --inputs . %s", d.Client.Pin(), runs, flags)
		if said := d.sh(status, "rm -rf ../copy; cp -a ../pub ../copy; cd ../copy\n"+change+"\n"+verify); !strings.Contains(said, want) {
			t.Errorf("%s; %s; %s printed %s", command, change, verify, said)
		}
	}
}

func TestAFolderIsComparedWithEachJobsInBothDirections(t *testing.T) {
	_, check := published(t, "mkdir doc data; echo a | tee forcing doc/notes data/wind; echo b >tuning; ln -s data/wind wind")
	const run, system = "EXEC -- ./model '{1..2}' forcing tuning wind opt_%s", "--program model --allow /usr,/lib,/etc"
	check(0, run, "", system, "is the folder in which the jobs ran")
	check(0, "", "echo later >README; mkdir more; ln -s .. more/loop; ln -s nowhere broken; chmod -x model; touch -d @1 forcing", "", "is the folder")
	check(2, "", "echo c >opt_2", "", "did not have your opt_2")
	check(0, "", "echo c >opt_2", "--allow opt_2", "NOT have these of yours")
	check(2, "", "rm tuning", "", "--allow tuning")
	check(2, "", "ln -sf forcing wind", "", "--allow wind")
	check(1, "", "echo c >tuning", "", "other contents or another mode for tuning")
	check(1, "", "chmod +x tuning", "", "another mode for tuning")
	check(1, "", "echo c >>model", "", "for model")
	check(2, "", "rm model", "", "--allow model")
	check(2, "", "mv model renamed", "", "--allow model")
	check(0, "", "rm model", "--allow model", "is the folder")
	check(0, "", "mv model ../elsewhere", "--program ../elsewhere --allow /usr,/lib,/etc", "is the folder")

	// The lab keeps a published file from the model, in a place that the reviewer takes on trust.
	check(2, "mv tuning doc/notes; EXEC --include doc -- ./model 1 tuning", "", "--allow doc", "did not have your tuning")
	check(2, "mkdir ../part; EXEC --hide data --file data=../part -- ./model 1 data/wind", "", "", "did not have your data")
	check(2, "rm tuning; EXEC -- ./model 1 '*'", "", "", "did not have your tuning")
	check(0, "EXEC -- ./model 1 '*'", "", "", "is the folder")
	check(0, "", "mkdir out; cp -r ../runs5/job out", "--output out", "is the folder")
	check(2, "", "touch obs_1", "--allow './*'", "did not have your obs_1")
	check(2, "", "rm tuning", "", "--allow './*'")
	check(2, "rm tuning; EXEC --literal -- ./model 1 $(seq -f 'decoy%gx' 200) tuning", "", "", "tuning")
}

func TestMembersWithTheirOwnFilesAndVariablesAreCheckedToo(t *testing.T) {
	_, check := published(t, "mkdir members; for i in 0 1 2; do echo $i >members/$i; done; cp members/0 nml")
	check(1, "EXEC --file 'nml=members/{1..2}' --env 'LEVEL={1..2}' -- ./model 0 nml", "", "", "If each member had its own")
	check(1, "", "", "--file nml=members/1", "for nml")
	check(0, "", "", "--file 'nml=members/{1..2}'", "is the folder")
	check(2, "", "", "--file 'nml=members/{1..2}' --program model --allow /usr,/lib,/etc", "--allow LEVEL")
}

func TestADirectoryWithAnotherExecutableBitIsAnotherBatch(t *testing.T) {
	d := newDesk(t)
	const submit = "twinstep sweep gyre '{1..2}' --as-args --file in | twinstep submit - --batch mon"
	d.sh(0, "mkdir in; echo a >in/hook; twinstep program add gyre --jail-only -- ./model 1 && "+submit)
	d.sh(0, "touch -d @1000000000 in/hook; "+submit)
	if said := d.sh(2, "chmod +x in/hook; "+submit); !strings.Contains(said, "already exists with other jobs") {
		t.Error(said)
	}
}

func TestAReceiptThatCannotListALostInputSaysSo(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "head -c 3000000 /dev/urandom >../large; echo a >small; "+execInto+"../runs --file large=../large -- ./model 1 small")
	var lost int
	copies, err := filepath.Glob(filepath.Join(d.Coordinators[0].Disk(), "blobs", "??", "*"))
	for _, path := range copies {
		if info, err := os.Stat(path); err == nil && info.Size() > 3_000_000 {
			d.must(os.Remove(path))
			lost++
		}
	}
	if lost == 0 {
		t.Fatalf("the node has no copy: %v", err)
	}
	if said := d.sh(1, "twinstep receipt "+d.lastBatch().Name+" >../receipt"); !strings.Contains(said, "does not list all the files") {
		t.Error(said)
	}
	d.sh(0, fmt.Sprintf("twinstep verify ../receipt --ca %s --output ../runs", d.Client.Pin()))
}

func TestNoWorkerLearnsTheNameOfTheJobThatItGoesOnFrom(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `twinstep program add model -- ./model 1
		echo '{"name":"leak-at-well","program":"model","args":["1"]}' | twinstep submit - --batch client-acme --wait
		echo '{"name":"next","program":"model","args":["2"],"files":[{"output_of":"client-acme/leak-at-well"}]}' | twinstep submit - --batch tue --wait
		twinstep receipt tue | grep -q client-acme/leak-at-well`)
	r, err := d.Client.Receipt(t.Context(), "tue", "")
	d.must(err)
	// The workers have signed all of their task. So if their signatures fit a task without the name, they had none.
	r.Entries[0].Spec.Files[0].OutputOf = ""
	if err := r.Entries[0].Check(); err != nil {
		t.Error(err)
	}
}
