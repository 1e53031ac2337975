package rollback

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

func (w *world) must(errs ...error) {
	w.t.Helper()
	if err := errors.Join(errs...); err != nil {
		w.t.Fatal(err)
	}
}

// greet begins a run of the node.
func (w *world) greet(bucket *pail) *Notebook {
	w.t.Helper()
	w.must(w.start())
	notes := &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
	texts, readErr := notes.shelf.all(w.t.Context())
	notes.shelved, notes.shelvedAll = signedOnes(texts), true
	_, err := notes.Greet(w.t.Context(), w.Judge)
	w.must(readErr, err)
	return notes
}

func (w *world) confirm(notes *Notebook) error { return notes.Fence(w.t.Context(), w.write().Judge) }

// A slowPail lets something happen while its first put is on the way.
type slowPail struct {
	*pail
	meanwhile func()
}

func (p *slowPail) Put(ctx context.Context, key string, size int64, data io.ReaderAt) error {
	p.meanwhile()
	p.meanwhile = func() {}
	return p.pail.Put(ctx, key, size, data)
}

func TestARefusedWriteDoesNotStopTheLedgerThatWroteFirst(t *testing.T) {
	for _, first := range []string{"restored", "restored, narrowly", "old"} {
		t.Run(first, func(t *testing.T) {
			loser, bucket := found(t, 3), &pail{objects: map[string][]byte{}}
			winner := loser.restore("B", 0)
			winners := winner.greet(bucket)
			losers := loser.greet(bucket)
			if first == "old" {
				winner, winners, loser, losers = loser, losers, winner, winners
			}
			win := func() { winner.must(winner.confirm(winners)) }
			if first == "restored, narrowly" {
				losers.answers.bucket = &slowPail{bucket, win}
			} else {
				win()
			}
			if err := loser.confirm(losers); !errors.Is(err, ErrBehind) {
				t.Fatalf("the later write: %v", err)
			}
			_ = losers.Cover(t.Context(), loser.Judge) // for a read that was under way
			winner.must(winner.confirm(winners))
			winner.must(winner.confirm(winner.greet(bucket)))
		})
	}
}

func TestAStartThatCouldNotSeeARestoreDoesNotTakeItBack(t *testing.T) {
	old, bucket := found(t, 1), &pail{objects: map[string][]byte{}}
	restored := old.restore("B", 0)
	old.must(old.confirm(old.greet(bucket)), old.start())
	cutOff := &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
	restored.replaced = []string{old.history}
	notes := restored.greet(bucket)
	if err := old.confirm(cutOff); !errors.Is(err, ErrRival) {
		t.Errorf("a write in the replaced ledger gives %v", err)
	}
	restored.must(restored.confirm(notes))
}

func TestARestoreThatWasTakenBackStopsNoStartThatCouldNotSeeIt(t *testing.T) {
	old, bucket := found(t, 1), &pail{objects: map[string][]byte{}}
	old.restore("B", 0).greet(bucket)
	old.must(old.confirm(old.greet(bucket)))
	for range 2 {
		old.must(old.start(), old.confirm(&Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}))
	}
}

// startCutOff begins a run of the node while the bucket is down.
func (w *world) startCutOff(bucket *pail) *Notebook {
	w.t.Helper()
	w.must(w.start())
	return &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
}

