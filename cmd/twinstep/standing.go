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

// workerActions are the commands under `workers`.
func workerActions(a *cli.App) []*cobra.Command {
	action := func(action pb.Action, short, long, done string) *cobra.Command {
		verb := terminal.Word(action, "ACTION_")
		return a.Remote(&cobra.Command{
			Use:     verb + " WORKER",
			Short:   short,
			Long:    long + "\n\nWORKER is OWNER/NAME, or just NAME if only one owner has it.",
			Example: "  twinstep workers " + verb + " north-cloud/n17",
			Args:    cli.Arguments("WORKER"),
		}, func(ctx context.Context, c *client.Client, args []string) error {
			w, err := c.TakeAction(ctx, args[0], action)
			if err != nil {
				return cli.WithHint(err, client.ErrNotFound, "`twinstep workers` lists the workers.")
			}
			a.Out.Line("%s/%s is %s.", w.Owner, w.Name, cmp.Or(done, holdInForce(w)))
			return nil
		})
	}
	return []*cobra.Command{
		action(pb.Action_ACTION_DRAIN, "Give a worker no more work",
			"The worker finishes what it has, and its word still counts.", ""),
		action(pb.Action_ACTION_QUARANTINE, "Take a worker's work away, and stop counting its word",
			"Jobs that leaned on it look for another worker. Accepted results stand: see `twinstep audit`.", ""),
		action(pb.Action_ACTION_REINSTATE, "Lift a drain, a quarantine or a conviction",
			"The worker gets work again, with no suspicion. Its faults stay on record.", "reinstated"),
		action(pb.Action_ACTION_TRUST, "Use a worker for trusted replays, and for nothing else",
			"Its runs overrule any other worker's, so trust only what you control. The trust ends\nif its key changes, or if it is convicted or quarantined.", "trusted"),
		action(pb.Action_ACTION_UNTRUST, "Make a trusted worker an ordinary one",
			"In jobs that have no outcome yet, its runs then count only as its owner's.", "not trusted"),
	}
}

// holdInForce words how a worker stands after a drain or a quarantine. A graver
// hold may have been there before, and another operator may have lifted it since.
func holdInForce(w *pb.Worker) string {
	if w.Hold == pb.Hold_HOLD_UNSPECIFIED {
		return "not held: someone reinstated it just now"
	}
	return terminal.Word(w.Hold, "HOLD_")
}

// ownerActions are the commands under `owner`, beside add.
func ownerActions(a *cli.App) []*cobra.Command {
	action := func(verb, short, long, done string, take func(context.Context, *client.Client, []string) error, more ...string) *cobra.Command {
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
		action("suspend", "Take all work from an owner, and stop counting its word",
			"Its workers stay connected and idle, and it can enrol no new ones.", "%s is suspended.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.SuspendOwner(ctx, args[0], true)
			}),
		action("resume", "Lift a suspension", "That may be one that a wrong result brought about. It also ends the doubt about the\nowner's party. Holds on single workers stay as they are.", "%s may work again.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.SuspendOwner(ctx, args[0], false)
			}),
		action("revoke", "Revoke all of an owner's join tokens",
			"Its workers are barred at once, until they enrol with a new token from `twinstep owner add`.",
			"The tokens of %s are revoked.",
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.RevokeOwnerTokens(ctx, args[0])
			}),
		action("limit", "Bound the workers that an owner may enrol",
			"Those that are enrolled stay, and removed ones do not count. 0 restores the default of 50,000.", "The limit of %s is set.",
			func(ctx context.Context, c *client.Client, args []string) error {
				machines, err := strconv.ParseUint(args[1], 10, 32)
				if err != nil {
					return cli.BadInput(fmt.Errorf("%q is not a number of workers", args[1]))
				}
				return c.LimitOwner(ctx, args[0], uint32(machines))
			}, "WORKERS"),
	}
}

func ownersCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "owners",
		Short: "List the owners and their standing",
		Long: `Sums up each owner's workers, and counts those that are LIMITED or BARRED. FAULTS are
proved, and bar a worker. DRIFTS are honest numerical differences, and SUSPICION is what
timeouts earn. Too much of either limits a worker. Only faults are blame.`,
		Example: `  twinstep owners`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Owners.Print(a.Out, c.Owners(ctx))
	})
}
