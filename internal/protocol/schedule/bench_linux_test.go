package schedule_test

import (
	"context"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func threadTime() time.Duration {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// BenchmarkScheduler gives the share of a core that the scheduler takes, while the fleet gets its first runs and afterwards.
// Use -benchtime 1x. The large fleet needs minutes, and 6 GB. In a profile, the label "scheduler" leaves out the rest.
func BenchmarkScheduler(b *testing.B) {
	for _, c := range []struct {
		name                    string
		machines, slots, owners int
		batches, jobs           int
		run, tick, start, then  time.Duration
	}{
		{"100000x4", 100_000, 4, 1000, 1, 1_000_000, 2 * time.Minute, 200 * time.Millisecond, 30 * time.Second, 150 * time.Second},
		{"10000x4", 10_000, 4, 1000, 1, 100_000, 2 * time.Minute, 200 * time.Millisecond, 30 * time.Second, 150 * time.Second},
		{"short-runs", 1000, 1, 20, 1, 60_000, 300 * time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 15 * time.Second},
		{"short-runs-in-10000-batches", 1000, 1, 20, 10_000, 6, 300 * time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 15 * time.Second},
		{"short-runs-in-10000-batches-of-labs", 1000, 1, 20, 10_000, 6, 300 * time.Millisecond, 50 * time.Millisecond, 5 * time.Second, 15 * time.Second},
		{"one-batch", 1000, 1, 20, 1, 60_000, 5 * time.Second, 50 * time.Millisecond, 20 * time.Second, 60 * time.Second},
		{"10000-batches", 1000, 1, 20, 10_000, 6, 5 * time.Second, 50 * time.Millisecond, 20 * time.Second, 60 * time.Second},
		{"100-batches-on-30000", 30_000, 1, 1000, 100, 1200, 10 * time.Second, 100 * time.Millisecond, 10 * time.Second, 20 * time.Second},
	} {
		b.Run(c.name, func(b *testing.B) {
			runtime.LockOSThread()
			for b.Loop() {
				f := newFleet(c.machines, c.slots, c.owners, c.run, c.tick)
				if strings.HasSuffix(c.name, "-of-labs") {
					f.labs = 50
				}
				f.submit(c.batches, c.jobs)
				var spent, longest time.Duration
				f.measure = func(what string, work func()) {
					pprof.Do(context.Background(), pprof.Labels("scheduler", what), func(context.Context) {
						began := threadTime()
						work()
						took := threadTime() - began
						spent, longest = spent+took, max(longest, took)
					})
				}
				f.pass(c.start)
				b.ReportMetric(float64(spent)/float64(c.start), "cores-at-first")
				spent, f.commits = 0, 0
				f.pass(c.then)
				b.ReportMetric(float64(spent)/float64(c.then), "cores")
				b.ReportMetric(longest.Seconds()*1000, "ms/longest-call")
				b.ReportMetric(float64(f.commits)/c.then.Seconds(), "runs/s")
				b.ReportMetric(float64(f.timed), "timed-jobs")
				began := threadTime()
				f.scheduler.Waits(f.store)
				f.scheduler.Activities()
				b.ReportMetric((threadTime()-began).Seconds()*1000, "ms/status")
			}
		})
	}
}
