package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/ensemble"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Each cure costs at least one run of a job on this machine.
	maxCures = 3
	// Every worker keeps a program in memory, but reads a job's files from its disk as it needs them.
	maxFolderInputBytes = 16 << 20
)

// An execution is one `twinstep exec`.
type execution struct {
	executableCheck
	app     *cli.App
	cobra   *cobra.Command
	dir     string
	literal bool
	bound   uint64

	command []string
	members []ensemble.Member
	memo    *memo
}

func execCommand(a *cli.App) *cobra.Command {
	e := &execution{app: a}
	e.cobra = &cobra.Command{
		Use:   "exec --out DIR -- COMMAND [ARG...]",
		Short: "Run a command, or an ensemble of it, and save the verified outputs",
		Long: `Tries the command here, lists the files that it needs, sends those to the cluster, waits,
and saves each job's outputs in a folder of DIR. It is "program add", "sweep", "submit" and
"results" in one. If it is interrupted, the same command carries on.

Patterns in the arguments, or in --file, make an ensemble, with a job for each combination:

  '{1..100}'   '{001..100}'   '{0.5..2..0.25}'   'wind={50,100}'

Put them in quotes. If a shell has already written a range out as 1 2 3 and so on, that
counts as the range, unless the words are names of files. --literal turns all this off.
A pattern in --file that is spelled like an earlier one takes the same value, and adds no jobs.

The trial runs in the jail, and changes none of your files. If it ends within --trial-time, the
command is also run OUTSIDE the jail, in a temporary folder, and the outputs are compared.
If jobs fail for want of a file, memory or disk that the trial did not need, some of them are
tried here to their end, and all are submitted again with what those needed.

With no token it starts a cluster on this machine. That shows the mechanism, and verifies nothing.
It exits 3 unless DIR has every job's output.`,
		Example: `  twinstep exec --out runs -- ./model {1..100}
  twinstep exec --out runs --env OMP_NUM_THREADS=4 -- python3 heat.py --seed '{1..20}' --alpha '{0.1,0.2}'
  twinstep exec --out runs --file 'data=members/{01..30}.nml' -- ./mitgcmuv
  twinstep exec --out night2 --file 'data=members/{01..30}.nml' --file 'restart=runs/{01..30}/restart' -- ./model`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return errors.New("give the command to run, after --")
			}
			return nil
		},
	}
	e.say, e.takesAdvice, e.lenient, e.maxInputBytes = terminal.Note, true, true, maxFolderInputBytes
	e.limits.temporary = true
	e.addFlags(e.cobra)
	flags := e.cobra.Flags()
	flags.SetInterspersed(false) // the command's own flags are not ours, even with no "--"
	flags.StringVar(&e.dir, "out", "", "save each job's outputs in a folder of `DIR` (required)")
	flags.BoolVar(&e.literal, "literal", false, "make one job, with the arguments as they are")
	flags.Uint64Var(&e.bound, "steps", trace.DefaultBound, "fail a job that is still running after `N` steps; the default is about a week")
	flags.MarkHidden("arg")
	e.cobra.MarkFlagRequired("out")
	a.Listing(e.cobra, func(ctx context.Context, c *client.Client, _ []string) error { return e.run(ctx, c) })
	withCluster := e.cobra.RunE
	e.cobra.RunE = func(cmd *cobra.Command, args []string) error {
		if err := e.plan(args); err != nil {
			return err
		}
		ctx, stop := cli.Interruptible(cmd.Context())
		defer stop()
		cmd.SetContext(ctx)
		var err error
		if a.HasToken() {
			err = withCluster(cmd, args)
		} else {
			err = e.runLocally(ctx)
		}
		if err != nil && ctx.Err() != nil {
			return cli.Exit(errors.New("interrupted"), cli.ExitFailed, "The same command carries on.")
		}
		return err
	}
	return e.cobra
}

// plan finds the command, its members, and what an earlier run of it has left.
func (e *execution) plan(command []string) (err error) {
	if err := checkOutputFolder(e.dir); err != nil {
		return cli.BadInput(fmt.Errorf("--out: %w", err))
	}
	command, err = e.begin(command)
	if err != nil {
		return err
	}
	args := command[1:]
	if e.command, e.members = command, ensemble.Only(args, e.paths); !e.literal {
		if e.members, err = membersOf(args, e.paths); err != nil {
			return cli.Exit(err, cli.ExitBadInput, "If those braces are not meant as a pattern, give --literal.")
		}
	}
	e.memo, err = e.recall()
	return err
}

func membersOf(args, files []string) ([]ensemble.Member, error) {
	folded, pattern := ensemble.Unexpand(args)
	if pattern != "" {
		// A command may well be given several numbered files at once.
		if info, err := os.Stat(args[slices.Index(folded, pattern)]); err == nil && !info.IsDir() {
			terminal.Note("The files %s are all given to one job. For a job each, write '%[1]s' in quotes.", pattern)
			return ensemble.Of(args, files)
		}
		terminal.Note("The arguments count up, so they are taken as the range %s, with a job for each. --literal would give them all to one job.", pattern)
	}
	return ensemble.Of(folded, files)
}

// run takes the members that have no output yet through as many batches as it needs.
func (e *execution) run(ctx context.Context, c *client.Client) error {
	b, err := e.carryOn(ctx, c)
	if b == nil && err == nil {
		if e.isDone() {
			return nil
		}
		if err = e.prepare(ctx); err == nil {
			b, err = e.submit(ctx, c)
		}
	}
	for cures := 0; err == nil; cures++ {
		var curable map[string]bool
		if curable, err = e.collect(ctx, c, b); len(curable) == 0 || cures == maxCures {
			break
		}
		if cureErr := e.cure(ctx, curable); cureErr != nil {
			terminal.Note("That did not help: %v.", cureErr)
			break
		}
		b, err = e.submit(ctx, c)
	}
	if ctx.Err() == nil {
		e.warnOfVariables()
	}
	if e.differs && ctx.Err() == nil {
		terminal.Note("Warning: the trial's outputs were not those of a run outside the jail, as shown above.")
	}
	return err
}

