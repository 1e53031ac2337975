package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forOperator, machineCommand, ownersCommand) }

func machineCommand(a *app) *cobra.Command {
	measure := func(measure pb.Measure, short, long, done string) *cobra.Command {
		verb := word(measure, "MEASURE_")
		return a.remote(&cobra.Command{
			Use:     verb + " MACHINE",
			Short:   short,
			Long:    long + "\n\nMACHINE is OWNER/NAME, or just NAME if only one owner has it.",
			Example: "  twinstep machine " + verb + " north-cloud/n17",
			Args:    arguments("MACHINE"),
		}, func(ctx context.Context, c *client.Client, args []string) error {
			w, err := c.TakeMeasure(ctx, args[0], measure)
			switch {
			case err != nil:
				return withHint(err, client.ErrNotFound, "`twinstep workers` lists the machines.")
			case w.Hold != pb.Hold_HOLD_UNSPECIFIED && done == "":
				a.line("%s/%s is %s.", w.Owner, w.Name, word(w.Hold, "HOLD_"))
			default:
				a.line("%s/%s is %s.", w.Owner, w.Name, done)
			}
			return nil
		})
	}
	return parent("machine", "Drain, quarantine, reinstate or trust a machine",
		measure(pb.Measure_MEASURE_DRAIN, "Give a machine no more work",
			"The machine finishes what it has, and its word still counts.", ""),
		measure(pb.Measure_MEASURE_QUARANTINE, "Take a machine's work away, and stop counting its word",
			"Jobs that leaned on it look for another machine. Accepted results stand: see `twinstep audit`.", ""),
		measure(pb.Measure_MEASURE_REINSTATE, "Lift a drain, a quarantine or a conviction",
			"The machine gets work again, with no suspicion. Its faults stay on record.", "reinstated"),
		measure(pb.Measure_MEASURE_TRUST, "Use a machine for trusted replays, and for nothing else",
			"Its runs overrule any other machine's, so trust only what you control. The trust ends\nif its key changes, or if it is convicted or quarantined.", "trusted"),
		measure(pb.Measure_MEASURE_UNTRUST, "Make a trusted machine an ordinary one",
			"In jobs that have no outcome yet, its runs then count only as its owner's.", "not trusted"),
	)
}

// ownerMeasures are the commands under `owner`, beside add.
func ownerMeasures(a *app) []*cobra.Command {
	measure := func(verb, short, long, done string, take func(context.Context, *client.Client, []string) error, more ...string) *cobra.Command {
		use := verb + " OWNER"
		for _, name := range more {
			use += " " + name
		}
		return a.remote(&cobra.Command{
			Use: use, Short: short, Long: long,
			Args: arguments(append([]string{"OWNER"}, more...)...),
		}, func(ctx context.Context, c *client.Client, args []string) error {
			if err := take(ctx, c, args); err != nil {
				return withHint(err, client.ErrNotFound, "`twinstep owners` lists the owners.")
			}
			a.line(done, args[0])
			return nil
		})
	}
	return []*cobra.Command{
		measure("suspend", "Take all work from an owner, and stop counting its word",
			"Its machines stay connected and idle, and it can enrol no new ones.", "%s is suspended.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.SuspendOwner(ctx, args[0], true)
			}),
		measure("resume", "Lift a suspension", "Holds on single machines stay as they are.", "%s may work again.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.SuspendOwner(ctx, args[0], false)
			}),
		measure("revoke", "Revoke all of an owner's join tokens",
			"Its machines are cut off at once, until they enrol with a new token from `twinstep owner add`.",
			"The tokens of %s are revoked.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.RevokeOwnerTokens(ctx, args[0])
			}),
		measure("limit", "Bound the machines that an owner may enrol",
			"Those that are enrolled stay. 0 restores the default of 50,000.", "The limit of %s is set.",
			func(ctx context.Context, c *client.Client, args []string) error {
				machines, err := strconv.ParseUint(args[1], 10, 32)
				if err != nil {
					return badInput(fmt.Errorf("%q is not a number of machines", args[1]))
				}
				return c.LimitOwner(ctx, args[0], uint32(machines))
			}, "MACHINES"),
	}
}

func ownersCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "owners",
		Short: "List the owners and their standing",
		Long: `Sums up each owner's machines. FAULTS are proved, and convict a machine. DRIFTS are
honest numerical differences, and too many bench it. SUSPICION is what timeouts earn,
and a suspect machine gets less work. Only faults are blame.`,
		Example: `  twinstep owners`,
		Args:    arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return ownerView.print(a, c.Owners(ctx))
	})
}

func ownerState(o *pb.Owner) string {
	if o.GetSuspended() {
		return "suspended"
	}
	return "active"
}

var ownerView = view[*pb.OwnerStatus]{
	none:    "There are no owners yet. `twinstep owner add NAME` registers one.",
	headers: []string{"OWNER", "STATE", "MACHINES", "VOUCHED", "FAULTS", "CONVICTED", "DRIFTS", "BENCHED", "SUSPICION", "SUSPECT"},
	cells: func(s *pb.OwnerStatus) []any {
		return []any{s.Owner.GetName(), coloured(ownerState(s.Owner)), s.Owner.GetMachines(), s.Vouched, s.Faults, s.Convicted,
			s.Drifts, s.Benched, cell{text: fmt.Sprintf("%.1f", float64(s.SuspicionMilli)/1000), right: true}, s.Suspect}
	},
	json: func(s *pb.OwnerStatus) any {
		return struct {
			Name        string  `json:"name"`
			State       string  `json:"state"`
			Machines    uint32  `json:"machines"`
			MaxMachines uint32  `json:"max_machines,omitempty"`
			Vouched     uint64  `json:"vouched"`
			Faults      uint32  `json:"faults"`
			Convicted   uint32  `json:"convicted"`
			Drifts      uint32  `json:"drifts"`
			Benched     uint32  `json:"benched"`
			Suspicion   float64 `json:"suspicion"`
			Suspect     uint32  `json:"suspect"`
		}{s.Owner.GetName(), ownerState(s.Owner), s.Owner.GetMachines(), s.Owner.GetMaxMachines(), s.Vouched, s.Faults, s.Convicted,
			s.Drifts, s.Benched, float64(s.SuspicionMilli) / 1000, s.Suspect}
	},
}
