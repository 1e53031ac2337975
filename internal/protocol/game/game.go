// Package game decides one run: which of the roots that workers commit to is the true one. It is the only writer of a job's
// record. The ledger tells it what has happened, stores the record, and carries out the effects (turn.go).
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
//
// settle.go applies these rules, and takes a job through its phases (phase.go). wants.go says which runs it takes
// meanwhile. A result that is put in question is run again, for the reasons in review.go.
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

// A Game is a job, with what its rules need to know of the world. It only reads the job. Rules that need only the record are plain functions.
type Game struct {
	Job   *Job
	Host  Host
	Trust Trust
}

// A Host tells a game what the ledger has besides the job's record.
type Host interface {
	Batch(*Job) *ledgerpb.Batch
	// Outline returns the outline that came with a commitment.
	Outline(*Job, Commitment) trace.Outline
	// Lost reports whether no node has a blob.
	Lost(digest []byte) bool
	// Parked reports whether a program or an input is lost.
	Parked(*pb.Spec) bool
	// AnyTrusted reports whether a worker that is trusted with the job may work, online or not.
	AnyTrusted(*Job) bool
	// AnyParty is the same for a worker of a party that passes a test.
	AnyParty(func(party string) bool) bool
}

// Trust tells a game whose word counts. [trust.Fleet] explains each answer.
type Trust interface {
	// Of parties and owners.
	Independent(party, other string) bool
	MayStake(party string) bool
	PartyNow(owner string) string
	HeldWrongResult(owner string) bool

	// Of one attempt.
	OwnerOf(*Attempt) string
	Convicted(*Attempt) bool
	MayVouch(*Job, *Attempt) bool
	MayConfirm(*Job, *Attempt) bool
	MayRepeatDrift(*Job, *Attempt) bool
	StillReplay(*Job, *Attempt) bool
	BearsOut(*Job, *Attempt) bool

	// Of attempts that agree, and of a result.
	MayErrAlike(*Job, []*Attempt) bool
	AllMarked(*Job, []*Attempt) bool
	BadlyFinished(*Job) bool
	RestsOnColluders(*Job) bool
	NeedsVouching(*Job) bool
}

func (g Game) options() *pb.BatchOptions { return g.Host.Batch(g.Job).GetOptions() }

// bothAtOnce reports whether the job's batch does without draws.
func (g Game) bothAtOnce() bool { return g.options().GetBothAtOnce() }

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
