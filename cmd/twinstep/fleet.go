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
)

func ownerCommand(a *cli.App) *cobra.Command {
	return cli.Parent("owner", "Register, invite and look after the owners of workers", append([]*cobra.Command{ownerAddCommand(a), ownerInviteCommand(a)}, ownerActions(a)...)...)
}

func ownerAddCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Register an owner, and print a join token for its workers",
		Long: `Registers an owner of workers, if it is new, and prints a new join token that is
bound to it. One token serves any number of workers, and opens nothing else.

A result needs the word of two parties. An owner is a party by itself unless --party
puts it in one with others. Do that for owners that one person or firm may control.

--slots is the owner's weight when a party is drawn to check a job. Without it the
owner counts as one slot, and 0 takes it out. Run the command again to change either.`,
		Example: `  twinstep owner add north-cloud --slots 600 > north-cloud.token
  twinstep owner add physics --slots 40 --party university > physics.token`,
		Args: cli.Arguments("NAME"),
	}
	lifetime := expiresFlag(command, "enrol no more workers after this long")
	slots := command.Flags().Uint32("slots", 0, "declare that the owner has this `NUMBER` of slots in all")
	party := command.Flags().String("party", "", "put the owner in this `PARTY`, whose owners never check each other")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := identity.CheckName("owner", args[0]); err != nil {
			return cli.BadInput(err)
		}
		expires, err := lifetime()
		if err != nil {
			return err
		}
		if err := identity.CheckName("party", *party); err != nil && command.Flags().Changed("party") {
			return cli.BadInput(err) // an unset variable must not make the owner independent
		}
		token, err := c.AddOwner(ctx, args[0], *party, expires)
		if err == nil && command.Flags().Changed("slots") {
			err = c.DeclareOwner(ctx, args[0], *slots)
		}
		if err != nil {
			return err
		}
		if terminal.IsTerminal(os.Stdout) {
			terminal.Note("Save this as join.token on each worker of %s, and run there:", args[0])
			terminal.Note(`  twinstep worker --token-file join.token --data ~/.twinstep`)
		}
		a.Out.Line("%s", token)
		return nil
	})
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
			terminal.Note(`  twinstep worker --token-file invitation.token --data ~/.twinstep`)
		}
		a.Out.Line("%s", token)
		return nil
	})
}

func partiesCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "parties",
		Short: "List the parties and their weights",
		Long: `A result needs the word of two parties, and the second is drawn by WEIGHT. Only you set
the weights, with the --slots of ` + "`owner add` and `owner invite`" + `. Keep each near the SLOTS
that the party really has online. Parties that collude win a draw with a chance of at
most twice their SHARE.

A party that was found wrong in a job that it started is in DOUBT for that many more
results. Until then, the results that it starts are checked by a third party.`,
		Example: `  twinstep parties`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Parties.Print(a.Out, c.Parties(ctx))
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
		Args: cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		if all {
			return show.Workers.Print(a.Out, c.AllWorkers(ctx))
		}
		return show.Workers.Print(a.Out, c.Workers(ctx))
	})
	command.Flags().BoolVar(&all, "all", false, "list the removed workers too")
	command.AddCommand(workerActions(a)...)
	command.AddCommand(workersRemoveCommand(a), workersPruneCommand(a))
	return command
}

func workersRemoveCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "remove WORKER",
		Short: "Take a worker that is gone off the list",
		Long: `Frees the worker's place under its owner's limit. Its record stays, so verdicts still
name it, and if it returns it has its standing again, a conviction too. Most workers
are removed by themselves after an hour offline; trusted, convicted and quarantined
ones are not.

WORKER is OWNER/NAME, or just NAME if only one owner has it.`,
		Example: `  twinstep workers remove north-cloud/n17`,
		Args:    cli.Arguments("WORKER"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		if err := c.RemoveWorker(ctx, args[0]); err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep workers` lists the workers.")
		}
		a.Out.Line("%s is removed.", args[0])
		return nil
	})
}

func workersPruneCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:     "prune OWNER",
		Short:   "Remove an owner's offline workers, without waiting for them to expire",
		Example: `  twinstep workers prune north-cloud`,
		Args:    cli.Arguments("OWNER"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		removed, err := c.RemoveOffline(ctx, args[0])
		if err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep owners` lists the owners.")
		}
		a.Out.Line("Removed %s.", terminal.Count(removed, "worker"))
		return nil
	})
}
