package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/sim"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// With both halves of the pair stalling, no run ever ends to time the program,
// so only the referee's timing can end this.
func TestStallersThatClaimProgressCannotSetTheirOwnLease(t *testing.T) {
	s := newShift(t, longJob("night"))
	for range 2 {
		staller := s.hire(1)
		s.stalling[staller] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: h.Job.Spec.Steps - 1, RunUs: 1})
			}
		}
		s.Do(s.Grant(ledger.JobID{Batch: 1}, staller))
	}
	s.pass(time.Second)
	s.hire(2)
	if took := s.until(t, "night"); took > time.Minute || s.backups("night") == 0 {
		t.Errorf("it took %v, with %d backups", took, s.backups("night"))
	}
}

// The wait for an answer grows with the run's time, which is the worker's to choose.
func TestASlowRunBuysLittleTimeForAnAnswerThatIsAlwaysOnItsWay(t *testing.T) {
	const run = 2 * time.Minute
	stage := longJob("night")
	stage.Jobs[0].Spec.Layout = &pb.Layout{StretchStates: 2, FingerprintBytes: 8} // an answer has little to replay
	s := newShift(t, stage)
	liar := s.Seat("rogue", "liar", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	s.slowly(liar, run, run)
	s.slowly(s.hire(1), run, run)
	s.pass(time.Second)
	held := s.Worker(liar).Held[0]
	for held.State == ledger.Granted {
		s.pass(beat)
	}
	s.stalling[liar] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{held.Id} }
	if s.pass(run); !game.Awaited(held.Attempt) {
		t.Fatalf("a slow answer was not waited for: %s", ledgertest.Describe(held.Job))
	}
	if s.pass(3 * run); !held.Silent {
		t.Errorf("it is still waited for: %s", ledgertest.Describe(held.Job))
	}
}

// The run is expected to take a second, so its deadline is 9 s away, or 20 s after four timeouts.
func TestNoClaimMovesADeadline(t *testing.T) {
	for timeouts, deadline := range map[int]time.Duration{0: 9 * time.Second, 4: 20 * time.Second} {
		for name, claim := range map[string]func(*ledgerpb.Heartbeat, *pb.Progress){
			"nothing":      func(*ledgerpb.Heartbeat, *pb.Progress) {},
			"slowness":     func(_ *ledgerpb.Heartbeat, p *pb.Progress) { p.RunUs = 1e9 },
			"more slots":   func(h *ledgerpb.Heartbeat, p *pb.Progress) { h.Capacity.Slots = uint32(p.Step) },
			"a download":   func(h *ledgerpb.Heartbeat, _ *pb.Progress) { h.Capacity.Preparing = true },
			"no start yet": func(h *ledgerpb.Heartbeat, _ *pb.Progress) { h.Progress = nil },
		} {
			s := newShift(t, longJob("night"))
			s.refereeRun = time.Second
			others := s.Worker(s.hire(1)) // they hold most of the weight, and make no claim
			s.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: others.Owner, Slots: new(uint32(3))}))
			s.stalling[others.Id] = gone
			for range timeouts {
				earlier := s.hire(1)
				s.timeOut(ledger.JobID{Batch: 1}, earlier)
				s.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: s.Worker(earlier).Owner, Slots: new(uint32(0))}))
				s.stalling[earlier] = gone
			}
			staller := s.hire(1)
			s.plan(0)
			s.stalling[staller] = func(h *ledgerpb.Heartbeat, held []ledger.Held) {
				if len(held) > 0 {
					h.Progress = []*pb.Progress{{Attempt: held[0].Id, Started: true, Step: uint64(s.beats)}}
					claim(h, h.Progress[0])
				}
			}
			for len(s.Worker(staller).Held) == 0 {
				s.pass(beat)
			}
			run := s.Worker(staller).Held[0]
			if s.pass(deadline * 3 / 4); run.Late {
				t.Errorf("after %d timeouts, and a claim of %s, it is late too soon", timeouts, name)
			}
			if s.pass(deadline / 2); !run.Late {
				t.Errorf("after %d timeouts, a claim of %s moved its deadline: %v", timeouts, name, run.Attempt)
			}
		}
	}
}

// Two of four owners commit garbage at once and never answer, so their pace wins the vote.
// Beside that pace the honest workers would look too slow to be given anything.
func TestHurryingCheatsCannotVoteHonestWorkersOutOfTheDraw(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		n := sim.New(seed)
		n.AddTrusted(1)
		n.AddMany(2, sim.Machine{})
		for range 2 {
			n.Add(sim.Machine{Slots: 2, Behaviour: &gang.Behaviour{Granted: func(r *gang.Run) {
				r.Lie()
				r.Player.Seed, r.Defence, r.Takes = r.Task.Attempt, gang.Mute, 2*beat
			}}})
		}
		n.Submit(sim.Batch{Name: "a", Jobs: 16, Run: 10 * time.Minute})
		// Half of the owners are hostile, so the ratio is 2 to 3. With the honest ones voted out it is 4 to 7.
		if r, err := n.Finish(24 * time.Hour); err != nil || r.Ratio() > 3.5 || r.Unresolved > 0 {
			t.Errorf("seed %d: %v, %v", seed, r, err)
		}
	}
}

