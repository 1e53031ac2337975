package workerside_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAQuestionIsAnsweredOnceBesideABusySlot(t *testing.T) {
	s, _ := withTraces(t, 1)
	o := ask(9, 1, 1)
	o.Run, o.Tasks = []uint64{2}, append(o.Tasks, task(2))
	s.orders(o)
	s.reply(1, 1)
	s.says("held 2, answer 1.1")
	s.orders(o)
	s.expect("reply 1.1, run 2")
}

func TestAReplyIsAbandonedWithItsQuestion(t *testing.T) {
	s, _ := withTraces(t, 1)
	s.orders(ask(9, 1, 1))
	s.orders(ask(9, 2, 1))
	s.expect("reply 1.1, stop reply 1.1, reply 1.2")
	s.reply(1, 1)
	s.says("")
}

func TestATraceIsNotFreedUnderAReply(t *testing.T) {
	s, _ := withTraces(t, 1)
	s.orders(ask(9, 1, 1))
	s.orders(keep(9))
	s.expect("reply 1.1, stop reply 1.1")
	s.Stopped(s.ids["reply 1.1"])
	s.expect("free found 1")
}

func TestOnlyTheTraceThatWasCommittedAnswers(t *testing.T) {
	s, _ := withTraces(t, 2)
	o := ask(9, 1, 1, 2, 3)
	o.Asks[0].Root = []byte("another root")
	o.Tasks[1].Spec.Steps++
	s.orders(o)
	s.expect("excuse 1.1, excuse 2.1, excuse 3.1, free found 2")
}

func TestLargeStatesReachEachNodeBeforeTheAnswerDoes(t *testing.T) {
	s, _ := withTraces(t, 1)
	s.orders(ask(9, 1, 1))
	s.reply(1, 1, &pb.Content{Size: 1 << 20})
	s.Uploaded(s.now, s.ids["upload"], false)
	s.expect("reply 1.1, upload")
	s.wait(time.Second)
	s.expect("upload")

	toOldNode := s.ids["upload"]
	s.says("")
	s.expect("stop upload, upload")
	s.Uploaded(s.now, toOldNode, true)
	if s.untilReport(); len(s.last().Answers) > 0 {
		t.Fatal("the answer went to a node that lacks its state")
	}
	s.Uploaded(s.now, s.ids["upload"], true)
	if s.untilReport(); len(s.last().Answers) != 1 {
		t.Fatal("the answer did not follow its state")
	}
	s.says("")
	s.expect("upload")
}

func TestHugeStatesAreAnsweredOneAtATimeAndHoldUpNoOthers(t *testing.T) {
	s := connected(t, 1)
	o := ask(9, 1, 1, 2, 3)
	o.Tasks[0].Spec.StateBytes, o.Tasks[1].Spec.StateBytes = 256<<20, 256<<20
	s.orders(o)
	s.expect("excuse 1.1, excuse 3.1")
	o.Asks = o.Asks[1:]
	s.orders(o)
	s.expect("stop excuse 1.1, excuse 2.1")
}

func TestAnExecutablesOutputDoesNotWaitForAReplay(t *testing.T) {
	s := connected(t, 1)
	o := ask(9, 1, 1, 2, 3, 4)
	for i, task := range o.Tasks {
		task.Spec.Steps, task.Spec.Bundle = 1000, &pb.Bundle{MemoryBytes: 128 << 20, DiskBytes: 1 << 20}
		o.Asks[i].Question = referee.Delivery(task.Spec, task.Spec.Steps, i < 2, 5)
	}
	s.orders(o)
	s.expect("excuse 1.1, excuse 3.1")
}

func TestAnExecutablesOutputDoesNotWaitUntilTheLogHasTheLast(t *testing.T) {
	s := connected(t, 1)
	o := ask(9, 1, 1, 2, 3)
	for i, task := range o.Tasks {
		task.Spec.Steps, task.Spec.Bundle = 1000, &pb.Bundle{MemoryBytes: 128 << 20, DiskBytes: 1 << 20}
		o.Asks[i].Question = referee.Delivery(task.Spec, task.Spec.Steps, false, 5)
	}
	s.orders(o)
	s.expect("excuse 1.1")
	s.Replied(s.ids["excuse 1.1"], &pb.Answer{}, nil)
	s.next()
	s.expect("excuse 2.1")
}

