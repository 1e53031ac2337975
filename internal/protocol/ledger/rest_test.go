package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// amongDrifters has one job wait for some minutes, while the only owners online drift alike.
func amongDrifters(t *testing.T) (y *yard, leader *schedule.Scheduler, online []*ledger.Worker) {
	y = newYard(t)
	online = []*ledger.Worker{y.join("ada", "a", earlyDrift(1)), y.join("bob", "b", earlyDrift(1)), y.join(game.Referee, "pool", truthful)}
	y.do(Stage("mon", &pb.BatchOptions{}, Spec(Lasting, 1, 20)))
	leader = schedule.New(y.Ledger, schedule.DefaultTimeouts, [32]byte{})
	if y.lead(leader, 3*time.Minute, online...); y.job(1).Result != nil || len(y.job(1).Attempts) > 8 {
		t.Fatal(Describe(y.job(1)))
	}
	return y, leader, online
}

func TestAJobOnWhichItsOnlyOwnersDriftWaitsForASoundMachine(t *testing.T) {
	y, leader, online := amongDrifters(t)
	if reason := leader.Waits(y.Store)["mon"]; !strings.Contains(reason, "refuted") {
		t.Errorf("the reason is %q", reason)
	}
	if y.lead(leader, time.Minute, append(online, y.join("north", "n", truthful))...); !game.Agreed(y.job(1)) {
		t.Error(Describe(y.job(1)))
	}
}

func TestAJobIsGivenToItsDriftersAgainInCaseTheyHaveBeenMended(t *testing.T) {
	y, leader, online := amongDrifters(t)
	for id := range uint64(game.MaxAttempts) {
		y.Cast(y.Horizon()+id, truthful)
	}
	if y.lead(leader, 20*time.Minute, online...); !game.Agreed(y.job(1)) {
		t.Error(Describe(y.job(1)))
	}
}

func TestAJobOnWhichEverybodyDriftsForGoodStillEnds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	y, leader, online := amongDrifters(t)
	for range 60 {
		y.lead(leader, 10*time.Minute, online...)
		for _, w := range online { // their drift does not show in admission tests
			y.do(&ledgerpb.Tested{Worker: w.Id, Program: []byte("toy"), Passed: true, AfterMs: w.Admission([]byte("toy")).GetTestedMs()})
		}
	}
	if y.job(1).Result.GetOutcome() != pb.Outcome_OUTCOME_UNRESOLVED {
		t.Error(Describe(y.job(1)))
	}
}

func TestTwoHostilePartiesCannotUseUpAJobsAttemptsWhileTheHonestOnesAreAway(t *testing.T) {
	for _, deed := range []string{"lie and keep silent", "give it back"} {
		y := newYard(t)
		hostile := []*ledger.Worker{y.join("mal", "m", truthful), y.join("eve", "e", truthful)}
		north, pool := y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful)
		job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
		y.Do(y.Run(y.give(job, pool)))
		for turn := range 2 * game.MaxAttempts {
			y.pass(time.Second)
			y.Cast(y.Horizon(), Player{Kind: Mute, Step: 200, Seed: uint64(turn)})
			next := y.Horizon()
			y.Do(y.Grant(monday, hostile[turn%2].Id))
			if h, granted := y.Attempt(next); granted && deed == "give it back" {
				y.do(GiveBack(next))
			} else if granted {
				y.finish(h.Job)
			}
		}
		if y.Cast(y.Horizon(), truthful); job.Result != nil || len(job.Attempts) > game.MaxAttempts/2 || !game.Agreed(y.finish(job, north)) {
			t.Error(deed, Describe(job))
		}
	}
}

func TestLiarsThatRunTheModuleRestToo(t *testing.T) {
	y := newYard(t)
	hostile := []*ledger.Worker{y.join("mal", "m", truthful), y.join("eve", "e", truthful)}
	spec := Spec(Lasting, 1, 20)
	spec.Bundle = &pb.Bundle{Platforms: []string{Platform, platform.Module}}
	job := y.open(nil, spec)
	y.Do(y.Run(y.give(job, y.join(game.Referee, "pool", truthful))))
	for turn := range 2 * game.MaxAttempts {
		y.Cast(y.Horizon(), Player{Kind: Mute, Step: 10, Seed: uint64(turn)})
		grant := y.Grant(monday, hostile[turn%2].Id)
		grant.GetGrant().Platform = platform.Module
		y.Do(grant)
		y.finish(job)
	}
	if job.Result != nil || len(job.Attempts) > game.MaxAttempts/2 {
		t.Error(Describe(job))
	}
}
