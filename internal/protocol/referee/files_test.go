package referee

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/testbed/logbook"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var book = logbook.Program{}

const bookSteps = 300

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// bookJob returns a job of the logbook, which has these input files beside its forcing.
func bookJob(others map[string][]byte) trace.Job {
	disk, files := pack.MemoryDisk{}, map[string][]byte{"forcing": noise(0, bookSteps*logbook.ForcingBytes)}
	maps.Copy(files, others)
	var data []byte
	catalogue := pack.NewCatalogue()
	for name, file := range files {
		must(0, catalogue.AddFile(name, uint64(len(file)), uint64(len(data)), bytes.NewReader(file)))
		data = append(data, file...)
	}
	tail, root, err := catalogue.Tail(uint64(len(data)))
	data = append(data, must(tail, err)...)
	inputs := content.Of(data)
	disk[string(inputs.Sha256)] = data
	spec := &pb.Spec{
		Program: []byte("logbook"), Input: content.Of(nil), Steps: bookSteps, StateBytes: uint64(must(book.StateSize(nil))),
		Args: []string{"2", "3", fmt.Sprint(bookSteps)}, Files: []*pb.Mount{{Name: ".", Pack: inputs, Root: root, From: "."}},
		Bundle: &pb.Bundle{MemoryBytes: 1 << 20, DiskBytes: 1 << 30},
	}
	return trace.Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Disk: disk}
}

func bookCheat(plan string) trace.Prover {
	wait := func(context.Context, time.Duration) error { return errors.New("it would wait") }
	return must(cheat.Parse(plan)).Prover(book, func(cheat.Misdeed) {}, wait)
}

// fileWithChunks writes a ruling's evidence, and checks it with nothing else at hand.
func fileWithChunks(t *testing.T, c Case, r *pb.Ruling) []byte {
	t.Helper()
	trace.SignAnswer(testKey, c.Job.Task, c.Ask, r.Evidence.Answer)
	var file bytes.Buffer
	must(0, evidence.Write(&file, r.Evidence, testCA().Certificate(), c.Job.Disk))
	proof, err := evidence.Verify(t.Context(), bytes.NewReader(file.Bytes()), By(book))
	if err != nil || verdict(proof.Ruling) != verdict(r) {
		t.Fatalf("the evidence of %s proves %v: %v", verdict(r), proof, err)
	}
	return file.Bytes()
}

func TestAFailedJobDeliversItsFilesAndNothingOfItsMemory(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Args[1] = "0"
	answer := commit(bookCheat("fail:step=150"), job).answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))
	if f := examineWith(book, answer); f.GetFailedStep() != 150 || f.Files.GetCount() != 3 || answer.Answer.Chunks != nil {
		t.Errorf("%d bytes of chunks gave %v", answer.Answer.Chunks.GetSize(), f)
	}
}

func TestEveryCheatIsNamedAtItsStepInAJobWithFiles(t *testing.T) {
	job := bookJob(nil)
	truth := commit(trace.Honest(book), job)
	for _, kind := range []string{"lie", "flip", "lazy", "fail", "badproof"} {
		for _, s := range []int{0, 1, 2, 10, 66, 150, bookSteps - 1, bookSteps} {
			want := cheatingAt(kind, s)
			switch {
			case kind == "badproof":
				want = "none, bad-proof"
			case kind == "lazy" && s == 0:
				continue
			}
			d := playWith(t, book, truth, commit(bookCheat(fmt.Sprintf("%s:step=%d", kind, s)), job))
			if d.String() != want {
				t.Fatalf("%s: want %s, after\n%s", kind, want, &d.transcript)
			}
			fileWithChunks(t, d.last[1], d.rulings[1])
		}
	}
	delivery := commit(bookCheat("badoutput"), job).answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))
	if f := examineWith(book, delivery); f.Ruling.GetKind() != badProof {
		t.Errorf("a damaged last state is found to be %s", describe(f))
	}
}

