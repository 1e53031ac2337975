package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func ownerCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "owner",
		Short: "List, register and invite the owners of workers",
		Long: `By itself, it sums up each owner's workers, and counts those that are LIMITED or BARRED.
FAULTS are proved, and bar a worker. DRIFTS are honest numerical differences, and SUSPICION
is what timeouts earn. Too much of either limits a worker. Only faults are blame.

With --by party it lists the parties. A result needs the word of two, and the second is drawn
by WEIGHT. Only you set the weights, with the --slots of add and invite. Keep each near the
SLOTS that the party really has online. Parties that collude win a draw with a chance of at
most twice their SHARE. A party that was found wrong in a job that it started is in DOUBT for
that many more results. Until then, the results that it starts are checked by a third party.

To suspend an owner, or to lift that, give --owner to "workers quarantine" or "workers reinstate".`,
	}
	byParty := byFlag(command, "party")
	return cli.Over(a.Listing(command, func(ctx context.Context, c *client.Client, _ []string) error {
		if *byParty {
			return show.Parties.Print(a.Out, c.Parties(ctx))
		}
		return show.Owners.Print(a.Out, c.Owners(ctx))
	}), ownerAddCommand(a), ownerInviteCommand(a), ownerReadmitCommand(a))
}

// byFlag adds --by to a listing of owners, and returns whether it names the other thing to list by.
func byFlag(command *cobra.Command, other string) (chosen *bool) {
	chosen = new(bool)
	command.Flags().Func("by", "give a line to each `owner` (the default), or to each "+other, func(word string) error {
		if *chosen = word == other; !*chosen && word != "owner" {
			return errors.New("want owner or " + other)
		}
		return nil
	})
	return chosen
}

func ownerAddCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --slots N",
		Short: "Register an owner, and print a join token for its workers",
		Long: `Registers an owner of workers, if it is new, and prints a new join token that is
bound to it. One token serves any number of workers, and opens nothing else.

A result needs the word of two parties. An owner is a party by itself unless --party
puts it in one with others. Do that for owners that one person or firm may control.

--slots is how many jobs the owner's machines run at once. It is the owner's weight
when a party is drawn to check a job, so a new owner needs it. With 0 the owner
is never drawn. Run the command again to change any of these. The tokens that it printed
before stay valid, and a worker's name stays with the token that it first had. A call that
changes only the size prints no token, unless it has --expires or the owner has none left.

--interchangeable is for rented machines that all start from one image. Any of them may
then take over a run that another has lost, so no trusted worker need finish it. The price:
a job with one honest worker is safe only if that worker's whole owner is honest.
Start those workers with --shared, and they go on from each other's checkpoints.`,
		Example: `  twinstep owner add north-cloud --slots 600 > north-cloud.token
  twinstep owner add physics --slots 40 --party university > physics.token`,
		Args: cli.Arguments("NAME"),
	}
	lifetime := expiresFlag(command, "enrol no more workers after this long")
	slots := command.Flags().Uint32("slots", 0, "declare that the owner has this `NUMBER` of slots in all (required for a new owner)")
	party := command.Flags().String("party", "", "put the owner in this `PARTY`, whose owners never check each other")
	// Spares the trusted workers nearly all the work that lost machines cause. It is off because it weakens promise 2. Turn it on for a rented
	// fleet whose machines are as honest as each other. See journal/snapshots.md.
	interchangeable := command.Flags().Bool("interchangeable", false, "let its machines take over each other's lost runs; =false ends that")
	workers := command.Flags().Uint32("workers", 0, "let it enrol at most this `NUMBER` of workers, not counting removed ones (default 50,000)")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := identity.CheckName("owner", args[0]); err != nil {
			return cli.BadInput(err)
		}
		if *workers == 0 && command.Flags().Changed("workers") {
			return cli.BadInput(errors.New("--workers must be at least 1"))
		}
		expires, err := lifetime()
		if err != nil {
			return err
		}
		if err := identity.CheckName("party", *party); err != nil && command.Flags().Changed("party") {
			return cli.BadInput(err) // an unset variable must not make the owner independent
		}
		owner := client.Owner{Name: args[0], Party: *party, Lifetime: expires}
		if command.Flags().Changed("slots") {
			owner.Slots = slots
		}
		if command.Flags().Changed("interchangeable") {
			owner.Interchangeable = interchangeable
		}
		resizes, err := onlyResizes(ctx, c, owner)
		if err != nil {
			return err
		}
		var token string
		if resizes {
			err = c.DeclareOwner(ctx, owner.Name, *slots)
		} else {
			token, err = c.AddOwner(ctx, owner)
		}
		if err == nil && command.Flags().Changed("workers") {
			err = c.LimitOwner(ctx, args[0], *workers)
		}
		if err != nil {
			return err
		}
		if resizes {
			terminal.Note("%s now has %s, and keeps its tokens. For another token, repeat this command.", owner.Name, terminal.Count(*slots, "slot"))
			return nil
		}
		if terminal.IsTerminal(os.Stdout) {
			terminal.Note("Save this as join.token on each worker of %s, and run there:", args[0])
			terminal.Note(`  twinstep worker --token-file join.token`)
		}
		a.Out.Line("%s", token)
		return nil
	})
}

