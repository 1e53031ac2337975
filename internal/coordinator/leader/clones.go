package leader

import (
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A late heartbeat can make an earlier life seem to come back once, but not this often.
const returnsOfAClone, cloneWarningEvery = 3, 10 * time.Minute

// clones notices two processes that have one worker's key, as when a disk image was made with its directory. They may
// attend different nodes, so only the leader can tell. They lose each other's runs, which costs their owner suspicion.
type clones struct {
	mu       sync.Mutex
	byWorker map[uint32]*lives
}

type lives struct {
	latest, before   uint64
	returns          int
	seenAt, warnedAt time.Time // as a clone
}

// hear returns the workers that the operator should be told of now.
func (c *clones) hear(heartbeats []*ledgerpb.Heartbeat, now time.Time) (workers []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byWorker == nil {
		c.byWorker = map[uint32]*lives{}
	}
	for _, beat := range heartbeats {
		switch w, life := c.byWorker[beat.Worker], beat.Capacity.GetLife(); {
		case beat.Gone:
		case w == nil:
			c.byWorker[beat.Worker] = &lives{latest: life}
		case life == w.latest:
		case life != w.before:
			w.latest, w.before, w.returns = life, w.latest, 0
		default:
			w.latest, w.before, w.returns = life, w.latest, w.returns+1
			if w.returns < returnsOfAClone {
				continue
			}
			if w.seenAt = now; now.Sub(w.warnedAt) > cloneWarningEvery {
				w.warnedAt, workers = now, append(workers, beat.Worker)
			}
		}
	}
	return workers
}

// recent returns the workers that have lately been seen to be clones.
func (c *clones) recent(now time.Time) (workers []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, w := range c.byWorker {
		if now.Sub(w.seenAt) < cloneWarningEvery {
			workers = append(workers, id)
		}
	}
	slices.Sort(workers)
	return workers
}

func (l *Leadership) warnOfClones(heartbeats []*ledgerpb.Heartbeat) {
	for _, w := range l.nameClones(l.clones.hear(heartbeats, time.Now())) {
		l.log.Warn("two machines work under the same key; their owner must remove the copy of the worker's directory from one", "owner", w.Owner, "worker", w.Name)
	}
}

func (l *Leadership) nameClones(ids []uint32) (named []*pb.ClonedWorker) {
	for _, id := range ids {
		l.ledger.View(func(record *ledger.Ledger, _ ledger.Reader) {
			if w := record.Worker(id); w != nil {
				named = append(named, &pb.ClonedWorker{Owner: w.Owner, Name: w.Name})
			}
		})
	}
	return named
}
