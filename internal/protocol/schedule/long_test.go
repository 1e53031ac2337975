package schedule_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// plod has a worker take a step a second on the first attempt that it holds.
func (s *shift) plod(worker uint32) {
	began := s.beats
	s.stalling[worker] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		ran := time.Duration(s.beats-began) * beat
		for _, h := range held[:min(1, len(held))] {
			p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: uint64(ran / time.Second), RunUs: uint64(ran.Microseconds())})
		}
	}
}

func (s *shift) submitLong() ledger.JobID {
	s.refereeRun = 300 * time.Second
	s.Do(ledgertest.Command(ledgertest.Stage("long", nil, ledgertest.Spec(ledgertest.Lasting, 1, 300))))
	return ledger.JobID{Batch: ledger.ReadBatch(s.Store, "long").Id}
}

func wantUndisturbed(t *testing.T, job *ledgerpb.Job) {
	t.Helper()
	if len(job.GetAttempts()) != 2 || job.Attempts[0].State != ledger.Granted || job.Attempts[1].State != ledger.Granted {
		t.Errorf("want the first two attempts still running, and no other: %v", job)
	}
}

func TestALongRunIsNotRacedOnTheStrengthOfAnotherBatchsPace(t *testing.T) {
	s := newShift(t, manyJobs("night", 20))
	a, b := s.hire(1), s.hire(1)
	s.pass(5 * time.Second)
	long := s.submitLong()
	s.plod(a)
	s.plod(b)
	s.pass(2 * time.Second)
	s.hire(3)
	s.pass(time.Minute)
	wantUndisturbed(t, s.Job(long))
}

func TestALongRunIsNotRacedForASlowStart(t *testing.T) {
	s := newShift(t, manyJobs("night", 20))
	a, b := s.hire(1), s.hire(1)
	s.pass(5 * time.Second)
	long := s.submitLong()
	s.plod(a)
	s.plod(b)
	steady, began := s.stalling[b], s.beats
	s.stalling[b] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		if steady(p, held); len(p.Progress) > 0 && s.beats > began+10 {
			p.Progress[0].RunUs += 5e6 // to load the program, say
		}
	}
	s.pass(2 * time.Second)
	s.hire(3)
	s.pass(time.Minute)
	wantUndisturbed(t, s.Job(long))
}

func TestANewLeaderDoesNotMoveARunThatItHasYetToHearOf(t *testing.T) {
	s := newShift(t, manyJobs("night", 0))
	long := s.submitLong()
	a, b := s.hire(1), s.hire(1)
	s.plod(pool) // or its replay would end the job at once
	s.plod(a)
	s.plod(b)
	s.pass(time.Minute)
	s.hire(3)

	s.scheduler = schedule.New(s.Ledger, timeouts, [32]byte{})
	back := s.stalling[a]
	s.stalling[a] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }
	s.pass(time.Minute)
	s.stalling[a] = func(*ledgerpb.Heartbeat, []ledger.Held) {} // restarted, and yet to get its orders
	s.pass(3 * beat)
	s.stalling[a] = back
	s.pass(time.Minute)
	if job := s.Job(long); job.Attempts[0].State != ledger.Granted || job.Attempts[1].State != ledger.Granted {
		t.Error(ledgertest.Describe(job))
	}
}

// A queued attempt cannot be moved to a worker that comes later.
func TestNothingIsQueuedBehindALongRun(t *testing.T) {
	s := newShift(t, manyJobs("night", 2))
	s.refereeRun = time.Minute
	first := s.hire(1)
	s.stalling[first] = stuck
	if s.pass(time.Second); len(s.Worker(first).Held) != 1 {
		t.Errorf("it holds %v", s.Worker(first).Held)
	}
}

