package sim

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Machine describes a worker.
type Machine = gang.Machine

// A Worker carries out what its planner wants, as package worker does.
type Worker struct {
	process
	Machine
	Link
	// Shares is --shared.
	Shares bool
	// Finished counts the runs that it has committed.
	Finished int

	limits Limits

	home    *node // if it is a node's pool for trusted replays
	trusted bool  // by the operator's word
	evicted bool  // so it does not come back

	disk, backup workerDisk
	cutUntil     time.Duration // from every node
	fullUntil    time.Duration // its disk
	uplinkFreeAt time.Duration
	uploads      []*upload
	hasParts     map[workerside.ID]bool // the traces of which it has made a state for a dispute, since it started
	spreading    int                    // uploads that the nodes are copying
	downlink     pipe
	inputs       inputs
	sentBytes    uint64
	upFrom       uint64 // the first attempt that was granted since it last started

	planner    *workerside.Planner
	host       *gang.Host
	stream     *stream
	dials      int
	runs       []*run
	pieces     []*piece               // under way
	rebuilding []uint64               // the attempts whose states it is
	replying   map[workerside.ID]bool // the answers that it is making, and that are still wanted
	alarm      alarm
	memory     memoryUse
}

type workerDisk struct {
	key    ed25519.PrivateKey
	traces map[workerside.ID]*run
}

// Add starts a worker. If there is a leader, it is enrolled at once. One that belongs
// to [game.Referee] is the newest node's own.
func (n *Night) Add(m Machine) *Worker {
	if m.Owner == game.Referee {
		return n.AddLimited(m, Limits{})
	}
	return n.AddLimited(m, Limits{MemoryBytes: n.Memory.PerSlot * uint64(max(m.Slots, m.Claims, 1))})
}

// Limits are a worker's --memory, --disk, --time-limit and --idle-exit.
type Limits struct {
	MemoryBytes, DiskBytes uint64
	Time, IdleExit         time.Duration
}

// AddLimited is Add for a worker with limits. One that leaves for them does not come back.
func (n *Night) AddLimited(m Machine, limits Limits) *Worker {
	id := len(n.named) + 1
	if m.Invited != "" {
		m.Owner = fmt.Sprint("volunteer", id)
		n.Do(&ledgerpb.SetOwner{Name: m.Owner, Party: &m.Invited})
	}
	m.Owner, m.Slots, m.Speed = cmp.Or(m.Owner, fmt.Sprint("owner", id)), cmp.Or(m.Slots, 1), cmp.Or(m.Speed, 1)
	w := &Worker{process: n.newProcess(fmt.Sprint(m.Owner, "-", id)), Machine: m, limits: limits}
	n.named[w.name] = w
	n.tell("%s has %d slots of speed %.2f, and is %+v", w.name, m.Slots, m.Speed, m.Player)
	if m.Owner == game.Referee {
		w.home = n.nodes[len(n.nodes)-1]
		w.home.replays = w
	} else {
		n.Fleet = append(n.Fleet, w)
	}
	w.Up()
	n.Do(w.enrolment())
	return w
}

// Hire is Add for a gang.
func (n *Night) Hire(m Machine) { n.Add(m) }

// AddMany adds workers that are alike. If m names no owner, each has its own.
func (n *Night) AddMany(count int, m Machine) (workers []*Worker) {
	for range count {
		workers = append(workers, n.Add(m))
	}
	return workers
}

// AddTrusted adds the coordinator's own cores, for replays and for checks.
func (n *Night) AddTrusted(cores int) *Worker {
	return n.Add(Machine{Owner: game.Referee, Slots: cores})
}

// Trust is `workers trust`.
func (w *Worker) Trust() {
	w.meter.changeCapacity(w, -1)
	w.trusted = true
	w.Do(&ledgerpb.TakeAction{Worker: w.Record().Id, Action: pb.Action_ACTION_TRUST, Key: w.Record().Key})
}

// cheats is Hostile without the machines that only drift, which are honest.
func (w *Worker) cheats() bool {
	return w.Hostile() && (w.Behaviour != nil || w.Player.Kind != ledgertest.Drift)
}

// Record returns what the ledger says of the worker.
func (w *Worker) Record() *ledger.Worker { return w.Ledger().WorkerNamed(w.Owner, w.name) }

func (w *Worker) enrolment() *ledgerpb.Enrol {
	return &ledgerpb.Enrol{Owner: w.Owner, Name: w.name, Key: w.disk.key.Public().(ed25519.PublicKey)}
}

// Up starts the worker, with whatever is on its disk.
func (w *Worker) Up() {
	if w.up {
		return
	}
	w.tell("%s starts with %d traces", w.name, len(w.disk.traces))
	w.up, w.upFrom, w.alarm = true, w.Ledger().Horizon(), alarm{}
	w.meter.changeCapacity(w, +1)
	w.dials = w.rand.IntN(len(w.nodes))
	config := workerside.Config{
		Slots: w.PlannedSlots(), Platforms: []string{ledgertest.Platform}, Seed: w.rand.Uint64(),
		MemoryBytes: w.limits.MemoryBytes, DiskBytes: w.limits.DiskBytes, IdleExit: w.limits.IdleExit,
	}
	if w.limits.Time > 0 {
		config.Deadline = w.clock().Add(w.limits.Time)
	}
	w.hasParts = map[workerside.ID]bool{}
	w.planner, w.pieces, w.replying = workerside.New(config), nil, map[workerside.ID]bool{}
	w.memory = memoryUse{map[workerside.ID]uint64{}, map[workerside.ID]func(){}}
	w.host = &gang.Host{Machine: w.Machine, World: w.Night, Name: w.name, Send: w.send, Quit: w.HangUp}
	w.host.Start()
	if w.disk.key == nil || w.home != nil {
		w.disk.key = ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), w.rand.Uint64()))
	}
	found := w.disk.traces
	w.disk.traces = map[workerside.ID]*run{}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		r := *found[id]
		if r.commitment == nil {
			w.disk.traces[w.planner.Interrupted(r.Task, r.progress)] = &r
			continue
		}
		w.commit(&r, r.commitment)
		w.disk.traces[w.planner.Found(r.Task, r.commitment)] = &r
	}
	w.later(w.upTo(100*time.Millisecond), w.dial)
}