func TestTheOutputIsTheFilesThatTheJobWrote(t *testing.T) {
	job := bookJob(map[string][]byte{"notes": []byte("an input, and so no output")})
	s := commit(trace.Honest(book), job)
	for draw := range uint64(20) {
		f := examineWith(book, s.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, draw > 0, draw)))
		var listing, sizes strings.Builder
		err := pack.Unpack(must(pack.Bytes(job.Disk, f.Output)), f.Files, func(name string, r io.Reader) error {
			data := must(io.ReadAll(r))
			fmt.Fprintf(&listing, "%x  %s\n", sha256.Sum256(data), name)
			fmt.Fprint(&sizes, name, " ", len(data), ";")
			return nil
		})
		if err != nil || sizes.String() != "out/dump 196608;out/log 7800;restart 26;" {
			t.Fatalf("the output is %s: %v", &sizes, err)
		}
		if digest := sha256.Sum256([]byte(listing.String())); !bytes.Equal(digest[:], f.Files.Sha256) {
			t.Fatal("its digest is not that of its listing")
		}
	}
}

// eachChunk returns the digests in a pack's index.
func eachChunk(data []byte) (digests []chunk.Digest) {
	const entryBytes = 44
	count := int(data[len(data)-8])
	for entry := range slices.Chunk(data[len(data)-8-count*entryBytes:len(data)-8], entryBytes) {
		digests = append(digests, chunk.Digest(entry))
	}
	return digests
}

func TestWithholdingAnyChunkIsSilence(t *testing.T) {
	job := bookJob(nil)
	truth, liar := commit(trace.Honest(book), job), commit(bookCheat("lie:step=150"), job)
	for name, c := range map[string]Case{
		"an honest step": truth.answer(question(step, trace.Span{First: 150, Last: 150})),
		"a wrong step":   liar.answer(question(step, trace.Span{First: 150, Last: 150})),
		"a delivery":     truth.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 3)),
	} {
		whole, all := must(pack.Open(job.Disk, c.Answer.Chunks)), eachChunk(must(pack.ReadAll(job.Disk, c.Answer.Chunks)))
		if len(all) < 5 || examineWith(book, c).Unavailable {
			t.Fatalf("%s comes with %d chunks, and cannot be judged", name, len(all))
		}
		for _, withheld := range all {
			for _, damaged := range []bool{false, true} {
				less := pack.NewWriter(job.Disk)
				for _, d := range all {
					if data := must(whole.Get(d)); d != withheld {
						less.Put(d, data)
					} else if damaged {
						less.Put(d, append([]byte{^data[0]}, data[1:]...))
					}
				}
				c.Answer.Chunks = must(less.Finish())
				if f := examineWith(book, c); !f.Unavailable || f.Ruling != nil || f.Output != nil {
					t.Fatalf("%s without one of its chunks is found to be %v", name, f)
				}
			}
		}
	}
}

// garbled saves a state that names no chunk, in place of one of its own.
type garbled struct {
	program.Program
	at int
}

type garbledInstance struct {
	program.Instance
	at int
}

func (p garbled) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return garbledInstance{m, p.at}, err
}

func (m garbledInstance) Save(keep bool) ([]byte, error) {
	state, err := m.Instance.Save(keep)
	if err == nil {
		state[m.at] ^= 1
	}
	return state, err
}

func (m garbledInstance) Restore(from io.Reader) error {
	state := must(io.ReadAll(from))
	state[m.at] ^= 1
	return m.Instance.Restore(bytes.NewReader(state))
}

// Such a cheat answers every question in good order, with states under its root.
func TestStatesThatDoNotLoadBlameNobodyElseAndGiveNoOutput(t *testing.T) {
	job := bookJob(nil)
	truth := commit(trace.Honest(book), job)
	for _, at := range []int{0, 7, 20, 60} {
		s := commit(trace.Honest(garbled{book, at}), job)
		if d := playWith(t, book, truth, s); d.String() != "none, wrong-step at 0" {
			t.Errorf("byte %d:\n%s", at, &d.transcript)
		}
		// Only a sampled delivery loads one of the program's own states.
		for _, q := range []*pb.Question{Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 3), question(step, trace.Span{First: 99, Last: 99})} {
			if f := examineWith(book, s.answer(q)); f.Output != nil {
				t.Errorf("byte %d gives an output", at)
			}
		}
	}
}

type countingDisk struct {
	pack.Disk
	read *int
}

type countingReader struct {
	io.ReaderAt
	read *int
}

func (d countingDisk) Open(c *pb.Content) (io.ReaderAt, error) {
	r, err := d.Disk.Open(c)
	return countingReader{r, d.read}, err
}

