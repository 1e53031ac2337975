package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func resultsCommand(a *cli.App) *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "results BATCH",
		Short: "List the jobs that have ended, and download their outputs",
		Long: `Lists the jobs that have ended so far. A job's outcome and digest never change.
Its line says "recalled" while its output, or one that it was built on, is being checked
again, and "lost" while no node has it. It gets an "alarm" for good if its output is
shown to be wrong.

With --out, it saves each accepted output that has no alarm as DIR/NAME, checked
against its digest. For an executable that is a folder of the files that it wrote,
and the digest is that of what sha256sum prints for them, sorted by name.
People then see only the jobs that fell short; --json still lists all.
It exits 3 if a job has no output, because it has not ended, was not accepted, has
an alarm or is lost. It also exits 3 while an output that it saved, or one that it was
built on, has a recall that is open or blocked.
Whatever has a job's name and is not exactly its output is moved into a hidden folder
in DIR, so that it cannot pass for that. Nothing is deleted. The outputs are synced to
the disk before the command ends.`,
		Example: `  twinstep results mon --out outputs
  twinstep results mon --json | jq -r 'select(.outcome != "accepted") | .name'`,
		Args: cli.Arguments("BATCH"),
	}
	command.Flags().StringVar(&dir, "out", "", "save each accepted output in `DIR`")

	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		if dir == "" {
			return show.Results.Print(a.Out, c.Results(ctx, args[0]))
		}
		ctx, stop := cli.Interruptible(ctx) // to leave no partial file
		defer stop()
		folder := &client.Folder{Path: hostpath.Clean(dir)}
		if err := outputs.TakeUpIncomplete(ctx, c, args[0], folder.Path); err != nil {
			return err
		}
		return download(ctx, a, c, args[0], folder, dir, func(context.Context) error { return nil })
	})
}

// awaitOutputs waits for a batch and saves its outputs. It waits again if a result
// has been recalled in between, or the download is the first to find an output lost. It fetches again what has gone from a new folder before that has its name.
func awaitOutputs(ctx context.Context, a *cli.App, command *cobra.Command, c *client.Client, b *pb.Batch, dir string) (err error) {
	ctx, stop := cli.Interruptible(ctx)
	defer stop()
	draft, release, err := outputs.OpenDraft(dir, b)
	if err != nil {
		return err
	}
	keep := true // what it has fetched, for the same command
	defer func() { release(keep) }()
	outputs.SitOutOutages(command, c)
	wait := func(ctx context.Context) (err error) {
		if b, err = outputs.FollowToSave(ctx, c, b); err == nil && b.Paused != "" {
			err = outputs.Paused(b)
		}
		keep = err == nil || ctx.Err() != nil || errors.Is(err, client.ErrUnavailable) // otherwise the lab may never come back for it
		return err
	}
	for again := true; again; {
		folder := &client.Folder{Path: draft, Hidden: draft != dir && draft != outputs.Incomplete(dir, b)}
		err = download(ctx, a, c, b.Name, folder, dir, wait)
		missing, incomplete := errors.AsType[*client.IncompleteError](err)
		if err != nil && !incomplete {
			return err
		}
		again = incomplete && (missing.Recalled > 0 || missing.Lost > int(b.LostOutputs)) || draft != dir && folder.HasChanged()
	}
	if _, absent := os.Stat(dir); err != nil && absent != nil {
		defer terminal.Note("The batch is not whole, so %s is called %s. `twinstep results %s --out %[1]s` renames it.", show.ShellWord(dir), outputs.Incomplete(dir, b), b.Name)
		dir = outputs.Incomplete(dir, b)
	}
	failed := outputs.Publish(ctx, draft, dir)
	keep = failed != nil
	return cmp.Or(failed, err)
}

