package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Well under the number of answers that a worker keeps in hand.
	disputesPerWorker = 20
	// Held answers must not run out the clock, nor even be late: the leader races
	// a run after 1/75 of this, and goes round a dispute after 1/30, and either
	// would settle a job before the crash. See [Disputes.UsualTimeouts].
	holdTimeout = 30 * 24 * time.Hour
	// Nor may a run be closed because the drill's own workers are starved. Its job would have a third run, and no dispute to hold.
	holdProgressTimeout = 10 * time.Minute
	// The smallest states keep the drill about disputes, not about the model.
	disputedSide = 4
)

// Disputes holds many disputes in the middle, and kills the leader. Then it does
// so again, and kills every coordinator.
type Disputes struct {
	Count int
	Steps uint64
	// UsualTimeouts gives the leader that follows each crash the usual timeouts, so that
	// it has thousands of clocks running while it catches up.
	UsualTimeouts bool
}

func (d Disputes) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx, withHoldTimeout); err != nil {
		return err
	}
	if err := d.wave(ctx, r, "leader", false); err != nil {
		return err
	}
	// The next wave has no trusted workers at first, so nobody could stand in for these owners in its draws.
	for _, owner := range []string{"honest", "liar", "third"} {
		if err := r.client.DeclareOwner(ctx, "leader-"+owner, 0); err != nil {
			return err
		}
	}
	if d.UsualTimeouts {
		if err := r.restartWith(ctx, withHoldTimeout, r.cluster.Coordinators...); err != nil {
			return err
		}
	}
	if err := d.wave(ctx, r, "all", true); err != nil {
		return err
	}
	return d.goOnUnattended(ctx, r)
}

// goOnUnattended requires that jobs still end once the last wave's owners have left, with nearly all
// of the weight. No operator withdraws them.
func (d Disputes) goOnUnattended(ctx context.Context, r *rehearsal) error {
	if _, err := r.hire(ctx, crowd.Honest("stayer", 2)); err != nil {
		return err
	}
	b, err := r.witness.Submit(ctx, r.client, "unattended", newJobs(2, allOfSize(disputedSide, d.Steps)))
	if err == nil {
		err = r.awaitEnd(ctx, b)
	}
	if err != nil {
		return err
	}
	r.Say("Those owners left, and nobody withdrew them. The next batch ended all the same.")
	return r.witness.Collect(ctx, r.client, b)
}

func withHoldTimeout(c *config.Config) {
	c.AnswerTimeoutMs, c.ProgressTimeoutMs = holdTimeout.Milliseconds(), holdProgressTimeout.Milliseconds()
}

func withUsualTimeout(c *config.Config) { c.AnswerTimeoutMs, c.ProgressTimeoutMs = 0, 0 }

// restartWith restarts some nodes one at a time, with a change to their configuration.
func (r *rehearsal) restartWith(ctx context.Context, edit func(*config.Config), nodes ...*local.Process) error {
	for _, node := range nodes {
		if err := errors.Join(r.cluster.Reconfigure(node, edit), node.Restart()); err != nil {
			return err
		}
		if _, err := r.cluster.Healthy(ctx); err != nil {
			return err
		}
	}
	return nil
}

// prepareUsualTimeouts sees to it that whichever node leads next has them. Only a
// leader's timeouts count, so the followers can take them up at once.
func (r *rehearsal) prepareUsualTimeouts(ctx context.Context) error {
	leader, err := r.cluster.Healthy(ctx)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(slices.Clone(r.cluster.Coordinators), func(node *local.Process) bool { return node == leader })
	return errors.Join(r.cluster.Reconfigure(leader, withUsualTimeout), r.restartWith(ctx, withUsualTimeout, followers...))
}

