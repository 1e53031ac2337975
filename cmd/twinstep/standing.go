package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const aboutWorkerNames = "\n\nWORKER is OWNER/NAME, or just NAME if only one owner has it."

// workerActions are the commands under `workers`.
func workerActions(a *cli.App) []*cobra.Command {
	// These two also act on an owner as a whole.
	forOwner := map[pb.Action]struct{ usage, done string }{
		pb.Action_ACTION_QUARANTINE: {"suspend this `OWNER`: that bars all its workers, and it can enrol no new ones", "%s is suspended."},
		pb.Action_ACTION_REINSTATE:  {"lift the suspension of this `OWNER`, and the doubt about its party; holds on single workers stay", "%s may work again."},
	}
	action := func(action pb.Action, short, long, done string) *cobra.Command {
		verb, owner := terminal.Word(action, "ACTION_"), new(string)
		command := &cobra.Command{
			Use:     verb + " WORKER",
			Short:   short,
			Long:    long + aboutWorkerNames,
			Example: "  twinstep workers " + verb + " north-cloud/n17",
			Args:    cli.Arguments("WORKER"),
		}
		if usage := forOwner[action].usage; usage != "" {
			command.Use, owner = verb+" {WORKER | --owner OWNER}", oneOrOwner(command, "WORKER", usage)
		}
		return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
			if *owner != "" {
				return doneToOwner(a, *owner, forOwner[action].done, c.SuspendOwner(ctx, *owner, action == pb.Action_ACTION_QUARANTINE))
			}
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
			"The worker gets work again, with no suspicion. Its faults stay on record,\nand the results that they have recalled are still checked.", "reinstated"),
		action(pb.Action_ACTION_VOUCH, "Let a worker's dropped results stand, though it was found wrong",
			"A result whose inputs a drop has deleted cannot be checked. If one of its workers is found wrong,\nit is blocked, with all that was built on it. This ends that on your word, as after a flipped bit.\nIt ends no other recall, and reinstates nobody. A later fault blocks those results again.", "vouched for"),
		action(pb.Action_ACTION_TRUST, "Use a worker for trusted replays, and for nothing else",
			"Its runs overrule any other worker's, so trust only what you control. The trust ends\nif its key changes, or if it is convicted, quarantined, or refuted in mid-run.", "trusted"),
		action(pb.Action_ACTION_UNTRUST, "Make a trusted worker an ordinary one",
			"In jobs that have no outcome yet, its runs then count only as its owner's.", "not trusted"),
	}
}

// holdInForce describes a worker's standing after a drain or a quarantine. It may differ from what was asked for: a
// stricter hold may have been there before, or another operator may have lifted it since.
func holdInForce(w *pb.Worker) string {
	if w.Hold == pb.Hold_HOLD_UNSPECIFIED {
		return "not held: someone reinstated it just now"
	}
	return terminal.Word(w.Hold, "HOLD_")
}

// oneOrOwner makes a command take either one argument or --owner, and returns the flag's value.
func oneOrOwner(command *cobra.Command, argument, usage string) (owner *string) {
	owner = command.Flags().String("owner", "", usage)
	command.Args = func(cmd *cobra.Command, args []string) error {
		if *owner != "" {
			return cli.Arguments()(cmd, args)
		}
		return cli.Arguments(argument)(cmd, args)
	}
	return owner
}

// doneToOwner says what was done to an owner, unless it failed with err.
func doneToOwner(a *cli.App, owner, done string, err error) error {
	if err == nil {
		a.Out.Line(done, owner)
	}
	return cli.WithHint(err, client.ErrNotFound, "`twinstep owner` lists the owners.")
}
