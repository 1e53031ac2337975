package trace

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinstep/twinstep/internal/protocol/format"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// alterEachField changes every field of m in turn, however deep, calls try, and
// changes it back. It follows the schema, so it also finds fields added later.
func alterEachField(m protoreflect.Message, try func(protoreflect.Name)) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		had, old := m.Has(field), m.Get(field)
		switch {
		case field.IsList():
			list := m.Mutable(field).List()
			for j := range list.Len() {
				if element := list.Get(j); field.Kind() == protoreflect.MessageKind {
					alterEachField(element.Message(), try)
				} else {
					list.Set(j, altered(element))
					try(field.Name())
					list.Set(j, element)
				}
			}
			list.Append(list.NewElement())
			try(field.Name())
			list.Truncate(list.Len() - 1)
			continue
		case field.Name() == "opened" || field.Name() == "inherits": // no part of which is signed
			m.Mutable(field)
			try(field.Name())
		case field.Kind() == protoreflect.MessageKind:
			inner := m.Mutable(field).Message()
			if !had {
				try(field.Name())
				alterEachField(inner, func(protoreflect.Name) { try(field.Name()) }) // it is new, whatever it holds
			} else {
				alterEachField(inner, try)
			}
		default:
			m.Set(field, altered(old))
			try(field.Name())
		}
		if m.Clear(field); had {
			m.Set(field, old)
		}
	}
}

func altered(v protoreflect.Value) protoreflect.Value {
	switch v := v.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(!v)
	case uint32:
		return protoreflect.ValueOf(v + 1)
	case uint64:
		return protoreflect.ValueOf(v + 1)
	case int64:
		return protoreflect.ValueOf(v + 1)
	case string:
		return protoreflect.ValueOf(v + "x")
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(v + 1)
	case []byte:
		if len(v) == 0 {
			return protoreflect.ValueOf([]byte{1})
		}
		return protoreflect.ValueOf(append([]byte{v[0] ^ 1}, v[1:]...))
	}
	panic("a field of a new type")
}

func TestSignaturesCannotBeMovedOrForged(t *testing.T) {
	// Where these are absent, adding them must break a signature. But then it
	// breaks whichever of their fields changed, so they must also be present.
	t.Run("bare", func(t *testing.T) { alterWhatIsSigned(t, nil, nil) })
	t.Run("full", func(t *testing.T) {
		alterWhatIsSigned(t, &pb.Layout{}, &pb.Bundle{Platforms: []string{"linux/amd64"}, Software: &pb.Content{}})
	})
}

func alterWhatIsSigned(t *testing.T, layout *pb.Layout, bundle *pb.Bundle) {
	public, key, _ := ed25519.GenerateKey(nil)
	stranger, _, _ := ed25519.GenerateKey(nil)
	r := newRun(t, oceanJob(2, 5000))
	task := r.job.Task
	ask, answer, _ := r.reply(t, question(delivery, 0, 5000, layoutOf(r.job).Ending()))
	commitment := &pb.Commitment{Root: bytes.Clone(r.root)}
	task.Spec.Layout, task.Spec.Bundle, answer.Chunks, answer.Output = layout, bundle, &pb.Content{}, &pb.Content{}
	if bundle != nil {
		task.Spec.Args, task.Spec.Files = []string{"-v"}, []*pb.Mount{{Pack: &pb.Content{}}}
		task.Spec.Leg = &pb.Leg{Start: &pb.Content{}}
	}
	task.Finish = &pb.Finish{}
	SignAnswer(key, task, ask, answer)
	SignCommitment(key, task, commitment)
	prefix := &pb.Prefix{Outline: make([]byte, 64)}
	SignPrefix(key, task, prefix)

	// Inline bytes are checked against their digest, an outline against its root,
	// and a run's time, the reason for a failure and an excuse are only hints.
	// An opened state is proved by its prefix, and an heir signs for the whole run.
	// Only an item of copied has a count of alarms, and that is no part of a task.
	// Parts are checked against the blob that they make up, and the answer that brings one signs it.
	unsigned := []protoreflect.Name{"inline", "outline", "claims", "run_us", "trace_mib", "failure", "excuse", "opened", "inherits", "alarms_left_out", "part", "parts"}
	for _, test := range []struct {
		name     string
		messages []proto.Message
		signed   func(ed25519.PublicKey) bool
	}{
		{"answer", []proto.Message{task, ask, answer}, func(k ed25519.PublicKey) bool { return AnswerSigned(k, task, ask, answer) }},
		{"commitment", []proto.Message{task, commitment}, func(k ed25519.PublicKey) bool { return CommitmentSigned(k, task, commitment) }},
		{"prefix", []proto.Message{task, prefix}, func(k ed25519.PublicKey) bool {
			return PrefixSignedUnder(format.Current, k, task, Prefix(prefix.Outline).Digest(), prefix.Signature)
		}},
	} {
		for _, m := range test.messages {
			alterEachField(m.ProtoReflect(), func(field protoreflect.Name) {
				if test.signed(public) != (slices.Contains(unsigned, field) && m != prefix) {
					t.Errorf("the %s's signature is wrong about a change to %s", test.name, field)
				}
			})
		}
		if !test.signed(public) || test.signed(stranger) || test.signed(nil) {
			t.Errorf("the %s's signature is not for its key alone", test.name)
		}
	}
}

