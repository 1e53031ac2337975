// Package ensemble is `twinstep exec`. It turns one command into many members, takes those through as many batches as
// they need, and keeps a memo beside their outputs, so that the same command carries on. Package capture makes their program.
package ensemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Each cure costs at least one run of a job on this machine.
	maxCures = 3
	// No more members than this run on the lab's machine.
	maxTried = 3
	// Every worker keeps a program in memory, but reads a job's files from its disk as it needs them.
	maxFolderInputBytes = 16 << 20
)

// An execution is one `twinstep exec`.
type execution struct {
	capture.Check
	app     *cli.App
	cobra   *cobra.Command
	dir     string
	table   string
	after   sequel
	literal bool
	options func() (*pb.BatchOptions, error)
	bound   uint64
	// keepSession has the jobs get the session of the memo, if there is one.
	keepSession bool

	command  []string
	members  []Member
	isMember map[string]bool
	lineup   lineup
	night    night
	// cells is nil unless the members are named by their places in a table.
	cells batchfile.Cells
	// typedIncludes has the values of --include as they were typed, if the members' values have since been put into them.
	typedIncludes []string
	// ownInputs says that --input-file has a pattern.
	ownInputs bool
	// realDir is dir without links, and pin is the cluster's. local says that the command has brought its own.
	realDir, pin string
	local        bool
	memo         *memo
	unlock       func()
	// comparison is nil unless one has been started beside the batch. abort ends the command early.
	comparison *comparison
	abort      context.CancelCauseFunc

	// read, times and origins are by the path of an input, and memos by the directories above those.
	read    map[string]digests.Files
	times   map[string][]byte
	origins map[string][]origin
	memos   map[string]*memo
	// described has a key of origins for each output that the program tells of, though it does not hold the bytes.
	described []string
	// mixed says which of those directories hold the outputs of two runs. mixedInput is one whose members are inputs.
	mixed      map[string]bool
	mixedInput string
	// tried are the members that have run here, and curedBy the files that only later ones than the first have read.
	tried, curedBy []string
	// current is the member whose job is the one that is tried.
	current string
	// named has, by member, the files of the program that its own arguments name.
	named map[string][]string
	// owners has, for a file that a trial has read because an argument of its own names it, that member.
	owners map[string]string
	// spentInputs says that an earlier run has saved outputs over its inputs. overtaken names another change since then.
	spentInputs bool
	overtaken   string
	// halfSaved is the memo of another command, if that has done so for only some members. isNew says that there was no dir at the start.
	halfSaved *memo
	isNew     bool
	// doubts are the changes since the memo that matter only if a job has asked. reports have yet to be joined to the memo's.
	doubts  []doubt
	reports []asked.Report

	// These are sets of members. The next batch has those that are due. shortfall says why some others have no output.
	due, curable, dueIfCured map[string]bool
	shortfall                error
	// These are sets of batches: those that this run has named, and those whose results it has printed.
	announced, shown map[string]bool
	// downloads has the last of each batch.
	downloads map[string]*client.Folder
}

