package workerside_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const gib = 1 << 30

// large returns a task whose trial took 4 GiB, and whose limit is 6.
func large(attempt uint64) *pb.Task {
	return &pb.Task{Attempt: attempt, Spec: &pb.Spec{Steps: 1000, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: 6 * gib, PeakBytes: 4 * gib, DiskBytes: 1 << 20, StepMs: 1000}}}
}

// full returns a worker that has finished attempt 1, and has started as many of attempts 2 to 4 as fit.
func full(t *testing.T, memoryBytes, diskBytes uint64) (*script, *pb.Orders) {
	s := offline(t, 8)
	s.Planner = workerside.New(workerside.Config{Slots: 8, MemoryBytes: memoryBytes, DiskBytes: diskBytes})
	s.names[s.Found(large(1), commitment(1))] = "found 1"
	s.connect()
	o := &pb.Orders{Horizon: 5, Keep: []uint64{1}, Run: []uint64{2, 3, 4}, Tasks: []*pb.Task{large(1), large(2), large(3), large(4)}}
	s.orders(o)
	return s, o
}

func (s *script) dispute(o *pb.Orders) {
	s.t.Helper()
	o.Asks = []*pb.Ask{{Attempt: 1, Serial: 1, Root: commitment(1).Root, Question: &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_STEP, FirstState: 5, LastState: 5}}}
	s.orders(o)
	s.expect("reply 1.1")
	s.needs("reply 1.1", 4*gib)
}

func (s *script) needs(work string, bytes uint64) {
	s.Needs(s.now, s.ids[work], bytes)
	s.next()
}

func (s *script) givesWay(run string, want bool) {
	s.t.Helper()
	if got := s.GivesWay(s.now, s.ids[run]); got != want {
		s.t.Fatalf("%s gives way: %v", run, got)
	}
}

// pass lets time pass, while the node repeats its orders.
func (s *script) pass(o *pb.Orders, d time.Duration) {
	for range d / time.Second {
		s.orders(o)
		s.wait(time.Second)
	}
}

func (s *script) progressOf(attempt uint64) *pb.Progress {
	return s.last().Held[slices.IndexFunc(s.last().Held, func(p *pb.Progress) bool { return p.Attempt == attempt })]
}

func TestOneRunIsSavedToMakeRoomForAnAnswerAndThenGoesOn(t *testing.T) {
	s, o := full(t, 15*gib, 0)
	s.expect("run 2, run 3, run 4")
	s.givesWay("run 2", false)
	s.dispute(o)
	s.expect("")
	s.givesWay("run 3", true)
	s.givesWay("run 2", false)
	s.WentAside(s.ids["run 3"], time.Minute, 7, true)
	s.expect("allow reply 1.1")
	s.pass(o, time.Hour)
	if p := s.progressOf(3); !p.Started || p.Step != 7 || p.RunUs != 60e6 || p.AsideUs < 3590e6 || s.progressOf(2).AsideUs > 0 {
		t.Errorf("after an hour aside it reports %v", s.last().Held)
	}
	s.reply(1, 1)
	s.expect("run 3")
	s.Progressed(s.ids["run 3"], 8)
	s.pass(o, 10*time.Second)
	lost := s.progressOf(3).AsideUs
	s.pass(o, time.Minute)
	if again := s.progressOf(3).AsideUs; again != lost {
		t.Errorf("it goes on, and has lost %d µs more", again-lost)
	}
}

func TestAnAnswerDoesNotWaitLongForARunToBeSaved(t *testing.T) {
	s, o := full(t, 8e9, 0)
	s.expect("run 2")
	s.dispute(o)
	s.givesWay("run 2", true)
	s.pass(o, 190*time.Second)
	s.expect("")
	s.pass(o, 5*time.Second)
	s.expect("set aside run 2")
	s.WentAside(s.ids["run 2"], time.Minute, 7, false)
	s.expect("allow reply 1.1")
}

func TestWithNoDiskForASnapshotTheRunThatBeganLastGoesBack(t *testing.T) {
	kept := resources.ToRun(large(1).Spec, resources.Smallest).DiskBytes
	s, o := full(t, 15*gib, 4*kept+gib)
	s.expect("run 2, run 3, run 4")
	s.dispute(o)
	s.expect("set aside run 4")
	s.givesWay("run 2", false)
}

