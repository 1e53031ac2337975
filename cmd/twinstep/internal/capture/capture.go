// Package capture makes a program of a command. It runs a trial in the jail, collects the files that the trial
// needs, fits the steps, and compares the outputs with those of a run outside the jail.
package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mpi"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

const (
	trialDiskBytes = 1 << 40
	// The rest of a bundle is its manifest.
	maxCapturedBytes = bundle.MaxBytes - 16<<20
)

// A capturing is what a trial of a command finds out: the files that it needs, and its limits.
type capturing struct {
	variables, included, hidden, losable []string
	kept                                 home.Keep
	root, image                          string
	listAll                              bool
	hiddenIfThere                        []string
	// keptBack are the files of the root that look like secrets.
	keptBack []string
	// secretsOfImage are the names of its variables that look like secrets. They are withheld.
	secretsOfImage []string
	// CleanEnv says that no variable matters but those that travel. See variables.go.
	CleanEnv bool
	// MaxInputBytes, if set, is the size above which a file of the folder goes with the job and not with the program.
	MaxInputBytes uint64

	Recorder *home.Recorder
	Seen     *whole.Captured
	// FromFile says that the command was given as a FILE with --function. Its flags then describe all of its job.
	// With mayFail, a program is made even of a trial that fails. That failure is kept.
	FromFile, MayFail bool
	failure           error
	// typed is the command as the lab gave it, up to a job's own arguments.
	typed []string
	// triedArguments are those of all the trials.
	triedArguments []string
	// leftInScratch is what any of the trials has left in /tmp.
	leftInScratch []string
	hasHadTrial   bool
	// TookInput says that our own standard input has been read.
	TookInput bool
}

func (c *capturing) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&c.variables, "env", nil, "give the command this variable, as `NAME[=VALUE]` (repeatable)")
	command.Flags().StringArrayVar(&c.included, "include", nil, "also send the file or directory at `PATH`, though the trial does not read it (repeatable)")
	command.Flags().StringArrayVar(&c.hidden, "hide", nil, "never send `PATH`: the command finds nothing there (repeatable)")
	command.Flags().StringArrayVar(&c.hiddenIfThere, "hide-if-there", nil, "the same for a `PATH` that may not exist (repeatable)")
	command.Flags().StringArrayVar(&c.kept.Needed, "keep", nil, "bring back only stdout, stderr and the files that match this `GLOB`, such as '*.nc' (repeatable)")
	command.Flags().StringArrayVar(&c.kept.Optional, "keep-if-there", nil, "the same for a `GLOB` that only some jobs' files match (repeatable)")
	command.Flags().Var((*single)(&c.root), "root", "send all the software in `DIR`: a conda or Python environment, or an unpacked image")
	command.Flags().Var((*single)(&c.image), "image", "run the command in the container image in this `FILE`, from docker save or podman save --format oci-archive")
	command.MarkFlagsMutuallyExclusive("root", "image")
	// Lets a model run that copies its environment, as those in Go and Perl do. It is off because a variable that the lab forgets is then
	// missing with no error. Turn it on once --env names all that the model needs. See journal/the-labs-session.md.
	command.Flags().BoolVar(&c.CleanEnv, "clean-env", false, "state that --env names all the variables that the command needs, so that it may copy its environment")
	command.Flags().StringArrayVar(&c.losable, "may-lose", nil, "go on though what the command writes at or below `PATH`, outside its folder, is lost (repeatable)")
	// Shows every file that owners can read. It is off because installed software makes the list long. Turn it on to check what leaves the
	// lab. The gain was not measured. See journal/capture.md.
	command.Flags().BoolVar(&c.listAll, "all", false, "name each file that is sent, also those of installed software, and give all details of the trial")
}

