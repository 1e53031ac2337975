package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func submitCommand(a *cli.App) *cobra.Command {
	var (
		name, dir string
		wait      bool
	)
	command := &cobra.Command{
		Use:   "submit FILE --batch NAME",
		Short: "Submit a file of jobs as a batch",
		Long: `Durably submits all of the file's jobs, or none. The same file under the same name
again changes nothing, not even the batch's options: if you give others, it warns you.
Another file under that name is refused, and so are options that ask for more protection
from colluders than the batch has.

With --out it also waits, and saves the outputs as "twinstep results --out" does. It exits
0 only once DIR has every job's output, no recall is open and there is no alarm. If it is
interrupted, the same command carries on, so a workflow engine can run it as one step.
A new DIR appears only once it is whole. On exit 3, the outputs are in DIR.incomplete-* instead.

The file ("-" for standard input) has one job per line. "input" is text that only
the program reads. "input_file" names a file instead, relative to the batch file.
A file named .csv or .tsv has a column for each field. For a table of parameters, see "twinstep sweep".

  {"name": "m00001", "program": "ocean", "steps": 200000, "input": "nx=16 ny=16 seed=7 wind=100"}`,
		Example: `  twinstep submit night.jsonl --batch mon --deadline 8h
  twinstep submit check.jsonl --batch check --priority 1 --wait --out outputs`,
		Args: cli.Arguments("FILE"),
	}
	flags := command.Flags()
	flags.StringVar(&name, "batch", "", "the batch's `NAME` (required)")
	// Gains one command for a script, with the outcome as its exit status. It is off because a batch can take all night; turn it on when the
	// next step needs the outputs. The gain was not measured. No journal entry is about it.
	flags.BoolVar(&wait, "wait", false, "then wait for every job's outcome; exit 3 unless all are accepted")
	flags.StringVar(&dir, "out", "", "then wait, and save each accepted output in `DIR`")
	batchOptions := cli.AddBatchFlags(flags)
	command.MarkFlagRequired("batch")

	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		options, err := batchOptions()
		switch {
		case err != nil:
			return err
		case cli.RunTimePattern(flags) != "":
			return cli.BadInput(errors.New(`--run-time takes one length here: for each job's own, give its line a "run_time"`))
		case flags.Changed("out"):
			dir = hostpath.Clean(dir)
			if err := outputs.CheckOutputFolder(dir); err != nil { // better known now than in the morning
				return cli.BadInput(fmt.Errorf("--out: %w", err))
			}
		}
		b, err := submitFile(ctx, c, args[0], name, dir, options)
		if err != nil {
			return cli.WithHint(err, client.ErrExists, "Choose another name for --batch, or see `twinstep status %s`.", name)
		}
		if flags.Changed("out") {
			terminal.Note("%s The batch carries on if you stop waiting.", describeSubmission(b, options))
			return awaitOutputs(ctx, a, command, c, b, dir)
		}
		return submitted(ctx, a, command, c, b, options, wait)
	})
}

// warnOfKeptOptions tells whoever submits or retries onto a batch with other options
// that theirs are not in force. It cannot fail the command: scripts count on a repeat.
// The node has refused options that would protect the results better.
func warnOfKeptOptions(b *pb.Batch, asked *pb.BatchOptions) (warned bool) {
	differ := func(flag string, kept, asked any) {
		if kept != asked {
			terminal.Note("Warning: %s already existed, and keeps %s %v, not %v.", b.Name, flag, kept, asked)
			warned = true
		}
	}
	deadline := func(o *pb.BatchOptions) any {
		if o.GetDeadlineAfterMs() == 0 {
			return "unset"
		}
		return time.Duration(o.DeadlineAfterMs) * time.Millisecond
	}
	differ("--priority", b.Options.GetPriority(), asked.Priority)
	differ("--deadline", deadline(b.Options), deadline(asked))
	differ("--trusted-share", b.Options.GetTrustedShare(), asked.TrustedShare)
	differ("--draw-share", cmp.Or(b.Options.GetDrawShare(), draw.DefaultShare), cmp.Or(asked.DrawShare, draw.DefaultShare))
	differ("--both-at-once", b.Options.GetBothAtOnce(), asked.BothAtOnce)
	differ("--leg", cmp.Or(cli.LegIn(b.Options).String(), "unset"), cmp.Or(cli.LegIn(asked).String(), "unset"))
	if warned {
		terminal.Note("For the options that you asked for, choose another name with --batch.")
	}
	return warned
}

func describeSubmission(b *pb.Batch, asked *pb.BatchOptions) string {
	if warnOfKeptOptions(b, asked) {
		return fmt.Sprintf("%s is unchanged, with %s.", b.Name, terminal.Count(b.Jobs, "job"))
	}
	return fmt.Sprintf("Submitted %s as %s.", terminal.Count(b.Jobs, "job"), b.Name)
}

