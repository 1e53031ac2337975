package capture

import (
	"context"
	"os"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
)

// The first run outside is in a copy that has another path than the lab's folder. To show it at the real path needs a user namespace,
// which many systems refuse, and hides what the copy lacks, such as an MPI that is installed there. So that is done only when needed.
// See journal/false-alarms.md.

// tryOwnPath repeats the run outside at the path that a job sees. If helps says so of its folder, the comparison begins again from that run.
// So the path excuses nothing.
func (q *Comparison) tryOwnPath(ctx context.Context, helps func(dir string) (bool, error)) (isCause bool, err error) {
	if q.hasTriedOwnPath || q.native.Root.IsImage {
		return false, nil
	}
	q.hasTriedOwnPath = true
	own := *q
	own.dir, own.native.AtOwnPath = q.folder("own-path"), true
	if err := os.Mkdir(own.dir, 0o777); err != nil {
		return false, err
	} else if _, err := own.native.Run(ctx, own.folder(bare)); err != nil {
		q.detail("Warning: the run outside has its folder at another path than a job has. It was tried at the same path, but failed: %v.", err)
		return false, ctx.Err()
	} else if isCause, err := helps(own.folder(bare)); !isCause || err != nil {
		return false, err
	}
	q.detail("The path of its folder may be the cause, so the run outside is repeated at the path that a job has.")
	if err := os.Rename(q.folder(jailed), own.folder(jailed)); err != nil {
		return true, err
	}
	err = own.judge(ctx)
	q.Agreed = own.Agreed
	return true, err
}

// tryIfPathIsWritten comes before the other experiments. A second run outside has yet another path, and would put it down to chance,
// along with all that a longer path has moved.
func (q *Comparison) tryIfPathIsWritten(ctx context.Context, differences []outside.Difference) (isCause bool, err error) {
	if !outside.NamesItsCopy(q.folder(bare), differences) {
		return false, nil
	}
	return q.tryOwnPath(ctx, func(string) (bool, error) { return true, nil })
}
