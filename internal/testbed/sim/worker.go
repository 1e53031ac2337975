package sim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker gives an planner its hands, as package worker does.
type worker struct {
	process
	owner    string
	home     *node // if it is a node's pool for trusted replays
	slots    int
	stepTime time.Duration
	player   ledgertest.Player
	trick    trick
	prover   trace.Prover
	lies     map[uint64]bool // by attempt, if its trick is to choose

	disk, backup workerDisk
	cutUntil     time.Duration // from every node
	fullUntil    time.Duration // its disk

	planner *workerside.Planner
	stream  *stream
	dials   int
	runs    []*run
	alarm   alarm
}

type workerDisk struct {
	key    ed25519.PrivateKey
	traces map[workerside.ID]*run
}

// A run is work in a slot and, once it has finished or been interrupted, a trace.
type run struct {
	id         workerside.ID
	task       *pb.Task
	traceFile  trace.MemoryFile
	commitment *pb.Commitment
	progress   *pb.Progress // when it was interrupted
	began      time.Duration
	takes      time.Duration
	stopped    bool
}

func (w *worker) start() {
	w.tell("%s starts with %d traces", w.name, len(w.disk.traces))
	w.up, w.stream, w.runs, w.alarm = true, nil, nil, alarm{}
	w.dials = w.rand.IntN(len(w.nodes))
	w.planner = workerside.New(workerside.Config{Slots: w.slots, Seed: w.rand.Uint64()})
	if w.disk.key == nil || w.home != nil {
		w.disk.key = ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), w.rand.Uint64()))
	}
	found := w.disk.traces
	w.disk.traces = map[workerside.ID]*run{}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		r := *found[id]
		if r.commitment == nil {
			w.disk.traces[w.planner.Interrupted(r.task, r.progress)] = &r
			continue
		}
		r.commitment = w.commit(&r, r.commitment.Root)
		w.disk.traces[w.planner.Found(r.task, r.commitment)] = &r
	}
	w.later(w.upTo(100*time.Millisecond), w.dial)
}

func (w *worker) crash() {
	w.tell("%s stops", w.name)
	w.die()
	w.interrupt()
	if w.stream != nil && w.chance(0.7) {
		w.stream.hangUpOnNode()
	}
	w.stream = nil
}

// interrupt leaves on the disk as much of some honest runs as had been done. The
// others leave nothing, like real runs that are killed before their first save.
func (w *worker) interrupt() {
	for _, r := range w.runs {
		if w.player.Kind != ledgertest.Honest || r.commitment == nil || r.takes == 0 || r.stopped {
			continue
		}
		if saved := (r.task.Attempt+uint64(w.life))%2 == 0; !saved {
			w.tally["runs lost"]++
			continue
		}
		ran := min(w.now-r.began, r.takes)
		progress := &pb.Progress{Step: r.task.Spec.Steps * uint64(ran) / uint64(r.takes), RunUs: uint64(ran.Microseconds())}
		unfinished := &run{task: r.task, progress: progress, stopped: true}
		io.Copy(&unfinished.traceFile, io.NewSectionReader(&r.traceFile, 0, r.traceFile.Size()*int64(ran)/int64(r.takes)))
		w.disk.traces[r.id] = unfinished
	}
	w.runs = nil
}

func (w *worker) dial() {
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
		enrol := &ledgerpb.Enrol{Owner: w.owner, Name: w.name, Key: w.disk.key.Public().(ed25519.PublicKey)}
		w.log.propose(n, 0, []*ledgerpb.Command{ledgertest.Command(enrol)}, func(bool) {})
		w.later(5*w.weather.logLatency, w.disconnect)
		return
	}
	w.tell("%s attends %s", w.name, n.name)
	w.planner.Connected(w.clock())
	w.act()
}

func (w *worker) disconnect() {
	if w.stream != nil {
		w.stream.hangUpOnNode()
	}
	w.stream = nil
	w.later(w.planner.Disconnected(w.clock()), w.dial)
}

// act carries out what the planner wants now.
func (w *worker) act() {
	for _, r := range w.runs {
		if r.takes > 0 {
			w.planner.Progressed(r.id, r.task.Spec.Steps*uint64(min(w.now-r.began, r.takes))/uint64(r.takes))
		}
	}
	actions, wake := w.planner.Next(w.clock())
	for _, action := range actions {
		switch a := action.(type) {
		case workerside.Run:
			w.run(a)
		case workerside.Probe:
			root, _ := w.proverFor(a.Task.Attempt).Run(context.Background(), ledgertest.JobOf(a.Task), &trace.MemoryFile{}, nil)
			w.ending(w.upTo(20*time.Millisecond), func() { w.planner.Probed(a.ID, root) })
		case workerside.Reply:
			w.reply(a)
		case workerside.Stop:
			w.stop(a.ID)
		case workerside.Free:
			w.checkFree(a.Trace)
			delete(w.disk.traces, a.Trace)
		case workerside.Send:
			w.stream.report(w.doctor(a.Report))
		case workerside.Move:
			w.tell("%s gives up on its node", w.name)
			w.disconnect()
		case workerside.Leave:
			w.crash()
			w.after(w.upTo(10*time.Second), w.start)
			return
		}
	}
	if !wake.IsZero() {
		w.ringBy(&w.alarm, wake.Sub(w.clock()), w.act)
	}
}

