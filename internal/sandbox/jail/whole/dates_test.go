package whole

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/known"
)

// startsOf returns when some jobs of a batch begin. Each is restored from its first step, and all its clocks must agree.
func startsOf(t *testing.T, trial time.Time, places ...uint64) (starts []time.Time) {
	jailtest.Require(t, jail.Probe())
	b := must(Gather(jailtest.Compile(t, "testdata/dates.c"), nil, "advance", 1, memoryBytes))
	b.EpochSeconds = uint32(trial.Unix())
	p := must(Load(b, memoryBytes, time.Hour))
	for _, place := range places {
		store := chunk.Map{}
		job, again := newJob(store), newJob(store)
		job.Seed = 3000<<32 + place
		again.Seed = job.Seed
		first, m := start(t, p, job), start(t, p, again)
		must(0, first.Step())
		must(0, m.Restore(bytes.NewReader(save(t, first))))
		must(0, finish(m))
		var s [7]int64
		printed := read(t, m, "stdout")
		must(fmt.Sscan(printed, &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6]))
		if [5]int64(s[:]) != [5]int64{s[0], s[0], s[0], s[0], s[0]} || s[5] != max(s[0], trial.Unix()) || s[6] < 0 || s[6] > 24*60*60 {
			t.Errorf("job %d of a trial at %d printed %s", place, trial.Unix(), printed)
		}
		starts = append(starts, time.Unix(s[0], 0).UTC())
	}
	return starts
}

func TestEveryJobOfANightHasTheDateOfItsTrial(t *testing.T) {
	for _, minutes := range []int{0, 20 * 60, 23*60 + 30} {
		trial := time.Date(2027, 1, 6, 0, minutes, 0, 0, time.UTC)
		for _, began := range startsOf(t, trial, 1, 2, 3600, 20_000, 40_000) {
			if began.YearDay() != trial.YearDay() {
				t.Errorf("a job begins at %v, and its trial at %v", began, trial)
			}
		}
	}
}

func TestKnownBugALateJobOfALargeBatchHasAnotherTimeOfDay(t *testing.T) {
	known.Failing(t, "clients3-22")
	trial := time.Date(2027, 1, 6, 20, 0, 0, 0, time.UTC)
	if began := startsOf(t, trial, 40_000)[0]; began.Sub(trial).Abs() > time.Hour {
		t.Errorf("it begins at %v, and its trial at %v", began, trial)
	}
}

func TestKnownBugABatchWithMoreJobsThanADayHasSecondsReachesTheNext(t *testing.T) {
	known.Failing(t, "clients3-22")
	trial := time.Date(2027, 1, 6, 20, 0, 0, 0, time.UTC)
	if began := startsOf(t, trial, 90_000)[0]; began.YearDay() != trial.YearDay() {
		t.Errorf("it begins at %v, and its trial at %v", began, trial)
	}
}
