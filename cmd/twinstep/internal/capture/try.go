package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/digests"
)

// A Check is what `program check` and `program add` do with an unmodified executable.
// Such a program can hide no state. The questions are whether it runs in the jail, at what
// cost, and whether it gives the same files there as outside (compare.go).
type Check struct {
	Trial
	capturing
	Patience             time.Duration
	jailOnly, unconfined bool

	// Given reports whether the lab has set a flag. With takesAdvice, the check chooses the other settings itself.
	Given       func(flag string) bool
	TakesAdvice bool
	// ForBatch says that jobs wait for the check. It then says little, and leaves a slow comparison to run beside them.
	ForBatch bool
	// mayDiffer are the patterns of outputs that the lab knows to differ outside the jail.
	mayDiffer []string
	// foundLarge are the files that a trial has read, and that are given as if by --file.
	foundLarge []string
	// compared says that a run outside the jail has given the same files, or others for harmless causes.
	compared bool
	// Agreed is that of its [Comparison].
	Agreed digests.Files
	// isPostponed says that the job is short, but that its rehearsal and comparison were too slow to wait for.
	isPostponed bool
	// tried is what the last fitting has measured. If that isRecalled, it may have been on another member.
	tried      *whole.Trial
	isRecalled bool
	fittings   fittings
	early      *earlyFitting // or nil
	Say        func(format string, args ...any)
}

// UsualPatience is the default of --trial-time. The tests of commands raise it, so that no busy machine cuts their trials short.
var UsualPatience = 30 * time.Second

func (c *Check) AddFlags(command *cobra.Command) {
	c.Trial.AddFlags(command)
	c.capturing.addFlags(command)
	c.Given = command.Flags().Changed
	command.Flags().DurationVar(&c.Patience, "trial-time", UsualPatience, "stop the trial after this time; files that it has not read by then are not sent")
	// Saves the run outside the jail, with its time and its side effects. It is off because only that run can show that the jail changes the
	// answer, which no dispute can. Turn it on for a program that must not run unjailed here. The gain was not measured. See
	// journal/comparing-outside.md.
	command.Flags().BoolVar(&c.jailOnly, "jail-only", false, "do not compare the outputs with those of a run outside the jail")
	// Lets a model through whose log or timings differ outside the jail. It is off because a difference may be a wrong answer. Turn it on for
	// a file whose difference you understand. The gain was not measured. See journal/bugs/jail-3-went-on-after-a-difference.md.
	command.Flags().StringArrayVar(&c.mayDiffer, "may-differ", nil, "go on though the output `FILE`, which may have a *, differs outside the jail (repeatable)")
	// Gains the comparison on a kernel before Linux 6.2. It is off because the run can then
	// overwrite the lab's files. Turn it on if it cannot be confined, and you know what the model writes. The gain was not measured.
	// See journal/only-facts.md.
	command.Flags().BoolVar(&c.unconfined, "unconfined", false, "let the run outside the jail write anywhere, also in your own files")
}

// BeforeAdding is tryCommand for `program add`. A FILE may come with no job to try, and most programs cannot run
// without arguments or files. A failed trial then does not stop the program from being added, if it could be built.
func (c *Check) BeforeAdding(ctx context.Context, command []string) error {
	c.TakesAdvice = !c.FromFile
	c.MayFail = c.FromFile && len(command) == 1 && len(c.Paths) == 0 && c.Input+c.InputFile == ""
	if err := c.CaptureCommand(ctx, command); err != nil {
		return err
	} else if err := c.Refuse(); err != nil {
		return err
	}
	err := c.checkCommand(ctx)
	if _, differs := errors.AsType[difference](err); err == nil || !c.MayFail || differs || ctx.Err() != nil {
		return err
	}
	c.Say("Warning: it is added, but with no arguments, files or input its check failed: %v. A job will fail if it asks for a file of this machine that the trial did not. Use --arg, --file and --input to try a short job.", err)
	return nil
}

