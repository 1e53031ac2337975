package referee

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// In these tests fingerprints have no bytes, so every state has the same one.
// That is the worst that any weakness of the fingerprint could come to.

// A rival is a side, and the verdict that it deserves.
type rival struct {
	*side
	plan     string
	deserves string
	step     uint64
}

// rivals returns the honest side first, and then every cheat at every step.
func rivals(t *testing.T, job trace.Job) []rival {
	all := []rival{{side: commit(honest, job), plan: "honest", deserves: "none", step: job.Task.Spec.Steps + 1}}
	for s := range job.Task.Spec.Steps + 1 {
		for _, kind := range []string{"lie", "lazy", "flip"} {
			plan, first := fmt.Sprintf("%s:step=%d,seed=%d%d", kind, s, s, len(kind)), s
			if kind == "lazy" {
				first = max(s, 1)
			}
			all = append(all, rival{commit(misbehaving("%s", plan), job), plan, fmt.Sprintf("wrong-step at %d", first), first})
		}
	}
	// The step at which an order first shows is found with real fingerprints.
	plain := jobOf(string(job.Input), job.Task.Spec.Steps)
	if r := play(t, commit(honest, plain), commit(misbehaving("reorder"), plain)).rulings[1]; r != nil {
		all = append(all, rival{commit(misbehaving("reorder"), job), "reorder", verdict(r), r.Step})
	}
	return all
}

func (r rival) flipped() bool { return r.plan[:4] == "flip" }

func TestForgedFingerprintsMisleadNoRuling(t *testing.T) {
	long.Test(t)
	fallbacks := 0
	for steps := uint64(1); steps <= 33; steps++ {
		for _, stretchStates := range []uint32{2, 5, 16} {
			all := rivals(t, laidOut(oceanJob(3, steps), stretchStates, 0))
			truth := all[0]
			for i, left := range all {
				// Every cheat meets the honest side, and on short runs every other cheat.
				if i > 0 && steps > 5 && !thorough() {
					break
				}
				for _, right := range all[i+1:] {
					// A lie that leaves the root as it was has been forgotten by the model, and harms nobody.
					if bytes.Equal(left.root, right.root) || bytes.Equal(right.root, truth.root) || i > 0 && bytes.Equal(left.root, truth.root) {
						continue
					}
					d := play(t, left.side, right.side)
					checkDeserts(t, d, left, right)
					if d.last[0].Ask.Question.Final {
						fallbacks++
					}
				}
			}
		}
	}
	if fallbacks < 1000 {
		t.Errorf("only %d disputes needed the digests", fallbacks)
	}
}

// checkDeserts fails unless whoever went wrong first is named at that step, and
// nobody else. The stretch that holds a flip is the exception, since nothing
// records where in it the flip was: a dispute there may end without a verdict,
// or name a later step of it whose sum the flip spoiled.
func checkDeserts(t *testing.T, d *dispute, left, right rival) {
	t.Helper()
	g, _ := trace.LayoutOf(left.job.Task.Spec)
	contested := g.Stretch(min(left.step, right.step))
	blurs := func(r rival) bool { return r.flipped() && r.step <= contested.Last }
	for i, r := range []rival{left, right} {
		got := d.rulings[i]
		var just bool
		switch {
		case blurs(r):
			just = got == nil || got.Kind == wrongStep && r.step <= got.Step && got.Step <= contested.Last
		case blurs(left) || blurs(right):
			just = got == nil || verdict(got) == r.deserves
		case r.step == min(left.step, right.step):
			just = verdict(got) == r.deserves
		default:
			just = got == nil
		}
		if !just {
			t.Fatalf("%v: %s against %s: unjust to the %s\n%s", r.job.Task.Spec, left.plan, right.plan, r.plan, &d.transcript)
		}
	}
}

func TestTheLongestDisputeOfTheNightTakesSixRounds(t *testing.T) {
	job := laidOut(oceanJob(2, 200_000), 447, 0)
	if g, _ := trace.LayoutOf(oceanJob(16, 200_000).Task.Spec); g.Stretch(1000).Len() != 447 {
		t.Fatalf("a stretch of the night is %v", g.Stretch(1000))
	}
	truth, most := commit(honest, job), 0
	for seed := range 6 {
		s := 1 + seed*39_999
		if liar := commit(misbehaving("lie:step=%d,seed=%d", s, seed), job); !bytes.Equal(liar.root, truth.root) {
			most = max(most, expect(t, truth, liar, "none, wrong-step at %d", s).rounds)
		}
	}
	if most != 6 {
		t.Errorf("the longest took %d rounds", most)
	}
}

