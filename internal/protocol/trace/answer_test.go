package trace

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func question(kind pb.QuestionKind, first, last uint64, reruns ...Span) *pb.Question {
	q := &pb.Question{Kind: kind, FirstState: first, LastState: last}
	for _, r := range reruns {
		q.Reruns = append(q.Reruns, &pb.Rerun{FirstState: r.First, LastState: r.Last})
	}
	return q
}

const (
	split     = pb.QuestionKind_QUESTION_KIND_SPLIT
	marks     = pb.QuestionKind_QUESTION_KIND_MARKS
	digests   = pb.QuestionKind_QUESTION_KIND_DIGESTS
	step      = pb.QuestionKind_QUESTION_KIND_STEP
	delivery  = pb.QuestionKind_QUESTION_KIND_DELIVERY
	spotCheck = pb.QuestionKind_QUESTION_KIND_SPOT_CHECK
)

// everyQuestion returns all that a referee can ask, but for sampled deliveries.
func everyQuestion(job Job) []*pb.Question {
	g := layoutOf(job)
	questions := []*pb.Question{question(delivery, 0, g.steps, g.Ending())}
	for queue := []Span{{0, g.steps}}; len(queue) > 0; queue = queue[1:] {
		subtree := queue[0]
		if subtree != g.Stretch(subtree.First) {
			questions, queue = append(questions, question(split, subtree.First, subtree.Last)), append(queue, g.Parts(subtree)...)
			continue
		}
		questions = append(questions,
			question(marks, subtree.First, subtree.Last), question(digests, subtree.First, subtree.Last), question(spotCheck, subtree.First, subtree.Last, subtree))
		for s := subtree.First; s <= subtree.Last; s++ {
			questions = append(questions, question(step, s, s))
		}
	}
	return questions
}

// checkTruth fails unless the answer fits its root and says only what is true.
func checkTruth(t *testing.T, job Job, truth [][]byte, ask *pb.Ask, answer *pb.Answer, states [][]byte) {
	t.Helper()
	d, err := Check(job.Task.Spec, ask, answer, states)
	if err != nil {
		t.Fatalf("%v, %v: %v", job.Task.Spec, ask.Question, err)
	}
	for s, state := range d.States {
		if !bytes.Equal(state, truth[s]) {
			t.Fatalf("%v, %v: state %d is wrong", job.Task.Spec, ask.Question, s)
		}
	}
	for s, digest := range d.Digests {
		if digest != sha256.Sum256(truth[s]) {
			t.Fatalf("%v, %v: digest %d is wrong", job.Task.Spec, ask.Question, s)
		}
	}
}

func TestEveryQuestionIsAnsweredWithTheTruth(t *testing.T) {
	jobs := []Job{oceanJob(2, 64), oceanJob(2, 65), oceanJob(2, 200), laidOut(2100, 2, 8)}
	for steps := range uint64(70) {
		jobs = append(jobs, laidOut(steps, 2, 4), laidOut(steps, 5, 0))
	}
	for _, job := range jobs {
		r := newRun(t, job)
		truth, _ := allStates(t, job)
		for _, q := range everyQuestion(job) {
			ask, answer, states := r.reply(t, q)
			checkTruth(t, job, truth, ask, answer, states)
		}
	}
}

func TestAnyChangeToAProofIsABadProof(t *testing.T) {
	for _, steps := range []uint64{1, 2, 5, 13, 110} {
		r := newRun(t, laidOut(steps, 3, 4))
		for _, q := range everyQuestion(r.job) {
			ask, answer, states := r.reply(t, q)
			var statement pb.Statement
			if err := proto.Unmarshal(answer.Statement, &statement); err != nil {
				t.Fatal(err)
			}
			refuse := func(what string, statement *pb.Statement, states [][]byte) {
				changed := new(pb.Answer)
				changed.Statement, _ = proto.Marshal(statement)
				for _, state := range states {
					changed.States = append(changed.States, content.Of(state))
				}
				if _, err := Check(r.job.Task.Spec, ask, changed, states); !errors.Is(err, ErrBadProof) {
					t.Fatalf("%d steps, %v, %s: %v", steps, q, what, err)
				}
			}

			committed := append(append([][]byte{statement.Marks}, statement.Hashes...), states...)
			for _, leaf := range statement.Leaves {
				committed = append(committed, leaf.MarksDigest, leaf.LastDigest)
			}
			if q.Kind == digests {
				committed = append(committed, statement.Digests[len(statement.Digests)-1])
			}
			for _, part := range committed {
				if len(part) > 0 {
					part[len(part)-1] ^= 1
					refuse("a flipped bit", &statement, states)
					part[len(part)-1] ^= 1
				}
			}
			refuse("no statement", &pb.Statement{}, states)
			refuse("a spare state", &statement, append(states, make([]byte, 80)))
			hash := make([]byte, sha256.Size)
			for _, spare := range []*pb.Statement{{Hashes: [][]byte{hash}}, {Leaves: []*pb.Leaf{{}}}, {Digests: [][]byte{hash}}} {
				longer := proto.CloneOf(&statement)
				proto.Merge(longer, spare)
				refuse("something spare", longer, states)
			}
		}
	}
}