// Down cuts the worker's power: it stops, and says nothing.
func (w *Worker) Down() { w.crash(0, false) }

// HangUp is Down, except that the cluster sees the connection close.
func (w *Worker) HangUp() { w.crash(0, true) }

// Evict is SIGTERM with this --grace, on a machine that is then taken away.
func (w *Worker) Evict(grace time.Duration) {
	w.evicted = true
	w.ending(0, func() {
		w.planner.Drain()
		w.planner.LeaveBy(w.clock().Add(grace))
	})
}

// crash stops the worker. Each of its runs is lost by some chance, like a real run that is
// killed before its first save.
func (w *Worker) crash(loses float64, hangsUp bool) {
	if !w.up {
		return
	}
	w.tell("%s stops", w.name)
	w.die()
	w.meter.changeCapacity(w, -1)
	for _, r := range slices.Clone(w.runs) {
		if w.endRun(r); w.Hostile() || r.stopped || w.chance(loses) {
			w.tally["runs lost"]++
		} else {
			w.save(r)
		}
	}
	w.host.Stop()
	for len(w.uploads) > 0 {
		w.dropUpload(w.uploads[0].reply)
	}
	if w.stream != nil && hangsUp {
		w.stream.hangUpOnNode()
	}
	w.stream = nil
}

func (w *Worker) dial() {
	n := w.home
	if n == nil {
		w.dials++
		n = w.nodes[w.dials%len(w.nodes)]
	}
	if !n.up || !n.inTouch() || w.now < max(w.cutUntil, n.pausedUntil) {
		w.disconnect()
		return
	}
	if w.stream = n.attend(w); w.stream == nil {
		w.log.propose(n, 0, []*ledgerpb.Command{ledgertest.Command(w.enrolment())}, func(bool) {})
		w.later(5*w.weather.logLatency, w.disconnect)
		return
	}
	w.tell("%s attends %s", w.name, n.name)
	w.planner.Connected(w.clock())
	w.host.Connected()
	w.act()
}

func (w *Worker) disconnect() {
	if w.stream != nil {
		w.stream.hangUpOnNode()
	}
	w.stream = nil
	w.later(w.planner.Disconnected(w.clock()), w.dial)
}

func (w *Worker) send(r *pb.Report) {
	if w.stream != nil && w.now >= w.pausedUntil {
		w.stream.report(r)
	}
}

// act carries out what the planner wants now.
func (w *Worker) act() {
	for _, r := range w.runs {
		w.attendToHints(r)
		w.attendToSpans(r)
	}
	for i := 0; w.Behaviour == nil && i < len(w.runs); i++ { // a behaviour speaks for itself
		r, signed := w.runs[i], w.runs[i].prefix
		if w.planner.Progressed(r.id, r.Step()); w.sign(r) != signed {
			w.planner.Signed(r.id, r.prefix)
		}
	}
	w.tellTraffic()
	actions, wake := w.planner.Next(w.clock())
	w.standAside()
	for _, action := range actions {
		switch a := action.(type) {
		case workerside.Fetch:
			w.fetch(a)
		case workerside.Stage:
			w.stage(a)
		case workerside.Run:
			w.run(a)
		case workerside.Piece:
			w.runPiece(a)
		case workerside.Probe:
			root, _ := w.Player.Prover(w.auditor.Confess).Run(context.Background(), ledgertest.JobOf(a.Task), &trace.MemoryFile{}, nil)
			w.ending(w.upTo(20*time.Millisecond), func() { w.planner.Probed(a.ID, root) })
		case workerside.Reply:
			w.answerWithMemory(a)
		case workerside.Allow:
			w.allow(a)
		case workerside.SetAside:
			w.ending(w.upTo(5*time.Millisecond), func() { w.setAside(a.ID, false) })
		case workerside.Stop:
			w.stop(a.ID)
		case workerside.Free:
			w.checkFree(a.Trace)
			delete(w.disk.traces, a.Trace)
		case workerside.Send:
			w.host.Report(a.Report)
		case workerside.Move:
			w.tell("%s gives up on its node", w.name)
			w.disconnect()
		case workerside.Leave:
			w.crash(0.5, w.evicted || w.chance(0.7))
			if a.Reason == workerside.Drained && !w.evicted {
				w.After(w.upTo(10*time.Second), w.Up)
			}
			return
		}
	}
	if w.offerToGiveWay(); !wake.IsZero() {
		w.ringBy(&w.alarm, w.thinned(wake.Sub(w.clock())), w.act)
	}
}

// thinned puts off a wake-up that is so far away that it can only be for a routine report.
func (w *Worker) thinned(wait time.Duration) time.Duration {
	if wait > 3*time.Second {
		return max(wait, w.RoutineReports)
	}
	return wait
}

// ending tells the planner, after d, how some work went.
func (w *Worker) ending(d time.Duration, tell func()) {
	w.later(d, func() {
		tell()
		w.act()
	})
}
