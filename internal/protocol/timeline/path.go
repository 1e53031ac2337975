package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	inRun     = pb.JobCause_JOB_CAUSE_RUNNING
	inQueue   = pb.JobCause_JOB_CAUSE_QUEUED
	onChecker = pb.JobCause_JOB_CAUSE_CHECKER
	onLostRun = pb.JobCause_JOB_CAUSE_LOST_RUN
	inDispute = pb.JobCause_JOB_CAUSE_DISPUTE
	onReplay  = pb.JobCause_JOB_CAUSE_TRUSTED_REPLAY
	inUpload  = pb.JobCause_JOB_CAUSE_UPLOAD

	// A run or a machine is slow if it takes this many times as long as another for the same job.
	slowBy = 1.5
)

var partWords = [...]string{
	inRun: "running", inQueue: "queued or fetching", onChecker: "waiting for a checker", onLostRun: "on runs that were lost or late",
	inDispute: "in dispute", onReplay: "on trusted replays", inUpload: "delivering its output",
}

// A path is the milliseconds that a job has spent on each thing. They add up to its time from its first grant.
type path [inUpload + 1]int64

// runMs returns how long a committed attempt says that it ran. It cannot have been longer than the log saw.
func runMs(a *ledgerpb.Attempt) float64 {
	return min(float64(a.RunUs)/1000, float64(max(a.EndedMs-a.GrantedMs, 0)+1))
}

// wholeRun reports whether an attempt has computed a root from the first step, before its job's outcome.
func wholeRun(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return a.State == ledger.Committed && a.FinishedBy == 0 && (job.Result == nil || a.GrantedMs <= job.Result.EndedMs)
}

// lost reports whether a worker has failed to finish a run that was still wanted.
func lost(a *ledgerpb.Attempt) bool {
	return a.FinishedBy != 0 || game.Is(a, game.Closed) && (a.State != pb.AttemptState_ATTEMPT_STATE_CANCELLED || a.Error != "" || a.Late)
}

// follow adds one leg of a job. It goes back from the end, each time to the attempt that ended last before that point.
func (p *path) follow(job *ledgerpb.Job, want game.Want, nowMs int64) {
	atMs, gap := job.GetResult().GetEndedMs(), inUpload
	if job.Result == nil {
		atMs, gap = nowMs, map[Use]pb.JobCause{forUploads: inUpload, forDisputes: inDispute, forTrusted: onReplay, forLostRuns: onLostRun}[awaits(job, want)]
	} else if job.Result.Root == nil {
		gap = 0
	}
	for endMs := atMs; ; {
		var last *ledgerpb.Attempt
		var lastMs int64
		for _, a := range job.Attempts {
			endedMs := a.EndedMs
			if endedMs == 0 || endedMs > atMs {
				endedMs = atMs
			}
			// One that was still going when its job was accepted was not waited for, unless no other attempt is.
			if spare := game.Agreed(job) && (a.EndedMs == 0 || a.EndedMs >= endMs) && !game.Committed(a) && a.Finishes == 0; a.GrantedMs < atMs && (last == nil || !spare && endedMs > lastMs) {
				if last, lastMs = a, endedMs; spare {
					lastMs = a.GrantedMs
				}
			}
		}
		if last == nil {
			return
		}
		next, spanMs := onChecker, lastMs-last.GrantedMs
		switch {
		case game.Is(last, game.Late|game.Finished), game.Is(last, game.Closed) && last.Finishes == 0:
			next, p[onLostRun] = onLostRun, p[onLostRun]+spanMs
		case game.Trusted(last):
			p[onReplay] += spanMs
		case game.Committed(last):
			ranMs := min(spanMs, int64(runMs(last)))
			p[inRun], p[inQueue] = p[inRun]+ranMs, p[inQueue]+spanMs-ranMs
		default:
			p[inRun] += spanMs
		}
		// The span after it has no run. What ended that span says best what it was, and otherwise what began it.
		if disputed(job, lastMs, atMs) {
			gap = inDispute
		}
		p[cmp.Or(gap, next)] += atMs - lastMs
		if atMs, gap = last.GrantedMs, 0; game.Trusted(last) {
			gap = onReplay
		}
	}
}

// disputed reports whether a round began within a span of time.
func disputed(job *ledgerpb.Job, fromMs, untilMs int64) bool {
	return slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool {
		return slices.ContainsFunc(d.Rounds, func(r *pb.Round) bool { return fromMs <= r.AskedMs && r.AskedMs <= untilMs })
	})
}

// parts lists a path, divided among so many jobs.
func (p *path) parts(jobs int) (parts []*pb.JobPart) {
	for cause, ms := range p {
		if ms > 0 {
			parts = append(parts, &pb.JobPart{Cause: pb.JobCause(cause), Words: partWords[cause], Seconds: float64(ms) / 1000 / float64(jobs)})
		}
	}
	return parts
}