// sumless is the ocean without its declared sums, which would otherwise give a
// lie away almost as a fingerprint does.
type sumless struct{ program.Program }
type sumlessInstance struct{ program.Instance }

func (p sumless) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return sumlessInstance{m}, err
}

func (sumlessInstance) Sums() []byte                    { return nil }
func (m sumlessInstance) StepWith([]byte) (bool, error) { return true, m.Step() }

func TestALieIsNamedEvenIfMarksAreEmpty(t *testing.T) {
	p, job := sumless{model}, laidOut(oceanJob(3, 33), 8, 0)
	truth := commit(trace.Honest(p), job)
	for s := range uint64(34) {
		liar := commit(must(cheat.Parse(fmt.Sprintf("lie:step=%d", s))).Prover(p, func(cheat.Misdeed) {}, nil), job)
		if d := playWith(t, p, truth, liar); d.String() != fmt.Sprintf("none, wrong-step at %d", s) {
			t.Fatalf("a lie at %d:\n%s", s, &d.transcript)
		}
	}
}

// A weasel has a wrong trace, and says whatever might get it off: each part of
// each answer is its own, the honest side's, missing or made up.
type weasel struct {
	trace.Prover
	truth  *side
	random *rand.Rand
}

func (w weasel) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	answer, states, err := w.Prover.Reply(ctx, job, ask, traceFile)
	if err != nil || answer.Unavailable {
		return answer, states, err
	}
	truthful := w.truth.answer(ask.Question).Answer
	var own, theirs pb.Statement
	must(0, proto.Unmarshal(answer.Statement, &own))
	must(0, proto.Unmarshal(truthful.Statement, &theirs))
	switch w.random.IntN(5) {
	case 0:
		copy(own.Digests, theirs.Digests[:w.random.IntN(len(theirs.Digests)+1)])
	case 1:
		own.Digests = nil
	case 2:
		if len(own.Digests) > 0 {
			own.Digests[w.random.IntN(len(own.Digests))][0] ^= 1
		}
	}
	if len(states) > 0 {
		switch w.random.IntN(3) {
		case 0:
			states[0] = truthful.States[0].Inline
		case 1:
			states[0][40] ^= 1
		}
		answer.States[0] = content.Of(states[0])
	}
	answer.Statement = must(proto.Marshal(&own))
	return answer, states, nil
}

func TestNoStoryOfACheatsTouchesTheHonestSide(t *testing.T) {
	long.Test(t)
	job, random := laidOut(oceanJob(3, 33), 8, 0), rand.New(rand.NewPCG(3, 4))
	truth, endings := commit(honest, job), map[pb.VerdictKind]int{}
	for range 3000 {
		liar := commit(misbehaving("lie:seed=%d", random.Uint32()), job)
		if bytes.Equal(liar.root, truth.root) {
			continue
		}
		liar.prover = weasel{liar.prover, truth, random}
		d := play(t, truth, liar)
		if d.rulings[0] != nil || examine(d.last[0]).Unavailable {
			t.Fatalf("the honest side came to harm:\n%s", &d.transcript)
		}
		endings[d.rulings[1].GetKind()]++
	}
	// It can end a dispute without a verdict, but silence could do that too.
	if endings[wrongStep] == 0 || endings[badProof] == 0 || endings[0] == 0 {
		t.Errorf("the cheat's stories ended in only these ways: %v", endings)
	}
}

func TestNoForgedFingerprintGetsAWrongOutputDelivered(t *testing.T) {
	job := laidOut(oceanJob(3, 33), 4, 0)
	all := rivals(t, job)
	_, want := deliver(t, all[0].side, false, 0)
	for _, r := range all[1:] {
		// An output is accepted only under a root that an honest side shares.
		r.root = all[0].root
		if _, output := deliver(t, r.side, false, 0); output != nil && !bytes.Equal(output, want) {
			t.Errorf("%s delivered another output", r.plan)
		}
	}
	c := all[0].answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))
	forged := bytes.Clone(c.Answer.States[0].Inline)
	forged[50] ^= 1
	c.Answer.States[0] = content.Of(forged)
	if f := examine(c); f.Ruling.GetKind() != badProof {
		t.Errorf("a forged state gave %v", f)
	}
}