func TestAFloodOfQuestionsIsAnsweredWithinBounds(t *testing.T) {
	s, open := withTraces(t, 300)
	statement := make([]byte, 60<<10)
	for len(open) > 0 {
		s.orders(ask(1000, 1, open...))
		made := 0
		for len(s.did) > 0 {
			begun := s.did
			s.did = nil
			replies := 0
			for _, name := range begun {
				if strings.HasPrefix(name, "reply") {
					replies++
					s.Replied(s.ids[name], &pb.Answer{Statement: statement}, nil)
				}
			}
			if made += replies; replies > 8 || made > 128 {
				t.Fatalf("%d replies at once, and %d answers in memory", replies, made)
			}
			s.next()
		}
		s.untilReport()
		answers := len(s.last().Answers)
		if answers == 0 || answers*len(statement) > 1<<20 {
			t.Fatalf("a report has %d answers", answers)
		}
		open = open[answers:]
	}
}

// A node that lacks an answer's chunks cannot judge it, and the worker would seem silent.
func TestLargeChunksAreUploadedOnceBeforeTheAnswerIsSent(t *testing.T) {
	s, _ := withTraces(t, 1)
	s.orders(ask(9, 1, 1))
	s.Replied(s.ids["reply 1.1"], &pb.Answer{States: []*pb.Content{{}}, Chunks: &pb.Content{Size: 1 << 20}}, [][]byte{nil})
	s.expect("reply 1.1, upload")
	s.Uploaded(s.now, s.ids["upload"], true)
	if s.wait(2 * time.Second); slices.Contains(s.did, "upload") {
		t.Error("they were uploaded again")
	}
}

// After a restore, attempts are numbered again, and the same question can be about another job.
func TestAnAnswerIsNotKeptForAnotherJobWithTheSameNumbers(t *testing.T) {
	s, _ := withTraces(t, 1)
	s.orders(ask(9, 1, 1))
	s.reply(1, 1)
	o := ask(9, 1, 1)
	o.Tasks[0].Spec.Steps++
	s.orders(o)
	s.expect("reply 1.1, excuse 1.1, free found 1")
}

func TestAnAnswerThatFitsNoNodeTakesTurnsWithTheOthers(t *testing.T) {
	s := connected(t, 1)
	o := ask(9, 1, 1, 2)
	o.Tasks[0].Spec.StateBytes, o.Tasks[1].Spec.StateBytes = 256<<20, 256<<20
	givesWay := func(answer string) bool {
		s.orders(o)
		s.expect(answer)
		s.Replied(s.ids[answer], &pb.Answer{States: []*pb.Content{{Size: 256 << 20}}}, [][]byte{nil})
		for range 10 {
			s.wait(time.Second)
			s.orders(o)
			if s.expect("upload"); s.NoRoomFor(s.now, s.ids["upload"]) {
				return true
			}
		}
		return false
	}
	if !givesWay("excuse 1.1") || !givesWay("excuse 2.1") {
		t.Fatal("an answer keeps the other waiting")
	}
	if o.Asks = o.Asks[:1]; givesWay("excuse 1.1") {
		t.Error("the only answer is made again")
	}
}

func TestNoAnswerInADisputeWaitsForAnUpload(t *testing.T) {
	s := offline(t, 1)
	o, blob := ask(9, 1, 1, 2, 3, 4, 5), &pb.Content{Size: 1 << 20}
	for i, task := range o.Tasks {
		task.Spec.Steps, task.Spec.Bundle = 1000, &pb.Bundle{MemoryBytes: 128 << 20, DiskBytes: 1 << 20}
		o.Asks[i].Question = referee.Delivery(task.Spec, task.Spec.Steps, i%2 == 1, 5)
		s.Found(task, commitment(task.Attempt))
	}
	asks := o.Asks
	asks[2].Question = &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_MARKS, LastState: 7}
	asks[4].Question = trace.StepOf(referee.Part(5, nil))
	s.connect()
	o.Asks = asks[:2]
	s.orders(o)
	s.Replied(s.ids["reply 1.1"], &pb.Answer{Output: blob}, nil)
	s.Replied(s.ids["reply 2.1"], &pb.Answer{Output: blob}, nil)
	s.expect("reply 1.1, reply 2.1, upload, upload")

	o.Asks = asks
	s.orders(o)
	s.expect("reply 3.1, reply 5.1") // the second sample does wait
	s.Replied(s.ids["reply 5.1"], &pb.Answer{States: []*pb.Content{{}}, Chunks: blob, Parts: []*pb.Content{blob}}, [][]byte{nil})
	if s.untilReport(); len(s.last().Answers) != 1 {
		t.Fatal("the answer about the step waits for its state")
	}
	o.Asks = append(asks[:4:4], &pb.Ask{Attempt: 5, Serial: 2, Root: asks[4].Root, Question: referee.Part(5, blob)})
	s.orders(o)
	s.Replied(s.ids["reply 5.2"], &pb.Answer{Chunks: blob}, nil)
	s.expect("reply 5.2, upload")
}
