package referee

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A hoarder is the keeper that keeps all that a run gives it.
type hoarder struct {
	trace.Keeper // it has no hints
	wish         trace.Wish
	prefixes     []trace.Prefix
	snapshots    map[uint64]*pb.Content
}

func (h *hoarder) Reached(p trace.Prefix) { h.prefixes = append(h.prefixes, p) }
func (h *hoarder) Wish() trace.Wish       { return h.wish }
func (h *hoarder) Saved(s trace.Saved)    { h.snapshots[s.State] = s.Snapshot }

func hoard(p trace.Prover, job trace.Job, wish trace.Wish) (*side, *hoarder) {
	h := &hoarder{wish: wish, snapshots: map[uint64]*pb.Content{}}
	job.Keeper = h
	s := commit(p, job)
	s.job.Keeper = nil
	return s, h
}

// ofBothKinds runs a test on a step function, and on an executable that has files.
func ofBothKinds(t *testing.T, test func(*testing.T, program.Program, trace.Job)) {
	sea := oceanJob(4, 300)
	sea.Disk = pack.MemoryDisk{}
	t.Run("step function", func(t *testing.T) { test(t, model, laidOut(sea, 2, 4)) }) // so that sections have several leaves
	t.Run("executable", func(t *testing.T) { test(t, book, bookJob(nil)) })
}

func finishing(job trace.Job, p trace.Prefix, snapshot *pb.Content) trace.Job {
	job.Task = &pb.Task{Attempt: 2, Spec: job.Task.Spec, Finish: &pb.Finish{Prefix: p, Opened: &pb.Opened{Snapshot: snapshot}}}
	return job
}

func inheriting(job trace.Job, p trace.Prefix, snapshot *pb.Content) trace.Job {
	job.Task, job.Inherited = &pb.Task{Attempt: 2, Spec: job.Task.Spec, Inherits: &pb.Inheritance{Prefix: p}}, snapshot
	return job
}

func counted(p program.Program, steps *uint64) trace.Prover {
	return trace.Honest(tampered{p, func(uint64, program.Instance) { *steps++ }})
}

func TestAFinishFromEveryPrefixTakesOnlyTheRestAndGivesTheWholeRoot(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		spec := job.Task.Spec
		whole, lost := hoard(trace.Honest(p), job, trace.NoState)
		outline := must(trace.ReadOutline(spec, &whole.traceFile, whole.root))
		if len(lost.prefixes) < 10 {
			t.Fatalf("it has only %d prefixes", len(lost.prefixes))
		}
		for i, prefix := range lost.prefixes {
			if !prefix.Fits(spec) || outline.Shared(trace.Outline(prefix)) != i+1 {
				t.Fatalf("prefix %d is not the beginning of the outline", i)
			}
			var steps uint64
			f := examineWith(nil, whole.answer(State(spec, prefix)))
			finish := commit(counted(p, &steps), finishing(job, prefix, f.Opened.GetSnapshot()))
			if !bytes.Equal(must(trace.ReadOutline(spec, &finish.traceFile, whole.root)), outline) || steps != 300-prefix.LastState(spec) {
				t.Fatalf("from state %d it took %d steps", prefix.LastState(spec), steps)
			}
		}
	})
}

func TestOnlyTheStateAtTheEndOfThatVeryPrefixIsTaken(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		spec := job.Task.Spec
		_, truth := hoard(trace.Honest(p), job, trace.AnyState)
		prefix := truth.prefixes[5]
		end := prefix.LastState(spec)
		liar, lie := hoard(suffering(p, end, func(m program.Instance) { m.Memory()[40] ^= 1 }), job, trace.EndOfSection)
		others := maps.Clone(truth.snapshots)
		others[end] = lie.snapshots[end]
		others[0] = nil
		for s, snapshot := range others {
			c := Case{Job: job, Ask: &pb.Ask{Question: State(spec, prefix)}, Answer: &pb.Answer{Chunks: snapshot}}
			if f := examineWith(nil, c); !proto.Equal(f, &pb.Finding{Unavailable: true}) {
				t.Fatalf("state %d in place of %d gave %v", s, end, f)
			}
			if _, err := trace.Honest(p).Run(t.Context(), finishing(job, prefix, snapshot), new(trace.MemoryFile), nil); !errors.Is(err, trace.ErrSnapshot) {
				t.Fatalf("a finish took state %d in place of %d: %v", s, end, err)
			}
			proved := s == 0 || s < end && lie.snapshots[s] != nil
			if _, err := trace.Honest(p).Run(t.Context(), inheriting(job, prefix, snapshot), new(trace.MemoryFile), nil); (err == nil) != proved {
				t.Fatalf("an heir of %d steps was given state %d: %v", end, s, err)
			}
		}
		if !liar.answer(State(spec, prefix)).Answer.Unavailable {
			t.Error("a worker has opened a prefix that is not its own")
		}
	})
}

