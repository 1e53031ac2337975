package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
)

func timelineCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "timeline BATCH",
		Short: "Say where a batch's time went, and why its last jobs were last",
		Long: `Shows a batch's time beside its limit, while it runs and afterwards. The limit is the time in
which the slots that were there could have run every job twice. It then says what cost the
most, when each phase was reached, what the slots did, and why the last jobs were last.

Times count from the submission until the last outcome, so the download is not among them.
What slots did rests on their workers' word, and decides nothing.`,
		Example: `  twinstep timeline mon
  twinstep timeline mon --json | jq .idle_seconds`,
		Args: cli.Arguments("BATCH"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		t, err := c.Timeline(ctx, args[0])
		if err != nil {
			return err
		}
		return show.Timeline(a.Out, t)
	})
}
