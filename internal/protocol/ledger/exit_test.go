package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A player that never exits has to reach the bound, so it plays only where that is near.
const nearBound = 300

// eachExit runs f in parallel for executables of many lengths, with bounds from too low to the highest.
// It gives f the players of a seed, some of whom mean to misbehave after the exit.
func eachExit(t *testing.T, f func(t *testing.T, m match, players func(seed uint64) []Player, r *rand.Rand)) {
	for _, steps := range []int{1, 2, 7, 8, 9, 16, 31, 32, 70} {
		t.Run(fmt.Sprint(steps, " steps"), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(uint64(steps), 0))
			for _, bound := range []uint64{uint64(steps/2 + 1), uint64(steps), nearBound, trace.DefaultBound, 1 << 40} {
				players := func(seed uint64) []Player {
					return slices.DeleteFunc(playersOf(ExecutableKinds, steps+1, seed), func(p Player) bool { return p.Kind == Unending && bound > nearBound })
				}
				for _, layout := range grains {
					for _, nature := range []Nature{Lasting, Forgetful, Failing} {
						f(t, match{nature: nature, layout: layout, steps: steps, bound: bound}, players, r)
					}
				}
			}
		})
	}
}

// matchesEach is how many line-ups each job of eachExit gets.
func matchesEach() int {
	if thorough {
		return 40
	}
	return 3
}

// The auditor holds each verdict to the step that its cheat confessed, and each dispute to the real length.
func TestAnHonestWorkerBeatsEveryLieAboutAnExecutablesRun(t *testing.T) {
	long.Test(t)
	eachExit(t, func(t *testing.T, m match, players func(uint64) []Player, r *rand.Rand) {
		cheats := players(1)
		root, _ := Replay(m.spec())
		for range matchesEach() {
			// Lies about the end are the point, so half are told in the last step.
			cheat := cheats[r.IntN(len(cheats))]
			if r.IntN(2) == 0 {
				cheat.Step = m.steps
			}
			m.players = []Player{honest, cheat}
			r.Shuffle(2, func(i, j int) { m.players[i], m.players[j] = m.players[j], m.players[i] })
			m.order = r.Uint64() << 16 // the low bits are the job's seed
			job := m.play(t)
			finishes := m.nature != Failing && m.bound >= uint64(m.steps)
			if !slices.Equal(job.Result.Root, root) || finishes != (job.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED) {
				t.Fatalf("%+v: %v", m, job.Result)
			}
			if want := min(uint64(m.steps), m.bound); job.Result.Steps != want {
				t.Fatalf("%+v: it took %d steps, and its result says %d", m, want, job.Result.Steps)
			}
		}
	})
}

func TestThePromisesHoldBetweenAnyTwoCheatsOfAnExecutable(t *testing.T) {
	long.Test(t)
	eachExit(t, func(t *testing.T, m match, players func(uint64) []Player, r *rand.Rand) {
		lefts, rights := players(1), players(2)
		for range matchesEach() {
			left := lefts[r.IntN(len(lefts))]
			m.players, m.order = []Player{left, rights[r.IntN(len(rights))]}, r.Uint64()
			if r.IntN(4) == 0 {
				m.players = []Player{honest, left, left, left}
			}
			m.play(t)
		}
	})
}

func TestTwoCheatsThatRepeatOneStateAreNamedWhereTheyPart(t *testing.T) {
	const steps = 20
	for step := 1; step <= steps; step++ {
		m := match{steps: steps, bound: nearBound, players: []Player{{Kind: Lazy, Step: step}, {Kind: Unending, Step: step}}}
		if job := m.play(t); job.Result.Outcome != pb.Outcome_OUTCOME_BOTH_WRONG {
			t.Errorf("at step %d: %v", step, job.Result)
		}
	}
}

func TestASampleFallsOnTheRunAndNotOnItsPadding(t *testing.T) {
	const steps = 70
	samples := 0
	for order := range uint64(5) {
		m := match{steps: steps, bound: 1 << 40, order: order, watch: func(t *testing.T, table *Table) {
			table.Applied = func(ledger.Entry, ledger.Changes) {
				job := table.Job(theJob)
				if job == nil {
					return
				}
				job.Sampled = true
				for _, a := range job.Attempts {
					if a.Purpose == ledgerpb.Purpose_PURPOSE_DELIVERY {
						if samples++; a.Question.Reruns[0].FirstState > steps {
							t.Errorf("the sample is %v", a.Question.Reruns)
						}
					}
				}
			}
		}}
		m.play(t)
	}
	if samples == 0 {
		t.Error("no delivery was sampled")
	}
}
