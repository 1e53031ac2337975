package ledger_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// refutedBy returns a job with no outcome, in which a liar has lost its disk and a witness has refuted its root.
func (q inquest) refutedBy(eve, witness *ledger.Worker) *ledgerpb.Job {
	job := q.executable()
	grant := q.Grant(ledger.IDOf(job), eve.Id)
	grant.GetGrant().Platform = Platform // as the leader's grants have
	q.Do(grant)
	lie := eve.Queue()[0]
	q.Do(q.Run(lie))
	q.LoseTrace(lie.Id)
	if q.finish(job, witness); lie.Refuted == nil || job.Result != nil {
		q.t.Fatal(Describe(job))
	}
	return job
}

func (q inquest) leadFor(d time.Duration, online ...*ledger.Worker) {
	q.capacity = &pb.Capacity{Slots: 1, Platforms: []string{Platform}}
	q.lead(schedule.New(q.Ledger, schedule.DefaultTimeouts, [32]byte{}), d, online...)
}

func TestASilentLiarIsNamedHoweverItsJobEnds(t *testing.T) {
	endings := map[string]func(q inquest, eve *ledger.Worker){
		"accepted": func(q inquest, eve *ledger.Worker) { q.finish(q.refutedBy(eve, q.north), q.south) },
		"accepted, and its batch cancelled": func(q inquest, eve *ledger.Worker) {
			q.finish(q.refutedBy(eve, q.north), q.south)
			q.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
		},
		"cancelled": func(q inquest, eve *ledger.Worker) {
			q.refutedBy(eve, q.north)
			q.do(&ledgerpb.CancelJob{Batch: 1})
		},
		"both wrong": func(q inquest, eve *ledger.Worker) {
			job := q.refutedBy(eve, q.join("ada", "a", Player{Kind: Lie, Step: 900}))
			if q.finish(job, q.join("bob", "b", Player{Kind: Lazy, Step: 900})); job.Result.GetOutcome() != pb.Outcome_OUTCOME_BOTH_WRONG {
				q.t.Fatal(Describe(job))
			}
		},
	}
	for name, end := range endings {
		for _, pool := range []string{"there", "offline", "drained"} {
			t.Run(name+", with the trusted worker "+pool, func(t *testing.T) {
				q := newInquest(t)
				eve := q.join("eve", "e", Player{Kind: Flip, Step: 200})
				if pool == "drained" {
					q.measure(q.pool, pb.Action_ACTION_DRAIN)
				}
				if end(q, eve); pool != "there" {
					if q.leadFor(time.Minute, q.north); q.Job(monday) != nil {
						t.Fatal("the liar holds up its batch:", Describe(q.job(1)))
					}
					q.measure(q.pool, pb.Action_ACTION_REINSTATE)
				}
				if q.leadFor(2*time.Minute, q.north, q.pool); eve.Faults != 1 || q.Job(monday) != nil || len(ledger.ReadGivenUp(q.Store)) > 0 {
					t.Error(Describe(q.job(1)))
				}
			})
		}
	}
}

func TestColludersAreNamedThoughTheReplayThatRaisedTheirAlarmIsLost(t *testing.T) {
	q := newInquest(t)
	bonnie, clyde := q.join("bonnie", "b", colluder), q.join("clyde", "c", colluder)
	q.finish(q.executable(), bonnie, clyde)
	replay := q.give(q.Job(ledger.JobID{Batch: q.audit(1)}), q.pool)
	for q.Do(q.Run(replay)); replay.Purpose != game.Naming; {
		q.Do(q.Answer(replay))
	}
	q.do(&ledgerpb.Silence{Attempt: replay.Id, Serial: replay.Serial})
	if q.drain(q.pool); !q.job(1).Alarm || bonnie.Faults != 1 || clyde.Faults != 1 || q.Job(monday) != nil {
		t.Error(Describe(q.job(1)))
	}
}

func TestARootThatWaitsForASilentLiarIsJudgedWithoutMoreRuns(t *testing.T) {
	q := newInquest(t)
	ada, job := q.join("ada", "a", Player{Kind: Lie, Step: 900}), q.executable()
	lie := q.give(job, q.join("eve", "e", Player{Kind: Lie, Step: 5}))
	q.Do(q.Run(lie))
	for _, w := range []*ledger.Worker{ada, q.north, q.south} {
		q.Do(q.Run(q.give(job, w)))
		q.answerAllBut(lie)
	}
	if !game.Agreed(job) {
		t.Fatal(Describe(job))
	}
	if q.drain(q.pool); ada.Faults != 1 {
		t.Error(Describe(job))
	}
}

