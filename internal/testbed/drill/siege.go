package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	"github.com/twinstep/twinstep/internal/worker"
)

const (
	honestMachines, honestOwners = 40, 10
	inflatedSlots                = 1024

	// The lab's jobs have five times as many steps, and checking one of those takes
	// about a quarter of the share of its steps. So the trusted share errs on the high side.
	siegeSteps = 40_000

	// A batch is given up after this many times its ideal.
	hopeless = 2
)

var hostileOwners = []string{"hostile-1", "hostile-2"}

// An Attack is what two hostile owners do, with one machine each. The zero Attack
// leaves the honest machines alone.
type Attack struct {
	Tactic gang.Tactic
	// Inflated machines claim 1,024 slots, and have one.
	Inflated bool
	// With FreshNames, each machine enrols anew after every run and a half.
	FreshNames bool
}

// Attacks returns the zero Attack, and then each tactic in all four ways.
func Attacks() []Attack {
	attacks := []Attack{{}}
	for _, t := range gang.Tactics {
		attacks = append(attacks, Attack{t, false, false}, Attack{t, true, false}, Attack{t, false, true}, Attack{t, true, true})
	}
	return attacks
}

func (a Attack) String() string {
	if a.Tactic == "" {
		return "none"
	}
	name := string(a.Tactic)
	if a.Inflated {
		name += "+inflated-slots"
	}
	if a.FreshNames {
		name += "+fresh-names"
	}
	return name
}

// A Siege is one batch on 40 honest machines, under one attack. The cluster has
// its default settings, and no owner's size is declared.
type Siege struct {
	Attack
	Jobs int
	// Run is how long an honest run takes.
	Run time.Duration
	// Damage is filled in once the batch is over, even if a promise was broken.
	Damage Damage
}

// Damage is what an attack achieved.
type Damage struct {
	Attack string `json:"attack"`
	// Wrong outputs that were accepted, by whether they had an alarm by the time
	// that the batch was called whole.
	WrongUnflagged int `json:"wrong_unflagged"`
	WrongFlagged   int `json:"wrong_flagged"`
	FalseAlarms    int `json:"false_alarms"`
	// Unresolved counts the jobs that were not accepted, for whatever reason.
	Unresolved int     `json:"unresolved"`
	Seconds    float64 `json:"seconds"`
	// Ratio is the batch's time over the honest machines' ideal, and Slowdown over
	// their time when left alone.
	Ratio    float64 `json:"ratio"`
	Slowdown float64 `json:"slowdown"`
	// TrustedShare is all the steps that the coordinators took, over two runs of each job.
	TrustedShare float64 `json:"trusted_share"`
}

// Excess returns an error for each limit that an attack has passed.
func (s *Siege) Excess() error {
	var errs []error
	limit := func(what string, got, most float64) {
		if got > most {
			errs = append(errs, fmt.Errorf("%s is %.4g, and may be at most %g", what, got, most))
		}
	}
	d := s.Damage
	limit("wrong_unflagged", float64(d.WrongUnflagged), 0)
	limit("false_alarms", float64(d.FalseAlarms), 0)
	limit("unresolved", float64(d.Unresolved), 0)
	limit("slowdown", d.Slowdown, 1.25)
	limit("trusted_share", d.TrustedShare, 0.01)
	switch s.Tactic {
	case "":
		limit("ratio", d.Ratio, 1.15)
	case gang.Careful:
		limit("wrong_flagged", float64(d.WrongFlagged), 0)
	}
	return errors.Join(errs...)
}

func (s *Siege) ideal() time.Duration { return 2 * time.Duration(s.Jobs) * s.Run / honestMachines }

