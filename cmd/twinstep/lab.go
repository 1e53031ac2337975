package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
)

func labCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "lab",
		Short: "List the labs, and weigh their shares of the fleet",
		Long: `Labs that have jobs to start share the fleet by WEIGHT, however many batches each has. SHARE
is what that comes to now. A lab's --priority orders its own batches. Against other labs it counts
only up to MAX-PRIORITY. Batches of no lab count as one more lab, whose priorities count in full.

A lab comes into being with its first token: see "token create --lab".`,
	}
	return cli.Over(a.Listing(command, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Labs.Print(a.Out, c.Labs(ctx))
	}), labSetCommand(a))
}

func labSetCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "set LAB [--weight N] [--max-priority N]",
		Short: "Give a lab a larger share, or let it go ahead of other labs",
		Long:  "The change holds at once, for the batches that are running too. No run is stopped for it.",
		Example: `  twinstep lab set ocean --weight 3
  twinstep lab set forecast --max-priority 10`,
		Args: cli.Arguments("LAB"),
	}
	weight := command.Flags().Uint32("weight", 1, "give it this `NUMBER` of shares of the fleet")
	maxPriority := command.Flags().Int32("max-priority", 0, "let its batches go ahead of other labs' with a priority of up to this `NUMBER`")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if !command.Flags().Changed("weight") {
			weight = nil
		}
		if !command.Flags().Changed("max-priority") {
			maxPriority = nil
		}
		if weight == nil && maxPriority == nil {
			return cli.BadInput(errors.New("give --weight or --max-priority"))
		}
		if err := c.SetLab(ctx, args[0], weight, maxPriority); err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep lab` lists the labs. A new one needs a token first.")
		}
		a.Out.Line("The lab %s is changed.", args[0])
		return nil
	})
}
