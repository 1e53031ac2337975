package main

import (
	"strings"
	"testing"
)

func TestAChainOfSweepsCarriesOnWithEveryMemberThatHasAnOutput(t *testing.T) {
	d := newDesk(t)
	const night = "twinstep sweep gyre '{a,b,fail}' --as-file nml --arg 1 --arg nml --arg restart "
	d.sh(0, "twinstep program add gyre --jail-only -- ./model 1; "+night+"| twinstep submit - --batch mon; twinstep cancel mon b")
	d.staffed().sh(3, "twinstep wait mon")
	d.sh(3, "twinstep retry mon --wait")
	d.sh(0, night+"--after mon --take restart=result.txt | twinstep submit - --batch tue --wait")
	said := d.sh(0, night+"--after tue --take restart=result.txt | twinstep submit - --batch wed --out wed")
	if !strings.Contains(said, "Leaving out fail") {
		t.Errorf("it printed %s", said)
	}
	d.has("wed/a/result.txt", strings.Repeat("seed=1\na\n", 3))
	d.has("wed/b/result.txt", strings.Repeat("seed=1\nb\n", 3))
}

func TestRetryFollowsAChainWhoseFirstBatchWasRetriedBefore(t *testing.T) {
	const night = "twinstep sweep gyre '{1..2}' --as-args "
	d := rigged(t, "twinstep program add gyre --jail-only"+inDays+"-- ./model 1; twinstep workers drain bonnie; twinstep workers drain clyde",
		night+"| twinstep submit - --batch mon && twinstep cancel mon 2 && twinstep workers reinstate bonnie && twinstep workers reinstate clyde && ! twinstep wait mon && ! twinstep results mon --out runs")
	d.sh(0, "twinstep retry mon --wait")
	d.sh(0, "twinstep sweep gyre '{1..1}' --as-args --after mon --take in=soil.bin | twinstep submit - --batch tue --wait")
	d.expose("mon")
	d.sh(3, "twinstep wait tue")
	d.sh(0, "twinstep retry tue --wait && twinstep retry mon && twinstep retry tue")
	var names []string
	for _, b := range d.batches() {
		if names = append(names, b.Name); b.Name != "mon" && b.Jobs != 1 {
			t.Errorf("%s has %d jobs", b.Name, b.Jobs)
		}
	}
	if got := strings.Join(names, " "); got != "mon mon-retry tue mon-retry-2 tue-retry" {
		t.Errorf("the batches are %s", got)
	}
	if said := d.sh(0, night+"--after mon"); !strings.Contains(said, `"mon-retry-2/1"`) || !strings.Contains(said, `"mon-retry/2"`) {
		t.Errorf("after the alarm, the sweep was %s", said)
	}
}

func TestTheSameProgramAddBringsBackALostVersion(t *testing.T) {
	const add = "twinstep program add gyre --jail-only -- ./model 1"
	for _, change := range []string{"", "touch notes; "} { // which makes a new version of the same files
		d := newDesk(t)
		d.sh(0, add+" && twinstep sweep gyre '{1..2}' --as-args | twinstep submit - --batch mon")
		d.loseBlobs()
		d.staffed().awaitParked("mon")
		if said := d.sh(0, change+add); strings.Contains(said, "Uploaded the earlier version") != (change != "") {
			t.Fatalf("it printed %s", said)
		}
		d.until("its jobs are accepted", func() bool { return d.lastBatch().Accepted == 2 })
	}
}

func TestTheLabsCopyOfALostOutputStaysWhereItIs(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "twinstep sweep ocean 'nx=128 ny=128 seed={1..1} wind=100' --steps 10 | twinstep submit - --batch mon --out archive")
	before := d.read("archive/seed=1")
	for _, w := range d.Workers() {
		w.Kill()
	}
	d.replays(false)
	d.loseBlobs()
	d.until("the output is known to be lost", func() bool {
		d.start("twinstep results mon --out elsewhere").status()
		return d.lastBatch().LostOutputs > 0
	})
	if d.sh(3, "twinstep results mon --out archive"); d.read("archive/seed=1") != before {
		t.Error("the last copy was moved")
	}
}

func TestRetryGoesOnPastABranchThatCannotBeRetried(t *testing.T) {
	const night = "twinstep sweep gyre '{1..1}' --as-args "
	d := rigged(t, "twinstep program add gyre --jail-only"+inDays+"-- ./model 1", night+"| twinstep submit - --batch mon --out runs")
	d.sh(0, execInto+"plot --clean-env --literal --file in=runs -- sh -c 'cksum in/*/soil.bin'")
	d.sh(0, night+"--after mon --take in=soil.bin | twinstep submit - --batch tue --wait")
	d.expose("mon")
	d.sh(3, "twinstep wait tue")
	t.Log(d.sh(0, "! twinstep retry mon --wait"))
	d.sh(0, "twinstep wait tue-retry")
}
