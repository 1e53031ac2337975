package patience

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// Two workers hold each output, and their uplinks may differ a thousandfold. The ledger asks one of them. If the other
// would be much quicker, the leader bypasses that question, which has the ledger ask the other too. The first to arrive counts.
// The speeds are those that the nodes have measured. See journal/quicker-link.md.

// otherIsQuicker reports whether to ask for a's output elsewhere too. Its question is w's so manyth, and takes some time to prepare.
func (s *Supervisor) otherIsQuicker(w *estimate.Worker, a *estimate.Attempt, place int, making time.Duration) bool {
	if !a.HasOtherHolder || a.Is(view.Bypassed) || w.Uplink == nil || s.Full() {
		return false
	}
	size := w.Uplink.BlobBytes
	own, measured := timeToSend(w, place, size)
	if !measured { // it may well need as long again
		own = s.Now - a.Began - making
	}
	for _, b := range a.Job.Attempts {
		if b == a || !b.Held || !b.Stands || !b.Worker.Present {
			continue
		}
		other, measured := timeToSend(b.Worker, questions(b.Worker)+1, size)
		// A link is measured only by using it. That is worth an upload if somebody waits, or if w is not keeping up.
		if (measured || s.NearsEnd(a.Job) || place > 1) && own > estimate.Scale(other, quickerBy)+making+2*s.Timeouts.Delay() {
			return true
		}
	}
	return false
}

// timeToSend returns when a worker would have sent so many blobs, of which those that it has not begun are of this size.
func timeToSend(w *estimate.Worker, blobs int, size uint64) (_ time.Duration, measured bool) {
	link := w.Uplink
	if link.GetBytesPerSecond() == 0 {
		return 0, false
	}
	bytes := float64(link.LeftBytes) + float64(size)*float64(max(blobs-int(link.Uploads), 0))
	return estimate.Duration(bytes / float64(link.BytesPerSecond) * float64(time.Second)), true
}

func questions(w *estimate.Worker) (n int) {
	for _, a := range w.Attempts {
		if a.Awaited() {
			n++
		}
	}
	return n
}
