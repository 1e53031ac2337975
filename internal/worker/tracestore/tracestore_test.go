package tracestore_test

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func record(s *tracestore.Store, attempt uint64, data []byte) *tracestore.Trace {
	traceFile := must(s.Blank())
	must(traceFile.Write(data))
	return must(traceFile.Seal(&pb.Task{Attempt: attempt}, &pb.Commitment{Root: []byte("root")}))
}

func contents(traceFile *tracestore.File) []byte {
	return must(io.ReadAll(io.NewSectionReader(traceFile, 0, 1<<30)))
}

func TestATraceFileReadsBackAtEverySizeAndNeverShowsAnEarlierOne(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	defer s.Close()
	for _, n := range []int{200_000, 65_536, 65_513, 65_512, 65_511, 65_500, 1, 0} {
		data := noise(n)
		traceFile := must(s.Blank())
		must(io.Copy(traceFile, iotest.HalfReader(bytes.NewReader(data))))
		if !bytes.Equal(contents(traceFile), data) || traceFile.Size() != int64(n) {
			t.Fatalf("a trace file of %d bytes reads back wrong while it is written", n)
		}
		task, c := &pb.Task{Attempt: uint64(n)}, &pb.Commitment{Root: []byte("root"), RunUs: 5}
		trace := must(traceFile.Seal(task, c))

		reopened, found := tracestore.Open(dir)
		if len(found) != 1 || !proto.Equal(found[0].Task, task) || !proto.Equal(found[0].Commitment, c) {
			t.Fatalf("after a restart, the shelf holds %v", found)
		}
		traceFile = must(reopened.Read(found[0]))
		if !bytes.Equal(contents(traceFile), data) {
			t.Fatalf("a trace file of %d bytes reads back wrong after a restart", n)
		}
		traceFile.Close()
		s.Free(trace)
	}
}

func TestBytesCanBeReplacedOnEitherSideOfTheBufferAndNowhereElse(t *testing.T) {
	s, _ := tracestore.Open(t.TempDir())
	defer s.Close()
	data, traceFile := noise(150_000), must(s.Blank())
	defer traceFile.Discard()
	must(traceFile.Write(data))
	for at := 0; at+30_000 <= len(data); at += 10_000 {
		piece := bytes.Repeat([]byte{byte(at / 10_000)}, 30_000)
		copy(data[at:], piece)
		if must(traceFile.WriteAt(piece, int64(at))); !bytes.Equal(contents(traceFile), data) {
			t.Fatalf("it reads back wrong after a write at %d", at)
		}
	}
	for _, at := range []int64{-1, traceFile.Size(), math.MaxInt64} {
		if _, err := traceFile.WriteAt([]byte{0}, at); err == nil {
			t.Errorf("it took a write at %d", at)
		}
	}
}

func TestACrashInMidRunDoesNotReviveTheTraceThatWasWrittenOver(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	defer s.Close()
	s.Free(record(s, 1, noise(500_000)))
	traceFile := must(s.Blank())
	must(traceFile.Write(noise(100_000)))
	traceFile.Close()
	if _, found := tracestore.Open(dir); len(found) > 0 || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("the shelf found %v, or left the file", found)
	}
}

func TestADamagedHeadOrLabelIsNeverBelieved(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	record(s, 1, nil)
	path := filepath.Join(dir, must(os.ReadDir(dir))[0].Name())
	whole := must(os.ReadFile(path))
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 0x80
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			os.WriteFile(path, damaged, 0o600)
			if _, found := tracestore.Open(dir); len(found) > 0 {
				t.Fatalf("with byte %d damaged, the shelf found %v", i, found)
			}
		}
	}
}

func TestNewTracesDoNotOverwriteThoseFoundAtTheStart(t *testing.T) {
	dir := t.TempDir()
	for attempt := range uint64(3) {
		s, found := tracestore.Open(dir)
		if len(found) != int(attempt) {
			t.Fatalf("%d traces of %d survived", len(found), attempt)
		}
		record(s, attempt, noise(10))
	}
}