func (r countingReader) ReadAt(p []byte, offset int64) (int, error) {
	*r.read += len(p)
	return r.ReaderAt.ReadAt(p, offset)
}

// countingProver counts what its answers read of the trace file.
type countingProver struct {
	trace.Prover
	read *int
}

type countingFile struct {
	trace.File
	countingReader
}

func (f countingFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.countingReader.ReadAt(p, offset)
}

func (p countingProver) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, file trace.File) (*pb.Answer, [][]byte, error) {
	return p.Prover.Reply(ctx, job, ask, countingFile{file, countingReader{file, p.read}})
}

func TestUntouchedFilesCostADisputeNextToNothing(t *testing.T) {
	long.Test(t)
	type cost struct{ packsRead, traceFileRead, answer, evidence int }
	measure := func(inputs map[string][]byte, writtenChunks string) (c cost) {
		job := bookJob(inputs)
		job.Task.Spec.Args[1], job.Disk = writtenChunks, countingDisk{job.Disk, &c.packsRead}
		truth, liar := commit(countingProver{trace.Honest(book), &c.traceFileRead}, job), commit(bookCheat("lie:step=150"), job)
		d := playWith(t, book, truth, liar)
		c.answer, c.evidence = int(d.last[1].Answer.Chunks.Size), len(fileWithChunks(t, d.last[1], d.rulings[1]))
		return c
	}
	inputs := map[string][]byte{"atlas": noise(1, 64<<20)}
	for i := range 5000 {
		inputs[fmt.Sprint("station", i)] = fmt.Append(nil, i)
	}
	bare, laden := measure(nil, "0"), measure(inputs, "1024")
	t.Logf("in bytes: %+v alone, and %+v beside 64 MiB in 5,001 inputs and 64 MiB written earlier", bare, laden)
	// What does grow is indexes: of the names, of the pack, and of the trace file's chunks.
	if laden.answer != bare.answer || laden.evidence > bare.evidence+8<<10 ||
		laden.packsRead > bare.packsRead+512<<10 || laden.traceFileRead > bare.traceFileRead+256<<10 {
		t.Error("they cost too much")
	}
}

// BenchmarkAStepWithFiles takes steps beside a file that it wrote earlier, and hashes the files after each.
func BenchmarkAStepWithFiles(b *testing.B) {
	for _, mib := range []int{0, 1024} {
		b.Run(fmt.Sprint(mib, "MiB"), func(b *testing.B) {
			job := bookJob(nil)
			job.Task.Spec.Args[1], job.Task.Spec.Bundle.DiskBytes = fmt.Sprint(mib*16), 2<<30
			m := must(trace.Start(book, must(job.WithChunks(chunk.Map{}))))
			must(0, m.Step())
			must(m.Save(true))
			for b.Loop() {
				must(0, m.Step())
				must(m.Files().Save(false))
			}
		})
	}
}

// scribbler overwrites a file with new bytes for as long as it can, as a hostile state may.
type scribbler struct{ program.Program }

type scribblerInstance struct{ program.Instance }

func (p scribbler) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return scribblerInstance{m}, err
}

func (m scribblerInstance) Step() error {
	err := m.Files().Create("scribble")
	for pass := byte(0); err == nil && pass < 200; pass++ {
		must(0, m.Files().WriteAt("scribble", noise(pass, 1<<20), 0))
		_, err = m.Files().Save(true)
	}
	return err
}

func TestEndlessWritingFillsNeitherAWorkerNorTheReferee(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Bundle.DiskBytes = 2 << 20
	if _, err := trace.Honest(scribbler{book}).Run(t.Context(), job, new(trace.MemoryFile), nil); !errors.Is(err, trace.ErrProgram) || !errors.Is(err, pack.ErrFull) {
		t.Errorf("a run ends with: %v", err)
	}
	c := commit(trace.Honest(book), job).answer(question(step, trace.Span{First: 9, Last: 9}))
	if f := examineWith(scribbler{book}, c); !f.Unavailable {
		t.Errorf("the referee finds %s", describe(f))
	}
}

type draftless struct{ pack.Disk }

func (draftless) Draft() (pack.Draft, error) { return nil, errors.New("nothing should be kept") }

