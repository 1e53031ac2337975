package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const mostSteps = 33

var (
	thorough = os.Getenv("TWINSTEP_THOROUGH") == "1"
	honest   = Player{Kind: Honest}
	theJob   = ledger.JobID{Batch: 1}
)

// A match is one job. Its players get their runs in order, each for an owner of
// its own, and honest strangers get any more that it takes.
type match struct {
	nature  Nature
	layout  *pb.Layout
	steps   int
	bound   uint64 // if set, the job is an executable's, which exits after its steps
	players []Player
	order   uint64                   // decides which of the possible moves comes next
	watch   func(*testing.T, *Table) // may be nil
}

// layouts are the usual one, which makes these jobs one stretch, and tiny ones
// with fingerprints as they are and as if any could be forged.
var grains = []*pb.Layout{nil, {StretchStates: 2, FingerprintBytes: 8}, {StretchStates: 4}}

func (m match) spec() *pb.Spec {
	spec := Spec(m.nature, uint16(m.order), uint64(m.steps))
	if spec.Layout = m.layout; m.bound > 0 {
		return AsExecutable(spec, m.bound, uint64(m.steps))
	}
	return spec
}

// play plays a match to its end under the auditor's eye, and returns the job.
func (m match) play(t *testing.T) *ledgerpb.Job {
	broken := func(err error) { t.Fatalf("%+v: %v", m, err) }
	table, r := NewTable(broken), rand.New(rand.NewPCG(m.order, 0))
	if m.order%4 == 3 {
		table.StateBytes = 4 << 16 // which comes in two parts
	}
	if m.watch != nil {
		m.watch(t, table)
	}
	table.Do(Command(Stage("job", nil, m.spec())))
	table.Do(table.Grant(theJob, 0))
	waiting := m.players
	recruit := func(owner string) *ledgerpb.Command {
		name, p := fmt.Sprint("w", len(table.Workers())), honest
		if owner == "" {
			if owner = name; len(waiting) > 0 {
				p, waiting = waiting[0], waiting[1:]
			}
		}
		return table.Grant(theJob, table.Seat(owner, name, p))
	}
	for job := table.Job(theJob); job != nil; job = table.Job(theJob) {
		var moves []func() *ledgerpb.Command
		if need := table.Needs(job); need.Replay {
			moves = append(moves, func() *ledgerpb.Command { return recruit(game.Referee) })
		} else if need.Runs > 0 {
			moves = append(moves, func() *ledgerpb.Command { return recruit("") })
		}
		for _, a := range job.Attempts {
			if h := (ledger.Held{Attempt: a, Job: job}); a.State == ledger.Granted {
				moves = append(moves, func() *ledgerpb.Command { return table.Run(h) })
			} else if game.Awaited(a) {
				moves = append(moves, func() *ledgerpb.Command { return table.Answer(h) })
			}
		}
		if len(moves) == 0 {
			broken(fmt.Errorf("the job waits for nothing: %v", job))
		}
		table.Do(moves[r.IntN(len(moves))]())
	}
	job := ledger.ReadJob(table.Store, theJob)
	if err := table.Auditor.Close(table.Ledger, table.Store); err != nil {
		broken(err)
	}
	if err := everyoneNamed(table.Auditor, job); err != nil {
		broken(fmt.Errorf("%w in %v", err, job))
	}
	return job
}

// everyoneNamed checks what the promises leave open: that the job is not given
// up, and that no wrong root gets away without a verdict if it answers at all.
func everyoneNamed(au *Auditor, job *ledgerpb.Job) error {
	if job.Result.Outcome == pb.Outcome_OUTCOME_UNRESOLVED && job.Result.FailedStep == nil {
		return fmt.Errorf("it was given up")
	}
	for _, a := range job.Attempts {
		switch kind := au.Deed(a.Id).Kind; {
		case a.Silent && kind != Mute && kind != Flip:
			return fmt.Errorf("attempt %d was taken for silent", a.Id)
		case job.Result.Outcome == pb.Outcome_OUTCOME_BOTH_WRONG, a.State != ledger.Committed, a.Silent:
		case a.Verdict == 0 && !bytes.Equal(a.Root, job.Result.Root):
			return fmt.Errorf("attempt %d got away", a.Id)
		}
	}
	return nil
}

// playersOf returns a player of each kind at each step at which it can go wrong.
func playersOf(kinds []string, steps int, seed uint64) (players []Player) {
	for _, kind := range kinds {
		first, last := 0, steps
		switch kind {
		case Honest, Slow, Stall, BadOutput, Throw:
			last = 0
		case Lazy, Drift, Early, Unending:
			first = 1
		}
		for step := first; step <= last; step++ {
			players = append(players, Player{Kind: kind, Step: step, Seed: seed})
		}
	}
	return players
}

