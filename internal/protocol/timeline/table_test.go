package timeline

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestTheLastJobSaysWhyItWasLast(t *testing.T) {
	const last = 9
	for _, c := range []struct {
		cause pb.JobCause
		names string
		play  func(*night)
	}{
		{pb.JobCause_JOB_CAUSE_STARTED_LAST, "nothing held it up", func(n *night) { n.usual(last) }},
		{pb.JobCause_JOB_CAUSE_SLOW_MACHINE, "cy/c took 9.0 s", func(n *night) { n.run(last, n.a, 1); n.run(last, n.c, 9) }},
		{pb.JobCause_JOB_CAUSE_MORE_WORK, "18.0 s", func(n *night) { n.run(last, n.a, 9); n.run(last, n.c, 9) }},
		{inQueue, "8.0 s queued or fetching, on cy/c", func(n *night) { n.run(last, n.a, 1); n.finish(n.grantIn(1, last, n.c), 9, 1) }},
		{onChecker, "9.0 s", func(n *night) { n.run(last, n.a, 1); n.pass(9); n.run(last, n.b, 1) }},
		{inUpload, "9.0 s", func(n *night) { n.run(last, n.a, 1); n.run(last, n.b, 1); n.pass(9) }},
		{onLostRun, "on cy/c", func(n *night) {
			lost := n.grantIn(1, last, n.c)
			n.pass(9)
			n.Do(ledgertest.Command(ledgertest.TimeOut(lost.Id)))
			n.run(last, n.a, 1)
			n.run(last, n.Seat(game.Referee, "pool", ledgertest.Player{}), 1)
		}},
		{onReplay, "on cy/c", func(n *night) {
			n.run(last, n.a, 1)
			n.Do(ledgertest.Command(ledgertest.TimeOut(n.grantIn(1, last, n.c).Id)))
			n.pass(9)
			n.run(last, n.Seat(game.Referee, "pool", ledgertest.Player{}), 1)
		}},
		{inDispute, "from lou/l", func(n *night) {
			n.run(last, n.a, 1)
			n.run(last, n.Seat("lou", "l", ledgertest.Player{Kind: ledgertest.Lie, Step: 7}), 1)
			n.answer(4)
			n.run(last, n.b, 1)
		}},
	} {
		t.Run(c.cause.String(), func(t *testing.T) {
			n := newNight(t, last+1)
			for job := range uint32(last) {
				n.usual(job)
			}
			c.play(n)
			n.answer(0)
			all := n.timeline(new(Jobs))
			job := all.LastJobs[0]
			if !all.Ended || job.Job != "batch19" || job.Cause != c.cause || !strings.Contains(job.Why, c.names) {
				t.Fatal(all.Ended, job)
			}
			if failed := c.cause == onLostRun || c.cause == onReplay || c.cause == inDispute; failed != (len(all.FailingMachines) == 1) {
				t.Error("the failing machines are", all.FailingMachines)
			} else if failed && c.cause != inDispute && (all.LostRuns != 1 || !slices.Equal(all.JobsThatLostRuns, []string{job.Job})) {
				t.Error(all.LostRuns, "runs were lost, in", all.JobsThatLostRuns)
			}
			var sum float64
			for _, part := range job.Parts {
				sum += part.Seconds
			}
			near(t, "the sum of its parts", sum, *job.EndedS-job.StartedS)
		})
	}
}

// tenJobs takes 20 s, with one slot's worth of work.
func tenJobs(t *testing.T) *night {
	n := newNight(t, 10)
	for job := range uint32(10) {
		n.usual(job)
	}
	return n
}

