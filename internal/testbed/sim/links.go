package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
)

// Only inputs, outputs and states are charged to links. Reports, orders and the log are too small to count.

const (
	bytesPerMbit = 1e6 / 8
	usualUpMbit  = 20
	// realNodes is how many nodes the one simulated node stands for.
	realNodes = 3
)

// A Link is a worker's, in Mbit/s. Unless set, it is 20 up and has no limit down. All the slots of a machine share it.
type Link struct{ UpMbit, DownMbit float64 }

// A Network has the links that everybody shares, in Mbit/s each way. Zero is no limit.
type Network struct {
	NodeMbit, LabMbit float64
	// With a Bucket, a node passes each output on to that, and not to the other nodes.
	Bucket bool
}

// A network is a [Network] in use.
type network struct {
	Network
	in, out    pipe // of all nodes
	toLab      pipe
	downloaded map[ledger.JobID]bool // or being so
}

// Connect limits the shared links, and has the lab download each output as soon as it is accepted.
func (n *Night) Connect(links Network) {
	nodes := pipe{bytesPerSecond: realNodes * links.NodeMbit * bytesPerMbit}
	// The lab takes everything from one node.
	toLab := pipe{bytesPerSecond: min(cmp.Or(links.LabMbit, links.NodeMbit), cmp.Or(links.NodeMbit, links.LabMbit)) * bytesPerMbit}
	n.network = network{links, nodes, nodes, toLab, map[ledger.JobID]bool{}}
}

// A pipe shares its speed evenly among its transfers, as TCP roughly does.
type pipe struct {
	bytesPerSecond float64
	served         float64 // the bytes that a transfer would have moved if it had been there from the first
	at             time.Duration
	transfers      []transfer // by when they end
	changes        int
}

type transfer struct {
	endsAt float64 // a value of served
	done   func()
}

// move sends bytes through all the pipes at once, and calls done when the slowest has carried them.
func (n *Night) move(bytes int64, done func(), pipes ...*pipe) {
	left := 1
	arrived := func() {
		if left--; left == 0 {
			done()
		}
	}
	for _, p := range pipes {
		if p.bytesPerSecond > 0 && bytes > 0 {
			left++
			p.advance(n.now)
			t := transfer{p.served + float64(bytes), arrived}
			i, _ := slices.BinarySearchFunc(p.transfers, t, func(a, b transfer) int { return cmp.Compare(a.endsAt, b.endsAt) })
			p.transfers = slices.Insert(p.transfers, i, t)
			n.awaitFirst(p)
		}
	}
	arrived()
}

func (p *pipe) advance(now time.Duration) {
	if len(p.transfers) > 0 {
		p.served += (now - p.at).Seconds() * p.bytesPerSecond / float64(len(p.transfers))
	}
	p.at = now
}

func (n *Night) awaitFirst(p *pipe) {
	p.changes++
	if len(p.transfers) == 0 {
		return
	}
	changes, seconds := p.changes, (p.transfers[0].endsAt-p.served)*float64(len(p.transfers))/p.bytesPerSecond
	n.After(time.Duration(math.Ceil(seconds*float64(time.Second))), func() {
		if p.changes == changes {
			p.advance(n.now)
			first := p.transfers[0]
			p.transfers = p.transfers[1:]
			n.awaitFirst(p)
			first.done()
		}
	})
}

// inThisLife returns a function that tells the planner something, unless the worker has stopped by then.
func (w *Worker) inThisLife(tell func()) func() {
	life := w.life
	return func() {
		if w.life == life {
			w.ending(0, tell)
		}
	}
}

// upload puts some bytes on the worker's uplink, behind any that are there, and calls done when the nodes have them.
func (w *Worker) upload(bytes int64, done func()) {
	if bytes == 0 || w.home != nil {
		done()
		return
	}
	w.uplinkFreeAt = max(w.uplinkFreeAt, w.now) + time.Duration(float64(bytes)*float64(time.Second)/(cmp.Or(w.UpMbit, usualUpMbit)*bytesPerMbit))
	if w.network.NodeMbit == 0 {
		w.ending(w.uplinkFreeAt-w.now, done)
		return
	}
	sentAt := w.uplinkFreeAt
	w.uploads++
	stored := w.inThisLife(func() { w.ending(sentAt-w.now, done) })
	w.move(bytes, func() {
		w.spread(bytes, func() {
			w.uploads--
			stored()
		})
	}, &w.network.in)
}

// uploading reports whether a node can see bytes of the worker's arriving.
func (w *Worker) uploading() bool { return w.now < w.uplinkFreeAt || w.uploads > 0 }

// spread has the node that took some bytes make them durable.
func (n *Night) spread(bytes int64, done func()) {
	if n.network.Bucket {
		n.move(bytes, done, &n.network.out)
	} else {
		n.move((realNodes-1)*bytes, done, &n.network.out, &n.network.in)
	}
}

// fetch brings a task's inputs. Each comes once, however many attempts wait for it.
func (w *Worker) fetch(a workerside.Fetch) {
	input := content.InputBlobs(a.Task.Spec)[0]
	name, fetched := string(input.Sha256), w.inThisLife(func() { w.planner.Fetched(a.ID) })
	waiting, begun := w.inputs[name]
	if begun && waiting == nil || w.home != nil {
		fetched()
		return
	}
	if w.inputs[name] = append(waiting, fetched); begun {
		return
	}
	w.downlink.bytesPerSecond = w.DownMbit * bytesPerMbit
	w.move(int64(input.Size), func() {
		for _, tell := range w.inputs[name] {
			tell()
		}
		w.inputs[name] = nil
	}, &w.downlink, &w.network.out)
}

// download has the lab fetch the outputs that have just been accepted.
func (n *Night) download(changes ledger.Changes) {
	for _, job := range changes.Jobs {
		id := ledger.JobID{Batch: job.Batch, Index: job.Index}
		if n.network.downloaded == nil || job.Result.GetRoot() == nil || n.network.downloaded[id] {
			continue
		}
		n.network.downloaded[id] = true
		b := n.batches[slices.IndexFunc(n.batches, func(b *submitted) bool { return b.id == job.Batch })]
		b.downloads++
		n.move(n.sizesOf[string(job.Spec.Input.Sha256)].outputBytes, func() {
			b.downloads--
			n.noteEnds()
		}, &n.network.toLab, &n.network.out)
	}
}