// With no fingerprints to warn it, only the digests stand between a worker's
// bad disk and its signature on a wrong state.
func TestADamagedTraceFileNeverMakesAWorkerSayAnythingFalse(t *testing.T) {
	long.Test(t)
	for _, fingerprintBytes := range []uint32{4, 0} {
		r := newRun(t, laidOut(13, 4, fingerprintBytes))
		truth, _ := allStates(t, r.job)
		intact, unavailable := r.traceFile.data, 0
		for i := range intact {
			flipped := bytes.Clone(intact)
			flipped[i] ^= 1 << (i % 8)
			for _, r.traceFile.data = range [][]byte{flipped, intact[:i]} {
				for _, q := range everyQuestion(r.job) {
					if ask, answer, states := r.reply(t, q); answer.Unavailable {
						unavailable++
					} else {
						checkTruth(t, r.job, truth, ask, answer, states)
					}
				}
			}
		}
		if unavailable == 0 {
			t.Error("no damage was noticed")
		}
	}
}

// The model forgets some flips, so a replay from a damaged checkpoint can end on
// the right digest by way of wrong states.
func TestAWorkerNoticesDamageThatItsReplayWouldForget(t *testing.T) {
	r := newRun(t, laidOut(1100, 512, 0))
	checkpoint := r.traceFile.data[newFileLayout(layoutOf(r.job), 4).checkpointAt(0):][:80]
	for bit := range 8 * len(checkpoint) {
		checkpoint[bit/8] ^= 1 << (bit % 8)
		if _, answer, _ := r.reply(t, question(step, 514, 514)); !answer.Unavailable {
			t.Fatalf("it answered from a checkpoint with bit %d flipped", bit)
		}
		checkpoint[bit/8] ^= 1 << (bit % 8)
	}
}

// shaky is the ocean on a machine that runs well, and replays badly.
type shaky struct{ ocean.Program }
type shakyInstance struct{ program.Instance }

func (p shaky) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return shakyInstance{m}, err
}

func (m shakyInstance) StepWith(sums []byte) (bool, error) {
	m.Memory()[34] ^= 1
	return m.Instance.StepWith(sums)
}

func TestAWorkerDoesNotSignStatesFromAReplayThatWentAstray(t *testing.T) {
	for _, fingerprintBytes := range []uint32{4, 0} {
		r := newRun(t, laidOut(30, 10, fingerprintBytes))
		ask := &pb.Ask{Root: r.root, Question: question(step, 15, 15)}
		if answer, _, err := Honest(shaky{}).Reply(t.Context(), r.job, ask, r.traceFile); err != nil || !answer.Unavailable {
			t.Errorf("with fingerprints of %d bytes it answered: %v", fingerprintBytes, err)
		}
	}
}

// Without an excuse, a program that does this on every machine would go from worker to worker.
func TestAWorkerThatCannotRebuildAStateSaysSo(t *testing.T) {
	r := newRun(t, laidOut(1000, 10, 4))
	g := layoutOf(r.job)
	for _, q := range []*pb.Question{question(step, 505, 505), question(delivery, 0, g.steps, g.Stretch(25), g.Ending())} {
		answer, _, _ := Honest(shaky{}).Reply(t.Context(), r.job, &pb.Ask{Root: r.root, Question: q}, r.traceFile)
		if !answer.Unavailable || !strings.Contains(answer.Excuse, "a static or a SAVE") {
			t.Errorf("to %v it answers %.99v", q, answer)
		}
	}
}

func TestAWorkerThatRanAgainDoesNotAnswerForItsOldRoot(t *testing.T) {
	r := newRun(t, laidOut(20, 4, 4))
	r.root = newRun(t, oceanJob(3, 20)).root
	for _, q := range everyQuestion(r.job) {
		if _, answer, _ := r.reply(t, q); !answer.Unavailable {
			t.Errorf("it answered %v", q)
		}
	}
}

func TestHostileQuestionsGetNoAnswerAndProveNothing(t *testing.T) {
	const most = math.MaxUint64
	r := newRun(t, laidOut(999, 10, 4))
	end := Span{990, 999}
	for _, q := range []*pb.Question{
		nil, {}, question(99, 0, 999),
		question(split, 0, most), question(split, 10, 29), question(split, 0, 9), question(split, 1, 999), question(split, 30, 0),
		question(marks, 0, 8), question(marks, 0, 19), question(digests, 0, 999), question(digests, 1000, 1009),
		question(step, 1000, 1000), question(step, 0, 1), question(step, most, most),
		question(delivery, 0, 999), question(delivery, 0, 999, Span{0, 9}), question(delivery, 0, 999, Span{0, 999}),
		question(delivery, 0, 999, Span{0, most}, end), question(delivery, 0, 999, Span{19, 10}, end), question(delivery, 0, 999, end, end),
		question(delivery, 0, 999, Span{1, 9}, end), question(delivery, 0, 999, Span{0, 29}, end),
		question(delivery, 0, 999, Span{0, 9}, Span{10, 19}, Span{20, 29}, end),
		question(spotCheck, 0, 19, Span{0, 19}), question(split, 999, 0), question(delivery, 0, 999, Span{1000, 999}, end),
		question(spotCheck, 0, 9), question(spotCheck, 0, 9, end), question(spotCheck, 990, 999, Span{0, 9}, end),
	} {
		ask, answer, _ := r.reply(t, q)
		if _, err := Check(r.job.Task.Spec, ask, &pb.Answer{}, nil); !answer.Unavailable || !errors.Is(err, ErrBadQuestion) {
			t.Errorf("%v: answered %v, and checking gave %v", q, !answer.Unavailable, err)
		}
	}
}