func submitted(ctx context.Context, a *cli.App, command *cobra.Command, c *client.Client, b *pb.Batch, asked *pb.BatchOptions, wait bool) error {
	news := describeSubmission(b, asked)
	switch {
	case wait:
		terminal.Note("%s The batch carries on if you stop waiting.", news)
		return await(ctx, a, command, c, b)
	case a.Out.JSON:
		return show.Batches.Print(a.Out, show.These(b))
	}
	a.Out.Line("%s Follow it with `twinstep wait %s`.", news, b.Name)
	return nil
}

func submitFile(ctx context.Context, c *client.Client, path, name, out string, options *pb.BatchOptions) (*pb.Batch, error) {
	file, err := cli.OpenInput(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if path == "-" {
		path = "stdin"
	}
	lines, err := batchfile.Read(file, path)
	if err != nil {
		return nil, err
	}
	if err := ensemble.CheckSweep(ctx, c, lines); err != nil {
		return nil, err
	}
	if cli.LegIn(options) == (batchfile.Leg{}) {
		leg, err := batchfile.LegOf(lines, path)
		if err != nil {
			return nil, err
		}
		cli.SetLeg(options, leg)
	}
	jobs := make([]client.Job, len(lines))
	for i, l := range lines {
		jobs[i] = client.Job{Name: l.Name, Program: l.Program, Steps: l.Steps, Input: l.Input, InputFile: l.InputFile, Args: l.Args, RunTime: l.RunTime, Cells: l.Cells}
		for _, f := range l.Files {
			file := client.File{Name: f.Name, Path: f.Path, OutputOf: f.OutputOf, From: f.From}
			if f.Text != nil {
				file.Data = []byte(*f.Text)
			}
			jobs[i].Files = append(jobs[i].Files, file)
		}
	}
	defer terminal.Waiting("submitting " + terminal.Count(len(jobs), "job"))()
	b, err := c.Submit(ctx, name, jobs, options)
	if errors.Is(err, client.ErrExists) && out != "" { // the same command may since have made that folder, inside one that the jobs are given
		for _, job := range jobs {
			for i := range job.Files {
				job.Files[i].Without = out
			}
		}
		b, err = c.Submit(ctx, name, jobs, options)
	}
	if refused, ok := errors.AsType[*client.JobError](err); ok {
		return nil, &batchfile.Error{File: path, Line: lines[refused.Index].Line, Err: errors.New(refused.Reason)}
	}
	return b, err
}

func statusCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "status [BATCH]",
		Short: "Show how far each batch is, and what holds it up",
		Long: `Shows how far each batch is, what the fleet's slots are doing, and who is missing or cloned.
With a batch, it counts what its open jobs wait for, and lists the first that are running.
WORK LEFT is what one slot would need. With --run-time it is known before any worker has come.
DONE and LEFT rest on what workers say of their runs. An executable runs to its exit, so the
time left is unknown until one of the batch's runs has finished.`,
		Example: `  twinstep status
  twinstep status mon --json | jq .accepted`,
		Args: cli.Arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		waits, err := c.Outlooks(ctx)
		if err != nil {
			return err
		}
		if len(args) == 0 {
			if fleet, err := c.Fleet(ctx); err == nil && !a.Out.JSON && len(waits.Reasons)+len(waits.Outlooks)+len(fleet.Clones) > 0 {
				defer show.FleetNotes(fleet)
			}
			return show.ExplainedBatches(waits).Print(a.Out, c.Batches(ctx))
		}
		b, err := c.Batch(ctx, args[0])
		if err != nil {
			return err
		}
		if err := show.ExplainedBatches(waits).Print(a.Out, show.These(b)); err != nil || a.Out.JSON {
			return err
		}
		show.OpenJobs(a.Out, waits.OpenJobs[b.Name])
		open, err := c.FindJobs(ctx, &pb.FindJobsRequest{Batch: b.Name, Filter: pb.JobFilter_JOB_FILTER_OPEN})
		show.RunningJobs(a.Out, open.GetJobs())
		return err
	})
}

func waitCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "wait BATCH",
		Short: "Wait until every job of a batch has its outcome",
		Long: `Waits until every job has its outcome and no recall is open, of its own jobs or of those
that they were built on. It exits 3 unless all were accepted, none has an alarm or a lost
output, and no recall is blocked. If the batch is stuck, it says why.
If the batch is paused, or needs a lost file to be uploaded again, it says so and exits 3.
Once it has found the batch, it sits out an outage of half an hour, unless
--timeout says otherwise.`,
		Example: `  twinstep wait mon && twinstep results mon --out outputs`,
		Args:    cli.Arguments("BATCH"),
	}
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.Batch(ctx, args[0])
		if err != nil {
			return err
		}
		return await(ctx, a, command, c, b)
	})
}

