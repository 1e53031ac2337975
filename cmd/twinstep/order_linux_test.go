package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

// These tests are of the order in time of the files that a job has written.

func TestAQuickJobsDownloadedRestartsHaveASecondEach(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "for r in d c b a; do cat nml >restart_$r; done")
	d.sh(0, "echo 1 >nml; twinstep program add m --jail-only --clean-env -- ./run.sh && twinstep sweep m '{1..1}' | twinstep submit - --batch mon --out mon; touch now")
	d.sh(0, "stat -c %Y mon/1/restart_* | sort -u | wc -l >seconds; [ mon/1/restart_d -nt nml ] && [ ! mon/1/restart_a -nt now ]")
	d.has("seconds", "4\n")
}

func TestFilesThatKeepHasLeftOutStayInTheOrderOfTheirWrites(t *testing.T) {
	d := newDesk(t).staffed()
	names := strings.Fields("k1 k2 k3 a b c d e")
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = slices.Concat([]string{"first"}, names, []string{"y", "z"})
	all := strings.Join(names, " ")
	d.script("run.sh", "[ $1 = look ] && echo >k0 || { for f in "+all+"; do echo >$f; sleep 0.02; done; touch -d @1000000000 old; }; ls -t old "+all)
	slices.Reverse(names)
	const rest = " --clean-env --keep 'k?' -- ./run.sh "
	d.sh(0, execInto+"../n1"+rest+"write")
	d.sh(0, execInto+"../n2 --after ../n1"+rest+"look")
	d.sh(0, execInto+"../n3 --after ../n2"+rest+"look")
	d.sh(0, "twinstep program add m --jail-only"+rest+"write && twinstep sweep m '{1..1}' --arg write | twinstep submit - --batch mon --wait")
	d.sh(0, "twinstep sweep m '{1..1}' --arg look --after mon | twinstep submit - --batch tue --out ../tue")
	for _, output := range []string{"n2/job", "n3/job", "tue/1"} {
		d.has("../"+output+"/stdout", strings.Join(names, "\n")+"\nold\n")
	}
}

func TestKnownBugTheManyFilesOfAQuickJobShareSeconds(t *testing.T) {
	known.Failing(t, "b2-stages-6b", `not "1000\n"`)
	d := newDesk(t).staffed()
	d.script("run.sh", "for r in $(seq 1000); do echo >r$r; done")
	d.sh(0, "twinstep program add m --jail-only --clean-env -- ./run.sh && twinstep sweep m '{1..1}' | twinstep submit - --batch mon --out mon")
	d.sh(0, "stat -c %Y mon/1/r* | sort -u | wc -l >seconds")
	d.has("seconds", "1000\n")
}
