package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// Only inputs, outputs and states are charged to links. Reports, orders and the log are too small to count.

const (
	bytesPerMbit = 1e6 / 8
	usualUpMbit  = 20
	// realNodes is how many nodes the one simulated node stands for.
	realNodes = 3
)

// A Link is a worker's, in Mbit/s. Unless set, it is 20 up and has no limit down. All the slots of a machine share it.
type Link struct {
	UpMbit, DownMbit float64
	// Site is nil unless it is behind a link that others share.
	Site *Site
}

// A Site is some machines behind one link.
type Site struct {
	in, out pipe
	cache   *inputs // or nil
}

// NewSite returns a site with so many Mbit/s each way. With a cache, each input crosses its link once.
func NewSite(mbit float64, cache bool) *Site {
	link := pipe{bytesPerSecond: mbit * bytesPerMbit}
	if cache {
		return &Site{link, link, new(inputs)}
	}
	return &Site{link, link, nil}
}

// A Network has the links that everybody shares, in Mbit/s each way. Zero is no limit.
type Network struct {
	NodeMbit, LabMbit float64
	// With a Bucket, workers and the lab read and write that directly, over its own link. A node reads only the states that it judges.
	Bucket     bool
	BucketMbit float64
}

// A network is a [Network] in use.
type network struct {
	Network
	in, out              pipe // of all nodes
	toBucket, fromBucket pipe
	toLab                pipe
	uploadedBytes        int64
	downloaded           map[ledger.JobID]bool // or being so
}

// Connect limits the shared links, and has the lab download each output as soon as it is accepted.
func (n *Night) Connect(links Network) {
	nodes := pipe{bytesPerSecond: realNodes * links.NodeMbit * bytesPerMbit}
	bucket, toLab := pipe{bytesPerSecond: links.BucketMbit * bytesPerMbit}, pipe{bytesPerSecond: links.LabMbit * bytesPerMbit}
	n.network = network{links, nodes, nodes, bucket, bucket, toLab, 0, map[ledger.JobID]bool{}}
}

// fromStore is the link that blobs are read over.
func (n *network) fromStore() *pipe {
	if n.Bucket {
		return &n.fromBucket
	}
	return &n.out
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
	of     *passage
}

// A passage is some bytes that go through several pipes at once.
type passage struct {
	*Night
	bytes int64
	pipes []*pipe
	from  []float64 // what each had served before
	left  int       // those that have yet to carry it all
	done  func()
}

// move is pass for bytes that nobody stops. It returns [passage.moved].
func (n *Night) move(bytes int64, done func(), pipes ...*pipe) (moved func() int64) {
	return n.pass(bytes, done, pipes...).moved
}

// pass calls done when the slowest pipe has carried the bytes.
func (n *Night) pass(bytes int64, done func(), pipes ...*pipe) *passage {
	g := &passage{Night: n, bytes: bytes, left: 1, done: done}
	for _, p := range pipes {
		if p.bytesPerSecond > 0 && bytes > 0 {
			p.advance(n.now)
			g.left, g.pipes, g.from = g.left+1, append(g.pipes, p), append(g.from, p.served)
			t := transfer{p.served + float64(bytes), g}
			i, _ := slices.BinarySearchFunc(p.transfers, t, func(a, b transfer) int { return cmp.Compare(a.endsAt, b.endsAt) })
			p.transfers = slices.Insert(p.transfers, i, t)
			n.awaitFirst(p)
		}
	}
	g.carried()
	return g
}

func (g *passage) carried() {
	if g.left--; g.left == 0 {
		g.done()
	}
}

// moved says how many bytes have arrived.
func (g *passage) moved() int64 {
	least := g.bytes
	for i := 0; i < len(g.pipes) && g.left > 0; i++ {
		g.pipes[i].advance(g.now)
		least = min(least, int64(g.pipes[i].served-g.from[i]))
	}
	return least
}

func (g *passage) stop() {
	for _, p := range g.pipes {
		p.advance(g.now)
		p.transfers = slices.DeleteFunc(p.transfers, func(t transfer) bool { return t.of == g })
		g.awaitFirst(p)
	}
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
			first.of.carried()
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

// download has the lab fetch the outputs that have just been accepted.
func (n *Night) download(changes ledger.Changes) {
	for _, job := range changes.Jobs {
		id := ledger.JobID{Batch: job.Batch, Index: job.Index}
		if n.network.downloaded == nil || job.Result.GetRoot() == nil || game.IsEarlierLeg(job) || n.network.downloaded[id] {
			continue
		}
		n.network.downloaded[id] = true
		b := n.batches[slices.IndexFunc(n.batches, func(b *submitted) bool { return b.id == job.Batch })]
		b.downloads++
		n.move(n.sizesOf[string(job.Spec.Input.Sha256)].outputBytes, func() {
			b.downloads--
			n.noteEnds()
		}, &n.network.toLab, n.network.fromStore())
	}
}
