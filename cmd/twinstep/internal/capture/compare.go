package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mpi"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const confinedHint = "The run outside may not write in your own folder, so a model that names that by a whole path cannot be compared."

// A Comparison runs one job on this machine, in the jail and outside, and fails if their files differ for no harmless cause.
// It uses nothing that a worker has made, so it says nothing about any worker.
type Comparison struct {
	// MaxSteps ends a run in the jail, as it ends a job.
	MaxSteps uint64
	// Agreed are the files that both runs have written alike.
	Agreed digests.Files

	trial     Trial
	tried     *whole.Trial
	native    outside.Job
	mayDiffer []string
	// uncopied are the variables that its copy of the environment lacks in a job.
	uncopied []string
	// hasThreads says that the number or the order of threads may be a cause.
	hasThreads bool
	// hasRanks says that it may run mpirun, even if its trial did not get so far. With inJailsOrder, the run outside reduces as the jail does.
	hasRanks, inJailsOrder bool
	hasTriedOwnPath        bool
	// isPostponed and isRecalled are as in [Check].
	isPostponed, isRecalled bool
	*account
	// tookOutside is the time of the second run outside.
	tookOutside time.Duration
	// dir holds the folder of each run.
	dir string
}

// A difference is the error of a comparison whose runs have all ended.
type difference struct{ error }

// A JailFailure is the error of a comparison whose job does not reach its end in the jail.
type JailFailure struct{ error }

func (f JailFailure) Unwrap() error { return f.error }

// IsJailOnly reports whether the lab has waived every comparison with a run outside the jail.
func (c *Check) IsJailOnly() bool { return c.jailOnly }

// NeedsComparison reports whether no comparison has passed, and the lab has not waived it.
func (c *Check) NeedsComparison() bool { return !c.compared && !c.jailOnly }

// Compared reports whether [Check.Examine] has made the comparison.
func (c *Check) Compared() bool { return c.compared }

// IsPostponed reports whether it has left that of a short job, only so that a batch need not wait.
func (c *Check) IsPostponed() bool { return c.isPostponed }

// Comparison returns that of the job which was tried last. It may run while the check submits jobs, but not during another trial.
func (c *Check) Comparison(say func(format string, args ...any)) *Comparison {
	q, build := &Comparison{MaxSteps: trace.DefaultBound, trial: c.Trial, tried: c.tried, mayDiffer: c.mayDiffer}, *c.Limits.Captured
	q.account, q.isPostponed, q.isRecalled = &account{to: say, isBrief: c.isBrief()}, c.isPostponed, c.isRecalled
	build.Home = c.Recorder.AsSent()
	q.trial.Limits.Captured, q.uncopied = &build, c.Recorder.CopiedVariables()
	q.hasThreads = c.Seen.Threads > 1 || slices.ContainsFunc(build.Home.Sent(), threadedLibrary.MatchString)
	q.hasRanks = slices.ContainsFunc(build.Home.Sent(), mpi.IsLauncher)
	// The lab's own environment and cores show whatever depends on those. Threads that spin could take minutes on a busy machine.
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, cli.TokenVariable+"=") })
	q.native = outside.Job{Home: build.Home, Root: c.Recorder.Root, HasMPI: c.Recorder.ReplacedMPI, Cores: int(c.Limits.jobsCores()), Args: c.Arguments, Unconfined: c.unconfined}
	q.native.Start, q.native.UsesStreams = c.Start, c.Seen.UsesStreams || !c.Seen.Exited
	q.native.Env = slices.Concat([]string{"OMP_WAIT_POLICY=passive"}, env, []string{"PYTHONDONTWRITEBYTECODE=1"}, build.Home.Variables)
	if q.native.Typed = c.typed; len(c.typed) > 1 {
		ofRank := mpi.VariablesOfOneRank(c.typed[0]) // which the lab's own launcher sets
		q.native.HasMPI, q.native.Env = true, slices.DeleteFunc(q.native.Env, func(v string) bool { return slices.Contains(ofRank, v) })
	}
	return q
}

var (
	numericalLibrary = regexp.MustCompile(`/lib[^/]*(blas|blis|mkl|fftw)[^/]*$`)
	threadedLibrary  = regexp.MustCompile(`/lib[^/]*(blas|blis|mkl|omp)[^/]*$`)
)

// CanCompare returns an error if a comparison is needed, and this machine cannot make it safely.
func (c *Check) CanCompare() error {
	if err := outside.CannotConfine(); err != nil && c.NeedsComparison() && !c.unconfined {
		return cli.Exit(fmt.Errorf("its files must be compared with a run outside the jail, but nothing could keep that run from changing your own files, because %w", err),
			cli.ExitBadInput, "Give --unconfined to run it with your own rights, if it writes only by paths that start in its folder, or --jail-only to do without the comparison.")
	}
	return nil
}