func TestAStartInSpiteOfARestoreCountsForALaterOneWithoutTheBucket(t *testing.T) {
	for name, serve := range map[string]func(*world, *Notebook) error{
		"it has answered": func(w *world, notes *Notebook) error { return notes.Cover(w.t.Context(), w.Judge) },
		"it has only led": func(w *world, notes *Notebook) error {
			return notes.Shelve(w.t.Context(), w.Judge, func() []byte { return []byte(`{"History":"` + w.history + `"}`) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			old, bucket := found(t, 1), &pail{objects: map[string][]byte{}}
			restored := old.restore("B", 0)
			restored.replaced = []string{old.history}
			notes := restored.greet(bucket)
			old.restore("C", 0).greet(bucket)
			old.must(serve(old, old.greet(bucket)))
			for range 2 {
				old.must(old.startCutOff(bucket).Watch(t.Context(), old.Judge))
			}
			old.must(old.confirm(old.startCutOff(bucket)), old.confirm(old.startCutOff(bucket)))
			if err := restored.confirm(notes); !errors.Is(err, ErrBehind) {
				t.Errorf("a write in the restored ledger gives %v", err)
			}
		})
	}
}

func TestAStartInSpiteOfARestoreDecidesNothingElse(t *testing.T) {
	for _, next := range []string{"a running node looks", "another restore", "a write in the restored ledger"} {
		t.Run(next, func(t *testing.T) {
			old, bucket := found(t, 1), &pail{objects: map[string][]byte{}}
			restored, running := old.restore("B", 0), old.greet(bucket)
			restored.replaced = []string{old.history}
			notes := restored.greet(bucket)
			old.must(old.greet(bucket).Cover(t.Context(), old.Judge))
			looking, want := old.startCutOff(bucket), ErrRival
			switch next {
			case "a running node looks":
				looking = running
			case "another restore":
				old.restore("C", 0).greet(bucket)
			default:
				restored.must(restored.confirm(notes))
				want = ErrBehind
			}
			if err := old.confirm(looking); !errors.Is(err, want) {
				t.Errorf("a write in the replaced ledger gives %v", err)
			}
		})
	}
}

// restart begins a run of the node, as a service manager does, and tries a write.
func (w *world) restart(bucket *pail, lost ...int) error {
	w.t.Helper()
	w.must(w.start(lost...))
	notes := &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
	texts, err := notes.shelf.all(w.t.Context())
	w.must(err)
	notes.shelved, notes.shelvedAll = signedOnes(texts), true
	return w.confirm(notes)
}

func TestANodeThatRanOnThroughARestoreTakesItBackOnlyWithLost(t *testing.T) {
	for _, chosen := range []string{"restored", "old"} {
		eachSize(t, func(old *world) {
			bucket := &pail{objects: map[string][]byte{}}
			running := old.greet(bucket)
			restored := old.restore("B", time.Hour, old.history)
			notes := restored.greet(bucket)
			if err := old.confirm(running); !errors.Is(err, ErrRival) {
				t.Fatalf("the running node goes on: %v", err)
			}
			for range 3 {
				if err := old.restart(bucket); !errors.Is(err, ErrOvertaken) {
					t.Fatalf("a write in the replaced ledger gives %v", err)
				}
			}
			if chosen == "restored" {
				restored.must(restored.confirm(notes))
				return
			}
			old.must(old.restart(bucket, []int{1, 2, 3}[:len(old.cfg.Nodes)]...), old.restart(bucket))
			if err := restored.confirm(notes); !errors.Is(err, ErrBehind) {
				t.Errorf("a write in the restored ledger gives %v", err)
			}
		})
	}
}

func TestANodeThatWasOvertakenJoinsThoseThatHaveTakenTheRestoreBack(t *testing.T) {
	old, bucket := found(t, 3), &pail{objects: map[string][]byte{}}
	running, peer := old.greet(bucket), *old
	peer.dir, peer.cfg.Node = t.TempDir(), 2
	old.restore("B", 0, old.history).greet(bucket)
	if err := old.confirm(running); !errors.Is(err, ErrOvertaken) {
		t.Fatalf("the running node goes on: %v", err)
	}
	old.must(peer.restart(bucket), old.restart(bucket))
}

// A garblingPail changes what it gives.
type garblingPail struct{ *pail }

func (p garblingPail) Get(_ context.Context, key string, _ int64) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader(string(p.objects[key]) + "#")), nil
}

func TestARottenNoteIsLeftOutButABucketThatGarblesIsNot(t *testing.T) {
	w, bucket := found(t, 1), &pail{objects: map[string][]byte{"note.A": []byte("rotten")}}
	notes := &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
	notes.shelf.bucket = garblingPail{bucket}
	if _, err := notes.Greet(t.Context(), w.Judge); !errors.Is(err, errGarbled) {
		t.Errorf("a bucket that garbles gives %v", err)
	}
	notes.shelf.bucket = bucket
	if speaks, err := notes.Greet(t.Context(), w.Judge); err != nil || speaks || len(bucket.objects) != 1 {
		t.Fatalf("a rotten note speaks for the ledger (%v), or gives %v, and leaves %d objects", speaks, err, len(bucket.objects))
	}
	w.must(w.confirm(notes))
}