func (d Disputes) wave(ctx context.Context, r *rehearsal, name string, everyNode bool) error {
	// With only two owners, every job pairs a liar with an honest worker. No
	// liar is convicted, and so taken out of work, before all have started.
	h := newHold()
	workers := (d.Count + disputesPerWorker - 1) / disputesPerWorker
	honest, liars := team(name+"-honest", workers), team(name+"-liar", workers)
	for i := range workers {
		honest[i].Wrap = h.wrap(honestSide)
		liars[i].Wrap, liars[i].Misbehave = h.wrap(lyingSide), fmt.Sprint("lie:seed=", rand.Uint32())
	}
	dismiss, err := r.hireToHold(ctx, honest, liars)
	if err != nil {
		return err
	}
	defer dismiss()
	// A trusted replay would take the place of a run that is late, and that job would have no dispute to hold.
	if err := r.actOnReferees(ctx, pb.Action_ACTION_DRAIN); err != nil {
		return err
	}
	b, err := r.witness.Submit(ctx, r.client, "kill-"+name, newJobs(d.Count, allOfSize(disputedSide, d.Steps)))
	if err != nil {
		return err
	}
	stopLooking := r.keepLooking(ctx, b)
	if err := r.until(ctx, "every dispute to be held", func() (int, error) { return d.Count - h.stopped(), nil }); err != nil {
		return err
	}

	// Winning a dispute proves a step, not a result: that takes a third owner.
	// Were it to come later, the liars' owner would be drawn for the jobs again.
	dismissThird, err := r.hireToHold(ctx, team(name+"-third", workers))
	if err != nil {
		return err
	}
	defer dismissThird()
	held, err := r.heldDisputes(ctx, b)
	if err == nil {
		err = r.actOnReferees(ctx, pb.Action_ACTION_REINSTATE)
	}
	if err == nil && d.UsualTimeouts {
		err = r.prepareUsualTimeouts(ctx)
	}
	if err != nil {
		return err
	}

	if err := r.crashAndDrain(ctx, b, everyNode, h.release); err != nil {
		return err
	}
	if err := r.awaitEnd(ctx, b); err != nil {
		return err
	}
	stories, err := r.stories(ctx, b)
	if err != nil {
		return err
	}
	witnesses := 0
	for i, story := range stories {
		// Under the usual timeouts, the partner of a late worker may be asked to be a witness.
		if err := resumed(held[i], story); d.UsualTimeouts && errors.Is(err, errExtraQuestions) {
			witnesses++
		} else if err != nil {
			return fmt.Errorf("the dispute of %s in %s %w: it was held as %v, and ended as %v", story.Job.Name, b.Name, err, held[i], story.Job.Disputes)
		}
	}
	if err := damageTo(stories).check(); err != nil {
		return err
	}
	r.Say("Each resumed at its round, and ended in one verdict. No question timed out.")
	if witnesses > 0 {
		r.Say("In %d, the convicted worker had also been called as a witness, because its partner was late.", witnesses)
	}
	stopLooking()
	return r.witness.Collect(ctx, r.client, b)
}

// hireToHold hires some teams, and declares a slot for each dispute that a worker is to hold.
// An unanswered question counts against its owner's budget, and for more the longer the run
// took. At their true size, the owners could hold all the disputes only on a fast machine.
func (r *rehearsal) hireToHold(ctx context.Context, teams ...[]crowd.Member) (dismiss func(), err error) {
	if dismiss, err = r.hire(ctx, slices.Concat(teams...)); err != nil {
		return dismiss, err
	}
	for _, members := range teams {
		err = errors.Join(err, r.client.DeclareOwner(ctx, members[0].Owner, uint32(len(members)*disputesPerWorker)))
	}
	return dismiss, err
}

// actOnReferees does the same to each node's own trusted worker, once it has enrolled.
func (r *rehearsal) actOnReferees(ctx context.Context, action pb.Action) error {
	return r.until(ctx, "the nodes' own workers", func() (left int, err error) {
		for i := range r.Nodes {
			if _, err := r.client.TakeAction(ctx, fmt.Sprint("referee/node-", i+1), action); err != nil {
				left++
			}
		}
		return left, nil
	})
}

// team returns so many honest workers of one owner.
func team(owner string, n int) []crowd.Member {
	members := make([]crowd.Member, n)
	for i := range members {
		members[i] = crowd.Member{Name: fmt.Sprint(owner, "-", i+1), Owner: owner}
	}
	return members
}

// A heldDispute is an open one. If deliveredEarly, its job's first attempt had had one question before it began, as near a batch's end.
type heldDispute struct {
	*pb.Dispute
	deliveredEarly bool
}

