package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

// This file finds out why a job's files differ between the jail and outside. It is not enough that a
// cause is present: nearly every model reads a clock. So it runs the job again with one cause
// changed, and blames that cause only for what then changes.

// explain returns an error unless every difference comes from the processor, the clock, figures of memory, chance or the order of threads or ranks.
func (q *Comparison) explain(ctx context.Context, differences []outside.Difference) error {
	// The experiments must know how often it calls its function.
	if q.trial.Limits.Function != "" {
		if err := q.measureToItsEnd(ctx); err != nil {
			return err
		}
	}
	again, mayReadClock := q.folder("again"), q.tried.ReadClock || !q.tried.Exited
	var second errgroup.Group
	second.Go(func() (err error) {
		q.tookOutside, err = q.native.Run(ctx, again)
		return err
	})
	var byClock outside.Experiment
	if mayReadClock {
		byClock = q.inOtherJail(ctx, image.OtherClock)
	}
	if err := second.Wait(); err != nil {
		return q.failedOutside(err)
	} else if err := q.tidy(again); err != nil {
		return err
	}
	harmless := []outside.Experiment{outside.Between(q.folder(bare), again)}
	if names, err := q.namesOfDiffering(harmless[0]); err != nil {
		return err
	} else if names != "" {
		q.say("Two runs outside the jail also differ from each other, in: %.500s. In the jail every run is the same.", names)
	}
	if mayReadClock {
		harmless = append(harmless, byClock)
		if names, err := q.namesOfDiffering(byClock); err != nil {
			return err
		} else if names != "" {
			q.say("Some of its output differs because of the jail's clock, in: %.500s.", names)
		}
	}
	compared := [2]string{q.folder(jailed), q.folder(bare)}
	left, err := q.remaining(compared, differences, harmless)
	if err == nil && len(left) > 0 {
		harmless = append(harmless, q.tryFigures(ctx, byClock)...)
		left, err = q.remaining(compared, left, harmless)
	}
	if err == nil && len(left) > 0 && q.hasRanks && !q.inJailsOrder {
		if isCause, err := q.tryJailsOrder(ctx, left, harmless); isCause || err != nil {
			return err
		}
	}
	if err == nil && len(left) > 0 {
		// To rule threads out takes four more runs. A short job has the one for the processor first, which is the usual cause in NumPy.
		mayBeThreads := q.hasThreads && q.native.Home.JobsSession().UsableCores > 1
		if mayBeThreads && !q.isPostponed {
			return q.onOneCore(ctx)
		}
		// A different processor can change every number. Ignoring all those numbers would hide any other cause, so
		// the comparison starts again from this run.
		onHost := q.inOtherJail(ctx, image.HostProcessor)
		if onHost.Runs[0] == onHost.Runs[1] { // it has failed
			if isCause, err := q.tryNarrowerProcessor(ctx, left, harmless); isCause || err != nil {
				return err
			}
		}
		compared[0] = onHost.Runs[1]
		if _, differences, err = outside.Compare(compared, q.native.Home.Keep); err == nil {
			differences = slices.DeleteFunc(differences, func(d outside.Difference) bool {
				return !isAmong(d, left) // workers get that file right
			})
			left, err = q.remaining(compared, differences, harmless)
		}
		if err == nil && len(left) > 0 && mayBeThreads {
			return q.onOneCore(ctx)
		} else if err == nil {
			err = q.blameProcessor(ctx, onHost, harmless[1:])
		}
	}
	if err == nil && len(left) > 0 && mayReadClock {
		left, err = q.tryPause(ctx, compared, left, harmless)
	}
	if err != nil {
		return err
	}
	if len(left) == 0 {
		if err := q.tryUncopied(ctx); err != nil {
			return err
		}
		q.say("Apart from that, its files are the same. Numbers that depend on the clock or on chance were not compared, nor files whose names do. To compare those, fix the seed and the names.")
		return nil
	}
	if isCause, err := q.tryOwnPath(ctx, func(dir string) (bool, error) { return q.runMatters(dir, left, harmless) }); isCause || err != nil {
		return err
	}
	q.say("What follows does not come from the clock, the processor or chance.")
	q.show(left)
	return q.nameCause(ctx, compared, left, harmless)
}

