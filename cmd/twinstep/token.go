package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forOperator, tokenCommand) }

func tokenCommand(a *app) *cobra.Command {
	return parent("token", "Create, list and revoke tokens", tokenCreateCommand(a), tokenListCommand(a), tokenRevokeCommand(a))
}

func tokenCreateCommand(a *app) *cobra.Command {
	var (
		role, holder string
		lifetime     time.Duration
	)
	roles := map[string]pb.Role{"operator": pb.Role_ROLE_OPERATOR, "submitter": pb.Role_ROLE_SUBMITTER, "reader": pb.Role_ROLE_READER}
	command := &cobra.Command{
		Use:   "create --role ROLE",
		Short: "Print a new token",
		Long: `Prints a new token, once: the cluster keeps only its digest. A reader sees every
batch, result and verdict. A submitter also submits, cancels and audits. An operator
may do anything. Machines need a join token instead, from ` + "`twinstep owner add`.",
		Example: `  twinstep token create --role submitter --holder ocean-lab --expires 90d > lab.token`,
		Args:    arguments(),
	}
	command.Flags().StringVar(&role, "role", "", "its `ROLE`: operator, submitter or reader (required)")
	command.Flags().StringVar(&holder, "holder", "unnamed", "note that the token is for `NAME`")
	command.Flags().Var((*days)(&lifetime), "expires", "stop working after this long, such as 90d (default never)")
	command.MarkFlagRequired("role")
	return a.remote(command, func(ctx context.Context, c *client.Client, _ []string) error {
		if _, known := roles[role]; !known {
			return badInput(fmt.Errorf("--role is operator, submitter or reader, not %q", role))
		}
		if lifetime < time.Millisecond && command.Flags().Changed("expires") {
			return badInput(fmt.Errorf("--expires must be at least 1ms, not %v", lifetime))
		}
		token, err := c.CreateToken(ctx, roles[role], holder, lifetime)
		if err == nil {
			a.line("%s", token)
		}
		return err
	})
}

func tokenListCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:   "list",
		Short: "List every token, without its secret",
		Args:  arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return tokenView.print(a, c.Tokens(ctx))
	})
}

func tokenRevokeCommand(a *app) *cobra.Command {
	return a.remote(&cobra.Command{
		Use:   "revoke TOKEN-ID",
		Short: "Revoke a token for good",
		Long: `Revokes a token on every node at once. Machines that enrolled with a join token are
cut off, until they enrol with another. The token in admin.token can be revoked too,
but one operator token that never expires must remain.`,
		Args: arguments("TOKEN-ID"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		if err := c.RevokeToken(ctx, args[0]); err != nil {
			return withHint(err, client.ErrNotFound, "`twinstep token list` shows the ids.")
		}
		a.line("Token %s is revoked.", args[0])
		return nil
	})
}

func tokenState(t *pb.Token) string {
	switch {
	case t.Revoked:
		return "revoked"
	case t.ExpiresMs != 0 && time.Now().UnixMilli() >= t.ExpiresMs:
		return "expired"
	}
	return "active"
}

var tokenView = view[*pb.Token]{
	headers: []string{"ID", "ROLE", "HOLDER", "STATE", "CREATED", "EXPIRES"},
	cells: func(t *pb.Token) []any {
		expires := ""
		if t.ExpiresMs != 0 {
			expires = clock(t.ExpiresMs)
		}
		return []any{t.Id, word(t.Role, "ROLE_"), t.Holder, coloured(tokenState(t)), clock(t.CreatedMs), expires}
	},
	json: func(t *pb.Token) any {
		return struct {
			ID        string `json:"id"`
			Role      string `json:"role"`
			Holder    string `json:"holder"`
			State     string `json:"state"`
			CreatedMs int64  `json:"created_ms"`
			ExpiresMs int64  `json:"expires_ms,omitempty"`
		}{t.Id, word(t.Role, "ROLE_"), t.Holder, tokenState(t), t.CreatedMs, t.ExpiresMs}
	},
}
