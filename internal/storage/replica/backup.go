package replica

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Backup writes the state, with every write confirmed before the call, while
// the node carries on. Any node can make one. It then runs also on the very keys
// that it wrote, for whatever they name that is kept elsewhere.
func (r *Replica) Backup(ctx context.Context, w io.Writer, also func(Reader) error) error {
	if err := r.Sync(ctx); err != nil {
		return err
	}
	image, err := r.image()
	if err != nil {
		return err
	}
	defer image.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	if err := image.Stream(ctx, w); err != nil {
		return err
	}
	return store.Catch(func() error { return also(image) })
}

// Restore turns a backup into the directory of one node, any one, of a new
// cluster of any size. The other nodes start empty: the gate lets only the
// restored node be elected, and it sends them the state. The cluster gets a new
// history, so no disk from before the restore can rejoin it.
//
// If from is a *bufio.Reader, Restore reads no further than the backup's end.
// Each of amend may change the state before any node runs on it.
func Restore(dir string, stateVersion int, from io.Reader, amend ...func(Writer)) error {
	return restore(vfs.Default, dir, stateVersion, from, amend...)
}

// Amend changes the state in a directory that [Restore] has made, and that no node has run on.
func Amend(dir string, change func(Writer)) error {
	return amend(dir, func(w *store.Writer, _ string) { change(w) })
}

// SetSource notes in such a directory what it was restored from.
func SetSource(dir string, source []byte) error {
	return amend(dir, func(w *store.Writer, history string) { w.AddRestore(history, source) })
}

// Sources returns what [SetSource] has noted at each restore that this ledger has been through, in any order.
func (r *Replica) Sources() (sources [][]byte, _ error) {
	image, err := r.image()
	if err != nil {
		return nil, err
	}
	defer image.Close()
	err = store.Catch(func() error { sources = image.Sources(); return nil })
	return sources, err
}

func amend(dir string, change func(w *store.Writer, history string)) error {
	disk, err := store.Open(vfs.Default, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return err
	}
	return errors.Join(disk.Guard(func() error {
		return errors.Join(disk.State.Update(disk.State.Applied(), func(w *store.Writer) { change(w, disk.Log.Identity().History) }), disk.State.Flush())
	}), disk.Close())
}

// Reserve keeps such a directory for the nodes of one cluster. See [Config].
func Reserve(dir, cluster string) error {
	disk, err := store.Open(vfs.Default, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return err
	}
	return errors.Join(disk.Guard(func() error {
		id := disk.Log.Identity()
		id.Cluster = cluster
		disk.Log.SetIdentity(id)
		return nil
	}), disk.Close())
}

// HasReplaced reports whether an [Amendment] of this ledger, or of one that it was restored from, has named a history.
func (r *Replica) HasReplaced(history string) (found bool, _ error) {
	image, err := r.image()
	if err != nil {
		return false, err
	}
	defer image.Close()
	err = store.Catch(func() error { found = image.HasRestore(history); return nil })
	return found, err
}

// A Memory is what one machine has kept off its disk.
type Memory struct {
	Reached map[string]uint64 // the last index that its notes have of each history
	Nodes   map[string]int    // the most nodes that it knows each history, or the present one, to have had
	Kept    []byte            // see [Config]
}

// Forgetting hears what an override has passed over. Its methods are called before the node takes part in the log.
type Forgetting interface {
	// Recall is given the [Config.Kept] of another machine, which may have lost its disk.
	Recall(kept []byte)
	// Forget says that a majority of whole machines are gone, so what only they had kept is nowhere. The
	// loss is named by the last term in the surviving logs. That must outlast a crash.
	Forget(term uint64) error
	// Forgotten returns that term until the state machine has made up for the loss, and otherwise 0. It may be called at any time.
	Forgotten() uint64
}

// AwaitKept returns once this node and enough others to make a majority have come to a [Config.KeptUpTo].
func (r *Replica) AwaitKept(ctx context.Context, upTo uint64) error {
	for !r.someReport(ctx, r.majority()-1, func(peer report) bool { return peer.KeptUpTo >= upTo }) {
		if !notify.Sleep(ctx, retryPause) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// An Amendment is what a restored ledger learns at its first start.
type Amendment struct {
	Change   func(Writer)
	Replaces []string // histories
}

// amendRestored runs at the gate. Only this node can be the first leader, so all others get the state as it leaves it.
// After a crash it runs again, until the log has been used.
func (r *Replica) amendRestored(reports map[int]report) error {
	if !reports[r.cfg.Node].Restored || r.cfg.AmendRestored == nil {
		return nil
	}
	var memories []Memory
	for _, report := range reports {
		memories = append(memories, report.Memory)
	}
	amendment, err := r.cfg.AmendRestored(r.ctx, r.disk.Log.Identity().Origin, memories)
	if err != nil {
		return err
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	r.unreadable = r.disk.State.Update(r.disk.State.Applied(), func(w *store.Writer) {
		amendment.Change(w)
		for _, history := range amendment.Replaces {
			if history != "" && !w.HasRestore(history) {
				w.AddRestore(history, nil)
			}
		}
	})
	if r.unreadable != nil {
		return r.unreadable
	}
	return cmp.Or(r.disk.State.Flush(), r.load())
}

// HistoryIn returns the history of a directory that no node is using.
func HistoryIn(dir string) (string, error) {
	disk, err := store.Open(vfs.Default, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return "", err
	}
	history := disk.Log.Identity().History
	return history, disk.Close()
}

func restore(fs vfs.FS, dir string, stateVersion int, from io.Reader, amend ...func(Writer)) error {
	if names, _ := fs.List(dir); len(names) > 0 {
		return fmt.Errorf("%s is not empty: restore into a new directory", dir)
	}
	disk, err := store.Open(fs, dir, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return err
	}
	buffered, ok := from.(*bufio.Reader)
	if !ok {
		buffered = bufio.NewReader(from)
	}
	err = disk.Guard(func() error {
		staged, err := disk.State.Stage(buffered)
		if err != nil {
			return err
		}
		defer staged.Discard()
		if err := staged.Install(); err != nil {
			return err
		}
		for _, change := range amend {
			if err := errors.Join(disk.State.Update(staged.Applied, func(w *store.Writer) { change(w) }), disk.State.Flush()); err != nil {
				return err
			}
		}
		history := restoredPrefix + rand.Text()[1:]
		if err := errors.Join(disk.State.Update(staged.Applied, func(w *store.Writer) { w.AddRestore(history, nil) }), disk.State.Flush()); err != nil {
			return err
		}
		// Until this is written, Open refuses the directory.
		disk.Log.SetIdentity(store.Identity{History: history, Origin: staged.Applied.Index}.Versioned(stateVersion))
		return nil
	})
	if err = errors.Join(err, disk.Close()); err != nil {
		// Left in place, it would pass for an empty disk and found an empty cluster.
		return errors.Join(err, fs.RemoveAll(dir))
	}
	return nil
}