// onlyResizes reports whether a request changes just the size of an owner that can still enrol workers.
// A script does that whenever a rented pool grows or shrinks, and must not leave a token behind each time.
func onlyResizes(ctx context.Context, c *client.Client, want client.Owner) (bool, error) {
	if want.Slots == nil || want.Lifetime != 0 {
		return false, nil
	}
	var known *pb.Owner
	for status, err := range c.Owners(ctx) {
		if err != nil {
			return false, err
		}
		if status.Owner.Name == want.Name {
			known = status.Owner
			break
		}
	}
	if known == nil || want.Party != "" && want.Party != known.Party || want.Interchangeable != nil && *want.Interchangeable != known.Interchangeable {
		return false, nil
	}
	if known.Slots == 0 { // this declares its first size
		return false, nil
	}
	if known.Withdrawn && *want.Slots == 0 || !known.Withdrawn && *want.Slots == known.Slots {
		return false, nil
	}
	for t, err := range c.Tokens(ctx) {
		if err != nil {
			return false, err
		}
		if t.Role == pb.Role_ROLE_JOIN && t.Holder == want.Name && show.TokenState(t) == "active" {
			return true, nil
		}
	}
	return false, nil
}

func ownerInviteCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "invite PARTY --slots N",
		Short: "Print one token with which any number of volunteers can join",
		Long: `Prints an invitation. Each volunteer who gives it to a worker becomes an owner in PARTY,
with an account, a standing and a join token of their own.

Volunteers only check the runs of parties that you registered, and never each other's. So
no number of false volunteers can have a wrong result accepted by themselves, and they
can do at most half of the work.

The party's weight is --slots, however many join. Run the command again to change it, or
to get another invitation. ` + "`twinstep token revoke`" + ` ends one.`,
		Example: `  twinstep owner invite home --slots 200 --uses 500 --expires 30d > invitation.token`,
		Args:    cli.Arguments("PARTY"),
	}
	lifetime := expiresFlag(command, "admit no more volunteers after this long")
	slots := command.Flags().Uint32("slots", 0, "declare that the volunteers have this `NUMBER` of slots in all (required for a new party)")
	uses := command.Flags().Uint32("uses", 0, "admit at most this `NUMBER` of volunteers (default 50,000)")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if err := identity.CheckName("party", args[0]); err != nil {
			return cli.BadInput(err)
		}
		if *uses == 0 && command.Flags().Changed("uses") {
			return cli.BadInput(errors.New("--uses must be at least 1"))
		}
		invitation := client.Invitation{Party: args[0], Uses: *uses}
		if invitation.Lifetime, err = lifetime(); err != nil {
			return err
		}
		if command.Flags().Changed("slots") {
			invitation.Slots = slots
		}
		token, err := c.Invite(ctx, invitation)
		if err != nil {
			return err
		}
		if terminal.IsTerminal(os.Stdout) {
			terminal.Note("Each volunteer saves this as invitation.token, and runs:")
			terminal.Note(`  twinstep worker --token-file invitation.token`)
		}
		a.Out.Line("%s", token)
		return nil
	})
}

func workersCommand(a *cli.App) *cobra.Command {
	var all bool
	command := a.Listing(&cobra.Command{
		Use:   "workers",
		Short: "List the enrolled workers and their standing, or act on one",
		Long: `Lists every enrolled worker. One that is active gets work. One that is limited gets less
or none, and one that is barred gets none and is not believed; REASON says why.

FAULTS are proved. DRIFTS are honest numerical
differences, and SUSPICION is what timeouts earn: neither is blame. A worker that has been
offline for an hour is removed from the list until it returns.`,
		Example: `  twinstep workers
  twinstep workers --json | jq -r 'select(.reason == "convicted") | .name'`,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		if all {
			return show.Workers.Print(a.Out, c.AllWorkers(ctx))
		}
		return show.Workers.Print(a.Out, c.Workers(ctx))
	})
	// Shows machines that are gone. It is off because a fleet that changes every night has many. Turn it on to look one up. The gain was not
	// measured. See journal/removed-workers.md.
	command.Flags().BoolVar(&all, "all", false, "list the removed workers too")
	return cli.Over(command, append(workerActions(a), workersRemoveCommand(a))...)
}

func workersRemoveCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove {WORKER | --owner OWNER}",
		Short: "Take a worker that is gone off the list",
		Long: `Frees the worker's place under its owner's limit. Its record stays, so verdicts still
name it, and if it returns it has its standing again, a conviction too. Most workers
are removed by themselves after an hour offline; trusted, convicted and quarantined
ones are not.` + aboutWorkerNames,
		Example: `  twinstep workers remove north-cloud/n17`,
	}
	owner := oneOrOwner(command, "WORKER", "remove the offline workers of this `OWNER` that would expire later")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if *owner != "" {
			removed, err := c.RemoveOffline(ctx, *owner)
			return doneToOwner(a, *owner, "Removed "+terminal.Count(removed, "worker")+" of %s.", err)
		}
		if err := c.RemoveWorker(ctx, args[0]); err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep workers` lists the workers.")
		}
		a.Out.Line("%s is removed.", args[0])
		return nil
	})
}
