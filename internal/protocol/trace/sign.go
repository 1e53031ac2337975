package trace

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// SignCommitment signs c as the commitment of the task's attempt.
func SignCommitment(key ed25519.PrivateKey, task *pb.Task, c *pb.Commitment) {
	c.Attempt = task.GetAttempt()
	c.Signature = ed25519.Sign(key, commitmentMessage(format.Current.Commitment, task, c))
}

// CommitmentSigned reports whether c is a well-formed commitment to this very
// task, by the holder of key.
func CommitmentSigned(key ed25519.PublicKey, task *pb.Task, c *pb.Commitment) bool {
	return CommitmentSignedUnder(format.Current, key, task, c)
}

// CommitmentSignedUnder is [CommitmentSigned] for a signature that an earlier release may have made.
func CommitmentSignedUnder(version format.Numbers, key ed25519.PublicKey, task *pb.Task, c *pb.Commitment) bool {
	return len(c.GetRoot()) == sha256.Size && c.GetAttempt() == task.GetAttempt() && signsAllOf(version.Commitment, task) &&
		verify(key, commitmentMessage(version.Commitment, task, c), c.GetSignature())
}

// SignPrefix signs p as the beginning of the trace of the task's attempt.
func SignPrefix(key ed25519.PrivateKey, task *pb.Task, p *pb.Prefix) {
	p.Signature = ed25519.Sign(key, prefixMessage(format.Current.Commitment, task, Prefix(p.Outline).Digest()))
}

// PrefixSigned reports whether p is a well-formed prefix of this very task, by the holder of key.
func PrefixSigned(key ed25519.PublicKey, task *pb.Task, p *pb.Prefix) bool {
	hashes := Prefix(p.GetOutline())
	return hashes.Fits(task.GetSpec()) && PrefixSignedUnder(format.Current, key, task, hashes.Digest(), p.Signature)
}

// PrefixSignedUnder is [PrefixSigned] for a receipt, which has only the prefix's digest.
func PrefixSignedUnder(version format.Numbers, key ed25519.PublicKey, task *pb.Task, digest, signature []byte) bool {
	return signsAllOf(version.Commitment, task) && verify(key, prefixMessage(version.Commitment, task, digest), signature)
}

// FinishSignedUnder is [CommitmentSignedUnder] for a finish in a receipt. The digest of its prefix stands for the task's Finish.
func FinishSignedUnder(version format.Numbers, key ed25519.PublicKey, task *pb.Task, digest, root, signature []byte) bool {
	signed := label("commitment", version.Commitment).taskAfter(version.Commitment, task, digest).bytes(root)
	return version.Commitment >= 9 && len(digest) == sha256.Size && signsAllOf(version.Commitment, task) && verify(key, signed, signature)
}

// SignAnswer signs a as the reply to ask.
func SignAnswer(key ed25519.PrivateKey, task *pb.Task, ask *pb.Ask, a *pb.Answer) {
	a.Attempt, a.Serial = ask.GetAttempt(), ask.GetSerial()
	a.Signature = ed25519.Sign(key, answerMessage(format.Current.Commitment, task, ask, a))
}

// AnswerSigned reports whether the holder of key gave a as its reply to this
// very question, about this root and this task. The signature covers the
// digests of the states, and not their bytes.
func AnswerSigned(key ed25519.PublicKey, task *pb.Task, ask *pb.Ask, a *pb.Answer) bool {
	return AnswerSignedUnder(format.Current, key, task, ask, a)
}

// AnswerSignedUnder is [AnswerSigned] for a signature that an earlier release may have made.
func AnswerSignedUnder(version format.Numbers, key ed25519.PublicKey, task *pb.Task, ask *pb.Ask, a *pb.Answer) bool {
	return ask.GetAttempt() == task.GetAttempt() && a.GetAttempt() == ask.GetAttempt() && a.GetSerial() == ask.GetSerial() &&
		signsAllOf(version.Commitment, task) && verify(key, answerMessage(version.Commitment, task, ask, a), a.GetSignature())
}

