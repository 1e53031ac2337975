package referee

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func inOrder(terms []float32) (sum float32) {
	for _, term := range terms {
		sum += term
	}
	return sum
}

func pairwise(terms []float32) float32 {
	if half := len(terms) / 2; half > 0 {
		return pairwise(terms[:half]) + pairwise(terms[half:])
	}
	return terms[0]
}

// blocked adds as two vector lanes would.
func blocked(terms []float32) float32 {
	var lanes [2]float32
	for i, term := range terms {
		lanes[i%len(lanes)] += term
	}
	return inOrder(lanes[:])
}

// shuffled returns an order that never repeats, as racing threads give.
func shuffled() func([]float32) float32 {
	random := rand.New(rand.NewPCG(1, 2))
	return func(terms []float32) float32 {
		random.Shuffle(len(terms), func(i, j int) { terms[i], terms[j] = terms[j], terms[i] })
		return inOrder(terms)
	}
}

// grids gives each size enough steps for every order to show.
var grids = []struct {
	n     int
	steps uint64
}{{2, 300}, {3, 100}, {16, 100}, {64, 20}, {256, 4}, {1024, 2}}

func TestOtherOrdersOfSummationAreDrift(t *testing.T) {
	long.Test(t)
	for _, grid := range grids {
		job := oceanJob(grid.n, grid.steps)
		truth := commit(honest, job)
		for name, sum := range map[string]func([]float32) float32{"pairwise": pairwise, "blocked": blocked, "shuffled": shuffled()} {
			d := play(t, truth, commit(trace.Honest(cheat.Reordered(model, sum)), job))
			if d.rulings[0] != nil || d.rulings[1].GetKind() != drift || d.rulings[1].Evidence != nil {
				t.Errorf("%s on %d x %[2]d:\n%s", name, grid.n, &d.transcript)
			}
		}
	}
}

func TestTheLowestBitOfAFieldIsAFault(t *testing.T) {
	for _, grid := range grids {
		job := oceanJob(grid.n, grid.steps)
		truth := commit(honest, job)
		for field := range 3 {
			s := 1 + (grid.steps-1)*uint64(field)/2
			lastCell := 32 + 4*((field+1)*grid.n*grid.n-1)
			expect(t, truth, commit(suffering(model, s, func(m program.Instance) { m.Memory()[lastCell] ^= 1 }), job), "none, wrong-step at %d", s)
		}
	}
}

func TestAFlipCannotHideInADriftOfTheSameStep(t *testing.T) {
	job := oceanJob(16, 50)
	truth, drifter := commit(honest, job), cheat.Reordered(model, pairwise)
	s := play(t, truth, commit(trace.Honest(drifter), job)).rulings[1].Step
	expect(t, truth, commit(suffering(drifter, s, func(m program.Instance) { m.Memory()[100] ^= 1 }), job), "none, wrong-step at %d", s)
}

// nudged returns a prover that is off by so many last places in the sum of step s.
func nudged(s uint64, places uint32) trace.Prover {
	var before []byte
	return trace.Honest(tampered{model, func(step uint64, m program.Instance) {
		if step == s {
			sums := binary.LittleEndian.AppendUint32(nil, binary.LittleEndian.Uint32(m.Sums())+places)
			copy(m.Memory(), before)
			m.StepWith(sums)
		}
		before = append(before[:0], m.Memory()...)
	}})
}

func TestASumIsDriftOnlyWithinTheBoundAndIfItExplainsTheState(t *testing.T) {
	job := oceanJob(16, 50)
	truth := commit(honest, job)
	expect(t, truth, commit(nudged(20, 1), job), "none, drift at 20")
	expect(t, commit(nudged(20, 50), job), commit(nudged(20, 1), job), "drift at 20, drift at 20")
	expect(t, commit(nudged(20, 160), job), commit(nudged(20, 1), job), "wrong-step at 20, drift at 20")
	expect(t, truth, commit(suffering(model, 20, func(m program.Instance) { m.Sums()[0] ^= 1 }), job), "none, wrong-step at 20")
}