func TestARunForItsRootAloneKeepsNoCheckpoints(t *testing.T) {
	job := bookJob(nil)
	want := commit(trace.Honest(book), job).root
	job.Disk = draftless{job.Disk}
	file := trace.ForRootOnly()
	if root, err := trace.Honest(book).Run(t.Context(), job, file, nil); !bytes.Equal(root, want) || file.Size() > 0 {
		t.Errorf("it has another root, or keeps %d bytes: %v", file.Size(), err)
	}
}

// interrupted is a trace file that takes only so many bytes.
type interrupted struct {
	*trace.MemoryFile
	room int64
}

func (f interrupted) Write(p []byte) (int, error) {
	n, _ := f.MemoryFile.Write(p[:min(int64(len(p)), f.room-f.Size())])
	if n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func TestARunWithFilesResumesFromATornOrRottenTraceFile(t *testing.T) {
	job := bookJob(nil)
	whole := commit(trace.Honest(book), job)
	want := examineWith(book, whole.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))).Output
	r, spared := rand.New(rand.NewPCG(1, 1)), 0
	for i := range 40 {
		s := &side{job: job}
		trace.Honest(book).Run(t.Context(), job, interrupted{&s.traceFile, r.Int64N(whole.traceFile.Size())}, nil)
		if data := must(io.ReadAll(io.NewSectionReader(&s.traceFile, 0, s.traceFile.Size()))); i%2 == 1 {
			data[r.IntN(len(data))] ^= 1
			s.traceFile.Truncate(0)
			s.traceFile.Write(data)
		}
		spared += bookSteps
		s.prover = trace.Honest(tampered{book, func(uint64, program.Instance) { spared-- }})
		s.root = must(s.prover.Run(t.Context(), job, &s.traceFile, nil))
		s.prover = trace.Honest(book)
		got := examineWith(book, s.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))).Output
		if !bytes.Equal(s.root, whole.root) || !bytes.Equal(got.GetSha256(), want.Sha256) {
			t.Fatal("a resumed run has another root or output")
		}
	}
	if spared < 40*bookSteps/8 {
		t.Errorf("resuming spared only %d steps", spared)
	}
}

func TestEachDamagedTraceFileSparesHalfOfTheStepsBeforeTheDamage(t *testing.T) {
	long.Test(t)
	synctest.Test(t, resumeFromTornOrRottenTraceFiles)
}

// Checkpoints are kept by the clock, so the runs that are cut short take a minute of it.
func resumeFromTornOrRottenTraceFiles(t *testing.T) {
	job := bookJob(nil)
	slow := trace.Honest(&slowBook{run: time.Minute, bytes: job.Task.Spec.Bundle.MemoryBytes})
	job.Task.Spec.Bundle.StepMs = 5000
	whole := commit(slow, job)
	want := examineWith(book, whole.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))).Output
	runUntil := func(traceFile *trace.MemoryFile, size int64) (steps int) {
		began := time.Now()
		slow.Run(t.Context(), job, interrupted{traceFile, size}, nil)
		return int(time.Since(began) * bookSteps / time.Minute)
	}
	r, sparedDespiteRot := rand.New(rand.NewPCG(1, 1)), 0
	for i := range 40 {
		s := &side{job: job}
		reached := runUntil(&s.traceFile, r.Int64N(whole.traceFile.Size()))
		if data := must(io.ReadAll(io.NewSectionReader(&s.traceFile, 0, s.traceFile.Size()))); i%2 == 1 {
			rotten := r.IntN(len(data))
			data[rotten] ^= 1
			s.traceFile.Truncate(0)
			s.traceFile.Write(data)
			reached = runUntil(new(trace.MemoryFile), int64(rotten))
		}
		spared := bookSteps
		s.prover = trace.Honest(tampered{book, func(uint64, program.Instance) { spared-- }})
		s.root = must(s.prover.Run(t.Context(), job, &s.traceFile, nil))
		s.prover = trace.Honest(book)
		got := examineWith(book, s.answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))).Output
		if !bytes.Equal(s.root, whole.root) || !bytes.Equal(got.GetSha256(), want.Sha256) {
			t.Fatal("a resumed run has another root or output")
		}
		const firstStretch = 8
		if spared < reached/2-firstStretch {
			t.Errorf("of the %d steps before the damage, resuming spared only %d", reached, spared)
		}
		sparedDespiteRot += i % 2 * spared
	}
	if sparedDespiteRot == 0 {
		t.Error("no run resumed from before its rotten byte")
	}
}
