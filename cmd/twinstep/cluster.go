package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/coordinator/config"
)

func clusterCommand(a *cli.App) *cobra.Command {
	return cli.Parent("cluster", "Look after the coordinators", clusterStatusCommand(a), clusterGrowCommand(a), clusterMoveCommand(a))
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

func clusterGrowCommand(a *cli.App) *cobra.Command {
	return &cobra.Command{
		Use:   "grow DIR HOST:PORT,...",
		Short: "Add nodes, to make three or five",
		Long: `Rewrites the files that init wrote in DIR, and writes one for each new node. The cluster
grows when every node runs on its new file. It pauses while the old nodes restart,
and loses nothing, whatever the order and whatever crashes meanwhile.

Every token stays valid, and workers learn the new addresses by themselves. A cluster
cannot shrink again, so make a backup first.`,
		Example: `  twinstep cluster grow config b.lab.example:7400,c.lab.example:7400`,
		Args:    cli.Arguments("DIR", "HOST:PORT,..."),
		RunE: func(_ *cobra.Command, args []string) error {
			added := strings.Split(args[1], ",")
			nodes, err := config.Grow(args[0], added)
			if errors.Is(err, config.ErrBad) {
				return cli.BadInput(err)
			} else if err != nil {
				return err
			}
			a.Out.Line("Wrote the configuration of %d nodes in %s, and admin.token. Copy each to its machine.", len(nodes), args[0])
			a.Out.Line("Start the nodes at %s, on empty directories.", strings.Join(added, " and "))
			a.Out.Line("When `twinstep cluster status` shows them waiting, restart every old node on its new file.")
			return nil
		},
	}
}

func clusterMoveCommand(a *cli.App) *cobra.Command {
	return &cobra.Command{
		Use:   "move DIR NODE HOST:PORT",
		Short: "Give a node a new address",
		Long: `Rewrites the files that init wrote in DIR, for a machine that replaces a node at another
address. Other tokens go on working through the addresses that they still have right,
and ` + "`twinstep token refresh`" + ` brings one up to date.`,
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
