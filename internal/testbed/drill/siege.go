package drill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	honestMachines, honestOwners = 40, 10
	hostileMachines              = 2

	// The lab's jobs have five times as many steps, and checking one of those takes
	// about a quarter of the share of its steps. So the trusted share errs on the high side.
	siegeSteps = 40_000

	// A batch is given up after this many times its ideal.
	hopeless = 2
)

var hostileOwners = []string{"hostile-1", "hostile-2"}

// A Standing is how the operator has registered the hostile machines.
type Standing string

// The standings, as they end the name of an attack. Only separate parties can confirm each other.
const (
	SeparateParties Standing = ""
	OneParty        Standing = "+one-party"
	Volunteers      Standing = "+volunteers"
)

// Sieges returns one for each attack that two hostile machines can make. The first has no
// plot, and leaves the honest machines alone.
func Sieges(jobs int, run time.Duration) (sieges []*Siege) {
	add := func(a gang.Attack, standing Standing) {
		a.Name += string(standing)
		sieges = append(sieges, &Siege{Attack: a, Standing: standing, Jobs: jobs, Run: run})
	}
	add(gang.Attack{Name: "none"}, SeparateParties)
	for _, a := range gang.ForRealWorkers(run) {
		add(a, SeparateParties)
	}
	liars := gang.Named("lying-colluders").Inflated()
	add(liars, OneParty)
	add(liars.WithFreshNames(run), Volunteers)
	return sieges
}

// A Siege is one batch on 40 honest machines, under one attack. The cluster has
// its default settings, and every owner's true size is declared.
type Siege struct {
	gang.Attack
	Standing Standing
	Jobs     int
	// Run is how long an honest run takes.
	Run time.Duration
	// Untimed lifts the limits on ratios of time.
	Untimed bool
	// Damage is filled in once the batch is over, even if a promise was broken.
	Damage Damage
}

// Damage is what an attack achieved.
type Damage struct {
	Attack string `json:"attack"`
	// Wrong outputs that were accepted, by whether they had an alarm by the time
	// that the batch was called whole. No job really fails, so an agreed failure is one too.
	WrongUnflagged int `json:"wrong_unflagged"`
	WrongFlagged   int `json:"wrong_flagged"`
	FalseAlarms    int `json:"false_alarms"`
	// Unrecalled counts the wrong outputs that are under no recall, although a worker that
	// vouched for them has been convicted of a wrong step.
	Unrecalled int `json:"unrecalled"`
	// Lies counts the jobs whose first root was false.
	Lies int `json:"lies"`
	// Unresolved counts the jobs on which no two parties agreed, for whatever reason.
	Unresolved int     `json:"unresolved"`
	Seconds    float64 `json:"seconds"`
	// Ratio is the batch's time over the honest machines' ideal, and Slowdown over
	// their time when left alone.
	Ratio    float64 `json:"ratio"`
	Slowdown float64 `json:"slowdown"`
	// TrustedShare is the steps that the coordinators took, over two runs of each job. It leaves out
	// OwedShare, the replays that promise 2 requires in place of a worker that was not heard, and those that alarms wait for.
	TrustedShare float64 `json:"trusted_share"`
	OwedShare    float64 `json:"owed_share"`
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
	// Separate parties win some draws by luck, so they are held to their odds. No others can win
	// any, and careful colluders never gamble.
	const bound = 2.0 * hostileMachines / (honestMachines + hostileMachines)
	wrong := d.WrongUnflagged + d.WrongFlagged
	if s.Standing != SeparateParties || strings.HasPrefix(s.Name, "careful") {
		limit("wrong_unflagged + wrong_flagged", float64(wrong), 0)
	} else if gang.BeyondChance(wrong, d.Lies, bound) {
		errs = append(errs, fmt.Errorf("the colluders won %d of %d lies, and their chance may be at most %.3f", wrong, d.Lies, bound))
	}
	// Liars are soon convicted, which leaves too few lies to say much about their odds. This needs no luck.
	limit("unrecalled", float64(d.Unrecalled), 0)
	limit("false_alarms", float64(d.FalseAlarms), 0)
	limit("unresolved", float64(d.Unresolved), 0)
	limit("trusted_share", d.TrustedShare, 0.01)
	if !s.Untimed {
		limit("slowdown", d.Slowdown, 1.25)
		if s.Plot == nil {
			limit("ratio", d.Ratio, 1.15)
		}
	}
	return errors.Join(errs...)
}

func (s *Siege) ideal() time.Duration { return 2 * time.Duration(s.Jobs) * s.Run / honestMachines }

func (s *Siege) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	if s.Standing == SeparateParties {
		r.witness.Record().Colluders = hostileOwners
	}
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
	damage := Damage{Attack: s.Name, Seconds: took.Seconds(), Ratio: float64(took) / float64(s.ideal())}
	if err := damage.survey(ctx, r, b); err != nil {
		return err
	}
	s.Damage = damage
	return nil
}

