package main

import (
	"context"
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
	return cli.Parent("owner", "Look after the parties that own workers", append([]*cobra.Command{ownerAddCommand(a)}, ownerActions(a)...)...)
}

func ownerAddCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Register an owner, and print a join token for its workers",
		Long: `Registers a party that owns workers, if it is new, and prints a new join token
that is bound to it. One token serves any number of workers, and opens nothing else.

A result needs the word of two different owners. So give one name to all workers
that one party controls.

An owner is given work for 32 slots at first, and more as other owners confirm its
results. If you know its size, say so with --slots: it is then fully used from the first
minute, and a hostile owner that is small gets little. Run the command again to change it.`,
		Example: `  twinstep owner add north-cloud --slots 600 > north-cloud.token`,
		Args:    cli.Arguments("NAME"),
	}
	lifetime := expiresFlag(command, "enrol no more workers after this long")
	slots := command.Flags().Uint32("slots", 0, "declare that the owner has this `NUMBER` of slots in all")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := identity.CheckName("owner", args[0]); err != nil {
			return cli.BadInput(err)
		}
		expires, err := lifetime()
		if err != nil {
			return err
		}
		token, err := c.CreateToken(ctx, pb.Role_ROLE_JOIN, args[0], expires)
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

func workersCommand(a *cli.App) *cobra.Command {
	var all bool
	command := a.Listing(&cobra.Command{
		Use:   "workers",
		Short: "List the enrolled workers and their standing, or act on one",
		Long: `Lists every enrolled worker. FAULTS are proved. DRIFTS are honest numerical
differences, and SUSPICION is what timeouts earn: neither is blame. A worker that has been
offline for an hour is removed from the list until it returns.`,
		Example: `  twinstep workers
  twinstep workers --json | jq -r 'select(.state == "convicted") | .name'`,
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