func TestABatchWithNoSheetsHasWhatItsRecordsSay(t *testing.T) {
	all := tenJobs(t).timeline(new(Jobs))
	ended := all.Phases[len(all.Phases)-1]
	near(t, "half", *ended.HalfS, 10)
	near(t, "90%", *ended.NinetyS, 18)
	near(t, "the last", *ended.LastS, 20)
	near(t, "a job", all.JobSeconds.Typical, 2)
	near(t, "the work", all.WorkSlotSeconds, 20)
	near(t, "computing", all.SlotTime[0].SlotSeconds, 20)
	if all.LimitSeconds != 0 || all.Ratio != 0 || !strings.Contains(all.Summary, "unknown") {
		t.Error("a limit has been made up:", all.Summary)
	}
}

func TestTheLimitAllowsForSlotsThatCameLate(t *testing.T) {
	n := tenJobs(t)
	var first, second Sheet
	first.Add(Amounts{computing: 10, forCheckers: 10, withheld: 500, trustedIdle: 500}, 0, 20, never)
	second.Add(Amounts{computing: 10, forUploads: 35}, 5, 20, never)
	n.log(1, &first)
	n.log(2, &second)
	all := n.timeline(new(Jobs))
	near(t, "the limit", all.LimitSeconds, 5+15.0/4)
	near(t, "the ratio", all.Ratio, 20/8.75)
	if !strings.Contains(all.Findings[0], "54%") || !strings.Contains(all.Findings[0], "uploaded") {
		t.Error(all.Findings)
	}
}

func TestASlowMachineAndAFleetThatShrankAreNamed(t *testing.T) {
	n := newNight(t, 10)
	for job := range uint32(10) {
		n.run(job, n.a, 1)
		n.run(job, n.c, 4)
		n.answer(0)
	}
	var s Sheet
	s.Add(Amounts{computing: 20}, 0, 10, never)
	s.Add(Amounts{computing: 30}, 10, 40, never)
	n.log(1, &s)
	want := []string{
		"The slowest machine, cy/c, took 4.0 times as long as others did for the same jobs.",
		"After about 10.0 s the fleet shrank, from 2 slots to as few as 0.",
	}
	if got := n.timeline(new(Jobs)).Findings; !slices.Equal(got, want) {
		t.Error(got)
	}
}

func TestANodeThatHasYetToLogDoesNotMakeTheFleetShrink(t *testing.T) {
	n := newNight(t, 20)
	for job := range uint32(10) {
		n.usual(job)
	}
	for node, untilS := range []float64{20, 16.5, 2} { // the last is down
		var s Sheet
		s.Add(Amounts{computing: 10 * untilS}, 0, untilS, never)
		n.log(uint32(node+1), &s)
	}
	slots := n.timeline(new(Jobs)).SlotTime[0]
	near(t, "the last column", float64(slots.Slots[len(slots.Slots)-1]), 20)
	near(t, "the total", slots.SlotSeconds, 10*(16.5+16.5+2))
}

func TestABatchThatWasCountedOnlyInPartHasNoLimit(t *testing.T) {
	n := tenJobs(t)
	var s Sheet
	s.Add(Amounts{computing: 2}, 18, 20, never)
	n.log(1, &s)
	if all := n.timeline(new(Jobs)); all.LimitSeconds != 0 {
		t.Error(all.Summary)
	}
}

func TestAHoldupOutlastsItsWaitAndExcusesTheCoordinators(t *testing.T) {
	n := tenJobs(t)
	var follower, leader Sheet
	follower.Add(Amounts{computing: 20, forCoordinators: 20}, 0, 20, never)
	leader.Hold("only one party is online", 5, 20)
	n.log(1, &follower)
	n.log(2, &leader)
	all := n.timeline(new(Jobs))
	near(t, "the time held up", all.SlotTime[slices.IndexFunc(all.SlotTime, func(s *pb.SlotTime) bool { return s.Use == heldUp })].SlotSeconds, 15)
	if all.Findings[0] != "For 15.0 s it was held up: only one party is online." {
		t.Error(all.Findings)
	}
}

