package game

import (
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// PartedFromAccepted reports whether an attempt was convicted of a step from a state of the accepted trace. That is so if
// those who showed the same state hold the accepted root, and were not convicted themselves. Two liars can share an earlier lie.
func PartedFromAccepted(job *Job, a *Attempt, inAbsence bool) bool {
	others := a.Witnesses
	if !inAbsence {
		others = nil
		for _, d := range job.Disputes { // its verdict ended the last
			if d.State == pb.DisputeState_DISPUTE_STATE_RULED && (d.Left == a.Id || d.Right == a.Id) {
				others = []uint64{d.Left + d.Right - a.Id}
			}
		}
	}
	return len(others) > 0 && !slices.ContainsFunc(others, func(id uint64) bool {
		return !has(job, func(b *Attempt) bool { return b.Id == id && HoldsAccepted(job, b) && b.Verdict == 0 })
	})
}