func await(ctx context.Context, a *cli.App, command *cobra.Command, c *client.Client, b *pb.Batch) error {
	outputs.SitOutOutages(command, c)
	b, err := outputs.Follow(ctx, c, b)
	if err != nil {
		return err
	}
	if a.Out.JSON {
		err = show.Batches.Print(a.Out, show.These(b))
	} else if b.Paused == "" {
		a.Out.Line("%s ended after %s: %s.", b.Name, terminal.Between(b.SubmittedMs, b.EndedMs), show.Tally(b))
	}
	switch answer := usable.OfBatch(b); {
	case err != nil || answer == usable.Yes:
		return err
	case b.Paused != "":
		return outputs.Paused(b)
	case answer == usable.Alarmed:
		return alarmed(b.Alarms, cli.ExitNotAccepted,
			fmt.Sprintf("`twinstep alarms %s` names the jobs and who vouched, and `twinstep retry %[1]s` runs them again.", b.Name))
	case b.Accepted < b.Jobs:
		return cli.Exit(fmt.Errorf("%d of %s not accepted", b.Jobs-b.Accepted, terminal.Count(b.Jobs, "job")), cli.ExitNotAccepted,
			fmt.Sprintf("`twinstep results %s` gives the reason for each. ", b.Name)+outputs.AfterFailures(b.Name, "JOB", int(b.Failed), int(b.Jobs-b.Accepted-b.Failed)))
	}
	return cli.Exit(errors.New(report.Unsettled(b)), cli.ExitNotAccepted, fmt.Sprintf("`twinstep report %s` says what to do.", b.Name))
}

func cancelCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:     "cancel BATCH [JOB]",
		Short:   "End a batch's remaining jobs, or one job, as unresolved",
		Long:    "Ends the jobs that have no outcome yet as unresolved, for good, and gives up the batch's\naudits. Results so far are kept. Those that are in doubt are still checked.",
		Example: "  twinstep cancel mon\n  twinstep cancel mon m00417",
		Args:    cli.Arguments("BATCH", "[JOB]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 2 {
			return cancelJob(ctx, a, c, args[0], args[1])
		}
		b, err := c.Cancel(ctx, args[0])
		if err == nil {
			b, err = c.Batch(ctx, args[0]) // with all its recalls
		}
		if recalled := b.GetOpenRecalls() + b.GetBlockedRecalls(); recalled > 0 {
			terminal.Note("%s still recalled. `twinstep wait %s` says whether the batch can be used.", terminal.Count(recalled, "result"), b.Name)
		}
		switch {
		case err != nil:
			return err
		case a.Out.JSON:
			return show.Batches.Print(a.Out, show.These(b))
		}
		a.Out.Line("%s has ended: %s.", b.Name, show.Tally(b))
		return nil
	})
}

func cancelJob(ctx context.Context, a *cli.App, c *client.Client, batch, name string) error {
	job, err := c.CancelJob(ctx, batch, name)
	switch {
	case err != nil:
		return withJobHint(err)
	case !job.Cancelled:
		return fmt.Errorf("%s has already ended, and stays as it is", name)
	case a.Out.JSON:
		return show.Story(a.Out, batch, &pb.GetJobResponse{Job: job})
	case job.Result == nil:
		a.Out.Line("%s will not run. It counts as unresolved once its turn has come.", name)
	default:
		a.Out.Line("%s is cancelled, and has ended as unresolved.", name)
	}
	return nil
}

func pauseCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "pause BATCH",
		Short: "Start no more jobs of a batch for now",
		Long: `Starts no more jobs of a batch until it is resumed. The jobs that have started run to
their end, and a deadline goes on counting. "twinstep wait" exits 3 on a paused batch,
but "exec" and "submit --out" wait until it is resumed.

A batch of 100 jobs or more begins with 20 that are drawn at random. It pauses by
itself if all of those fail, unless it is a retry. Other jobs start while those 20 run,
so more than 20 may have started by then.`,
		Example: `  twinstep pause mon`,
		Args:    cli.Arguments("BATCH"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.Pause(ctx, args[0])
		if err != nil {
			return err
		}
		if b.Paused == "" {
			return fmt.Errorf("%s has no job left to start", b.Name)
		}
		return show.Batches.Print(a.Out, show.These(b))
	})
}