func TestADrifterRebuildsStatesThatItCannotRepeat(t *testing.T) {
	job := oceanJob(8, 3000)
	drifter := commit(trace.Honest(cheat.Reordered(model, shuffled())), job)
	for draw := range uint64(20) {
		if f := examine(drifter.answer(SpotCheck(job.Task.Spec, 1, draw))); f.Unavailable || f.FailedCheck != nil || f.Ruling != nil || f.Output != nil {
			t.Fatalf("draw %d: %v", draw, f)
		}
	}
}

func TestASpotCheckFindsGarbageBehindADrift(t *testing.T) {
	job := oceanJob(8, 3000)
	garbage := tampered{cheat.Reordered(model, pairwise), func(s uint64, m program.Instance) {
		if s > 5 {
			m.Memory()[200] ^= 1
		}
	}}
	s := commit(trace.Honest(garbage), job)
	failed := 0
	for draw := range uint64(20) {
		f := examine(s.answer(SpotCheck(job.Task.Spec, 5, draw)))
		if f.FailedCheck != nil {
			failed++
		} else if !f.Unavailable || f.Ruling != nil {
			t.Fatalf("draw %d: %v", draw, f)
		}
	}
	if failed == 0 {
		t.Error("no check failed")
	}
	if q := SpotCheck(job.Task.Spec, 3000, 0); q != nil {
		t.Errorf("nothing follows the last step, but it asks %v", q)
	}
}

func TestASpotCheckHoldsSumsToTheBound(t *testing.T) {
	job := laidOut(oceanJob(16, 50), 65, 4) // one stretch, so that every draw finds the step
	for places, fails := range map[uint32]bool{1: false, 160: true} {
		if f := examine(commit(nudged(20, places), job).answer(SpotCheck(job.Task.Spec, 5, 0))); (f.FailedCheck != nil) != fails {
			t.Errorf("a sum that is off by %d places gave %v", places, f)
		}
	}
}

func TestAFlipInTheRefereeFailsNoDelivery(t *testing.T) {
	job, flipped := oceanJob(4, 500), false
	unlucky := tampered{model, func(_ uint64, m program.Instance) {
		if !flipped {
			flipped, m.Memory()[50] = true, m.Memory()[50]^1
		}
	}}
	if f := examineWith(unlucky, commit(honest, job).answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))); f.Output == nil {
		t.Error(f)
	}
}

func deliver(t *testing.T, s *side, sample bool, draw uint64) (*pb.Finding, []byte) {
	f, output, err := Examine(t.Context(), model, s.answer(Delivery(s.job.Task.Spec, s.job.Task.Spec.Steps, sample, draw)))
	if err != nil {
		t.Fatal(err)
	}
	return f, output
}

func TestDeliveryGivesTheTrueOutput(t *testing.T) {
	m := must(model.Start(program.Job{Input: oceanJob(2, 0).Input}))
	for steps := uint64(1); steps < 1400; steps++ {
		m.Step()
		if steps > 140 && !slices.Contains([]uint64{0, 1, 62, 63, 64}, steps%65) {
			continue
		}
		s := commit(honest, oceanJob(2, steps))
		if f, output := deliver(t, s, steps%2 == 0, steps); !bytes.Equal(output, m.Memory()) || !bytes.Equal(f.Output.GetInline(), output) {
			t.Fatalf("%d steps: %v", steps, f)
		}
	}
}

func TestADeliveryCostsTheRefereeASmallShareOfTheRun(t *testing.T) {
	for _, steps := range []uint64{100, 200, 1000, 5000} {
		taken := uint64(0)
		for _, p := range []program.Program{withoutSums{model}, model} {
			most := 3 * steps / 100
			if _, none := p.(withoutSums); !none && steps < 600 {
				most += uint64(math.Sqrt(float64(steps))) // its second stretch
			}
			taken = 0
			counting := tampered{p, func(uint64, program.Instance) { taken++ }}
			s := commit(trace.Honest(p), oceanJob(2, steps))
			if f := examineWith(counting, s.answer(Delivery(s.job.Task.Spec, s.job.Task.Spec.Steps, false, 0))); f.Output == nil || taken > most {
				t.Errorf("the referee took %d of %d steps, and found %v", taken, steps, f)
			}
		}
	}
}