// A missing chunk must not become a failure of the program, which the opener could have committed to beforehand.
func TestADamagedSnapshotGivesTheTrueRootOrNone(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		whole, lost := hoard(trace.Honest(p), job, trace.EndOfSection)
		prefix, disk, refused := lost.prefixes[len(lost.prefixes)-1], job.Disk.(pack.MemoryDisk), 0
		sound := must(pack.ReadAll(disk, lost.snapshots[prefix.LastState(job.Task.Spec)]))
		for i := 0; i < len(sound); i += 1 + min(i, len(sound)-i)/16 {
			flipped := bytes.Clone(sound)
			flipped[i] ^= 1
			for _, damaged := range [][]byte{flipped, sound[:i]} {
				var steps uint64
				name := content.Of(damaged)
				disk[string(name.Sha256)] = damaged
				switch root, err := counted(p, &steps).Run(t.Context(), finishing(job, prefix, name), new(trace.MemoryFile), nil); {
				case errors.Is(err, trace.ErrSnapshot) && steps == 0:
					refused++
				case !bytes.Equal(root, whole.root):
					t.Fatalf("damage at byte %d gave root %x after %d steps: %v", i, root, steps, err)
				}
				delete(disk, string(name.Sha256))
			}
		}
		if refused < 100 {
			t.Errorf("only %d were refused", refused)
		}
	})
}

func TestAnHeirDefendsItsOwnStepsAndDelivers(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		spec, flip := job.Task.Spec, func(m program.Instance) { m.Memory()[40] ^= 1 }
		whole, lost := hoard(trace.Honest(p), job, trace.EndOfSection)
		from := lost.prefixes[5].LastState(spec)
		inherited := inheriting(job, lost.prefixes[7], lost.snapshots[from])
		heir := commit(trace.Honest(p), inherited)
		for _, s := range []uint64{from + 1, from + 2, 250} {
			if d := playWith(t, p, heir, commit(suffering(p, s, flip), job)); d.String() != upsetAt(job, s) {
				t.Errorf("against a flip in step %d: %s", s, d)
			}
			if d := playWith(t, p, whole, commit(suffering(p, s-from, flip), inherited)); d.String() != upsetAt(job, s) {
				t.Errorf("with a flip of its own in step %d: %s", s, d)
			}
		}
		g, _ := trace.LayoutOf(spec)
		for i, prefix := range lost.prefixes {
			for _, q := range []*pb.Question{Delivery(spec, 300, true, uint64(i)), Section(g.Sections()[i])} {
				if got, want := examineWith(p, heir.answer(q)), examineWith(p, whole.answer(q)); want.Unavailable || !proto.Equal(got, want) {
					t.Fatalf("%v: it gave %v", q, got)
				}
			}
			if examineWith(nil, heir.answer(State(spec, prefix))).Opened == nil {
				t.Fatalf("it cannot open prefix %d", i)
			}
		}
	})
}

func TestAnHeirSignsNothingAboutAStepThatItInherited(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		_, lost := hoard(suffering(p, 20, func(m program.Instance) { m.Memory()[40] ^= 1 }), job, trace.EndOfSection)
		prefix := lost.prefixes[7]
		heir := commit(trace.Honest(p), inheriting(job, prefix, lost.snapshots[prefix.LastState(job.Task.Spec)]))
		if d := playWith(t, p, commit(trace.Honest(p), job), heir); d.String() != "none, none" {
			t.Errorf("the verdicts are %s", d)
		}
		if a := heir.answer(question(step, trace.Span{First: 20, Last: 20})).Answer; !a.Unavailable || a.Excuse != "" {
			t.Errorf("it said %v", a)
		}
	})
}