func TestARunCountsForNoLongerThanItWasHeld(t *testing.T) {
	n := newNight(t, 1)
	n.finish(n.grantIn(1, 0, n.a), 1, 1e12)
	n.run(0, n.b, 1)
	n.answer(0)
	near(t, "the work", n.timeline(new(Jobs)).WorkSlotSeconds, 2)
}

func TestWatchingABatchGivesWhatOneReadingDoes(t *testing.T) {
	for name, options := range map[string]*pb.BatchOptions{"whole": {}, "in legs": {LegSteps: 16}} {
		t.Run(name, func(t *testing.T) {
			n, watcher := newNight(t), new(Jobs)
			n.submit("night", options, 12)
			n.Applied = func(ledger.Entry, ledger.Changes) {
				if watched, read := n.timeline(watcher), n.timeline(new(Jobs)); !proto.Equal(watched, read) {
					t.Fatalf("watched: %v\nread: %v", watched, read)
				}
			}
			stuck := n.grantIn(1, 0, n.c)
			for job := uint32(1); job < 10; job++ {
				for n.usual(job); n.Job(ledger.JobID{Batch: 1, Index: job}) != nil; {
					n.usual(job)
				}
			}
			if open := n.timeline(watcher).LastJobs; len(open) != 1 || open[0].EndedS != nil || !strings.Contains(open[0].Why, "cy/c") {
				t.Error("the open jobs are", open)
			}
			n.finish(stuck, 1, 1)
			n.Do(ledgertest.Command(&ledgerpb.Stop{Batch: 1}))
			legs := map[string]float64{"whole": 1, "in legs": 3}[name]
			all := n.timeline(watcher)
			near(t, "a job", all.JobSeconds.Typical, 2*legs)
			near(t, "the work", all.WorkSlotSeconds, 9*2*legs+2)
		})
	}
}

func TestIdleSlotsWaitForWhatTheOpenJobsDo(t *testing.T) {
	n := newNight(t, 2)
	awaited := func(want Amounts, uploads string) {
		t.Helper()
		same(t, NewMeter(at(0)).Awaited(n.Ledger, n.Batch(1), 1, time.UnixMilli(n.NowMs)), want)
		if _, reason := OpenJobs(n.Ledger, n.Batch(1), 1, n.NowMs); reason != uploads {
			t.Errorf("the reason is %q, want %q", reason, uploads)
		}
	}
	awaited(AwaitingStart, "")
	first := n.grantIn(1, 0, n.a)
	n.pass(9)
	awaited(Amounts{forCoordinators: 1}, "") // there is a job to start
	second := n.grantIn(1, 1, n.a)
	awaited(Amounts{forLastRuns: 1}, "")
	n.finish(first, 1, 1)
	awaited(Amounts{forCoordinators: 0.5, forLastRuns: 0.5}, "")
	n.finish(second, 1, 1)
	n.pass(9)
	awaited(Amounts{forCheckers: 1}, "")
	n.run(0, n.b, 1)
	n.run(1, n.b, 1)
	awaited(Amounts{forUploads: 1}, "")
	n.pass(9)
	awaited(Amounts{forUploads: 1}, "2 jobs have been computed, and wait for their outputs to be uploaded")
}

func TestAJobThatStartedWithTheFirstIsNotSaidToHaveStartedLate(t *testing.T) {
	n := newNight(t, 2)
	n.pass(30)
	first, second := n.grantIn(1, 0, n.a), n.grantIn(1, 1, n.b)
	n.finish(first, 9, 9)
	n.finish(second, 0, 9)
	first, second = n.grantIn(1, 0, n.b), n.grantIn(1, 1, n.a)
	n.finish(first, 9, 9)
	n.finish(second, 0, 9)
	n.answer(0)
	last := n.timeline(new(Jobs)).LastJobs
	if len(last) != 2 || slices.ContainsFunc(last, func(job *pb.LastJob) bool { return job.Cause != inRun || strings.Contains(job.Why, "late") }) {
		t.Error(last)
	}
}