// Changing one number alone fails because the messages then disagree, signed or not.
func TestAnAnswerCannotBeRenumbered(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	for name, to := range map[string]*pb.Ask{"question": {Attempt: 1, Serial: 2}, "attempt": {Attempt: 2, Serial: 1}} {
		answer := new(pb.Answer)
		SignAnswer(key, &pb.Task{Attempt: 1}, &pb.Ask{Attempt: 1, Serial: 1}, answer)
		answer.Attempt, answer.Serial = to.Attempt, to.Serial
		if AnswerSigned(public, &pb.Task{Attempt: to.Attempt}, to, answer) {
			t.Errorf("it passed for another %s", name)
		}
	}
}

func TestACopiedCommitmentIsNotTheCopiersOwn(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	r := newRun(t, oceanJob(2, 3))
	c := &pb.Commitment{Root: r.root}
	SignCommitment(key, r.job.Task, c)
	c.Attempt = 2
	if CommitmentSigned(public, &pb.Task{Attempt: 2, Spec: r.job.Task.Spec}, c) {
		t.Error("it passed for another attempt")
	}
	short := &pb.Commitment{Root: r.root[1:]}
	if SignCommitment(key, r.job.Task, short); CommitmentSigned(public, r.job.Task, short) {
		t.Error("a short root passed")
	}
}

// Anybody could add to an old receipt or piece of evidence a field that its release did not sign.
func TestAnEarlierSignatureCoversEveryFieldThatItIsCheckedWith(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	for _, release := range format.Releases {
		task := &pb.Task{Attempt: 1, Spec: &pb.Spec{Input: &pb.Content{}, Files: []*pb.Mount{{Pack: &pb.Content{}}}, Bundle: &pb.Bundle{}}}
		c := &pb.Commitment{Attempt: 1, Root: make([]byte, 32)}
		c.Signature = ed25519.Sign(key, commitmentMessage(release.Commitment, task, c))
		if !CommitmentSignedUnder(release, public, task, c) || release.Commitment != format.Current.Commitment && CommitmentSigned(public, task, c) {
			t.Errorf("a signature of %s is not for its version alone", release.Release)
		}
		alterEachField(task.ProtoReflect(), func(field protoreflect.Name) {
			unsigned := field == "inline" || field == "inherits" && release.Commitment >= 9 || field == "alarms_left_out" && release.Commitment >= 11 // no verifier reads those
			if !unsigned && CommitmentSignedUnder(release, public, task, c) {
				t.Errorf("a signature of %s still holds after a change to %s", release.Release, field)
			}
		})
	}
}

func TestAnEarlierSignatureHoldsWithEveryFieldThatItsReleaseSigned(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	for _, release := range format.Releases {
		task := &pb.Task{Attempt: 1, Spec: &pb.Spec{Input: &pb.Content{}, Files: []*pb.Mount{{Pack: &pb.Content{}}}, Bundle: &pb.Bundle{}}}
		c := &pb.Commitment{Attempt: 1, Root: make([]byte, 32)}
		plain := string(commitmentMessage(release.Commitment, task, c))
		alterEachField(task.ProtoReflect(), func(field protoreflect.Name) {
			if field == "variables" && release.Commitment < 9 { // they are spelled as arguments, but those releases had none
				return
			}
			c.Attempt = task.Attempt
			spelled := commitmentMessage(release.Commitment, task, c)
			if c.Signature = ed25519.Sign(key, spelled); string(spelled) != plain && !CommitmentSignedUnder(release, public, task, c) {
				t.Errorf("%s signed %s, but a signature with that field does not hold", release.Release, field)
			}
		})
	}
}
