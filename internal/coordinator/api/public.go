package api

import (
	"slices"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These functions return what the API shows of the ledger's records. The rest is
// bookkeeping, which may change from one version to the next.

func publicBatch(b *ledgerpb.Batch) *pb.Batch {
	return &pb.Batch{
		Id: b.Id, Name: b.Name, Options: b.Options, Jobs: b.Jobs, Started: b.Started, Accepted: b.Accepted,
		BothWrong: b.BothWrong, Unresolved: b.Unresolved, OpenDisputes: b.OpenDisputes, Failed: b.Failed, Paused: b.Paused, PausedByHand: ledger.PausedByHand(b),
		SubmittedMs: b.SubmittedMs, EndedMs: b.EndedMs, Stopped: b.Stopped, DroppedMs: b.DroppedMs,
		Alarms: b.Alarms, OpenRecalls: b.OpenRecalls, Recalls: b.Recalls, Odds: b.Odds, RetryOf: b.RetryOf, Legs: b.Legs,
	}
}

// judgedBatch is publicBatch with all the recalls that bear on the batch, inherited ones too.
func judgedBatch(recalls *report.Recalls, b *ledgerpb.Batch) *pb.Batch {
	public, in := publicBatch(b), recalls.In(b)
	public.OpenRecalls, public.BlockedRecalls = in.Count(report.Open), in.Count(report.Blocked)
	public.RecalledSources, public.LostOutputs = recalls.Sources(in), uint32(len(in.Lost))
	return public
}

// judgedNow is the answer of a call that has made or changed a batch.
func judgedNow(l Ledger, b *ledgerpb.Batch) (public *pb.Batch, err error) {
	err = l.Browse(func(r ledger.Reader) error {
		public = judgedBatch(report.NewRecalls(r), ledger.ReadBatchByID(r, b.Id))
		return nil
	})
	return public, err
}

func publicJob(job *ledgerpb.Job) *pb.Job {
	var attempts []*pb.Attempt
	for _, a := range slices.Concat(job.EarlierAttempts, job.Attempts) {
		attempts = append(attempts, publicAttempt(job.Spec, a))
	}
	var awaited, lapsed []string
	for _, d := range job.Draws {
		if game.Owed(d) {
			awaited = append(awaited, d.Party)
		} else if d.Lapsed && d.Attempt == 0 {
			lapsed = append(lapsed, d.Party)
		}
	}
	return inWholeRun(&pb.Job{
		Batch: job.Batch, Index: job.Index, Name: job.Name, Spec: job.Spec, Attempts: attempts, Disputes: slices.Concat(job.EarlierDisputes, job.Disputes),
		Drawn: game.NeedsReplay(job), Result: job.Result, Recall: job.Recall, Alarm: job.Alarm, Cancelled: job.Cancelled,
		AwaitedParties: awaited, LapsedParties: lapsed,
	})
}

func publicAttempt(spec *pb.Spec, a *ledgerpb.Attempt) *pb.Attempt {
	state := a.State
	if a.SetAside {
		state = pb.AttemptState_ATTEMPT_STATE_CANCELLED
	}
	return &pb.Attempt{
		Id: a.Id, Worker: a.Worker, Owner: a.Owner, State: state, GrantedMs: a.GrantedMs, EndedMs: a.EndedMs, Root: game.RootOf(a),
		Error: a.Error, Serial: a.Serial, Silent: a.Silent, Refuted: a.Refuted, Verdict: a.Verdict,
		VerdictKind: a.VerdictKind, RunUs: a.RunUs, Late: a.Late, Failure: a.Failure, Steps: a.Steps,
		SignedSteps: game.PrefixOf(a).LastState(spec), FinishedBy: a.FinishedBy, Finishes: a.Finishes, Inherits: a.Inherits,
	}
}

func publicWorker(w *ledgerpb.Worker) *pb.Worker {
	return &pb.Worker{
		Id: w.Id, Name: w.Name, Owner: w.Owner, Key: w.Key, Token: w.Token, EnrolledMs: w.EnrolledMs, Trusted: w.Trusted,
		Hold: w.Hold, Vouched: w.Vouched, Faults: w.Faults, Drifts: w.Drifts, SuspicionMilli: w.SuspicionMilli,
		Admissions: w.Admissions, Version: w.Version, Removed: w.Removed, VouchedWrong: w.Searched != nil,
	}
}

func publicOwner(o *ledgerpb.Owner, party *ledgerpb.Party) *pb.Owner {
	return &pb.Owner{
		Name: o.Name, Suspended: o.Suspended, Workers: o.Workers, MaxWorkers: o.MaxWorkers, Slots: o.Slots,
		WrongResults: o.WrongResults, SharedWrongRoots: o.SharedWrongRoots, RecallsDue: party.Doubt,
		Party: o.Party, Withdrawn: o.Withdrawn, Doubted: roster.Accused(o) && !o.Suspended, Interchangeable: o.Interchangeable,
	}
}