func TestNothingIsQueuedBehindARunThatHasNotBeenTimed(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 2)))
	w := s.Worker(s.hire(1))
	for range 5 * time.Second / beat {
		heartbeat := &ledgerpb.Heartbeat{Worker: w.Id}
		for _, h := range w.Held {
			heartbeat.Progress = append(heartbeat.Progress, &pb.Progress{Attempt: h.Id, Started: true})
		}
		s.scheduler.Hear(1, []*ledgerpb.Heartbeat{heartbeat})
		s.Do(s.scheduler.Plan(s.Store, beat, s.NowMs)...)
	}
	if len(w.Held) != 1 {
		t.Errorf("it holds %d attempts", len(w.Held))
	}
}

func TestOneQuickReplayDoesNotMakeStragglersOfTheWholeFleet(t *testing.T) {
	spec := ledgertest.Spec(ledgertest.Lasting, 1, 300)
	s := newShift(t, ledgertest.Stage("night", nil, spec, spec, spec))
	s.refereeRun = 300 * time.Second
	for range 6 {
		s.plod(s.hire(1))
	}
	s.pass(time.Second)
	s.hire(8) // so most of the fleet is idle
	s.Do(s.Grant(ledger.JobID{Batch: 1}, pool))
	s.pass(time.Minute)
	wantUndisturbed(t, s.Job(ledger.JobID{Batch: 1, Index: 1}))
	wantUndisturbed(t, s.Job(ledger.JobID{Batch: 1, Index: 2}))
}

func TestSmallDisksAreNeverOverfilledAndNeverAllWaitForEachOther(t *testing.T) {
	stage := manyJobs("night", 200)
	each := resources.ToRun(stage.Jobs[0].Spec, nil)
	for _, limits := range []*pb.Capacity{
		{Slots: 4, DiskBytes: 2 * each.DiskBytes},
		{Slots: 4, DiskBytes: 5 * each.DiskBytes, MemoryBytes: each.Plus(each).MemoryBytes()},
	} {
		t.Run(fmt.Sprint(limits), func(t *testing.T) {
			s := newShift(t, stage)
			for range 3 {
				w := s.Worker(s.hire(1))
				s.stalling[w.Id] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
					p.Capacity = limits
					used := resources.Usage{RunBytes: uint64(len(w.Queue())) * each.RunBytes, AnswerBytes: each.AnswerBytes, DiskBytes: uint64(len(held)) * each.DiskBytes}
					if !used.Within(limits) {
						t.Fatalf("a worker was given %+v", used)
					}
					s.work(w)
				}
			}
			if s.pass(2 * time.Minute); ledger.ReadBatch(s.Store, "night").Accepted != 200 {
				t.Errorf("the batch is stuck at %v", ledger.ReadBatch(s.Store, "night"))
			}
		})
	}
}

func TestALargeAnswerIsNotTimedOutWhileTheRefereeIsBusyWithTheOneBeforeIt(t *testing.T) {
	stage := manyJobs("night", 2)
	for _, job := range stage.Jobs {
		job.Spec.StateBytes = 1 << 20
	}
	s := newShift(t, stage)
	a, b := s.hire(1), s.hire(1)
	for index := range uint32(2) {
		for _, worker := range []uint32{a, b} {
			s.Do(s.Grant(ledger.JobID{Batch: 1, Index: index}, worker))
			s.Do(ledgertest.Command(&ledgerpb.Commit{Attempt: s.Horizon() - 1, Root: []byte("root")}))
		}
	}
	s.stalling[a] = func(*ledgerpb.Heartbeat, []ledger.Held) {}
	asked := slices.Clone(s.Worker(b).Held)
	s.stalling[b] = func(p *ledgerpb.Heartbeat, held []ledger.Held) { p.Answering = []uint64{held[0].Id} }
	s.pass(25 * time.Second) // five timeouts
	for _, h := range asked {
		if !game.Awaited(h.Attempt) {
			t.Errorf("it is no longer asked in %s", ledgertest.Describe(h.Job))
		}
	}
}

