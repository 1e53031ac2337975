package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A slow link is no timeout: the clocks of an attempt stand still while its bytes are moving. They may move between
// a worker and a cache or a bucket, where no node sees them, so that is the worker's word. It is believed only for
// as long as the slowest link would need for the bytes that the ledger names, counted from a logged time.

// traffic is when a worker last said that bytes of blobs had arrived, and had left. Zero is never.
type traffic struct{ receivedAt, sentAt time.Duration }

// A download is what an attempt may have to wait for. Its worker fetches for the attempts ahead of it first.
type download struct {
	staged bool // its worker had what the batch shares when it was granted
	// The most bytes in all, and the part that is of inputs which are not staged.
	allBytes, ownBytes uint64
}

func slowestTransfer(bytes uint64) time.Duration { return timeToMove(bytes, slowestLinkBytesPerSecond) }

// lastTransfer returns how long a batch with nothing else left to do waits for a transfer, before the job gets another run.
func lastTransfer(bytes uint64) time.Duration {
	return max(leastLastTransfer, timeToMove(bytes, slowLinkBytesPerSecond))
}

// hearTraffic is called before c replaces the worker's capacity.
func (s *Scheduler) hearTraffic(w *worker, c *pb.Capacity) {
	if c.GetReceivedBytes() != w.capacity.GetReceivedBytes() {
		w.receivedAt = max(s.now, 1)
	}
	if c.GetSentBytes() != w.capacity.GetSentBytes() {
		w.sentAt = max(s.now, 1)
	}
}

func (s *Scheduler) receiving(w *worker) bool {
	return w.capacity.GetPreparing() && w.receivedAt > 0 && s.now-w.receivedAt <= longestLull && s.now-w.heardAt <= absentAfter
}

func (s *Scheduler) sending(w *worker) bool {
	return w.present && w.sentAt > 0 && s.now-w.sentAt <= longestLull
}

// noteCrowding keeps count of how long workers have been staging, in each party and in the fleet. It counts down again when they are not.
func (s *Scheduler) noteCrowding(elapsed time.Duration) {
	count := func(crowded *time.Duration, staging bool) {
		if staging {
			*crowded = min(*crowded+elapsed, longestLull)
		} else {
			*crowded = max(*crowded-elapsed, 0)
		}
	}
	stagers, parties := 0, map[string]bool{}
	for _, w := range s.receivers {
		if len(w.capacity.GetStaging()) > 0 {
			stagers, parties[w.Party()] = stagers+1, true
		}
	}
	count(&s.crowded, float64(stagers) > crowdedShare*float64(len(s.active)))
	for name, p := range s.parties {
		count(&p.crowded, parties[name])
	}
}

// crowding returns how much longer w is waited for, because the downloads of others may fill its link. Its own
// connection then loses packets, and can be silent for half a minute.
func (s *Scheduler) crowding(w *worker) time.Duration {
	return max(s.crowded, s.partyOf(w).crowded)
}

// allowForDownloads stops the clocks of the attempts that wait for bytes to arrive at w.
func (s *Scheduler) allowForDownloads(w *worker) {
	if unheardOf := w.node == 0 && s.now < w.excusedUntil; !s.receiving(w) && !unheardOf {
		return
	}
	var all, own uint64
	seen := map[string]bool{}
	unseen := func(blobs []*pb.Content) (bytes uint64) {
		for _, c := range blobs {
			if !seen[string(c.Sha256)] {
				seen[string(c.Sha256)], bytes = true, bytes+c.Size
			}
		}
		return bytes
	}
	for _, a := range w.queue {
		if a.started {
			continue
		}
		var shared uint64
		if b := s.ledger.Batch(a.Job.Batch); b.NeedsStaging() && !w.Trusted {
			shared = unseen(content.Blobs(b.Shared))
		}
		inputs := unseen(content.InputBlobs(a.Job.Spec))
		program := unseen(content.Blobs(a.Job.Spec)) // which came with the admission test, unless the disk was lost since
		all, own = all+shared+inputs+program, own+inputs
		d, granted := &a.download, s.at(a.SinceMs)
		d.allBytes, d.ownBytes = max(d.allBytes, all), max(d.ownBytes, own)
		until := s.endOfWait(s.queues[a.Job.Batch], granted, *d)
		if s.now < until && !w.Trusted {
			s.partyOf(w).downloadingAt = s.now
		}
		a.began, a.since = max(a.began, min(s.now, until)), max(a.since, min(s.now, granted+slowestTransfer(d.allBytes)))
	}
}

