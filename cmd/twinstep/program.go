package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

func programCommand(a *cli.App) *cobra.Command {
	return cli.Parent("program", "Add, list and check your own models", programAddCommand(a), programListCommand(a), programCheckCommand(a))
}

func programAddCommand(a *cli.App) *cobra.Command {
	check := executableCheck{say: terminal.Note, takeAdvice: func(string) bool { return false }}
	limits := &check.limits
	command := a.Listing(&cobra.Command{
		Use:   "add NAME FILE...",
		Short: "Store a program, for jobs to name",
		Long: `With --function, stores an ordinary executable for Linux on x86-64, with the shared
libraries that it uses on this machine. Workers run it in a jail. "program check" says
what to give as --every. First it makes that check, on the job that --arg, --file and
--input describe. This also runs the executable OUTSIDE the jail, with your rights.

Otherwise it stores the builds of a program that is written to twinstep.h: a WebAssembly
module, an executable that is linked statically with twinstep.c, or both. They must give
the same bits.

The builds and the limits together have one digest. A job that says NAME is pinned,
when it is submitted, to the version added last; one that says NAME@DIGEST chooses.`,
		Example: `  twinstep program add gyre build/mitgcmuv --function forward_step --every 20 --file input
  twinstep program add ice ice.wasm
  twinstep program add ice ice ice.wasm`,
		Args: cobra.MinimumNArgs(2),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		b, err := limits.bundle(args[1:])
		if err != nil {
			return err
		}
		if limits.function != "" {
			if err := check.beforeAdding(ctx, args[1:]); err != nil {
				return err
			}
		}
		added, err := c.AddProgram(ctx, args[0], client.Program{Builds: b.Builds, MemoryBytes: b.MemoryBytes, StepLimit: limits.step, DiskBytes: b.DiskBytes})
		if err != nil {
			return err
		}
		return show.Programs.Print(a.Out, show.These(added))
	})
	check.addFlags(command)
	return command
}

func programListCommand(a *cli.App) *cobra.Command {
	return a.Listing(&cobra.Command{
		Use:     "list",
		Short:   "List the programs, the latest version of each first",
		Example: `  twinstep program list`,
		Args:    cli.Arguments(),
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		return show.Programs.Print(a.Out, c.Programs(ctx))
	})
}

// programLimits are the flags that go with a program's files.
type programLimits struct {
	memoryMiB uint32
	step      time.Duration

	// These are for an unmodified executable.
	function  string
	every     uint64
	libraries []string
	diskMiB   uint32
}

func (l *programLimits) addFlags(command *cobra.Command) {
	command.Flags().Uint32Var(&l.memoryMiB, "memory-mib", uint32(bundle.DefaultLimits.MemoryBytes>>20), "fail if the program uses over `N` MiB, not counting the input and state of a step function")
	command.Flags().DurationVar(&l.step, "step-limit", time.Duration(bundle.DefaultLimits.StepMs)*time.Millisecond, "fail if one step takes more processor time than this")
	command.Flags().StringVar(&l.function, "function", "", "the program is an unmodified executable, whose function `NAME` makes one time step")
	command.Flags().Uint64Var(&l.every, "every", 1, "with --function: `N` calls of it make one step")
	command.Flags().StringArrayVar(&l.libraries, "library", nil, "with --function: also bring this `FILE`, which the executable loads with dlopen")
	command.Flags().Uint32Var(&l.diskMiB, "disk-mib", 256, "with --function: fail if the files that a job writes take over `N` MiB")
}

// bundle reads the builds in these files.
func (l *programLimits) bundle(files []string) (*bundle.Bundle, error) {
	b := &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: uint64(l.memoryMiB) << 20, StepMs: l.step.Milliseconds()}, Builds: map[string][]byte{}}
	if l.function != "" {
		b.DiskBytes = uint64(l.diskMiB) << 20
	}
	for _, file := range files {
		code, err := l.read(file)
		if err != nil {
			return nil, cli.BadInput(err)
		}
		platform, err := bundle.PlatformOf(code)
		if err == nil && b.Builds[platform] != nil {
			err = fmt.Errorf("it is the second build for %s", platform)
		}
		if err != nil {
			return nil, cli.BadInput(fmt.Errorf("%s: %w", file, err))
		}
		b.Builds[platform] = code
	}
	if err := b.Check(); err != nil {
		return nil, cli.BadInput(err)
	}
	return b, nil
}

func (l *programLimits) read(file string) ([]byte, error) {
	if l.function == "" {
		return os.ReadFile(file)
	}
	b, err := whole.Gather(file, l.libraries, l.function, l.every, uint64(l.memoryMiB)<<20)
	if err != nil {
		return nil, err
	}
	return b.Pack(), nil
}
