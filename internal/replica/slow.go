package replica

import (
	"context"
	"errors"
	"time"
)

// Raft waits for the leader's disk before every write, and a follower can serve
// no faster than its own disk. So a node whose disk is slow, or hangs, stands
// aside: it does not lead, and it tells its callers to go elsewhere. It still
// votes and takes the log. Slow means beside a majority that could do without
// it, so when all disks are slow nothing changes.
//
// A leader stands aside by falling silent and hanging up, as a dead one would.
// So this decides only when there is an election, and never who may win it.

const (
	// The disk is looked at this often in each tuning.silence. A write that takes
	// less than the time between two looks is never slow.
	looksPerSilence = 10
	// The majority must be this many times faster.
	slowFactor = 4
)

var errSlowDisk = errors.New("this node's disk is much slower than the others'")

// watchDisk keeps r.slowDisk up to date. Slow looks run up a debt that fast ones
// pay off, so that neither one slow write nor one fast one tips the balance.
func (r *Replica) watchDisk() {
	const slowDebt, maxDebt = looksPerSilence, 2 * looksPerSilence
	gap := r.tuning.silence / looksPerSilence
	for debt := 0; pause(r.ctx, gap); {
		if took, _ := r.disk.Log.WriteTime(); took < gap {
			debt = max(debt-1, 0)
		} else if !r.majorityWritesWithin(r.writeTime() / slowFactor) {
			debt = 0
		} else {
			debt = min(debt+1, maxDebt)
		}
		slow := debt >= slowDebt || debt > 0 && r.slowDisk.Load()
		if was := r.slowDisk.Swap(slow); slow && !was {
			r.cfg.Log.Warn("standing aside", "reason", errSlowDisk, "write_time", r.writeTime())
		} else if was && !slow {
			r.cfg.Log.Info("no longer standing aside")
		}
		if slow && r.reign.Load().leader == r.cfg.Node {
			r.hangUp() // each time, since an append that was on its way undoes it
		}
	}
}

// majorityWritesWithin reports whether other nodes, enough to elect a leader
// among themselves, take no longer than limit over a write.
func (r *Replica) majorityWritesWithin(limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(r.ctx, r.tuning.silence)
	defer cancel()
	return r.holdsForSome(ctx, r.majority(), func(ctx context.Context, l *link) bool {
		answer, err := l.writeTime.do(ctx)
		return err == nil && answer.WriteTime <= limit
	})
}

// writeTime is how long a write takes here. An old figure is renewed for the next
// caller: while the leader's disk hangs, nothing else would try the others'.
func (r *Replica) writeTime() time.Duration {
	took, idle := r.disk.Log.WriteTime()
	if idle > r.tuning.silence/4 {
		r.background.Go(r.disk.Log.Probe)
	}
	return took
}