// tryUncopied is for a program that copies its environment, since chance can hide that it misses a variable. In the jail chance is the same
// in every run. So it runs there again, on this machine only: with the lab's variables, and with the same values under other names.
// A third run has yet other names, and shows what any name changes, such as the order of Perl's hashes.
func (q *Comparison) tryUncopied(ctx context.Context) error {
	if len(q.uncopied) == 0 {
		return nil
	}
	dirs := [3]string{q.folder("own-names"), q.folder("other-names"), q.folder("third-names")}
	var failures [3]error
	var runs sync.WaitGroup
	for i, dir := range dirs {
		t, build, tree := q.trial, *q.trial.Limits.Captured, *q.native.Home
		t.Limits.Captured, build.Home, tree.Withheld, tree.Variables = &build, &tree, nil, slices.Clone(tree.Variables)
		for _, name := range q.uncopied {
			tree.Variables = append(tree.Variables, string(name[0]^byte(i))+name[1:]+"="+os.Getenv(name))
		}
		runs.Go(func() { failures[i] = t.runPlainly(ctx, 1, q.MaxSteps, dir) })
	}
	runs.Wait()
	if err := cmp.Or(failures[1], failures[2]); err != nil {
		q.say("Warning: to see whether it uses a variable that does not travel, it was run with more of them, but %v.", err)
		return ctx.Err()
	}
	hint := fmt.Sprintf("Give `--env NAME` for each that it needs. These do not travel: %.2000s.", strings.Join(q.uncopied, ", "))
	if compared := [2]string{dirs[1], dirs[0]}; failures[0] == nil {
		_, differences, err := outside.Compare(compared, q.native.Home.Keep)
		if err == nil {
			differences, err = outside.Remaining(compared, slices.DeleteFunc(differences, q.isAllowed), outside.Between(dirs[1], dirs[2]))
		}
		if err != nil || len(differences) == 0 {
			return err
		}
		failures[0] = fmt.Errorf("%s is different", differences[0].Name)
		hint += fmt.Sprintf(" If the difference does no harm, give `--may-differ %s`.", show.ShellWord(differences[0].Name))
	}
	return cli.Exit(difference{fmt.Errorf("it uses a variable of your environment that does not travel, since with all of them %w", failures[0])}, cli.ExitFailed, hint)
}

// measureToItsEnd completes what a trial that was cut short has observed.
func (q *Comparison) measureToItsEnd(ctx context.Context) (err error) {
	if q.tried.Exited {
		return nil
	}
	t, unmetered := q.trial, *q.trial.Limits.Captured
	unmetered.Pace, t.Limits.Captured = whole.Pace{}, &unmetered
	q.tried, err = t.measureFor(ctx, q.native.Timeout)
	return err
}

// onOneCore begins the comparison again, where the order of threads can play no part. Threads that add up a sum do so in another
// order in each run outside, so no second run shows all the digits that can change. The jail has the lab's number of threads,
// except in OpenBLAS. So if the runs agree on one core, only that order or OpenBLAS is left to explain the first difference.
func (q *Comparison) onOneCore(ctx context.Context) error {
	q.detail("Its threads may be the cause, so both runs are repeated with one core.")
	isCount := func(variable string) bool { return strings.Contains(variable, "_NUM_THREADS=") }
	one, build, tree, session := *q, *q.trial.Limits.Captured, *q.native.Home, q.native.Home.JobsSession()
	session.UsableCores, session.Parts, session.Variables = 1, home.Parts{}, slices.DeleteFunc(slices.Clone(session.Variables), isCount)
	tree.Session, build.Home, one.trial.Limits.Captured = &session, &tree, &build
	one.hasThreads, one.native.Home, one.native.OneCore = false, &tree, !q.hasRanks
	if one.native.Env = slices.DeleteFunc(slices.Clone(q.native.Env), isCount); q.hasRanks { // which spin, and so cannot share a core
		one.native.Env = append(one.native.Env, "OMP_NUM_THREADS=1")
	}
	one.native.Env = append(one.native.Env, tree.Variables...)
	one.dir = q.folder("one-core")
	if err := os.Mkdir(one.dir, 0o777); err != nil {
		return err
	} else if err := one.runBoth(ctx); err != nil {
		return err
	} else if err := one.judge(ctx); err != nil {
		return err
	}
	q.say("Warning: with all your cores its results differ from the jail's, by the order in which its threads add up, or by the number of threads in OpenBLAS, where a job has one unless you set %s. "+
		"This can change the last digits of what it computes, and a chaotic model makes such a change grow.", blasThreads)
	return nil
}

