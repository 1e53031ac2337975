package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
)

const tokenVariable = "TWINSTEP_TOKEN"

// access is how the flags say to reach the cluster.
type access struct {
	token, tokenFile string
	patience         time.Duration
}

func (a *access) addTokenFlags(command *cobra.Command) {
	command.Flags().StringVar(&a.token, "token", "", "the cluster's `TOKEN` (default $"+tokenVariable+", which other users cannot see)")
	command.Flags().StringVar(&a.tokenFile, "token-file", "", "read the token from `FILE`")
	command.MarkFlagsMutuallyExclusive("token", "token-file")
}

func (a *access) readToken() (string, error) {
	switch {
	case strings.ContainsAny(a.token, `./\`):
		return "", exit{errors.New("--token takes the token itself"), exitBadInput, "For a file, use --token-file."}
	case a.token != "":
		return a.token, nil
	case a.tokenFile != "":
		text, err := os.ReadFile(a.tokenFile)
		if err != nil {
			return "", badInput(err)
		}
		return string(text), nil
	case os.Getenv(tokenVariable) != "":
		return os.Getenv(tokenVariable), nil
	}
	return "", exit{errors.New("no token"), exitBadInput,
		"Set " + tokenVariable + ", or pass --token-file. `twinstep init` writes admin.token, and `twinstep owner add` prints a worker's."}
}

func (a *access) connect() (*client.Client, error) {
	token, err := a.readToken()
	if err != nil {
		return nil, err
	}
	c, err := client.New(token)
	if err != nil {
		return nil, err
	}
	c.Patience = a.patience
	return c, nil
}

// remote makes command run against the cluster, and gives it the flags for that.
func (a *app) remote(command *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	a.access.addTokenFlags(command)
	command.Flags().DurationVar(&a.access.patience, "patience", client.DefaultPatience, "keep trying this long while no coordinator can serve")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := a.access.connect()
		if err != nil {
			return err
		}
		defer c.Close()
		c.Delayed = func(why error) { note("%v; still trying", why) }
		return run(cmd.Context(), c, args)
	}
	return command
}

// listing is remote for a command that also takes --json.
func (a *app) listing(command *cobra.Command, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	command.Flags().BoolVar(&a.json, "json", false, "print one JSON object per line")
	return a.remote(command, run)
}

// optional returns the first argument, or nothing.
func optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}

// arguments checks a command's positional arguments against their names, of
// which those in brackets may be left out.
func arguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		for i, arg := range args {
			if i == len(names) {
				return fmt.Errorf("unexpected argument %q", arg)
			}
			if arg == "" {
				return fmt.Errorf("%s is empty", names[i])
			}
		}
		if len(args) < len(names) && names[len(args)][0] != '[' {
			return fmt.Errorf("%s is missing", names[len(args)])
		}
		return nil
	}
}