// Fit measures the program, and settles how it is cut into steps.
func (c *Check) Fit(ctx context.Context) (*whole.Trial, error) {
	t, err := c.measure(ctx)
	if err != nil {
		return nil, err
	}
	c.tried = t
	defer c.warnOfChance(t)
	if c.Limits.Function == "" {
		c.Limits.Captured.Pace, c.Limits.expectedSteps = t.Pace, c.runs()*t.StepsTaken
		if !c.Given("step-limit") {
			c.Limits.step, c.Limits.stepIsMeasured = t.StepLimit(uint64(c.Limits.memoryMiB)<<20), true
		}
		return t, nil
	}
	c.advise(t)
	if c.TakesAdvice && !c.Given("every") {
		c.Limits.every = t.Every()
	}
	c.Limits.expectedSteps = c.runs() * t.Steps(c.Limits.every)
	c.warn(t)
	return t, nil
}

// runs returns how often the job of the trial runs its program.
func (c *Check) runs() uint64 {
	if c.Seen != nil && c.Seen.Doubt != nil {
		return 2
	}
	return 1
}

// Examine fits the program, and checks it. If a whole run takes too long for that, [Check.NeedsComparison] says so afterwards.
func (c *Check) Examine(ctx context.Context) error {
	t, err := c.Fit(ctx)
	if err == nil {
		err = c.CanCompare()
	}
	if err != nil {
		return err
	}
	if c.isPostponed = c.ForBatch && c.Seen.Exited && c.Limits.Function == "" && c.isSlow(); c.isPostponed {
		return nil
	}
	defer c.waiting("checking the program")()
	job, builds, release, err := c.Load(ctx, nil)
	if err != nil {
		return err
	}
	defer release()
	steps, isShort := uint64(trace.DefaultBound), c.Seen.Exited
	if c.Limits.Function != "" {
		steps = c.runs() * t.Steps(c.Limits.every)
		isShort = t.Exited && time.Duration(steps)*t.Commitment < c.Patience
	}
	if isShort {
		job.Task.Spec.Steps = steps // all of its run, whatever --steps says
		return c.compare(ctx, builds[bundle.Native], job)
	}
	checkedSteps := uint64(3)
	if t.Pace.StateMiB >= whole.LargeStateMiB { // its third step may take half a minute, in each of four runs
		checkedSteps = 2
	}
	job.Task.Spec.Partial, steps = true, min(checkedSteps, steps-1) // these runs stop short of its exit
	if err := sandbox.Check(ctx, builds, job, steps); err != nil && !c.Seen.Exited && strings.Contains(err.Error(), home.UnaskedWords) {
		return nil // those steps have gone further than the trial did. So will the comparison and the jobs, which can be cured.
	} else if err != nil {
		return cmp.Or(overwritten(err), err)
	}
	c.detail("Every state was the same, over %s: run twice, and restored.", terminal.Count(steps, "step"))
	return nil
}

const slowRun = 2 * time.Second

// isSlow reports whether the runs of a comparison would take many seconds. Each loads the program again, or copies its tree.
func (c *Check) isSlow() bool { return c.Seen.Took+c.timeToLoad() > slowRun }

func (c *Check) timeToLoad() time.Duration {
	const bytesPerMillisecond, bytesPerEntry = 32 << 10, 4 << 10
	size := bytesPerEntry * uint64(len(c.Recorder.Entries))
	for _, path := range c.Recorder.Sent() {
		size += c.Recorder.Entries[path].Size
	}
	return time.Duration(size/bytesPerMillisecond) * time.Millisecond
}

func (c *Check) measure(ctx context.Context) (*whole.Trial, error) {
	defer terminal.Waiting("fitting the program's steps")()
	c.keepEarlyFitting()
	tried := c.recallFitting()
	if c.isRecalled = tried != nil; c.isRecalled {
		return tried, nil
	}
	patience := c.Patience
	if !c.Seen.Exited {
		patience = (c.Seen.Took - c.Seen.Filling) / 2 // so that it stays within what has been captured
	}
	tried, err := c.measureFor(ctx, c.fittingTime(patience))
	if err == nil {
		c.keepFitting(tried)
	}
	return tried, err
}

