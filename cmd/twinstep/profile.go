package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func profileCommand(a *cli.App) *cobra.Command {
	var (
		node int
		over time.Duration
		path string
	)
	kinds := []string{"cpu", "heap", "allocs", "goroutine", "trace"}
	command := &cobra.Command{
		Use:   "profile [KIND]",
		Short: "Save a profile of a running node",
		Long: `Saves one of a node's Go profiles: cpu (the default), heap, allocs, goroutine or
trace. The node must be in touch with a leader, to check the token.`,
		Example: `  twinstep profile --for 30s && go tool pprof -top node-1-cpu.prof
  twinstep profile heap --node 2 --out heap.prof`,
		Args:      cli.Arguments("[KIND]"),
		ValidArgs: kinds,
	}
	command.Flags().IntVar(&node, "node", 0, "profile the node of this `NUMBER` (default the leader)")
	command.Flags().DurationVar(&over, "for", 10*time.Second, "watch this long, for cpu and trace")
	command.Flags().StringVar(&path, "out", "", "save it as `FILE` (default node-NUMBER-KIND.prof)")

	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) (err error) {
		kind := cmp.Or(cli.Optional(args), "cpu")
		switch {
		case !slices.Contains(kinds, kind):
			return cli.BadInput(fmt.Errorf("KIND is one of %s, not %q", strings.Join(kinds, ", "), kind))
		case over < time.Second:
			return cli.BadInput(errors.New("--for must be at least 1s"))
		case node == 0:
			if node, err = findLeader(ctx, c); err != nil {
				return err
			}
		}
		name, tool := kind, "pprof"
		switch kind {
		case "cpu":
			name = "profile"
		case "trace":
			tool = "trace"
		default:
			over = 0
		}
		if over > 0 {
			terminal.Note("Watching node %d for %v.", node, over)
		}
		data, err := c.Profile(ctx, node, name, over)
		if err != nil {
			return err
		}
		path = cmp.Or(path, fmt.Sprintf("node-%d-%s.prof", node, kind))
		if err := os.WriteFile(path, data, 0o666); err != nil {
			return err
		}
		a.Out.Line("Saved. Read it with `go tool %s %s`.", tool, path)
		return nil
	})
}

func findLeader(ctx context.Context, c *client.Client) (node int, err error) {
	for _, n := range c.Nodes(ctx) {
		if n.Status.GetState() == pb.NodeState_NODE_STATE_LEADER {
			return n.Number, nil
		} else if errors.Is(n.Err, client.ErrDenied) {
			err = n.Err
		}
	}
	return 0, cmp.Or(err, cli.Exit(errors.New("no node leads"), cli.ExitFailed, "Choose one with --node. `twinstep cluster status` shows which are up."))
}
