// Package statement is what the receipt log holds: in-toto statements, each of which
// says how a job ended, or that it got an alarm.
//
// The ledger keeps only a statement's hash, and writes the statement again from its
// records when somebody asks. So the bytes of a statement must be the same on every
// node, and for ever. testdata/ pins them. Any change needs a new version of [format.Receipt].
package statement

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/format"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const inTotoType = "https://in-toto.io/Statement/v1"

// A Kind is an in-toto predicate type. Each meaning has its own, so that a policy
// which asks for an accepted output cannot be satisfied by an alarm on it.
type Kind string

// The kinds of statement.
const (
	Accepted    Kind = "https://github.com/twinstep/twinstep/accepted/v1"
	NotAccepted Kind = "https://github.com/twinstep/twinstep/not-accepted/v1"
	Alarm       Kind = "https://github.com/twinstep/twinstep/alarm/v1"
)

// A Statement follows version 1 of the in-toto attestation framework.
type Statement struct {
	Type string `json:"_type"`
	// Subject is the job's output. Without an output it is the job's input, or else its batch.
	Subject   [1]Subject `json:"subject"`
	Kind      Kind       `json:"predicateType"`
	Predicate `json:"predicate"`
}

// A Subject is something that a statement is about.
type Subject struct {
	Name   string `json:"name"`
	Digest Digest `json:"digest"`
}

// A Digest is that of a file or that of a folder.
type Digest struct {
	SHA256 Hex `json:"sha256,omitempty"`
	// DirHash is the SHA-256 of what sha256sum prints for the files, sorted by name.
	DirHash Hex `json:"dirHash,omitempty"`
}

// A Predicate is what a statement says.
type Predicate struct {
	// Format is the version of [format.Receipt].
	Format string `json:"format"`
	Batch  string `json:"batch"`
	Job    string `json:"job,omitempty"`
	// Unstarted stands in for Job and Spec.
	Unstarted *Unstarted `json:"unstarted,omitempty"`
	Time      string     `json:"time"`
	// Outcome and Reason say why a job has no output to rely on.
	Outcome string `json:"outcome,omitempty"`
	Reason  string `json:"reason,omitempty"`
	Spec    *Spec  `json:"spec,omitempty"`
	// Root is that of the accepted trace. OutputPath leads there from the digest of the
	// last state. That is the output itself, or else LastState, which holds a folder's DirHash.
	Root        Hex          `json:"root,omitempty"`
	OutputPath  Hex          `json:"outputPath,omitempty"`
	LastState   Hex          `json:"lastState,omitempty"`
	Commitments []Commitment `json:"commitments,omitempty"`
	// Jail is that of the tasks that the workers signed.
	Jail uint32 `json:"jail,omitempty"`
	// Interchangeable names the owners of which one machine has spoken for another that was given the job.
	Interchangeable []string `json:"interchangeable,omitempty"`
	// EarlierLegs are those of an accepted job that ran in several. The fields from Spec on are then those of the last.
	EarlierLegs []EarlierLeg `json:"earlierLegs,omitempty"`
}

// Unstarted is the rest of a batch that was stopped, by the jobs' positions in it, from 0.
type Unstarted struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// A Signer is one worker, with its signature on the statement's spec and on what it computed.
type Signer struct {
	Owner  string `json:"owner"`
	Worker string `json:"worker"`
	// Trusted says that the run was a trusted replay.
	Trusted   bool   `json:"trusted,omitempty"`
	Attempt   uint64 `json:"attempt"`
	Platform  string `json:"platform,omitempty"`
	Key       Hex    `json:"key"`
	Signature Hex    `json:"signature"`
}

// A Commitment is a signature on the root.
type Commitment struct {
	Signer
	// Finish is set if the worker was lost. Its own signature is then on a prefix of the trace, and not on the root.
	Finish *Finish `json:"finish,omitempty"`
}

// A Finish is a trusted worker's signature on the root, as that of a run which goes on from a prefix.
type Finish struct {
	// Prefix is the digest of the prefix.
	Prefix Hex `json:"prefix"`
	Signer
}

// Signers returns those of the statement's commitments in every leg, and of their finishes.
func (s *Statement) Signers() (all []Signer) {
	var commitments []Commitment
	for _, leg := range s.EarlierLegs {
		commitments = append(commitments, leg.Commitments...)
	}
	for _, c := range append(commitments, s.Commitments...) {
		if all = append(all, c.Signer); c.Finish != nil {
			all = append(all, c.Finish.Signer)
		}
	}
	return all
}

// OfResult returns the statement of a job's outcome. If that is "accepted", the caller
// adds the output's path and the commitments.
func OfResult(batch, job string, spec *pb.Spec, r *pb.Result) *Statement {
	s := ofJob(NotAccepted, batch, job, spec, r, r.EndedMs)
	switch s.Reason, s.Interchangeable = r.Reason, r.Interchangeable; r.Outcome {
	case pb.Outcome_OUTCOME_ACCEPTED:
		s.Kind = Accepted
	case pb.Outcome_OUTCOME_BOTH_WRONG:
		s.Outcome = "both-wrong"
	default:
		s.Outcome = "unresolved"
	}
	return s
}

// OfAlarm returns the statement that a job's output is wrong.
func OfAlarm(spec *pb.Spec, alarm *pb.Alarm) *Statement {
	s := ofJob(Alarm, alarm.Batch, alarm.Job, spec, alarm.Accepted, alarm.RaisedMs)
	s.Reason = alarm.Reason
	return s
}

// OfUnstarted returns the one statement for all the jobs that a stopped batch never
// started. The digest is that of the batch's jobs.
func OfUnstarted(batch string, digest []byte, jobs Unstarted, reason string, stoppedMs int64) *Statement {
	return &Statement{
		Type: inTotoType, Subject: [1]Subject{{batch, Digest{SHA256: digest}}}, Kind: NotAccepted,
		Predicate: Predicate{Format: format.Receipt.Version, Batch: batch, Unstarted: &jobs, Time: formatTime(stoppedMs), Outcome: "unresolved", Reason: reason},
	}
}

func ofJob(kind Kind, batch, job string, spec *pb.Spec, r *pb.Result, atMs int64) *Statement {
	subject := Subject{"input", Digest{SHA256: spec.GetInput().GetSha256()}}
	switch {
	case r.GetFiles() != nil:
		subject = Subject{job, Digest{DirHash: r.Files.Sha256}}
	case r.GetOutput() != nil:
		subject = Subject{job, Digest{SHA256: r.Output.Sha256}}
	}
	return &Statement{
		Type: inTotoType, Subject: [1]Subject{subject}, Kind: kind,
		Predicate: Predicate{Format: format.Receipt.Version, Batch: batch, Job: job, Time: formatTime(atMs), Spec: specOf(spec), Root: r.GetRoot()},
	}
}

func formatTime(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano) }

// Decode is the inverse of [Statement.Encode]. It refuses any other spelling, since
// other programs might read that differently.
func Decode(line []byte) (*Statement, error) {
	s := new(Statement)
	if err := json.Unmarshal(line, s); err != nil {
		return nil, err
	}
	if s.Type != inTotoType || string(s.Encode()) != string(line) || s.Kind != Accepted && s.Kind != NotAccepted && s.Kind != Alarm {
		return nil, errors.New("this version of twinstep does not know its format")
	}
	return s, nil
}

// Hex is bytes that JSON shows in hexadecimal.
type Hex []byte

// MarshalText implements [encoding.TextMarshaler].
func (h Hex) MarshalText() ([]byte, error) {
	return hex.AppendEncode(make([]byte, 0, 2*len(h)), h), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}
