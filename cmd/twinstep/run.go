package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func refusedIsBadInput(err error) error {
	if errors.Is(err, program.ErrRefused) {
		return cli.BadInput(err)
	}
	return err
}

func programCheckCommand(a *cli.App) *cobra.Command {
	var t capture.Check
	command := &cobra.Command{
		Use:   "check {-- COMMAND [ARG...] | FILE...}",
		Short: "Find hidden state and nondeterminism before a night does",
		Long: `Does all that "program add" does first, and needs no cluster.

It tries a command in the jail, and lists the files that workers would be sent. Then it runs
the job as a worker would, and once more OUTSIDE the jail, in a temporary folder. It compares their
times and their files, and shows where those differ. It exits 1 unless further runs show that
each difference comes from the clock, the processor or chance. With --function it also
says what to give as --every.

It runs each build of a step function twice, again from restored checkpoints, and again with its
declared sums, and compares every state, between the builds too. It names the first step that differs.`,
		Example: `  twinstep program check -- ./model --seed 1
  twinstep program check build/ebm --function advance --file ebm.nml
  twinstep program check ice.wasm --input 'floes=100 seed=1'
  twinstep program check ice.wasm ice --input-file arctic.bin --steps 50`,
		Args: cobra.MinimumNArgs(1),
	}
	t.AddFlags(command)
	command.Flags().Uint64Var(&t.Steps, "steps", 1000, "take this many steps")
	command.RunE = func(cmd *cobra.Command, files []string) error {
		_, tried, err := t.CommandIn(cmd, files, 0)
		if err != nil {
			return err
		}
		if len(tried) > 0 {
			t.TakesAdvice = true
			t.Say = func(format string, args ...any) {
				a.Out.Line(format, args...)
				a.Out.Flush() // the next run may take a while
			}
			return t.TryCommand(cmd.Context(), tried)
		}
		if t.Steps < 2 || t.Steps > sandbox.MaxCheckedSteps {
			return cli.BadInput(fmt.Errorf("--steps must be from 2 to %d", sandbox.MaxCheckedSteps))
		}
		job, builds, release, err := t.Load(cmd.Context(), files)
		if err != nil {
			return err
		}
		defer release()
		err = sandbox.Check(cmd.Context(), builds, job, t.Steps)
		if flaw, ok := errors.AsType[*sandbox.Flaw](err); ok {
			return cli.Exit(err, cli.ExitFailed, flaw.Cause)
		} else if err != nil {
			return refusedIsBadInput(err)
		}
		a.Out.Line("Every state was the same, over %s: run twice, restored, and with its own sums. Builds: %s.",
			terminal.Count(t.Steps, "step"), strings.Join(slices.Sorted(maps.Keys(builds)), ", "))
		return nil
	}
	return command
}

func runCommand(a *cli.App) *cobra.Command {
	var (
		t         capture.Check
		file, out string
	)
	command := &cobra.Command{
		Use:   "run BATCH JOB",
		Short: "Replay one job on this machine",
		Long: `Fetches a job's program and input, runs it here to its end or to --steps, and prints
the SHA-256 of that state. It exits 1 if the cluster accepted another output. For an
executable it prints the SHA-256 of its files' listing, as results does. If an
executable fails, --out gets the files that it wrote until then. It exits 3 if the job has an
alarm or a recall, since a replay cannot show that the job's inputs were right.

With --program it runs a job of your own, and needs no cluster.`,
		Example: `  twinstep run mon m00001
  twinstep run mon m00001 --steps 73211 --out state.bin
  twinstep run --program ice.wasm --input 'floes=100 seed=1' --steps 5000`,
	}
	t.Trial.AddFlags(command)
	command.Flags().Uint64Var(&t.Steps, "steps", 0, "stop at state `N` (default the job's last)")
	command.Flags().StringVar(&file, "program", "", "run this `FILE`, or built-in program")
	command.Flags().StringVar(&out, "out", "", "also write the state, or an executable's folder of files, to `PATH`")
	command.Args = func(cmd *cobra.Command, args []string) error {
		switch changed := cmd.Flags().Changed; {
		case file != "":
			return cli.Arguments()(cmd, args)
		case slices.ContainsFunc([]string{"input", "input-file", "arg", "file", "memory-mib", "step-limit", "function", "every", "disk-mib", "cores"}, changed):
			return errors.New("a job of a batch has its own input and limits; these flags go with --program")
		}
		return cli.Arguments("BATCH", "JOB")(cmd, args)
	}
	a.Listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		return replay(ctx, a, c, args[0], args[1], &t.Trial, command.Flags().Changed("steps"), out)
	})
	fromCluster := command.RunE
	command.RunE = func(cmd *cobra.Command, args []string) error {
		if file == "" {
			return fromCluster(cmd, args)
		}
		return runOwn(cmd.Context(), a, file, &t, cmd.Flags().Changed("steps"), out)
	}
	return command
}

