package api

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These functions return what the API shows of the ledger's records. The rest is
// bookkeeping, which may change from one version to the next.

func publicBatch(b *ledgerpb.Batch) *pb.Batch {
	if b == nil {
		return nil
	}
	return &pb.Batch{
		Id: b.Id, Name: b.Name, Options: b.Options, Jobs: b.Jobs, Started: b.Started, Accepted: b.Accepted,
		BothWrong: b.BothWrong, Unresolved: b.Unresolved, OpenDisputes: b.OpenDisputes, Failed: b.Failed,
		SubmittedMs: b.SubmittedMs, EndedMs: b.EndedMs, Stopped: b.Stopped, DroppedMs: b.DroppedMs, Audit: b.Audit,
		Alarms: b.Alarms, LeftOut: b.LeftOut, WrongTraces: b.WrongTraces, OpenRecalls: b.OpenRecalls, Recalls: b.Recalls,
	}
}

func publicJob(job *ledgerpb.Job) *pb.Job {
	var attempts []*pb.Attempt
	for _, a := range job.Attempts {
		attempts = append(attempts, publicAttempt(a))
	}
	return &pb.Job{
		Batch: job.Batch, Index: job.Index, Name: job.Name, Spec: job.Spec, Attempts: attempts, Disputes: job.Disputes,
		Drawn: job.Drawn, Result: job.Result, Recall: job.Recall, Alarm: job.Alarm,
	}
}

func publicAttempt(a *ledgerpb.Attempt) *pb.Attempt {
	return &pb.Attempt{
		Id: a.Id, Worker: a.Worker, Owner: a.Owner, State: a.State, GrantedMs: a.GrantedMs, EndedMs: a.EndedMs, Root: a.Root,
		Error: a.Error, Serial: a.Serial, Silent: a.Silent, Refuted: a.Refuted, Verdict: a.Verdict,
		VerdictKind: a.VerdictKind, RunUs: a.RunUs, Covers: a.Covers,
	}
}

func publicWorker(w *ledgerpb.Worker) *pb.Worker {
	return &pb.Worker{
		Id: w.Id, Name: w.Name, Owner: w.Owner, Key: w.Key, Token: w.Token, EnrolledMs: w.EnrolledMs, Trusted: w.Trusted,
		Hold: w.Hold, Vouched: w.Vouched, Faults: w.Faults, Drifts: w.Drifts, SuspicionMilli: w.SuspicionMilli,
		Admissions: w.Admissions, Version: w.Version, Removed: w.Removed,
	}
}

func publicOwner(o *ledgerpb.Owner) *pb.Owner {
	return &pb.Owner{
		Name: o.Name, Suspended: o.Suspended, Workers: o.Workers, MaxWorkers: o.MaxWorkers, Slots: o.Slots,
		WrongResults: o.WrongResults, SharedWrongRoots: o.SharedWrongRoots, RecallsDue: uint32(max(0, -o.Credit)),
	}
}
