package referee

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// fileOf signs the answer, and writes it as evidence, whether or not it is any.
func fileOf(c Case) []byte {
	trace.SignAnswer(testKey, c.Job.Task, c.Ask, c.Answer)
	var file bytes.Buffer
	disk := pack.MemoryDisk{}
	for _, state := range c.Answer.States {
		disk[string(state.Sha256)], _ = c.Load(state)
	}
	must(0, evidence.Write(&file, c.evidence(), testCA().Certificate(), disk))
	return file.Bytes()
}

func verify(file []byte) (*evidence.Proof, error) {
	return evidence.Verify(context.Background(), bytes.NewReader(file), By(model))
}

func TestEvidenceProvesTheVerdictOffline(t *testing.T) {
	small, large := oceanJob(2, 1000), oceanJob(64, 10)
	for _, c := range []Case{
		lastRound(t, small, 0), lastRound(t, small, 777), lastRound(t, large, 5),
		lastRound(t, laidOut(oceanJob(2, 1000), 8, 0), 777),
		play(t, commit(honest, small), commit(misbehaving("flip"), small)).last[1],
		commit(misbehaving("badproof"), small).answer(Opening(small.Task.Spec, nil, nil)),
		commit(misbehaving("badoutput"), small).answer(Delivery(small.Task.Spec, small.Task.Spec.Steps, true, 1)),
	} {
		file := fileOf(c)
		proof, err := verify(file)
		if err != nil {
			t.Fatal(err)
		}
		if proof.CA != testCA().Pin() || proof.Owner != "mallory" || proof.Worker != "laptop" || !proto.Equal(proof.Ruling, examine(c).Ruling) {
			t.Errorf("it proves %+v", proof)
		}
		if slices.ContainsFunc(file, func(b byte) bool { return b != '\n' && (b < ' ' || b > '~') }) {
			t.Error("the file is not plain text")
		}
	}
}

func TestNoByteOfEvidenceCanBeAltered(t *testing.T) {
	for _, test := range []struct{ grid, stride int }{{2, 1}, {53, 499}} {
		file := fileOf(lastRound(t, oceanJob(test.grid, 3), 2))
		refuse := func(i int, altered []byte) {
			if _, err := verify(altered); err == nil {
				t.Fatalf("a change at byte %d passed:\n%s", i, altered)
			}
		}
		for i := 0; i < len(file); i += test.stride {
			refuse(i, slices.Concat(file[:i], []byte{file[i] ^ 1<<(i%7)}, file[i+1:]))
			if i < len(file)-1 && (thorough() || i%16 == 0) {
				refuse(i, file[:i])
				refuse(i, slices.Concat(file[:i], []byte("\n"), file[i:]))
			}
		}
		refuse(len(file), slices.Concat(file, []byte("\n.")))
		// Editors add and remove line breaks at the end.
		must(verify(file[:len(file)-1]))
		must(verify(append(file, '\n')))
	}
}

func TestHonestAnswersAreNotEvidence(t *testing.T) {
	job := oceanJob(16, 1000)
	truth := commit(honest, job)
	drifted := play(t, truth, commit(misbehaving("reorder"), job))
	for name, c := range map[string]Case{
		"a correct step": drifted.last[0],
		"drift":          drifted.last[1],
		"a split":        truth.answer(Opening(job.Task.Spec, nil, nil)),
		"a failed check": commit(misbehaving("reorder"), job).answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0)),
		"no answer":      truth.answer(&pb.Question{}),
	} {
		if proof, err := verify(fileOf(c)); err == nil {
			t.Errorf("%s proves %v", name, proof.Ruling)
		}
	}
}

// Each of these would turn an honest answer into a fault, if it went unnoticed.
func TestAnHonestWorkerCannotBeFramed(t *testing.T) {
	job := oceanJob(2, 100)
	c := commit(honest, job).answer(lastRound(t, job, 50).Ask.Question)
	trace.SignAnswer(testKey, c.Job.Task, c.Ask, c.Answer)
	guilty := lastRound(t, job, 50)
	_, forger, _ := ed25519.GenerateKey(nil)
	for name, frame := range map[string]func(e *pb.Evidence){
		"another root":     func(e *pb.Evidence) { e.Ask.Root[0] ^= 1 },
		"another question": func(e *pb.Evidence) { e.Ask.Question.FirstState, e.Ask.Question.LastState = 51, 51 },
		"another job":      func(e *pb.Evidence) { e.Task.Spec.Steps = 1000 },
		"a cheat's answer": func(e *pb.Evidence) {
			e.Ask, e.Answer = guilty.Ask, guilty.Answer
			trace.SignAnswer(forger, e.Task, e.Ask, e.Answer)
		},
	} {
		e := proto.CloneOf(c.evidence())
		frame(e)
		var file bytes.Buffer
		must(0, evidence.Write(&file, e, testCA().Certificate(), nil))
		if _, err := verify(file.Bytes()); err == nil {
			t.Errorf("%s passed", name)
		}
	}
	if err := evidence.Write(new(bytes.Buffer), c.evidence(), must(identity.NewCA()).Certificate(), nil); err == nil {
		t.Error("another cluster vouched for the worker")
	}
}

func TestACheatCannotSpoilTheEvidenceWithUnknownFields(t *testing.T) {
	c := lastRound(t, oceanJob(2, 10), 5)
	c.Answer.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1})
	if _, err := verify(fileOf(c)); err != nil {
		t.Error(err)
	}
}