// carryOn returns the batch that an earlier run of the command was waiting for, or nil.
func (e *execution) carryOn(ctx context.Context, c *client.Client) (*pb.Batch, error) {
	if e.memo.Batch == "" {
		return nil, nil
	}
	b, err := c.Batch(ctx, e.memo.Batch)
	if errors.Is(err, client.ErrNotFound) { // it was never submitted, or has been dropped
		return nil, nil
	} else if err == nil {
		terminal.Note("Carrying on with the batch %s.", b.Name)
	}
	return b, err
}

// submit adds the program, and makes a batch of the members that have no output yet.
func (e *execution) submit(ctx context.Context, c *client.Client) (*pb.Batch, error) {
	const nameBytes, suffixBytes = 24, 6
	name := strings.Trim(regexp.MustCompile(`[^A-Za-z0-9]+`).ReplaceAllString(filepath.Base(e.command[0]), "-"), "-")
	name = "exec-" + name[:min(len(name), nameBytes)]
	added, err := e.limits.add(ctx, c, name, nil)
	if err != nil {
		return nil, err
	}
	input, err := e.readInput()
	if err != nil {
		return nil, err
	}
	var jobs []client.Job
	for _, m := range e.members {
		job := client.Job{Name: m.Name, Program: fmt.Sprintf("%s@%x", name, added.Digest), Steps: e.bound, Args: m.Args, Input: input}
		for _, flag := range m.Files {
			f := batchfile.ParseFile(flag)
			job.Files = append(job.Files, client.File{Name: f.Name, Path: f.Path})
		}
		if !e.memo.Saved[m.Name] {
			jobs = append(jobs, job)
		}
	}
	// The name is written down first. A crash then leaves a name with no batch, and never a batch that nobody waits for.
	e.memo.Batch = name + "-" + strings.ToLower(rand.Text()[:suffixBytes])
	if err := e.memo.save(); err != nil {
		return nil, err
	}
	b, err := c.Submit(ctx, e.memo.Batch, jobs, new(pb.BatchOptions))
	if err == nil {
		terminal.Note("Submitted %s as %s.", terminal.Count(b.Jobs, "job"), b.Name)
	}
	if err == nil && e.app.HasToken() {
		terminal.Note("To watch one, run `twinstep logs %s %s --follow` in another terminal.", b.Name, show.ShellWord(jobs[0].Name))
	}
	return b, err
}

// collect waits for a batch, and saves its outputs. If it is not whole, it returns the names of the jobs that [execution.cure] can help.
func (e *execution) collect(ctx context.Context, c *client.Client, b *pb.Batch) (curable map[string]bool, err error) {
	var missing *client.IncompleteError
	var results []*pb.JobResult
	sitOutOutages(e.cobra, c)
	wait := func(ctx context.Context) (err error) {
		b, err = follow(ctx, c, b)
		return err
	}
	for unsettled := true; unsettled; {
		if results, missing, err = e.download(c.DownloadAfter(ctx, b.Name, e.dir, wait)); err != nil {
			return nil, err
		}
		unsettled = b.Paused == "" && missing != nil && (missing.Recalled > 0 || missing.Lost > int(b.LostOutputs))
	}
	warnIfAlike(results)
	err = show.Downloads(e.app.Out, show.These(results...), e.dir)
	if err = cmp.Or(err, e.app.Out.Flush()); err != nil || missing == nil {
		return nil, err
	}
	curable = map[string]bool{}
	for _, r := range results {
		if e.isCurable(r.Result) {
			curable[r.Name] = true
		}
	}
	hint := ""
	if missing.Failed > 0 && e.app.HasToken() {
		hint = afterFailures(b.Name, missing.FirstFailed, missing.Failed, 0) + " "
	}
	if hint += "The same command runs the missing jobs again"; missing.Failed > 0 {
		hint += ", which helps one that failed only if you have changed the program or its files"
	}
	hint += "."
	switch {
	case missing.Blocked > 0:
		return nil, cli.Exit(missing, cli.ExitNotAccepted, fmt.Sprintf("`twinstep report %s` says what to do.", b.Name))
	case b.Paused != "" && len(curable) == 0:
		return nil, paused(b)
	case b.Paused != "": // its first jobs have all failed, and so would the rest
		if _, err := c.Cancel(ctx, b.Name); err != nil {
			return nil, err
		}
	}
	e.memo.Batch = ""
	return curable, cmp.Or(e.memo.save(), cli.Exit(missing, cli.ExitNotAccepted, hint))
}

// warnIfAlike is for members that seed themselves from the clock or from the system, which give each the same.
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

// download saves the outputs that the batch has so far, and notes those that are not in doubt.
func (e *execution) download(outputs iter.Seq2[*pb.JobResult, error]) (results []*pb.JobResult, missing *client.IncompleteError, err error) {
	for r, err := range outputs {
		if errors.As(err, &missing) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		results = append(results, r)
		e.memo.Saved[r.Name] = r.Result.Outcome == pb.Outcome_OUTCOME_ACCEPTED && !(r.Alarm || r.Lost || r.Recalled || r.RecallBlocked)
	}
	return results, missing, e.memo.save()
}
