package ensemble

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/storage/digests"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The memo of the second release has all the facts of a manifest. But its jobs gave no reports, and had a made-up user,
// time zone and number of cores. Their outputs are kept if none of those facts has changed, no name has appeared in the
// folder, and the first member's output is what that member gives today, in the jail and outside.

// laterFlags are those that a lab may have to add to the same command, after an upgrade.
var laterFlags = []string{"keep-session", "clean-env", "may-lose"}

// adopt brings a memo from before version 1 up to date, if it is of this command. Otherwise it says why that cannot be done.
func (e *execution) adopt(old *memo) (obstacle string) {
	switch {
	case old.Command != e.earlierDigest(true) && old.Command != e.earlierDigest(false):
		return "The command or the cluster has changed"
	case slices.ContainsFunc(slices.Collect(maps.Keys(old.Batches)), func(name string) bool { return !e.isMember[name] }):
		return "The earlier release of twinstep made other members of this command"
	}
	old.Version, old.Command, old.Asked, old.Earlier, old.Unconfirmed = memoVersion, e.digest(), asked.AnythingButScratch(), true, true
	return ""
}

// earlierDigest is [execution.digest] as such a memo has it. That had the encoding of the locale, which is not known any more.
func (e *execution) earlierDigest(isUTF8 bool) string {
	return e.digestWith(fmt.Sprint(e.Recorder.StackBytes, isUTF8), laterFlags...)
}

// confirmEarlier comes before any output of such a memo is saved, and before exit 0. c may be nil if the first member is saved.
// A run that has replaced some of its inputs can only be finished.
func (e *execution) confirmEarlier(ctx context.Context, c *client.Client) error {
	if !e.memo.Unconfirmed || e.spentInputs || e.IsJailOnly() {
		return nil
	}
	first := e.members[0]
	dir, err := os.MkdirTemp("", "twinstep-earlier-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	output := filepath.Join(dir, "output")
	if found, err := e.copyOutput(ctx, c, first.Name, output); err != nil {
		return err
	} else if !found {
		return staleError(fmt.Sprintf("An earlier release of twinstep ran the jobs, and %s has no output by which to check them", first.Name))
	}
	terminal.Note("An earlier release of twinstep ran the jobs. To see whether their outputs still hold, %s runs to its end here.", first.Name)
	if err := e.prepare(ctx); err != nil {
		return err
	}
	e.become(first)
	q := e.Comparison(terminal.Note)
	if differing, err := q.RunAgainst(ctx, output); err != nil {
		return err
	} else if differing != "" {
		return staleError(fmt.Sprintf("The earlier release of twinstep gave the job %s another %s", first.Name, differing))
	}
	e.memo.Unconfirmed = false
	return e.remember()
}

// copyOutput copies a member's output from its folder, without what the lab has added there, or else from the cluster.
func (e *execution) copyOutput(ctx context.Context, c *client.Client, member, to string) (found bool, err error) {
	batch, saved := e.memo.Batches[member], e.memo.Folders[member]
	if batch == "" {
		return false, nil
	} else if saved.Batch != batch || !e.isIntact(member) {
		job, err := c.Job(ctx, batch, member)
		if err != nil || job.Job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || job.Job.Alarm {
			return false, err
		}
		return true, c.SaveOutput(ctx, batch, member, to)
	}
	if err := os.CopyFS(to, onlyFiles{os.DirFS(filepath.Join(e.dir, member)), saved.Files}); err != nil {
		return false, err
	}
	return true, nil
}

// onlyFiles is a folder that lists some of its files, and its directories.
type onlyFiles struct {
	fs.FS
	files digests.Files
}

func (o onlyFiles) ReadDir(dir string) ([]fs.DirEntry, error) {
	inside, err := fs.ReadDir(o.FS, dir)
	return slices.DeleteFunc(inside, func(e fs.DirEntry) bool { return !e.IsDir() && o.files[path.Join(dir, e.Name())] == "" }), err
}
