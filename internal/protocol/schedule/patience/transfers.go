package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A slow link is no timeout: the clocks of an attempt stand still while its bytes are moving. They may move between
// a worker and a cache or a bucket, where no node sees them, so that is the worker's word. It is believed only for
// as long as the slowest link would need for the bytes that the ledger names, counted from a logged time.

// allowForDownloads stops the clocks of the attempts that wait for bytes to arrive at w.
func (s *Supervisor) allowForDownloads(w *estimate.Worker) {
	if unheardOf := w.Node == 0 && s.Now < w.ExcusedUntil; !s.Receiving(w) && !unheardOf {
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
	for _, a := range w.Queue {
		if a.Started {
			continue
		}
		var shared uint64
		if b := a.Job.Queue.Batch; b.NeedsStaging && !w.Trusted {
			shared = unseen(content.Blobs(b.Shared))
		}
		inputs := unseen(content.InputBlobs(a.Job.Spec))
		program := unseen(content.Blobs(a.Job.Spec)) // which came with the admission test, unless the disk was lost since
		all, own = all+shared+inputs+program, own+inputs
		d, granted := &a.Download, s.At(a.SinceMs)
		d.AllBytes, d.OwnBytes = max(d.AllBytes, all), max(d.OwnBytes, own)
		until := s.endOfWait(a.Job.LiveQueue(), granted, *d)
		if s.Now < until && !w.Trusted {
			w.Party.DownloadingAt = s.Now
		}
		a.Began, a.Since = max(a.Began, min(s.Now, until)), max(a.Since, min(s.Now, granted+estimate.SlowestTransfer(d.AllBytes)))
	}
}

// endOfWait returns until when a download puts off a deadline. To be late costs a worker nothing,
// so the end of a batch does not wait for as long as a timeout does.
func (s *Supervisor) endOfWait(q *estimate.Queue, from time.Duration, d estimate.Download) time.Duration {
	if q == nil {
		return from
	}
	if !d.Staged {
		from = max(from, s.EndOfStaging(q, q.Batch.Shared))
	}
	until := from + estimate.SlowestTransfer(d.OwnBytes)
	if q.Staging.SettledAt > 0 {
		return min(until, max(from, q.Staging.SettledAt)+estimate.LastTransfer(d.OwnBytes))
	}
	return until
}

// isLapsing reports whether a drawn party is late to start. Its time stands still while its earlier runs wait for their inputs.
func (s *Supervisor) isLapsing(q *estimate.Queue, d estimate.Debt) bool {
	if p := s.Party(d.Party); s.TimeUntil(d)+p.Crowded >= 0 || s.HasNoWay(p, d.Job) {
		return false
	}
	shared := content.Size(content.InputBlobs(q.Batch.Shared))
	// A worker may have to fetch for a whole queue of jobs first.
	own := (d.Job.InputBytes() - min(shared, d.Job.InputBytes())) * estimate.OpenPerSlot * estimate.DefaultSlots
	drawnAt, wait := s.At(d.SinceMs), estimate.Download{OwnBytes: own}
	return s.Now-min(s.Party(d.Party).DownloadingAt, s.endOfWait(q, drawnAt, wait)) > estimate.Milliseconds(d.AllowedMs)
}

// outlastsSlowLink reports whether an answer in a dispute is so slow that its job goes on without it, even in the middle
// of a batch. So a liar gains no time by the patience that an honest worker's timeout has.
func (s *Supervisor) outlastsSlowLink(a *estimate.Attempt) bool {
	sending := estimate.Scale(a.Uploads, float64(estimate.SlowestLinkBytesPerSecond)/estimate.SlowLinkBytesPerSecond)
	return a.Purpose != view.Delivering &&
		s.Now-max(a.Began, a.UnsentAt) > giveUpAfterAnswers*(s.Timeouts.Answer+usualRun(a)/2+a.Backlog)+sending
}

// waitForOutput returns how long a job with no other holder left to ask waits for an output that is on its way. If the
// other holder is still sending too, the links are slow, and a third run would hardly deliver sooner.
func (s *Supervisor) waitForOutput(w *estimate.Worker, a *estimate.Attempt) time.Duration {
	if a.Purpose != view.Delivering || !s.Sending(w) {
		return 0
	}
	var bytes uint64
	if slices.ContainsFunc(a.Job.Attempts, func(b *estimate.Attempt) bool {
		return b != a && b.Awaited() && s.Sending(b.Worker)
	}) {
		bytes = a.Job.Spec.StateBytes + a.Job.Spec.Bundle.GetDiskBytes()
	}
	return min(a.Uploads, estimate.LastTransfer(bytes))
}

// EndOfStaging returns when a batch stops waiting for workers to fetch the blobs of a spec. That they are at it is only their word. So
// all waits end together, once the slowest link would have had its time. No election, new name or new grant starts that time again.
func (s *Supervisor) EndOfStaging(q *estimate.Queue, spec *pb.Spec) time.Duration {
	from := q.OpenedAt
	if q.Batch.Started > 0 {
		from = s.At(q.Batch.BegunClockMs)
	}
	end := from + estimate.SlowestTransfer(content.Size(content.Blobs(spec)))
	if q.Staging.SettledAt > 0 {
		return min(end, q.Staging.SettledAt+estimate.LeastLastTransfer)
	}
	return end
}
