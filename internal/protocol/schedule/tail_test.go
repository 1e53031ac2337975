package schedule_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// pool is the trusted worker of every shift.
const pool = 1

// slowly has a worker take this long over each run, and claim another time.
func (s *shift) slowly(worker uint32, takes, claims time.Duration) {
	var attempt uint64
	var ran time.Duration
	s.stalling[worker] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		var commands []*ledgerpb.Command
		for _, h := range held {
			if game.Awaited(h.Attempt) {
				commands = append(commands, s.Answer(h))
			}
		}
		if queue := s.Worker(worker).Queue(); len(queue) > 0 {
			h := queue[0]
			if h.Id != attempt {
				attempt, ran = h.Id, 0
			}
			ran += beat
			step := h.Job.Spec.Steps * uint64(ran) / uint64(takes)
			p.Progress = []*pb.Progress{{Attempt: h.Id, Started: true, Step: step, RunUs: uint64(ran.Microseconds())}}
			if ran >= takes {
				commands = append(commands, s.Run(h))
				commands[len(commands)-1].GetCommit().RunUs = uint64(claims.Microseconds())
			}
		}
		s.Do(commands...)
	}
}

// backups counts the attempts beyond each job's first two.
func (s *shift) backups(batch string) (n int) {
	for _, job := range ledger.ReadJobs(s.Store, ledger.ReadBatch(s.Store, batch), nil) {
		n += len(job.Attempts) - 2
	}
	return n
}

// timeOut grants a job to an idle worker, and revokes it at once.
func (s *shift) timeOut(job ledger.JobID, worker uint32) {
	s.Do(s.Grant(job, worker))
	s.Do(ledgertest.Command(ledgertest.TimeOut(s.Worker(worker).Held[0].Id)))
}

// seatAccomplices adds enough idle colluders for a late run to be given a spare.
func (s *shift) seatAccomplices(colluder ledgertest.Player) {
	for _, owner := range []string{"mal", "max", "moe", "mia"} {
		s.Seat(owner, "w", colluder)
	}
}

// owedReplays counts a batch's jobs for which promise 2 required a trusted replay.
func (s *shift) owedReplays(batch string) (n int) {
	for _, job := range ledger.ReadJobs(s.Store, ledger.ReadBatch(s.Store, batch), nil) {
		if ledgertest.OwedReplay(job) {
			n++
		}
	}
	return n
}

func longJob(name string) *ledgerpb.Stage {
	return ledgertest.Stage(name, nil, ledgertest.Spec(ledgertest.Lasting, 0, 1000))
}

func TestTheEndOfABatchWaitsOneLeaseForAStraggler(t *testing.T) {
	for name, slow := range map[string]func(*shift, uint32){
		"slow":  func(s *shift, w uint32) { s.slowly(w, 5*time.Second, 5*time.Second) },
		"stuck": func(s *shift, w uint32) { s.stalling[w] = stuck },
	} {
		s := newShift(t, manyJobs("night", 40))
		straggler := s.hire(5)
		slow(s, straggler)
		if took := s.until(t, "night"); took > 12*time.Second || s.backups("night") == 0 {
			t.Errorf("2 s of work took %v beside a %s worker", took, name)
		}
		if w := s.Worker(straggler); w.Suspect() || s.runs[pool] > s.owedReplays("night") {
			t.Errorf("it cost %d replays, and %v", s.runs[pool], w.Worker)
		}
	}
}

func TestIdleMachinesDoNotRaceALongRunThatNothingShowsToBeSlow(t *testing.T) {
	s := newShift(t, longJob("night"))
	s.refereeRun = time.Minute
	for range 8 {
		s.slowly(s.hire(1), time.Minute, time.Minute)
	}
	if s.until(t, "night"); s.backups("night") > 0 {
		t.Errorf("it had %d backups", s.backups("night"))
	}
}

// The boasters are the first to be timed, and have most of the weight. The honest runs take over three
// times as long as the referee's, which a deadline allows for.
func TestClaimingSpeedDoesNotLetAMachineOustAnHonestRun(t *testing.T) {
	spec := ledgertest.Spec(ledgertest.Lasting, 0, 1000)
	s := newShift(t, ledgertest.Stage("night", nil, spec, spec))
	s.refereeRun = 3 * time.Second
	for range 2 {
		boaster := s.hire(1)
		s.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: s.Worker(boaster).Owner, Slots: new(uint32(3))}))
		s.slowly(boaster, time.Second, time.Microsecond)
		s.Do(s.Grant(ledger.JobID{Batch: 1}, boaster))
	}
	for range 2 {
		honest := s.hire(1)
		s.slowly(honest, 10*time.Second, 10*time.Second)
		s.Do(s.Grant(ledger.JobID{Batch: 1, Index: 1}, honest))
	}
	if s.until(t, "night"); s.backups("night") > 0 {
		t.Errorf("it had %d backups", s.backups("night"))
	}
}