func Command(a *cli.App) *cobra.Command {
	e := &execution{
		app: a, isMember: map[string]bool{}, read: map[string]digests.Files{}, origins: map[string][]origin{}, memos: map[string]*memo{}, mixed: map[string]bool{},
		named: map[string][]string{}, owners: map[string]string{}, times: map[string][]byte{}, due: map[string]bool{}, announced: map[string]bool{}, shown: map[string]bool{},
		downloads: map[string]*client.Folder{},
	}
	e.cobra = &cobra.Command{
		Use:   "exec --out DIR -- COMMAND [ARG...]",
		Short: "Run a command, or an ensemble of it, and save the verified outputs",
		Long: `Tries the command here, lists the files that it needs, sends those to the cluster, waits,
and saves each job's outputs in a folder of DIR. It is "program add", "sweep", "submit" and
"results" in one. If it is interrupted, the same command carries on.

Patterns in the arguments, --file, --take, --env, --input or --input-file make an ensemble, with a job for each combination:

  '{1..100}'   '{001..100}'   '{0.5..2..0.25}'   'wind={50,100}'   '{2024-01-01..2024-03-01..7d}'

'{n=1..100}' has a name, and '{n}' or '{n:03}' repeats its value. With --table each row
is a member, named by the column "name" if there is one, and '{kappa}' is its cell in that column.
With --run-time '{hours}h' each member says how long it takes, and the longest start first.

Put them in quotes. Arguments that count up, as a range does that a shell has written
out, are refused, unless they are names of files. --literal turns all this off.
A pattern in a flag that is spelled like an earlier one, apart from leading zeros, takes the same
value, and adds no jobs. One in --include sends all its files to every job.

A job is sent only what the trial has read, the installed tools that your script runs, and what you name: with a flag, or as a member's whole
argument, which may be a directory. If the trial reads a file that looks like one member's own, it stops, and prints the flag to add.

The trial runs in the jail, and changes none of your files. The first member is also run OUTSIDE the
jail, in a temporary folder, and the outputs are compared. If that takes more than a few seconds, it happens
while the batch runs. A difference that does not come from the clock, the processor, the order of
threads or chance stops the command, unless --may-differ names the file.
If jobs fail for want of a file, memory or disk that the trial did not need, some of them are
tried here to their end, and all are submitted again with what those needed.

With no token it starts a cluster on this machine. That shows the mechanism, and verifies nothing.
It exits 3 unless DIR has every job's output. If anything that the jobs were given has changed,
or a file has appeared that one of them looked for, the same command runs them all again. It deletes nothing:
what is in the way, and the members of earlier commands, move into a hidden folder in DIR.`,
		Example: `  twinstep exec --out runs -- ./model '{1..100}'
  twinstep exec --out runs --env OMP_NUM_THREADS=4 -- python3 heat.py --seed '{1..20}' --alpha '{0.1,0.2}'
  twinstep exec --out runs --table members.csv --file 'wind.nc={forcing}' -- ./model '{kappa}'
  twinstep exec --out runs --env 'SLURM_ARRAY_TASK_ID={1..100}' -- ./model
  twinstep exec --out runs --file 'data=members/{01..30}.nml' -- ./mitgcmuv
  twinstep exec --out night2 --file 'data=members/{01..30}.nml' --after runs --take restart -- ./model`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return errors.New("give the command to run, after --")
			}
			return nil
		},
	}
	e.Say, e.TakesAdvice, e.ForBatch, e.MaxInputBytes = terminal.Note, true, true, maxFolderInputBytes
	e.Limits.Temporary = true
	e.AddFlags(e.cobra)
	flags := e.cobra.Flags()
	flags.SetInterspersed(false) // the command's own flags are not ours, even with no "--"
	flags.StringVar(&e.dir, "out", "", "save each job's outputs in a folder of `DIR` (required)")
	// Passes braces and runs of numbers to the model untouched. It is off because exec is for ensembles. Turn it on if one job's arguments
	// look like a range. The gain was not measured. See journal/bugs/client-12-unquoted-range.md.
	flags.BoolVar(&e.literal, "literal", false, "make one job, with the arguments as they are")
	// Gains a night that can be taken up on another machine, or from cron. It is off because the lab may mean other cores to give other
	// threads. Turn it on when the command asks, or in a script that runs in several places. See journal/what-a-job-asked.md.
	flags.BoolVar(&e.keepSession, "keep-session", false, "go on with the cores, user, locale and time zone of the last command in DIR")
	flags.Uint64Var(&e.bound, "steps", trace.DefaultBound, "fail a job that is still running after `N` steps; the default is about a week")
	flags.StringVar(&e.table, "table", "", "make a member for each row of this `FILE` of CSV or TSV; {COLUMN} stands for its cell")
	flags.StringVar(&e.after.dir, "after", "", "give each member the output of its namesake in `DIR`, and leave out those that have none")
	flags.StringArrayVar(&e.after.taken, "take", nil, "with --after, give it only this file or directory of that output, as `[NAME=]FILE` (repeatable)")
	e.options = cli.AddBatchFlags(flags)
	e.cobra.MarkFlagsMutuallyExclusive("table", "literal")
	flags.MarkHidden("arg")
	e.cobra.MarkFlagRequired("out")
	a.Listing(e.cobra, func(ctx context.Context, c *client.Client, _ []string) error {
		e.RememberIn(cli.StateFile(c.Pin(), ".fittings"))
		return e.run(ctx, c)
	})
	withCluster := e.cobra.RunE
	e.cobra.RunE = func(cmd *cobra.Command, args []string) error {
		defer func() {
			if e.unlock != nil {
				e.unlock()
			}
		}()
		if err := e.plan(args); err != nil {
			return err
		}
		defer e.after.warn()
		ctx, stop := cli.Interruptible(cmd.Context())
		defer stop()
		ctx, e.abort = context.WithCancelCause(ctx)
		cmd.SetContext(ctx)
		var err error
		if a.HasToken() {
			err = withCluster(cmd, args)
		} else {
			err = e.runLocally(ctx)
		}
		if failed := e.endComparison(ctx); failed != nil {
			return failed
		} else if err != nil && ctx.Err() != nil {
			return cli.Exit(errors.New("interrupted"), cli.ExitFailed, "The same command carries on.")
		}
		return err
	}
	return e.cobra
}