func resumeCommand(a *cli.App) *cobra.Command {
	var priority int32
	command := &cobra.Command{
		Use:   "resume BATCH",
		Short: "Let a paused batch go on, or change a batch's priority",
		Long: `Lets a paused batch go on. It will not pause by itself a second time.

With --priority it also changes the priority, of a batch that is running too.
The runs that workers already have keep their places.`,
		Example: `  twinstep resume mon && twinstep wait mon
  twinstep resume mon --priority 2`,
		Args: cli.Arguments("BATCH"),
	}
	command.Flags().Int32Var(&priority, "priority", 0, "from now on, go ahead of your lab's batches with a lower `NUMBER`")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var b *pb.Batch
		if !command.Flags().Changed("priority") {
			b, err = c.Resume(ctx, args[0])
		} else if b, err = c.ResumeAt(ctx, args[0], priority); err == nil {
			terminal.Note("%s has priority %d.", b.Name, b.Options.GetPriority())
		}
		if err != nil {
			return err
		}
		return show.Batches.Print(a.Out, show.These(b))
	})
}

func retryCommand(a *cli.App) *cobra.Command {
	var (
		name string
		wait bool
	)
	command := &cobra.Command{
		Use:   "retry BATCH",
		Short: "Resubmit the jobs that were not accepted or have an alarm, as a new batch",
		Long: `Makes a new batch of the jobs of an ended one that are both-wrong or unresolved,
or have an alarm. They keep their names, inputs and version of the program. The batch keeps its priority and
trusted share, and has no deadline. Jobs that an earlier retry has made good are left out.
Repeating the command changes nothing. A batch of that
name that has these jobs already keeps its own options, and you are warned if they differ.

An alarm is passed on to the jobs that were built on the wrong output, and retry follows it.
It first retries the earlier batches whose wrong outputs this one was built on, and afterwards
the later ones that were built on this. Each becomes BATCH-retry, and is given the new outputs.
So the command waits between them. If it is interrupted, the same command carries on.`,
		Example: `  twinstep retry mon --wait
  twinstep results mon-retry --out outputs    # beside those of mon`,
		Args: cli.Arguments("BATCH"),
	}
	command.Flags().StringVar(&name, "batch", "", "the new batch's `NAME` (default BATCH-retry, or BATCH-retry-2 and so on if that has other jobs)")
	// Gains one command for a script, with the outcome as its exit status. It is off because a batch can take all night; turn it on when the
	// next step needs the outputs. The gain was not measured. No journal entry is about it.
	command.Flags().BoolVar(&wait, "wait", false, "then wait for every job's outcome; exit 3 unless all are accepted")

	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		ended, err := c.Batch(ctx, args[0])
		if err != nil {
			return err
		}
		var made []*pb.Batch
		var spent error
		for b, err := range c.Retry(ctx, args[0], name) {
			if err != nil {
				return cli.WithHint(err, client.ErrExists, "Choose another name with --batch.")
			}
			outputs.SitOutOutages(command, c)
			endedBadly := b.EndedMs != 0 && (b.Alarms > 0 || b.Accepted < b.Jobs)
			if endedBadly {
				if good, err := isMadeGood(ctx, c, b.Name); err != nil {
					return err
				} else if good {
					continue
				}
			}
			asked := b.Options
			if made = append(made, b); b.RetryOf == ended.Id || labs.Short(b.Name) == labs.Short(cmp.Or(name, args[0]+"-retry")) {
				asked = &pb.BatchOptions{Priority: ended.Options.GetPriority(), TrustedShare: ended.Options.GetTrustedShare(), DrawShare: ended.Options.GetDrawShare()}
				cli.SetLeg(asked, cli.LegIn(ended.Options))
			}
			if endedBadly && !wait {
				spent = cli.Exit(fmt.Errorf("%s has ended already, and some of its jobs have no sound output; nothing was run again", b.Name),
					cli.ExitNotAccepted, fmt.Sprintf("`twinstep retry %s` runs those.", b.Name))
			} else if wait { // but only once the whole chain has been submitted
				terminal.Note("%s The batch carries on if you stop waiting.", describeSubmission(b, asked))
			} else if err := submitted(ctx, a, command, c, b, asked, false); err != nil {
				return err
			}
		}
		if made == nil {
			terminal.Note("Every job of %s has an accepted output with no alarm, there or in an earlier retry, so there is nothing to retry.", args[0])
		}
		for i := 0; wait && i < len(made); i++ {
			err = cmp.Or(err, await(ctx, a, command, c, made[i]))
		}
		return cmp.Or(err, spent)
	})
}

// isMadeGood reports whether every job of a batch has a sound output, there or in a retry.
func isMadeGood(ctx context.Context, c *client.Client, batch string) (bool, error) {
	runs, err := c.BestRuns(ctx, batch)
	for _, run := range runs {
		if !run.IsSound() {
			return false, nil
		}
	}
	return len(runs) > 0, err
}
