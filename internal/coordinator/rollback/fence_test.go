package rollback

import (
	"context"
	"errors"
	"io"
	"testing"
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
	_, err := notes.Greet(w.t.Context(), w.Judge)
	w.must(err)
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
