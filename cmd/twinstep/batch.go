package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// waitPatience lets a night's wait outlast a reboot of the coordinators.
const waitPatience = 30 * time.Minute

func init() { register(forLab, submitCommand, statusCommand, waitCommand, cancelCommand) }

func submitCommand(a *app) *cobra.Command {
	var (
		name     string
		wait     bool
		deadline time.Duration
		options  pb.BatchOptions
	)
	command := &cobra.Command{
		Use:   "submit FILE --batch NAME",
		Short: "Submit a file of jobs as a batch",
		Long: `Durably submits all of the file's jobs, or none. The same file under the same name
again changes nothing; another file under that name is refused.

The file ("-" for standard input) has one job per line. "input" is text that only
the program reads. "input_file" names a file instead, relative to the batch file.

  {"name": "m00001", "program": "ocean", "steps": 200000, "input": "nx=16 ny=16 seed=7 wind=100"}`,
		Example: `  twinstep submit night.jsonl --batch mon --deadline 8h
  twinstep submit check.jsonl --batch check --priority 1 --wait`,
		Args: arguments("FILE"),
	}
	flags := command.Flags()
	flags.StringVar(&name, "batch", "", "the batch's `NAME` (required)")
	flags.BoolVar(&wait, "wait", false, "then wait for every job's outcome; exit 3 unless all are accepted")
	flags.DurationVar(&deadline, "deadline", 0, "end the jobs that are left after this long as unresolved")
	flags.Int32Var(&options.Priority, "priority", 0, "go ahead of batches with a lower `NUMBER`")
	flags.Float64Var(&options.TrustedShare, "trusted-share", 0, "also run this `SHARE` of the jobs, 0 to 1, on a trusted machine")
	command.MarkFlagRequired("batch")

	return a.listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		switch share := options.TrustedShare; {
		case deadline < time.Millisecond && flags.Changed("deadline"):
			return badInput(errors.New("--deadline must be at least 1ms"))
		case !(0 <= share && share <= 1):
			return badInput(errors.New("--trusted-share must be from 0 to 1"))
		}
		options.DeadlineAfterMs = deadline.Milliseconds()
		b, err := submitFile(ctx, c, args[0], name, &options)
		if err != nil {
			return withHint(err, client.ErrExists, "Choose another name for --batch, or see `twinstep status %s`.", name)
		}
		return a.submitted(ctx, command, c, b, wait)
	})
}

func (a *app) submitted(ctx context.Context, command *cobra.Command, c *client.Client, b *pb.Batch, wait bool) error {
	switch {
	case wait:
		note("Submitted %s as %s. The batch carries on if you stop waiting.", count(b.Jobs, "job"), b.Name)
		return a.wait(ctx, command, c, b)
	case a.json:
		return batchView.print(a, these(b))
	}
	a.line("Submitted %s as %s. Follow it with `twinstep wait %[2]s`.", count(b.Jobs, "job"), b.Name)
	return nil
}

func submitFile(ctx context.Context, c *client.Client, path, name string, options *pb.BatchOptions) (*pb.Batch, error) {
	file := os.Stdin
	if path == "-" {
		path = "stdin"
	} else {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, badInput(err)
		}
		defer file.Close()
	}
	lines, err := batchfile.Read(file, path)
	if err != nil {
		return nil, err
	}
	jobs := make([]client.Job, len(lines))
	for i, l := range lines {
		jobs[i] = client.Job{Name: l.Name, Program: l.Program, Steps: l.Steps, Input: l.Input, InputFile: l.InputFile}
	}
	b, err := c.Submit(ctx, name, jobs, options)
	if refused, ok := errors.AsType[*client.JobError](err); ok {
		return nil, &batchfile.Error{File: path, Line: lines[refused.Index].Line, Err: errors.New(refused.Reason)}
	}
	return b, err
}

func statusCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "status [BATCH]",
		Short: "Show how far each batch is, and what holds it up",
		Example: `  twinstep status
  twinstep status mon --json | jq .accepted`,
		Args: arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		waits, err := c.Waits(ctx)
		if err != nil {
			return err
		}
		if len(args) == 0 {
			return explainedBatches(waits).print(a, c.Batches(ctx))
		}
		b, err := c.Batch(ctx, args[0])
		if err != nil {
			return err
		}
		return explainedBatches(waits).print(a, these(b))
	})
}

func waitCommand(a *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "wait BATCH",
		Short: "Wait until every job of a batch has its outcome",
		Long: `Waits until every job has its outcome, and exits 3 unless all were accepted.
Once it has found the batch, it sits out an outage of half an hour, unless
--patience says otherwise.`,
		Example: `  twinstep wait mon && twinstep results mon --out outputs`,
		Args:    arguments("BATCH"),
	}
	return a.listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.Batch(ctx, args[0])
		if err != nil {
			return err
		}
		return a.wait(ctx, command, c, b)
	})
}

