package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forOperator, ownerCommand, workersCommand) }

func ownerCommand(a *app) *cobra.Command {
	return parent("owner", "Look after the parties that own machines", append([]*cobra.Command{ownerAddCommand(a)}, ownerMeasures(a)...)...)
}

func ownerAddCommand(a *app) *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Register an owner, and print a join token for its machines",
		Long: `Registers a party that owns machines, if it is new, and prints a new join token
that is bound to it. One token serves any number of machines, and opens nothing else.

A result needs the word of two different owners. So give one name to all machines
that one party controls.`,
		Example: `  twinstep owner add north-cloud > north-cloud.token`,
		Args:    arguments("NAME"),
	}
	command.Flags().Var((*days)(&lifetime), "expires", "enrol no more machines after this long, such as 90d (default never)")
	return a.remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := identity.CheckName("owner", args[0]); err != nil {
			return badInput(err)
		}
		if lifetime < time.Millisecond && command.Flags().Changed("expires") {
			return badInput(fmt.Errorf("--expires must be at least 1ms, not %v", lifetime))
		}
		token, err := c.CreateToken(ctx, pb.Role_ROLE_JOIN, args[0], lifetime)
		if err != nil {
			return err
		}
		if isTerminal(os.Stdout) {
			note("Save this as join.token on each machine of %s, and run there:", args[0])
			note(`  twinstep worker --token-file join.token --name "$(hostname)" --data ~/.twinstep`)
		}
		a.line("%s", token)
		return nil
	})
}

func workersCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:     "workers",
		Aliases: []string{"machines"},
		Short:   "List the enrolled machines and their standing",
		Long: `Lists every enrolled machine. FAULTS are proved. DRIFTS are honest numerical
differences, and SUSPICION is what timeouts earn: neither is blame.`,
		Example: `  twinstep workers
  twinstep workers --json | jq -r 'select(.state == "convicted") | .name'`,
		Args: arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return workerView.print(a, c.Workers(ctx))
	})
}

func suspicion(w *pb.Worker) float64 { return float64(w.GetSuspicionMilli()) / 1000 }

var workerView = view[*pb.WorkerStatus]{
	none:    "No machine has enrolled yet. `twinstep owner add NAME` prints a token to enrol with.",
	headers: []string{"WORKER", "OWNER", "STATE", "TRUSTED", "SLOTS", "RUNNING", "VOUCHED", "FAULTS", "DRIFTS", "SUSPICION"},
	cells: func(s *pb.WorkerStatus) []any {
		w := s.Worker
		return []any{w.GetName(), w.GetOwner(), coloured(s.State), map[bool]string{true: "yes"}[w.GetTrusted()], s.Slots, s.Running, w.GetVouched(), w.GetFaults(), w.GetDrifts(),
			cell{text: fmt.Sprintf("%.1f", suspicion(w)), right: true}}
	},
	json: func(s *pb.WorkerStatus) any {
		w := s.Worker
		return struct {
			Name      string  `json:"name"`
			Owner     string  `json:"owner"`
			State     string  `json:"state"`
			Trusted   bool    `json:"trusted"`
			Slots     uint32  `json:"slots"`
			Running   uint32  `json:"running"`
			Vouched   uint64  `json:"vouched"`
			Faults    uint32  `json:"faults"`
			Drifts    uint32  `json:"drifts"`
			Suspicion float64 `json:"suspicion"`
		}{w.GetName(), w.GetOwner(), s.State, w.GetTrusted(), s.Slots, s.Running, w.GetVouched(), w.GetFaults(), w.GetDrifts(), suspicion(w)}
	},
}
