package api

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// lacksOnlyRecords reports whether jobs are those of a batch, but for times and for twinstep's own records in its directories.
// Earlier releases sent those along, so the batch's digests cover them. Only its packs still have them: a repeated exec rewrites its record.
func (c *fileChecker) lacksOnlyRecords(batch *ledgerpb.Batch, jobs []*ledgerpb.StagedJob) bool {
	roots, changes := c.pairDirectories(batch, jobs)
	withOldRoots := digestOfJobs(jobs, func(m *pb.Mount) []byte {
		if root, isPaired := roots[m]; isPaired {
			return root
		}
		return m.Root
	})
	if !bytes.Equal(withOldRoots, batch.Digest) {
		return false
	}
	for _, d := range changes {
		old, oldErr := c.readWithoutTimes(d.old, workspace.IsRecord)
		if given, err := c.withoutTimes(d.given); oldErr != nil || err != nil || !bytes.Equal(old, given) {
			return false
		}
	}
	return true
}

// A changedDirectory is one that has another root in a submission than in the batch of its name.
type changedDirectory struct{ old, given *pb.Mount }

// pairDirectories returns the root that the batch has in the place of each changed directory, and each such change once.
// It leaves out a directory that a drop has deleted.
func (c *fileChecker) pairDirectories(batch *ledgerpb.Batch, jobs []*ledgerpb.StagedJob) (map[*pb.Mount][]byte, map[string]changedDirectory) {
	roots, changes := map[*pb.Mount][]byte{}, map[string]changedDirectory{}
	directories := func(spec *pb.Spec) []*pb.Mount {
		return slices.DeleteFunc(slices.Clone(spec.Files), func(m *pb.Mount) bool { return !isDirectory(m) })
	}
	c.ledger.Browse(func(r ledger.Reader) error {
		for _, job := range jobs {
			logged := ledger.ReadJobNamed(r, batch, job.Name)
			if logged == nil {
				return nil
			}
			isKept := ledger.InputsKept(r, logged)
			scatter(logged)
			old, given := directories(logged.Spec), directories(job.Spec)
			for i := range min(len(old), len(given)) {
				if !bytes.Equal(old[i].Root, given[i].Root) && (isKept || !content.IsBlob(old[i].Pack)) {
					roots[given[i]], changes[string(old[i].Root)+string(given[i].Root)] = old[i].Root, changedDirectory{old[i], given[i]}
				}
			}
			for _, copied := range job.Copied {
				if i := indexOfCopy(job.Spec.Files, copied); i >= 0 && roots[job.Spec.Files[i]] != nil {
					roots[copied] = roots[job.Spec.Files[i]]
				}
			}
		}
		return nil
	})
	return roots, changes
}