// blameProcessor needs a control. The clock follows the steps, and an experiment has other ones than a job, so it may print other times.
// The control has the experiment's steps, and nothing else changed.
func (q *Comparison) blameProcessor(ctx context.Context, onHost outside.Experiment, byClock []outside.Experiment) error {
	control := q.folder(string(image.Control))
	if _, err := os.Stat(control); err != nil { // it has failed
		control = q.folder(jailed)
	}
	names, err := q.namesOfDiffering(outside.Between(control, onHost.Runs[1]), byClock...)
	if names == "" {
		return err
	}
	if err := q.checkRewriting(ctx, control, byClock); err != nil {
		return err
	}
	q.say("This machine's processor gives it other results than the jail's, in: %.500s. A chaotic model makes such a change grow.", names)
	if q.tried.Replaced != nil {
		q.say("%s", aboutReplaced(q.tried.Replaced))
	} else {
		q.detail("The jail has x86-64-v3 on every machine. Outside, a library such as that of Fortran's matmul chooses its code by the processor. This can change the last digits of what it computes.")
	}
	return nil
}

// checkRewriting fails if that changes a result though no replaced instruction has run, which it can do only by mistake.
func (q *Comparison) checkRewriting(ctx context.Context, control string, byClock []outside.Experiment) error {
	if q.tried.Replaced != nil && !q.isRecalled {
		return nil
	}
	least := q.inOtherJail(ctx, image.LeastRewriting)
	if least.Runs[0] == least.Runs[1] { // it has failed, and shows nothing
		return nil
	}
	harmed, err := q.differing(outside.Between(control, least.Runs[1]), byClock...)
	if err != nil || len(harmed) == 0 {
		return err
	} else if err := q.measureToItsEnd(ctx); err != nil || q.tried.Replaced != nil {
		return err
	}
	for _, line := range harmed[0].Describe([2]string{"in the jail", "with less rewriting"}) {
		q.say("%s", line)
	}
	return cli.Exit(difference{errors.New("the jail gives it wrong results, because it takes some constants for instructions and rewrites them")}, cli.ExitFailed,
		"Look for hand-written assembly that keeps a table among its code, and move the table to .rodata.")
}

// nameCause returns the error for differences that the lab should look into.
func (q *Comparison) nameCause(ctx context.Context, compared [2]string, left []outside.Difference, harmless []outside.Experiment) error {
	accountsForAll := func(e outside.Experiment) bool {
		rest, err := outside.Remaining(compared, left, append(slices.Clip(harmless), e)...)
		return err == nil && len(rest) == 0
	}
	withJailsVariables, plain := q.native, q.folder("environment")
	withJailsVariables.Env = kernel.Variables(q.native.Home)
	const unknown = "and twinstep cannot tell why"
	var cause string
	hint := "Give it all that it needs with --file and --env. docs/port-your-model.md lists what is different in the jail."
	if accountsForAll(q.inOtherJail(ctx, image.OtherMachine)) {
		cause = "because it uses the machine's name or the size of its memory, which the jail makes up"
	} else if _, err := withJailsVariables.Run(ctx, plain); err == nil && accountsForAll(outside.Between(q.folder(bare), plain)) {
		cause = "because it uses a variable of your environment, which the jail does not pass on"
	} else if cause = unknown; !q.native.Unconfined {
		hint += " " + confinedHint
	}
	if q.hasThreads {
		hint += " If its threads share out their work by how fast they run, have it use only one."
	}
	if q.hasRanks && cause == unknown {
		hint += " Ranks that take messages as they come, with MPI_ANY_SOURCE or MPI_Waitany, get another order in the jail."
	}
	return cli.Exit(difference{errors.New("the jail gives it other results than it gets outside, " + cause)}, cli.ExitFailed,
		fmt.Sprintf("%s If the difference does no harm, give `%s`.", hint, flagsToAllow(left)))
}

