package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// amend changes each record whose key begins with a table's letter.
func amend[T any, R interface {
	*T
	proto.Message
}](s Store, table byte, change func(R)) {
	for k, data := range s {
		if record := R(new(T)); k[0] == table && proto.Unmarshal(data, record) == nil {
			change(record)
			s[k], _ = proto.Marshal(record)
		}
	}
}

// upgrade makes every job that has started an older one, and has the ledger converted. It returns the workers as they are now.
func (y *yard) upgrade(workers ...*ledger.Worker) []*ledger.Worker {
	return y.upgradeOf(func(rules *ledgerpb.Rules) { rules.Commitment-- }, workers...)
}

func (y *yard) upgradeOf(age func(*ledgerpb.Rules), workers ...*ledger.Worker) (now []*ledger.Worker) {
	y.t.Helper()
	amend(y.Store, 'j', func(job *ledgerpb.Job) {
		if job.Rules != nil {
			age(job.Rules)
		}
	})
	amend(y.Store, '#', func(c *ledgerpb.Counters) { c.UpgradedTo = "" })
	before, progress := y.Workers(), ledger.ReadProgress(y.Store)
	y.Upgrade(format.Current)
	y.Auditor = NewAuditor()
	for i, w := range y.Workers() {
		if was := before[i]; w.SuspicionMilli > was.SuspicionMilli || w.Faults != was.Faults || w.Hold != was.Hold {
			y.t.Errorf("the upgrade has made {%v} of {%v}", w.Worker, was.Worker)
		}
	}
	if ledger.ReadProgress(y.Store) != progress {
		y.t.Errorf("the upgrade has confirmed something")
	}
	for _, w := range workers {
		now = append(now, y.Worker(w.Id))
	}
	return now
}

// jail gives the job of batch 1 a native build, so that an upgrade may change its output. It returns the worker as it is now.
func (y *yard) jail(w *ledger.Worker) *ledger.Worker {
	amend(y.Store, 'j', func(job *ledgerpb.Job) {
		if job.Batch == 1 {
			job.Spec.Bundle = &pb.Bundle{Platforms: []string{Platform}}
		}
	})
	y.Ledger = ledger.Load(y.Store)
	return y.Worker(w.Id)
}

// newRules stands in for a run under rules that give a job another root. Its output is another too, if errors in the job last.
var newRules = Player{Kind: Lie, Step: 200}

// replayOlder has a trusted worker run the job of a batch, with the given outcome.
func (y *yard) replayOlder(batch uint32, pool *ledger.Worker, p Player) *ledgerpb.Job {
	y.t.Helper()
	if need := y.Needs(y.job(batch)); !need.Replay || need.Runs > 0 {
		y.t.Fatalf("it needs %+v: %s", need, Describe(y.job(batch)))
	}
	y.Cast(y.Horizon(), p)
	return y.again(batch, pool)
}

func (y *yard) wantNoBlame() {
	y.t.Helper()
	for _, w := range y.Workers() {
		if o := y.Owner(w.Owner); !y.MayWork(w) || w.Faults+w.Drifts+w.SuspicionMilli+o.WrongResults > 0 {
			y.t.Errorf("the record of %v is %v", o, w.Worker)
		}
	}
}

// olderResult is a yard with one accepted job from before an upgrade.
func olderResult(t *testing.T, nature Nature) (y *yard, third, pool *ledger.Worker) {
	y = unaudited(t)
	y.play(nature, y.join("north", "n", truthful), y.join("south", "s", truthful))
	now := y.upgrade(y.join("east", "e", truthful), y.join(game.Referee, "pool", truthful))
	return y, now[0], now[1]
}

func TestAnAuditOfAnOlderJobComparesOutputsAndNotRoots(t *testing.T) {
	y, third, pool := olderResult(t, Forgetful)
	y.audit(1)
	if y.Do(y.Grant(monday, third.Id)); len(y.job(1).Attempts) != 2 {
		t.Error("a worker that is not trusted was given it:", Describe(y.job(1)))
	}
	if job := y.replayOlder(1, pool, newRules); job.Recall != pb.Recall_RECALL_CONFIRMED || len(job.Disputes) > 0 || y.Job(monday) != nil {
		t.Error(Describe(job))
	}
	y.wantNoBlame()
}

