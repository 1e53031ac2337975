package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// Optional returns the first argument, or nothing.
func Optional(args []string) string {
	if len(args) == 0 {
		return ""
	}
	return args[0]
}

// Arguments checks a command's positional arguments against their names, of
// which those in brackets may be left out.
func Arguments(names ...string) cobra.PositionalArgs {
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

// maxTypos is how far a word may be from the subcommand that is suggested for it.
const maxTypos = 2

// Over puts children under a command that lists things. It then also serves as their parent.
func Over(listing *cobra.Command, children ...*cobra.Command) *cobra.Command {
	listing.Args, listing.SuggestionsMinimumDistance = noSubcommand, maxTypos
	listing.AddCommand(children...)
	return listing
}

// Parent returns a command that only holds others.
func Parent(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		// Left to itself, cobra answers a mistyped subcommand with help and status 0.
		Args: noSubcommand, SuggestionsMinimumDistance: maxTypos,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	command.AddCommand(children...)
	return command
}

func noSubcommand(command *cobra.Command, args []string) error {
	err := cobra.NoArgs(command, args)
	if err == nil {
		return nil
	}
	if args[0] == "list" && command.Flags().Lookup("json") != nil {
		return fmt.Errorf("%w; `%s` by itself prints the list", err, command.CommandPath())
	}
	if near := command.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("%w; did you mean %q?", err, near[0])
	}
	return err
}

// OpenInput opens the file that an argument names, or standard input for "-".
func OpenInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, BadInput(err)
	}
	return file, nil
}
