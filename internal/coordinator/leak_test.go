package coordinator_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An owner may read the states in the evidence against its worker. So a worker must
// not get a blob into evidence when it knows no more than the digest.
func TestAnAnswerNamesOnlyBlobsWhoseBytesTheWorkerHasSent(t *testing.T) {
	// The first question must stay open. A late answer is bypassed after a small part of its timeout.
	r := newRig(t, 1, func(c *config.Config) { c.AnswerTimeoutMs = (3 * time.Hour).Milliseconds() })
	victim, cheat, victims, cheats := r.pair(largeSea)
	victim.commit(victim.run(victims))
	cheat.commit(cheat.lie(cheats))
	victim.awaitAsk()
	ask := cheat.awaitAsk()
	secret := bytes.Repeat([]byte{7}, int(cheats.Spec.StateBytes))
	name := content.Of(secret)
	upload := func(p *puppet, data []byte) error {
		return transfer.Upload(r.ctx, p.web, r.url(), content.Digest(name), int64(len(data)), bytes.NewReader(data))
	}
	must(0, upload(victim, secret))

	for _, guess := range [][]byte{nil, make([]byte, len(secret))} {
		if upload(cheat, guess) == nil {
			t.Errorf("the node took %d wrong bytes for a blob that it had already", len(guess))
		}
	}
	convicted := func() bool { return len(collect(r.Verdicts(r.ctx, ""))) > 0 }
	badProof := func(answer *pb.Answer) *pb.Report {
		answer.Statement = []byte("no proof")
		trace.SignAnswer(cheat.key, cheats, ask, answer)
		return &pb.Report{Answers: []*pb.Answer{answer}}
	}
	asState := func() *pb.Answer { return &pb.Answer{States: []*pb.Content{name}} }
	for i, answer := range []*pb.Answer{asState(), {Chunks: name}} {
		must(cheat.say(badProof(answer)))
		if r.flush(fmt.Sprint("bystander", i)); convicted() {
			t.Fatalf("the answer %v was examined", answer)
		}
	}

	// With the bytes, the same answer is evidence.
	must(0, upload(cheat, secret))
	r.until("the cheat is convicted", func() bool {
		must(cheat.say(badProof(asState())))
		return convicted()
	})
	var got bytes.Buffer
	must(0, transfer.Download(r.ctx, r.web(&cheat.token, nil), r.url(), content.Digest(name), int64(name.Size), &got))
	if !bytes.Equal(got.Bytes(), secret) {
		t.Error("the evidence has another state")
	}
}
