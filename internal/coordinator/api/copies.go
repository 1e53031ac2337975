package api

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job that uses a small output has a copy of it in its record. Those of a batch can take a hundred
// times the bytes of its submission. So they are left out, and read only when they are needed.
// They are found by their digest, so a job may be cloned meanwhile.
type copies map[string]func(ledger.Reader) []byte

func (c copies) leaveOut(m *pb.Mount, read func(ledger.Reader) []byte) {
	if m.OutputOf != "" && len(m.Pack.GetInline()) > 0 {
		m.Pack.Inline, c[string(m.Pack.Sha256)] = nil, read
	}
}

// isLeftOut reports whether a mount is of a small output, and lacks its bytes.
func isLeftOut(m *pb.Mount) bool {
	return m.OutputOf != "" && !content.IsBlob(m.Pack) && uint64(len(m.Pack.GetInline())) < m.Pack.GetSize()
}

// putBack gives a mount its bytes, if it lacks them.
func (c copies) putBack(r ledger.Reader, m *pb.Mount) error {
	if !isLeftOut(m) {
		return nil
	}
	if read := c[string(m.Pack.Sha256)]; read != nil {
		m.Pack.Inline = read(r)
	}
	if !content.Valid(m.Pack) {
		return apierror.Unavailable("the output of %s has just been dropped", m.OutputOf)
	}
	return nil
}

// fill returns the first few jobs, and at least one, with their copies.
func (c copies) fill(l Ledger, jobs []*ledgerpb.StagedJob) (filled []*ledgerpb.StagedJob, err error) {
	const enoughBytes = 1 << 20
	err = l.Browse(func(r ledger.Reader) error {
		for bytes := uint64(0); len(filled) < len(jobs) && bytes < enoughBytes; {
			job := jobs[len(filled)]
			if slices.ContainsFunc(job.Spec.Files, isLeftOut) {
				job, bytes = proto.CloneOf(job), bytes+inlineBytesOf(job.Spec.Files)
			}
			for _, m := range job.Spec.Files {
				if err := c.putBack(r, m); err != nil {
					return err
				}
			}
			filled = append(filled, job)
		}
		return nil
	})
	return filled, err
}