// plan finds the command, its members, and what an earlier run of it has left.
func (e *execution) plan(typed []string) error {
	e.dir = hostpath.Clean(e.dir)
	if err := outputs.CheckOutputFolder(e.dir); err != nil {
		return cli.BadInput(fmt.Errorf("--out: %w", err))
	}
	command := e.AsRun(typed)
	if _, err := e.options(); err != nil {
		return err
	}
	t := Template{Args: command[1:], Files: e.Paths, Variables: e.list("env").GetSlice(), Input: e.Input, InputFile: e.InputFile}
	if e.command, e.members = command, Only(t); e.literal {
		e.members[0].taken = e.after.taken
	} else if err := e.expand(t); err != nil {
		return err
	}
	if _, err := e.Begin(typed); err != nil {
		return err
	}
	e.realDir, e.pin = resolved(e.dir), e.cluster()
	typedMembers := slices.Clone(e.members)
	if err := e.inherit(); err != nil {
		return err
	}
	for _, m := range e.members {
		e.isMember[m.Name] = true
		if err := e.Recorder.CheckPath(m.Variables); err != nil {
			return cli.BadInput(err)
		}
	}
	if _, err := e.ReadInput(); err != nil { // while a signal can still end the wait for a pipe
		return err
	} else if err := e.takeLineup(); err != nil {
		return err
	}
	defer terminal.Waiting("looking for what has changed")()
	if err := e.recall(); err != nil {
		return err
	}
	return e.startAnew(typedMembers)
}

func (e *execution) list(flag string) pflag.SliceValue {
	return e.cobra.Flags().Lookup(flag).Value.(pflag.SliceValue)
}

// expand finds the members, and writes out the patterns in --include. Those make no jobs, since all members get those files.
func (e *execution) expand(t Template) error {
	table, err := batchfile.OpenTable(e.table)
	if table == nil {
		err = cmp.Or(err, refuseExpanded(t.Args))
	}
	if err != nil {
		return err
	}
	if _, err := os.Lstat(t.InputFile); err == nil { // the braces are of its name
		t.InputFile = ""
	}
	byName := func(path string) bool { return batchfile.HasName(path) && !batchfile.HasPattern(path) }
	included := e.list("include").GetSlice()
	given := len(t.Files)
	t.Files = slices.Concat(t.Files, e.after.taken) // --take has patterns as --file does
	members, spelled, err := Of(t, table, cli.RunTimePattern(e.cobra.Flags()), slices.DeleteFunc(slices.Clone(included), func(path string) bool { return !byName(path) })...)
	if err != nil && table == nil {
		return cli.Exit(err, cli.ExitBadInput, "If those braces are not meant as a pattern, give --literal.")
	} else if err != nil {
		return cli.BadInput(err)
	}
	e.cells = table.Cells()
	e.members, e.ownInputs = members, slices.ContainsFunc(members, func(m Member) bool { return m.InputFile != t.InputFile })
	if e.ownInputs {
		e.InputFile = members[0].InputFile
	}
	for i, m := range members {
		members[i].InputFile = cmp.Or(m.InputFile, e.InputFile)
		members[i].Files, members[i].taken = m.Files[:given:given], m.Files[given:]
		if at := slices.IndexFunc(members[i].taken, batchfile.HasName); at >= 0 && table == nil {
			return cli.Exit(fmt.Errorf("--take: the name in braces in %s is that of no pattern, and there is no table", members[i].taken[at]), cli.ExitBadInput,
				"Repeat the pattern there, as in 'restart_{1..9}.in=restart.out'. If those braces are meant as text, give --literal.")
		}
	}
	if len(spelled) > 0 {
		e.typedIncludes = slices.Clone(included)
	}
	paths, err := batchfile.ExpandPaths(slices.DeleteFunc(included, byName))
	if err != nil {
		return cli.BadInput(fmt.Errorf("--include: %w", err))
	}
	return e.list("include").Replace(append(paths, spelled...))
}

func refuseExpanded(args []string) error {
	if folded, pattern := Unexpand(args); pattern != "" {
		// A command may well be given several numbered files at once.
		if info, err := os.Stat(args[slices.Index(folded, pattern)]); err != nil || info.IsDir() {
			// Nobody can tell where the range was meant to begin and end, or whether there was one.
			return cli.Exit(errors.New("the arguments count up, as if a shell had written a range out"), cli.ExitBadInput,
				fmt.Sprintf("For a job each, write the range in quotes, as in '%s'. To give them all to one job, add --literal.", pattern))
		}
		terminal.Note("The files %s are all given to one job. For a job each, write '%[1]s' in quotes.", pattern)
	}
	return nil
}

