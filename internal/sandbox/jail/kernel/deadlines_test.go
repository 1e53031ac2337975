package kernel

import (
	"strings"
	"testing"
	"time"
)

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
			k.lane.CountWork(20 * second / 4)
			call(k, "alarm", 10) // which begins anew
			k.lane.CountWork(c.work)
			must(0, k.job.Restore(k.job.Save()))
			if _, err := call(k, end, 0); (err != nil && strings.Contains(err.Error(), "time limit of 10s")) != c.fails {
				t.Errorf("%s, at %s: %v", what, end, err)
			}
		}
	}
}