// heldDisputes returns each job's open dispute, as the log has it.
func (r *rehearsal) heldDisputes(ctx context.Context, b *promise.Batch) ([]heldDispute, error) {
	stories, err := r.stories(ctx, b)
	if err != nil {
		return nil, err
	}
	var held []heldDispute
	byRound := map[int]int{}
	for _, story := range stories {
		disputes := story.Job.Disputes
		if len(disputes) != 1 || disputes[0].State != pb.DisputeState_DISPUTE_STATE_OPEN {
			return nil, fmt.Errorf("%s should have one open dispute: %v", story.Job.Name, story)
		}
		held = append(held, heldDispute{disputes[0], int(story.Job.Attempts[0].Serial) == len(disputes[0].Rounds)+1})
		byRound[len(disputes[0].Rounds)]++
	}
	var depths []string
	for _, round := range slices.Sorted(maps.Keys(byRound)) {
		depths = append(depths, fmt.Sprintf("%d at round %d", byRound[round], round))
	}
	r.Say("Held %d disputes: %s.", len(held), strings.Join(depths, ", "))
	return held, nil
}

// crashAndDrain lets the answers go at the moment of the crash, and returns once
// no dispute is open and every node is back.
func (r *rehearsal) crashAndDrain(ctx context.Context, b *promise.Batch, everyNode bool, release func()) error {
	leader, err := r.cluster.Healthy(ctx)
	if err != nil {
		return err
	}
	victims, whom := []*local.Process{leader}, "the leader"
	if everyNode = everyNode || r.Nodes == 1; everyNode {
		victims, whom = r.cluster.Coordinators, "every coordinator"
	}
	killed := time.Now()
	killAll(victims...)
	release()
	if everyNode {
		if err := startAll(victims...); err != nil {
			return err
		}
	}
	if _, err := r.cluster.Leader(ctx); err != nil {
		return err
	}
	led := time.Now()
	err = r.until(ctx, "the disputes to drain", func() (int, error) {
		now, err := r.client.Batch(ctx, b.Name)
		return int(now.GetOpenDisputes()), err
	})
	if err != nil {
		return err
	}
	r.Say("Killed %s. A leader was up after %.1f s, and the disputes had drained %.1f s after that.",
		whom, led.Sub(killed).Seconds(), time.Since(led).Seconds())
	if !everyNode {
		if err := leader.Start(); err != nil {
			return err
		}
	}
	_, err = r.cluster.Healthy(ctx)
	return err
}

var errExtraQuestions = errors.New("had more questions than rounds")

// resumed checks that a dispute went on from where it was held, to one verdict.
// That the verdict is just is for the promises to check.
func resumed(held heldDispute, story *pb.GetJobResponse) error {
	if len(story.Job.Disputes) != 1 || len(story.Verdicts) != 1 {
		return fmt.Errorf("became %d disputes and %d verdicts", len(story.Job.Disputes), len(story.Verdicts))
	}
	ended := story.Job.Disputes[0]
	if ended.State != pb.DisputeState_DISPUTE_STATE_RULED || ended.Left != held.Left || ended.Right != held.Right {
		return errors.New("was not ruled on")
	}
	same := func(a, b *pb.Round) bool { return proto.Equal(a, b) }
	if len(ended.Rounds) < len(held.Rounds) || !slices.EqualFunc(held.Rounds, ended.Rounds[:len(held.Rounds)], same) {
		return errors.New("lost rounds that were logged")
	}
	for i := len(held.Rounds); i < len(ended.Rounds); i++ {
		if before, round := ended.Rounds[i-1], ended.Rounds[i]; round.LastState-round.FirstState > before.LastState-before.FirstState {
			return errors.New("went back to a wider question")
		}
	}
	verdict := story.Verdicts[0]
	i := slices.IndexFunc(story.Job.Attempts, func(a *pb.Attempt) bool { return a.Id == verdict.Attempt })
	if i < 0 || int(verdict.Rounds) != len(ended.Rounds) {
		return errors.New("has a verdict that is not its own")
	}
	questions := int(story.Job.Attempts[i].Serial)
	if i == 0 && held.deliveredEarly {
		questions--
	}
	if questions != len(ended.Rounds) {
		return errExtraQuestions
	}
	return nil
}
