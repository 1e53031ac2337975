package capture

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// programLimits are the flags that go with a program's files.
type programLimits struct {
	memoryMiB uint32
	step      time.Duration

	// These are for an unmodified executable.
	Function string
	every    uint64
	diskMiB  uint32
	cores    uint32
	// A trial sets these. The build is captured, and has no files to be read from.
	Captured      *whole.Build
	software      *spool.Input // or nil
	expectedSteps uint64
	peakBytes     uint64 // the most in any trial
	ranks         int    // the most in any trial
	// stepIsMeasured says that the trial has set the limit on a step too.
	stepIsMeasured bool
	// Temporary is for the program of one `exec`.
	Temporary bool
}

func (l *programLimits) Add(ctx context.Context, c *client.Client, name string, files []string) (*pb.Program, error) {
	b, err := l.bundle(files)
	if err != nil {
		return nil, err
	}
	p := client.Program{Builds: b.Builds, MemoryBytes: b.MemoryBytes, StepLimit: l.step, DiskBytes: b.DiskBytes, ExpectedSteps: l.expectedSteps, PeakBytes: l.peakBytes, Cores: b.Cores, Temporary: l.Temporary, Software: l.software}
	if l.Captured == nil || l.Temporary {
		return c.AddProgram(ctx, name, p)
	}
	r, contents := recipeOf(p, l.Captured.Home)
	step := l.step
	if l.stepIsMeasured {
		step = 0
	}
	r.Found = fmt.Sprintf("%x %x %q %d %d %d %d %d %s", l.Captured.Home.Digest(), sha256.Sum256(contents), l.Function, l.every, l.memoryMiB, l.diskMiB, b.Cores, step, identity.Version())
	if r, err = r.orLatest(ctx, c, name); err != nil {
		return nil, err
	}
	added, err := c.AddProgram(ctx, name, r.with(contents, l.software))
	if err != nil {
		return nil, err
	}
	if err := r.keep(c, added); err != nil {
		terminal.Note("Warning: this command could not bring this version back if the cluster lost it: %v. Set XDG_STATE_HOME to a folder that you can write.", err)
	}
	return added, restoreVersions(ctx, c, added, contents, l.software)
}

func (l *programLimits) addFlags(command *cobra.Command) {
	command.Flags().Uint32Var(&l.memoryMiB, "memory-mib", uint32(bundle.DefaultLimits.MemoryBytes>>20), "fail if the program uses over `N` MiB, not counting the input and state of a step function")
	command.Flags().DurationVar(&l.step, "step-limit", time.Duration(bundle.DefaultLimits.StepMs)*time.Millisecond, "fail if one step takes more processor time than this")
	// Gains steps that are the model's own time steps, so a verdict names one. With 200,000 calls it took 1.98 s against 1.88 s outside the
	// jail; it was not timed against automatic steps. It is off because it needs a function's name, and automatic steps need nothing. Turn it
	// on to count in the model's time. See journal/counting-calls.md and journal/automatic-steps.md.
	command.Flags().StringVar(&l.Function, "function", "", "count steps in calls of the executable's function `NAME`, which makes one time step")
	command.Flags().Uint64Var(&l.every, "every", 1, "with --function: `N` calls of it make one step")
	command.Flags().Uint32Var(&l.diskMiB, "disk-mib", 256, "fail if the files that a job writes take over `N` MiB")
	command.Flags().Uint32Var(&l.cores, "cores", 0, "ask for `N` cores for each job, which its ranks of MPI share (default: one for each rank of the trial)")
}

// bundle reads the builds in these files.
func (l *programLimits) bundle(files []string) (*bundle.Bundle, error) {
	b := &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: uint64(l.memoryMiB) << 20, StepMs: l.step.Milliseconds()}, Builds: map[string][]byte{}}
	if l.jobsCores() > 1 {
		b.Cores = l.jobsCores()
	}
	if l.Captured != nil {
		b.DiskBytes = uint64(l.diskMiB) << 20
		if l.software != nil {
			b.SetSoftware(l.software.Content)
		}
		build := *l.Captured
		if l.Function != "" {
			build.Every = l.every
		}
		b.Builds[bundle.Native] = build.Pack()
	}
	for _, file := range files {
		code, err := os.ReadFile(file)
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
