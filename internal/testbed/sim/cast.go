package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// populate draws the night: its weather, cluster, fleet and batches.
func (w *world) populate() {
	w.log = newLog(w)
	w.forecast(pick(w, 3*time.Second, 8*time.Second, 20*time.Second))
	stepTime := pick(w, 300*time.Microsecond, 2*time.Millisecond, 2*time.Millisecond, 15*time.Millisecond)
	w.addNodes(stepTime)
	w.recruit(stepTime)
	w.startAll()
	for i := range pick(w, 1, 1, 2) {
		w.order(fmt.Sprintf("%c", 'a'+i))
	}
}

func (w *world) addNodes(stepTime time.Duration) {
	for id := range pick(w, 1, 2, 3, 3) {
		n := &node{process: w.newProcess(fmt.Sprint("node-", id+1)), id: uint32(id + 1), disk: nodeDisk{}.clone()}
		n.replays = w.newWorker(ledger.Referee, n.name+"-replays", ledgertest.Player{Kind: ledgertest.Honest}, stepTime)
		n.replays.home = n
		w.nodes = append(w.nodes, n)
	}
}

func (w *world) startAll() {
	for _, n := range w.nodes {
		n.start()
	}
	for _, worker := range w.workers {
		worker.start()
	}
	w.log.elect()
}

func (w *world) newProcess(name string) process {
	p := process{world: w, name: name}
	if w.weather.skew > 0 {
		p.skew = w.upTo(2*w.weather.skew) - w.weather.skew
	}
	return p
}

func (w *world) newWorker(owner, name string, p ledgertest.Player, stepTime time.Duration) *worker {
	return &worker{
		process: w.newProcess(name), owner: owner, player: p, prover: p.Prover(w.auditor.Confess), lies: map[uint64]bool{},
		slots: pick(w, 1, 1, 2, 4), stepTime: stepTime * pick[time.Duration](w, 1, 1, 1, 2, 5),
	}
}

// recruit gathers two honest owners, without whom no job need end, and a few
// gangs. The members of a gang tell the same lie under different owners.
func (w *world) recruit(stepTime time.Duration) {
	add := func(owner string, p ledgertest.Player, trick trick) {
		worker := w.newWorker(owner, fmt.Sprintf("%s-%d", p.Kind, len(w.workers)), p, stepTime)
		if worker.trick = trick; trick == ousting {
			worker.stepTime /= 20
		}
		w.tell("%s of %s has %d slots, takes %v a step, and is %+v %s", worker.name, owner, worker.slots, worker.stepTime, p, trick)
		w.workers = append(w.workers, worker)
	}
	owners := []string{"ada", "bob", "cy", "dee", "eve"}
	for i := range pick(w, 2, 2, 3, 4) {
		add(owners[i%pick(w, 2, 5)], ledgertest.Player{Kind: ledgertest.Honest}, noTrick)
	}
	for range pick(w, 0, 1, 1, 2, 2, 3) {
		p := ledgertest.Player{
			Kind: pick(w, ledgertest.Kinds...), Step: pick(w, -1, -1, -1, 0, 1),
			Seed: w.rand.Uint64N(2), Spares: pick(w, 0, 0, 0.5),
		}
		trick := noTrick
		if w.chance(0.2) {
			trick, p.Kind = pick(w, dithering, filibustering, ambushing, ambushing, ousting, ousting), ledgertest.Lie
		}
		if trick == dithering {
			p.Kind = ledgertest.Stall
		}
		for range pick(w, 1, 2, 2, 3) {
			add(pick(w, owners...), p, trick)
			if p.Kind == ledgertest.Mute && w.chance(0.5) {
				p.Kind = ledgertest.Lie // the same root, with a voice
			}
		}
	}
}

// order has the lab submit a batch, some time in the night.
func (w *world) order(name string) {
	specs := make([]*pb.Spec, 1+w.rand.IntN(6))
	if name == "a" && slices.ContainsFunc(w.workers, func(worker *worker) bool { return worker.trick == ousting }) {
		specs = make([]*pb.Spec, 45) // enough for their claims to become what is usual
	}
	for i := range specs {
		nature := pick(w, ledgertest.Lasting, ledgertest.Lasting, ledgertest.Forgetful)
		if w.chance(0.03) {
			nature = ledgertest.Failing
		}
		specs[i] = ledgertest.Spec(nature, uint16(w.rand.Uint32()), 1+w.rand.Uint64N(pick[uint64](w, 40, 400)))
		// Short stretches let a lie hide between those that are re-run.
		specs[i].Layout = pick(w, nil, &pb.Layout{StretchStates: 2, FingerprintBytes: 8}, &pb.Layout{StretchStates: 7}, &pb.Layout{StretchStates: 16, FingerprintBytes: 8})
	}
	w.setTest(specs[0])
	options := &pb.BatchOptions{Priority: pick[int32](w, 0, 0, 1), TrustedShare: pick(w, 0, 0, 0, 0.3)}
	if w.chance(0.05) {
		options.DeadlineAfterMs = 1 + w.rand.Int64N(10_000)
	}
	w.submitSoon(ledgertest.Stage(name, options, specs...))
}

// setTest adds an admission test.
func (w *world) setTest(spec *pb.Spec) {
	test, err := nodeside.NewTest(context.Background(), trace.Honest(ledgertest.Toy{}), ledgertest.JobOf(&pb.Task{Spec: spec}), w.rand)
	w.fail(err)
	w.tests = append(w.tests, test)
}

func (w *world) submitSoon(whole *ledgerpb.Stage) {
	w.unsubmitted++
	w.after(w.upTo(w.weather.lasts/2), func() { w.submit(whole) })
}

// submit stages a batch in two parts, and now and then cancels it.
func (w *world) submit(whole *ledgerpb.Stage) {
	cut := w.rand.IntN(len(whole.Jobs))
	first := &ledgerpb.Stage{Batch: whole.Batch, Jobs: whole.Jobs[:cut]}
	second := &ledgerpb.Stage{Batch: whole.Batch, First: uint32(cut), Jobs: whole.Jobs[cut:]}
	w.insist(ledgertest.Command(first), func() {
		w.insist(ledgertest.Command(second), func() {
			b := ledger.ReadBatch(w.log.store, whole.Batch.Name)
			if b == nil { // a leader whose clock is far ahead took it for abandoned
				w.submit(whole)
				return
			}
			w.unsubmitted--
			if w.chance(0.05) {
				stop := ledgertest.Command(&ledgerpb.Stop{Batch: b.Id, Reason: "cancelled"})
				w.after(w.upTo(5*time.Second), func() { w.insist(stop, func() {}) })
			}
		})
	})
}

// insist has the lab try one node after another until one confirms a command.
func (w *world) insist(command *ledgerpb.Command, done func()) {
	waiting := true
	if n := pick(w, w.nodes...); n.up {
		w.log.propose(n, 0, []*ledgerpb.Command{command}, func(ok bool) {
			if ok && waiting {
				waiting = false
				done()
			}
		})
	}
	w.after(time.Second, func() {
		if waiting {
			waiting = false
			w.insist(command, done)
		}
	})
}
