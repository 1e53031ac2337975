package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forOperator, clusterCommand) }

func clusterCommand(a *app) *cobra.Command {
	return parent("cluster", "Look after the coordinators", clusterStatusCommand(a), clusterMoveCommand(a))
}

func clusterStatusCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "status",
		Short: "Ask every node how it is",
		Long: `Asks every node at once for its own view of itself. It needs no leader, and exits 0
whatever they say. A node is one of:

  leader       it orders the log and hands out work
  follower     it has caught up, and may vote
  recovering   it is catching up, or waiting to hear from other nodes
  unreachable  it did not answer, or would not`,
		Example: `  twinstep cluster status --token-file config/admin.token`,
		Args:    arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return nodeView.print(a, these(c.Nodes(ctx)...))
	})
}

func nodeState(n client.Node) string {
	if n.Status == nil {
		return "unreachable"
	}
	return word(n.Status.State, "NODE_STATE_")
}

func nodeNote(n client.Node) string {
	if n.Err != nil {
		return n.Err.Error()
	}
	var notes []string
	for _, other := range n.Status.WaitingFor {
		notes = append(notes, fmt.Sprint("node ", other))
	}
	if len(notes) > 0 {
		notes = []string{"waiting for " + strings.Join(notes, " and ") + ": " + n.Status.WaitingBecause}
	}
	if missing := n.Status.MissingBlobs; missing > 0 {
		notes = append(notes, "fetching "+count(missing, "blob"))
	}
	if len(notes) == 0 && n.Status.State == pb.NodeState_NODE_STATE_RECOVERING {
		return "catching up, or waiting for a leader"
	}
	return strings.Join(notes, "; ")
}

var nodeView = view[client.Node]{
	headers: []string{"NODE", "ADDRESS", "STATE", "TERM", "APPLIED", "WORKERS", "NOTE"},
	cells: func(n client.Node) []any {
		if s := n.Status; s != nil {
			return []any{n.Number, n.Address, coloured(nodeState(n)), s.Term, s.Applied, s.Workers, nodeNote(n)}
		}
		return []any{n.Number, n.Address, coloured(nodeState(n)), "", "", "", nodeNote(n)}
	},
	json: func(n client.Node) any {
		s := n.Status
		return struct {
			Node         int      `json:"node"`
			State        string   `json:"state"`
			Address      string   `json:"address"`
			Term         uint64   `json:"term"`
			Applied      uint64   `json:"applied"`
			Workers      uint32   `json:"workers"`
			MissingBlobs uint32   `json:"missing_blobs"`
			WaitingFor   []uint32 `json:"waiting_for,omitempty"`
			Note         string   `json:"note,omitempty"`
		}{n.Number, nodeState(n), n.Address, s.GetTerm(), s.GetApplied(), s.GetWorkers(), s.GetMissingBlobs(), s.GetWaitingFor(), nodeNote(n)}
	},
}