// compare is for a short job.
func (c *Check) compare(ctx context.Context, runner sandbox.Runner, job trace.Job) error {
	q := c.Comparison(c.Say)
	err := q.rehearse(ctx, runner, job, c.jailOnly)
	c.compared, c.Agreed = err == nil && !c.jailOnly, q.Agreed
	return err
}

// rehearse takes the jail's files from what a worker and the referee will do, and says what that costs.
func (q *Comparison) rehearse(ctx context.Context, runner sandbox.Runner, job trace.Job, jailOnly bool) (err error) {
	defer func() { q.end(err) }()
	release, err := q.prepare()
	if err != nil {
		return err
	}
	defer release()
	if job, err = sandbox.NewJob(ctx, runner, job, job.Task.Spec.Steps); err != nil {
		return err
	}
	inJail, err := rehearseJob(ctx, runner, job, q.folder(jailed))
	if err != nil {
		return err
	}
	q.detail("A worker's whole run takes %v, and the referee's check of it gave the same states.", rounded(inJail))
	if jailOnly {
		return nil
	}
	q.announce()
	q.native.Timeout = nativeTimeout(inJail)
	took, err := q.native.Run(ctx, q.folder(bare))
	if err != nil {
		return q.failedOutside(err)
	}
	q.detail("Outside it takes %v. So a worker's run, with the jail, commitment and checkpoints, takes %.2f times as long.", rounded(took), inJail.Seconds()/took.Seconds())
	if took < time.Second {
		q.detail("For a job this short, much of that is the cost of starting.")
	}
	return q.judge(ctx)
}

// Run makes a comparison that [Check.Examine] has left. For a job that has outlasted its trial, the two
// runs go side by side, and have no limit on their time until the jail's has ended.
func (q *Comparison) Run(ctx context.Context) (err error) {
	if q.isPostponed {
		job, builds, release, err := q.trial.Load(ctx, nil)
		if err != nil {
			return err
		}
		defer release()
		job.Task.Spec.Steps = trace.DefaultBound
		return q.rehearse(ctx, builds[bundle.Native], job, false)
	}
	defer func() { q.end(err) }()
	release, err := q.prepare()
	if err != nil {
		return err
	}
	defer release()
	q.announce()
	if err := q.runBoth(ctx); err != nil {
		return err
	}
	return q.judge(ctx)
}

// The first two runs have these folders.
const jailed, bare = "jail", "outside"

func (q *Comparison) folder(run string) string { return filepath.Join(q.dir, run) }

// prepare makes the folder for the runs, and gives the run outside the job's input and files.
func (q *Comparison) prepare() (release func(), err error) {
	job, disk, err := q.trial.job()
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	q.native.Stdin = job.Input
	for i, flag := range q.trial.Paths {
		q.native.Inputs = append(q.native.Inputs, outside.Input{Name: job.Task.Spec.Files[i].Name, Path: batchfile.ParseFile(flag).Path})
	}
	dir, err := os.MkdirTemp("", "twinstep-check-")
	q.dir = dir
	return func() { removeSealed(dir) }, err
}

// removeSealed removes a directory, even if a model has left read-only ones in it.
func removeSealed(dir string) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			os.Chmod(path, 0o700)
		}
		return nil
	})
	os.RemoveAll(dir)
}

// announce says what is about to run with no jail.
func (q *Comparison) announce() {
	limit := "It can write only in a temporary folder"
	if q.native.Unconfined {
		limit = "It is unconfined, and has your rights"
	} else if q.isBrief {
		return
	}
	terminal.Note("Next, %s will run on this machine outside the jail, on copies of its files. %s. --jail-only leaves that out.", q.native.Home.Args[0], limit)
}

// nativeTimeout ends a run that hangs outside, but leaves time for a cold start on a busy machine.
func nativeTimeout(inJail time.Duration) time.Duration {
	const slower, startTime = 10, 30 * time.Second
	return startTime + slower*inJail
}

// runBoth lets the jail's failure come first. It says more, and the run outside lacks the same files of the folder.
func (q *Comparison) runBoth(ctx context.Context) error {
	nativeCtx, stopNative := context.WithCancel(ctx)
	defer stopNative()
	native, began, ended := q.native, time.Now(), make(chan error)
	go func() {
		_, err := native.Run(nativeCtx, q.folder(bare))
		ended <- err
	}()
	if err := q.trial.runPlainly(ctx, 1, q.MaxSteps, q.folder(jailed)); err != nil {
		stopNative()
		<-ended
		return JailFailure{failedInJail(err)}
	}
	q.native.Timeout = nativeTimeout(time.Since(began))
	defer time.AfterFunc(q.native.Timeout, stopNative).Stop()
	return q.failedOutside(<-ended)
}

func (q *Comparison) failedOutside(err error) error {
	if err == nil {
		return nil
	}
	hint := confinedHint + " "
	if errors.Is(err, fs.ErrPermission) && outside.ForbidsPrograms(q.dir) {
		hint = fmt.Sprintf("%s is mounted noexec. Set TMPDIR to a folder in which programs may run. ", os.TempDir())
	} else if q.native.Unconfined {
		hint = ""
	}
	return cli.Exit(fmt.Errorf("its files could not be compared, because outside the jail it failed: %w", err), cli.ExitFailed, hint+"--jail-only does without the comparison.")
}