// withoutSums is a program that declares none.
type withoutSums struct{ program.Program }

type noSums struct{ program.Instance }

func (noSums) Sums() []byte { return nil }

func (m noSums) StepWith([]byte) (bool, error) { return true, m.Step() }

func (p withoutSums) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return noSums{m}, err
}

// With these seeds, the other order gives the same sum in the first and the last step of 149.
func TestADeliveryOfAShortRunRefusesASteadyDrift(t *testing.T) {
	for _, seed := range []int{11, 47, 131, 200, 323, 585, 734, 849, 871} {
		job := jobOf(fmt.Sprintf("nx=16 ny=16 seed=%d wind=100", seed), 149)
		for draw := range uint64(4) {
			if f, _ := deliver(t, commit(misbehaving("reorder"), job), draw > 0, draw-1); f.FailedCheck == nil {
				t.Errorf("seed %d passes", seed)
			}
		}
	}
}

func TestDeliveryRefusesWhatTwoDriftersWouldAgreeOn(t *testing.T) {
	job := oceanJob(16, 5000)
	for name, p := range map[string]trace.Prover{
		"drift throughout": misbehaving("reorder"), "drift at step 64": nudged(64, 1), "drift 63 steps from the end": nudged(4937, 1),
		"a wrong start": misbehaving("lie:step=0"), "a lie in the last step": misbehaving("lie:step=5000"), "laziness": misbehaving("lazy:step=2000"),
	} {
		if f, output := deliver(t, commit(p, job), false, 0); f.FailedCheck == nil || f.Output != nil || output != nil || f.Ruling != nil {
			t.Errorf("%s: %v", name, f)
		}
	}
}

func TestASampledDeliveryCanReachAnyStep(t *testing.T) {
	job := oceanJob(3, 2000)
	for s := uint64(2); s <= 2000; s += 63 {
		drifter, caught := commit(nudged(s, 1), job), false
		for draw := uint64(0); draw < 32 && !caught; draw++ {
			f, _ := deliver(t, drifter, true, draw)
			caught = f.FailedCheck != nil
		}
		if !caught {
			t.Errorf("no draw checks step %d", s)
		}
	}
}

func TestADamagedOutputIsABadProof(t *testing.T) {
	if f, output := deliver(t, commit(misbehaving("badoutput"), oceanJob(4, 5000)), false, 0); f.Ruling.GetKind() != badProof || output != nil {
		t.Error(f)
	}
}

// Only the referee's share is reported: signatures, examining and comparing.
func Benchmark200DriftDisputes(b *testing.B) {
	var sides [][2]*side
	for seed := range 4 {
		job := jobOf(fmt.Sprintf("nx=16 ny=16 seed=%d wind=100", seed), 200_000)
		sides = append(sides, [2]*side{commit(honest, job), commit(misbehaving("reorder"), job)})
	}
	var spent time.Duration
	for b.Loop() {
		for i := range 200 {
			pair := sides[i%len(sides)]
			d := play(b, pair[0], pair[1])
			c := pair[1].answer(SpotCheck(pair[1].job.Task.Spec, d.rulings[1].Step, uint64(i)))
			trace.SignAnswer(testKey, c.Job.Task, c.Ask, c.Answer)
			began := time.Now()
			for range 2*d.rounds + 1 {
				trace.AnswerSigned(testPublicKey, c.Job.Task, c.Ask, c.Answer)
			}
			examine(c)
			spent += d.refereeing + time.Since(began)
		}
	}
	b.ReportMetric(spent.Seconds()/float64(b.N), "referee-s")
}
