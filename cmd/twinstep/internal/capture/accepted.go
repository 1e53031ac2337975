package capture

import (
	"context"
	"maps"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/digests"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Both runs of a comparison are on this machine. What it says of them holds for the output that is saved only if that has the same files.

// noteAgreed follows the first two runs, which differ in these files.
func (q *Comparison) noteAgreed(differences []outside.Difference) (err error) {
	q.Agreed, err = digests.OfFolder(q.folder(jailed))
	for _, d := range differences {
		delete(q.Agreed, d.Name)
	}
	maps.DeleteFunc(q.Agreed, func(name, _ string) bool { return name == folder.RecordName })
	return err
}

// MayDiffer reports whether --may-differ names a file.
func (c *Check) MayDiffer(name string) bool {
	return (&Comparison{mayDiffer: c.mayDiffer}).isAllowed(outside.Difference{Name: name})
}

// RunAs returns the files of one more run in the jail, which has the clock and the chance of a job of a batch.
func (q *Comparison) RunAs(ctx context.Context, spec *pb.Spec) (digests.Files, error) {
	release, err := q.prepare()
	if err != nil {
		return nil, err
	}
	defer release()
	q.trial.seed, q.trial.submitted = spec.Seed, spec.Submitted
	if err := q.trial.runPlainly(ctx, 1, q.MaxSteps, q.folder(jailed)); err != nil {
		return nil, failedInJail(err)
	}
	return digests.OfFolder(q.folder(jailed))
}