// eachLength runs f in parallel for each step count, layout and nature. sample
// says whether to play a match: always in a thorough run, else once in 2n.
func eachLength(t *testing.T, f func(t *testing.T, m match, sample func(n int) (order uint64, ok bool))) {
	for steps := mostSteps; steps >= 1; steps-- {
		natures := []Nature{Lasting, Forgetful, Failing}
		for part := range len(natures) * len(grains) {
			t.Run(fmt.Sprint(steps, " steps, part ", part), func(t *testing.T) {
				t.Parallel()
				r := rand.New(rand.NewPCG(uint64(steps), uint64(part)))
				nature := natures[part/len(grains)]
				all := thorough && (nature != Failing || steps%8 == 1) // every length would add minutes
				sample := func(n int) (uint64, bool) { return r.Uint64(), r.IntN(2*n) == 0 || all }
				f(t, match{nature: nature, layout: grains[part%len(grains)], steps: steps}, sample)
			})
		}
	}
}

func TestAnHonestWorkerBeatsEveryCheatAtEveryStep(t *testing.T) {
	eachLength(t, func(t *testing.T, m match, sample func(int) (uint64, bool)) {
		for _, p := range playersOf(Kinds, m.steps, 1) {
			for _, m.players = range [][]Player{{honest, p}, {p, honest}} {
				var ok bool
				if m.order, ok = sample(m.steps); !ok {
					continue
				}
				job := m.play(t)
				if !game.Agreed(job) || (job.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED) == (m.nature == Failing) {
					t.Fatalf("%+v: %v", m, job.Result)
				}
				// Only its fingerprint pins down what a worker cannot do again.
				pinned := m.layout == nil || m.layout.FingerprintBytes > 0
				flipped := p.Kind == Flip && (m.nature != Failing || uint64(p.Step) < job.Result.GetFailedStep())
				if p.Kind == Fail && m.nature != Failing && job.Attempts[0].Verdict+job.Attempts[1].Verdict == 0 {
					t.Fatalf("%+v: the false failure was not named", m)
				}
				if flipped && pinned && job.Attempts[0].Verdict+job.Attempts[1].Verdict == 0 {
					t.Fatalf("%+v: the flip was not named", m)
				}
			}
		}
	})
}

func TestThePromisesHoldBetweenAnyTwoCheats(t *testing.T) {
	long.Test(t)
	eachLength(t, func(t *testing.T, m match, sample func(int) (uint64, bool)) {
		lefts, rights := playersOf(Kinds, m.steps, 1), playersOf(Kinds, m.steps, 2)
		for i, left := range lefts {
			// The order of moves is drawn, so each pair need meet only one way round.
			for _, right := range append(rights[i:len(rights):len(rights)], left) {
				var ok bool
				if m.order, ok = sample(len(lefts) * len(lefts) / 60); ok {
					m.players = []Player{left, right}
					m.play(t)
				}
			}
		}
	})
}

func TestAccomplicesCannotOutvoteAnHonestWorker(t *testing.T) {
	long.Test(t)
	eachLength(t, func(t *testing.T, m match, sample func(int) (uint64, bool)) {
		for step := 0; step <= m.steps; step++ {
			mute, liar := Player{Kind: Mute, Step: step}, Player{Kind: Lie, Step: step}
			thrower := Player{Kind: Throw}
			for _, m.players = range [][]Player{
				{honest, mute, liar, liar}, {mute, honest, mute, mute}, {honest, liar, liar, liar},
				{honest, thrower, liar, liar}, {thrower, liar, honest, liar, liar}, {honest, liar, thrower, liar, liar},
			} {
				var ok bool
				if m.order, ok = sample(m.steps); !ok {
					continue
				}
				root, _ := Replay(m.spec())
				if job := m.play(t); !bytes.Equal(job.Result.Root, root) {
					t.Fatalf("%+v: %v", m, job.Result)
				}
			}
		}
	})
}

func TestAccomplicesCannotOutvoteAnHonestWorkerInALongJob(t *testing.T) {
	const steps = 3000
	for order := range uint64(40) {
		mute, liar := Player{Kind: Mute, Step: steps / 2}, Player{Kind: Lie, Step: steps / 2}
		lineups := [][]Player{{honest, mute, liar, liar}, {honest, liar, liar, liar}, {honest, liar, {Kind: Throw}, liar, liar}}
		m := match{steps: steps, players: lineups[order%3], order: order}
		if job := m.play(t); job.Result.Outcome != pb.Outcome_OUTCOME_ACCEPTED {
			t.Fatalf("%+v: %v", m, job.Result)
		}
	}
}