func runOwn(ctx context.Context, a *cli.App, file string, t *capture.Check, hasSteps bool, out string) error {
	files := []string{file}
	if t.Limits.Function != "" {
		files, t.Patience, t.MayFail = nil, capture.UsualPatience, true
		if err := t.CaptureCommand(ctx, t.CommandOf(file)); err != nil {
			return err
		}
	}
	job, builds, release, err := t.Load(ctx, files)
	if err != nil {
		return err
	}
	defer release()
	spec := job.Task.Spec
	if !hasSteps && program.KindOf(spec) == program.StepFunction {
		return cli.BadInput(errors.New("--program needs --steps, unless it is an executable"))
	} else if !hasSteps {
		spec.Steps = trace.DefaultBound
	}
	runner := slices.Collect(maps.Values(builds))[0]
	if job, err = sandbox.NewJob(ctx, runner, job, spec.Steps); err == nil {
		_, err = walk(ctx, a, runner, job, out)
	}
	return refusedIsBadInput(err)
}

func replay(ctx context.Context, a *cli.App, c *client.Client, batch, name string, t *capture.Trial, stopEarly bool, out string) error {
	h := sandbox.New(t.Programs, trace.Honest)
	defer h.Close()
	found, err := c.Job(ctx, batch, name)
	if err != nil {
		return err
	}
	if err := c.CheckVersion(); err != nil {
		return err
	}
	spec := found.Job.Spec
	accepted, _ := content.OfResult(found.Job.Result)
	if stopEarly && t.Steps > spec.Steps {
		return cli.BadInput(fmt.Errorf("--steps: the job has only %s", terminal.Count(spec.Steps, "step")))
	} else if stopEarly && t.Steps < spec.Steps {
		spec, accepted = trace.Beginning(spec, t.Steps), nil
	}
	runner, err := h.Open(spec, func(of *pb.Content) ([]byte, error) { return c.Fetch(ctx, of) })
	if err != nil {
		return cli.WithHint(err, sandbox.ErrNoBuild, capture.NativeHint)
	}
	input, err := c.Fetch(ctx, spec.Input)
	if err != nil {
		return err
	}
	disk, release, err := c.Blobs(ctx)
	if err != nil {
		return err
	}
	defer release()
	digest, err := walk(ctx, a, runner, trace.Job{Task: &pb.Task{Spec: spec}, Input: input, Disk: disk, Cores: int(spec.Bundle.GetCores())}, out)
	const hint = "Run `twinstep program check` on this machine, and then `twinstep audit` to have the cluster replay it."
	switch {
	case err == nil && content.Failed(found.Job.Result) && spec.Steps >= found.Job.Result.GetFailedStep():
		return cli.Exit(errors.New("the job has run to its end here, but the cluster says that it fails"), cli.ExitFailed, hint)
	case err != nil:
		return err
	case accepted != nil && digest != hex.EncodeToString(accepted):
		return cli.Exit(fmt.Errorf("the cluster accepted another output, %x", accepted), cli.ExitFailed, hint)
	}
	if accepted != nil {
		terminal.Note("That is the output that the cluster accepted.")
	}
	// A replay takes the job's inputs as they were, so it cannot show that those were right.
	err = c.CheckUsable(ctx, batch, name)
	if doubt, ok := errors.AsType[*client.IncompleteError](err); ok && doubt.Alarmed > 0 {
		return cli.Exit(fmt.Errorf("%s/%s has an alarm, so do not use what this has computed", batch, name), cli.ExitNotAccepted,
			fmt.Sprintf("`twinstep alarms %s` says where the alarm began, and `twinstep retry %[1]s` runs the job from sound inputs.", batch))
	} else if ok {
		return cli.Exit(fmt.Errorf("%s/%s, or an output that it was built on, is recalled, and may yet prove wrong", batch, name), cli.ExitNotAccepted,
			fmt.Sprintf("`twinstep wait %s` says whether it can be used.", batch))
	}
	return err
}

// walk runs a job, and prints and returns the digest of its output.
func walk(ctx context.Context, a *cli.App, runner sandbox.Runner, job trace.Job, out string) (digest string, err error) {
	end, err := runner.Walk(ctx, sandbox.Walk{Job: job, Output: true})
	if err == nil && out != "" {
		err = capture.SaveEnding(end, job.Disk, out)
	}
	if err != nil {
		return "", err
	}
	if end.Failure != "" {
		return "", errors.New(end.Failure)
	}
	if digest = fmt.Sprintf("%x", sha256.Sum256(end.State)); end.Files != nil {
		digest = hex.EncodeToString(end.Files.Sha256)
	}
	if !a.Out.JSON {
		a.Out.Line("%s", digest)
		return digest, nil
	}
	return digest, terminal.WriteJSON(a.Out, struct {
		Step   uint64 `json:"step"`
		SHA256 string `json:"sha256"`
	}{end.Step, digest})
}
