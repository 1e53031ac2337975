package explain

import (
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
)

// TrustedHoursOwed returns, by batch, how long one trusted slot would need for the runs that trusted workers hold, for
// those that wait for them, and for those that lost runs will need unless their workers come back.
// It leaves out audits, which take only the time that is left over.
func (s Status) TrustedHoursOwed() map[string]float64 {
	hours := map[string]float64{}
	owe := func(job *estimate.Job, d time.Duration) {
		if b := job.Queue.Batch; !job.Queue.Closed {
			hours[b.Name] += estimate.Cores(job) * d.Hours()
		}
	}
	for _, w := range s.Trusted {
		for _, a := range w.Queue {
			if a.Urgent && a.Granted() {
				owe(a.Job, estimate.Scale(s.TimeLeft(w, a), 1/a.Turns()))
			}
		}
	}
	for _, job := range s.awaitingTrusted() {
		owe(job, estimate.Scale(s.LongestRun(job), 1-estimate.SignedShare(job, job.Attempt(job.Finishable).PrefixEnd())))
	}
	return hours
}

// TrustedJobsWaiting counts, by batch, the replays and finishes that no trusted worker has been given yet.
func (s Status) TrustedJobsWaiting() map[string]uint32 {
	jobs := map[string]uint32{}
	for _, job := range s.awaitingTrusted() {
		if b := job.Queue.Batch; !job.Queue.Closed {
			jobs[b.Name]++
		}
	}
	return jobs
}

func (s Status) awaitingTrusted() (jobs []*estimate.Job) {
	for i, e := range slices.Concat(s.Replays.Entries, s.Troubled.Entries) {
		if i < len(s.Replays.Entries) || e.Job.IsUnheard && !s.Replays.Has(e.Job) && !e.Job.Replaying && !s.AwaitsHeir(e.Job) {
			jobs = append(jobs, e.Job)
		}
	}
	return jobs
}

// awaitedIdleSlots says how many of a batch's recalls are held back, or returns "".
func (s Status) awaitedIdleSlots(q *estimate.Queue) string {
	held, since := 0, s.Now
	for _, p := range []*estimate.Lane{&s.Old.Gambles, &s.Old.Others} {
		for _, e := range p.Entries {
			if e.Job.Batch == q.Batch.Id {
				held, since = held+1, min(since, e.Since)
			}
		}
	}
	if held == 0 {
		return ""
	}
	return fmt.Sprintf("its recalls take only idle slots, and %d%% of the others. Those still to start, %d, have waited for up to %v",
		100/patience.SlotsPerOldRecall, held, (s.Now - since).Round(time.Second))
}

const (
	// Legs weaken promise 2, so they are never advised for runs that fit into a night with their checks.
	shortestRunForLegs = 4 * time.Hour
	// A run of this length is lost so often, at 1% an hour, that nobody should wait for that to happen.
	runThatNeedsLegs = 12 * time.Hour
)

// WouldGainByLegs returns the hours of a run in each batch that should have been submitted with legs, by its name.
func (s Status) WouldGainByLegs() map[string]float64 {
	hours, owed := map[string]float64{}, s.TrustedHoursOwed()
	for _, q := range s.Queues {
		b := q.Batch
		run := b.Run
		for _, t := range q.Timings {
			run = max(run, t.Run(t.Job))
		}
		behind := owed[b.Name]/float64(max(s.TrustedSlots, 1)) > run.Hours()/2
		if b.Running && !b.Legs && (run >= runThatNeedsLegs || run > shortestRunForLegs && behind) {
			hours[b.Name] = run.Hours()
		}
	}
	return hours
}

// awaitedReplays says how many of a batch's jobs wait for a trusted worker, or returns "".
func (s Status) awaitedReplays(q *estimate.Queue) string {
	var jobs int
	var possible, failedTest bool
	for _, e := range slices.Concat(s.Replays.Entries, s.Audits.Entries) {
		if e.Job.Batch == q.Batch.Id {
			jobs++
			possible = possible || s.CanReplay(e.Job)
			failedTest = failedTest || slices.ContainsFunc(s.Trusted, func(w *estimate.Worker) bool { return !w.TrustedWith(e.Job.Spec) })
		}
	}
	reason := fmt.Sprintf("%d jobs are waiting for a trusted replay", jobs)
	switch jobs {
	case 0:
		return ""
	case 1:
		reason = "1 job is waiting for a trusted replay"
	}
	if drifted := func(w *estimate.Worker) bool { return w.HasDrifted() && !w.IsNode }; !possible && slices.ContainsFunc(s.Trusted, drifted) {
		reason += ", which no trusted worker that is online can make: one that has drifted replays only executables"
	} else if !possible && failedTest {
		reason += ", which no trusted worker that is online can make: one that has failed an admission test of the program does not replay it"
	} else if jobs > s.TrustedSlots {
		reason += s.deadWeight(q)
	}
	return reason
}

// deadWeight is for a batch whose draws can hardly avoid the parties that make no runs. Each that falls on one costs a replay.
func (s Status) deadWeight(q *estimate.Queue) string {
	var dead uint32
	var largest *estimate.Party
	for _, p := range s.Roll {
		if seen := p; len(seen.Workers) == 0 || seen.Failing() {
			if dead += p.Weight; largest == nil || p.Weight > largest.Weight {
				largest = p
			}
		}
	}
	if float64(dead) <= max(1-q.Batch.DrawShare-shareToReport, 0)*float64(s.Weight) {
		return ""
	}
	return fmt.Sprintf(". Parties that are away or lose all their runs count for %d of the %d slots in the draws. The largest is %s. If it has left or is broken, run `%s`",
		dead, s.Weight, largest.Name, s.commandToDeclare(largest, 0))
}
