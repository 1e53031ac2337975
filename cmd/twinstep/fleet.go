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
that one party controls.`,
		Example: `  twinstep owner add north-cloud > north-cloud.token`,
		Args:    cli.Arguments("NAME"),
	}
	lifetime := expiresFlag(command, "enrol no more workers after this long")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if err := identity.CheckName("owner", args[0]); err != nil {
			return cli.BadInput(err)
		}
		expires, err := lifetime()
		if err != nil {
			return err
		}
		token, err := c.CreateToken(ctx, pb.Role_ROLE_JOIN, args[0], expires)
		if err != nil {
			return err
		}
		if terminal.IsTerminal(os.Stdout) {
			terminal.Note("Save this as join.token on each worker of %s, and run there:", args[0])
			terminal.Note(`  twinstep worker --token-file join.token --name "$(hostname)" --data ~/.twinstep`)
		}
		a.Out.Line("%s", token)
		return nil
	})
}

func workersCommand(a *cli.App) *cobra.Command {
	command := a.Listing(&cobra.Command{
		Use:   "workers",
		Short: "List the enrolled workers and their standing, or act on one",
		Long: `Lists every enrolled worker. FAULTS are proved. DRIFTS are honest numerical
differences, and SUSPICION is what timeouts earn: neither is blame.`,
		Example: `  twinstep workers
  twinstep workers --json | jq -r 'select(.state == "convicted") | .name'`,
		Args: cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Workers.Print(a.Out, c.Workers(ctx))
	})
	command.AddCommand(workerActions(a)...)
	return command
}