// CommandIn returns the command to try, and the names that come before it. If there is no command, those include files.
func (c *Check) CommandIn(cmd *cobra.Command, args []string, names int) (before, command []string, err error) {
	switch at := cmd.ArgsLenAtDash(); {
	case at == names:
		return args[:at], args[at:], nil
	case at >= 0 || c.Limits.Function != "" && len(args) != names+1:
		return nil, nil, cli.BadInput(fmt.Errorf("the usage is: %s", cmd.UseLine()))
	case c.Limits.Function != "":
		return args[:names], c.CommandOf(args[names]), nil
	case slices.ContainsFunc([]string{"env", "clean-env", "include", "hide", "hide-if-there", "keep", "keep-if-there", "root", "image", "may-lose", "all"}, cmd.Flags().Changed):
		return nil, nil, cli.BadInput(errors.New("--env, --clean-env, --include, --hide, --keep, --root, --image, --may-lose and --all go with a command, after --"))
	}
	return args, nil, nil
}

// CommandOf returns the command that runs an executable file on the job that the flags describe.
func (c *Check) CommandOf(file string) []string {
	if !strings.Contains(file, "/") {
		file = "./" + file
	}
	command := append([]string{file}, c.Arguments...)
	c.FromFile, c.Arguments = true, nil
	return command
}

// AsRun returns the command that jobs run. With --function, that lacks an mpirun which would start only one rank.
func (c *Check) AsRun(command []string) []string {
	if c.Limits.Function != "" {
		return mpi.WithoutLauncher(command)
	}
	return command
}

// Begin finds the command's executable, and returns [Check.AsRun]. The patterns of --include must have been written out.
func (c *Check) Begin(command []string) ([]string, error) {
	if err := c.Programs.NoJail(); err != nil {
		return nil, cli.Exit(fmt.Errorf("%w: %w", sandbox.ErrNoBuild, err), cli.ExitBadInput, NativeHint)
	}
	if len(c.Arguments) > 0 {
		return nil, cli.BadInput(errors.New("a command needs no --arg: its arguments follow it"))
	}
	typed := command
	command = c.AsRun(command)
	if c.typed = typed[:len(typed)-len(command)+1]; c.Limits.Function != "" && mpi.IsLauncher(command[0]) {
		return nil, cli.BadInput(errors.New("--function counts the calls of one process, and not those of several ranks: leave it out"))
	}
	variables, err := c.namedVariables()
	if err != nil {
		return nil, cli.BadInput(err)
	}
	session := labsSession()
	if len(c.typed) > 1 {
		variables = append(variables, mpi.VariablesOfOneRank(typed[0])...)
		if mpi.BindsOneRank(typed[0]) {
			session.UsableCores = max(int(session.Parts.Size(home.Core, 0)), 1)
		}
	}
	options := home.Options{MaxBytes: maxCapturedBytes, MaxInputBytes: c.MaxInputBytes, Hidden: c.networkSettings()}
	if c.image != "" {
		own, err := c.unpackImage()
		if err != nil {
			return nil, cli.BadInput(fmt.Errorf("--image %s: %w", c.image, err))
		}
		variables = append(own, variables...)
	}
	if c.root != "" {
		if options.Root, err = c.findRoot(); err != nil {
			return nil, cli.BadInput(fmt.Errorf("--root: %w", err))
		}
		variables = append(variablesFor(options.Root, variables), variables...)
	}
	if err := c.hide(&options); err != nil {
		return nil, cli.BadInput(fmt.Errorf("--hide: %w", err))
	}
	if c.Recorder, err = home.NewRecorder(command[0], session, variables, options); err != nil {
		return nil, Refused(cli.BadInput(err))
	}
	c.Recorder.Estimates, c.Recorder.HostNaming = image.LabsEstimates(), home.MayWriteHostName
	c.Recorder.Inherited, c.Recorder.Superuser = home.InheritedDescriptors(), os.Geteuid() == 0
	c.Recorder.MayCopyVariables, c.Recorder.Keep, c.Recorder.Losable = c.CleanEnv, c.kept, c.losablePlaces()
	if err := c.Recorder.Keep.Check(); err != nil {
		return nil, cli.BadInput(fmt.Errorf("--keep: %w", err))
	}
	if err := c.Recorder.Withhold(c.withheld(), IsEmptyVariable); err != nil {
		return nil, cli.BadInput(err)
	}
	if info, err := os.Stdin.Stat(); err == nil && c.WithholdsInput() {
		c.Recorder.Waiting = home.Waiting{IsPipe: !info.Mode().IsRegular(), Size: uint64(info.Size())}
	} else if err == nil {
		c.Recorder.Waiting.IsDevice = info.Mode()&os.ModeCharDevice != 0
	}
	if c.Input+c.InputFile != "" {
		c.Recorder.Input = home.FromFile // as in the run outside the jail
	}
	return command, nil
}