// endOfWait returns until when a download puts off a deadline. To be late costs a worker nothing,
// so the end of a batch does not wait for as long as a timeout does.
func (s *Scheduler) endOfWait(q *queue, from time.Duration, d download) time.Duration {
	if q == nil {
		return from
	}
	if !d.staged {
		from = max(from, s.endOfStaging(q, q.batch.Shared))
	}
	until := from + slowestTransfer(d.ownBytes)
	if q.staging.settledAt > 0 {
		return min(until, max(from, q.staging.settledAt)+lastTransfer(d.ownBytes))
	}
	return until
}

// isLapsing reports whether a drawn party is late to start. Its time stands still while its earlier runs wait for their inputs.
func (s *Scheduler) isLapsing(q *queue, d debt) bool {
	if s.timeUntil(d)+s.party(d.Party).crowded >= 0 {
		return false
	}
	shared := content.Size(content.InputBlobs(q.batch.Shared))
	// A worker may have to fetch for a whole queue of jobs first.
	own := (inputBytes(d.job.Spec) - min(shared, inputBytes(d.job.Spec))) * openPerSlot * DefaultSlots
	drawn, wait := s.at(d.SinceMs), download{ownBytes: own}
	return s.now-min(s.party(d.Party).downloadingAt, s.endOfWait(q, drawn, wait)) > milliseconds(d.AllowedMs)
}

// allowForEarlierDownload is for a run that has just been heard of. It may have had its download under an earlier leader.
func (s *Scheduler) allowForEarlierDownload(w *worker, a *attempt, p *pb.Progress) {
	if a.Id < s.firstGrant && w.receivedAt > 0 {
		bytes, ran := inputBytes(a.Job.Spec), duration(float64(p.RunUs)*float64(time.Microsecond))
		a.began = max(a.began, min(s.now-ran, s.at(a.SinceMs)+min(slowestTransfer(bytes), lastTransfer(bytes))))
	}
}

// outlastsSlowLink reports whether an answer in a dispute is so slow that its job goes on without it, even in the middle
// of a batch. So a liar gains no time by the patience that an honest worker's timeout has.
func (s *Scheduler) outlastsSlowLink(a *attempt) bool {
	sending := scale(a.uploads, float64(slowestLinkBytesPerSecond)/slowLinkBytesPerSecond)
	return a.Purpose != ledgerpb.Purpose_PURPOSE_DELIVERY &&
		s.now-max(a.began, a.unsentAt) > giveUpAfterAnswers*(s.timeouts.Answer+a.usualRun()/2+a.backlog)+sending
}

// waitForOutput returns how long a job with no other holder left to ask waits for an output that is on its way. If the
// other holder is still sending too, the links are slow, and a third run would hardly deliver sooner.
func (s *Scheduler) waitForOutput(w *worker, a *attempt) time.Duration {
	if a.Purpose != ledgerpb.Purpose_PURPOSE_DELIVERY || !s.sending(w) {
		return 0
	}
	var bytes uint64
	if slices.ContainsFunc(a.Job.Attempts, func(b *ledgerpb.Attempt) bool {
		return b != a.Attempt && game.Awaited(b) && s.sending(s.worker(b.Worker))
	}) {
		bytes = a.Job.Spec.StateBytes + a.Job.Spec.Bundle.GetDiskBytes()
	}
	return min(a.uploads, lastTransfer(bytes))
}
