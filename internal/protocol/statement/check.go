package statement

import (
	"crypto/ed25519"
	"errors"
	"fmt"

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
	spec, owners, replayed := s.Spec.proto(), map[string]bool{}, false
	for _, c := range s.Commitments {
		task := &pb.Task{Attempt: c.Attempt, Spec: spec, Platform: c.Platform}
		if !trace.CommitmentSigned(ed25519.PublicKey(c.Key), task, &pb.Commitment{Attempt: c.Attempt, Root: s.Root, Signature: c.Signature}) {
			return fmt.Errorf("%s/%s did not sign this root for this job", c.Owner, c.Worker)
		}
		if c.Trusted {
			replayed = true
		} else {
			owners[c.Owner] = true
		}
	}
	if enough := len(owners) >= 2 || replayed && (len(owners) == 1 || s.Audit); !enough {
		return errors.New("it rests on the word of fewer than two owners")
	}
	// Only the referee can read an executable's files out of its last state.
	switch digest := s.Subject[0].Digest; {
	case trace.Chunked(spec) && len(digest.DirHash) > 0 && len(digest.SHA256) == 0:
	case trace.Chunked(spec) || len(digest.DirHash) > 0 || !trace.EndsIn(s.Root, digest.SHA256, s.OutputPath):
		return errors.New("the root that the workers signed does not end in this output")
	}
	return nil
}