func TestARunThatHasPassedTheTrueEndIsStoppedAndJudged(t *testing.T) {
	for name, c := range map[string]struct {
		signedTo uint64
		obeys    bool
		faults   uint32
	}{"endless": {3100, true, 1}, "endless and deaf": {3100, false, 0}, "only past a false end": {2900, true, 0}} {
		t.Run(name, func(t *testing.T) {
			q := newInquest(t)
			eve, job := q.join("eve", "e", Player{Kind: Flip, Step: 200}), q.executable()
			run := q.give(job, eve)
			root := q.Run(run)
			q.do(&ledgerpb.Miss{Attempt: run.Id, OverranTo: c.signedTo})
			for _, w := range []*ledger.Worker{q.north, q.pool} {
				q.Do(q.Run(q.give(job, w)))
				q.answerAll(job)
			}
			if endless := c.signedTo > 3000; !game.Agreed(job) || game.Stopping(run.Attempt) != endless || q.allClear() == endless {
				t.Fatal(Describe(job))
			}
			if c.obeys {
				q.Do(root)
			}
			q.answerAll(job)
			if q.leadFor(5*time.Minute, q.north, q.pool); eve.Faults != c.faults || q.Job(monday) != nil || !q.allClear() {
				t.Error(Describe(job))
			}
		})
	}
}

func TestAWitnessIsNotCutShortWhereEveryRootIsRefuted(t *testing.T) {
	q := newInquest(t)
	eve := q.join("eve", "e", Player{Kind: Flip, Step: 200})
	job := q.refutedBy(eve, q.join("ada", "a", Player{Kind: Lie, Step: 900}))
	q.finish(job, q.join("bob", "b", Player{Kind: Lazy, Step: 900}))
	replay := q.give(job, q.pool)
	if signed := q.Leave(replay, 2).Prefix.Outline; len(signed) == 0 || game.HasCheckedEnough(job, replay.Attempt, signed) {
		t.Error("the leader would close it:", Describe(job))
	}
}

func TestAWitnessThatFlipsABitRefutesNoTrueRootOfACancelledJob(t *testing.T) {
	for _, step := range []int{50, 200, 900} {
		for _, always := range []bool{false, true} {
			q := newInquest(t)
			eve, flip, later := q.join("eve", "e", Player{Kind: Lie, Step: 200}), Player{Kind: Flip, Step: step}, truthful
			q.measure(q.pool, pb.Action_ACTION_DRAIN)
			q.refutedBy(eve, q.north)
			q.do(&ledgerpb.CancelJob{Batch: 1})
			if q.leadFor(time.Minute, q.north); always {
				later = flip
			}
			q.Cast(q.Horizon(), flip)
			q.leadFor(2*time.Minute, q.north, q.join(game.Referee, "faulty", later))
			if a := q.job(1).Attempts; len(a) < 3 || a[1].Refuted != nil || a[1].Exposed || !game.Refuted(a[2]) || q.Job(monday) != nil {
				t.Error(step, always, Describe(q.job(1)))
			}
			q.measure(q.pool, pb.Action_ACTION_REINSTATE)
			if q.leadFor(2*time.Minute, q.north, q.pool); !always && eve.Faults != 1 {
				t.Error("a sound replay must name the liar:", step, Describe(q.job(1)))
			}
		}
	}
}

func TestTheSearchForAWitnessDoesNotHoldUpARetry(t *testing.T) {
	q := newInquest(t)
	job := q.wiped(q.join("eve", "e", liar))
	if q.do(&ledgerpb.Stop{Batch: 1, Recalls: true}); !game.Recalled(job) || ledger.ReadRechecking(q.Store, 1) {
		t.Error("a search counts as a check:", Describe(job))
	}
	if q.audit(1); !ledger.ReadRechecking(q.Store, 1) {
		t.Error("an audit does not:", Describe(job))
	}
}

func TestALateSideKeepsItsDisputeUntilOneMoreRunHasNotHelped(t *testing.T) {
	q := newInquest(t)
	ada, job := q.join("ada", "a", Player{Kind: Lie, Step: 900}), q.executable()
	lie := q.give(job, q.join("eve", "e", Player{Kind: Lie, Step: 5}))
	q.Do(q.Run(lie))
	for _, w := range []*ledger.Worker{ada, q.north} {
		q.Do(q.Run(q.give(job, w)))
		q.answerAllBut(lie)
	}
	if game.DisputeOf(job, lie.Attempt) != job.Disputes[0] {
		t.Error(Describe(job))
	}
}
