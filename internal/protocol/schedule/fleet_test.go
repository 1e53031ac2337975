package schedule_test

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A fleet is the real ledger and scheduler, and many honest machines with no network. No auditor reads it after each entry.
type fleet struct {
	*ledgertest.Table
	store     *byTable
	scheduler *schedule.Scheduler
	capacity  *pb.Capacity
	run, tick time.Duration // runs take this long, to within a tenth
	// measure runs the scheduler's work.
	labs    int // among which the batches are dealt
	measure func(what string, work func())

	random  *rand.Rand
	turn    int
	entries uint64
	told    []uint32
	due     map[int][]uint32 // the workers that end a run, by turn
	running map[uint64]span
	commits int
	timed   int // jobs, by the referee
}

type span struct{ began, ends time.Duration }

// byTable is a store in memory whose scans visit one table.
type byTable [256]ledgertest.Store

func (s *byTable) Get(k []byte) ([]byte, bool)                { return s[k[0]].Get(k) }
func (s *byTable) Scan(a, b []byte) iter.Seq2[[]byte, []byte] { return s[a[0]].Scan(a, b) }
func (s *byTable) Set(k, v []byte)                            { s[k[0]].Set(k, v) }
func (s *byTable) Delete(k []byte)                            { s[k[0]].Delete(k) }
func (s *byTable) DeleteRange(a, b []byte)                    { s[a[0]].DeleteRange(a, b) }

func newFleet(machines, slots, owners int, run, tick time.Duration) *fleet {
	f := &fleet{
		Table: ledgertest.NewTable(nil), store: &byTable{}, capacity: &pb.Capacity{Slots: uint32(slots)}, run: run, tick: tick,
		measure: func(_ string, work func()) { work() }, random: rand.New(rand.NewPCG(1, 2)), due: map[int][]uint32{}, running: map[uint64]span{},
	}
	for i := range f.store {
		f.store[i] = ledgertest.Store{}
	}
	f.scheduler = schedule.New(f.Ledger, schedule.DefaultTimeouts, [32]byte{})
	var commands []*ledgerpb.Command
	for i := range machines {
		commands = append(commands, ledgertest.Command(&ledgerpb.Enrol{Owner: fmt.Sprint("owner", i%owners), Name: fmt.Sprint("w", i)}),
			ledgertest.Command(&ledgerpb.Tested{Worker: uint32(i + 1), Program: []byte("toy"), Passed: true}))
	}
	for i := range owners {
		commands = append(commands, ledgertest.Command(&ledgerpb.SetOwner{Name: fmt.Sprint("owner", i), Slots: new(uint32(slots * machines / owners))}))
	}
	f.log(commands...)
	f.step()
	return f
}

func (f *fleet) now() time.Duration { return time.Duration(f.turn) * f.tick }

func (f *fleet) log(commands ...*ledgerpb.Command) {
	for _, part := range ledger.InEntries(commands) {
		var seed [32]byte
		f.entries++
		binary.BigEndian.PutUint64(seed[:], f.entries)
		changes := f.Apply(f.store, ledger.Entry{Term: 1, NowMs: f.NowMs, Seed: seed, Proposal: &ledgerpb.Proposal{Commands: part}})
		f.measure("notice", func() { f.scheduler.Notice(changes) })
		f.told = append(f.told, changes.Workers...)
	}
}

func (f *fleet) submit(batches, jobsEach int) {
	for i := range batches {
		name := fmt.Sprint("batch", f.entries)
		if f.labs > 0 {
			name = fmt.Sprintf("lab%d:%s", i%f.labs, name)
		}
		f.log(ledgertest.Command(blind(manyJobs(name, jobsEach))))
	}
}

// step plays one tick. A machine reports when it has news, and otherwise every four seconds.
func (f *fleet) step() {
	f.turn++
	f.NowMs += f.tick.Milliseconds()
	reporting := map[uint32]bool{}
	for _, id := range append(f.told, f.due[f.turn]...) {
		reporting[id] = true
	}
	delete(f.due, f.turn)
	every := int(4 * time.Second / f.tick)
	for i := f.turn % every; i < len(f.Workers()); i += every {
		reporting[uint32(i+1)] = true
	}
	f.told = nil
	var beats []*ledgerpb.Heartbeat
	var commands []*ledgerpb.Command
	for _, id := range slices.Sorted(maps.Keys(reporting)) {
		beat, news := f.report(f.Worker(id))
		beats, commands = append(beats, beat), append(commands, news...)
	}
	f.random.Shuffle(len(beats), func(i, j int) { beats[i], beats[j] = beats[j], beats[i] })
	f.log(commands...)
	f.measure("hear", func() { f.scheduler.Hear(1, beats) })
	f.measure("plan", func() {
		for _, job := range f.scheduler.Untimed() {
			f.scheduler.Timed(job, f.run)
			f.timed++
		}
		commands = f.scheduler.Plan(f.store, f.tick, f.NowMs)
		f.scheduler.Forgotten()
	})
	f.log(commands...)
}

func (f *fleet) report(w *ledger.Worker) (beat *ledgerpb.Heartbeat, news []*ledgerpb.Command) {
	beat = &ledgerpb.Heartbeat{Worker: w.Id, Capacity: &pb.Capacity{Slots: f.capacity.Slots, MemoryBytes: f.capacity.MemoryBytes}}
	for _, h := range w.Held {
		if game.Awaited(h.Attempt) {
			news = append(news, f.Answer(h))
		}
	}
	now, queue := f.now(), w.Queue()
	busy := len(slices.DeleteFunc(slices.Clone(queue), func(h ledger.Held) bool { return f.running[h.Id].ends <= now }))
	for _, h := range queue {
		r, begun := f.running[h.Id]
		if !begun && busy < int(f.capacity.Slots) {
			r, begun, busy = span{now, now + time.Duration(float64(f.run)*(0.9+0.2*f.random.Float64()))}, true, busy+1
			turn := int((r.ends + f.tick - 1) / f.tick)
			f.running[h.Id], f.due[turn] = r, append(f.due[turn], w.Id)
		}
		if begun && now >= r.ends {
			delete(f.running, h.Id)
			f.Cast(h.Id, ledgertest.Player{Kind: ledgertest.Honest})
			commit := f.Run(h)
			commit.GetCommit().RunUs = uint64((r.ends - r.began).Microseconds())
			news, f.commits = append(news, commit), f.commits+1
		} else if begun {
			ran := now - r.began
			beat.Progress = append(beat.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: uint64(10 * ran / (r.ends - r.began)), RunUs: uint64(ran.Microseconds())})
		}
	}
	return beat, news
}

func (f *fleet) pass(d time.Duration) {
	for range d / f.tick {
		f.step()
	}
}
