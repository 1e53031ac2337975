package worker_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/logbook"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// bookWorker starts a worker that runs the logbook whatever it is told, and returns its directory and a job with 6 MiB of output.
func bookWorker(c *cluster) (dir string, _ *pb.Spec) {
	const steps = 20
	forcing, catalogue := make([]byte, steps*logbook.ForcingBytes), pack.NewCatalogue()
	must(0, catalogue.AddFile("forcing", uint64(len(forcing)), 0, bytes.NewReader(forcing)))
	tail, root, err := catalogue.Tail(uint64(len(forcing)))
	task, _ := oceanTask(0, 16, steps)
	spec := task.Spec
	spec.StateBytes, spec.Args = uint64(must(logbook.Program{}.StateSize(nil))), []string{"2", "96", "20"}
	spec.Files = []*pb.Mount{{Name: ".", From: ".", Root: root, Pack: content.Of(append(forcing, must(tail, err)...))}}
	spec.Bundle = &pb.Bundle{MemoryBytes: 1 << 20, DiskBytes: 1 << 30}
	cfg := worker.Config{Dir: c.t.TempDir(), Prover: func(program.Program) trace.Prover { return trace.Honest(logbook.Program{}) }}
	c.start(cfg)
	return cfg.Dir, spec
}

// handOver returns a worker's signed delivery.
func (c *cluster) handOver(task *pb.Task, root []byte) *pb.Answer {
	ask := &pb.Ask{Attempt: task.Attempt, Serial: 1, Root: root, Question: referee.Delivery(task.Spec, task.Spec.Steps, false, 0)}
	c.order(&pb.Orders{Keep: []uint64{task.Attempt}, Tasks: []*pb.Task{task}, Asks: []*pb.Ask{ask}})
	answer := await(c, task.Attempt, (*pb.Report).GetAnswers)
	if !trace.AnswerSigned(read(c, &c.key), task, ask, answer) {
		c.t.Fatal("the answer is not signed")
	}
	return answer
}

// rot damages the middle of the only trace in a worker's directory.
func rot(dir string) {
	f := must(os.OpenFile(must(filepath.Glob(filepath.Join(dir, "traces", "?")))[0], os.O_WRONLY, 0))
	defer f.Close()
	must(f.WriteAt(make([]byte, 100), 48*chunk.MaxBytes))
}

func TestAnOutputThatHasRottedIsCalledUnavailable(t *testing.T) {
	t.Parallel()
	for _, rots := range []bool{false, true} {
		c := newCluster(t, 1)
		dir, spec := bookWorker(c)
		task := &pb.Task{Attempt: 1, Spec: spec}
		root := c.commit(task)
		if rots {
			rot(dir)
		}
		answer := c.handOver(task, root)
		if answer.Unavailable != rots || answer.Excuse != "" || !rots && !c.blobs[0].Has(content.Digest(answer.Output)) {
			t.Errorf("with rot %v, the answer is {%v}", rots, answer)
		}
	}
}

func TestAWorkerDownloadsOnlyWhatItLacksOfTheStartOfALeg(t *testing.T) {
	t.Parallel()
	for _, rots := range []bool{false, true} {
		c := newCluster(t, 1)
		dir, whole := bookWorker(c)
		first := &pb.Task{Attempt: 1, Spec: trace.FirstLeg(whole, 10)}
		answer := c.handOver(first, c.commit(first))
		next := &pb.Task{Attempt: 2, Spec: trace.NextLeg(first.Spec, 10, answer.Output, answer.PausedState)}

		stored := must(c.blobs[0].Open(content.Digest(answer.Output)))
		start := must(io.ReadAll(stored))
		stored.Close()
		if rots {
			rot(dir)
		} else { // so that a download would never end
			must(0, os.WriteFile(stored.Name(), make([]byte, len(start)), 0o600))
		}
		job := trace.Job{Task: next, Disk: pack.MemoryDisk{string(answer.Output.Sha256): start}}
		want := must(trace.Honest(logbook.Program{}).Run(t.Context(), job, new(trace.MemoryFile), nil))
		if !bytes.Equal(c.commit(next), want) || len(must(filepath.Glob(filepath.Join(dir, "inputs", "*.maker")))) > 0 {
			t.Errorf("with rot %v, the next leg has a wrong root, or the first one's trace is still kept", rots)
		}
	}
}