// Its disputes are judged in its absence, so it costs no replay but the one that takes its own place.
func TestAMuteCheatSoonGetsAlmostNoWork(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 600)))
	s.hire(3)
	mute := s.Worker(s.Seat("rogue", "mute", ledgertest.Player{Kind: ledgertest.Lie, Step: 5}))
	s.stalling[mute.Id] = func(*ledgerpb.Heartbeat, []ledger.Held) {
		if queue := mute.Queue(); len(queue) > 0 {
			s.run(queue[0])
		}
	}
	s.pass(2 * timeouts.Answer)
	before := s.runs[mute.Id]
	s.until(t, "night")
	if since := s.runs[mute.Id] - before; since > 10 || s.runs[pool] > s.owedReplays("night") {
		t.Errorf("it made %d more runs, and cost %d replays", since, s.runs[pool])
	}
	for _, w := range s.Workers() {
		if w != mute && w.SuspicionMilli > 0 {
			t.Errorf("its partner is suspected: %v", w.Worker)
		}
	}
	if b := ledger.ReadBatch(s.Store, "night"); b.Accepted != b.Jobs {
		t.Errorf("the batch is %v", b)
	}
}

// crowdedParty returns a night in which honest volunteers fill their party, and have all had results confirmed.
func crowdedParty(slots int, run time.Duration) (n *sim.Night, honest []*sim.Worker) {
	n = sim.New(1)
	n.AddTrusted(1)
	for range 4 * slots {
		n.Add(sim.Machine{Speed: 0.8 + 0.4*n.Rand.Float64()})
	}
	n.DeclareAll()
	n.Invite("volunteers", slots)
	honest = n.AddMany(2, sim.Machine{Invited: "volunteers", Slots: slots / 2})
	n.Submit(sim.Batch{Name: "a", Jobs: 100 * slots, Run: run, Steps: 63})
	n.Pass(10 * run)
	return n, honest
}

// Each new name is free of suspicion, so only the newcomers' budget holds these back. That is an
// eighth of the party's, and a loss keeps its place in it for about two runs.
func TestAGiveBackWithNoReasonIsChargedLikeAnyOther(t *testing.T) {
	const run, runs, slots = 20 * time.Second, 20, 8
	n, _ := crowdedParty(slots, run)
	giveBacks := 0
	n.Add(sim.Machine{Invited: "volunteers", Slots: slots, Behaviour: &gang.Behaviour{
		Joined:  func(h *gang.Host) { h.Later(2*run, h.Rename) },
		Granted: func(r *gang.Run) { giveBacks++; r.GiveBack(false) },
	}})
	if n.Pass(runs * run); giveBacks == 0 || giveBacks > 2*runs*slots/8 {
		t.Errorf("they gave back %d runs", giveBacks)
	}
}

func TestVeryFastVolunteersLeaveTheOthersTheirWork(t *testing.T) {
	const run, runs, slots = 20 * time.Second, 8, 8
	n, honest := crowdedParty(slots, run)
	before := honest[0].Finished
	n.AddMany(10, sim.Machine{Invited: "volunteers", Speed: 20})
	n.Pass(runs * run)
	made, could := honest[0].Finished-before, runs*slots/2
	if made < could/2 {
		t.Errorf("an earlier volunteer made %d runs of %d", made, could)
	}
}

func TestVolunteersThatFitNoJobLeaveTheOthersTheirWork(t *testing.T) {
	long.Test(t)
	const run, runs, slots = 2 * time.Second, 12, 8
	n, honest := crowdedParty(slots, run)
	n.Submit(sim.Batch{Name: "b", Jobs: 1000, Run: run, Steps: 63})
	n.AddMany(1000, sim.Machine{Invited: "volunteers", Behaviour: &gang.Behaviour{
		Reporting: func(_ *gang.Host, r *pb.Report) { r.Capacity.DiskBytes = 1 },
	}})
	n.Pass(10 * run) // until they are no longer new
	before := honest[0].Finished
	n.Pass(runs * run)
	if made, could := honest[0].Finished-before, runs*slots/2; made < could*9/10 {
		t.Errorf("an earlier volunteer made %d runs of %d", made, could)
	}
}

// Too much of the weight is offline for the small parties alone to fill a draw.
func TestAWorkerThatLostOneRunMakesItAgainAndNobodyElseIsDrawn(t *testing.T) {
	const run, lostOneIn = 20 * time.Second, 5
	n := sim.New(1)
	n.AddTrusted(1)
	n.AddMany(3, sim.Machine{Slots: 2})
	n.AddMany(8, sim.Machine{Owner: "large", Behaviour: &gang.Behaviour{Granted: func(r *gang.Run) {
		if r.Task.Attempt%lostOneIn == 0 {
			r.GiveBack(false)
		}
	}}})
	n.Add(sim.Machine{Owner: "saboteur", Slots: 2, Behaviour: gang.Named("give-backs").Plot()})
	n.Add(sim.Machine{Slots: 4}).HangUp()
	n.DeclareAll()
	n.Submit(sim.Batch{Name: "a", Jobs: 150, Run: run, Steps: 63})
	if _, err := n.Finish(time.Hour); err != nil {
		t.Fatal(err)
	}
	drawnAgain, reruns := map[string]int{}, 0
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, "a"), nil) {
		if a := job.Attempts; len(a) == 3 && a[1].Party == "large" && a[1].Worker == a[2].Worker {
			reruns++
		}
		for i, d := range job.Draws {
			if i > 0 && d.Bounded && job.Attempts[0].Party != "large" && job.Draws[0].Party == "large" {
				drawnAgain[d.Party]++
			}
		}
	}
	if reruns == 0 || len(drawnAgain) > 0 {
		t.Errorf("after the large party had failed, it made %d runs again, and these were drawn: %v", reruns, drawnAgain)
	}
}
