package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/coordinator/config"
)

func clusterCommand(a *cli.App) *cobra.Command {
	return cli.Parent("cluster", "Look after the coordinators", clusterStatusCommand(a), clusterNodesCommand(a))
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

func clusterNodesCommand(a *cli.App) *cobra.Command {
	return &cobra.Command{
		Use:   "nodes DIR HOST:PORT,...",
		Short: "Add nodes, or give a node a new address",
		Long: `Rewrites the files that init wrote in DIR. Give the addresses of all the nodes, in their
order. Either add some at the end, to make 3, 5 or 7, or change one, for a machine
that replaces a node at another address.

The cluster grows when every node runs on its new file. It pauses while the old nodes restart,
and loses nothing, whatever the order and whatever crashes meanwhile. It cannot shrink again,
so make a backup first.

Every token stays valid, and workers learn the new addresses by themselves.
` + "`twinstep token refresh`" + ` brings a token up to date.`,
		Example: `  twinstep cluster nodes config a.lab.example:7400,b.lab.example:7400,c.lab.example:7400`,
		Args:    cli.Arguments("DIR", "HOST:PORT,..."),
		RunE: func(_ *cobra.Command, args []string) error {
			nodes := strings.Split(args[1], ",")
			before, err := config.SetNodes(args[0], nodes)
			if errors.Is(err, config.ErrBad) {
				return cli.BadInput(err)
			} else if err != nil {
				return err
			}
			a.Out.Line("Wrote the configuration of every node in %s, and admin.token. Copy each to its machine.", args[0])
			if added := nodes[len(before):]; len(added) > 0 {
				a.Out.Line("Start the nodes at %s, on empty directories.", strings.Join(added, " and "))
				a.Out.Line("When `twinstep cluster status` shows them waiting, restart every old node on its new file.")
			}
			for i := range before {
				if nodes[i] != before[i] {
					a.Out.Line("Start node %d at %s first. Then restart the others, one at a time.", i+1, nodes[i])
				}
			}
			return nil
		},
	}
}