func (e *execution) run(ctx context.Context, c *client.Client) error {
	c.MayShareSeconds = true // dateOutputs has the last word on their times
	err := e.checkLastBatch(ctx, c)
	if err == nil {
		err = e.complete(ctx, c)
	}
	if e.giveUp(err) {
		err = e.complete(ctx, c)
	}
	if err == nil {
		err = e.requireComparison(ctx)
	}
	if err == nil {
		_, err = e.checkOrigins(ctx, c, true)
	}
	if err == nil {
		err = e.compareAccepted(ctx, c)
	}
	if err == nil {
		err = e.lastLook(ctx, c)
	}
	if err == nil {
		err = e.finish()
	}
	return err
}

// giveUp reports whether an error says that all members must run again. If so, the command begins anew, with another trial.
func (e *execution) giveUp(err error) bool {
	reason, stale := errors.AsType[staleError](err)
	if stale {
		e.awaitComparison()
		e.memo.Batch, e.Limits.Captured, e.comparison = "", nil, nil // that batch has ended
		e.startOver(e.memo.Command, string(reason))
	}
	return stale
}

// complete takes the members through as many batches as they need. It returns nil only if all have their outputs.
func (e *execution) complete(ctx context.Context, c *client.Client) error {
	for _, m := range e.unassigned() {
		e.due[m.Name] = true
	}
	for cures := 0; ; {
		if err := e.compareBeside(ctx); err != nil {
			return err
		}
		e.curable, e.dueIfCured = map[string]bool{}, map[string]bool{}
		err := e.settle(ctx, c)
		if e.dateOutputs(); err != nil {
			return err
		}
		needsCure := len(e.curable) > 0 && cures < maxCures
		switch {
		case len(e.unassigned()) == 0:
			return nil
		case !needsCure && len(e.due) == 0:
			return e.lastShortfall()
		case e.spentInputs:
			return e.cannotRepeat()
		case needsCure:
			e.dropComparison(ctx) // the cured program needs another
			if err := e.cure(ctx, e.curable); cli.IsBadInput(err) {
				return err
			} else if err != nil {
				terminal.Note("That did not help: %v.", err)
				return e.lastShortfall()
			}
			cures++
			maps.Copy(e.due, e.dueIfCured)
		default:
			if err := e.prepare(ctx); err != nil {
				return err
			}
		}
		if err := e.submit(ctx, c); err != nil {
			return err
		}
	}
}

func (e *execution) cannotRepeat() error {
	return cli.Exit(fmt.Errorf("%s no output, and cannot run again, because outputs in %s have taken the place of the inputs", terminal.Count(len(e.unassigned()), "job")+" got", e.dir),
		cli.ExitNotAccepted, "The inputs have been moved into its hidden folders .stale-*. Give those with --file, and another folder with --out.")
}

// finish ends a run in which every member has its output.
func (e *execution) finish() error {
	folder := &client.Folder{Path: e.dir}
	defer outputs.NoteMoved(folder)
	e.memo.Saving = false
	if err := cmp.Or(e.retire(folder), e.remember()); err != nil {
		return err
	}
	if e.overtaken != "" {
		return cli.Exit(fmt.Errorf("the run that was interrupted has all its outputs now, but it began before this changed: %s", e.overtaken),
			cli.ExitNotAccepted, "The same command goes on from those outputs.")
	}
	if len(e.announced) == 0 {
		terminal.Note("%s already has the outputs of all %s.", e.dir, terminal.Count(len(e.members), "job"))
	}
	if batches := e.memo.batches(); len(batches) > 1 && e.app.HasToken() {
		terminal.Note("They come from the batches %s. Each has its own report and receipt.", strings.Join(batches, ", "))
	} else if len(e.announced) == 0 && e.app.HasToken() {
		terminal.Note("They come from the batch %s.", batches[0])
	}
	return nil
}

// warnIfAlike is for members that were meant to differ, but all begin from one fixed seed.
func warnIfAlike(results []*pb.JobResult) {
	first := map[string]string{} // by the digest of its output
	for _, r := range results {
		digest, _ := content.OfResult(r.Result)
		if twin, seen := first[string(digest)]; seen && r.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED {
			terminal.Note("Warning: the jobs %s and %s have the same output, byte for byte. If they should differ by chance, give each its own seed.", twin, r.Name)
			return
		} else if r.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED {
			first[string(digest)] = r.Name
		}
	}
}
