package kernel

import (
	"strings"
	"testing"
	"time"
)

func work(k *Process, nanoseconds uint64) {
	k.job.CountWork(func(Memory) uint64 { return nanoseconds })
}

// A sampler that runs for a second by its clock takes several of a fast machine's here.
func TestWorkThatWatchesTheClockPassesNoDeadline(t *testing.T) {
	for seconds, fails := range map[time.Duration]bool{6: false, 11: true} {
		k := newKernel(t)
		call(k, "alarm", 10)
		for range 3 {
			work(k, uint64(seconds*time.Second))
			call(k, "time", 0)
			work(k, 0)
		}
		if _, err := call(k, "alarm", 0); (err != nil) != fails {
			t.Errorf("with a reading every %d s: %v", seconds, err)
		}
	}
}

func TestAJobFailsOnlyForADeadlineThatItWouldSurelyHavePassed(t *testing.T) {
	const second = uint64(time.Second)
	for what, c := range map[string]struct {
		threads int
		work    uint64
		handler uint64
		fails   bool
	}{
		"late":                 {1, 11 * second, byDefault, true},
		"in time":              {1, 9 * second, byDefault, false},
		"in time on two cores": {2, 19 * second, byDefault, false},
		"late on two cores":    {2, 21 * second, byDefault, true},
		"ignored":              {1, 11 * second, ignored, false},
		"handled":              {1, 11 * second, 0x40_1000, false},
	} {
		for _, end := range []string{"alarm", "exit_group"} {
			k := withThreads(t, c.threads)
			k.Actions[alarmSignal] = action{Handler: c.handler}
			call(k, "alarm", 10)
			work(k, 5*second)
			call(k, "alarm", 10) // which begins anew
			work(k, c.work)
			must(0, k.job.Restore(k.job.Save()))
			if _, err := call(k, end, 0); (err != nil && strings.Contains(err.Error(), "time limit of 10s")) != c.fails {
				t.Errorf("%s, at %s: %v", what, end, err)
			}
		}
	}
}