// explain says why a job is among the last.
func explain(r ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job, want game.Want, all *sums, nowMs int64) *pb.LastJob {
	legs, usual, jobs := []*ledgerpb.Job{job}, &all.path, all.lives.n
	if ledger.HasLegs(b.Options) {
		legs = ledger.ReadLegs(r, job)
	}
	var p path
	for _, leg := range legs {
		p.follow(leg, want, nowMs)
	}
	last := &pb.LastJob{Job: job.Name, StartedS: since(b, startedMs(legs[0])), Parts: p.parts(1)}
	if job.Result != nil {
		last.EndedS = new(since(b, job.Result.EndedMs))
	}
	// Every job runs, so only the excess of that is a reason. A wait is one even if all jobs share it.
	excess, worst, allMs := p, inRun, int64(0)
	excess[inRun] -= usual[inRun] / int64(max(jobs, 1))
	for cause, ms := range excess {
		if allMs += p[cause]; ms > max(excess[worst], 0) {
			worst = pb.JobCause(cause)
		}
	}
	last.Cause, last.Why = worst, Seconds(float64(p[worst])/1000)+" "+partWords[worst]
	switch slow, times := slowestRun(legs); {
	case job.Result == nil:
		now := WaitWords(job, want)
		if names := named(r, legs, func(a *ledgerpb.Attempt) bool { return game.Granted(a) || game.Awaited(a) }); names != "" {
			now += " (" + names + ")"
		}
		last.Why = now + "; so far " + last.Why + after(r, legs)
	case excess[worst] < allMs/4 || excess[worst] < 100:
		last.Cause, last.Why = inRun, "nothing held it up, and it took about as long as the others"
		if firstS := all.starts.reached(0, all.starts.n); firstS != nil && 1000*(last.StartedS-*firstS) > float64(max(allMs/4, 100)) {
			last.Cause, last.Why = pb.JobCause_JOB_CAUSE_STARTED_LAST, "it started late in the batch, and nothing held it up"
		}
	case worst == inRun && times >= slowBy:
		last.Cause = pb.JobCause_JOB_CAUSE_SLOW_MACHINE
		last.Why = fmt.Sprintf("a slow machine: %s took %s, %.1f times as long as its partner", workerName(r, slow.Worker), Seconds(runMs(slow)/1000), times)
	case worst == inRun:
		last.Cause = pb.JobCause_JOB_CAUSE_MORE_WORK
		last.Why = fmt.Sprintf("more work: it ran for %s, and the mean job for %s", Seconds(float64(p[inRun])/1000), Seconds(float64(usual[inRun])/1000/float64(max(jobs, 1))))
	case worst == onLostRun, worst == onReplay, worst == inDispute:
		last.Why += after(r, legs)
	case worst == inQueue:
		last.Why += on(r, legs, func(a *ledgerpb.Attempt) bool {
			return game.Committed(a) && float64(a.EndedMs-a.GrantedMs)-runMs(a) >= float64(p[inQueue])/2
		})
	}
	return last
}

// slowestRun returns the attempt that took the most times as long as another for the same leg.
func slowestRun(legs []*ledgerpb.Job) (slowest *ledgerpb.Attempt, times float64) {
	for _, leg := range legs {
		for _, a := range leg.Attempts {
			if other := partnerMs(leg, a); other > 0 && runMs(a)/other > times {
				slowest, times = a, runMs(a)/other
			}
		}
	}
	return slowest, times
}

// partnerMs returns the time of another run with the same root as a, or zero. A liar's time says nothing.
func partnerMs(job *ledgerpb.Job, a *ledgerpb.Attempt) float64 {
	for _, other := range job.Attempts {
		if other != a && wholeRun(job, a) && wholeRun(job, other) && !game.Differ(a, other) {
			return runMs(other)
		}
	}
	return 0
}

// on names the workers of some attempts, to follow a phrase.
func on(r ledger.Reader, legs []*ledgerpb.Job, is func(*ledgerpb.Attempt) bool) string {
	if names := named(r, legs, is); names != "" {
		return ", on " + names
	}
	return ""
}

// after says what went wrong in a job, to follow a phrase.
func after(r ledger.Reader, legs []*ledgerpb.Job) (text string) {
	if names := named(r, legs, func(a *ledgerpb.Attempt) bool { return a.Late || a.Silent || lost(a) }); names != "" {
		text += "; lost, given back or late on " + names
	}
	if names := named(r, legs, game.Refuted); names != "" {
		text += "; a wrong or drifted result from " + names
	}
	return text
}

func named(r ledger.Reader, legs []*ledgerpb.Job, is func(*ledgerpb.Attempt) bool) string {
	const most = 3
	var names []string
	for _, leg := range legs {
		for _, a := range leg.Attempts {
			if len(names) < most && is(a) && !slices.Contains(names, workerName(r, a.Worker)) {
				names = append(names, workerName(r, a.Worker))
			}
		}
	}
	return strings.Join(names, ", ")
}

func workerName(r ledger.Reader, id uint32) string {
	w := ledger.ReadWorker(r, id)
	return w.GetOwner() + "/" + w.GetName()
}
