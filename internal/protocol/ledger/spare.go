package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A spare is an extra attempt that covers one that looks late. It vouches only if
// that attempt ends without a root, as by timing out. So colluders cannot use
// a spare to take an honest worker's place, or to hold both attempts of a job at once.
// In all else a spare is an ordinary attempt. It may be the job's one honest run, so
// nothing is accepted while it runs, and its root counts against every other root.

// Spare reports whether an attempt still only covers another.
func Spare(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return a.Covers != 0 && slices.ContainsFunc(job.Attempts, func(covered *ledgerpb.Attempt) bool {
		return covered.Id == a.Covers && (underWay(covered) || committed(covered))
	})
}

// Coverable reports whether an attempt may be given a spare: it is running, is no
// spare itself, and has none.
func Coverable(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return underWay(a) && !trusted(a) && !Spare(job, a) && !slices.ContainsFunc(job.Attempts, func(spare *ledgerpb.Attempt) bool {
		return spare.Covers == a.Id && (underWay(spare) || stands(job, spare))
	})
}

// runsThatVouch counts the running attempts that are not spares.
func runsThatVouch(job *ledgerpb.Job) int {
	return count(job.Attempts, func(a *ledgerpb.Attempt) bool { return underWay(a) && !Spare(job, a) })
}
