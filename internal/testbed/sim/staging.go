package sim

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// inputs are the blobs of a worker or of a site's cache. Each comes once, however many wait for it.
type inputs struct {
	byDigest     map[string]*input
	coming       []*input
	arrivedBytes int64 // of those that are here
}

type input struct {
	here    bool
	waiting []func()
	moved   func() int64
}

// get calls done once a blob is here. bring sets it on its way, unless it is already.
func (s *inputs) get(c *pb.Content, done func(), bring func(arrived func()) (moved func() int64)) *input {
	in := s.byDigest[string(c.Sha256)]
	if in == nil {
		if in = new(input); s.byDigest == nil {
			s.byDigest = map[string]*input{}
		}
		s.byDigest[string(c.Sha256)], s.coming = in, append(s.coming, in)
		in.moved = bring(func() {
			in.here, s.arrivedBytes = true, s.arrivedBytes+int64(c.Size)
			s.coming = slices.DeleteFunc(s.coming, func(other *input) bool { return other == in })
			for _, tell := range in.waiting {
				tell()
			}
		})
	}
	if in.here {
		done()
	} else {
		in.waiting = append(in.waiting, done)
	}
	return in
}

// afterAll returns a function whose count-th call calls done.
func afterAll(count int, done func()) func() {
	return func() {
		if count--; count == 0 {
			done()
		}
	}
}

// bring gets some blobs to the worker, and then tells its planner.
func (w *Worker) bring(blobs []*pb.Content, tell func()) {
	arrived := afterAll(len(blobs)+1, w.inThisLife(tell))
	for _, c := range blobs {
		w.inputs.get(c, arrived, func(done func()) func() int64 { return w.receive(c, done) })
	}
	arrived()
}

func (w *Worker) receive(c *pb.Content, done func()) (moved func() int64) {
	size, store := int64(c.Size), w.network.fromStore()
	w.downlink.bytesPerSecond = w.DownMbit * bytesPerMbit
	switch {
	case w.home != nil:
		return w.move(size, done)
	case w.Site == nil:
		return w.move(size, done, &w.downlink, store)
	case w.Site.cache == nil:
		return w.move(size, done, &w.downlink, &w.Site.in, store)
	}
	// The cache passes each piece on as it comes.
	both := afterAll(2, done)
	cached := w.Site.cache.get(c, both, func(arrived func()) func() int64 { return w.move(size, arrived, &w.Site.in, store) })
	own := w.move(size, both, &w.downlink)
	return func() int64 { return min(cached.moved(), own()) }
}

func (w *Worker) fetch(a workerside.Fetch) {
	w.bring(content.TaskBlobs(a.Task), func() { w.planner.Fetched(a.ID) })
}

func (w *Worker) stage(a workerside.Stage) {
	lacks := func(c *pb.Content) bool { return w.inputs.byDigest[string(c.Sha256)] == nil }
	if a.OnlyLook && slices.ContainsFunc(a.Blobs, lacks) {
		w.ending(0, func() { w.planner.Staged(a.ID, false) })
		return
	}
	w.bring(a.Blobs, func() { w.planner.Staged(a.ID, true) })
}

// tellTraffic gives the planner its counts of bytes. Of those that are sent, it matters only that they rise.
func (w *Worker) tellTraffic() {
	if w.uploading() {
		w.sentBytes++
	}
	received := w.inputs.arrivedBytes
	for _, in := range w.inputs.coming {
		received += in.moved()
	}
	w.planner.Moved(w.clock(), uint64(received), w.sentBytes)
}

// outputBytes returns the part of an answer's upload that no node reads, if there is a bucket.
func (w *Worker) outputBytes(a workerside.Reply) int64 {
	if a.Ask.Question.GetKind() != pb.QuestionKind_QUESTION_KIND_DELIVERY {
		return 0
	}
	return w.sizesOf[string(a.Task.Spec.Input.Sha256)].outputBytes
}

func (n *node) giveTurns() {
	defer func() { n.ringBy(&n.wavesAlarm, n.waves.Interval(n.clock()), n.giveTurns) }()
	workers, all := n.waves.Advance(n.ledger, n.store(), n.clock())
	for id := 0; all && id < len(n.streams); id++ {
		workers = append(workers, uint32(id))
	}
	for _, id := range workers {
		if s := n.streamOf(id); s != nil {
			n.ringBy(&s.alarm, 0, s.order)
		}
	}
}
