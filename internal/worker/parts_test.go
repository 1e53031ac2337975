package worker_test

import (
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAStepIsSignedWithNoUploadAndItsPartsComeEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c, cfg := newCluster(t, 1), worker.Config{Dir: t.TempDir()}
	task, _ := oceanTask(1, 256, 3)
	stop, _ := c.start(cfg)
	root, serial := c.commit(task), uint32(0)
	answerTo := func(q *pb.Question) (answer *pb.Answer) {
		serial++
		c.order(&pb.Orders{Keep: []uint64{1}, Tasks: []*pb.Task{task}, Asks: []*pb.Ask{{Attempt: 1, Serial: serial, Root: root, Question: q}}})
		for answer.GetSerial() != serial {
			answer = await(c, 1, (*pb.Report).GetAnswers)
		}
		return answer
	}
	signed := answerTo(trace.StepOf(referee.Part(2, nil)))
	if len(signed.Parts) < 2 || c.blobs[0].Has(content.Digest(signed.States[0])) || c.blobs[0].Has(content.Digest(signed.Parts[0])) {
		t.Fatalf("it has sent too much, or has these parts: %v", signed.Parts)
	}
	var joined []byte
	for i, part := range signed.Parts {
		if i == 1 {
			stop()
			c.start(cfg)
		}
		answerTo(referee.Part(2, part))
		f := must(c.blobs[0].Open(content.Digest(part)))
		joined = append(joined, must(io.ReadAll(f))...)
		f.Close()
	}
	if !content.Names(signed.States[0], joined) {
		t.Error("the parts do not make up the state")
	}
}
