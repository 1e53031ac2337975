package replica

import (
	"context"
	"errors"
	"io"
	"iter"
	"runtime"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Entry is one proposal, in its place in the log. Every node sees the same.
type Entry struct {
	Index uint64    // unique and rising, with gaps
	Term  uint64    // of the leader that logged it
	Time  time.Time // by that leader's clock, so it can step back
	Seed  [32]byte  // drawn by that leader, and unknown to anyone before
	Data  []byte    // may be kept, but not changed
}

// StateMachine is the state that the nodes keep alike. It must be deterministic.
type StateMachine interface {
	// Load drops whatever the state machine holds in memory and reads it afresh. It is
	// called at the start, and after a snapshot has replaced the state.
	Load(r Reader) error
	// Apply is called once for each entry, in order. The result goes to the proposer.
	Apply(w Writer, e Entry) []byte
}

// Reader reads the state machine's keys. If the disk fails under it, it stops the
// node and panics, so that a failure never looks like an absent key.
type Reader interface {
	// Get returns a value that belongs to the caller.
	Get(key []byte) (value []byte, ok bool)
	// Scan yields the keys from from up to but excluding to, or to the end if to
	// is empty. Each key and value is valid for its step only.
	Scan(from, to []byte) iter.Seq2[[]byte, []byte]
}

// Writer changes the state machine's keys, which start with a printable ASCII byte.
// It copies its arguments and reads its own writes.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(from, to []byte)
}

// View runs f while no entry is being applied, so that the state machine's memory and
// its keys agree. f should be brief, and must not call View, Browse, Propose or
// Sync. View panics after Close, or if the disk fails: see [Config.OnFailedView].
func (r *Replica) View(f func(Reader)) {
	r.applying.RLock()
	defer r.applying.RUnlock()
	r.mustBeReadable()
	defer r.holds[viewing].end(time.Now())
	r.read(func() { f(r.reader) })
}

// Browse runs f on the keys as they are now, for as long as it takes. Entries
// are applied meanwhile, unseen by f. Close waits for f.
func (r *Replica) Browse(f func(Reader) error) error {
	image, err := r.image()
	if err != nil {
		return err
	}
	defer image.Close()
	return store.Catch(func() error { return f(image) })
}

func (r *Replica) image() (*store.Image, error) {
	r.applying.RLock()
	defer r.applying.RUnlock()
	if r.unreadable != nil {
		return nil, r.unreadable
	}
	return r.disk.State.Image()
}

// load needs r.applying to be held.
func (r *Replica) load() error {
	return store.Catch(func() error { return r.machine.Load(r.reader) })
}

// apply runs committed entries through the state machine. An entry without a seed is
// a barrier, which only moves the applied position.
func (r *Replica) apply(entries []*raft.Log) []any {
	r.announceCommit()
	results := make([]any, 0, len(entries))
	for len(entries) > 0 {
		count := 0
		for sizeBytes := 0; count < len(entries) && sizeBytes < partBytes; count++ {
			sizeBytes += len(entries[count].Data)
		}
		if results, entries = append(results, r.applyPart(entries[:count])...), entries[count:]; len(entries) > 0 {
			runtime.Gosched() // as in ViewInParts
		}
	}
	return results
}

// applyPart saves what some entries change, and the position of the last, all or nothing. After a crash, the log has the rest.
func (r *Replica) applyPart(entries []*raft.Log) []any {
	results, asked := make([]any, len(entries)), time.Now()
	r.applying.Lock()
	defer r.applying.Unlock()
	r.holds[allViews].end(asked)
	defer r.holds[applying].end(time.Now())
	if r.unreadable != nil || r.disk.Err() != nil {
		return results
	}
	last := entries[len(entries)-1]
	applied := store.Position{Term: last.Term, Index: last.Index}
	var sizeBytes int
	r.unreadable = r.disk.State.Update(applied, func(w *store.Writer) {
		for i, e := range entries {
			result := outcome{Position: store.Position{Term: e.Term, Index: e.Index}}
			if len(e.Extensions) > 0 {
				at := time.Unix(0, e.AppendedAt.UnixNano()).UTC() // the same on the leader as off the disk
				result.Result = r.machine.Apply(w, Entry{e.Index, e.Term, at, [32]byte(e.Extensions), e.Data})
			}
			results[i] = result
			sizeBytes += len(e.Data)
		}
	})
	if r.unreadable != nil {
		return make([]any, len(entries))
	}
	r.progress.raise()
	r.countTowardCompaction(len(entries), sizeBytes)
	return results
}

// awaitApplied returns once this node has applied the committed entry at p.
func (r *Replica) awaitApplied(ctx context.Context, p store.Position) error {
	for {
		progress := r.progress.next()
		if r.disk.State.Applied().Reaches(p) {
			return nil
		}
		if err := await(ctx, r, progress); err != nil {
			return err
		}
	}
}

// fsm is the state machine as Raft wants it.
type fsm struct{ *Replica }

func (f fsm) ApplyBatch(entries []*raft.Log) []any { return f.apply(entries) }
func (f fsm) Apply(entry *raft.Log) any            { return f.apply([]*raft.Log{entry})[0] }
func (fsm) Snapshot() (raft.FSMSnapshot, error)    { return nil, errOwnSnapshots }
func (fsm) Restore(io.ReadCloser) error            { return errOwnSnapshots }

var errOwnSnapshots = errors.New("snapshots are taken and installed outside Raft")
