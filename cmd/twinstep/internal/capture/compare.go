package capture

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const confinedHint = "The run outside may not write in your own folder or in /tmp, so a model that names either by a whole path can be compared only with --unconfined."

// compare runs the whole job in the jail and then outside, and says how their times and files differ.
func (c *Check) compare(ctx context.Context, runner sandbox.Runner, job trace.Job, t *whole.Trial) error {
	dir, err := os.MkdirTemp("", "twinstep-check-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	jailed, bare := filepath.Join(dir, "jail"), filepath.Join(dir, "outside")
	if job, err = sandbox.NewJob(ctx, runner, job, job.Task.Spec.Steps); err != nil {
		return err
	}
	inJail, err := rehearseJob(ctx, runner, job, jailed)
	if err != nil {
		return err
	}
	c.Say("A worker's whole run takes %v, and the referee's check of it gave the same states.", rounded(inJail))
	if c.jailOnly {
		return nil
	}

	if err := outside.CannotConfine(); err != nil && !c.unconfined {
		c.Say("Warning: its files were not compared with a run outside the jail, because %v, so nothing could keep that run from changing your own files. With --unconfined it runs all the same.", err)
		return nil
	}
	// It may hang outside, but must have time for a cold start on a busy machine.
	const slower, startTime = 10, 30 * time.Second
	native := c.outsideJob(job, startTime+slower*inJail)
	limit := "It can write only in a temporary folder"
	if c.unconfined {
		limit = "It is unconfined, and has your rights"
	}
	terminal.Note("Next, %s will run on this machine outside the jail, on copies of its files. %s. --jail-only leaves that out.", native.Home.Args[0], limit)
	took, err := native.Run(ctx, bare)
	if err != nil && c.Lenient && ctx.Err() == nil {
		c.Say("Warning: its files were not compared, because outside the jail it failed: %v. %s", err, confinedHint)
		return nil
	} else if err != nil {
		return cli.Exit(fmt.Errorf("it ran to its end in the jail, but outside it failed: %w", err), cli.ExitFailed, confinedHint)
	}
	c.Say("Outside it takes %v. So a worker's run, with the jail, commitment and checkpoints, takes %.2f times as long.", rounded(took), inJail.Seconds()/took.Seconds())
	if took < time.Second {
		c.Say("For a job this short, much of that is the cost of starting.")
	}
	if cpu.X86.HasAVX512F && slices.ContainsFunc(native.Home.Sent(), regexp.MustCompile(`/lib[^/]*(blas|blis|mkl|fftw)[^/]*$`).MatchString) {
		c.Say("Warning: the last digits of its results may differ from those at home, even if this job's do not. Its numerical library may use AVX-512 here, and never does in the jail.")
	}
	files, differences, err := outside.Compare([2]string{jailed, bare})
	if err != nil {
		return err
	}
	if len(differences) == 0 {
		c.Say("Its %s are the same in the jail and outside, byte for byte.", terminal.Count(files, "file"))
		if t.Replaced != nil {
			c.Say("Warning: the last digits of other jobs may differ. %s", aboutReplaced(t.Replaced))
		}
		return nil
	}
	c.Say("Warning: the runs in the jail and outside differ in %d of their %s.", len(differences), terminal.Count(files, "file"))
	c.show(differences)
	if differences = slices.DeleteFunc(differences, c.isAllowed); len(differences) == 0 {
		c.Say("--may-differ allows that.")
		return nil
	}
	i := inquiry{Check: c, tried: t, native: native, dir: dir, jailed: jailed, bare: bare}
	return i.explain(ctx, differences)
}

func (c *Check) isAllowed(d outside.Difference) bool {
	return slices.ContainsFunc(c.mayDiffer, func(pattern string) bool {
		matches, _ := filepath.Match(filepath.Clean(pattern), d.Name)
		return matches || pattern == d.Name
	})
}

func (c *Check) show(differences []outside.Difference) {
	const mostShown = 20
	for _, d := range differences[:min(len(differences), mostShown)] {
		for _, line := range d.Describe([2]string{"in the jail", "outside"}) {
			c.Say("  %s", line)
		}
	}
	if len(differences) > mostShown {
		c.Say("  Those are the first %d.", mostShown)
	}
}

func aboutReplaced(r *whole.Place) string {
	return fmt.Sprintf("It runs %s, at %s. That instruction only estimates its result, and Intel and AMD estimate differently. "+
		"The jail gives the exact result on every machine. This can change the last digits of what it computes, and a chaotic model makes such a change grow.", r.Instruction, r.Place)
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
	return took, SaveEnding(sandbox.Ending{Output: f.Output, Files: f.Files}, job.Disk, dir)
}

// outsideJob gives the executable the lab's own environment, so that the comparison shows
// whatever depends on that. But it gets no token, and no number of threads that the jail does not get.
func (c *Check) outsideJob(job trace.Job, timeout time.Duration) outside.Job {
	env := slices.DeleteFunc(os.Environ(), func(v string) bool {
		name, _, _ := strings.Cut(v, "=")
		return name == cli.TokenVariable || strings.HasSuffix(name, "_NUM_THREADS")
	})
	tree := c.Recorder.AsSent()
	j := outside.Job{Home: tree, Args: c.Arguments, Stdin: job.Input, Timeout: timeout, Unconfined: c.unconfined}
	j.Env = slices.Concat(env, []string{"PYTHONDONTWRITEBYTECODE=1"}, tree.Variables)
	for i, flag := range c.Paths {
		j.Inputs = append(j.Inputs, outside.Input{Name: job.Task.Spec.Files[i].Name, Path: batchfile.ParseFile(flag).Path})
	}
	return j
}
