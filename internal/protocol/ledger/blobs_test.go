package ledger_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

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

func TestAJobCannotLeaveTheSampleByNotAnswering(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	sampled := func(a *ledgerpb.Attempt) bool { return len(a.Question.GetReruns()) == 3 }
	for dodges := 0; dodges < 3; {
		job := y.commit(y.start(north, south))
		if i := slices.IndexFunc(job.Attempts, sampled); i >= 0 {
			dodges++
			y.do(&ledgerpb.Answered{Attempt: job.Attempts[i].Id, Serial: job.Attempts[i].Serial, Finding: &pb.Finding{Unavailable: true}})
			if other := job.Attempts[1-i]; !sampled(other) {
				t.Fatalf("its other holder is asked {%v}", other.Question)
			}
		}
		y.finish(job)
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

// heard is the blobs that a node would hold, if it went by what each entry tells it.
func (y *yard) heard() map[string]bool {
	named := map[string]bool{}
	y.Applied = func(_ ledger.Entry, changes ledger.Changes) {
		for _, c := range changes.Blobs {
			named[string(c.Sha256)] = c.Named
		}
	}
	return named
}

func TestEveryRecordKeepsItsBlobsForAsLongAsItNeedsThem(t *testing.T) {
	y := unaudited(t)
	heard := y.heard()
	want := func(when string, kept bool, blobs ...string) {
		t.Helper()
		for _, blob := range blobs {
			if y.names(blob) != kept || heard[string(blobNamed(blob).Sha256)] != kept {
				t.Fatalf("%s, the %s should be kept: %t", when, blob, kept)
			}
		}
	}
	// stage returns a job that names blobs. The toy reads the bytes that are left inline.
	stage := func(name string) *ledgerpb.Stage {
		spec := Spec(Lasting, 1, 20)
		spec.Input = &pb.Content{Sha256: blobNamed(name + " input").Sha256, Size: content.MaxInlineBytes + 1, Inline: spec.Input.Inline}
		spec.Files = []*pb.Mount{{Pack: blobNamed(name + " files")}, {Pack: blobNamed("shared files")}}
		stage, program := Stage(name, nil, spec), blobNamed(name+" program")
		stage.Batch.Temporary = []*pb.Program{{Name: name, Digest: program.Sha256, Bundle: &pb.Bundle{Size: program.Size}}}
		return stage
	}
	north, south, rogue := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join("rogue", "r", liar)
	for batch, name := range []string{"calm", "disputed"} {
		y.do(stage(name))
		id := ledger.JobID{Batch: uint32(batch + 1)}
		y.Do(y.Grant(id, north.Id))
		job := y.commit(y.Job(id))
		if name == "disputed" {
			y.finish(job, rogue)
		}
		y.Do(y.Grant(id, south.Id))
		delivery := y.Answer(ledger.Held{Attempt: y.commit(job).Attempts[len(job.Attempts)-1], Job: job})
		delivery.GetAnswered().Finding.Output = blobNamed(name + " output")
		y.Do(delivery)
		want("once it is accepted", true, name+" input", name+" files", name+" output")
	}

	y.do(&ledgerpb.Drop{Batch: 1})
	y.do(&ledgerpb.Drop{Batch: 1})
	want("after a drop", false, "calm output")
	want("while a recall may need them", true, "calm input", "calm files", "calm program")
	y.pass(24 * time.Hour)
	y.do(&ledgerpb.Drop{Batch: 1})
	want("a day after a drop", false, "calm input", "calm files", "calm program")
	want("after a drop of another batch", true, "shared files", "disputed input", "disputed files", "disputed output")
	y.do(&ledgerpb.Drop{Batch: 2})
	y.do(&ledgerpb.Drop{Batch: 2})
	y.do(&ledgerpb.Drop{Batch: 99})
	want("for the evidence of a verdict", true, "disputed input", "disputed program")
	want("after its own drop", false, "shared files", "disputed output")

	half := stage("half")
	half.Batch.Jobs = 2
	y.do(half)
	want("while it is submitted", true, "half input", "half files")
	other := stage("other")
	other.Batch.Name = "half"
	y.do(other)
	want("once another batch has taken its name", false, "half input", "half files", "half program")
	want("for that batch", true, "other input", "shared files")
}

func TestEveryVersionOfAProgramIsKeptAndItsNameMeansTheLatest(t *testing.T) {
	y := newYard(t)
	for i, version := range []string{"one", "two", "two", "one"} {
		bundle := blobNamed(version)
		y.do(&pb.Program{Name: "ice", Digest: bundle.Sha256, Bundle: &pb.Bundle{Size: bundle.Size}})
		versions := ledger.ReadVersions(y.Store, "ice")
		if len(versions) != min(i+1, 2) || string(versions[0].Digest) != string(bundle.Sha256) || !y.names(version) || !y.names("one") {
			t.Fatalf("after adding %s, the versions are %v", version, versions)
		}
	}
}

func TestADropDeletesItsOwnOutputsAndNoOthers(t *testing.T) {
	y := newYard(t)
	north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
	var jobs []*ledgerpb.Job
	for range 257 { // the keys of batch 255 end in a byte that cannot be raised
		jobs = append(jobs, y.finish(y.start(north, south)))
	}
	y.do(&ledgerpb.Drop{Batch: 255})
	for _, job := range jobs {
		if dropped := ledger.ReadOutput(y.Store, job) == nil; dropped != (job.Batch == 255) {
			t.Fatalf("the output of batch %d is dropped: %t", job.Batch, dropped)
		}
	}
}
