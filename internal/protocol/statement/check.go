package statement

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Check checks the part of an acceptance that does not rest on the coordinators' word:
// that enough workers signed this root for this very job, and that the root ends in the
// output. Whose keys those are is for the caller to check.
func (s *Statement) Check() error {
	if s.Kind != Accepted {
		return nil
	}
	if s.Spec == nil {
		return errors.New("it does not say what was run")
	}
	version, err := format.Receipt.Read("it", s.Format)
	if err != nil {
		return err
	}
	spec := s.Spec.proto()
	if err := s.checkSigners(version, spec); err != nil {
		return err
	}
	if !s.EndsInOutput() {
		return errors.New("the root that the workers signed does not end in this output")
	}
	return s.checkLegs(version, spec)
}

func (s *Statement) checkSigners(version format.Numbers, spec *pb.Spec) error {
	owners, replayed := map[string]bool{}, false
	for _, c := range s.Commitments {
		if !s.signed(version, spec, c) {
			return fmt.Errorf("%s/%s did not sign this root for this job", c.Owner, c.Worker)
		}
		if c.Trusted {
			replayed = true
		} else {
			owners[c.Owner] = true
		}
	}
	if enough := len(owners) >= 2 || replayed && len(owners) == 1; !enough {
		return errors.New("it rests on the word of fewer than two owners")
	}
	if !slices.ContainsFunc(s.Commitments, func(c Commitment) bool { return c.Finish == nil }) {
		return errors.New("no worker has signed for the whole run")
	}
	return nil
}

// signed reports whether a worker signed the root, or else a prefix from which its finisher came to the root.
func (s *Statement) signed(version format.Numbers, spec *pb.Spec, c Commitment) bool {
	if version.Commitment >= 11 {
		spec = trace.ForWorker(spec)
	}
	task := func(c Signer) *pb.Task {
		return &pb.Task{Attempt: c.Attempt, Spec: spec, Platform: c.Platform, Jail: s.Jail}
	}
	if f := c.Finish; f != nil {
		return !c.Trusted && trace.PrefixSignedUnder(version, ed25519.PublicKey(c.Key), task(c.Signer), f.Prefix, c.Signature) &&
			trace.FinishSignedUnder(version, ed25519.PublicKey(f.Key), task(f.Signer), f.Prefix, s.Root, f.Signature)
	}
	return trace.CommitmentSignedUnder(version, ed25519.PublicKey(c.Key), task(c.Signer), &pb.Commitment{Attempt: c.Attempt, Root: s.Root, Signature: c.Signature})
}

// EndsInOutput reports whether an acceptance proves that its root ends in its subject.
func (s *Statement) EndsInOutput() bool {
	spec, output := s.Spec.proto(), s.Subject[0].Digest
	if program.KindOf(spec) == program.StepFunction {
		return len(output.DirHash) == 0 && !trace.MayGoOn(spec) && trace.EndsIn(s.Root, output.SHA256, s.OutputPath)
	}
	layout, _ := trace.LayoutOf(spec)
	end, ended := layout.ParseEnd(s.LastState)
	last := sha256.Sum256(s.LastState)
	finishedWithOutput := ended && !end.Failed && !end.Paused && bytes.Equal(end.Listing[:], output.DirHash)
	return finishedWithOutput && len(output.SHA256) == 0 && trace.EndsIn(s.Root, last[:], s.OutputPath)
}

// Steps returns the length of an accepted run. An executable's is in its last state, and so under the root.
// Nothing proves a last state in a step function's statement.
func (s *Statement) Steps() uint64 {
	spec := s.Spec.proto()
	layout, _ := trace.LayoutOf(spec)
	if end, ended := layout.ParseEnd(s.LastState); ended && program.KindOf(spec) == program.Executable {
		return trace.InWholeRun(spec, end.Step)
	}
	return trace.InWholeRun(spec, spec.Steps)
}
