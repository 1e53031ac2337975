package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func tokenCommand(a *cli.App) *cobra.Command {
	return cli.Over(a.Listing(&cobra.Command{
		Use:   "token",
		Short: "List, create, revoke and refresh tokens",
		Long:  "By itself, it lists every token, without its secret.",
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Tokens.Print(a.Out, c.Tokens(ctx))
	}), tokenCreateCommand(a), tokenRevokeCommand(a), tokenRefreshCommand(a))
}

func tokenCreateCommand(a *cli.App) *cobra.Command {
	var role, holder, lab string
	roles := map[string]pb.Role{"operator": pb.Role_ROLE_OPERATOR, "submitter": pb.Role_ROLE_SUBMITTER, "reader": pb.Role_ROLE_READER}
	command := &cobra.Command{
		Use:   "create --role ROLE",
		Short: "Print a new token",
		Long: `Prints a new token, once: the cluster keeps only its digest. A reader sees
batches, results and verdicts. A submitter also submits, cancels and audits. An operator
may do anything. Workers need a join token instead, from ` + "`twinstep owner add`." + `

With --lab, the token reaches only that lab's batches and programs. Their full names
are LAB:NAME, and the lab may leave the first part out. Without it, the token reaches
those of every lab.`,
		Example: `  twinstep token create --role submitter --lab ocean --name anna --expires 90d > lab.token`,
		Args:    cli.Arguments(),
	}
	command.Flags().StringVar(&role, "role", "", "its `ROLE`: operator, submitter or reader (required)")
	command.Flags().StringVar(&holder, "name", "unnamed", "note that the token is for `NAME`")
	// Keeps a token from other labs' batches, programs and files. It is off because most clusters serve one lab. Turn it on if several share
	// one. The gain was not measured. See journal/labs.md.
	command.Flags().StringVar(&lab, "lab", "", "confine a submitter or a reader to this `LAB` (default: every lab)")
	lifetime := expiresFlag(command, "stop working after this long")
	command.MarkFlagRequired("role")
	return a.Remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		if _, known := roles[role]; !known {
			return cli.BadInput(fmt.Errorf("--role is operator, submitter or reader, not %q", role))
		}
		expires, err := lifetime()
		if err != nil {
			return err
		}
		if lab == "" && command.Flags().Changed("lab") { // an unset variable must not open every lab
			return cli.BadInput(errors.New("--lab is empty"))
		}
		if lab == "" && roles[role] != pb.Role_ROLE_OPERATOR {
			terminal.Note("This token reaches the batches of every lab. --lab NAME makes one for a single lab.")
		}
		ctx, stop := cli.Interruptible(ctx) // to print a token that the cluster may have
		defer stop()
		token, err := c.CreateLabToken(ctx, lab, roles[role], holder, expires)
		if token != "" {
			a.Out.Line("%s", token)
		}
		if token != "" && err != nil {
			terminal.Note("The token has been printed all the same, since the cluster may have it. If `twinstep token` lists it, keep it or revoke it.")
		}
		return err
	})
}

// expiresFlag adds --expires, and returns what reads it. A lifetime of 0 is for ever.
func expiresFlag(command *cobra.Command, usage string) func() (time.Duration, error) {
	var lifetime time.Duration
	// Bounds the harm of a token that leaks. It is off because an expiry would stop unattended nights. Turn it on for a token that you give
	// to a guest or a rented machine. The gain was not measured. No journal entry is about it.
	command.Flags().Var((*cli.Days)(&lifetime), "expires", usage+", such as 90d (default never)")
	return func() (time.Duration, error) {
		if lifetime < time.Millisecond && command.Flags().Changed("expires") {
			return 0, cli.BadInput(fmt.Errorf("--expires must be at least 1ms, not %v", lifetime))
		}
		return lifetime, nil
	}
}

func tokenRevokeCommand(a *cli.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke {TOKEN-ID | --owner OWNER}",
		Short: "Revoke a token for good",
		Long: `Revokes a token on every node at once. Workers that enrolled with a join token or an
invitation are barred, until they enrol with another. The token in admin.token can be
revoked too, but one operator token that never expires must remain.`,
	}
	owner := oneOrOwner(command, "TOKEN-ID", "revoke all the join tokens of this `OWNER`")
	// Closes an invitation without losing its machines. It is off because an invitation is usually revoked for having been stolen. Turn it on
	// if you only want no more volunteers. The gain was not measured. See journal/invitations.md.
	keep := command.Flags().Bool("keep-volunteers", false, "for an invitation: admit no more volunteers, but let those who have joined go on")
	command.MarkFlagsMutuallyExclusive("owner", "keep-volunteers")
	return a.Remote(command, func(ctx context.Context, c *client.Client, args []string) error {
		if *owner != "" {
			err := c.RevokeOwnerTokens(ctx, *owner)
			if err == nil {
				rememberRevoked(ctx, c, *owner)
			}
			return doneToOwner(a, *owner, "The tokens of %s are revoked.", err)
		}
		revoke, done := c.RevokeToken, "Token %s is revoked."
		if *keep {
			revoke, done = c.CloseInvitation, "Invitation %s has expired, and its volunteers stay."
		}
		// A token that has revoked itself can list nothing afterwards.
		if err := saveTokens(ctx, c, ""); errors.Is(err, client.ErrUnavailable) {
			return err
		}
		if err := revoke(ctx, args[0]); err != nil {
			return cli.WithHint(err, client.ErrNotFound, "`twinstep token` shows the ids.")
		}
		rememberRevoked(ctx, c, args[0])
		a.Out.Line(done, args[0])
		return nil
	})
}

func tokenRefreshCommand(a *cli.App) *cobra.Command {
	return a.Remote(&cobra.Command{
		Use:   "refresh",
		Short: "Print your token with the addresses that the cluster has now",
		Long: `A token lists the nodes that the cluster had when it was made. After the cluster has
grown or a node has moved, this prints the same token with every node in it, so that
it works whichever is down. It takes a token of any role.`,
		Example: `  twinstep token refresh --token-file lab.token > new.token && mv new.token lab.token`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		token, err := c.RefreshToken(ctx)
		if err == nil {
			a.Out.Line("%s", token)
		}
		return err
	})
}

func historyCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:   "history [BATCH]",
		Short: "List who submitted, cancelled or changed what",
		Long: `Lists the changes that were made with a token, oldest first. A lab sees who submitted,
cancelled or dropped its batches. An operator also sees what was done to tokens,
programs, workers and owners.`,
		Example: `  twinstep history mon`,
		Args:    cli.Arguments("[BATCH]"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		return show.History.Print(a.Out, c.History(ctx, cli.Optional(args)))
	})
}
