package timeline

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// What batches wait for is judged from this many open jobs in all, and a few of each.
	sampledJobs, leastSampled = 64, 4
	// A job that has changed within this time is only passing through the log.
	passingMs = 1500
)

// awaits returns what an open job waits for. want is its foremost.
func awaits(job *ledgerpb.Job, want game.Want) Use {
	has := func(is func(*ledgerpb.Attempt) bool) bool { return slices.ContainsFunc(job.Attempts, is) }
	switch {
	case want.Kind == game.Block:
		return heldUp
	case want.Kind == game.Heir, want.Kind == game.Replay && want.Class == game.Patient:
		return forLostRuns
	case want.Kind == game.Replay:
		return forTrusted
	case want.Kind == game.Check:
		return forCheckers
	case want.Kind != 0:
		return forCoordinators
	case has(func(a *ledgerpb.Attempt) bool { return game.UnderWay(a) && !game.Trusted(a) }):
		return forLastRuns
	case has(game.UnderWay):
		return forTrusted
	case has(func(a *ledgerpb.Attempt) bool {
		return game.Awaited(a) && (a.Purpose == game.Delivering || a.Purpose == game.DeliveringEarly)
	}):
		return forUploads
	case has(game.Questioned):
		return forDisputes
	case has(game.Granted):
		return forLostRuns
	}
	return forCoordinators
}

// passing reports whether a job has only just had a grant or a root.
func passing(job *ledgerpb.Job, nowMs int64) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return nowMs-max(a.GrantedMs, a.EndedMs) < passingMs })
}

// sample yields some of the jobs that have started and have no outcome, of one among so many batches.
func sample(l *ledger.Ledger, b *ledger.Batch, among int) iter.Seq2[*ledgerpb.Job, game.Want] {
	return func(yield func(*ledgerpb.Job, game.Want) bool) {
		left := max(sampledJobs/max(among, 1), leastSampled)
		for job := range b.AnyOpenJobs() {
			if job.Result == nil {
				if left--; left < 0 || !yield(job, l.Wants(job).Foremost()) {
					return
				}
			}
		}
	}
}

// The shares for a batch that has just been submitted, and for a fleet with no batch.
var (
	AwaitingStart = Amounts{forStart: 1}
	AwaitingBatch = Amounts{noBatch: 1}
)

// Awaited returns the shares of idle time that go to each reason, in one of so many running batches. They are the shares
// of its open jobs that wait for each.
func (m *Meter) Awaited(l *ledger.Ledger, b *ledger.Batch, among int, now time.Time) (shares Amounts) {
	if b.Paused != "" {
		return Amounts{paused: 1}
	} else if b.Started == 0 {
		return AwaitingStart
	}
	var votes float64
	var known, behind Amounts
	for job, want := range sample(l, b, among) {
		use, moving := awaits(job, want), passing(job, now.UnixMilli())
		// While there are jobs to start, no slot need wait for the run of another, or for any job that is moving.
		if b.Started < b.Jobs && (use == forLastRuns || moving) {
			shares[forCoordinators], votes = shares[forCoordinators]+0.25, votes+0.25
			continue
		}
		if use == forCheckers && moving {
			use = forCoordinators
		}
		shares[use], votes = shares[use]+1, votes+1
		if is, knows := m.logIsBehind(job, want, use); knows {
			if known[use]++; is {
				behind[use]++
			}
		}
	}
	if votes == 0 {
		return Amounts{forCoordinators: 1}
	}
	for use := range shares { // the jobs on other nodes' workers are taken to be like those on this one's
		moved := shares[use] * behind[use] / max(known[use], 1)
		shares[use] -= moved
		shares[forCoordinators] += moved
	}
	for use := range shares {
		shares[use] /= votes
	}
	return shares
}

// logIsBehind reports whether the workers that a job seems to wait for say that they have nothing to do. Nodes that are
// overloaded leave jobs in every state, and only that tells such a night from one of slow workers.
func (m *Meter) logIsBehind(job *ledgerpb.Job, want game.Want, use Use) (is, known bool) {
	if use == forCheckers && want.Who == game.Drawn {
		return m.idleIn[want.Party] > 0, true
	} else if use == forCheckers {
		return len(job.Attempts) > 0 && m.idle-m.idleIn[job.Attempts[0].Party] > m.computing, true
	}
	for _, a := range job.Attempts {
		switch s := m.streams[a.Worker]; {
		case s == nil || s.at.UnixMilli() <= max(a.GrantedMs, a.EndedMs):
		case use == forLastRuns && game.UnderWay(a):
			return s.slots[unexplained] == int64(s.last.slots), true
		case use == forUploads && game.Awaited(a):
			return s.slots[unexplained] > 0 && s.slots[uploading]+s.slots[answering] == 0, true
		}
	}
	return false, false
}

var underWayWords = map[Use]string{
	forLastRuns: "a worker has it to run", forTrusted: "a trusted worker is replaying it", forUploads: "its output is being uploaded and checked",
	forDisputes: "it is in dispute", forLostRuns: "its run is late", forCoordinators: "the coordinators have yet to move it on",
}

// WaitWords says what an open job waits for, about "it". want is its foremost.
func WaitWords(job *ledgerpb.Job, want game.Want) string {
	return cmp.Or(want.Why.String(), underWayWords[awaits(job, want)])
}

// OpenJobs counts a running batch's open jobs by what they wait for, the most first. If there are many, that is from a sample.
// It also returns a reason for a wait if most of them have long been sending their outputs, which the scheduler takes for progress.
func OpenJobs(l *ledger.Ledger, b *ledger.Batch, among int, nowMs int64) (_ *pb.OpenJobs, uploads string) {
	counts, sampled, uploading := map[string]int{}, 0, 0
	for job, want := range sample(l, b, among) {
		counts[WaitWords(job, want)]++
		if sampled++; awaits(job, want) == forUploads && !passing(job, nowMs) {
			uploading++
		}
	}
	open := int(b.Started) - int(b.Accepted+b.BothWrong+b.Unresolved)
	scaled := func(count int) uint32 { return uint32(max((count*open+sampled/2)/sampled, 1)) }
	all := &pb.OpenJobs{Sampled: sampled < open}
	for _, words := range slices.Sorted(maps.Keys(counts)) {
		all.Waits = append(all.Waits, &pb.OpenJobs_Wait{Words: words, Jobs: scaled(counts[words])})
	}
	slices.SortStableFunc(all.Waits, func(a, b *pb.OpenJobs_Wait) int { return cmp.Compare(b.Jobs, a.Jobs) })
	switch {
	case 2*uploading <= sampled:
	case scaled(uploading) == 1:
		uploads = "1 job has been computed, and waits for its output to be uploaded"
	default:
		uploads = fmt.Sprintf("%d jobs have been computed, and wait for their outputs to be uploaded", scaled(uploading))
	}
	return all, uploads
}