func TestAnOlderJobThatGivesAnotherOutputIsBlockedAndBlamesNobody(t *testing.T) {
	y, _, pool := olderResult(t, Lasting)
	pool = y.jail(pool)
	result := y.job(1).Result
	y.audit(1)
	y.replayOlder(1, pool, newRules)
	y.do(&ledgerpb.Stop{Batch: 1, Recalls: true}) // it may be a wrong result, so this must not clear it
	if job := y.job(1); job.Recall != pb.Recall_RECALL_BLOCKED || job.Obstacle != game.Unrepeated || !job.ReplayDiffered || job.Alarm || !proto.Equal(job.Result, result) {
		t.Fatal(Describe(job))
	}
	y.wantNoBlame()
	y.audit(1) // the replay may have flipped a bit
	if job := y.replayOlder(1, pool, truthful); job.Recall != pb.Recall_RECALL_CONFIRMED || job.ReplayDiffered {
		t.Error(Describe(job))
	}
}

func TestAWrongResultThatNoUpgradeCanExplainGetsAnAlarmFromTwoReplays(t *testing.T) {
	flip := func(step int) Player { return Player{Kind: Flip, Step: step} }
	for name, c := range map[string]struct {
		pair    Player
		replays []Player
		recall  pb.Recall
	}{
		"a lie":                        {colluder, []Player{truthful, truthful}, pb.Recall_RECALL_REFUTED},
		"a lie, and a bad replay":      {colluder, []Player{truthful, flip(100), truthful}, pb.Recall_RECALL_REFUTED},
		"only a bad replay":            {truthful, []Player{flip(100), truthful}, pb.Recall_RECALL_CONFIRMED},
		"a machine that is always bad": {truthful, []Player{flip(100), flip(101), flip(102)}, pb.Recall_RECALL_BLOCKED},
	} {
		y := unaudited(t)
		y.play(Lasting, y.join("bonnie", "b", c.pair), y.join("clyde", "c", c.pair))
		pool := y.upgrade(y.join(game.Referee, "pool", truthful))[0]
		y.audit(1)
		for _, p := range c.replays {
			y.replayOlder(1, pool, p)
		}
		if job := y.job(1); job.Recall != c.recall || job.Alarm != (c.recall == pb.Recall_RECALL_REFUTED) {
			t.Error(name, Describe(job))
		}
		y.wantNoBlame()
	}
}

func TestAConvictionAfterAnUpgradeRecallsOlderResultsToAReplay(t *testing.T) {
	y := unaudited(t)
	bonnie, clyde := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder)
	y.play(Lasting, bonnie, clyde)
	now := y.upgrade(bonnie, y.join("north", "n", truthful), y.join(game.Referee, "pool", truthful))
	y.play(Lasting, now[0], now[1])
	if job := y.replayOlder(1, y.jail(now[2]), truthful); job.Recall != pb.Recall_RECALL_BLOCKED || !y.MayWork(y.Worker(clyde.Id)) {
		t.Error(Describe(job))
	}
}

func TestALostOutputOfAnOlderJobIsComputedAgain(t *testing.T) {
	for blob, want := range map[string]pb.Recall{"restart": pb.Recall_RECALL_CONFIRMED, "other": pb.Recall_RECALL_BLOCKED} {
		c := chain{yard: unaudited(t)}
		c.do(Stage("mon", nil, Spec(Lasting, 1, 400)))
		c.Do(c.Grant(monday, c.join("north", "n", truthful).Id))
		c.deliver(c.join("south", "s", truthful), "restart")
		pool := c.jail(c.upgrade(c.join(game.Referee, "pool", truthful))[0])
		if c.setLost("restart", true); c.Needs(c.job(1)) != (Need{Replay: true}) {
			t.Fatalf("it needs %+v", c.Needs(c.job(1)))
		}
		if c.deliver(pool, blob); c.job(1).Recall != want || c.Lost(blobNamed("restart").Sha256) != (blob == "other") {
			t.Errorf("after a replay gave %q: %s", blob, Describe(c.job(1)))
		}
		c.wantNoBlame()
	}
}

func TestAJobThatAnUpgradeStartsAgainIsAcceptedOnlyWithAReplay(t *testing.T) {
	y := unaudited(t)
	y.start(y.join("north", "n", truthful)) // the honest worker is never heard
	now := y.upgrade(y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful))
	if job := y.again(1, now[0], now[1]); job.Result != nil || len(job.EarlierAttempts) != 1 || game.Older(job) {
		t.Fatal(Describe(job))
	}
	if job := y.again(1, now[3], now[2]); !slices.Equal(job.Result.GetOwners(), []string{game.Referee, "south"}) {
		t.Error(Describe(job))
	}
	y.wantNoBlame()
}