func verify(key ed25519.PublicKey, m message, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, m, signature)
}

// label begins every message, so that no signature can pass for one of another kind.
func label(kind string, version int) message {
	return message("twinstep " + kind + " " + strconv.Itoa(version) + "\n")
}

func prefixMessage(version int, task *pb.Task, digest []byte) message {
	return label("prefix", version).task(version, task).bytes(digest)
}

func commitmentMessage(version int, task *pb.Task, c *pb.Commitment) message {
	return label("commitment", version).task(version, task).bytes(c.GetRoot())
}

func answerMessage(version int, task *pb.Task, ask *pb.Ask, a *pb.Answer) message {
	m := label("answer", version).task(version, task).numbers(uint64(ask.GetSerial())).bytes(ask.GetRoot()).question(version, ask.GetQuestion())
	m = m.flag(a.GetUnavailable()).bytes(a.GetStatement()).numbers(uint64(len(a.GetStates())))
	for _, state := range a.GetStates() {
		m = m.content(state)
	}
	m = m.flag(a.GetChunks() != nil).content(a.GetChunks())
	if m = m.flag(a.GetOutput() != nil).content(a.GetOutput()); len(a.GetAsked()) > 0 { // no earlier version has that
		m = m.bytes(a.GetAsked())
	}
	if a.GetFiles() != nil { // nor that
		m = m.files(a.Files)
	}
	if len(a.GetPausedState()) > 0 { // nor that
		m = m.bytes(a.PausedState)
	}
	return m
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

func (m message) files(f *pb.Files) message {
	return m.bytes(f.GetRoot()).bytes(f.GetSha256()).numbers(uint64(f.GetCount()), f.GetSize(), f.GetMountsRead()).bytes(f.GetAsked())
}

// task spells a task as a version of the commitment did. Stored signatures rest on what each
// release spelled, so a new field is spelled only from the version that brings it.
//
// A finish signs the prefix that it went on from, so that it cannot pass for a whole run. An heir's root is its
// owner's word for the whole run, wherever it began.
func (m message) task(version int, t *pb.Task) message {
	if t.GetFinish() != nil {
		return m.taskAfter(version, t, Prefix(t.Finish.Prefix).Digest())
	}
	return m.taskAfter(version, t, nil)
}

func (m message) taskAfter(version int, t *pb.Task, prefixDigest []byte) message {
	m = m.spec(version, t.GetSpec()).numbers(t.GetAttempt()).bytes([]byte(t.GetPlatform()))
	if version >= 8 {
		m = m.numbers(uint64(t.GetJail()))
	}
	if version >= 9 {
		m = m.bytes(prefixDigest)
	}
	return m
}

// signsAllOf reports whether a task has only fields that a version of the commitment signed. Anybody could have added another.
func signsAllOf(version int, t *pb.Task) bool {
	if version == format.Current.Commitment {
		return true
	}
	s := t.GetSpec()
	signed := &pb.Spec{
		Program: s.GetProgram(), Input: s.GetInput(), Steps: s.GetSteps(), StateBytes: s.GetStateBytes(),
		Layout: s.GetLayout(), Args: s.GetArgs(), Partial: s.GetPartial(),
	}
	if b := s.GetBundle(); b != nil {
		signed.Bundle = &pb.Bundle{
			Size: b.Size, Platforms: b.Platforms, MemoryBytes: b.MemoryBytes, StepMs: b.StepMs, DiskBytes: b.DiskBytes, ExpectedSteps: b.ExpectedSteps,
		}
	}
	for _, m := range s.GetFiles() {
		mount := &pb.Mount{Name: m.Name, Pack: m.Pack, Root: m.Root, From: m.From, OutputOf: m.OutputOf}
		if version >= 7 {
			mount.ChangedNs, mount.Origin = m.ChangedNs, m.Origin
		}
		if version >= 11 {
			mount.AlarmsLeftOut = m.AlarmsLeftOut // not signed, and read by no verifier
		}
		signed.Files = append(signed.Files, mount)
	}
	if version >= 7 {
		signed.Seed, signed.Submitted = s.GetSeed(), s.GetSubmitted()
	}
	task := &pb.Task{Attempt: t.GetAttempt(), Spec: signed, Platform: t.GetPlatform()}
	if version >= 8 {
		task.Jail = t.GetJail()
	}
	if version >= 9 {
		task.Finish, task.Inherits, signed.Variables = t.GetFinish(), t.GetInherits(), s.GetVariables()
		if signed.Bundle != nil {
			signed.Bundle.Software = s.Bundle.Software
		}
	}
	if version >= 10 {
		if signed.Leg = s.GetLeg(); signed.Bundle != nil {
			signed.Bundle.Cores = s.Bundle.Cores
		}
	}
	if version >= 11 {
		signed.SpareSumsBytes = s.GetSpareSumsBytes()
	}
	return proto.Equal(t, task)
}

func (m message) spec(version int, s *pb.Spec) message {
	m = m.bytes(s.GetProgram()).content(s.GetInput()).numbers(s.GetSteps(), s.GetStateBytes())
	layout := s.GetLayout()
	m = m.flag(layout != nil).numbers(uint64(layout.GetStretchStates()), uint64(layout.GetFingerprintBytes()))
	m = m.flag(s.GetPartial()).numbers(uint64(len(s.GetArgs())+len(s.GetVariables())), uint64(len(s.GetFiles())))
	for _, arg := range s.GetArgs() {
		m = m.bytes([]byte(arg))
	}
	for _, variable := range s.GetVariables() {
		m = m.bytes([]byte("\x00" + variable)) // no argument has that byte
	}
	for _, mount := range s.GetFiles() {
		m = m.bytes([]byte(mount.Name)).content(mount.Pack).bytes(mount.Root).bytes([]byte(mount.From)).bytes([]byte(mount.OutputOf))
		if version >= 7 {
			m = m.numbers(uint64(mount.ChangedNs), uint64(mount.Origin))
		}
	}
	if m = m.bundle(s.GetBundle()); version >= 7 {
		m = m.numbers(s.GetSeed(), uint64(s.GetSubmitted()))
	}
	if software := s.GetBundle().GetSoftware(); version >= 9 {
		m = m.flag(software != nil).content(software)
	}
	if leg := s.GetLeg(); version >= 10 {
		if m = m.flag(leg != nil); leg != nil {
			m = m.numbers(uint64(leg.Number), leg.After, leg.Whole).flag(leg.Start != nil).content(leg.Start).bytes(leg.State)
		}
	}
	if version >= 10 {
		m = m.numbers(uint64(s.GetBundle().GetCores()))
	}
	if spare := s.GetSpareSumsBytes(); version >= 11 && spare != 0 {
		m = m.bytes([]byte("spare sums")).numbers(uint64(spare))
	}
	if peak := s.GetBundle().GetPeakBytes(); version >= 12 && peak != 0 {
		m = m.bytes([]byte("peak")).numbers(peak)
	}
	return m
}

func (m message) bundle(b *pb.Bundle) message {
	m = m.flag(b != nil).numbers(b.GetSize(), b.GetMemoryBytes(), b.GetDiskBytes(), uint64(b.GetStepMs()), b.GetExpectedSteps(), uint64(len(b.GetPlatforms())))
	for _, platform := range b.GetPlatforms() {
		m = m.bytes([]byte(platform))
	}
	return m
}

func (m message) question(version int, q *pb.Question) message {
	m = m.numbers(uint64(q.GetKind()), q.GetFirstState(), q.GetLastState()).flag(q.GetFinal()).numbers(uint64(len(q.GetReruns())))
	for _, r := range q.GetReruns() {
		m = m.numbers(r.GetFirstState(), r.GetLastState())
	}
	if version >= 9 {
		m = m.bytes(q.GetPrefixDigest())
	}
	return m
}