// ending tells the planner, after d, how some work went.
func (w *worker) ending(d time.Duration, tell func()) {
	w.later(d, func() {
		tell()
		w.act()
	})
}

func (w *worker) run(a workerside.Run) {
	from := w.disk.traces[a.Resume]
	delete(w.disk.traces, a.Resume)
	if w.givesBack(a) {
		return
	}
	if w.now < w.fullUntil {
		w.ending(0, func() { w.planner.Failed(w.clock(), a.ID, "the disk is full", false) })
		return
	}
	r := &run{id: a.ID, task: a.Task, began: w.now}
	w.runs = append(w.runs, r)
	if from != nil {
		w.tell("%s resumes attempt %d", w.name, a.Task.Attempt)
		w.tally["runs resumed"]++
		io.Copy(&r.traceFile, io.NewSectionReader(&from.traceFile, 0, from.traceFile.Size()))
	}
	root, err := w.proverFor(a.Task.Attempt).Run(context.Background(), ledgertest.JobOf(a.Task), &r.traceFile, nil)
	if errors.Is(err, ledgertest.ErrNever) {
		return
	}
	var outline []byte
	if err == nil {
		outline, err = trace.ReadOutline(a.Task.Spec, &r.traceFile, root)
	}
	r.takes = time.Duration(a.Task.Spec.Steps) * (w.stepTime + w.upTo(w.stepTime/4))
	if err != nil {
		w.ending(r.takes, func() {
			if w.endRun(r) {
				w.planner.Failed(w.clock(), r.id, err.Error(), errors.Is(err, trace.ErrProgram))
			}
		})
		return
	}
	r.commitment = &pb.Commitment{Root: root, Outline: outline}
	w.ambush(r)
	w.ending(r.takes, func() { w.finish(r) })
}

func (w *worker) finish(r *run) {
	if w.endRun(r) {
		r.takes = w.now - r.began
		r.commitment = w.commit(r, r.commitment.Root)
		w.disk.traces[r.id] = r
		w.planner.Finished(r.id, r.commitment)
	}
}

func (w *worker) commit(r *run, root []byte) *pb.Commitment {
	c := &pb.Commitment{Root: root, Outline: r.commitment.Outline, RunUs: uint64(r.takes.Microseconds())}
	trace.SignCommitment(w.disk.key, r.task, c)
	return c
}

// endRun frees a run's slot, and reports whether it still had one.
func (w *worker) endRun(r *run) bool {
	before := len(w.runs)
	w.runs = slices.DeleteFunc(w.runs, func(other *run) bool { return other == r })
	return len(w.runs) < before
}

// stop cuts a run short, or finds that it is too late to. Other work is brief,
// and ends by itself.
func (w *worker) stop(id workerside.ID) {
	i := slices.IndexFunc(w.runs, func(r *run) bool { return r.id == id })
	if i < 0 {
		return
	}
	r := w.runs[i]
	r.stopped = true
	w.ending(w.upTo(5*time.Millisecond), func() {
		if r.commitment != nil && w.chance(0.1) {
			w.finish(r)
		} else if w.endRun(r) {
			w.planner.Stopped(id)
		}
	})
}

func (w *worker) reply(a workerside.Reply) {
	answer := &pb.Answer{Unavailable: true}
	if r := w.disk.traces[a.Trace]; r != nil {
		var err error
		if answer, _, err = w.proverFor(a.Task.Attempt).Reply(context.Background(), ledgertest.JobOf(a.Task), a.Ask, &r.traceFile); err != nil {
			w.ending(time.Minute, func() { w.planner.Stopped(a.ID) })
			return
		}
	}
	w.filibuster(answer)
	trace.SignAnswer(w.disk.key, a.Task, a.Ask, answer)
	w.ending(w.upTo(10*time.Millisecond), func() { w.planner.Replied(a.ID, answer, nil) })
}

// damage returns the disk as a loss of power may leave it: trace files are not synced.
func (w *worker) damage(d workerDisk) workerDisk {
	damaged := workerDisk{key: d.key, traces: map[workerside.ID]*run{}}
	for _, id := range slices.Sorted(maps.Keys(d.traces)) {
		r := *d.traces[id]
		data := make([]byte, r.traceFile.Size())
		r.traceFile.ReadAt(data, 0)
		if at := w.rand.IntN(len(data) + 1); w.chance(0.5) {
			data = data[:at]
		} else {
			copy(data[at:], bytes.Repeat([]byte{0}, 64))
		}
		r.traceFile = trace.MemoryFile{}
		r.traceFile.Write(data)
		damaged.traces[id] = &r
	}
	return damaged
}
