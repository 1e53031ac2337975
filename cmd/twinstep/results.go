package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
)

func resultsCommand(a *cli.App) *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "results BATCH",
		Short: "List the jobs that have ended, and download their outputs",
		Long: `Lists the jobs that have ended so far. A job's line never changes.

With --out, it saves each accepted output as DIR/NAME, checked against its digest.
People then see only the jobs that were not accepted; --json still lists all.`,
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
		return show.Downloads(a.Out, c.Download(ctx, args[0], dir), dir)
	})
}

func jobCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:     "job BATCH JOB",
		Short:   "Tell one job's story: who ran it, who disagreed, and how it ended",
		Example: `  twinstep job mon m00417`,
		Args:    cli.Arguments("BATCH", "JOB"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		r, err := c.Job(ctx, args[0], args[1])
		if err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep status` lists the batches, and `twinstep results BATCH` the jobs that have ended.")
		}
		return show.Story(a.Out, args[0], r)
	})
}
