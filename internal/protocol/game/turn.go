package game

import (
	"math/rand/v2"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Turn is a game while an entry of the log is applied. Only this package writes a job, and a test holds the others to that.
//
// Each exported method of a Turn is an event: it says what has happened, and the rules decide what follows. They change the
// job's record, and give all that follows outside it to the [Clerk], as an [Effect]. Most events only note a fact, and
// leave the rest to [Turn.Settle].
type Turn struct {
	Game
	Clerk Clerk
}

// A Clerk is the ledger in the middle of an entry.
type Clerk interface {
	// Do carries an effect out at once, so the next rule sees what has come of it. That may be another event of the same
	// job: a finding against a worker recalls its results, and this job may be among them.
	Do(*Job, Effect)
	Now() Now
	// Chance is the entry's own, which nobody knew when its commands were made.
	Chance() *rand.Rand

	// Leg returns another leg of a job's run, open or not. A number past the earlier legs gives the latest.
	Leg(of *Job, number uint32) *Job
	// Signed returns an attempt's commitment, with the outline and the claims that are still kept.
	Signed(*Job, *Attempt) *pb.Commitment
	// Checkable reports whether all is kept that it takes to run a job again, and to judge that run.
	Checkable(*Job) bool
	// SearchWaits reports whether a job has had [PutOffSearch], and has not been taken up since.
	SearchWaits(*Job) bool
}

// Now is where the ledger stands.
type Now struct {
	// WallMs may be wrong, so it is only for people. Deadlines go by ClockMs, which is the cluster's own.
	WallMs, ClockMs int64
	// AccountsMs is the date for pay. It never falls in a period that has been read.
	AccountsMs int64
	// The numbers that the next attempt, verdict and statement will get.
	Attempt, Verdict uint64
	Statement        int64
}

// Moment returns what puts a commitment in order with the results that are accepted.
func (n Now) Moment() *ledgerpb.Moment {
	return &ledgerpb.Moment{Statements: n.Statement, ClockMs: n.ClockMs}
}

func (t Turn) do(e Effect) { t.Clerk.Do(t.Job, e) }

// leg returns the turn of another leg of the job's run.
func (t Turn) leg(number uint32) Turn {
	t.Job = t.Clerk.Leg(t.Job, number)
	return t
}
