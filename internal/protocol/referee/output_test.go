package referee

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A writer is the logbook, but that its only step changes some files.
type writer struct {
	program.Program
	write func(*folder.Folder) error
}

type writerInstance struct {
	program.Instance
	write func(*folder.Folder) error
}

func (p writer) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return writerInstance{m, p.write}, err
}

func (m writerInstance) Step() error {
	must(0, m.write(m.Files()))
	return program.ErrExited
}

// oddFiles has each way in which a file's chunks can differ from its bytes, or lie elsewhere than on the trace file.
func oddFiles(f *folder.Folder) error {
	write := func(name string, offset uint64, data []byte) error {
		return errors.Join(f.Create(name), f.WriteAt(name, data, offset))
	}
	return errors.Join(
		write("plain", 0, noise(1, 2*chunk.MaxBytes+5)), write("twin", 0, noise(1, 2*chunk.MaxBytes+5)), write("empty", 0, nil),
		write("sparse", 7, []byte("a short leaf")), f.WriteAt("sparse", []byte("after a hole"), 2*chunk.MaxBytes+9),
		f.WriteAt("forcing", []byte("most of it is an input's"), chunk.MaxBytes),
	)
}

func (s *side) output() (*io.SectionReader, error) {
	return trace.OpenOutput(s.job.Task.Spec, s.job.Disk, &s.traceFile)
}

func TestAnyPartOfAnOutputIsReadFromTheTrace(t *testing.T) {
	job := bookJob(nil)
	s := commit(trace.Honest(writer{book, oddFiles}), job)
	f := examineWith(nil, s.answer(Delivery(job.Task.Spec, 1, false, 0)))
	want, got := must(pack.ReadAll(job.Disk, f.Output)), map[string][]byte{}
	must(0, pack.EachFile(job.Disk, f.Output, f.Files.Root, func(name string, _ uint64, contents io.Reader) (err error) {
		got[name], err = io.ReadAll(contents)
		return err
	}))
	sparse := make([]byte, 2*chunk.MaxBytes+9)
	copy(sparse[7:], "a short leaf")
	if len(got) != 5 || !bytes.Equal(got["sparse"], append(sparse, "after a hole"...)) || !bytes.Equal(got["twin"], noise(1, 2*chunk.MaxBytes+5)) {
		t.Fatalf("the output has %d files, or the wrong ones", len(got))
	}
	output := must(s.output())
	var readers sync.WaitGroup
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				from := random.IntN(len(want))
				part := make([]byte, min(random.IntN(3*chunk.MaxBytes), len(want)-from))
				if _, err := output.ReadAt(part, int64(from)); err != nil || !bytes.Equal(part, want[from:][:len(part)]) {
					t.Errorf("%d bytes from %d are wrong: %v", len(part), from, err)
				}
			}
		})
	}
	readers.Wait()
}

func TestADeliveryNeitherReadsNorWritesItsOutput(t *testing.T) {
	job, read := bookJob(nil), 0
	job.Task.Spec.Args[1] = "256"
	s := commit(trace.Honest(book), job)
	ask, blobs := &pb.Ask{Root: s.root, Question: Delivery(job.Task.Spec, bookSteps, false, 0)}, len(job.Disk.(pack.MemoryDisk))
	answer, _, err := countingProver{trace.Honest(book), &read}.Reply(t.Context(), job, ask, &s.traceFile)
	if err != nil || answer.Output.GetSize() < 16<<20 || read > 64<<10 || len(job.Disk.(pack.MemoryDisk)) != blobs {
		t.Errorf("it read %d bytes to name %d, or wrote a pack: %v", read, answer.GetOutput().GetSize(), err)
	}
}

func TestADamagedTraceNeverGivesAWrongByteOfItsOutput(t *testing.T) {
	job := bookJob(nil)
	s := commit(trace.Honest(writer{book, oddFiles}), job)
	ask := &pb.Ask{Root: s.root, Question: Delivery(job.Task.Spec, 1, false, 0)}
	truth := s.answer(ask.Question).Answer
	want, caught := must(pack.ReadAll(job.Disk, truth.Output)), 0
	flip := func(at int64) {
		var b [1]byte
		must(s.traceFile.ReadAt(b[:], at))
		must(s.traceFile.WriteAt([]byte{b[0] ^ 4}, at))
	}
	// The frames' lists, the recipe and the docket are near the two ends.
	for at, size := int64(0), s.traceFile.Size(); at < size; at += 1 + min(at, size-at)/64 + 20 {
		flip(at)
		if answer, _, _ := s.prover.Reply(t.Context(), job, ask, &s.traceFile); !answer.Unavailable && !proto.Equal(answer.Output, truth.Output) {
			t.Fatalf("after a flip in byte %d, it names another output", at)
		}
		if output, err := s.output(); err == nil {
			got, err := io.ReadAll(output)
			if !bytes.HasPrefix(want, got) || err == nil && !content.Names(truth.Output, got) || err != nil && !errors.Is(err, chunk.ErrMissing) {
				t.Fatalf("after a flip in byte %d, it gave %d bytes: %v", at, len(got), err)
			} else if err != nil {
				caught++
			}
		}
		flip(at)
	}
	if caught == 0 {
		t.Error("no flip was in the output")
	}
}

// A rottingFile damages the large chunks that are read from it.
type rottingFile struct{ trace.MemoryFile }

func (f *rottingFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.MemoryFile.ReadAt(p, offset)
	if n == chunk.MaxBytes {
		p[100] ^= 1
	}
	return n, err
}

func TestAnOutputThatRotsBeforeTheLastStepGivesNoRoot(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Args[1] = "256" // more than waits in memory
	if _, err := trace.Honest(book).Run(t.Context(), job, new(rottingFile), nil); !errors.Is(err, program.ErrUnfit) {
		t.Errorf("the run ends with: %v", err)
	}
}