// CaptureCommand makes a program of a command.
func (c *Check) CaptureCommand(ctx context.Context, command []string) error {
	command, err := c.Begin(command)
	if err != nil {
		return err
	}
	c.Arguments = command[1:]
	if err := c.Capture(ctx, c.Patience); err != nil {
		return err
	}
	// The jobs do not get what the trial was given, and must not be told that there was nothing.
	var given []string
	for _, flag := range c.Paths {
		file := batchfile.ParseFile(flag)
		if info, err := os.Stat(file.Path); err == nil && !info.IsDir() {
			file.Name = cmp.Or(file.Name, filepath.Base(file.Path))
		}
		given = appendNames(given, filepath.Join(c.Recorder.Folder, file.Name), file.Path)
	}
	c.Recorder.NoteTrialsOwn(c.Arguments, given)
	if err := c.NoteTheRest(); err != nil { // after the last new entry
		return err
	}
	c.Recorder.NoteBelow()
	c.Recorder.InputWithheld = c.Recorder.InputWithheld || c.Seen.ReadInput && c.hasInput()
	return nil
}

// appendNames adds the name under which a job is given a path, and all the names below that. A job can do without Python's cache.
func appendNames(names []string, name, given string) []string {
	names = append(names, name)
	inside, _ := workspace.ReadInputs(given)
	for _, entry := range inside {
		if entry.Name() != "__pycache__" {
			names = appendNames(names, filepath.Join(name, entry.Name()), hostpath.Join(given, entry.Name()))
		}
	}
	return names
}

// NoteTheRest tells the tree what else the lab has, which a job must not be told is missing.
func (c *Check) NoteTheRest() error {
	c.Recorder.InputWithheld = c.WithholdsInput()
	err := c.eachGiven(func(path string, _ uint64) {
		if home.Within(c.Recorder.Folder, path) {
			c.Recorder.Note(path) // for its time
		}
	})
	c.Recorder.NoteUnsent(c.Seen.Written)
	return err
}

// TryCommand makes a program of a command, and checks it.
func (c *Check) TryCommand(ctx context.Context, command []string) error {
	if err := c.CaptureCommand(ctx, command); err != nil {
		return err
	} else if err := c.Refuse(); err != nil {
		return err
	}
	return c.checkCommand(ctx)
}

func (c *Check) checkCommand(ctx context.Context) error {
	if c.Announce(); c.failure != nil {
		return c.failure
	}
	if c.Input+c.InputFile != "" {
		c.Say(`Its standard input is no part of the program: give each job its "input".`)
	}
	if len(c.Paths) > 0 {
		c.Say(`What --file gave it is no part of the program: give each job its "files".`)
	}
	if !c.Seen.Exited {
		c.Say("Warning: the trial was stopped after %v. A job will fail if it later asks for a file outside its folder, or for memory or disk, that the trial had not yet needed. "+
			"It is safer to try a short job that runs to its end. Otherwise, see --include and --trial-time.", rounded(c.Seen.Took))
	}
	if err := c.Examine(ctx); err != nil || !c.NeedsComparison() {
		return err
	}
	terminal.Note("To compare its files, it now runs to its end, in the jail and outside. If that takes too long, press Ctrl-C and try a shorter job, or give --jail-only.")
	return c.Comparison(c.Say).Run(ctx)
}

// RealPath makes a path absolute, and follows the links in all but its last element.
func RealPath(path string) string {
	path, _ = hostpath.Abs(path)
	if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		return filepath.Join(dir, filepath.Base(path))
	}
	return path
}

