package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
)

func init() { register(forLab, retryCommand) }

func retryCommand(a *app) *cobra.Command {
	var (
		name string
		wait bool
	)
	command := &cobra.Command{
		Use:   "retry BATCH",
		Short: "Resubmit the jobs that were not accepted, as a new batch",
		Long: `Makes a new batch of the jobs of an ended one that are both-wrong or unresolved. They
keep their names, inputs and version of the program. The batch keeps its priority and
trusted share, and has no deadline. Repeating the command changes nothing.`,
		Example: `  twinstep retry mon --wait
  twinstep results mon-retry --out outputs    # beside those of mon`,
		Args: arguments("BATCH"),
	}
	command.Flags().StringVar(&name, "batch", "", "the new batch's `NAME` (default BATCH-retry)")
	command.Flags().BoolVar(&wait, "wait", false, "then wait for every job's outcome; exit 3 unless all are accepted")

	return a.listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := c.Retry(ctx, args[0], cmp.Or(name, args[0]+"-retry"))
		switch {
		case err != nil:
			return withHint(err, client.ErrExists, "Choose another name with --batch.")
		case b == nil:
			note("Every job of %s was accepted, so there is nothing to retry.", args[0])
			return nil
		}
		return a.submitted(ctx, command, c, b, wait)
	})
}