func TestAnUpgradeIsNoAmnestyForAGambleThatIsInDispute(t *testing.T) {
	y := unaudited(t)
	bonnie, clyde, north := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder), y.join("north", "n", truthful)
	y.play(Lasting, bonnie, clyde)
	y.play(Lasting, bonnie)
	y.Do(y.Grant(tuesday, north.Id))
	if job := y.commit(y.Job(tuesday)); len(job.Disputes) != 1 || game.Recalled(y.job(1)) {
		t.Fatal(Describe(job))
	}
	y.play(Lasting, y.join("bonnie", "another", colluder), clyde)
	y.upgrade()
	if !game.Recalled(y.job(1)) || !game.Recalled(y.job(3)) || y.Party("bonnie").InDoubt() || y.Batch(2).OpenDisputes != 0 {
		t.Error(Describe(y.job(1)), Describe(y.job(2)))
	}
	y.wantNoBlame()
}

func TestAnOlderResultThatWasRefutedGetsItsAlarm(t *testing.T) {
	y := unaudited(t)
	y.play(Lasting, y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder))
	pool := y.join(game.Referee, "pool", truthful)
	y.audit(1)
	y.Do(y.Grant(monday, pool.Id))
	job := y.commit(y.Job(monday))
	for !game.Overturned(job) {
		y.Do(y.Answer(ledger.Held{Attempt: job.Attempts[2], Job: job}))
	}
	if job = y.replayOlder(1, y.upgrade(pool)[0], truthful); !job.Alarm {
		t.Error(Describe(job))
	}
}

func TestANewJailStartsAgainOnlyTheJobsThatNeedIt(t *testing.T) {
	y := unaudited(t)
	north := y.join("north", "n", truthful)
	for _, build := range []string{"wasm", "linux/amd64"} {
		spec := Spec(Lasting, 1, 400)
		spec.Bundle = &pb.Bundle{Platforms: []string{build}}
		y.jobs++
		y.do(Stage(fmt.Sprint("batch", y.jobs), nil, spec))
		y.Do(y.Grant(ledger.JobID{Batch: y.jobs}, north.Id))
	}
	if held := north.Held; held[0].Task().Jail != 0 || int(held[1].Task().Jail) != format.Current.Jail {
		t.Errorf("the tasks are %v and %v", held[0].Task(), held[1].Task())
	}
	north = y.upgradeOf(func(rules *ledgerpb.Rules) { rules.Jail -= min(rules.Jail, 1) }, north)[0]
	if len(north.Held) != 1 || north.Held[0].Job.Batch != 1 || game.NeedsReplay(y.job(1)) || !game.NeedsReplay(y.job(2)) {
		t.Error(Describe(y.job(1)), Describe(y.job(2)))
	}
}

func TestAnUpgradeThatIsCutShortAtAnyUpdateComesToTheSameEnd(t *testing.T) {
	long.Test(t)
	p := newPlot(t, Lasting)
	p.catchBonnie()
	p.commit(p.start(p.clyde, p.north))
	wide := Spec(Lasting, 1, 400)
	wide.Args = []string{strings.Repeat("x", 1<<20)} // so that the jobs take several updates
	p.do(Stage("wide", nil, slices.Repeat([]*pb.Spec{wide}, 9)...))
	for _, from := range format.Releases {
		upgrade := func(s Store, updates int, lastIsStored bool) error {
			return ledger.Upgrade(from, func(change func(ledger.Writer)) error {
				if updates--; updates >= 0 || lastIsStored {
					change(s)
				}
				if updates < 0 {
					return errors.New("the power is cut")
				}
				return nil
			})
		}
		want := maps.Clone(p.Store)
		if err := upgrade(want, 1000, false); err != nil || game.Older(ledger.ReadJob(want, monday)) != (from.Commitment < format.OwnJailSince) {
			t.Fatal(err, ledger.ReadJob(want, monday))
		}
		for cut := 0; ; cut++ {
			got := maps.Clone(p.Store)
			if upgrade(got, cut/2, cut%2 == 1) == nil {
				break
			}
			if err := upgrade(got, 1000, false); err != nil || !got.Equal(want) {
				t.Errorf("from %s, cut after %d updates: %v", from.Release, (cut+1)/2, err)
			}
		}
	}
}

// With these seeds, the ledger is upgraded along the way, often more than once.
const firstUpgradingSeed = 1 << 29

func TestNoOrderOfEntriesAndUpgradesStopsANode(t *testing.T) {
	long.Test(t)
	for seed := range *entrySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playRandomEntries(t, firstUpgradingSeed+seed%2*firstDroppingSeed+seed)
		})
	}
}