// The honest run takes as long as the referee's, or twenty times as long. In the second
// case it is late, and an accomplice takes its place, which must not escape an alarm.
func TestTwoColludersCannotPassAnHonestRunOffAsAStraggler(t *testing.T) {
	for refereeRun, late := range map[time.Duration]bool{10 * time.Second: false, time.Second / 2: true} {
		s := newShift(t, ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 0, 5000)))
		s.refereeRun = refereeRun
		job, colluder := ledger.JobID{Batch: 1}, ledgertest.Player{Kind: ledgertest.Lie, Step: 2500}
		ada, eve := s.hire(1), s.Seat("eve", "w", colluder)
		s.slowly(ada, 10*time.Second, 10*time.Second)
		s.Do(s.Grant(job, ada))
		s.Do(s.Grant(job, eve))
		s.seatAccomplices(colluder)
		run := s.Worker(ada).Held[0]
		if s.pass(9 * time.Second); run.State != ledger.Granted || (len(run.Job.Attempts) > 2) != late {
			t.Fatalf("late %v: %s", late, ledgertest.Describe(run.Job))
		}
		s.pass(6 * time.Second)
		s.hire(1) // for a second owner, once they are convicted
		s.until(t, "night")

		ended := ledger.ReadJob(s.Store, job)
		if root, _ := ledgertest.Replay(ended.Spec); !bytes.Equal(ended.Result.Root, root) && !(late && ended.Alarm) {
			t.Errorf("a wrong result was accepted: %s", ledgertest.Describe(ended))
		}
	}
}

// Most of the claims are theirs, so by the usual time the honest worker is a straggler.
func TestColludersCannotTakeAnHonestPlaceLateInABatch(t *testing.T) {
	const jobs = 80
	stage := manyJobs("night", jobs)
	for _, job := range stage.Jobs[jobs-2:] {
		job.Spec = ledgertest.Spec(ledgertest.Lasting, 0, 5000)
	}
	s := newShift(t, stage)
	quick := []uint32{s.hire(1), s.hire(1)}
	for index := range uint32(jobs - 2) {
		for _, id := range quick {
			s.Do(s.Grant(ledger.JobID{Batch: 1, Index: index}, id))
			s.Do(s.Run(s.Worker(id).Queue()[0]))
		}
		s.work(s.Worker(quick[0]))
		s.work(s.Worker(quick[1]))
	}
	for _, id := range quick {
		s.stalling[id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }
	}
	colluder := ledgertest.Player{Kind: ledgertest.Lie, Step: 2500}
	ada, eve := s.hire(1), s.Seat("eve", "w", colluder)
	s.slowly(ada, 10*time.Second, 10*time.Second)
	last := []ledger.JobID{{Batch: 1, Index: jobs - 2}, {Batch: 1, Index: jobs - 1}} // one runs, and one is queued
	for _, id := range last {
		s.Do(s.Grant(id, ada))
		s.Do(s.Grant(id, eve))
	}
	s.seatAccomplices(colluder)
	if s.pass(5 * time.Second); s.backups("night") > 0 {
		t.Fatal("the others' claims have brought its deadline forward")
	}
	s.pass(30 * time.Second) // it is a hundred times as slow as the referee, so it does become late
	s.hire(1)                // for a second owner, once they are convicted
	s.until(t, "night")
	s.pass(30 * time.Second) // for the recalls

	for _, id := range last {
		ended := ledger.ReadJob(s.Store, id)
		if root, _ := ledgertest.Replay(ended.Spec); !bytes.Equal(ended.Result.Root, root) && !ended.Alarm {
			t.Errorf("a wrong result has no alarm: %s", ledgertest.Describe(ended))
		}
	}
}

func TestTheRefereeDoesNotRaceARunThatHasNoPartnerYet(t *testing.T) {
	s := newShift(t, manyJobs("night", 20))
	only := s.hire(1)
	s.pass(beat * 3)
	s.slowly(only, time.Minute, time.Minute)
	if s.pass(5 * time.Second); s.runs[s.WorkerNamed(game.Referee, "pool").Id] > 0 {
		t.Error("it ran jobs for a fleet of one owner")
	}
}

