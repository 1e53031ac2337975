package capture

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Trial is a job that is given by flags, and run on this machine.
type Trial struct {
	// Without, if set, is a directory that is left out of those that the job is given.
	Without          string
	Limits           programLimits
	Programs         sandbox.Config
	Input, InputFile string
	Arguments, Paths []string
	Steps            uint64
	// Start, unless it is nil, is the record of the folder that the job starts in.
	Start folder.Record
	// These are zero, unless it is to have the clock and the chance of a job of a batch.
	seed      uint64
	submitted uint32
	// inputOfFile is read only once, since the file may be a pipe, or be changed.
	inputOfFile map[string][]byte
}

func (t *Trial) AddFlags(command *cobra.Command) {
	command.Flags().StringVar(&t.Input, "input", "", "the job's input, as `TEXT`")
	command.Flags().StringVar(&t.InputFile, "input-file", "", "read the job's input from `FILE`")
	command.MarkFlagsMutuallyExclusive("input", "input-file")
	AddFileFlags(command, &t.Arguments, &t.Paths)
	t.Limits.addFlags(command)
	cli.AddSandboxFlags(command, &t.Programs)
}

// job returns the job with its input and files, and the disk that has those.
func (t *Trial) job() (job trace.Job, disk *spool.Spool, err error) {
	spec, disk := &pb.Spec{Steps: t.Steps, Args: t.Arguments, Seed: t.seed, Submitted: t.submitted}, spool.New("", nil)
	job = trace.Job{Task: &pb.Task{Spec: spec}, Disk: disk, Cores: int(t.Limits.jobsCores())}
	if job.Input, err = t.ReadInput(); err != nil {
		return job, nil, err
	}
	if t.Limits.software != nil {
		disk.Add(t.Limits.software)
	}
	for _, flag := range t.Paths {
		f := batchfile.ParseFile(flag)
		m, err := disk.MountWithout(f.Name, f.Path, t.Without)
		if err != nil {
			return job, nil, cli.BadInput(err)
		}
		spec.Files = append(spec.Files, m)
	}
	if t.Start != nil {
		start, err := spool.InputOfBytes(t.Start.Bytes())
		if err != nil {
			return job, nil, err
		}
		disk.Add(start)
		spec.Files = append(spec.Files, start.Mount(folder.StartName))
	}
	return job, disk, nil
}

// Load returns the job and the builds, which can run until they are released. The job
// lacks the size of its states, which [sandbox.NewJob] adds.
func (t *Trial) Load(ctx context.Context, files []string) (job trace.Job, builds map[string]sandbox.Runner, release func(), err error) {
	job, disk, err := t.job()
	if err != nil {
		return job, nil, nil, err
	}
	spec := job.Task.Spec
	h := sandbox.New(t.Programs, trace.Honest)
	builds, err = t.builds(ctx, h, files, spec)
	if err == nil && len(spec.Args)+len(spec.Files) > 0 && program.KindOf(spec) == program.StepFunction {
		err = cli.BadInput(errors.New("a step function takes an input, but no --arg or --file"))
	}
	if err != nil {
		h.Close()
		return job, nil, nil, err
	}
	return job, builds, func() {
		h.Close()
		disk.Close()
	}, nil
}

func (t *Trial) ReadInput() ([]byte, error) {
	if t.InputFile == "" {
		return []byte(t.Input), nil
	}
	return t.ReadInputFile(t.InputFile)
}

// ReadInputFile reads each file only once, since it may be a pipe.
func (t *Trial) ReadInputFile(path string) ([]byte, error) {
	if input, known := t.inputOfFile[path]; known {
		return input, nil
	} else if t.inputOfFile == nil {
		t.inputOfFile = map[string][]byte{}
	}
	input, err := os.ReadFile(path)
	if err != nil {
		return nil, cli.BadInput(err)
	}
	t.inputOfFile[path] = input
	return input, nil
}

// builds returns, by platform, those among the files that may run here. The name
// of a built-in program will do, if there is no such file. It describes them in spec.
func (t *Trial) builds(ctx context.Context, h *sandbox.Sandbox, files []string, spec *pb.Spec) (map[string]sandbox.Runner, error) {
	if len(files) == 1 {
		info, err := os.Stat(files[0])
		if digest, ok := builtin.ByName(files[0]); ok && (err != nil || info.IsDir()) {
			runner, err := h.Open(&pb.Spec{Program: digest}, nil)
			return map[string]sandbox.Runner{"this binary": runner}, err
		}
	}
	b, err := t.Limits.bundle(files)
	if err != nil {
		return nil, err
	}
	spec.Bundle = b.Describe(0)
	builds, err := h.Builds(ctx, b)
	if err != nil {
		return nil, err
	}
	if len(builds) == 0 {
		return nil, cli.Exit(fmt.Errorf("%w: %w", sandbox.ErrNoBuild, t.Programs.NoJail()), cli.ExitBadInput, NativeHint)
	}
	for _, platform := range b.Platforms() {
		if builds[platform] == nil {
			terminal.Note("Leaving out the build for %s, which cannot run here: %v.", platform, t.Programs.NoJail())
		}
	}
	return builds, nil
}

func SaveEnding(end sandbox.Ending, disk pack.Disk, path string) error {
	if end.Files == nil {
		return os.WriteFile(path, end.State, 0o666)
	}
	if err := outputs.CheckUnused(path); err != nil {
		return err
	}
	output, err := pack.Bytes(disk, end.Output)
	if err != nil {
		return err
	}
	return client.SaveFiles(output, end.Files, hostpath.Clean(path))
}

func AddFileFlags(command *cobra.Command, arguments, paths *[]string) {
	command.Flags().StringArrayVar(arguments, "arg", nil, "give an executable this `ARGUMENT` (repeatable)")
	command.Flags().StringArrayVar(paths, "file", nil, "give an executable the file, or the files in the directory, at `[NAME=]PATH` (repeatable)")
}

const NativeHint = "Try it on Linux on x86-64, where ptrace is allowed."
