package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const beat = 100 * time.Millisecond

var timeouts = schedule.Timeouts{Progress: 10 * time.Second, Answer: 5 * time.Second}

// A shift is a scheduler over one-slot workers that take a beat for each run.
type shift struct {
	*ledgertest.Table
	scheduler *schedule.Scheduler
	beats     int
	// A worker in here sends this heartbeat, and neither commits nor answers.
	stalling map[uint32]func(*ledgerpb.Heartbeat, []ledger.Held)
	runs     map[uint32]int
	// How long any job takes the referee.
	refereeRun time.Duration
}

func newShift(t *testing.T, stage *ledgerpb.Stage) *shift {
	s := &shift{
		Table:    ledgertest.NewTable(func(err error) { t.Fatal(err) }),
		stalling: map[uint32]func(*ledgerpb.Heartbeat, []ledger.Held){}, runs: map[uint32]int{}, refereeRun: beat,
	}
	s.scheduler = schedule.New(s.Ledger, timeouts, [32]byte{})
	s.Applied = func(_ ledger.Entry, changes ledger.Changes) { s.scheduler.Notice(changes) }
	s.Do(ledgertest.Command(stage))
	s.Seat(game.Referee, "pool", ledgertest.Player{Kind: ledgertest.Honest})
	return s
}

func manyJobs(name string, n int) *ledgerpb.Stage {
	var specs []*pb.Spec
	for i := range n {
		specs = append(specs, ledgertest.Spec(ledgertest.Lasting, uint16(i), 10))
	}
	return ledgertest.Stage(name, nil, specs...)
}

func blind(stage *ledgerpb.Stage) *ledgerpb.Stage {
	stage.Batch.Options = &pb.BatchOptions{}
	return stage
}

func (s *shift) hire(n int) (last uint32) {
	for range n {
		last = s.Seat(fmt.Sprint("owner", len(s.Workers())), "w", ledgertest.Player{Kind: ledgertest.Honest})
	}
	return last
}

func (s *shift) pass(d time.Duration) {
	for range d / beat {
		s.beats++
		s.NowMs += beat.Milliseconds()
		var heartbeats []*ledgerpb.Heartbeat
		for _, w := range s.Workers() {
			heartbeat := &ledgerpb.Heartbeat{Worker: w.Id, Capacity: &pb.Capacity{Slots: 1, Staged: []uint32{1}}}
			heartbeats = append(heartbeats, heartbeat)
			if stall := s.stalling[w.Id]; stall != nil {
				stall(heartbeat, w.Held)
			} else {
				s.work(w)
			}
		}
		s.scheduler.Hear(1, heartbeats)
		s.plan(beat)
	}
}

func (s *shift) plan(elapsed time.Duration) {
	for _, job := range s.scheduler.Untimed() {
		s.scheduler.Timed(job, s.refereeRun)
	}
	s.Do(s.scheduler.Plan(s.Store, elapsed, s.NowMs)...)
}

func (s *shift) run(h ledger.Held) {
	command := s.Run(h)
	command.GetCommit().RunUs = uint64(beat.Microseconds())
	s.Do(command)
	s.runs[h.Worker]++
}

func (s *shift) work(w *ledger.Worker) {
	if queue := w.Queue(); len(queue) > 0 {
		s.run(queue[0])
	}
	var answers []*ledgerpb.Command
	for _, h := range w.Held {
		if game.Awaited(h.Attempt) {
			answers = append(answers, s.Answer(h))
		}
	}
	s.Do(answers...)
}

func TestAMachineWhoseRootsKeepLosingGetsLessAndLessWork(t *testing.T) {
	s := newShift(t, manyJobs("night", 3000))
	honest := s.hire(3)
	mute := s.Worker(s.Seat("rogue", "mute", ledgertest.Player{Kind: ledgertest.Mute, Step: 5}))
	var runs []int
	for range 3 {
		before := s.runs[mute.Id]
		s.pass(40 * time.Second)
		runs = append(runs, s.runs[mute.Id]-before)
	}
	t.Logf("it ran %v, and an honest worker %d in all", runs, s.runs[honest])
	if runs[0] > 40 || runs[1] > 2 || runs[2] > 1 || s.runs[honest] < 1100 {
		t.Errorf("it ran %v, and an honest worker %d in all", runs, s.runs[honest])
	}
	if mute.Standing().Reason != "timeouts" || mute.Faults > 0 {
		t.Errorf("it is %q: %v", mute.Standing(), mute.Worker)
	}
}

func TestNoClaimOfProgressHoldsUpAJobForEver(t *testing.T) {
	for name, c := range map[string]struct {
		step   func(beats int) uint64
		others int
	}{
		"to and fro, with nobody to race it": {func(beats int) uint64 { return 4000 + uint64(beats%2) }, 0},
		"always nearly done":                 {func(beats int) uint64 { return 4000 + uint64(beats/5) }, 2},
	} {
		s := newShift(t, ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 1, 5000)))
		if c.others == 0 {
			s.withoutReplays()
		}
		s.hire(1)
		hog := s.hire(1)
		s.stalling[hog] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: c.step(s.beats), RunUs: 1000})
			}
		}
		s.pass(time.Second)
		held := s.Worker(hog).Held[0]
		s.hire(c.others)
		if s.pass(time.Minute); held.State == ledger.Granted && !held.Late {
			t.Errorf("%s, the job still waits for %v", name, held.Job)
		}
		if s.pass(30 * time.Minute); held.State == ledger.Granted {
			t.Errorf("%s, it still has %v", name, held.Job)
		}
	}
}

func TestAnAnswerThatIsAlwaysOnItsWayIsGivenUpOn(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	s.hire(1)
	liar := s.Seat("rogue", "liar", ledgertest.Player{Kind: ledgertest.Lie, Step: 5})
	for s.runs[liar] == 0 {
		s.pass(beat)
	}
	s.stalling[liar] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		for _, h := range held {
			p.Answering = append(p.Answering, h.Id)
		}
	}
	if s.pass(5 * timeouts.Answer); ledger.ReadBatch(s.Store, "night").OpenDisputes != 1 {
		t.Fatal("a slow answer was not waited for")
	}
	s.hire(1)
	if s.pass(2 * time.Minute); ledger.ReadBatch(s.Store, "night").Accepted != 1 {
		t.Fatalf("the batch is %v", ledger.ReadBatch(s.Store, "night"))
	}
}
