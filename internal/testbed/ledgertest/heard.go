package ledgertest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// CheckHeard holds a job that has just been accepted or confirmed to promise 2, at its full strength. Any worker
// that was given the job, and any party that was drawn for it, could have been the honest one. So each must have
// had its say, unless a trusted worker has. It does not matter whether the result happens to be true.
func CheckHeard(l *ledger.Ledger, store ledger.Reader, job *ledgerpb.Job) error {
	agrees := func(a *ledgerpb.Attempt) bool { return bytes.Equal(a.Root, job.Result.Root) }
	// A leg that went on from a false state is replayed from the true one, which gives another root. [checkAstray] judges its run's output.
	replayed := func(a *ledgerpb.Attempt) bool {
		return a.Owner == game.Referee && (agrees(a) || game.Astray(job) && a.Id >= job.AstrayFrom && game.RepeatedOutput(a))
	}
	if slices.ContainsFunc(job.Attempts, replayed) {
		return nil
	}
	for _, a := range job.Attempts {
		spoke := slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool {
			if b.FinishedBy != 0 && !borneOut(l, job, b) {
				return false
			}
			heir := a.Interchangeable && b.Interchangeable && l.Worker(b.Worker).Owner == l.Worker(a.Worker).Owner
			return agrees(b) && heir || b.Worker == a.Worker && (agrees(b) || b.Refuted != nil && program.KindOf(job.Spec) == program.Executable)
		})
		if !spoke && !spanSpoke(store, job, a) && a.Owner != game.Referee && l.Worker(a.Worker).Faults == 0 {
			return fmt.Errorf("promise 2: the worker of attempt %d was not heard", a.Id)
		}
	}
	for _, d := range job.Draws {
		convicted := func(w *ledger.Worker) bool { return w.Faults > 0 && w.Party() == d.Party }
		if d.Bounded && d.Attempt == 0 && !(d.Excused && slices.ContainsFunc(l.Workers(), convicted)) {
			return fmt.Errorf("promise 2: %s was drawn, and was not heard", d.Party)
		}
	}
	return nil
}

// borneOut reports whether a worker that is still trusted has taken the steps after this very attempt's prefix.
func borneOut(l *ledger.Ledger, job *ledgerpb.Job, closed *ledgerpb.Attempt) bool {
	return closed.Prefix != nil && slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.Finishes == closed.Id && a.State == pb.AttemptState_ATTEMPT_STATE_FINISHED && l.Worker(a.Worker).Trusted && !l.Worker(a.Worker).Barred()
	})
}

// OwedReplay reports whether promise 2 leaves a job no other way than a trusted replay. That is so if a worker was
// late, gave no root, or gave one that was refuted with no fault, or if a party was drawn and never started.
// Tests that limit replays count these apart.
func OwedReplay(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Bounded && d.Lapsed }) ||
		slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
			missed := a.Late || a.State == ledger.TimedOut || a.Root == nil && (a.Error != "" || a.EndedMs != 0 && a.EndedMs < job.Result.GetEndedMs())
			return a.Owner != game.Referee && !atFault(job, a.Id) && (missed || a.Verdict != 0 || a.Refuted != nil && (a.Silent || program.KindOf(job.Spec) == program.StepFunction))
		})
}

// spanSpoke reports whether an attempt was given only a range, and has taken it. It must agree with the result, if it began from a state of that.
func spanSpoke(store ledger.Reader, job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	span, hashes := a.Span, ledger.ReadHashes(store, job, game.CommitmentOf(job.Result))
	if hashes == nil || span.GetSigned() == nil && span.GetRoot() == nil {
		return false
	}
	return !bytes.HasPrefix(hashes, span.Start.GetPrefix()) || bytes.Equal(span.Root, job.Result.Root) || span.Signed != nil && bytes.HasPrefix(hashes, span.Signed)
}
