package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func machineCommand(a *cli.App) *cobra.Command {
	measure := func(measure pb.Measure, short, long, done string) *cobra.Command {
		verb := terminal.Word(measure, "MEASURE_")
		return a.Remote(&cobra.Command{
			Use:     verb + " MACHINE",
			Short:   short,
			Long:    long + "\n\nMACHINE is OWNER/NAME, or just NAME if only one owner has it.",
			Example: "  twinstep machine " + verb + " north-cloud/n17",
			Args:    cli.Arguments("MACHINE"),
		}, func(ctx context.Context, c *client.Client, args []string) error {
			w, err := c.TakeMeasure(ctx, args[0], measure)
			if err != nil {
				return cli.WithHint(err, client.ErrNotFound, "`twinstep workers` lists the machines.")
			}
			a.Out.Line("%s/%s is %s.", w.Owner, w.Name, cmp.Or(done, holdInForce(w)))
			return nil
		})
	}
	return cli.Parent("machine", "Drain, quarantine, reinstate or trust a machine",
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

// holdInForce words how a machine stands after a drain or a quarantine. A graver
// hold may have been there before, and another operator may have lifted it since.
func holdInForce(w *pb.Worker) string {
	if w.Hold == pb.Hold_HOLD_UNSPECIFIED {
		return "not held: someone reinstated it just now"
	}
	return terminal.Word(w.Hold, "HOLD_")
}

// ownerMeasures are the commands under `owner`, beside add.
func ownerMeasures(a *cli.App) []*cobra.Command {
	measure := func(verb, short, long, done string, take func(context.Context, *client.Client, []string) error, more ...string) *cobra.Command {
		use := verb + " OWNER"
		for _, name := range more {
			use += " " + name
		}
		return a.Remote(&cobra.Command{
			Use: use, Short: short, Long: long,
			Args: cli.Arguments(append([]string{"OWNER"}, more...)...),
		}, func(ctx context.Context, c *client.Client, args []string) error {
			if err := take(ctx, c, args); err != nil {
				return cli.WithHint(err, client.ErrNotFound, "`twinstep owners` lists the owners.")
			}
			a.Out.Line(done, args[0])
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
					return cli.BadInput(fmt.Errorf("%q is not a number of machines", args[1]))
				}
				return c.LimitOwner(ctx, args[0], uint32(machines))
			}, "MACHINES"),
	}
}

func ownersCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "owners",
		Short: "List the owners and their standing",
		Long: `Sums up each owner's machines. FAULTS are proved, and convict a machine. DRIFTS are
honest numerical differences, and too many bench it. SUSPICION is what timeouts earn,
and a suspect machine gets less work. Only faults are blame.`,
		Example: `  twinstep owners`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Owners.Print(a.Out, c.Owners(ctx))
	})
}
