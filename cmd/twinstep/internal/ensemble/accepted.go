package ensemble

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/digests"
)

// agreed are the files of one member that were the same in the jail and outside. Its accepted output must have them too.
type agreed struct {
	Member string        `json:"member"`
	Files  digests.Files `json:"files"`
}

// disagreements returns those that its saved output does not have.
func (e *execution) disagreements() []string {
	a := e.memo.Agreed
	if e.IsJailOnly() || e.memo.Batches[a.Member] == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.Files)), func(name string) bool {
		return e.memo.Folders[a.Member].Files[name] == a.Files[name] || e.MayDiffer(name)
	})
}

// compareAccepted comes before exit 0. Two runs here can share a date, or a toss of a coin, that the job did not.
// So a file that differs is excused if the job's own clock and chance change it here too.
func (e *execution) compareAccepted(ctx context.Context, c *client.Client) error {
	a, names := e.memo.Agreed, e.disagreements()
	if len(names) == 0 {
		return nil
	}
	batch := e.memo.Batches[a.Member]
	if len(e.inputsInDir(e.memo.Manifest)) > 0 {
		terminal.Note("Warning: the job %s has another %s than it had on this machine. The clock or chance may be the cause. That cannot be tried, since outputs have replaced its inputs.", a.Member, names[0])
		return nil
	}
	terminal.Note("The job %s has another %s than it had on this machine. To see whether the clock or chance is the cause, it runs here again.", a.Member, names[0])
	job, err := c.Job(ctx, batch, a.Member)
	if err == nil && e.Limits.Captured == nil {
		err = e.prepare(ctx)
	}
	if err != nil {
		return err
	}
	e.become(e.members[slices.IndexFunc(e.members, func(m Member) bool { return m.Name == a.Member })])
	q := e.Comparison(terminal.Note)
	q.MaxSteps = e.bound
	files, err := q.RunAs(ctx, job.Job.Spec)
	if err != nil {
		return err
	}
	maps.DeleteFunc(a.Files, func(name, digest string) bool { return files[name] != digest })
	e.memo.Agreed = a
	if names = e.disagreements(); len(names) == 0 {
		return nil
	}
	return cli.Exit(fmt.Errorf("the accepted output of %s has another %s than its runs on this machine, in the jail and outside, so do not use the outputs in %s", a.Member, names[0], e.dir), cli.ExitNotAccepted,
		fmt.Sprintf("`twinstep audit %s` shows whether its workers are at fault. If the difference does no harm, give `--may-differ %s`.", batch, show.ShellWord(names[0])))
}