func TestWhenAllRunsGrowAtOnceOneCanAlwaysEndItsStep(t *testing.T) {
	s, o := full(t, 15*gib, 0)
	s.expect("run 2, run 3, run 4")
	for _, run := range []string{"run 2", "run 3", "run 4"} {
		s.needs(run, 5*gib)
	}
	s.expect("allow run 2") // the next would fit too, but could take the memory that this one still needs
	s.needs("run 2", 6*gib)
	s.expect("allow run 2")
	s.givesWay("run 2", true)
	s.WentAside(s.ids["run 2"], time.Minute, 7, true)
	s.expect("allow run 3, allow run 4")
	s.pass(o, 2*time.Second)
	if p := s.progressOf(2); p.MemoryBytes < 6*gib {
		t.Errorf("it reports %v", p)
	}
	s.finish(3)
	s.expect("run 2")
	if lease := s.Lease(s.ids["run 2"]); lease < 6*gib {
		t.Errorf("it goes on with %d bytes", lease)
	}
}

func TestAYoungRunDoesNotGiveWayWhileAnOldOneCan(t *testing.T) {
	s, o := full(t, 11*gib, 0)
	s.expect("run 2, run 3")
	s.pass(o, time.Hour)
	s.finish(3)
	s.expect("run 4")
	s.pass(o, time.Minute)
	s.needs("run 4", 6*gib)
	s.needs("run 2", 6*gib)
	s.expect("allow run 4")
	s.givesWay("run 4", false)
	s.pass(o, 20*time.Minute)
	s.expect("")
	s.finish(4)
	s.expect("allow run 2")
}

func TestADrainingWorkerStillFinishesARunThatItHasSetAside(t *testing.T) {
	s, o := full(t, 8e9, 0)
	s.expect("run 2")
	s.dispute(o)
	s.givesWay("run 2", true)
	s.WentAside(s.ids["run 2"], time.Minute, 7, true)
	s.expect("allow reply 1.1")
	s.Drain()
	s.reply(1, 1)
	s.expect("run 2")
}

// The work here grows at random, up to its limit, and is as slow as it likes to be saved and to stop.
func TestLeasesNeverPassTheLimitAndAllWorkEnds(t *testing.T) {
	forced := 0
	for seed := range uint64(300) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		limit := 7*gib + random.Uint64N(25*gib)
		p := workerside.New(workerside.Config{Slots: 8, MemoryBytes: limit})
		o, withAnswers := &pb.Orders{Horizon: 20}, seed%2 == 0
		for attempt := range uint64(12) {
			task := large(attempt + 1)
			if shift := random.IntN(3); seed%3 == 0 {
				task.Spec.Bundle.MemoryBytes >>= shift
				task.Spec.Bundle.PeakBytes >>= shift
			}
			o.Run, o.Tasks = append(o.Run, task.Attempt), append(o.Tasks, task)
		}
		type work struct {
			id                     workerside.ID
			task                   *pb.Task
			held                   uint64
			answers, waits, saving bool
			cut                    bool
		}
		var busy []*work
		var finished int
		p.Connected(now)
		for turn := 0; finished < len(o.Tasks) || len(busy) > 0; turn++ {
			if o.Seq++; turn > 20_000 {
				t.Fatalf("seed %d: it stands still", seed)
			}
			p.Ordered(now, o)
			actions, _ := p.Next(now)
			for _, action := range actions {
				find := func(id workerside.ID) *work {
					return busy[slices.IndexFunc(busy, func(w *work) bool { return w.id == id })]
				}
				switch a := action.(type) {
				case workerside.Run:
					busy = append(busy, &work{id: a.ID, task: a.Task, held: p.Lease(a.ID)})
				case workerside.Reply:
					busy = append(busy, &work{id: a.ID, task: a.Task, answers: true})
				case workerside.Allow:
					find(a.ID).held, find(a.ID).waits = a.Bytes, false
				case workerside.SetAside:
					if find(a.ID).cut = true; !withAnswers {
						t.Fatalf("seed %d: a run lost its work, though only runs had grown", seed)
					}
					forced++
				case workerside.Send:
					if o.Heard = a.Report.Seq; len(a.Report.Failures) > 0 {
						t.Fatalf("seed %d: %v", seed, a.Report.Failures)
					}
				}
			}
			var held uint64
			for _, w := range busy {
				held += w.held
			}
			if now = now.Add(100 * time.Millisecond); held > limit {
				t.Fatalf("seed %d: the leases come to %d bytes of %d", seed, held, limit)
			} else if len(busy) == 0 {
				continue
			}
			i := random.IntN(len(busy))
			w, most, over := busy[i], resources.MostRunBytes(busy[i].task.Spec), true
			switch chance := random.IntN(20); {
			case w.cut || w.saving:
				p.WentAside(w.id, time.Second, 1, !w.cut)
			case w.waits:
				over = false
			case seed%4 < 2 && w.held > 0 && w.held < most: // all the way in one step, and in step with the others
				p.Needs(now, w.id, w.held+1)
				w.waits, over = true, false
			case (chance < 8 || w.held == 0) && w.held < most:
				p.Needs(now, w.id, w.held+1+random.Uint64N(most-w.held))
				w.waits, over = true, false
			case chance < 19:
				w.saving, over = !w.answers && p.GivesWay(now, w.id), false
			case w.answers:
				p.Replied(w.id, &pb.Answer{Attempt: w.task.Attempt}, nil)
				o.Asks = slices.DeleteFunc(o.Asks, func(a *pb.Ask) bool { return a.Attempt == w.task.Attempt })
			default:
				p.Finished(w.id, commitment(w.task.Attempt))
				if finished++; withAnswers {
					o.Asks = append(o.Asks, &pb.Ask{Attempt: w.task.Attempt, Serial: 1, Root: fmt.Append(nil, w.task.Attempt)})
				}
			}
			if over {
				busy = slices.Delete(busy, i, i+1)
			}
		}
	}
	if forced == 0 {
		t.Error("no answer ever had to force a run aside")
	}
}