func TestAnEvenFleetEndsABatchWithNoReplay(t *testing.T) {
	s := newShift(t, manyJobs("night", 600))
	s.hire(20)
	if s.until(t, "night"); s.backups("night") > 0 {
		t.Errorf("it had %d backups", s.backups("night"))
	}
}

func TestTheEndOfABatchDoesNotWaitForALiarToAnswer(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	ada, eve := s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	s.Do(s.Grant(ledger.JobID{Batch: 1}, ada))
	s.Do(s.Grant(ledger.JobID{Batch: 1}, eve))
	s.work(s.Worker(eve))
	s.stalling[eve] = stuck
	s.hire(1)
	lie := s.Worker(eve).Held[0]
	if took := s.until(t, "night"); took > 1500*time.Millisecond || lie.Silent {
		t.Fatalf("after %v: %s", took, ledgertest.Describe(lie.Job))
	}
	delete(s.stalling, eve)
	if s.pass(time.Second); s.Worker(eve).Faults != 1 {
		t.Errorf("its late answers brought no verdict: %s", ledgertest.Describe(lie.Job))
	}
}

func TestTheEndOfABatchDoesNotWaitForAnOutputThatIsWithheld(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	for _, id := range []uint32{s.hire(1), s.hire(1)} {
		s.Do(s.Grant(ledger.JobID{Batch: 1}, id))
		s.Do(s.Run(s.Worker(id).Held[0]))
		s.stalling[id] = stuck
	}
	s.hire(1)
	took := s.until(t, "night")
	if job := ledger.ReadJob(s.Store, ledger.JobID{Batch: 1}); took > 3*time.Second || job.Result.Output == nil {
		t.Fatalf("after %v: %s", took, ledgertest.Describe(job))
	}
}

func TestAStuckWorkersWholeQueueCostsOneLease(t *testing.T) {
	s := newShift(t, manyJobs("night", 60))
	straggler := s.Worker(s.hire(4))
	s.pass(time.Second)
	s.stalling[straggler.Id] = stuck
	queued := len(straggler.Queue())
	if took := s.until(t, "night"); took > 11*time.Second || straggler.Suspect() {
		t.Errorf("it had %d attempts, and the batch took %v", queued, took)
	}
}

func TestAnOperatorWhoAllowsForSlowLinksGetsNoReplayForAHiccup(t *testing.T) {
	s := newShift(t, longJob("night"))
	s.scheduler = schedule.New(s.Ledger, schedule.Timeouts{Progress: timeouts.Progress, Answer: time.Hour}, [32]byte{})
	straggler := s.hire(2)
	s.slowly(straggler, 10*time.Minute, 10*time.Minute)
	s.pass(5 * time.Second)
	delete(s.stalling, straggler)
	if s.until(t, "night"); s.backups("night") > 0 {
		t.Errorf("it had %d more runs", s.backups("night"))
	}
}

func TestACreepingRunIsReassignedWhateverBecameOfEarlierAttempts(t *testing.T) {
	job := ledger.JobID{Batch: 1}
	for name, before := range map[string]func(*shift){
		"six stallers": func(s *shift) {
			for range 6 {
				s.timeOut(job, s.hire(1))
			}
		},
		"the only trusted worker lost a replay": func(s *shift) { s.timeOut(job, pool) },
	} {
		s := newShift(t, longJob("night"))
		before(s)
		ada, creeper := s.hire(1), s.hire(1)
		s.Do(s.Grant(job, ada))
		s.Do(s.Grant(job, creeper))
		s.slowly(creeper, time.Hour, time.Hour)
		s.hire(1)
		// Six timeouts make its deadlines 16 times as long.
		if s.pass(4 * time.Minute); ledger.ReadBatch(s.Store, "night").Accepted != 1 {
			t.Errorf("after %s: %s", name, ledgertest.Describe(ledger.ReadJob(s.Store, job)))
		}
	}
}

// Each of its runs is within its own deadline, and the queue as a whole is not.
func TestAWorkerThatSlowsDownCannotSpendALeaseOnEachQueuedRun(t *testing.T) {
	s := newShift(t, manyJobs("night", 60))
	straggler := s.hire(4)
	s.pass(time.Second)
	s.slowly(straggler, 8*time.Second, beat)
	if took := s.until(t, "night"); took > 12*time.Second {
		t.Errorf("the batch took %v", took)
	}
}
