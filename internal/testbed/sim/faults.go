package sim

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// weather is what goes wrong in one night.
type weather struct {
	lasts time.Duration

	latency, logLatency time.Duration
	skew                time.Duration // the most that a clock is off
	loss, echo          float64       // of messages to and from workers
	strayProposals      float64       // lost, late or repeated

	unevenness float64 // the most that a run takes longer than it should, as a share

	// fair says that nothing happens to a worker itself, or to its node's view of
	// the log. An honest worker must then miss no deadline, whatever else does.
	fair bool
}

// A fault strikes once, and heals by itself.
type fault struct {
	name   string
	fair   bool
	strike func(*Night)
}

var faults = []fault{
	{"leaders deposed", true, func(n *Night) { n.log.depose(n.election()) }},
	{"streams broken", true, (*Night).breakStream},
	{"nodes crashed", true, func(n *Night) { n.crashNode(pick(n, n.nodes...)) }},
	{"clusters crashed", true, (*Night).crashCluster},
	{"nodes paused", true, (*Night).pauseNode},
	{"nodes cut off", true, (*Night).cutNode},
	{"replicas stalled", false, func(n *Night) { pick(n, n.nodes...).stalledUntil = n.now + n.outage() }},
	{"fleets sent to a stalled replica", false, (*Night).sendToStalledReplica},
	{"workers crashed", false, (*Night).crashWorker},
	{"workers crashed", false, (*Night).crashWorker},
	{"workers paused", false, func(n *Night) { pick(n, n.Fleet...).pause(n.outage()) }},
	{"workers cut off", false, func(n *Night) { pick(n, n.Fleet...).cutUntil = n.now + n.outage() }},
	{"disks filled", false, func(n *Night) { pick(n, n.Fleet...).fullUntil = n.now + n.outage() }},
	{"workers drained", false, (*Night).drainWorker},
	{"measures taken", false, (*Night).meddle},
}

// forecast draws the weather, and schedules its faults for as long as it lasts.
func (n *Night) forecast(lasts time.Duration) {
	n.weather = weather{
		lasts:          lasts,
		latency:        pick(n, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond),
		logLatency:     pick(n, 2*time.Millisecond, 10*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond),
		skew:           pick(n, 0, 0, 5*time.Second, 24*time.Hour),
		loss:           pick(n, 0, 0.05, 0.2),
		echo:           pick(n, 0, 0.1),
		strayProposals: pick(n, 0, 0.05, 0.2),
		unevenness:     0.25,
		fair:           n.chance(0.3),
	}
	n.tell("%+v", n.weather)
	for _, f := range faults {
		if n.weather.fair && !f.fair || n.chance(0.6) {
			continue
		}
		for range 1 + n.rand.IntN(4) {
			n.After(n.upTo(n.weather.lasts), func() {
				n.tell("fault: %s", f.name)
				n.tally[f.name]++
				f.strike(n)
			})
		}
	}
	for range 3 {
		n.After(n.upTo(n.weather.lasts), n.backUp)
	}
	n.After(n.weather.lasts, func() { n.weather.loss, n.weather.echo, n.weather.strayProposals = 0, 0, 0 })
}

// outage is mostly brief, and sometimes longer than any timeout.
func (n *Night) outage() time.Duration {
	return n.upTo(pick(n, 300*time.Millisecond, 3*time.Second, 20*time.Second))
}

// election is how long one takes.
func (n *Night) election() time.Duration {
	return n.upTo(pick(n, 300*time.Millisecond, 300*time.Millisecond, 25*time.Second))
}

// backUp copies some disks, for a later crash to roll back to.
func (n *Night) backUp() {
	node := pick(n, n.nodes...)
	node.backup = node.disk.clone()
	for _, worker := range n.Fleet {
		worker.backup = workerDisk{worker.disk.key, maps.Clone(worker.disk.traces)}
	}
}

func (n *Night) breakStream() {
	if s := pick(n, n.Fleet...).stream; s != nil {
		s.dismiss()
	}
}

func (n *Night) crashNode(node *node) {
	if !node.up {
		return
	}
	node.crash()
	if !n.weather.fair && n.chance(0.4) {
		n.tally["old or empty node disks"]++
		node.disk, node.replays.disk = node.backup.clone(), workerDisk{}
	}
	n.After(n.outage(), node.start)
}

func (n *Night) crashCluster() {
	for _, node := range n.nodes {
		n.crashNode(node)
	}
}

func (n *Night) pauseNode() {
	if node := pick(n, n.nodes...); node.up {
		d := n.outage()
		node.pause(d)
		node.replays.pause(d)
		if n.log.leader == node {
			n.log.depose(n.election())
		}
	}
}

func (n *Night) cutNode() {
	node := pick(n, n.nodes...)
	if n.now >= node.cutUntil {
		node.cutAt, node.cutUntil = n.now, n.now+n.outage()
	}
	if n.log.leader == node {
		n.log.depose(n.election())
	}
}

// sendToStalledReplica has every worker take orders from a node that has never heard of
// its latest attempts. By chance alone, a worker seldom moves at just that moment.
func (n *Night) sendToStalledReplica() {
	at, behind := n.rand.IntN(len(n.nodes)), n.upTo(time.Second)
	n.nodes[at].stalledUntil = n.now + behind + time.Second
	n.After(behind, func() {
		for _, worker := range n.Fleet {
			if worker.stream != nil {
				worker.dials = at + len(n.nodes) - 1 // so that the next dial is to that node
				worker.stream.dismiss()
			}
		}
	})
}

func (n *Night) crashWorker() {
	worker := pick(n, n.Fleet...)
	if !worker.up {
		return
	}
	worker.crash(0.5, n.chance(0.7))
	disks := []workerDisk{worker.disk, worker.backup, {}, worker.damage(worker.disk)}
	worker.disk = pick(n, disks...)
	n.After(n.outage(), worker.Up)
}

func (n *Night) drainWorker() {
	if worker := pick(n, n.Fleet...); worker.up {
		worker.ending(0, worker.planner.Drain)
	}
}

// meddle has the operator take a measure on an honest machine, and undo it later.
func (n *Night) meddle() {
	machine := n.Fleet[n.rand.IntN(2)]
	record := n.log.ledger.WorkerNamed(machine.Owner, machine.name)
	if record == nil {
		return
	}
	measure := func(m pb.Action) proto.Message {
		return &ledgerpb.TakeAction{Worker: record.Id, Action: m, Key: record.Key}
	}
	steps := pick(n,
		[2]proto.Message{measure(pb.Action_ACTION_DRAIN), measure(pb.Action_ACTION_REINSTATE)},
		[2]proto.Message{measure(pb.Action_ACTION_QUARANTINE), measure(pb.Action_ACTION_REINSTATE)},
		[2]proto.Message{measure(pb.Action_ACTION_TRUST), measure(pb.Action_ACTION_UNTRUST)},
		[2]proto.Message{&ledgerpb.SetOwner{Name: record.Owner, Suspended: new(true)}, &ledgerpb.SetOwner{Name: record.Owner, Suspended: new(false)}},
	)
	var undo func()
	undo = func() {
		if !n.Do(steps[1]) {
			n.After(time.Second, undo)
		}
	}
	if _, suspends := steps[0].(*ledgerpb.SetOwner); suspends {
		n.log.meddled[record.Owner] = true
	}
	n.Do(steps[0])
	n.After(n.outage(), undo)
}
