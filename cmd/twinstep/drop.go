package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
)

func init() { register(forOperator, dropCommand) }

func dropCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "drop BATCH",
		Short: "Delete an old batch's outputs, and keep its record",
		Long: `Deletes, for good, the outputs of a batch that has ended, and the large inputs that no
other batch and no evidence needs. Its outcomes, digests, verdicts and evidence stay, and
results prints the same lines as before.

The space comes back in the background. What was stored in the last two hours stays
on disk until it is that old.`,
		Example: `  twinstep results mon --out /archive/mon && twinstep drop mon`,
		Args:    arguments("BATCH"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.DropOutputs(ctx, args[0])
		switch {
		case err != nil:
			return err
		case a.json:
			return batchView.print(a, these(b))
		}
		a.line("Dropped %s of %s. Its outcomes, digests, verdicts and evidence remain.", count(b.Accepted, "output"), b.Name)
		return nil
	})
}
