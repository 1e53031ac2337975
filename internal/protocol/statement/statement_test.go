package statement

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// awkward has the characters that JSON libraries spell in different ways.
const awkward = "\"\\/<>&\b\f\n\r\t\x00\x7f\u2028\ufffdé😀"

func fullSpec() *pb.Spec {
	return &pb.Spec{
		Program: []byte{1}, Input: &pb.Content{Sha256: []byte{2}, Size: 3}, Steps: 4, StateBytes: 5, Args: []string{awkward, ""}, Partial: true, Seed: 1<<63 + 16,
		Layout: &pb.Layout{StretchStates: 6, FingerprintBytes: 7},
		Files:  []*pb.Mount{{Name: "rain", Pack: &pb.Content{Sha256: []byte{8}, Size: 9}, Root: []byte{10}, From: ".", OutputOf: "sun/a"}},
		Bundle: &pb.Bundle{Size: 11, Platforms: []string{"wasm"}, MemoryBytes: 12, StepMs: 13, DiskBytes: 14, ExpectedSteps: 15},
	}
}

// If this fails, nodes with different binaries would have different logs, and no job
// that has ended would have a receipt. So there is no flag that rewrites the file.
func TestStatementsNeverChangeTheirBytes(t *testing.T) {
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: &pb.Content{Sha256: []byte{15}}, Root: []byte{16}, EndedMs: 1_800_000_000_120}
	accepted := OfResult("mon", "a", &pb.Spec{}, result)
	accepted.OutputPath, accepted.LastState = []byte{17}, []byte{18}
	accepted.Commitments = []Commitment{{Signer: Signer{"north", "n", true, 18, "wasm", []byte{19}, []byte{20}}}}
	var all []byte
	for _, s := range []*Statement{
		accepted,
		OfResult("mon", "b", fullSpec(), &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Files: &pb.Files{Sha256: []byte{21}}}),
		OfResult("mon", "c", &pb.Spec{Input: &pb.Content{Sha256: []byte{22}}}, &pb.Result{Outcome: pb.Outcome_OUTCOME_BOTH_WRONG, Reason: "why"}),
		OfAlarm(&pb.Spec{}, &pb.Alarm{Batch: "mon", Job: "a", Accepted: result, Reason: "why", RaisedMs: 23}),
		OfUnstarted("mon", []byte{24}, Unstarted{3, 25}, "why", 26),
	} {
		s.Format = "2.7" // what that release logged, this one must be able to write again
		all = append(all, s.Encode()...)
		decoded, err := Decode(s.Encode())
		got, _ := json.Marshal(decoded)
		if want, _ := json.Marshal(s); !bytes.Equal(got, want) {
			t.Errorf("%s came back as %s: %v", want, got, err)
		}
	}
	if want, _ := os.ReadFile("testdata/statements.jsonl"); !bytes.Equal(all, want) {
		t.Errorf("got:\n%s", all)
	}
}

func TestAStatementHasEveryFieldOfASpec(t *testing.T) {
	spec := fullSpec()
	spec.Files[0].ChangedNs = 1<<62 + 1
	spec.Files[0].Origin = 1<<31 + 1
	spec.Submitted = 1<<31 + 2
	spec.Variables = []string{"ID=7"}
	spec.Leg = &pb.Leg{Number: 29, After: 30, Whole: 31, Start: &pb.Content{Sha256: []byte{32}, Size: 33}, State: []byte{34}}
	spec.Bundle.Software = &pb.Content{Sha256: []byte{27}, Size: 28}
	spec.Bundle.Cores = 4
	spec.Bundle.PeakBytes = 35
	spec.SpareSumsBytes = 60
	if s, err := Decode(OfResult("mon", "a", spec, &pb.Result{Outcome: pb.Outcome_OUTCOME_BOTH_WRONG}).Encode()); err != nil || !proto.Equal(s.Predicate.Spec.proto().Bundle, spec.Bundle) {
		t.Errorf("the software does not come back: %v", err)
	}
	if s, err := Decode(OfResult("mon", "a", spec, &pb.Result{Outcome: pb.Outcome_OUTCOME_BOTH_WRONG}).Encode()); err != nil || s.Predicate.Spec.Submitted != spec.Submitted {
		t.Errorf("the time of the submission does not come back: %v", err)
	}
	if s, err := Decode(OfResult("mon", "a", spec, &pb.Result{Outcome: pb.Outcome_OUTCOME_BOTH_WRONG}).Encode()); err != nil || !bytes.Contains(s.Encode(), []byte(`"changedNs":"4611686018427387905"`)) {
		t.Errorf("the time of an input does not come back: %v", err)
	}
	if back := specOf(spec).proto(); !proto.Equal(back, spec) {
		t.Errorf("%v came back as %v", spec, back)
	}
	spec.Files[0].AlarmsLeftOut = 1 // only an item of copied has that, and no spec
	for _, part := range []proto.Message{spec, spec.Layout, spec.Files[0], spec.Bundle, spec.Leg} {
		m, set := part.ProtoReflect(), 0
		m.Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { set++; return true })
		if set != m.Descriptor().Fields().Len() {
			t.Errorf("%s has a field that this test does not set", m.Descriptor().Name())
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	hash := make([]byte, 32)
	spec := &pb.Spec{Program: hash, Input: &pb.Content{Sha256: hash, Size: 30}, Steps: 200_000, StateBytes: 6144}
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: spec.Input, Root: hash, EndedMs: 1_800_000_000_120}
	c := Commitment{Signer: Signer{Owner: "north", Worker: "n0001", Attempt: 123456, Key: hash, Signature: make([]byte, 64)}}
	for b.Loop() {
		s := OfResult("mon", "m00001", spec, result)
		s.OutputPath, s.Commitments = c.Signature, []Commitment{c, c}
		s.Encode()
	}
}

func TestAStepFunctionsLengthIsThatWhichItsWorkersSigned(t *testing.T) {
	s := OfResult("mon", "a", &pb.Spec{Steps: 100, StateBytes: 8}, &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED})
	if s.LastState = []byte("twinstep failed\n\x00\x00\x00\x00\x00\x00\x00\x03"); s.Steps() != 100 {
		t.Errorf("a last state that nobody signed makes it %d", s.Steps())
	}
}
