package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/night"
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
	if s.pass(run); !ledger.Awaited(held.Attempt) {
		t.Fatalf("a slow answer was not waited for: %s", ledgertest.Describe(held.Job))
	}
	if s.pass(3 * run); !held.Silent {
		t.Errorf("it is still waited for: %s", ledgertest.Describe(held.Job))
	}
}

// Four timeouts make a job's lease 16 times as long, which is 200 s here. The only
// untrusted worker that votes can also stretch its lease by claiming to be slow, to 130 s.
// If the two multiplied, it would hold the job for over half an hour.
func TestAClaimOfSlownessIsNotMultipliedByAJobsTimeouts(t *testing.T) {
	s := newShift(t, longJob("night"))
	s.refereeRun = time.Second
	job := ledger.JobID{Batch: 1}
	for range 4 {
		earlier := s.hire(1)
		s.timeOut(job, earlier)
		s.stalling[earlier] = gone
	}
	staller := s.hire(1)
	s.Do(s.Grant(job, staller))
	run := s.Worker(staller).Held[0]
	s.stalling[staller] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) {
		p.Progress = []*pb.Progress{{Attempt: run.Id, Started: true, Step: 1, RunUs: 120_000}} // two minutes in all
	}
	if s.pass(3 * time.Minute); run.State != ledger.Granted {
		t.Fatalf("the timeouts did not lengthen its lease: %s", ledgertest.Describe(run.Job))
	}
	if s.pass(time.Minute); run.State != ledger.TimedOut {
		t.Errorf("it still has the job: %s", ledgertest.Describe(run.Job))
	}
}

// Two of four owners commit garbage at once and never answer, so their pace wins the vote.
// Beside that pace the honest workers would look too slow to be given anything.
func TestHurryingCheatsCannotVoteHonestWorkersOutOfTheDraw(t *testing.T) {
	for seed := range uint64(3) {
		n := night.New(seed)
		n.AddTrusted(1)
		n.AddMany(2, night.Machine{})
		for range 2 {
			n.Add(night.Machine{Slots: 2, Hostile: true, Behaviour: night.Behaviour{Granted: func(r *night.Run) {
				r.Player, r.Mute, r.Takes = night.Lie, true, 2*beat
				r.Player.Seed = r.Id
			}}})
		}
		n.Submit(night.Batch{Name: "a", Jobs: 16, Run: 10 * time.Minute})
		// Half of the owners are hostile, so the ratio is 2 to 3. With the honest ones voted out it is 4 to 7.
		if r, err := n.Finish(24 * time.Hour); err != nil || r.Ratio() > 3.5 || r.Unresolved > 0 {
			t.Errorf("seed %d: %v, %v", seed, r, err)
		}
	}
}

// Its disputes are judged in its absence, so it costs the referee no whole run.
func TestAMuteCheatSoonGetsAlmostNoWorkAndCostsNoReplay(t *testing.T) {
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
	if since := s.runs[mute.Id] - before; since > 10 || s.runs[pool] > 0 {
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
