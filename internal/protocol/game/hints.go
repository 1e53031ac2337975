package game

import (
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job only carries hints from its first attempt to its second (trace/hint.go). No other rule reads
// them: a checker has the same root with hints as without, and nobody signs one, so nobody is judged on one.
// They go to no worker before its grant, and that follows the first's commitment and the draw.

const (
	// MaxHints is how many a job keeps. They are the latest, since those have the longest pieces.
	MaxHints = 7
	// MaxHintsGiven covers a run that is a thousand times as long as expected.
	MaxHintsGiven = 32
)

// WantsHint reports whether an attempt may give one more.
func WantsHint(job *Job, a *Attempt) bool {
	return a.HintEvery > 0 && a.Hints < MaxHintsGiven && Granted(a) && needsHints(job) && (!a.Cuts || len(job.Hints) < MaxHints)
}

// TakesHint reports whether a hint, which may be hostile, would be kept as an attempt's next.
func TakesHint(job *Job, a *Attempt, hint *pb.Hint) bool {
	kept := job.Hints
	return WantsHint(job, a) && a.Cuts == (hint.Prefix != nil) && keepsLogged(a, hint.Prefix.GetOutline()) && trace.HintFits(job.Spec, hint) && (len(kept) == 0 || hint.Step > kept[len(kept)-1].Step)
}

// UsesHints reports whether an attempt was given some.
func UsesHints(a *Attempt) bool { return a.Hints > 0 && a.HintEvery == 0 }

// sideBySide returns how many slots an attempt may have run in.
func sideBySide(a *Attempt) uint64 {
	if UsesHints(a) {
		return uint64(a.Hints) + 1
	}
	return 1
}

// needsHints reports whether a job's second attempt is using its hints, or may yet.
func needsHints(job *Job) bool {
	if len(job.Attempts) > 0 && job.Attempts[0].Cuts {
		return job.Result == nil || has(job, func(a *Attempt) bool { return a.Span != nil && Granted(a) })
	}
	if len(job.Attempts) == 1 {
		return job.Result == nil && Held(job.Attempts[0])
	}
	return len(job.Attempts) > 1 && UsesHints(job.Attempts[1]) && Granted(job.Attempts[1])
}

// grantHints follows the grant of a job's latest attempt.
func grantHints(job *Job, a *Attempt, c *ledgerpb.Grant) {
	switch {
	case Trusted(a) || program.KindOf(job.Spec) != program.Executable:
	case len(job.Attempts) == 1:
		a.HintEvery, a.Cuts = c.HintEvery, c.Cuts
	case job.Attempts[0].Cuts:
	case len(job.Attempts) == 2 && Committed(job.Attempts[0]):
		a.Hints = uint32(len(job.Hints))
	}
}

// AddHint keeps a running attempt's next hint. The key is the one that has signed its prefix, if it is a cut.
func (t Turn) AddHint(a *Attempt, hint *pb.Hint, key []byte) {
	if TakesHint(t.Job, a, hint) {
		t.logCut(a, hint.Prefix, key)
		t.do(UseBlob{Content: hint.Chunks})
		t.Job.Hints, a.Hints = append(t.Job.Hints, hint), a.Hints+1
		t.do(Reconsider{})
	}
}

// dropHints lets go of those that a job has no use for.
func (t Turn) dropHints() {
	for job := t.Job; len(job.Hints) > MaxHints || len(job.Hints) > 0 && !needsHints(job); job.Hints = job.Hints[1:] {
		t.do(ReleaseBlob{Content: job.Hints[0].Chunks})
	}
}