func TestARunStandsAsideForOneThatOvertakesItAndThenGoesOnFirst(t *testing.T) {
	s := connected(t, 1)
	o := &pb.Orders{Horizon: 5, Run: []uint64{2, 3}, Tasks: []*pb.Task{large(2), large(3), large(4)}}
	s.pass(o, 5*time.Second)
	s.expect("run 2")
	o.Run, o.Overtakes = []uint64{4, 2, 3}, map[uint64]uint64{4: 2}
	s.pass(o, time.Minute)
	s.expect("run 4")
	s.givesWay("run 2", false)
	s.untilReport()
	if p := s.progressOf(2); !s.StandsAside(s.ids["run 2"]) || !p.SetAside || p.RunUs > 10e6 || p.AsideUs < 50e6 || s.Activity().SetAside != 1 {
		t.Fatalf("the run that is overtaken says %v", p)
	}
	s.Finished(s.ids["run 4"], commitment(4))
	if s.expect(""); s.StandsAside(s.ids["run 2"]) || s.progressOf(2).SetAside {
		t.Fatal("it has not gone on")
	}
}

func TestARunIsSavedOnlyIfTheOneThatOvertakesItLacksMemory(t *testing.T) {
	s, o := full(t, 15*gib, 0)
	s.expect("run 2, run 3, run 4")
	o.Run, o.Tasks, o.Overtakes = []uint64{5, 2, 3, 4}, append(o.Tasks, large(5)), map[uint64]uint64{5: 3}
	s.orders(o)
	s.expect("")
	s.givesWay("run 2", false)
	s.givesWay("run 3", true)
	s.WentAside(s.ids["run 3"], time.Minute, 7, true)
	s.expect("run 5")
	s.Finished(s.ids["run 5"], commitment(5))
	s.expect("run 3")
}

func TestAnAdmissionTestDoesNotWaitForALongRun(t *testing.T) {
	s := connected(t, 1)
	o := &pb.Orders{Horizon: 5, Run: []uint64{2}, Tasks: []*pb.Task{large(2)}}
	s.orders(o)
	o.Probes = []*pb.Probe{{Id: 1, Spec: large(0).Spec}, {Id: 2, Spec: large(0).Spec}}
	s.orders(o)
	s.expect("run 2")
	s.pass(o, 3*time.Second)
	s.expect("probe")
}

func TestARunIsSavedForAnAdmissionTestButNotForOneAfterAnother(t *testing.T) {
	s, o := full(t, 8*gib, 0)
	s.expect("run 2")
	s.pass(o, time.Minute)
	o.Probes = []*pb.Probe{{Id: 1, Spec: large(0).Spec}}
	s.orders(o)
	s.givesWay("run 2", false)
	s.pass(o, 10*time.Second)
	s.givesWay("run 2", true)
	s.WentAside(s.ids["run 2"], time.Minute, 7, true)
	s.expect("probe")
	s.pass(o, 10*time.Second)
	s.Probed(s.ids["probe"], []byte("root"))
	s.expect("run 2")
	o.Probes = []*pb.Probe{{Id: 2, Spec: large(0).Spec}}
	s.pass(o, 10*time.Second)
	s.givesWay("run 2", false)
}