func (a *app) wait(ctx context.Context, command *cobra.Command, c *client.Client, b *pb.Batch) (err error) {
	if !command.Flags().Changed("patience") {
		c.Patience = waitPatience
	}
	var bar progress
	for b, err = range c.Watch(ctx, b.Name) {
		if err == nil {
			bar.show(b)
		}
	}
	eraseProgress()
	if err != nil {
		return err
	}
	if a.json {
		err = batchView.print(a, these(b))
	} else {
		a.line("%s ended after %s: %s.", b.Name, between(b.SubmittedMs, b.EndedMs), tally(b))
	}
	if err == nil && b.Alarms > 0 {
		return alarmed(b.Alarms)
	}
	if err == nil && b.Accepted < b.Jobs {
		return exit{fmt.Errorf("%d of %s not accepted", b.Jobs-b.Accepted, count(b.Jobs, "job")), exitNotAccepted,
			fmt.Sprintf("`twinstep results %s` gives the reason for each, and `twinstep retry %[1]s` runs them again.", b.Name)}
	}
	return err
}

func cancelCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:     "cancel BATCH",
		Short:   "End a batch's remaining jobs as unresolved",
		Long:    "Ends the jobs that have no outcome yet as unresolved, for good. Results so far are kept.",
		Example: `  twinstep cancel mon`,
		Args:    arguments("BATCH"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.Cancel(ctx, args[0])
		if err == nil && client.Ended(b) < b.Jobs {
			b, err = c.Wait(ctx, args[0]) // a large batch ends in instalments
		}
		switch {
		case err != nil:
			return err
		case a.json:
			return batchView.print(a, these(b))
		}
		a.line("%s has ended: %s.", b.Name, tally(b))
		return nil
	})
}

func tally(b *pb.Batch) string {
	text := fmt.Sprintf("%d accepted", b.Accepted)
	if b.Audit {
		text = fmt.Sprintf("%d replayed, %s", b.Accepted, count(b.Alarms, "alarm"))
	}
	if b.BothWrong > 0 {
		text += fmt.Sprintf(", %d both-wrong", b.BothWrong)
	}
	if b.Unresolved > 0 {
		text += fmt.Sprintf(", %d unresolved", b.Unresolved)
	}
	if b.Stopped != "" {
		text += " (" + b.Stopped + ")"
	}
	return text
}

func batchState(b *pb.Batch) string {
	switch {
	case b.Alarms > 0:
		return "alarm"
	case b.DroppedMs != 0:
		return "dropped"
	case b.Accepted == b.Jobs:
		return "done"
	case b.Stopped != "":
		return "stopped"
	case client.Ended(b) == b.Jobs:
		return "incomplete"
	case b.Started == 0:
		return "queued"
	}
	return "running"
}

var batchView = explainedBatches(nil)

// explainedBatches also says what each batch waits for.
func explainedBatches(waits map[string]string) view[*pb.Batch] {
	return view[*pb.Batch]{
		none:    "There are no batches yet. `twinstep submit --help` shows how to make one.",
		headers: []string{"BATCH", "STATE", "ENDED", "JOBS", "ACCEPTED", "BOTH-WRONG", "UNRESOLVED", "DISPUTES", "TIME", "REASON"},
		cells: func(b *pb.Batch) []any {
			until := b.EndedMs
			if until == 0 {
				until = time.Now().UnixMilli()
			}
			return []any{b.Name, coloured(batchState(b)), cell{text: fmt.Sprintf("%d%%", percent(b)), right: true},
				b.Jobs, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes, between(b.SubmittedMs, until), cmp.Or(b.Stopped, waits[b.Name])}
		},
		json: func(b *pb.Batch) any {
			return struct {
				Batch        string `json:"batch"`
				State        string `json:"state"`
				Jobs         uint32 `json:"jobs"`
				Started      uint32 `json:"started"`
				Accepted     uint32 `json:"accepted"`
				BothWrong    uint32 `json:"both_wrong"`
				Unresolved   uint32 `json:"unresolved"`
				OpenDisputes uint32 `json:"open_disputes"`
				Alarms       uint32 `json:"alarms"`
				Audit        bool   `json:"audit,omitempty"`
				Priority     int32  `json:"priority"`
				SubmittedMs  int64  `json:"submitted_ms"`
				EndedMs      int64  `json:"ended_ms,omitempty"`
				DroppedMs    int64  `json:"dropped_ms,omitempty"`
				Reason       string `json:"reason,omitempty"`
				Waiting      string `json:"waiting,omitempty"`
			}{b.Name, batchState(b), b.Jobs, b.Started, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes, b.Alarms, b.Audit,
				b.GetOptions().GetPriority(), b.SubmittedMs, b.EndedMs, b.DroppedMs, b.Stopped, waits[b.Name]}
		},
	}
}
