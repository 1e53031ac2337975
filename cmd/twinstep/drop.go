package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
)

func dropCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "drop BATCH",
		Short: "Delete an old batch's outputs, and keep its record",
		Long: `Deletes, for good, the outputs of a batch that has ended, unless a later batch uses them.
Its outcomes, digests, verdicts and evidence stay, and results prints the same lines as before.

Its results can still be recalled. So its large inputs are kept until a day after the batch
ended, and for as long as a recall needs them. Then they go too, unless another batch or
evidence needs them.

The space comes back in the background. What was stored in the last two hours stays
on disk until it is that old.`,
		Example: `  twinstep results mon --out /archive/mon && twinstep drop mon`,
		Args:    cli.Arguments("BATCH"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.DropOutputs(ctx, args[0])
		switch {
		case err != nil:
			return err
		case a.Out.JSON:
			return show.Batches.Print(a.Out, show.These(b))
		}
		a.Out.Line("Dropped %s of %s. Its outcomes, digests, verdicts and evidence remain.", terminal.Count(b.Accepted, "output"), b.Name)
		return nil
	})
}