func TestAnIdleShelfGivesItsSpaceBack(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, _ := tracestore.Open(dir)
		first, second := record(s, 1, noise(10)), record(s, 2, noise(10))
		record(s, 3, noise(10))
		s.Free(first)
		time.Sleep(time.Second)
		s.Free(second)
		time.Sleep(time.Minute)
		synctest.Wait()
		if _, found := tracestore.Open(dir); len(found) != 1 || found[0].Task.Attempt != 3 {
			t.Errorf("the shelf holds %v, want only the trace that was not freed", found)
		}
	})
}

func TestWritingGoesOnFromWhereATraceFileWasCut(t *testing.T) {
	s, _ := tracestore.Open(t.TempDir())
	defer s.Close()
	data := noise(200_000)
	for _, size := range []int{0, 10, 65_000, 70_000, 199_999, 200_000} {
		traceFile := must(s.Blank())
		traceFile.Write(data)
		if err := traceFile.Truncate(int64(size)); err != nil {
			t.Fatal(err)
		}
		traceFile.Write(data)
		got := make([]byte, traceFile.Size())
		if _, err := traceFile.ReadAt(got, 0); err != nil || !bytes.Equal(got, append(data[:size:size], data...)) {
			t.Errorf("after a cut at %d it holds something else: %v", size, err)
		}
		traceFile.Discard()
	}
}

func TestASavedTraceFileIsFoundAfterACrashAndCarriesOn(t *testing.T) {
	data, task, progress := noise(200_000), &pb.Task{Attempt: 2}, &pb.Progress{Step: 3, RunUs: 4}
	for _, saved := range []int{1, 65_512, 100_000} {
		dir := t.TempDir()
		s, _ := tracestore.Open(dir)
		s.Free(record(s, 1, noise(500_000)))
		traceFile := must(s.Blank())
		must(traceFile.Write(data[:saved]))
		must(0, traceFile.Save(task, &pb.Progress{Step: 1, RunUs: 2}))
		must(0, traceFile.Save(task, progress))
		must(traceFile.Write(data[saved:][:10]))
		traceFile.Close()

		s, found := tracestore.Open(dir)
		if len(found) != 1 || found[0].Commitment != nil || !proto.Equal(found[0].Task, task) || !proto.Equal(found[0].Progress, progress) {
			t.Fatalf("the shelf holds %v", found)
		}
		traceFile = must(s.Resume(found[0]))
		must(traceFile.Write(data[saved:]))
		must(traceFile.Seal(task, &pb.Commitment{Root: []byte("root")}))

		s, found = tracestore.Open(dir)
		traceFile = must(s.Read(found[0]))
		if found[0].Commitment == nil || !bytes.Equal(contents(traceFile), data) || len(must(os.ReadDir(dir))) != 1 {
			t.Errorf("saved at %d, it ends as something else, or beside its bookmark", saved)
		}
		traceFile.Close()
	}
}

func TestAResumedRunsCutAndNoteAreOnTheDiskBeforeItGoesOn(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	first := must(s.Blank())
	must(first.Write([]byte("checkpoint, and an old tail")))
	must(0, first.Save(&pb.Task{Attempt: 1}, &pb.Progress{}))
	first.Close()

	s, traces := tracestore.Open(dir)
	second := must(s.Resume(traces[0]))
	must(0, second.Truncate(int64(len("checkpoint"))))
	must(second.WriteAt([]byte("noted"), 0))
	must(second.Write([]byte("more")))
	second.Close() // as in a crash, its buffer is lost

	s, traces = tracestore.Open(dir)
	third := must(s.Resume(traces[0]))
	defer third.Close()
	left := make([]byte, third.Size())
	if must(third.ReadAt(left, 0)); string(left) != "notedpoint" {
		t.Errorf("the disk has %q", left)
	}
}

func TestOnlyTheTracesOfAnotherJailAreLostWithIt(t *testing.T) {
	for jail, want := range map[int]int{0: 2, format.Current.Jail: 2, format.Current.Jail - 1: 0} {
		dir, task := t.TempDir(), &pb.Task{Attempt: 1, Jail: uint32(jail)}
		s, _ := tracestore.Open(dir)
		sealed, unfinished := must(s.Blank()), must(s.Blank())
		must(sealed.Seal(task, &pb.Commitment{}))
		must(unfinished.Write(noise(10)))
		must(0, unfinished.Save(task, &pb.Progress{}))
		unfinished.Close()
		if _, found := tracestore.Open(dir); len(found) != want {
			t.Errorf("%d traces of jail %d were found", len(found), jail)
		}
	}
}
