package trace

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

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
	step      = pb.QuestionKind_QUESTION_KIND_STEP
	delivery  = pb.QuestionKind_QUESTION_KIND_DELIVERY
	spotCheck = pb.QuestionKind_QUESTION_KIND_SPOT_CHECK
)

// everyQuestion returns all that a dispute can ask, and a delivery.
func everyQuestion(spec *pb.Spec) []*pb.Question {
	questions := []*pb.Question{question(delivery, 0, spec.Steps, Ending(spec))}
	for queue := []Span{{0, spec.Steps}}; len(queue) > 0; queue = queue[1:] {
		kind := split
		if queue[0].Len() == 1 {
			kind = step
		}
		questions = append(questions, question(kind, queue[0].First, queue[0].Last))
		queue = append(queue, Parts(queue[0])...)
	}
	return questions
}

func TestEveryQuestionIsAnsweredWithTheTrueStates(t *testing.T) {
	for _, steps := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 62, 63, 64, 65, 127, 128, 191, 320, 2200} {
		r := newRun(t, oceanJob(2, steps))
		truth, _ := allStates(t, r.job)
		for _, q := range everyQuestion(r.job.Task.Spec) {
			ask, answer, states := r.reply(t, q)
			d, err := Check(r.job.Task.Spec, ask, answer, states)
			if err != nil {
				t.Fatalf("%d steps, %v: %v", steps, q, err)
			}
			for s, i := range d.States {
				if !bytes.Equal(states[i], truth[s]) {
					t.Fatalf("%d steps, %v: state %d is wrong", steps, q, s)
				}
			}
		}
	}
}

func TestAnyChangeToAnAnswerIsABadProof(t *testing.T) {
	for _, steps := range []uint64{1, 2, 5, 13, 130} {
		r := newRun(t, oceanJob(2, steps))
		for _, q := range everyQuestion(r.job.Task.Spec) {
			ask, answer, states := r.reply(t, q)
			refuse := func(what string, change func(a *pb.Answer)) {
				changed := proto.CloneOf(answer)
				change(changed)
				if _, err := Check(r.job.Task.Spec, ask, changed, states); !errors.Is(err, ErrBadProof) {
					t.Fatalf("%d steps, %v, %s: %v", steps, q, what, err)
				}
			}
			// Every 16th byte reaches each hash at least twice.
			for i := 0; i < len(answer.Statement); i += 16 {
				refuse("a flipped bit", func(a *pb.Answer) { a.Statement[i] ^= 1 })
			}
			refuse("no statement", func(a *pb.Answer) { a.Statement = nil })
			refuse("the statement twice", func(a *pb.Answer) { a.Statement = append(a.Statement, a.Statement...) })
			for _, state := range states {
				state[0] ^= 1
				refuse("another state", func(*pb.Answer) {})
				state[0] ^= 1
			}
		}
	}
}

func TestADamagedTapeNeverMakesABadProof(t *testing.T) {
	r := newRun(t, oceanJob(2, 130))
	intact, unavailable := r.tape.data, 0
	questions := []*pb.Question{question(split, 0, 130), question(step, 100, 100), question(delivery, 0, 130, Ending(r.job.Task.Spec))}
	for i := 0; i < len(intact); i += 7 {
		flipped := bytes.Clone(intact)
		flipped[i] ^= 0x80
		for _, r.tape.data = range [][]byte{flipped, intact[:i]} {
			for _, q := range questions {
				ask, answer, states := r.reply(t, q)
				if answer.Unavailable {
					unavailable++
				} else if _, err := Check(r.job.Task.Spec, ask, answer, states); err != nil {
					t.Fatalf("damage at byte %d, %v: %v", i, q, err)
				}
			}
		}
	}
	if unavailable == 0 {
		t.Error("no damage was noticed")
	}
}

func TestAWorkerThatRanAgainDoesNotAnswerForItsOldRoot(t *testing.T) {
	r := newRun(t, oceanJob(2, 20))
	r.root = newRun(t, oceanJob(3, 20)).root
	for _, q := range everyQuestion(r.job.Task.Spec) {
		if _, answer, _ := r.reply(t, q); !answer.Unavailable {
			t.Errorf("it answered %v", q)
		}
	}
}

func TestHostileQuestionsGetNoAnswerAndProveNothing(t *testing.T) {
	const most = math.MaxUint64
	r := newRun(t, oceanJob(2, 1000))
	for _, q := range []*pb.Question{
		nil, {}, question(99, 0, 1000),
		question(split, 0, most), question(split, 1, 2), question(split, 5, 5), question(split, 3, 0), question(split, 0, 1000, Span{}),
		question(step, 1001, 1001), question(step, 0, 1), question(step, most, most),
		question(delivery, 0, 1000), question(delivery, 0, 1000, Span{0, 63}), question(delivery, 0, 1000, Span{0, 1000}),
		question(spotCheck, 0, 1000, Span{0, most}), question(spotCheck, 0, 1000, Span{9, 3}), question(spotCheck, 0, 1000, Span{5, 9}, Span{9, 12}),
		question(spotCheck, 0, 1000, Span{1, 1}, Span{2, 2}, Span{3, 3}, Span{4, 4}),
	} {
		ask, answer, states := r.reply(t, q)
		if _, err := Check(r.job.Task.Spec, ask, &pb.Answer{}, states); !answer.Unavailable || !errors.Is(err, ErrBadQuestion) {
			t.Errorf("%v: answered %v, and checking gave %v", q, !answer.Unavailable, err)
		}
	}
}
