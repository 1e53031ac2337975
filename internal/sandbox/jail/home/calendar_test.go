package home

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

var midnight = time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)

// begin notes the seconds of a batch's jobs, none of which may be taken, and returns them.
func begin(t *testing.T, tree *Tree, batch string, jobs int, taken map[int64]bool) (starts []time.Time) {
	t.Helper()
	for i := range jobs {
		second := tree.FirstSecond(tree.Epoch()/int64(time.Second), labs.Seed(batch, i))
		if taken[second] {
			t.Fatalf("job %d of %s begins in another's second", i, batch)
		}
		taken[second], starts = true, append(starts, time.Unix(second, 0))
	}
	return starts
}

func TestJobsBeginInOtherSecondsOfTheTrialsDay(t *testing.T) {
	for _, zone := range []int{0, hour, -8 * hour, 13 * hour} {
		for _, second := range []time.Duration{0, 1, 8 * hour, 20 * hour, 23*hour - 1, 23*hour + 1800, day - 1} {
			trial := midnight.Add(second * time.Second).In(time.FixedZone("", zone))
			tree := &Tree{Began: trial.UnixNano(), Zone: int32(zone)}
			for i, began := range begin(t, tree, "night", 82_000, map[int64]bool{}) {
				if began.In(trial.Location()).Day() != trial.Day() || i < 100 && began.UTC().Day() != trial.UTC().Day() {
					t.Fatalf("job %d begins at %v, and its trial at %v", i, began, trial)
				}
			}
		}
	}
}

func TestJobsBeyondADayStillBeginInOtherSeconds(t *testing.T) {
	begin(t, &Tree{Began: midnight.Add(20 * time.Hour).UnixNano()}, "night", 200_000, map[int64]bool{})
}

func TestALaterBatchOfOneExecLeavesTheSecondsOfTheEarlierAlone(t *testing.T) {
	taken, tree := map[int64]bool{}, &Tree{Began: midnight.Add(21 * time.Hour).UnixNano()}
	for i, jobs := range []int{1, 700, 3000, 1, 20_000, 5, 20_000} {
		batch := "exec-" + string(rune('a'+i))
		if last := begin(t, tree, "lab:"+batch, jobs, taken)[jobs-1]; last.UTC().Day() != midnight.Day() {
			t.Errorf("%s ends at %v", batch, last)
		}
		tree = &Tree{Began: tree.Began + int64(7*time.Minute), Taken: tree.TakenAfter(labs.Seed(batch, jobs-1))}
		if !tree.hasSoundTaken() {
			t.Fatal(tree.Taken)
		}
	}
}

func TestKnownBugTwoBatchesOfOneProgramShareSeconds(t *testing.T) {
	known.Failing(t, "clients3-22")
	taken, tree := map[int64]bool{}, &Tree{Began: midnight.UnixNano()}
	begin(t, tree, "night", 3600, taken)
	begin(t, tree, "another", 1, taken)
}

func TestTheNamedZoneIsUnderstood(t *testing.T) {
	for variable, want := range map[string]int32{"A=1": 0, "TZ=": 0, "TZ=?": 0, "TZ=UTC0": 0, "TZ=CET-1CEST,M3.5.0,M10.5.0/3": hour, "TZ=<-08>8": -8 * hour} {
		if got := zoneOf([]string{variable}, midnight); got != want {
			t.Errorf("%s is %d s ahead", variable, got)
		}
	}
	if _, err := time.LoadLocation("Asia/Tokyo"); err == nil && zoneOf([]string{"TZ=:/usr/share/zoneinfo/Asia/Tokyo"}, midnight) != 9*hour {
		t.Error("a zone's file is not understood")
	}
}

func TestKnownBugAJobWithANewInputCanShareTheSecondOfOneWithout(t *testing.T) {
	known.Failing(t, "clients4-11")
	tree, trial := new(Tree), midnight.Unix()
	if submission := trial + 1; tree.FirstSecond(submission, 1) == tree.FirstSecond(trial, 2) {
		t.Error("jobs 1 and 2 begin in the same second")
	}
}
