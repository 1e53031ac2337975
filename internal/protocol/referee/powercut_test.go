package referee

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// An unsynced is a trace file whose latest writes a power cut can undo, in any part.
type unsynced struct {
	*trace.MemoryFile
	writesLeft int
	latest     []replaced
}

// replaced is what a write found in its place. Beyond the end of the file, that is zeros.
type replaced struct {
	offset int64
	old    []byte
}

func wasUsed(old []byte) bool { return slices.ContainsFunc(old, func(b byte) bool { return b != 0 }) }

func (f *unsynced) note(offset int64, size int) error {
	old := make([]byte, size)
	f.ReadAt(old, offset)
	f.latest = append(f.latest[max(0, len(f.latest)-60):], replaced{offset, old})
	if f.writesLeft--; f.writesLeft < 0 {
		return errors.New("the power is cut")
	}
	return nil
}

func (f *unsynced) Write(p []byte) (int, error) {
	err := f.note(f.Size(), len(p))
	f.MemoryFile.Write(p)
	return len(p), err
}

func (f *unsynced) WriteAt(p []byte, offset int64) (int, error) {
	err := f.note(offset, len(p))
	return must(f.MemoryFile.WriteAt(p, offset)), err
}

// cut tears the last write, undoes parts of up to 60 before it, and may shorten the file.
// It reports whether it undid any part of a write over an old checkpoint.
func (f *unsynced) cut(r *rand.Rand) (overwritten bool) {
	writes := f.latest[r.IntN(len(f.latest)):]
	for i, w := range slices.Backward(writes) {
		from, to := r.IntN(len(w.old)+1), len(w.old)
		if i < len(writes)-1 {
			if to = from + r.IntN(to-from+1); r.IntN(2) == 0 {
				continue
			}
		}
		f.MemoryFile.WriteAt(w.old[from:to], w.offset+int64(from))
		overwritten = overwritten || wasUsed(w.old[from:to])
	}
	if r.IntN(4) == 0 {
		f.Truncate(writes[r.IntN(len(writes))].offset)
	}
	return overwritten
}

func TestPowerCutsWhileCheckpointsAreWrittenOverChangeNoRootAndNoAnswer(t *testing.T) {
	long.Test(t)
	runs := uint64(16)
	if os.Getenv("TWINSTEP_THOROUGH") != "" {
		runs = 300
	}
	truth, cuts, overwritten, unavailable := commit(trace.Honest(book), busyBookJob(1)), 0, 0, 0
	spec := truth.job.Task.Spec
	delivery := Delivery(spec, spec.Steps, false, 0)
	output := examineWith(book, truth.answer(delivery)).Output.Sha256
	for seed := range runs {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			s := &side{job: busyBookJob(1 + int(seed%trace.MaxCheckpoints)), prover: trace.Honest(book)}
			slow := trace.Honest(&slowBook{run: 24 * time.Hour})
			for range 4 {
				f := &unsynced{MemoryFile: &s.traceFile, writesLeft: r.IntN(200)}
				if root, err := slow.Run(t.Context(), s.job, f, nil); err == nil && !bytes.Equal(root, truth.root) {
					t.Fatalf("seed %d: it has another root", seed)
				}
				if len(f.latest) == 0 {
					continue
				}
				if cuts++; f.cut(r) {
					overwritten++
				}
			}
			f := &unsynced{MemoryFile: &s.traceFile, writesLeft: 1 << 30}
			if s.root = must(slow.Run(t.Context(), s.job, f, nil)); !bytes.Equal(s.root, truth.root) {
				t.Fatalf("seed %d: it has another root", seed)
			}
			// Trace files are not synced, so a cut after the commitment may cost an answer. It must not falsify one.
			for _, mayBeUnavailable := range []bool{false, true} {
				if seed%2 == 1 { // only checkpoints are damaged, or hardly any answer could be given
					f.latest = slices.DeleteFunc(f.latest, func(w replaced) bool { return !wasUsed(w.old) })
				}
				if mayBeUnavailable && len(f.latest) > 0 {
					f.cut(r)
				}
				for i := range 4 {
					at := 1 + r.Uint64N(bookSteps)
					q := question(step, trace.Span{First: at, Last: at})
					if i == 0 {
						q = delivery
					}
					switch found := examineWith(book, s.answer(q)); {
					case found.Unavailable && mayBeUnavailable:
						unavailable++
					case found.Unavailable || found.Ruling != nil || i == 0 && !bytes.Equal(found.Output.GetSha256(), output):
						t.Fatalf("seed %d: the answer to {%v} is found to be %s", seed, q, describe(found))
					}
				}
			}
		})
	}
	t.Logf("%d of %d cuts undid a write over a checkpoint, and %d answers were unavailable", overwritten, cuts, unavailable)
	if overwritten < cuts/4 {
		t.Error("too few cuts met a checkpoint that was being written over")
	}
}
