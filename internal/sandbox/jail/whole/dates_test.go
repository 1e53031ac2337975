package whole

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// startsOf returns when some jobs of a batch begin. Each is restored from its first step, and all its clocks must agree.
func startsOf(t *testing.T, trial, submitted time.Time, places ...uint64) (starts []time.Time) {
	jailtest.Require(t, jail.Probe())
	b := must(Gather(jailtest.Compile(t, "testdata/dates.c"), nil, "advance", 1, memoryBytes))
	b.EpochSeconds = uint32(trial.Unix())
	p := must(Load(b, memoryBytes, time.Hour))
	for _, place := range places {
		store := chunk.Map{}
		job, again := newJob(store), newJob(store)
		job.Seed = 3000<<32 + place
		job.Submitted = uint32(submitted.Unix())
		again.Seed, again.Submitted = job.Seed, job.Submitted
		first, m := start(t, p, job), start(t, p, again)
		must(0, first.Step())
		must(0, m.Restore(bytes.NewReader(save(t, first))))
		must(0, finish(m))
		var s [7]int64
		printed := read(t, m, "stdout")
		must(fmt.Sscan(printed, &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6]))
		if [5]int64(s[:]) != [5]int64{s[0], s[0], s[0], s[0], s[0]} || s[5] != s[0] || s[6] != s[0]-trial.Unix() {
			t.Errorf("job %d of a trial at %d printed %s", place, trial.Unix(), printed)
		}
		starts = append(starts, time.Unix(s[0], 0).UTC())
	}
	return starts
}

func TestTheJobsOfABatchBeginASecondApartAfterItsSubmission(t *testing.T) {
	trial, places := time.Date(2027, 1, 6, 20, 0, 0, 0, time.UTC), []uint64{1, 2, 3600, 40_000, 90_000}
	for _, submitted := range []time.Time{trial, trial.Add(210 * time.Minute), trial.AddDate(0, 1, 0)} {
		for i, began := range startsOf(t, trial, submitted, places...) {
			if began.Sub(submitted) != time.Duration(places[i])*time.Second {
				t.Errorf("job %d of a batch that was submitted at %v begins at %v", places[i], submitted, began)
			}
		}
	}
}

// The lab's clock may be ahead of the cluster's.
func TestNoJobBeginsBeforeItsTrial(t *testing.T) {
	trial := time.Date(2027, 1, 6, 20, 0, 0, 0, time.UTC)
	if began := startsOf(t, trial, trial.Add(-time.Hour), 1, 2); !began[0].Equal(trial) || began[1].Sub(trial) != time.Second {
		t.Errorf("they begin at %v, and their trial at %v", began, trial)
	}
}
