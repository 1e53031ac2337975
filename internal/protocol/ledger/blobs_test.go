package ledger_test

import (
	"crypto/sha256"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Nodes delete the blobs that the ledger does not name, so a blob that is not
// counted is lost, and one that is counted twice is kept for ever.

func blobNamed(name string) *pb.Content {
	digest := sha256.Sum256([]byte(name))
	return &pb.Content{Sha256: digest[:], Size: content.MaxInlineBytes + 1}
}

func (y *yard) names(blob string) bool {
	return ledger.ReadBlob(y.Store, blobNamed(blob).Sha256) != nil
}

// unaudited is for made-up evidence, to which the auditor would rightly object.
func unaudited(t *testing.T) *yard { return &yard{Table: NewTable(func(error) {}), t: t} }

// disputeUpToTheRuling plays a dispute until the liar, whose attempt is the second, has
// given its last answer. The evidence in that answer is made to name two blobs.
func (y *yard) disputeUpToTheRuling() (honest ledger.Held) {
	job := y.commit(y.start(y.join("north", "n", truthful), y.join("rogue", "r", liar)))
	honest, lying := ledger.Held{Attempt: job.Attempts[0], Job: job}, ledger.Held{Attempt: job.Attempts[1], Job: job}
	for {
		answer := y.Answer(lying)
		if e := answer.GetAnswered().Finding.GetRuling().GetEvidence(); e != nil {
			e.Answer.States, e.Chunks = []*pb.Content{blobNamed("state")}, blobNamed("chunks")
			y.Do(answer)
			return honest
		}
		y.Do(answer, y.Answer(honest))
	}
}

func TestAVerdictKeepsTheBlobsOfItsEvidenceEvenThroughADrop(t *testing.T) {
	y := unaudited(t)
	honest := y.disputeUpToTheRuling()
	if !y.names("state") || !y.names("chunks") {
		t.Fatal("the blobs are not kept while the other side has yet to answer")
	}
	y.Do(y.Answer(honest))
	y.do(&ledgerpb.Stop{Batch: 1})
	y.do(&ledgerpb.Drop{Batch: 1})
	if ledger.ReadEvidence(y.Store, 1) == nil || !y.names("state") || !y.names("chunks") {
		t.Error("the verdict has lost its evidence, or a blob of it")
	}
}

func TestAFindingThatBecomesNoVerdictLetsItsBlobsGo(t *testing.T) {
	y := unaudited(t)
	honest := y.disputeUpToTheRuling()
	y.do(&ledgerpb.Silence{Attempt: honest.Id, Serial: honest.Serial})
	if kept := ledger.ReadEvidence(y.Store, 1) != nil; y.names("state") != kept || y.names("chunks") != kept {
		t.Errorf("there is a verdict: %t, but the blobs are kept: %t", kept, !kept)
	}
}

func TestAboutOneDeliveryInSixteenHasAStretchDrawnAtRandomRerun(t *testing.T) {
	const jobs = 480
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	drawn := map[uint64]bool{}
	sampled := 0
	for range jobs {
		job := y.commit(y.start(north, south))
		for _, a := range job.Attempts {
			if reruns := a.Question.GetReruns(); len(reruns) == 3 {
				drawn[reruns[1].FirstState] = true
				sampled++
			}
		}
		y.finish(job)
	}
	if sampled < jobs/32 || sampled > jobs/8 || len(drawn) < 3 {
		t.Errorf("%d of %d were sampled, at %d places", sampled, jobs, len(drawn))
	}
}

func TestAClaimedRunTimeIsNoLongerThanTheAttemptHasExisted(t *testing.T) {
	y := newYard(t)
	job := y.start(y.join("north", "n", truthful))
	commit := y.Run(ledger.Held{Attempt: job.Attempts[0], Job: job})
	commit.GetCommit().RunUs = 1 << 60
	y.NowMs += 5000
	if y.Do(commit); job.Attempts[0].RunUs/1e6 != 5 {
		t.Errorf("it is recorded as %d µs", job.Attempts[0].RunUs)
	}
}