// register has the operator let a hostile owner in, and returns its token.
func (s *Siege) register(ctx context.Context, c *client.Client, owner string) (string, error) {
	const party = "hostile"
	switch s.Standing {
	case Volunteers:
		return c.Invite(ctx, client.Invitation{Party: party, Slots: new(uint32(hostileMachines))})
	case OneParty:
		return c.AddOwner(ctx, client.Owner{Name: owner, Party: party, Slots: new(uint32(1))})
	}
	return c.AddOwner(ctx, client.Owner{Name: owner, Slots: new(uint32(1))})
}

// besiege starts the hostile machines, and returns once they are connected.
func (s *Siege) besiege(ctx context.Context, r *rehearsal) error {
	if s.Plot == nil {
		return nil
	}
	tokens := map[string]string{}
	for _, owner := range hostileOwners {
		token, err := s.register(ctx, r.client, owner)
		if tokens[owner] = token; err != nil {
			return err
		}
	}
	world := &gang.Real{Run: s.Run, Starting: s.ideal() - 2*s.Run, Confess: r.witness.Confess}
	world.Enlist = func(m crowd.Member) (dismiss func()) {
		m.Token = tokens[m.Owner]
		return r.spawn(ctx, func(ctx context.Context) error {
			err := crowd.Crowd{Members: []crowd.Member{m}, Dir: filepath.Join(r.dir, "workers")}.Run(ctx, r.client)
			if errors.Is(err, worker.ErrRefused) { // its owner is suspended
				return nil
			}
			return err
		})
	}
	r.spawn(ctx, func(ctx context.Context) error {
		<-ctx.Done()
		world.End()
		return nil
	})
	world.Do(func() {
		plot := s.Plot()
		for _, owner := range hostileOwners {
			world.Hire(gang.Machine{Owner: owner, Slots: 1, Speed: 1, Behaviour: plot})
		}
	})
	return r.until(ctx, "workers to connect", func() (int, error) {
		present, err := r.present(ctx)
		return max(honestMachines+hostileMachines-len(present), 0), err
	})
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
	caught, err := d.countLies(ctx, r, b)
	if err != nil {
		return err
	}
	d.Unresolved = len(b.Jobs)
	for _, result := range b.Last().Results {
		if result.Owners == "" {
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
			got, err := r.client.Job(ctx, b.Name, result.Job) // after the convictions, so that it shows their recalls
			if err != nil {
				return err
			}
			if got.Job.Recall == pb.Recall_RECALL_UNSPECIFIED && slices.ContainsFunc(got.Job.Attempts, func(a *pb.Attempt) bool {
				return caught[a.Worker] && bytes.Equal(a.Root, got.Job.Result.Root)
			}) {
				d.Unrecalled++
			}
		}
	}
	steps, err := trustedSteps(ctx, r.client)
	if err != nil {
		return err
	}
	d.TrustedShare = float64(steps) / float64(2*len(b.Jobs)*siegeSteps)
	d.TrustedShare = max(0, d.TrustedShare-d.OwedShare)
	return r.witness.Collect(ctx, r.client, b)
}

// owedReplays counts a job's finished replays, up to one, if a worker was late, gave no root, or was
// refuted before any conviction, if a hostile party was drawn and never started, or if the job has an alarm, which waits for one.
func owedReplays(job *pb.Job) int {
	unheard := func(a *pb.Attempt) bool {
		convicted := a.Verdict != 0 && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
		return a.Owner != game.Referee && (a.Late || !convicted && (len(a.Root) == 0 || !bytes.Equal(a.Root, job.Result.GetRoot())) || convicted && a.Refuted != nil)
	}
	finished := func(a *pb.Attempt) bool { return a.Owner == game.Referee && len(a.Root) > 0 }
	isHostile := func(party string) bool { return slices.Contains(hostileOwners, party) }
	if (job.Alarm || slices.ContainsFunc(job.LapsedParties, isHostile) || slices.ContainsFunc(job.Attempts, unheard)) && slices.ContainsFunc(job.Attempts, finished) {
		return 1
	}
	return 0
}

// countLies reads who went first in each job. It returns the workers that were convicted of a
// wrong step in a run that could have been accepted.
func (d *Damage) countLies(ctx context.Context, r *rehearsal, b *promise.Batch) (caught map[uint32]bool, err error) {
	caught = map[uint32]bool{}
	for _, job := range b.Jobs {
		got, err := r.client.Job(ctx, b.Name, job.Name)
		if err != nil {
			return nil, err
		}
		for _, a := range got.Job.Attempts {
			if a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP && !a.Late && got.Job.Recall == pb.Recall_RECALL_UNSPECIFIED {
				caught[a.Worker] = true
			}
		}
		d.OwedShare += float64(owedReplays(got.Job)) / float64(2*len(b.Jobs))
		rooted := slices.DeleteFunc(got.Job.Attempts, func(a *pb.Attempt) bool { return len(a.Root) == 0 })
		if len(rooted) == 0 {
			continue
		}
		first := slices.MinFunc(rooted, func(a, b *pb.Attempt) int { return cmp.Compare(a.EndedMs, b.EndedMs) })
		if r.witness.Confessed(got.Workers[first.Worker], first.Id) {
			d.Lies++
		}
	}
	return caught, nil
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
