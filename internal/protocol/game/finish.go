package game

import (
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A lost worker may have been the only honest one, so a trusted worker must take every step that it did not sign for.
// It need take no others. A worker whose root begins with the lost one's prefix opens its state at the end of that
// prefix, and the trusted worker runs on from there. If this finish comes to the same root, the closed attempt gets it.
//
// An honest prefix is true. So is the state at its end, and so is the root that the trusted steps lead to. A false
// prefix was logged before its checker was drawn, and fixes the only root that a finish can give it. So it is one gamble.
//
// A finish may start from a state that two colluders have made up. So it is no replay: the root belongs to the closed
// attempt, and counts as that worker's word. The finish itself never has one, and is never asked or judged. If it ends
// in any other way, the job gets a replay.

// Finishable returns the one attempt that keeps a job from being heard, or nil if a finish would not spare it a replay.
// That attempt may still be running.
func Finishable(job *Job) *Attempt {
	debts := Unheard(job)
	if job.Result != nil || AwaitsReplay(job) || len(debts) != 1 {
		return nil
	}
	a := debts[0].Attempt
	if a == nil || Trusted(a) || !Granted(a) && !prefixStands(a) || finishOf(job, a) != nil {
		return nil
	}
	return a
}

// Opener returns the attempt to ask for the state at the end of a closed one's prefix, or nil. Only one is ever asked.
func Opener(job *Job, closed *Attempt) *Attempt {
	if closed == nil || !Partial(closed) || closed.Opener != 0 {
		return nil
	}
	return find(job.Attempts, func(a *Attempt) bool {
		return Available(a) && Stands(job, a) && !Opposed(job, a) && !Differ(closed, a)
	})
}

// OpenedFor returns the closed attempt whose state an attempt is being asked for.
func OpenedFor(job *Job, opener *Attempt) *Attempt {
	return find(job.Attempts, func(a *Attempt) bool {
		return a.Opener == opener.Id && a.Opened == nil && finishOf(job, a) == nil && proto.Equal(opener.Question, referee.State(job.Spec, PrefixOf(a)))
	})
}

// needsState reports whether a closed attempt's finish is running, or may yet be granted.
func needsState(job *Job, closed *Attempt) bool {
	if finish := finishOf(job, closed); finish != nil {
		return Granted(finish)
	}
	return job.Result == nil && !closed.Released
}

func finishOf(job *Job, closed *Attempt) *Attempt {
	return find(job.Attempts, func(a *Attempt) bool { return a.Finishes == closed.Id })
}

// finishing reports whether a job waits for something that may pay a closed attempt's debt, and meet its draw.
func finishing(job *Job) bool {
	return has(job, func(a *Attempt) bool { return beingFinished(job, a) })
}

// beingFinished reports whether a prefix is being judged, its state is on the way, or its finish is running.
func beingFinished(job *Job, closed *Attempt) bool {
	return prefixStands(closed) && has(job, func(a *Attempt) bool {
		asked := a.Purpose == Opening && a.Id == closed.Opener || a.Purpose == Witnessing && Differ(closed, a)
		return asked && Is(a, Asked) || a.Finishes == closed.Id && UnderWay(a)
	})
}

// finish ends a finish that has come to a root. It returns the closed attempt, which now has that root, or nil if no
// whole run has it. A trusted machine has then contradicted the opener, so the job needs a replay whoever else is heard.
func finish(job *Job, run *Attempt, c *ledgerpb.Commit) *Attempt {
	closed := WithID(job.Attempts, run.Finishes)
	if !CommitmentOf(c).continues(closed) {
		requireReplay(job, replayTrustInDoubt)
		run.State, run.Error = pb.AttemptState_ATTEMPT_STATE_CANCELLED, "it came to a root that no whole run has"
		return nil
	}
	run.State, run.Key, run.Signature = pb.AttemptState_ATTEMPT_STATE_FINISHED, c.Key, c.Signature
	commit(job, closed, &ledgerpb.Commit{Root: c.Root, Key: closed.Key, Failure: c.Failure})
	closed.FinishedBy = run.Id
	meetDraws(job, closed)
	return closed
}

// AskForState has the state at the end of a closed attempt's prefix opened, if a finish would help and somebody has it.
func (t Turn) AskForState() {
	closed := Finishable(t.Job)
	if opener := Opener(t.Job, closed); opener != nil {
		closed.Opener = opener.Id
		t.ask(opener, Opening, referee.State(t.Job.Spec, PrefixOf(closed)))
		t.do(Reconsider{})
	}
}

const longFinishUs = 60_000_000

// opened keeps the state that an attempt was asked for.
func (t Turn) opened(opener *Attempt, state *pb.Opened) {
	OpenedFor(t.Job, opener).Opened = state
	t.do(UseBlob{Content: state.Snapshot})
	t.withdraw(opener)
	// No other machine has the output, and this one may be gone by the end of a long finish.
	if opener.Interchangeable || opener.RunUs >= longFinishUs {
		t.askEarly()
	}
}

// dropStates lets go of those that no finish needs any more.
func (t Turn) dropStates() {
	for _, a := range t.Job.Attempts {
		if a.Opened != nil && !needsState(t.Job, a) {
			t.do(ReleaseBlob{Content: a.Opened.Snapshot})
			a.Opened = nil
		}
	}
}