// download saves a batch's outputs in a folder, which people will know as shownDir, once wait has returned.
func download(ctx context.Context, a *cli.App, c *client.Client, batch string, folder *client.Folder, shownDir string, wait func(context.Context) error) error {
	var missing *client.IncompleteError
	ours, dir, unlock := map[string]bool{}, folder.Path, func() {}
	defer func() { unlock() }()
	defer outputs.NoteMoved(folder)
	var b *pb.Batch
	ready := func(ctx context.Context) (err error) {
		if err := wait(ctx); err != nil {
			return err
		}
		if b, err = c.Batch(ctx, batch); err != nil { // a mistyped name makes no folder
			return err
		}
		if err := cli.BeforeSaving(ctx, c); err != nil {
			return err
		}
		held, err := outputs.AwaitFolder(ctx, dir)
		if err == nil {
			unlock = held
		}
		return err
	}
	results := func(yield func(*pb.JobResult, error) bool) {
		for r, err := range c.DownloadTo(ctx, batch, folder, ready) {
			if errors.As(err, &missing) || !yield(r, err) {
				return
			}
			ours[r.GetName()] = true
		}
	}
	where := func() string {
		if _, absent := os.Stat(shownDir); missing != nil && absent != nil && dir != shownDir {
			return outputs.Incomplete(shownDir, b)
		}
		return shownDir
	}
	if err := show.Downloads(a.Out, results, where); err != nil {
		return err
	}
	if b.DroppedMs == 0 {
		warnOfOtherFiles(dir, batch, ours)
	} else {
		terminal.Note("The outputs of %s have been dropped, so none can be downloaded.", batch)
	}
	if missing == nil {
		return nil
	}
	hint := outputs.AfterFailures(batch, missing.FirstFailed, missing.Failed, missing.NotAccepted+missing.Alarmed-missing.Failed)
	if missing.Blocked+missing.Unrepeated > 0 {
		hint = fmt.Sprintf("`twinstep report %s` says what to do.", batch)
	}
	if missing.Unended+missing.Recalled+missing.Lost > 0 {
		hint = fmt.Sprintf("Run `twinstep wait %s`, and then this command again.", batch)
	}
	return cli.Exit(missing, cli.ExitNotAccepted, hint)
}

// warnOfOtherFiles points out what may be left from another night. It is no error,
// because the outputs of a retry belong beside those of its batch.
func warnOfOtherFiles(dir, batch string, ours map[string]bool) {
	entries, _ := os.ReadDir(dir)
	others := slices.DeleteFunc(entries, func(e os.DirEntry) bool { return ours[e.Name()] || strings.HasPrefix(e.Name(), ".") })
	if len(others) > 0 {
		terminal.Note("Warning: %s also holds %s that %s did not produce, such as %s.", dir, terminal.Count(len(others), "file"), batch, others[0].Name())
	}
}

func jobCommand(a *cli.App) *cobra.Command {
	var out string
	var leg uint32
	command := &cobra.Command{
		Use:   "job BATCH JOB",
		Short: "Tell one job's story: who ran it, who disagreed, and how it ended",
		Long: `Tells one job's story. With --out it also saves the job's output. If an executable
has failed, that is the folder of the files that it wrote until then. It exits 3 if the
output that it saved is recalled, and so may yet prove wrong.

If the job runs in legs and has no output yet, --out saves its files as of the last
accepted leg, and exits 3, since they are not final.`,
		Example: `  twinstep job mon m00417
  twinstep job mon m00418 --out crashed`,
		Args: cli.Arguments("BATCH", "JOB"),
	}
	command.Flags().StringVar(&out, "out", "", "save the job's output, or the files of a job that failed, at `PATH`")
	command.Flags().Uint32Var(&leg, "leg", 0, "tell of leg `N` of a job that runs in legs (default the latest)")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := outputs.CheckUnused(out); err != nil {
			return err
		}
		r, err := c.Story(ctx, args[0], args[1], leg)
		if err != nil {
			return withJobHint(err)
		}
		if err := show.Story(a.Out, args[0], r); err != nil || out == "" {
			return err
		}
		soFar := leg == 0 && r.Job.Result.GetOutput() == nil && len(r.EarlierLegs) > 0
		if soFar {
			leg = uint32(len(r.EarlierLegs))
		}
		if err = c.SaveLeg(ctx, args[0], args[1], leg, hostpath.Clean(out)); err == nil && soFar {
			return cli.Exit(fmt.Errorf("%s has no output yet, so %s is what it had after leg %d, at step %d", args[1], out, leg, r.Job.Leg.After), cli.ExitNotAccepted,
				fmt.Sprintf("`twinstep wait %s` waits for the end.", args[0]))
		}
		if _, inDoubt := errors.AsType[*client.IncompleteError](err); inDoubt {
			return cli.Exit(err, cli.ExitNotAccepted, fmt.Sprintf("`twinstep wait %s` says whether it can be used.", args[0]))
		}
		return err
	})
}
