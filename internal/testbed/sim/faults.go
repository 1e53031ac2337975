package sim

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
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

	// fair says that nothing happens to a worker itself, or to its node's view of
	// the log. An honest worker must then miss no deadline, whatever else does.
	fair bool
}

// A fault strikes once, and heals by itself.
type fault struct {
	name   string
	fair   bool
	strike func(*world)
}

var faults = []fault{
	{"leaders deposed", true, func(w *world) { w.log.depose() }},
	{"streams broken", true, (*world).breakStream},
	{"nodes crashed", true, func(w *world) { w.crashNode(pick(w, w.nodes...)) }},
	{"clusters crashed", true, (*world).crashCluster},
	{"nodes paused", true, (*world).pauseNode},
	{"nodes cut off", true, (*world).cutNode},
	{"replicas stalled", false, func(w *world) { pick(w, w.nodes...).stalledUntil = w.now + w.outage() }},
	{"fleets sent to a stalled replica", false, (*world).sendToStalledReplica},
	{"workers crashed", false, (*world).crashWorker},
	{"workers crashed", false, (*world).crashWorker},
	{"workers paused", false, func(w *world) { pick(w, w.workers...).pause(w.outage()) }},
	{"workers cut off", false, func(w *world) { pick(w, w.workers...).cutUntil = w.now + w.outage() }},
	{"disks filled", false, func(w *world) { pick(w, w.workers...).fullUntil = w.now + w.outage() }},
	{"workers drained", false, (*world).drainWorker},
	{"measures taken", false, (*world).meddle},
}

// forecast draws the weather, and schedules its faults for as long as it lasts.
func (w *world) forecast(lasts time.Duration) {
	w.weather = weather{
		lasts:          lasts,
		latency:        pick(w, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond),
		logLatency:     pick(w, 2*time.Millisecond, 10*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond),
		skew:           pick(w, 0, 0, 5*time.Second, 24*time.Hour),
		loss:           pick(w, 0, 0.05, 0.2),
		echo:           pick(w, 0, 0.1),
		strayProposals: pick(w, 0, 0.05, 0.2),
		fair:           w.chance(0.3),
	}
	w.tell("%+v", w.weather)
	for _, f := range faults {
		if w.weather.fair && !f.fair || w.chance(0.6) {
			continue
		}
		for range 1 + w.rand.IntN(4) {
			w.after(w.upTo(w.weather.lasts), func() {
				w.tell("fault: %s", f.name)
				w.tally[f.name]++
				f.strike(w)
			})
		}
	}
	for range 3 {
		w.after(w.upTo(w.weather.lasts), w.backUp)
	}
	w.after(w.weather.lasts, func() { w.weather.loss, w.weather.echo, w.weather.strayProposals = 0, 0, 0 })
}

// outage is mostly brief, and sometimes longer than any timeout.
func (w *world) outage() time.Duration {
	return w.upTo(pick(w, 300*time.Millisecond, 3*time.Second, 20*time.Second))
}

// backUp copies some disks, for a later crash to roll back to.
func (w *world) backUp() {
	n := pick(w, w.nodes...)
	n.backup = n.disk.clone()
	for _, worker := range w.workers {
		worker.backup = workerDisk{worker.disk.key, maps.Clone(worker.disk.traces)}
	}
}

func (w *world) breakStream() {
	if s := pick(w, w.workers...).stream; s != nil {
		s.dismiss()
	}
}

func (w *world) crashNode(n *node) {
	if !n.up {
		return
	}
	n.crash()
	if !w.weather.fair && w.chance(0.4) {
		w.tally["old or empty node disks"]++
		n.disk, n.replays.disk = n.backup.clone(), workerDisk{}
	}
	w.after(w.outage(), n.start)
}

func (w *world) crashCluster() {
	for _, n := range w.nodes {
		w.crashNode(n)
	}
}

func (w *world) pauseNode() {
	if n := pick(w, w.nodes...); n.up {
		d := w.outage()
		n.pause(d)
		n.replays.pause(d)
		if w.log.leader == n {
			w.log.depose()
		}
	}
}

func (w *world) cutNode() {
	n := pick(w, w.nodes...)
	if w.now >= n.cutUntil {
		n.cutAt, n.cutUntil = w.now, w.now+w.outage()
	}
	if w.log.leader == n {
		w.log.depose()
	}
}

// sendToStalledReplica has every worker take orders from a node that has never heard of
// its latest attempts. By chance alone, a worker seldom moves at just that moment.
func (w *world) sendToStalledReplica() {
	at, behind := w.rand.IntN(len(w.nodes)), w.upTo(time.Second)
	w.nodes[at].stalledUntil = w.now + behind + time.Second
	w.after(behind, func() {
		for _, worker := range w.workers {
			if worker.home == nil && worker.stream != nil {
				worker.dials = at + len(w.nodes) - 1 // so that the next dial is to that node
				worker.stream.dismiss()
			}
		}
	})
}

func (w *world) crashWorker() {
	worker := pick(w, w.workers...)
	if !worker.up {
		return
	}
	worker.crash()
	disks := []workerDisk{worker.disk, worker.backup, {}, worker.damage(worker.disk)}
	worker.disk = pick(w, disks...)
	w.after(w.outage(), worker.start)
}

func (w *world) drainWorker() {
	if worker := pick(w, w.workers...); worker.up {
		worker.ending(0, worker.planner.Drain)
	}
}

// meddle has the operator take a measure on an honest machine, and undo it later.
func (w *world) meddle() {
	machine := w.workers[w.rand.IntN(2)]
	record := w.log.ledger.WorkerNamed(machine.owner, machine.name)
	if record == nil {
		return
	}
	measure := func(m pb.Action) proto.Message {
		return &ledgerpb.TakeAction{Worker: record.Id, Action: m, Key: record.Key}
	}
	steps := pick(w,
		[2]proto.Message{measure(pb.Action_ACTION_DRAIN), measure(pb.Action_ACTION_REINSTATE)},
		[2]proto.Message{measure(pb.Action_ACTION_QUARANTINE), measure(pb.Action_ACTION_REINSTATE)},
		[2]proto.Message{measure(pb.Action_ACTION_TRUST), measure(pb.Action_ACTION_UNTRUST)},
		[2]proto.Message{&ledgerpb.SetOwner{Name: record.Owner, Suspended: new(true)}, &ledgerpb.SetOwner{Name: record.Owner, Suspended: new(false)}},
	)
	do := func(step proto.Message) bool {
		return w.log.append(&ledgerpb.Proposal{Commands: []*ledgerpb.Command{ledgertest.Command(step)}})
	}
	var undo func()
	undo = func() {
		if !do(steps[1]) {
			w.after(time.Second, undo)
		}
	}
	do(steps[0])
	w.after(w.outage(), undo)
}

// resumeOwners is the operator, who soon lets an owner work again after a wrong result
// has suspended it. The owner may be one of the two honest ones, with a cheat in its midst.
func (w *world) resumeOwners(changes ledger.Changes) {
	for _, id := range changes.Workers {
		owner := w.log.ledger.Owner(w.log.ledger.Worker(id).Owner)
		if owner.WrongResults == w.log.forgiven[owner.Name] {
			continue
		}
		w.log.forgiven[owner.Name] = owner.WrongResults
		w.tally["owners suspended for a wrong result"]++
		var resume func()
		resume = func() {
			command := ledgertest.Command(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(false)})
			if !w.log.append(&ledgerpb.Proposal{Commands: []*ledgerpb.Command{command}}) {
				w.after(time.Second, resume)
			}
		}
		w.after(5*time.Second, resume)
	}
}