func TestPreparingIsExcusedOnlyForAsLongAsTheDownloadMayTake(t *testing.T) {
	for _, c := range []struct {
		inputBytes uint64
		preparing  bool
		want       bool
	}{{100 << 20, true, true}, {100 << 20, false, false}, {1 << 20, true, false}} {
		stage := manyJobs("night", 1)
		stage.Jobs[0].Spec.Input = &pb.Content{Sha256: make([]byte, 32), Size: c.inputBytes}
		s := newShift(t, stage)
		slow := s.hire(1)
		s.stalling[slow] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Capacity.Preparing = c.preparing }
		s.pass(time.Second)
		run := s.Worker(slow).Held[0]
		if s.pass(10 * time.Minute); (run.State == ledger.Granted) != c.want {
			t.Errorf("%+v: it is %v", c, run.State)
		}
	}
}

// The jail goes back to its last checkpoint whenever a step has been too slow to be sure of.
func TestAnExecutableThatOftenGoesBackIsStillMakingProgress(t *testing.T) {
	spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 300), 600_000, 1)
	s := newShift(t, blind(ledgertest.Stage("night", nil, spec)))
	w, step := s.Worker(s.hire(1)), uint64(0)
	s.stalling[w.Id] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		p.Capacity.Platforms = []string{ledgertest.Platform}
		if step++; len(held) > 0 {
			p.Progress = []*pb.Progress{{Attempt: held[0].Id, Started: true, Step: step}}
		}
	}
	s.pass(time.Second)
	run := w.Held[0]
	for i := range 6 {
		step = 0
		if s.pass(time.Minute); run.State != ledger.Granted {
			t.Fatalf("it was taken back while it went back for time %d", i+1)
		}
	}
}

// An executable's answer may take a quarter of an hour to upload, and a cheat can pretend to be doing that.
func TestARefutedWitnessCannotKeepItsJobOpenWithAnEndlessUpload(t *testing.T) {
	spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 40), 600_000, 40)
	s := newShift(t, ledgertest.Stage("night", nil, spec))
	id := ledger.JobID{Batch: 1}
	commit := func(worker uint32) ledger.Held {
		s.Do(s.Grant(id, worker))
		h := s.Worker(worker).Held[0]
		s.Do(s.Run(h))
		return h
	}
	witness := commit(s.Seat("rogue", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 20}))
	absent := commit(s.Seat("other", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 30}))
	s.Do(ledgertest.Command(&ledgerpb.Silence{Attempt: absent.Id, Serial: absent.Serial}))
	s.stalling[witness.Worker] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{witness.Id} }
	commit(s.hire(1))
	commit(pool)
	if s.pass(time.Second); witness.Refuted == nil || witness.Purpose != ledgerpb.Purpose_PURPOSE_WITNESS {
		t.Fatal(ledgertest.Describe(s.Job(id)))
	}
	if s.pass(2 * time.Minute); len(s.OpenJobs()) > 0 {
		t.Error(ledgertest.Describe(s.Job(id)))
	}
}

func TestAnEndlessUploadHoldsUpItsJobOnlyForTheTimeOfAUsualLink(t *testing.T) {
	spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 40), 600_000, 40)
	s := newShift(t, ledgertest.Stage("night", nil, spec))
	liar := s.Seat("rogue", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 20})
	s.Do(s.Grant(ledger.JobID{Batch: 1}, liar))
	held := s.Worker(liar).Held[0]
	s.Do(s.Run(held))
	s.stalling[liar] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{held.Id} }
	for range 3 {
		w := s.Worker(s.hire(1))
		s.stalling[w.Id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) {
			p.Capacity.Platforms = []string{ledgertest.Platform}
			s.work(w)
		}
	}
	if s.pass(2 * time.Minute); ledger.ReadBatch(s.Store, "night").Accepted != 1 || len(s.OpenJobs()) > 0 {
		t.Error(ledgertest.Describe(held.Job))
	}
}
