package replica

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// The state on disk is the snapshot, so none is ever written. The log is cut
// back behind the state, and a follower that needs what was cut gets an image
// of the leader's state as it is then.

const (
	// The log keeps one to two windows, or up to this many for a follower that is catching up.
	maxWindows = 16
	// A follower that has acknowledged nothing for this long is not catching up.
	catchUpTimeout = 10 * time.Second
)

// countTowardCompaction needs r.applying to be held.
func (r *Replica) countTowardCompaction(entries, sizeBytes int) {
	r.window.entries += entries
	r.window.bytes += sizeBytes
	if r.window.entries >= r.tuning.windowEntries || r.window.bytes >= r.tuning.windowBytes {
		r.window.entries, r.window.bytes = 0, 0
		r.windowFull.Notify()
	}
}

// compact flushes the state after each window, and only then cuts the log. A
// crash in between leaves more log than is needed, never less.
func (r *Replica) compact(flushedAtStart uint64) {
	flushed := []uint64{flushedAtStart}
	for await(r.ctx, r, r.windowFull) == nil {
		applied := r.disk.State.Applied().Index
		if r.disk.State.Flush() != nil {
			return
		}
		flushed = append(flushed, applied)
		needed := r.neededByFollowers()
		for len(flushed) > maxWindows || len(flushed) > 2 && flushed[1] <= needed {
			flushed = flushed[1:]
		}
		if flushed[0] <= needed || len(flushed) == maxWindows {
			r.disk.Log.DropBefore(flushed[0])
		}
	}
}

// neededByFollowers is the oldest entry that a live follower still depends on.
// Without it, a snapshot that takes longer than a window would be followed by another.
func (r *Replica) neededByFollowers() uint64 {
	needed := uint64(math.MaxUint64)
	for _, l := range r.links {
		if follower := l.progress(); follower.receiving || time.Since(follower.at) < catchUpTimeout {
			needed = min(needed, follower.match.Index)
		}
	}
	return needed
}

// snapshots tells Raft where the state stands and who the members are. Raft
// asks when it starts, and when a follower needs a snapshot.
type snapshots struct{ replica *Replica }

func (s snapshots) List() ([]*raft.SnapshotMeta, error) {
	return []*raft.SnapshotMeta{s.describe(s.replica.disk.State.Applied())}, nil
}

func (s snapshots) Open(string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	image, err := s.replica.image()
	if err != nil {
		return nil, nil, err
	}
	return s.describe(image.Applied), outgoing{image}, nil
}

func (snapshots) Create(raft.SnapshotVersion, uint64, uint64, raft.Configuration, uint64, raft.Transport) (raft.SnapshotSink, error) {
	return nil, errOwnSnapshots
}

func (s snapshots) describe(applied store.Position) *raft.SnapshotMeta {
	meta := &raft.SnapshotMeta{Version: raft.SnapshotVersionMax, ID: "state", Term: applied.Term, Index: applied.Index, ConfigurationIndex: 1}
	for i := range s.replica.cfg.Peers {
		id := raftID(i + 1)
		meta.Configuration.Servers = append(meta.Configuration.Servers, raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	return meta
}

// outgoing carries an image through Raft, unread, from Open to InstallSnapshot.
type outgoing struct{ *store.Image }

func (outgoing) Read([]byte) (int, error) { return 0, errOwnSnapshots }

func (t transport) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, q *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, data io.Reader) error {
	l, image := t.replica.link(nodeOf(id)), data.(outgoing)
	t.replica.cfg.Log.Info("sending a snapshot", "to", l.node, "applied", image.Applied.Index)
	l.mu.Lock()
	l.follower = followerProgress{match: image.Applied, receiving: true}
	l.mu.Unlock()
	ctx := t.engine.ctx
	answer, err := l.call(ctx, &request{Snapshot: q}, func(w io.Writer) error { return image.Stream(ctx, w) })
	if err == nil {
		*response = *answer.Snapshot
		l.noteMatch(q.Term, image.Applied, image.Applied.Index)
		return nil
	}
	l.mu.Lock()
	l.follower = followerProgress{}
	l.mu.Unlock()
	// As in persist: one failure is all that Raft's backoff should see.
	for notify.Sleep(ctx, redialPause) && t.engine.leads(q.Term) {
		if answer, err := l.report.do(ctx); err == nil && answer.Report.Voting {
			break
		}
	}
	return err
}

// receiveSnapshot installs a leader's image. Raft is stopped for that, and
// starts afresh on a log that fits the new state. Its own way of installing
// remembers an overruled tail, and asks for snapshots without end (hashicorp/raft#697).
func (r *Replica) receiveSnapshot(term uint64, body io.ReadCloser) (*raft.InstallSnapshotResponse, error) {
	r.installing.Lock()
	defer r.installing.Unlock()
	arriving, arrived := context.WithCancel(r.ctx)
	go r.closeIfDeposed(arriving, term, body)
	staged, err := r.disk.State.Stage(body)
	arrived()
	if err != nil {
		return nil, err
	}
	defer staged.Discard()
	if term < r.disk.Log.Term() {
		return &raft.InstallSnapshotResponse{Term: r.disk.Log.Term()}, nil
	}
	r.stopRaft()
	r.disk.Log.RaiseTerm(term)
	if err := r.install(staged); err != nil {
		r.fail(err)
		return nil, err
	}
	r.startRaft()
	return &raft.InstallSnapshotResponse{Term: r.disk.Log.Term(), Success: true}, context.Cause(r.ctx)
}

// closeIfDeposed keeps a leader that froze in mid-stream from holding up the
// snapshot of its successor.
func (r *Replica) closeIfDeposed(ctx context.Context, term uint64, stream io.Closer) {
	for leadership := r.leadership.Load(); leadership.term <= term; leadership = r.leadership.Load() {
		if await(ctx, r, leadership.ctx.Done()) != nil || r.Err() != nil {
			return
		}
	}
	if ctx.Err() == nil {
		stream.Close()
	}
}

func (r *Replica) install(staged *store.Staged) error {
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.unreadable != nil || r.disk.State.Applied().Reaches(staged.Applied) {
		return r.unreadable
	}
	if r.unreadable = staged.Install(); r.unreadable != nil {
		return r.unreadable
	}
	if err := r.load(); err != nil {
		r.unreadable = fmt.Errorf("load the leader's snapshot: %w", err)
		return r.unreadable
	}
	r.progress.raise()
	r.cfg.Log.Info("installed a snapshot", "applied", staged.Applied.Index)
	return nil
}