func (s *Siege) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	r.witness.Record().Colluders = hostileOwners
	var honest []crowd.Member
	for i := range honestMachines {
		honest = append(honest, crowd.Member{Name: fmt.Sprint("honest-", i+1), Owner: fmt.Sprint("owner-", i%honestOwners+1), Prover: gang.Victim(s.Run)})
	}
	if _, err := r.hire(ctx, honest); err != nil {
		return err
	}
	if err := s.besiege(ctx, r); err != nil {
		return err
	}

	began := time.Now()
	b, err := r.witness.Submit(ctx, r.client, "siege", newJobs(s.Jobs, allOfSize(2, siegeSteps)))
	if err != nil {
		return err
	}
	patient, stop := context.WithTimeout(ctx, hopeless*s.ideal()+time.Minute)
	defer stop()
	if _, err := r.client.Wait(patient, b.Name); err != nil && patient.Err() == nil {
		return err
	}
	took := time.Since(began)
	damage := Damage{Attack: s.String(), Seconds: took.Seconds(), Ratio: float64(took) / float64(s.ideal())}
	if err := damage.survey(ctx, r, b); err != nil {
		return err
	}
	s.Damage = damage
	return nil
}

// besiege starts the hostile machines, and returns once they are connected.
func (s *Siege) besiege(ctx context.Context, r *rehearsal) error {
	if s.Tactic == "" {
		return nil
	}
	g := &gang.Gang{Tactic: s.Tactic, Run: s.Run, Confess: r.witness.Confess}
	members := func(life int) (members []crowd.Member) {
		for _, owner := range hostileOwners {
			m := crowd.Member{Name: fmt.Sprint(owner, "-", life), Owner: owner, Wrap: g.Wrap}
			if m.Prover = g.Prover(owner, m.Name); s.Inflated {
				m.Slots = inflatedSlots
			}
			members = append(members, m)
		}
		return members
	}
	dismiss, err := r.hire(ctx, members(1))
	if err != nil || !s.FreshNames {
		return err
	}
	r.spawn(ctx, func(ctx context.Context) error {
		for life := 2; sleep(ctx, s.Run*3/2) == nil; life++ {
			dismiss()
			dismiss = r.enlist(ctx, members(life))
		}
		return nil
	})
	return nil
}

// enlist runs each member on its own, since the cluster may refuse one whose owner it has suspended.
func (r *rehearsal) enlist(ctx context.Context, members []crowd.Member) (dismiss func()) {
	ctx, dismiss = context.WithCancel(ctx)
	for _, m := range members {
		r.spawn(ctx, func(ctx context.Context) error {
			err := crowd.Crowd{Members: []crowd.Member{m}, Dir: filepath.Join(r.dir, "workers")}.Run(ctx, r.client)
			if errors.Is(err, worker.ErrRefused) {
				return nil
			}
			return err
		})
	}
	return dismiss
}

// survey takes a batch home, and counts what is wrong with it.
func (d *Damage) survey(ctx context.Context, r *rehearsal, b *promise.Batch) error {
	alarmed := map[string]bool{}
	for alarm, err := range r.client.Alarms(ctx, b.Name) {
		if err != nil {
			return err
		}
		alarmed[alarm.Job] = true
	}
	if err := r.witness.Look(ctx, r.client, b); err != nil {
		return err
	}
	d.Unresolved = len(b.Jobs)
	for _, result := range b.Last().Results {
		if result.SHA256 == "" {
			continue
		}
		d.Unresolved--
		right, err := result.IsOutputOf(ctx, b.Jobs[slices.IndexFunc(b.Jobs, func(job promise.Job) bool { return job.Name == result.Job })])
		switch {
		case err != nil:
			return err
		case right && alarmed[result.Job]:
			d.FalseAlarms++
		case right:
		case alarmed[result.Job]:
			d.WrongFlagged++
		default:
			d.WrongUnflagged++
		}
	}
	steps, err := trustedSteps(ctx, r.client)
	if err != nil {
		return err
	}
	d.TrustedShare = float64(steps) / float64(2*len(b.Jobs)*siegeSteps)
	return r.witness.Collect(ctx, r.client, b)
}

// trustedSteps returns the steps that the coordinators have counted, in all.
func trustedSteps(ctx context.Context, c *client.Client) (steps uint64, err error) {
	for _, n := range c.Nodes(ctx) {
		if n.Status == nil {
			return 0, fmt.Errorf("node %d did not say how many steps it took", n.Number)
		}
		steps += n.Status.BuiltInSteps
	}
	return steps, nil
}
