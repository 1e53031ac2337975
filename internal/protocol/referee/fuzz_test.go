package referee

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// sampleCases returns an honest worker's answers to each kind of question.
func sampleCases(f *testing.F) (*side, []Case) {
	job := oceanJob(2, 700)
	spec, truth := job.Task.Spec, commit(honest, job)
	return truth, []Case{
		truth.answer(Opening(spec, nil, nil)), truth.answer(lastRound(f, job, 0).Ask.Question), truth.answer(lastRound(f, job, 333).Ask.Question),
		truth.answer(Delivery(spec, spec.Steps, true, 3)), truth.answer(SpotCheck(spec, 9, 2)),
		truth.answer(question(marks, trace.Span{First: 65, Last: 129})), truth.answer(question(digests, trace.Span{First: 65, Last: 129})),
	}
}

// Whatever it is asked, an honest worker says nothing that counts against it.
func FuzzQuestions(f *testing.F) {
	truth, cases := sampleCases(f)
	for _, c := range cases {
		f.Add(must(proto.Marshal(c.Ask.Question)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		q := new(pb.Question)
		if proto.Unmarshal(encoded, q) != nil {
			return
		}
		if finding := examine(truth.answer(q)); finding.Ruling != nil || finding.FailedCheck != nil {
			t.Fatalf("%v: %v", q, finding)
		}
	})
}

// Under the true root, no answer delivers anything but the true output.
func FuzzExamine(f *testing.F) {
	_, cases := sampleCases(f)
	for i, c := range cases {
		f.Add(uint8(i), must(proto.Marshal(c.Answer)))
	}
	f.Fuzz(func(t *testing.T, i uint8, encoded []byte) {
		c := cases[int(i)%len(cases)]
		want := examine(c).Output
		if c.Answer = new(pb.Answer); proto.Unmarshal(encoded, c.Answer) != nil {
			return
		}
		finding, output, err := Examine(t.Context(), model, c)
		if err == nil && output != nil && (!proto.Equal(finding.Output, want) || !bytes.Equal(output, want.Inline)) {
			t.Fatalf("it delivered %v", finding)
		}
	})
}

// Compare runs inside the ledger, where a panic would stop every subtree.
func FuzzCompare(f *testing.F) {
	truth, cases := sampleCases(f)
	liar := commit(misbehaving("lie:step=333"), truth.job)
	for _, c := range cases {
		f.Add(must(proto.Marshal(c.Job.Task.Spec)), must(proto.Marshal(c.Ask.Question)), examine(c).Summary, examine(liar.answer(c.Ask.Question)).Summary)
	}
	f.Fuzz(func(t *testing.T, encodedSpec, encodedQuestion, left, right []byte) {
		spec, q := new(pb.Spec), new(pb.Question)
		if proto.Unmarshal(encodedSpec, spec) != nil || proto.Unmarshal(encodedQuestion, q) != nil {
			return
		}
		next, _, _ := Compare(spec, q, &pb.Finding{Summary: left}, &pb.Finding{Summary: right})
		if next != nil && (proto.Equal(next, q) || next.FirstState > next.LastState || next.LastState > spec.Steps) {
			t.Fatalf("%v leads to %v", q, next)
		}
	})
}

// No file verifies but those that were written. Each process of the fuzzer has
// its own CA, so a file from another is known by its signed answer.
func FuzzVerifyEvidence(f *testing.F) {
	c := lastRound(f, oceanJob(2, 10), 5)
	file := fileOf(c)
	f.Add(file)
	f.Fuzz(func(t *testing.T, altered []byte) {
		proof, err := verify(altered)
		if err == nil && (proof.CA == testCA().Pin() && !bytes.Equal(altered, file) || !proto.Equal(proof.Ruling.Evidence.Answer, c.Answer)) {
			t.Fatalf("this verified:\n%s", altered)
		}
	})
}
