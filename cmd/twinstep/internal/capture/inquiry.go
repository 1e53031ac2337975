package capture

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

// An inquiry finds out why a job's files differ between the jail and outside. It is not enough that a
// cause is present: nearly every model reads a clock. So it runs the job again with one cause
// changed, and blames that cause only for what then changes.
type inquiry struct {
	*Check
	tried  *whole.Trial
	native outside.Job
	// dir holds the folder of each run. The first two runs are in jailed and bare.
	dir, jailed, bare string
}

// explain returns an error unless every difference comes from the processor, the clock or chance.
func (q inquiry) explain(ctx context.Context, differences []outside.Difference) error {
	again := filepath.Join(q.dir, "again")
	var second errgroup.Group
	second.Go(func() error {
		_, err := q.native.Run(ctx, again)
		return err
	})
	var byClock outside.Experiment
	if q.tried.ReadClock {
		byClock = q.inOtherJail(ctx, image.OtherClock)
	}
	if err := second.Wait(); err != nil {
		return fmt.Errorf("running it outside the jail again: %w", err)
	}
	harmless := []outside.Experiment{{q.bare, again}}
	if names, err := namesOfDiffering(harmless[0]); err != nil {
		return err
	} else if names != "" {
		q.Say("Two runs outside the jail also differ from each other, in: %.500s. In the jail every run is the same.", names)
	}
	if q.tried.ReadClock {
		harmless = append(harmless, byClock)
		if names, err := namesOfDiffering(byClock); err != nil {
			return err
		} else if names != "" {
			q.Say("Some of its output differs because of the jail's clock, in: %.500s.", names)
		}
	}
	compared := [2]string{q.jailed, q.bare}
	left, err := outside.Remaining(compared, differences, harmless...)
	if err == nil && len(left) > 0 {
		// A different processor can change every number. Ignoring all those numbers would hide any other cause, so
		// the comparison starts again from this run.
		onHost := q.inOtherJail(ctx, image.HostProcessor)
		compared[0] = onHost[1]
		if err = q.blameProcessor(ctx, onHost); err == nil {
			_, differences, err = outside.Compare(compared)
		}
		if err == nil {
			differences = slices.DeleteFunc(differences, func(d outside.Difference) bool {
				return !slices.ContainsFunc(left, func(l outside.Difference) bool { return l.Name == d.Name }) // workers get that file right
			})
			left, err = outside.Remaining(compared, differences, harmless...)
		}
	}
	if err != nil {
		return err
	}
	if len(left) == 0 {
		q.Say("Apart from that, its files are the same.")
		return nil
	}
	q.Say("What follows does not come from the clock, the processor or chance.")
	q.show(left)
	return q.nameCause(ctx, compared, left, harmless)
}

func (q inquiry) blameProcessor(ctx context.Context, onHost outside.Experiment) error {
	names, err := namesOfDiffering(onHost)
	if names == "" {
		return err
	}
	// If no replaced instruction has run, rewriting can have changed a result only by mistake.
	if q.tried.Replaced == nil {
		if harmed, err := namesOfDiffering(q.inOtherJail(ctx, image.LeastRewriting)); err != nil {
			return err
		} else if harmed != "" {
			q.differs = true
			return cli.Exit(errors.New("the jail gives it wrong results, because it takes some constants for instructions and rewrites them"), cli.ExitFailed,
				"Look for hand-written assembly that keeps a table among its code, and move the table to .rodata.")
		}
	}
	q.Say("This machine's processor gives it other results than the jail's, in: %.500s.", names)
	if q.tried.Replaced != nil {
		q.Say("%s", aboutReplaced(q.tried.Replaced))
	} else {
		q.Say("The jail has x86-64-v3 on every machine. Outside, a library such as that of Fortran's matmul chooses its code by the processor. This can change the last digits of what it computes, and a chaotic model makes such a change grow.")
	}
	return nil
}

// nameCause returns the error for differences that the lab should look into.
func (q inquiry) nameCause(ctx context.Context, compared [2]string, left []outside.Difference, harmless []outside.Experiment) error {
	accountsForAll := func(e outside.Experiment) bool {
		rest, err := outside.Remaining(compared, left, append(slices.Clip(harmless), e)...)
		return err == nil && len(rest) == 0
	}
	withJailsVariables, plain := q.native, filepath.Join(q.dir, "environment")
	withJailsVariables.Env = kernel.Variables(q.native.Home)
	var cause string
	hint := "Give it all that it needs with --file and --env. docs/port-your-model.md lists what is different in the jail."
	if accountsForAll(q.inOtherJail(ctx, image.OtherMachine)) {
		cause = "because it uses the machine's name or the size of its memory, which the jail makes up"
	} else if _, err := withJailsVariables.Run(ctx, plain); err == nil && accountsForAll(outside.Experiment{q.bare, plain}) {
		cause = "because it uses a variable of your environment, which the jail does not pass on"
		if len(q.withheld) > 0 {
			cause += " (its files mention " + strings.Join(q.withheld, ", ") + ")"
		}
	} else if cause = "and twinstep cannot tell why"; !q.unconfined {
		hint += " " + confinedHint
	}
	q.differs = true
	return cli.Exit(errors.New("the jail gives it other results than it gets outside, "+cause), cli.ExitFailed,
		fmt.Sprintf("%s If the difference does no harm, give `--may-differ %s`.", hint, show.ShellWord(left[0].Name)))
}

// inOtherJail runs the job with one thing changed. If that fails, the experiment accounts for nothing.
func (q inquiry) inOtherJail(ctx context.Context, e image.Experiment) outside.Experiment {
	t, out := q.Trial, filepath.Join(q.dir, string(e))
	t.Programs.Experiment, t.Limits.every = e, max(q.tried.Calls, 1) // one step, which is also what a build with no function then takes
	if e == image.OtherClock && t.Limits.every > 1 {
		// A model may stop early at its limit on wall time, and the clock would be blamed for all its files. With a second step, that shows.
		t.Limits.every--
	}
	t.Limits.step = max(t.Limits.step, q.native.Timeout.Truncate(time.Second))
	if err := t.runPlainly(ctx, max(q.tried.Steps(t.Limits.every), 1), out); err != nil {
		q.Say("Warning: to see what depends on the %s, it was run with another one, but %v.", e, err)
		out = q.jailed
	}
	return outside.Experiment{q.jailed, out}
}

func (t *Trial) runPlainly(ctx context.Context, steps uint64, out string) error {
	job, builds, release, err := t.Load(ctx, nil)
	if err != nil {
		return err
	}
	defer release()
	if job, err = sandbox.NewJob(ctx, builds[bundle.Native], job, steps); err != nil {
		return err
	}
	end, err := builds[bundle.Native].Walk(ctx, sandbox.Walk{Job: job, Output: true})
	if err == nil && end.Failure == "" && end.Step < steps {
		return errors.New("it exited earlier than before")
	}
	if err != nil {
		return err
	}
	if end.Failure != "" {
		return errors.New(end.Failure)
	}
	return SaveEnding(end, job.Disk, out)
}

func namesOfDiffering(e outside.Experiment) (string, error) {
	_, differences, err := outside.Compare(e)
	var names []string
	for _, d := range differences {
		names = append(names, d.Name)
	}
	return strings.Join(names, ", "), err
}
