package replica

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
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
	// The faster nodes may be cut off from each other. If they elect nobody within
	// this many silences, the slow one serves for a stint before it tries them again.
	vacantSilences, stintSilences = 5, 30
)

var errSlowDisk = errors.New("this node's disk is much slower than the others'")

func (t tuning) look() time.Duration { return t.silence / looksPerSilence }

// watchDisk keeps r.slowDisk up to date. Slow looks run up a debt that fast ones
// pay off, so that neither one slow write nor one fast one tips the balance.
func (r *Replica) watchDisk() {
	const slowDebt, maxDebt = looksPerSilence, 2 * looksPerSilence
	var ledAt, neededUntil time.Time
	for debt := 0; notify.Sleep(r.ctx, notify.UntilBeat(r.tuning.look())); {
		if !r.slowDisk.Load() || !r.leaderless() {
			ledAt = time.Now()
		} else if time.Since(ledAt) > vacantSilences*r.tuning.silence {
			neededUntil = time.Now().Add(stintSilences * r.tuning.silence)
		}
		took, needed := r.disk.Log.WriteTime(), time.Now().Before(neededUntil)
		switch {
		case took < r.tuning.look():
			debt = max(debt-1, 0)
		case r.majorityWritesWithin(took / slowFactor):
			debt = min(debt+1, maxDebt)
			r.renewWriteTime() // or one slow write would count for as long as the log is idle
		default:
			debt, needed = max(debt-1, 0), true
		}
		slow := !needed && (debt >= slowDebt || debt > 0 && r.slowDisk.Load())
		if was := r.slowDisk.Swap(slow); slow && !was {
			r.stoodAside.raise()
			r.cfg.Log.Warn("standing aside", "reason", errSlowDisk, "write_time", took)
			r.hangUp()
		} else if was && !slow {
			r.cfg.Log.Info("no longer standing aside")
		}
	}
}

// majorityWritesWithin reports whether other nodes, enough to elect a leader
// among themselves, take no longer than limit over a write.
func (r *Replica) majorityWritesWithin(limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	return r.holdsForSome(ctx, r.majority(), func(ctx context.Context, l *link) bool {
		answer, err := l.writeTime.do(ctx)
		return err == nil && answer.WriteTime <= limit
	})
}

// tellWriteTime answers a node that finds its own disk slow. If that is the
// leader, nothing else may be trying this one. A disk that is slow too is spared.
func (r *Replica) tellWriteTime() time.Duration {
	took := r.disk.Log.WriteTime()
	if took < r.tuning.look() {
		r.renewWriteTime()
	}
	return took
}

func (r *Replica) renewWriteTime() {
	r.background.Go(func() { r.disk.Log.ProbeIfIdle(r.tuning.look()) })
}
