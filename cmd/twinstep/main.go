// Twinstep hands deterministic batch jobs to machines that nobody trusts, and
// accepts only correct results. This one binary is the coordinator, the worker,
// and the tool of the lab and the operator. Run `twinstep help` for its commands.
//
// Data goes to standard output; logs and progress go to standard error. The exit
// status is 0 when done, 1 on failure, 2 for bad usage or input, and 3 when a
// batch that was waited for ended with a job not accepted.
//
// Each file holds a group of commands. To add one, write a function that returns
// it, and pass that to register.
package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/batchfile"
)

const (
	exitFailed      = 1
	exitBadInput    = 2
	exitNotAccepted = 3
)

// The headings of the help page.
const (
	forLab      = "For a lab:"
	forOwner    = "For a machine's owner:"
	forOperator = "For the operator:"
	forAnyone   = "For anyone:"
)

// helpOrder is the order in which people come to need the commands.
var helpOrder = []string{
	"sweep", "submit", "status", "wait", "results", "dashboard", "cancel", "retry", "job", "verdicts", "evidence", "program", "run",
	"init", "coordinator", "cluster", "token", "owner", "owners", "workers", "machine", "audit", "alarms", "drop", "backup", "restore",
}

var commands = map[string][]func(*app) *cobra.Command{}

// register lists commands under a heading of the help page.
func register(heading string, more ...func(*app) *cobra.Command) {
	commands[heading] = append(commands[heading], more...)
}

// An app is what the commands of one invocation share.
type app struct {
	out *bufio.Writer // standard output, flushed on exit

	// Set by the flags of remote and listing.
	access access
	json   bool
}

func main() {
	a := &app{out: bufio.NewWriterSize(os.Stdout, 64<<10)}
	root := a.root()
	running := false
	noteRunning(root, &running)
	command, err := root.ExecuteC()
	if flushErr := a.out.Flush(); err == nil {
		err = flushErr
	}
	switch {
	case err == nil:
		return
	case !running:
		fmt.Fprintf(os.Stderr, "twinstep: %s\nSee `%s --help`.\n", printableLines(err.Error()), command.CommandPath())
		os.Exit(exitBadInput)
	case errors.Is(err, context.Canceled):
		err = errors.New("interrupted")
	}
	os.Exit(report(err))
}

func (a *app) root() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "twinstep",
		Short: "Run batch jobs on machines that nobody trusts, and accept only correct results",
		Long: `twinstep runs each job on machines of two different owners. When they disagree,
it finds the first step where they part, re-runs that one step, and names the
machine at fault, with evidence that anyone can check.`,
		Example: `  twinstep demo                                     # see it all happen, on this machine
  twinstep submit night.jsonl --batch mon --wait
  twinstep results mon --out outputs`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	var all []*cobra.Command
	for _, heading := range []string{forLab, forOwner, forOperator, forAnyone} {
		root.AddGroup(&cobra.Group{ID: heading, Title: heading})
		for _, build := range commands[heading] {
			command := build(a)
			command.GroupID = heading
			all = append(all, command)
		}
	}
	// As unsigned, the -1 of a command that is not listed puts it last.
	place := func(c *cobra.Command) uint { return uint(slices.Index(helpOrder, c.Name())) }
	slices.SortStableFunc(all, func(a, b *cobra.Command) int { return cmp.Compare(place(a), place(b)) })
	root.AddCommand(all...)
	if len(os.Args) > 1 && strings.HasPrefix(os.Args[1], cobra.ShellCompRequestCmd) {
		a.addCompletions(root)
	}
	root.SetHelpCommandGroupID(forAnyone)
	root.SetCompletionCommandGroupID(forAnyone)
	return root
}

// noteRunning sets running once a command's own code starts. Any error before
// that is about usage.
func noteRunning(command *cobra.Command, running *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			*running = true
			return run(cmd, args)
		}
	}
	for _, child := range command.Commands() {
		noteRunning(child, running)
	}
}

// parent returns a command that only holds others.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		// Left to itself, cobra answers a mistyped subcommand with help and status 0.
		Args: noSubcommand, SuggestionsMinimumDistance: 2,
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
	if list, _, missing := command.Root().Find([]string{command.Name() + "s"}); args[0] == "list" && missing == nil {
		return fmt.Errorf("%w; did you mean `%s`?", err, list.CommandPath())
	}
	if near := command.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("%w; did you mean %q?", err, near[0])
	}
	return err
}

// An exit is an error with its own exit status, or a hint on what to try next.
type exit struct {
	error
	status int
	hint   string
}

func (e exit) Unwrap() error { return e.error }

func badInput(err error) error { return exit{error: err, status: exitBadInput} }

// withHint adds the next thing to try to err, if it is of that kind.
func withHint(err, kind error, format string, args ...any) error {
	if !errors.Is(err, kind) {
		return err
	}
	return exit{err, explain(err).status, fmt.Sprintf(format, args...)}
}

func explain(err error) exit {
	if e, ok := errors.AsType[exit](err); ok {
		return exit{err, e.status, e.hint}
	}
	if _, ok := errors.AsType[*batchfile.Error](err); ok {
		return exit{err, exitBadInput, "Nothing was submitted."}
	}
	switch {
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrExists):
		return exit{err, exitBadInput, ""}
	case errors.Is(err, client.ErrNotFound):
		return exit{err, exitFailed, "`twinstep status` lists the batches."}
	case errors.Is(err, client.ErrDenied):
		return exit{err, exitFailed, "Ask the operator for a token that allows this. A join token only runs `twinstep worker`."}
	case errors.Is(err, client.ErrUnavailable):
		return exit{err, exitFailed, "`twinstep cluster status` shows which nodes are up. It is safe to repeat this command."}
	}
	return exit{err, exitFailed, ""}
}

// report prints err, and returns the exit status that it calls for.
func report(err error) int {
	e := explain(err)
	fmt.Fprintln(os.Stderr, paint(os.Stderr, red, "twinstep:"), printable(err.Error()))
	if e.hint != "" {
		fmt.Fprintln(os.Stderr, printable(e.hint))
	}
	return e.status
}

// interruptible is for a command that must tidy up when it is told to stop.
// Others simply die of the signal.
func interruptible(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}
