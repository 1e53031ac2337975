package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

// A run script writes a namelist, runs a model for about a second, and then packs its result.
const runScript = `cc -w -O1 -o box -xc - <<'END'
#include <stdio.h>
#include <stdlib.h>
unsigned sea[1 << 18];
int main(int count, char **arg) {
	unsigned kappa, sum = 0;
	if (count > 1) return puts(getenv(arg[1]) ?: "unset") < 0;
	fscanf(fopen("input.nml", "r"), "&run kappa=%u", &kappa);
	for (int day = 0; day < 3000; day++)
		for (int i = 0; i < 1 << 18; i++) sum = sea[i] += sum * 2654435761u + kappa;
	FILE *out = fopen("sst.txt", "w");
	for (int i = 0; i < 1 << 18; i += 999) fprintf(out, "%u\n", sea[i]);
}
END
echo '&run kappa=@KAPPA@ /' >input.nml.in; echo 'a diary of the lab' >diary; cat box diary >unpublished; chmod +x unpublished
cat >run.sh <<'END'
#!/bin/bash
set -euo pipefail
sed "s/@KAPPA@/$1/" input.nml.in >input.nml
./box
[ -s sst.txt ] || { cat diary; ./unpublished; }
sort -n sst.txt | tail -n 3 >warmest.txt
gzip -n sst.txt
ln -s sst.txt.gz latest
echo "member $1 has $(wc -l <warmest.txt) lines"
END
chmod +x run.sh`

// equalsNative runs a member outside the jail, and compares all of its outputs.
func (d *desk) equalsNative(member int) {
	d.t.Helper()
	d.sh(0, fmt.Sprintf(`mkdir ../native%d; cp box run.sh input.nml.in ../native%[1]d; cd ../native%[1]d
./run.sh %[1]d >stdout 2>stderr; rm box run.sh input.nml.in
echo 'copied-link "latest" "sst.txt.gz" 0 0 0 0 0' >.twinstep-folder; diff -r . ../lab/runs/%[1]d`, member))
}

// clusterLacks fails if any file of the nodes or the workers has a text. They are running, so a file may go while it is searched for.
func (d *desk) clusterLacks(text string) {
	d.t.Helper()
	d.sh(0, "test -d ../cluster && ! { LC_ALL=C grep -rl '"+text+"' ../cluster 2>&1 || true; } | grep -v 'No such file or directory$'")
}

func TestAScriptNeedsNoFlagForTheProgramsThatItsTrialNeverReaches(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, strings.Replace(runScript, "day < 3000", "day < 5000", 1))
	// Laying out its libraries counts against the job's memory, and the race detector would add its own to that.
	if _, err := exec.LookPath("cdo"); err == nil && !local.WithRaceDetector() {
		d.sh(0, "echo 'cdo -s --no_history -f nc fldmean -const,$1,r4x4 mean.nc' >>run.sh")
	}
	// This trial ends after a tenth of a second of processor time, however busy the machine is. That may be before the model.
	said := d.sh(0, execInto+"runs --trial-time 1ms --include box --include input.nml.in -- ./run.sh '{1..2}'")
	if !strings.Contains(said, "stopped before its end") || len(d.batches()) != 1 {
		t.Errorf("it took %d batches:\n%s", len(d.batches()), said)
	}
	d.equalsNative(2)
	d.clusterLacks("a diary of the lab")
}

func TestAChildOfAScriptGetsTheLabsSettingOrFails(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, runScript)
	for _, shell := range []string{"bash", "sh"} {
		const script = `case $0 in 1) env bash -c "sh -c \"./box OTHER\"";; 2) ./box QZWIND;; 3) unset QZWIND; ./box QZWIND;; 4) QZWIND=calm; ./box QZWIND;;
5) env -i ./box QZWIND;; 6) env bash -c "sh -c \"./box QZWIND\"";; 7) (echo "$QZWIND");; esac; true`
		said := d.sh(3, fmt.Sprintf("export QZWIND=fifty-knots; %s%s -- %[2]s -c '%s' '{1..7}'", execInto, shell, script))
		for member, want := range map[int]string{1: "unset\n", 2: "", 3: "unset\n", 4: "calm\n", 5: "unset\n", 6: "", 7: ""} {
			d.has(fmt.Sprintf("%s/%d/stdout", shell, member), want)
		}
		if strings.Count(said, "it read the variable QZWIND") != 3 {
			t.Errorf("three members should have failed by name:\n%s", said)
		}
	}
	d.clusterLacks("fifty-knots")
}

func TestANightOfScriptsSurvivesALiarAFlipAndAKilledLeader(t *testing.T) {
	d := newDeskOf(t, 3).hire("", "ada").replays(false)
	cheats := map[string]*local.Process{}
	// The two may be drawn as a pair. If they then went wrong in one step, their job would rightly end as both-wrong.
	// A run has about 32 steps, and a cheat takes any later one for the last.
	steps, first := []int{1 + mathrand.IntN(8), 9 + mathrand.IntN(28)}, mathrand.IntN(2)
	for i, misdeed := range []string{"lie", "flip"} {
		step := steps[i^first]
		t.Logf("the %s is in step %d", misdeed, step)
		worker, err := d.AddWorker(t.Context(), local.Worker{Name: misdeed, Owner: misdeed, Slots: 1, Misbehave: fmt.Sprintf("%s:step=%d", misdeed, step)})
		d.must(err)
		cheats[misdeed] = worker
	}
	d.must(d.Enrolled(t.Context()))
	d.sh(0, runScript)
	const members = 8
	run := d.start(fmt.Sprintf("%sruns -- ./run.sh '{1..%d}'", execInto, members))
	d.awaitBatch(1)
	for name, worker := range cheats { // with a second honest worker, the night could end without one of them
		d.until("the "+name, func() bool {
			done, _ := worker.Misdeeds()
			return len(done) > 0
		})
	}
	leader, err := d.replays(true).Leader(t.Context())
	d.must(err)
	leader.Kill()
	d.hire("", "bob")
	if run.status() != 0 {
		t.Log(d.sh(0, "twinstep verdicts"))
	}
	run.exits(0)
	for member := range members {
		d.equalsNative(member + 1)
	}
	d.until("both cheats have a verdict", func() bool {
		named := map[string]bool{}
		for line := range strings.Lines(d.sh(0, "twinstep verdicts --json 2>/dev/null")) {
			var verdict struct {
				Worker, Kind string
				Step         uint64
			}
			if d.must(json.Unmarshal([]byte(line), &verdict)); cheats[verdict.Worker] == nil {
				t.Fatalf("an honest worker has the verdict %s", line)
			}
			done, err := cheats[verdict.Worker].Misdeeds()
			if d.must(err); !slices.ContainsFunc(done, func(m cheat.Misdeed) bool { return m.Step == verdict.Step }) {
				t.Fatalf("the worker did %+v, and the verdict is %s", done, line)
			}
			named[verdict.Worker] = true
		}
		return len(named) == len(cheats)
	})
}

func TestTheRunOutsideWaitsForAllOfAScriptAndLeavesNothing(t *testing.T) {
	d := newDesk(t)
	if able, _ := condition("landlock"); !able {
		t.Skip("it needs Landlock")
	}
	scratch := "/tmp/" + rand.Text()
	said := d.sh(0, "twinstep program check --may-lose /tmp -- bash -c 'echo 5 >"+scratch+"; cat "+scratch+" >nml; (sleep 1; timeout .1 sleep 9; echo $? >late) &'")
	if !strings.Contains(said, "Its 4 files are the same") {
		t.Error(said)
	}
	d.sh(1, "test -e "+scratch)
}