// judge follows the first two runs.
func (q *Comparison) judge(ctx context.Context) error {
	if cpu.X86.HasAVX512F && !q.native.OneCore && slices.ContainsFunc(q.native.Home.Sent(), numericalLibrary.MatchString) {
		q.detail("Warning: the last digits of its results may differ from those at home, even if this job's do not. Its numerical library may use AVX-512 here, and never does in the jail.")
	}
	if err := q.tidy(q.folder(bare)); err != nil {
		return err
	}
	files, differences, err := outside.Compare([2]string{q.folder(jailed), q.folder(bare)}, q.native.Home.Keep)
	if err = cmp.Or(err, q.noteAgreed(differences)); err != nil {
		return err
	}
	if len(differences) == 0 {
		q.say("Its %s are the same in the jail and outside, byte for byte.", terminal.Count(files, "file"))
		if q.tried.Replaced != nil {
			q.say("Warning: the last digits of other jobs may differ. %s", aboutReplaced(q.tried.Replaced))
		}
		return nil
	}
	if differences, err = q.withoutOrderOfLines([2]string{q.folder(jailed), q.folder(bare)}, differences); err != nil {
		return err
	} else if len(differences) == 0 {
		q.say("Apart from that, its %s are the same in the jail and outside.", terminal.Count(files, "file"))
		return nil
	}
	q.detail("Warning: the runs in the jail and outside differ in %d of their %s.", len(differences), terminal.Count(files, "file"))
	q.show(differences)
	names := namesOf(differences)
	if differences = slices.DeleteFunc(differences, q.isAllowed); len(differences) == 0 {
		q.say("Outside the jail it writes another %.500s. --may-differ allows that.", names)
		return nil
	}
	if isCause, err := q.tryIfPathIsWritten(ctx, differences); isCause || err != nil {
		return err
	}
	return q.explain(ctx, differences)
}

func (q *Comparison) isAllowed(d outside.Difference) bool {
	return slices.ContainsFunc(q.mayDiffer, func(pattern string) bool {
		matches, _ := filepath.Match(filepath.Clean(pattern), d.Name)
		return matches || pattern == d.Name
	})
}

func (q *Comparison) show(differences []outside.Difference) {
	const mostShown = 20
	for _, d := range differences[:min(len(differences), mostShown)] {
		for _, line := range d.Describe([2]string{"in the jail", "outside"}) {
			q.detail("  %s", line)
		}
	}
	if len(differences) > mostShown {
		q.detail("  Those are the first %d.", mostShown)
	}
}

func aboutReplaced(r *whole.Place) string {
	return fmt.Sprintf("It runs %s, at %s. That instruction only estimates its result, and Intel and AMD estimate differently. "+
		"The jail gives one result on every machine. This can change the last digits of what it computes, and a chaotic model makes such a change grow.", r.Instruction, r.Place)
}

// rehearseJob does what a worker and the referee will do with a job, and saves the output
// that the cluster would accept in dir. It returns the time of the worker's run.
func rehearseJob(ctx context.Context, runner sandbox.Runner, job trace.Job, dir string) (time.Duration, error) {
	traces, _ := tracestore.Open(dir + ".traces")
	defer traces.Close()
	traceFile, err := traces.Blank()
	if err != nil {
		return 0, err
	}
	defer traceFile.Discard()
	began := time.Now()
	root, err := runner.Run(ctx, job, traceFile, nil)
	took := time.Since(began)
	if err != nil {
		return 0, failedInJail(err)
	}
	// The referee re-runs the last stretch, as it may for a job in its sample.
	spec := job.Task.Spec
	outline, err := trace.ReadOutline(spec, traceFile, root)
	if err != nil {
		return 0, err
	}
	layout, _ := trace.LayoutOf(spec)
	question, ending := referee.Delivery(spec, outline.Steps(spec), false, 0), layout.Stretch(outline.Steps(spec))
	question.Reruns = []*pb.Rerun{{FirstState: ending.First, LastState: ending.Last}}
	delivery := referee.Case{Job: job, Ask: &pb.Ask{Root: root, Question: question}}
	if delivery.Answer, _, err = runner.Reply(ctx, job, delivery.Ask, traceFile); err != nil {
		return 0, err
	}
	f, _, err := runner.Examine(ctx, delivery)
	if err != nil {
		return 0, err
	}
	if f.Files == nil {
		return 0, fmt.Errorf("the referee could not repeat a worker's run of it: %v", f)
	}
	output, err := trace.OpenOutput(spec, job.Disk, traceFile)
	if err != nil {
		return 0, err
	}
	return took, client.SaveFiles(output, f.Files, dir)
}
