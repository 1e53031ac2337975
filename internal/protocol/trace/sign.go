package trace

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/twinstep/twinstep/internal/protocol/format"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// SignCommitment signs c as the commitment of the task's attempt.
func SignCommitment(key ed25519.PrivateKey, task *pb.Task, c *pb.Commitment) {
	c.Attempt = task.GetAttempt()
	c.Signature = ed25519.Sign(key, commitmentMessage(task, c))
}

// CommitmentSigned reports whether c is a well-formed commitment to this very
// task, by the holder of key.
func CommitmentSigned(key ed25519.PublicKey, task *pb.Task, c *pb.Commitment) bool {
	return len(c.GetRoot()) == sha256.Size && c.GetAttempt() == task.GetAttempt() &&
		verify(key, commitmentMessage(task, c), c.GetSignature())
}

// SignAnswer signs a as the reply to ask.
func SignAnswer(key ed25519.PrivateKey, task *pb.Task, ask *pb.Ask, a *pb.Answer) {
	a.Attempt, a.Serial = ask.GetAttempt(), ask.GetSerial()
	a.Signature = ed25519.Sign(key, answerMessage(task, ask, a))
}

// AnswerSigned reports whether the holder of key gave a as its reply to this
// very question, about this root and this task. The signature covers the
// digests of the states, and not their bytes.
func AnswerSigned(key ed25519.PublicKey, task *pb.Task, ask *pb.Ask, a *pb.Answer) bool {
	return ask.GetAttempt() == task.GetAttempt() && a.GetAttempt() == ask.GetAttempt() && a.GetSerial() == ask.GetSerial() &&
		verify(key, answerMessage(task, ask, a), a.GetSignature())
}

func verify(key ed25519.PublicKey, m message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, m, signature)
}

func commitmentMessage(task *pb.Task, c *pb.Commitment) message {
	return message("twinstep commitment " + format.Commitment.Version + "\n").task(task).bytes(c.GetRoot())
}

func answerMessage(task *pb.Task, ask *pb.Ask, a *pb.Answer) message {
	m := message("twinstep answer " + format.Commitment.Version + "\n").task(task).numbers(uint64(ask.GetSerial())).bytes(ask.GetRoot()).question(ask.GetQuestion())
	m = m.flag(a.GetUnavailable()).bytes(a.GetStatement()).numbers(uint64(len(a.GetStates())))
	for _, state := range a.GetStates() {
		m = m.content(state)
	}
	m = m.flag(a.GetChunks() != nil).content(a.GetChunks())
	return m.flag(a.GetOutput() != nil).content(a.GetOutput())
}

// A message is what gets signed. It is spelled out here because protobuf
// promises no stable encoding, and evidence must verify for ever. Every field
// has a fixed size or says its own, so no two messages share an encoding.
type message []byte

func (m message) numbers(ns ...uint64) message {
	for _, n := range ns {
		m = binary.BigEndian.AppendUint64(m, n)
	}
	return m
}

func (m message) flag(set bool) message {
	if set {
		return append(m, 1)
	}
	return append(m, 0)
}

func (m message) bytes(b []byte) message { return append(m.numbers(uint64(len(b))), b...) }

func (m message) content(c *pb.Content) message { return m.bytes(c.GetSha256()).numbers(c.GetSize()) }

func (m message) task(t *pb.Task) message {
	return m.spec(t.GetSpec()).numbers(t.GetAttempt()).bytes([]byte(t.GetPlatform()))
}

func (m message) spec(s *pb.Spec) message {
	m = m.bytes(s.GetProgram()).content(s.GetInput()).numbers(s.GetSteps(), s.GetStateBytes())
	layout := s.GetLayout()
	m = m.flag(layout != nil).numbers(uint64(layout.GetStretchStates()), uint64(layout.GetFingerprintBytes()))
	m = m.flag(s.GetPartial()).numbers(uint64(len(s.GetArgs())), uint64(len(s.GetFiles())))
	for _, arg := range s.GetArgs() {
		m = m.bytes([]byte(arg))
	}
	for _, mount := range s.GetFiles() {
		m = m.bytes([]byte(mount.Name)).content(mount.Pack).bytes(mount.Root).bytes([]byte(mount.From)).bytes([]byte(mount.OutputOf))
		m = m.numbers(uint64(mount.ChangedNs), uint64(mount.Origin))
	}
	return m.bundle(s.GetBundle()).numbers(s.GetSeed(), uint64(s.GetSubmitted()))
}

func (m message) bundle(b *pb.Bundle) message {
	m = m.flag(b != nil).numbers(b.GetSize(), b.GetMemoryBytes(), b.GetDiskBytes(), uint64(b.GetStepMs()), b.GetExpectedSteps(), uint64(len(b.GetPlatforms())))
	for _, platform := range b.GetPlatforms() {
		m = m.bytes([]byte(platform))
	}
	return m
}

func (m message) question(q *pb.Question) message {
	m = m.numbers(uint64(q.GetKind()), q.GetFirstState(), q.GetLastState()).flag(q.GetFinal()).numbers(uint64(len(q.GetReruns())))
	for _, r := range q.GetReruns() {
		m = m.numbers(r.GetFirstState(), r.GetLastState())
	}
	return m
}