// Refused adds the cure to an error about a file that cannot be sent.
func Refused(err error) error {
	r, ok := errors.AsType[*home.Refusal](err)
	switch {
	case !ok:
		return err
	case r.TooLarge:
		return cli.Exit(r, cli.ExitBadInput, "Give large data to the job with --file, and have the command open it by a name in its own folder.")
	}
	return cli.Exit(r, cli.ExitBadInput, fmt.Sprintf("Nothing was sent, because every worker could read it. With `--hide %s` the command finds no file there.", r.Path))
}

// Capture runs the job of c.arguments for at most this long, and makes the build and its limits from what that needs.
// A second call adds to what the first has found.
func (c *Check) Capture(ctx context.Context, patience time.Duration) (err error) {
	if err := c.CheckJob(); err != nil {
		return err
	}
	if c.Seen, err = c.CaptureOnce(ctx, patience); c.Seen != nil && c.Seen.Exited {
		c.leftInScratch = slices.Compact(slices.Sorted(slices.Values(append(c.leftInScratch, c.Seen.Scratch...))))
	}
	if r, ok := errors.AsType[*home.Refusal](err); ok && r.TooLarge && c.MaxInputBytes > 0 && home.Within(c.Recorder.Folder, r.Path) && !slices.Contains(c.Paths, c.JobFile(r.Path)) {
		c.Paths, c.foundLarge = append(c.Paths, c.JobFile(r.Path)), append(c.foundLarge, r.Path)
		return c.Capture(ctx, patience)
	}
	// Our own standard input is taken only if the command wants one, since it may be that of a script around us.
	if c.Seen != nil && c.Seen.ReadInput && c.TakeInput() {
		return c.Capture(ctx, patience)
	}
	c.triedArguments = append(c.triedArguments, c.Arguments...)
	// The model may have given up for want of a variable, or of a place to write.
	if _, gaveUp := errors.AsType[*kernel.Exit](err); gaveUp && !c.MayFail {
		if refusal := c.Refuse(); refusal != nil {
			terminal.Note("Warning: %v.", err)
			return refusal
		}
	}
	if c.MayFail && c.Seen != nil && hasStarted(err) {
		c.failure = err
	} else if err != nil {
		return Refused(err)
	}
	c.chooseHostNaming()
	if c.isPostponed = false; c.fittings.path != "" {
		c.fittings.read = c.digestOfFiles()
	}
	for _, path := range c.included {
		absolute, _ := hostpath.Abs(path)
		if err := c.Recorder.Include(absolute); err != nil {
			return Refused(err)
		}
	}
	if !c.Seen.Exited {
		c.lookAhead(ctx)
		if err := c.Recorder.Anticipate(); err != nil {
			return err
		}
	}
	if err := c.packSoftware(); err != nil {
		return Refused(err)
	}
	c.Limits.ranks = max(c.Limits.ranks, c.Seen.Ranks)
	if c.TakesAdvice {
		c.setLimits()
	}
	c.Limits.Captured = &whole.Build{Home: c.Recorder.Tree}
	if c.Limits.Function == "" {
		return nil
	} else if err := c.Limits.Captured.FindCode(); err != nil {
		return err
	}
	c.Limits.Captured.Every = c.Limits.every
	if err := c.Limits.Captured.Name(c.Limits.Function, uint64(c.Limits.memoryMiB)<<20); err != nil {
		return cli.BadInput(err)
	}
	return nil
}

// chooseHostNaming heeds only the first trial, since only that member is compared. If it was cut short, it may yet write the name, as
// models do in their last report. The comparison then asks for --may-differ, which costs no run, where the guard would have failed every member.
func (c *Check) chooseHostNaming() {
	isWaived := c.jailOnly || len(c.mayDiffer) > 0
	hasItsSteps := c.Limits.Function != "" // which would not do for two runs
	if !c.hasHadTrial && c.Seen.Exited && !c.Seen.WroteHostName && !isWaived && !hasItsSteps {
		c.Recorder.HostNaming = home.GuardsHostName
	}
	c.hasHadTrial = true
}