func TestARunGoesOnFromItsOwnSnapshotOfAnyState(t *testing.T) {
	ofBothKinds(t, func(t *testing.T, p program.Program, job trace.Job) {
		spec := job.Task.Spec
		whole, lost := hoard(trace.Honest(p), job, trace.EndOfSection)
		from := lost.prefixes[5].LastState(spec)
		liar := commit(suffering(p, 200, func(m program.Instance) { m.Memory()[40] ^= 1 }), job)
		for _, job := range []trace.Job{job, finishing(job, lost.prefixes[5], lost.snapshots[from])} {
			var file trace.MemoryFile
			var steps uint64
			// Each life ends at its seventh chance of a snapshot, and the next has nothing else but the trace file.
			for lives := 1; ; lives++ {
				k := &mortal{chances: 7}
				job.Keeper = k
				root := k.live(func() []byte { return must(counted(p, &steps).Run(t.Context(), job, &file, nil)) })
				if job.Own = k.last; root == nil {
					continue
				}
				if !bytes.Equal(root, whole.root) || lives < 15 || steps != 300-trace.Origin(job.Task).LastState(spec) {
					t.Fatalf("%d lives took %d steps, and gave root %x", lives, steps, root)
				}
				break
			}
			job.Keeper, job.Own = nil, nil
			s := &side{trace.Honest(p), job, file, whole.root}
			if d := playWith(t, p, s, liar); d.String() != upsetAt(job, 200) || examineWith(p, s.answer(Delivery(spec, 300, true, 7))).Output == nil {
				t.Errorf("it cannot defend or deliver its root: %s", d)
			}
		}
	})
}

// A mortal is the keeper of a run that is killed once it has made a snapshot.
type mortal struct {
	trace.Keeper // it has no hints
	chances      int
	last         *pb.Content
}

func (*mortal) Reached(trace.Prefix) {}

func (m *mortal) Wish() trace.Wish {
	if m.chances--; m.chances > 0 {
		return trace.NoState
	}
	return trace.AnyState
}

func (m *mortal) Saved(s trace.Saved) {
	m.last = s.Snapshot
	panic(m)
}

func (m *mortal) live(run func() []byte) (root []byte) {
	defer func() {
		if m.last != nil {
			recover()
		}
	}()
	return run()
}

// Only a seal covers the state and the marks in the middle of a stretch, and a wrong one would convict the worker.
func TestARunDoesNotGoOnFromADamagedSnapshotOfItsOwnOrFromAnothers(t *testing.T) {
	job := bookJob(nil)
	whole, kept := hoard(trace.Honest(book), job, trace.AnyState)
	sound := must(pack.ReadAll(job.Disk, kept.snapshots[5]))
	try := func(job trace.Job, data []byte) error {
		job.Own = content.Of(data)
		job.Disk.(pack.MemoryDisk)[string(job.Own.Sha256)] = data
		_, err := trace.Honest(book).Run(t.Context(), job, &whole.traceFile, nil)
		return err
	}
	for i := range 8 + 32 + 6*4 + int(job.Task.Spec.StateBytes) {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		if err := try(job, flipped); !errors.Is(err, trace.ErrSnapshot) {
			t.Fatalf("byte %d: %v", i, err)
		}
	}
	job.Task = &pb.Task{Attempt: 2, Spec: job.Task.Spec}
	if err := try(job, sound); !errors.Is(err, trace.ErrSnapshot) {
		t.Errorf("another attempt's: %v", err)
	}
}

// If the repetition had another history, a worker would take a flaw of the program for a fault of its own, and convict itself.
func TestARunIsRepeatedWithEachRestartFromASnapshot(t *testing.T) {
	job := laidOut(oceanJob(4, 300), 2, 4)
	job.Disk, job.NoteResumptions = pack.MemoryDisk{}, true
	_, lost := hoard(honest, job, trace.EndOfSection)
	from := lost.prefixes[5].LastState(job.Task.Spec)
	hidesACount := tampered{model, func(sinceStart uint64, m program.Instance) { m.Memory()[40] += byte(sinceStart) }}
	for _, job := range []trace.Job{job, inheriting(job, lost.prefixes[5], lost.snapshots[from])} {
		var file trace.MemoryFile
		for root := []byte(nil); root == nil; {
			k := &mortal{chances: 7}
			job.Keeper = k
			root = k.live(func() []byte { return must(trace.Honest(hidesACount).Run(t.Context(), job, &file, nil)) })
			job.Own = k.last
		}
		for s := from + 1; s <= 300; s++ {
			if again, recorded, err := trace.Repeat(t.Context(), hidesACount, job, &file, s); again != recorded || err != nil {
				t.Fatalf("step %d came out otherwise: %v", s, err)
			}
		}
	}
}

func BenchmarkLostRun(b *testing.B) {
	job := oceanJob(1024, 2)
	job.Disk = pack.MemoryDisk{}
	whole, lost := hoard(honest, job, trace.NoState)
	q := State(job.Task.Spec, lost.prefixes[0])
	c := whole.answer(q)
	b.Run("sign a prefix", func(b *testing.B) {
		for b.Loop() {
			trace.SignPrefix(testKey, job.Task, &pb.Prefix{Outline: make([]byte, 64*32)})
		}
	})
	for name, do := range map[string]func(){"open a state": func() { whole.answer(q) }, "check it": func() { examine(c) }} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(c.Answer.Chunks.Size))
			for b.Loop() {
				do()
			}
		})
	}
}
