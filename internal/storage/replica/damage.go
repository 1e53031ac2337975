package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// A node that finds its disk damaged trusts none of it. It moves the directory aside
// and joins again as a node with an empty disk, which the vote gate makes safe. Nobody
// has decided that this is wise, so the node is careful in two more ways. It passes
// the gate only on a leader's word, which proves that the others hold every confirmed
// write without it. And it keeps the damaged directory until it has caught up.

// ErrBeyondRepair is why a node with a damaged disk will not start, if starting it
// again cannot help.
var ErrBeyondRepair = errors.New("the node cannot repair that by itself")

const (
	firstScrub = 10 * time.Minute // after a start
	scrubGap   = 6 * time.Hour
	// Slow enough to go unnoticed beside the log, and still 300 GB between two scrubs.
	scrubBytesPerSecond = 16 << 20
)

// openDisk opens a node's disk, or an empty one in place of a damaged one.
func openDisk(cfg Config, fs vfs.FS) (disk *store.Disk, rebuilding bool, err error) {
	_, err = fs.Stat(store.AsideDir(cfg.Dir))
	rebuilding = err == nil && len(cfg.Peers) > 1
	disk, err = store.Open(fs, cfg.Dir, cfg.Log, cfg.OnDamage)
	switch {
	case !errors.Is(err, store.ErrMarked):
		return disk, rebuilding, err
	case len(cfg.Peers) == 1:
		return nil, false, fmt.Errorf("%w; %w, since it has no other to copy from: restore a backup into an empty directory", err, ErrBeyondRepair)
	case rebuilding:
		return nil, false, fmt.Errorf("%w; %w, since it was already being rebuilt after earlier damage: replace the disk, and start on an empty one", err, ErrBeyondRepair)
	}
	cfg.Log.Error("the disk is damaged: rebuilding it from the other nodes", "error", err, "kept_meanwhile_in", store.AsideDir(cfg.Dir))
	if err := store.SetAside(fs, cfg.Dir); err != nil {
		return nil, false, fmt.Errorf("%s is damaged; %w, since it cannot be moved aside (%w): start on an empty directory", cfg.Dir, ErrBeyondRepair, err)
	}
	disk, err = store.Open(fs, cfg.Dir, cfg.Log, cfg.OnDamage)
	return disk, true, err
}

// awaitLeader is the gate's ruling on a node that is rebuilding, until a leader vouches for it.
func (r *Replica) awaitLeader() ruling {
	verdict := ruling{why: "this node's disk was damaged, and it can be rebuilt only once they have elected a leader"}
	for _, l := range r.links {
		verdict.waitingFor = append(verdict.waitingFor, l.node)
	}
	return verdict
}

func (r *Replica) finishRebuilding() {
	if !r.rebuilding {
		return
	}
	// The log holds what the state has yet to flush, so all that was applied is durable.
	if err := r.tuning.fs.RemoveAll(store.AsideDir(r.cfg.Dir)); err != nil {
		r.cfg.Log.Warn("cannot delete the damaged copy", "error", err)
	}
	r.cfg.Log.Warn("the damaged disk has been rebuilt; check this machine's hardware")
}

func (r *Replica) scrub(first time.Duration) {
	for wait := first; notify.Sleep(r.ctx, wait); wait = scrubGap {
		if err := r.disk.Scrub(r.ctx, scrubBytesPerSecond); err != nil && r.ctx.Err() == nil && r.disk.Err() == nil {
			r.cfg.Log.Warn("cannot check the disk for damage", "error", err)
		}
	}
}
