package blob

import (
	"container/list"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/notify"
)

// The ledger shares the disk, and a node that cannot write it stops. So blobs leave a reserve. Uploads leave all
// of it. What comes from the nodes may take half, so that a blob which one node has taken fits on the others too.
//
// When there is no room, some is made. Two kinds of copy are asked about (keep.go) before the sweep: those that the
// bucket has, and loose uploads. An upload is loose until a node counts on it or the ledger names it. It has
// been promised to nobody, and whoever sent it sends it again if it is still needed.

const (
	maxReserveBytes = 512 << 20
	// A worker's upload is examined at once. If it is still loose after this long, it was for nothing.
	staleAfter = 10 * time.Minute
	// One answer names fewer blobs than this.
	blobsPerAnswer = 8
)

var (
	errNoRoom = fmt.Errorf("%w, but for the ledger's reserve: %w", ErrFull, syscall.ENOSPC)
	// errEvicted is no failure of the node's, or a party could excuse its own silence by sending junk.
	errEvicted = fmt.Errorf("%w, and this upload had to give way to others", ErrFull)
)

// An Origin says whose account an upload goes on. The zero Origin is the cluster's own.
type Origin struct {
	Party string
	// Submitter is true for one who uploads many blobs first, and names them all afterwards.
	Submitter bool
}

// A stake is a loose upload, whole or not.
type stake struct {
	Origin
	bytes  int64
	at     time.Time
	draft  *draft // until it is whole
	digest Digest // from then on
	place  *list.Element
}

// A holding is the stakes of one party, oldest first.
type holding struct {
	stakes list.List
	bytes  int64
}

type room struct {
	measure func() (free, total int64)
	writing atomic.Int64 // bytes that have been allowed, and may not be on the disk yet
	// dropCached, if set, removes a copy that the bucket has, and reports whether there was one.
	dropCached func() bool
	clearing   sync.Mutex

	mu       sync.Mutex
	holdings map[Origin]*holding
	loose    map[Digest]*stake
	held     map[Digest]int
}

func (r *room) init(dir string) {
	r.holdings, r.loose, r.held = map[Origin]*holding{}, map[Digest]*stake{}, map[Digest]int{}
	r.measure = func() (free, total int64) {
		usage, _ := vfs.Default.GetDiskUsage(dir) // a disk that cannot be measured gets no reserve
		return int64(usage.AvailBytes), int64(usage.TotalBytes)
	}
}

func (r *room) enough(from Origin) bool {
	free, total := r.measure()
	reserve := reserveOf(total)
	if from == (Origin{}) || from == temporary {
		reserve /= 2
	}
	return total <= 0 || free-r.writing.Load() >= reserve
}

// SpareBytes returns the room that the disk has above its reserve.
func (s *Store) SpareBytes() int64 {
	free, total := s.room.measure()
	if total <= 0 {
		return math.MaxInt64
	}
	return free - reserveOf(total)
}

func reserveOf(totalBytes int64) int64 { return min(totalBytes/4, maxReserveBytes) }

// makeRoom returns nil once the writes that are under way would leave the reserve.
func (s *Store) makeRoom(from Origin) error {
	r := &s.room
	if r.enough(from) {
		return nil
	}
	r.clearing.Lock()
	defer r.clearing.Unlock()
	for !r.enough(from) {
		if r.dropCached != nil && r.dropCached() {
			continue
		}
		victim, w, d := r.victim(from)
		switch {
		case victim == nil:
			return errNoRoom
		case w != nil:
			w.evict()
		default:
			// Its lease gives way, and nothing can name it before a node has taken one that does not.
			if _, err := s.remove(d, s.path(d), standing{leased: func() bool { return r.stakeOf(d) != victim }}); err != nil {
				r.end(victim) // the sweep tries again
			}
		}
	}
	return nil
}

// keepRoom makes room as the ledger grows, until ctx ends. That writes no blob, so nothing else would.
func (s *Store) keepRoom(ctx context.Context) {
	const soonest, latest, afterFailure, bytesPerMs = 250 * time.Millisecond, time.Minute, 10 * time.Second, 1 << 20
	for pause := soonest; notify.Sleep(ctx, pause); {
		free, _ := s.room.measure()
		pause = min(max(time.Duration(free/bytesPerMs)*time.Millisecond, soonest), latest) // it looks before the disk can be full
		if s.makeRoom(Origin{}) != nil {
			pause = afterFailure
		}
	}
}

// victim chooses a stale upload, or else the oldest of the party that holds most. A party never pushes out one that
// holds less. It pushes out its own only if it has more than an answer needs, and a submitter needs them all.
func (r *room) victim(from Origin) (_ *stake, _ *draft, _ Digest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var chosen *stake
	var most int64
	if own := r.holdings[from]; own != nil {
		if most = own.bytes; !from.Submitter && own.stakes.Len() > blobsPerAnswer {
			chosen = own.stakes.Front().Value.(*stake)
		}
	}
	for _, h := range r.holdings {
		oldest := h.stakes.Front().Value.(*stake)
		if !oldest.Submitter && time.Since(oldest.at) > staleAfter {
			chosen = oldest
			break
		}
		if h.bytes > most && from != temporary {
			chosen, most = oldest, h.bytes
		}
	}
	if chosen == nil {
		return nil, nil, Digest{}
	}
	return chosen, chosen.draft, chosen.digest
}

// begin gives a draft its stake, unless it is the cluster's own.
func (r *room) begin(w *draft, from Origin) {
	if w.from = from; from == (Origin{}) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.holdings[from] == nil {
		r.holdings[from] = new(holding)
	}
	w.stake = &stake{Origin: from, at: time.Now(), draft: w}
	w.stake.place = r.holdings[from].stakes.PushBack(w.stake)
}

// edit changes a stake, unless it is nil or has ended.
func (r *room) edit(k *stake, change func(*holding)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if k != nil && k.place != nil {
		change(r.holdings[k.Origin])
	}
}

func (r *room) grow(k *stake, bytes int64) {
	r.edit(k, func(h *holding) {
		k.bytes, h.bytes, k.at = k.bytes+bytes, h.bytes+bytes, time.Now()
		h.stakes.MoveToBack(k.place)
	})
}

// complete turns a draft's stake into that of the blob d.
func (r *room) complete(k *stake, d Digest) {
	r.end(r.stakeOf(d))
	r.edit(k, func(*holding) { k.draft, k.digest, r.loose[d] = nil, d, k })
}

func (r *room) end(k *stake) {
	r.edit(k, func(h *holding) {
		h.stakes.Remove(k.place)
		if k.place, h.bytes = nil, h.bytes-k.bytes; h.stakes.Len() == 0 {
			delete(r.holdings, k.Origin)
		}
		if k.draft == nil {
			delete(r.loose, k.digest)
		}
	})
}

func (r *room) stakeOf(d Digest) *stake {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.loose[d]
}

func (r *room) justArrived(d Digest) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.loose[d] != nil && time.Since(r.loose[d].at) < time.Minute
}

// IsLoose reports whether d has been uploaded, is still here, and has not been put to any use.
func (s *Store) IsLoose(d Digest) bool { return s.room.stakeOf(d) != nil }

// claim says that d is no longer loose.
func (s *Store) claim(d Digest) {
	if !s.IsLoose(d) {
		return // without waiting for the disk
	}
	s.names[d[0]].Lock()
	defer s.names[d[0]].Unlock()
	s.room.end(s.room.stakeOf(d))
}
