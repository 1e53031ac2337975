// Package game decides one run: which of the roots that workers commit to is the true one. It reads a job's record,
// and says what follows from it. The ledger acts on that, and decides what the workers have earned by it.
//
// Each worker's run of the job is an attempt (attempt.go), and ends in a commitment to its trace (commitment.go).
//
//  1. Anyone may run the job first. Once its root is logged, a party is drawn to check it.
//  2. A root stands until the referee's own steps or a trusted replay refute it (accept.go).
//  3. Two roots that differ have a dispute, which ends in a verdict on one step (dispute.go).
//  4. A root whose worker does not answer is judged in its absence (absence.go).
//  5. Whoever was given the job owes it a root, and only a trusted worker can speak for it (heard.go, finish.go).
//  6. The job is accepted when one root stands, a drawn party agrees with it, and no root is owed (accept.go).
//
// So one honest worker among a job's attempts is enough, if the trusted machines are right. Its root is owed until it
// comes, by rule 5. Nothing refutes it, by rule 2. And no other root is accepted while it stands, by rule 6. Rule 1 makes
// it likely that there is such a worker, and package draw says how likely.
package game

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type (
	// A Job is the record of one game.
	Job = ledgerpb.Job
	// An Attempt is one worker's run of a job.
	Attempt = ledgerpb.Attempt
)

// A Host tells a game what is not in its job's record. Rules that need only the record are plain functions.
type Host interface {
	// MayVouch reports whether the word of an attempt's worker counts.
	MayVouch(*Job, *Attempt) bool
	// Independent reports whether two parties may check each other.
	Independent(party, other string) bool
	// BothAtOnce reports whether the job's batch does without draws.
	BothAtOnce(*Job) bool
	// Outline returns the outline that came with a commitment.
	Outline(*Job, Commitment) trace.Outline

	// Only [Game.Wants] asks the rest.

	// Parked reports whether a program or an input is lost.
	Parked(*pb.Spec) bool
	// HeldBack reports whether a pause keeps the job from its first run.
	HeldBack(*Job) bool
	// OutputLost reports whether the accepted output is to be computed again.
	OutputLost(*Job) bool
	// JudgedByOutput reports whether a new run may have another root than the accepted one, with nobody at fault.
	JudgedByOutput(*Job) bool
	// RestsOnColluders reports whether every owner that vouched for the result may have colluded.
	RestsOnColluders(*Job) bool
	// AnyTrusted reports whether a worker that is trusted with the job may work, online or not.
	AnyTrusted(*Job) bool
	// AnyThirdParty is the same for a party that has not vouched for the result.
	AnyThirdParty(*Job) bool
	// AnyNewParty is the same for a party whose run would add to those that the job has.
	AnyNewParty(*Job) bool
}

// A Game is a job with its host.
type Game struct {
	Job  *Job
	Host Host
}

// Count returns how many attempts pass a test.
func Count(attempts []*Attempt, is func(*Attempt) bool) (n int) {
	for _, a := range attempts {
		if is(a) {
			n++
		}
	}
	return n
}

// WithID returns the attempt that has an id, or nil.
func WithID(attempts []*Attempt, id uint64) *Attempt {
	return find(attempts, func(a *Attempt) bool { return a.Id == id })
}

func find(attempts []*Attempt, is func(*Attempt) bool) *Attempt {
	if i := slices.IndexFunc(attempts, is); i >= 0 {
		return attempts[i]
	}
	return nil
}

func has(job *Job, is func(*Attempt) bool) bool { return slices.ContainsFunc(job.Attempts, is) }