// flagsToAllow returns those for the first few files. Several that differ only in their numbers, such as the logs of ranks, share a pattern.
func flagsToAllow(differences []outside.Difference) string {
	const mostFlags = 5
	alike := map[string]int{}
	for _, d := range differences {
		alike[outside.Pattern(d.Name)]++
	}
	var flags []string
	for _, d := range differences {
		name := d.Name
		if pattern := outside.Pattern(name); alike[pattern] > 1 && strings.Trim(pattern, "*./") != "" {
			name = pattern
		}
		if flag := "--may-differ " + show.ShellWord(name); len(flags) < mostFlags && !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	return strings.Join(flags, " ")
}

// choosesProcessor is true of a variable that tells a library which processor it has. To the run outside, that is part of this machine's.
var choosesProcessor = regexp.MustCompile(`^(OPENBLAS_(CORETYPE|L2_SIZE)|MKL_(ENABLE_INSTRUCTIONS|DEBUG_CPU_TYPE)|BLIS_ARCH_TYPE|NPY_(DIS|EN)ABLE_CPU_FEATURES|GLIBC_TUNABLES)=`).MatchString

// inOtherJail runs the job with one thing changed. If that fails, the experiment accounts for nothing.
func (q *Comparison) inOtherJail(ctx context.Context, e image.Experiment) outside.Experiment {
	t, out := q.trial, q.folder(string(e))
	t.Programs.Experiment, t.Limits.every = e, max(q.tried.Calls, 1) // one step, which is also what a build with no function then takes
	if (e == image.OtherClock || e == image.UnevenClock) && t.Limits.every > 1 {
		// A model may stop early at its limit on wall time, and the clock would be blamed for all its files. With a second step, that shows.
		t.Limits.every--
	}
	if e == image.HostProcessor {
		build, tree := *t.Limits.Captured, *t.Limits.Captured.Home
		tree.Variables = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return !choosesProcessor(v) }), tree.Variables...)
		t.Limits.Captured, build.Home = &build, &tree
	}
	t.Limits.step = max(t.Limits.step, q.native.Timeout.Truncate(time.Second))
	steps := max(q.tried.Steps(t.Limits.every), 1)
	if err := t.runPlainly(ctx, steps, steps, out); err != nil {
		q.say("Warning: to see what depends on the %s, it was run with another one, but %v.", e, err)
		out = q.folder(jailed)
	}
	return outside.Between(q.folder(jailed), out)
}

// runPlainly saves the files of a run in the jail that takes between these numbers of steps, and commits to none of them.
func (t *Trial) runPlainly(ctx context.Context, leastSteps, steps uint64, out string) error {
	job, builds, release, err := t.Load(ctx, nil)
	if err != nil {
		return err
	}
	defer release()
	if job, err = sandbox.NewJob(ctx, builds[bundle.Native], job, steps); err != nil {
		return err
	}
	end, err := builds[bundle.Native].Walk(ctx, sandbox.Walk{Job: job, Output: true})
	if err == nil && end.Failure == "" && end.Step < leastSteps {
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

// differing returns what an experiment changes, beyond what the harmless ones do.
func (q *Comparison) differing(e outside.Experiment, harmless ...outside.Experiment) ([]outside.Difference, error) {
	_, differences, err := outside.Compare(e.Runs, q.native.Home.Keep)
	if err != nil || len(harmless) == 0 {
		return differences, err
	}
	return outside.Remaining(e.Runs, differences, harmless...)
}

func (q *Comparison) namesOfDiffering(e outside.Experiment, harmless ...outside.Experiment) (string, error) {
	differences, err := q.differing(e, harmless...)
	return namesOf(differences), err
}

func namesOf(differences []outside.Difference) string {
	var names []string
	for _, d := range differences {
		names = append(names, d.Name)
	}
	return strings.Join(names, ", ")
}

func isAmong(d outside.Difference, differences []outside.Difference) bool {
	return slices.ContainsFunc(differences, func(other outside.Difference) bool { return other.Name == d.Name })
}
