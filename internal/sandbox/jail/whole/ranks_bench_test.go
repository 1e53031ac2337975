package whole

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// BenchmarkRanks times a script beside native runs, in turns, with a fingerprint of each state. It runs in an empty folder, so it must make or copy its inputs:
//
//	RANKS_SCRIPT='mpirun -np 4 /opt/model' taskset -c 0-3 go test -run - -bench Ranks -benchtime 3x
func BenchmarkRanks(b *testing.B) {
	const memory, disk, cores = 2 << 30, 1 << 30, 4
	args := []string{"-c", os.Getenv("RANKS_SCRIPT")}
	if args[1] == "" {
		b.Skip("set RANKS_SCRIPT")
	}
	job := func() (program.Job, error) {
		store := chunk.Map{}
		return program.Job{Args: args, Cores: cores, Chunks: store, Files: folder.New(store, nil, disk)}, nil
	}
	begin := func(p program.Program) (program.Instance, error) { return p.Start(must(job())) }
	r := must(home.NewRecorder("/bin/sh", nil, familyVariables, home.Options{MaxBytes: 1 << 30}))
	r.Folder = b.TempDir()
	r.Note(r.Folder)
	must(Capture(context.Background(), r, job, memory, time.Hour, func(time.Duration) {}))
	build := must(Unpack((&Build{Home: r.Tree}).Pack()))
	build.Pace = must(must(Load(build, memory, time.Hour)).Try(begin, 5*time.Second)).Pace
	p := must(Load(build, memory, time.Hour))
	inJail := func() time.Duration {
		began, m := time.Now(), must(begin(p)).(*instance)
		defer m.Close()
		for ; !m.Exited; m.Fingerprint() {
			if err := step(m); err != nil {
				b.Fatal(err)
			}
		}
		return time.Since(began)
	}
	inJail() // which lays its executables out
	var jailed, native time.Duration
	var pairs []string
	for b.Loop() {
		took, command, began := inJail(), exec.Command("/bin/sh", args...), time.Now()
		if command.Dir = b.TempDir(); command.Run() != nil {
			b.Fatal("it fails natively")
		}
		jailed, native, pairs = jailed+took, native+time.Since(began), append(pairs, fmt.Sprintf("%.2f/%.2f", took.Seconds(), time.Since(began).Seconds()))
	}
	b.ReportMetric(jailed.Seconds()/native.Seconds(), "times-native")
	b.Log("seconds:", pairs)
}
