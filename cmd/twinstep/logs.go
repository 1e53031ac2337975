package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/notify"
)

// followGap is also how often a run hands its worker what it has printed.
const followGap = time.Second

func logsCommand(a *cli.App) *cobra.Command {
	var follow bool
	command := &cobra.Command{
		Use:   "logs BATCH JOB",
		Short: "Show what a job prints, also while it runs",
		Long: `Shows a job's standard output and standard error, without control codes.

While the job runs, they come from its worker, which may lie. Each such line begins with
"[unverified]", and only the last 16 KiB of each stream are kept. A program that does not
flush what it prints shows nothing until its buffer is full.

Once the job has ended or failed, they come from its verified output: the last 4 MiB of each.
"twinstep job BATCH JOB --out DIR" saves them whole, with its other files.`,
		Example: `  twinstep logs mon m00417 --follow`,
		Args:    cli.Arguments("BATCH", "JOB"),
	}
	// Shows a running job's lines as they come. It is off because it lasts as long as the job, and keeps a worker sending. Turn it on to
	// watch one job. The gain was not measured. See journal/live-logs.md.
	command.Flags().BoolVarP(&follow, "follow", "f", false, "go on through both of the job's runs, and end with its verified output")
	return a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		shown := show.Logs{Out: a.Out, Following: follow}
		if earlier, err := c.LogSoFar(ctx, args[0], args[1]); err != nil {
			return withJobHint(err)
		} else if earlier != nil {
			shown.Print(earlier) // if the output is closed, the next one fails too
		}
		for {
			log, err := c.Log(ctx, args[0], args[1])
			if err != nil {
				return withJobHint(err)
			}
			if err := shown.Print(log); err != nil || !follow || log.Final {
				return err
			}
			outputs.SitOutOutages(command, c)
			notify.Sleep(ctx, followGap)
		}
	})
}

func withJobHint(err error) error {
	return cli.WithHint(err, client.ErrNotFound, "`twinstep status` lists the batches, and `twinstep status BATCH` the jobs that are running.")
}
