package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/coordinator/config"
)

func clusterCommand(a *cli.App) *cobra.Command {
	return cli.Parent("cluster", "Look after the coordinators", clusterStatusCommand(a), clusterMoveCommand(a))
}

func clusterStatusCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "status",
		Short: "Ask every node how it is",
		Long: `Asks every node at once for its own view of itself. It needs no leader, and exits 0
whatever they say. A node is one of:

  leader       it orders the log and hands out work
  follower     it has caught up, and may vote
  recovering   it is catching up, or waiting to hear from other nodes
  unreachable  it did not answer, or would not`,
		Example: `  twinstep cluster status --token-file config/admin.token`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Nodes.Print(a.Out, show.These(c.Nodes(ctx)...))
	})
}

func clusterMoveCommand(a *cli.App) *cobra.Command {
	return &cobra.Command{
		Use:   "move DIR NODE HOST:PORT",
		Short: "Give a node a new address",
		Long: `Rewrites the files that init wrote in DIR, for a machine that replaces a node at another
address. Other tokens go on working through the addresses that they still have right.`,
		Example: `  twinstep cluster move config 3 d.lab.example:7400`,
		Args:    cli.Arguments("DIR", "NODE", "HOST:PORT"),
		RunE: func(_ *cobra.Command, args []string) error {
			node, err := strconv.Atoi(args[1])
			if err != nil {
				return cli.BadInput(fmt.Errorf("NODE is a number, not %q", args[1]))
			}
			if err := config.Move(args[0], node, args[2]); errors.Is(err, config.ErrBad) {
				return cli.BadInput(err)
			} else if err != nil {
				return err
			}
			a.Out.Line("Rewrote every node's configuration, and admin.token. Copy each to its machine.")
			a.Out.Line("Start node %d at %s first. Then restart the others, one at a time.", node, args[2])
			return nil
		},
	}
}