func (c *Check) fittingTime(patience time.Duration) time.Duration {
	const enoughForMeters = 10 * time.Second
	if c.Limits.Function == "" && !c.Given("trial-time") {
		return min(patience, enoughForMeters)
	}
	return patience
}

func (t Trial) measureFor(ctx context.Context, patience time.Duration) (*whole.Trial, error) {
	if t.Limits.Function == "" {
		// The fitting of steps lays the program out a second time, which counts against its memory.
		t.Limits.memoryMiB += uint32(home.CodeCopies * (bundle.MaxBytes + t.Limits.Captured.Home.StoredCodeBytes("")) >> 20)
	}
	job, builds, release, err := t.Load(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer release()
	tried, err := sandbox.Try(ctx, builds[bundle.Native], job, patience)
	if err != nil {
		return nil, failedInJail(err)
	}
	return tried, nil
}

const usualReasons = "docs/port-your-model.md has the usual reasons, and what to do."

// overwritten explains a missing chunk. On this machine, the chunks of large inputs are read from the lab's own files.
func overwritten(err error) error {
	if !errors.Is(err, chunk.ErrMissing) {
		return nil
	}
	return cli.Exit(errors.New("a large file that the job is given was overwritten while the job was tried here"), cli.ExitFailed, "Repeat the command once nothing writes to its files.")
}

func failedInJail(err error) error {
	if changed := overwritten(err); changed != nil {
		return changed
	}
	return cli.WithHint(fmt.Errorf("in the jail, %w", err), trace.ErrProgram, usualReasons)
}

func (c *Check) advise(t *whole.Trial) {
	if t.Exited {
		c.Say("It ran in the jail to its exit, and called %s %d times, at %v a call.", c.Limits.Function, t.Calls, rounded(t.Call))
	} else {
		c.Say("It ran in the jail for its first %d calls of %s, at %v a call.", t.Calls, c.Limits.Function, rounded(t.Call))
	}
	every := t.Every()
	c.Say("Its state holds %s of memory, and committing to that takes %v a step.", humanize.IBytes(t.MemoryBytes), rounded(t.Commitment))
	c.Say("Add it with --every %d --memory-mib %d. A step then takes %v.", every, t.Limit>>20, rounded(t.Call*time.Duration(every)))
}

func (c *Check) warn(t *whole.Trial) {
	every := c.Limits.every
	if t.Exited {
		c.Say(`With --every %d, this job has "steps": %d.`, every, c.runs()*t.Steps(every))
	} else {
		c.Say(`With --every %d, a job's "steps" are its number of calls divided by %[1]d, rounded up.`, every)
	}
	// A volunteer's machine may be this many times slower, and the advice leaves more room than that.
	const slower, advised = 3, 5
	if longest := t.LongestStep(every); slower*longest > c.Limits.step {
		c.Say("Warning: its longest step, counting its start-up and its exit, takes %v here. On a slower machine it could pass --step-limit %v and fail. Give it at least %v.",
			rounded(longest), c.Limits.step, (advised*longest).Truncate(time.Second)+time.Second)
	}
}

func (c *Check) warnOfChance(t *whole.Trial) {
	if t.ReadClock {
		c.detail("Warning: it reads a clock, or one of its libraries does. The clock of a batch's n-th job begins n seconds after the submission, so a large batch runs into later hours. It does not follow real time, so the times that it writes are not real, and it is slow to reach a limit on time that it sets itself.")
	}
	if t.AskedForRandomness {
		c.detail("Warning: it asks for random numbers, or one of its libraries does. Each job gets its own, which follow from the name of its batch and its place there, so they are not those of a run outside the jail.")
	}
}

// rounded keeps two significant digits.
func rounded(d time.Duration) time.Duration {
	unit := time.Duration(1)
	for d >= 100*unit {
		unit *= 10
	}
	return d.Round(unit)
}