// hasStarted reports whether a trial that ended in this way has got all of its libraries, and was refused no file.
func hasStarted(err error) bool {
	const linkerFailed = 127
	exit, exited := errors.AsType[*kernel.Exit](err)
	_, isRefusal := errors.AsType[*home.Refusal](err)
	return !isRefusal && !errors.Is(err, context.Canceled) && !(exited && exit.Status == linkerFailed)
}

// TakeInput gives our own standard input to a job that has none, and reports whether there was any.
func (c *Check) TakeInput() bool {
	if c.Input+c.InputFile != "" || c.FromFile || terminal.IsTerminal(os.Stdin) {
		return false
	}
	input, _ := io.ReadAll(os.Stdin)
	c.Input, c.TookInput = string(input), true
	if info, err := os.Stdin.Stat(); err == nil && c.Input != "" {
		if c.Recorder.Input = home.FromPipe; info.Mode().IsRegular() {
			c.Recorder.Input = home.FromFile
		}
	}
	return c.Input != ""
}

// WithholdsInput reports whether we have a standard input, unless the trial has found that to be empty.
func (c *Check) WithholdsInput() bool {
	if c.TookInput {
		return c.Input != ""
	}
	info, err := os.Stdin.Stat()
	return c.Input+c.InputFile == "" && !c.FromFile && err == nil && info.Mode()&os.ModeCharDevice == 0 && (info.Size() > 0 || !info.Mode().IsRegular())
}

func (c *Check) hasInput() bool {
	input, _ := c.ReadInput()
	return len(input) > 0
}

// JobFile returns the value of --file that gives a job a file of the folder under its own name.
func (c *capturing) JobFile(path string) string {
	return batchfile.FileFlag(strings.TrimPrefix(path, c.Recorder.Folder+"/"), path)
}

// trialMemoryBytes is what a trial may use, of which it takes only what it touches. It grows with the lab's machine, since a model may reserve a share of that.
func (c *Check) trialMemoryBytes() uint64 {
	const shares, largestShare = 4, 512 << 30
	limit := max(home.TrialMemoryBytes, uint64(c.Limits.memoryMiB)<<20)
	if labs := c.Recorder.JobsSession().Machine; labs != nil {
		return max(limit, min(labs.MemoryBytes/shares, largestShare))
	}
	return limit
}

func (c *Check) CaptureOnce(ctx context.Context, patience time.Duration) (*whole.Captured, error) {
	job, disk, err := c.job()
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	roomy := bundle.Bundle{Limits: bundle.Limits{MemoryBytes: c.trialMemoryBytes(), DiskBytes: trialDiskBytes}}
	job.Task.Spec.Bundle, job.Task.Spec.Steps = roomy.Describe(0), trace.DefaultBound
	job.Cores = bundle.MaxCores // its ranks are not known yet
	newJob := func() (program.Job, error) {
		job, err := job.WithChunks(job.Scratch())
		return job.ForProgram(), err
	}
	defer terminal.Waiting("trial")()
	tick := func(ran time.Duration) {
		if terminal.Animated() {
			terminal.DrawProgress(uint32(ran.Seconds()), uint32(min(patience, time.Hour).Seconds()), "trial: "+terminal.Brief(ran))
		}
	}
	c.EndEarlyFitting() // this job may have been given more since
	c.Recorder.HasSettled = func() bool {
		if c.hasSettledBefore() {
			return true
		}
		c.fitEarly(ctx)
		return false
	}
	seen, err := whole.Capture(ctx, c.Recorder, newJob, roomy.MemoryBytes, patience, tick)
	if _, isRefusal := errors.AsType[*home.Refusal](err); err != nil && !isRefusal && ctx.Err() == nil {
		err = cmp.Or(overwritten(err), cli.Exit(fmt.Errorf("in its trial in the jail, %w", err), cli.ExitFailed, usualReasons))
	}
	return seen, err
}
