package replica

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/notify"
)

// leadership is a stretch of time with one leader, or with none, as this node sees it.
type leadership struct {
	leader int
	term   uint64
	ctx    context.Context // ends with the leadership, and with it all calls to its leader
	end    context.CancelCauseFunc
}

var errLeaderChanged = errors.New("the leader changed")

func (r *Replica) beginLeadership(leader int, term uint64) *leadership {
	next := &leadership{leader: leader, term: term}
	next.ctx, next.end = context.WithCancelCause(r.ctx)
	if previous := r.leadership.Swap(next); previous != nil {
		previous.end(errLeaderChanged)
	}
	return next
}

// WhileLeads returns a context that ends with ctx, or once this node no longer
// takes that one for the leader. A call to a leader that has fallen silent then
// does not outlast the election of the next.
func (r *Replica) WhileLeads(ctx context.Context, node int) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	leadership := r.leadership.Load()
	if leadership.leader != node {
		cancel()
	}
	stop := context.AfterFunc(leadership.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (r *Replica) followLeaders() {
	for await(r.ctx, r, r.observed) == nil {
		leader, term := 0, r.disk.Log.Term()
		if e := r.engine.Load(); e != nil {
			_, id := e.LeaderWithID()
			if e.CurrentTerm() != term {
				// The term is just changing, and the leader may belong to either.
				notify.Sleep(r.ctx, time.Millisecond)
				r.observed.Notify()
				continue
			}
			leader = nodeOf(id)
		}
		if current := r.leadership.Load(); current.leader == leader && current.term == term {
			continue
		}
		leadership := r.beginLeadership(leader, term)
		if leader == 0 {
			r.bereaved.Notify()
			continue
		}
		r.cfg.Log.Info("new leader", "leader", leader, "term", term)
		if leader == r.cfg.Node {
			// Once this is applied, so is everything from earlier terms. It fails
			// only if the leadership ends.
			r.background.Go(func() { _, _ = r.barrier(leadership.ctx) })
		}
	}
}

// hungUp notes that a connection has ended. The kernel closes those of a dead
// process at once, long before any timeout could tell.
func (r *Replica) hungUp(last *request) {
	if last.From == r.leadership.Load().leader {
		r.contact.hungUp.Store(true)
		r.bereaved.Notify()
	}
}

// leaderIsSilent reports whether another node leads, and has let its lease run out.
func (r *Replica) leaderIsSilent() bool {
	leader, at := r.leadership.Load().leader, r.contact.at.Load()
	return leader != 0 && leader != r.cfg.Node && at != nil && time.Since(*at) >= r.tuning.silence
}

func (r *Replica) leaderless() bool {
	leader := r.leadership.Load().leader
	return leader == 0 || leader != r.cfg.Node && r.contact.hungUp.Load() || r.leaderIsSilent()
}

// replaceDeadLeaders calls an election without waiting for Raft's timeout when
// a majority has lost its leader. It decides only when an election is held:
// who may win is still up to Raft and the gate.
func (r *Replica) replaceDeadLeaders() {
	for r.ctx.Err() == nil {
		for since := time.Now(); r.leaderless(); {
			term := r.disk.Log.Term()
			// This is a silent leader's last chance. It grows in case all are slow to answer.
			ctx, cancel := context.WithTimeout(r.ctx, r.tuning.silence/5+time.Since(since)/4)
			reports := r.poll(ctx)
			cancel()
			if e := r.engine.Load(); e != nil && r.shouldStand(reports) && r.leaderless() && r.disk.Log.Term() == term {
				_, _ = e.deliver(&raft.TimeoutNowRequest{RPCHeader: r.raftHeader()})
			}
			if !notify.Sleep(r.ctx, min(retryPause+time.Since(since)/10, r.tuning.silence)) {
				return
			}
		}
		r.bereaved.Wait(r.ctx, r.untilLeaseMayEnd())
	}
}

// untilLeaseMayEnd returns how long this node can go without checking for a silent leader.
func (r *Replica) untilLeaseMayEnd() time.Duration {
	if at := r.contact.at.Load(); at != nil && time.Since(*at) < r.tuning.silence {
		return r.tuning.silence - time.Since(*at)
	}
	return notify.UntilBeat(r.tuning.look())
}

// shouldStand picks one candidate, so that the vote is not split: the node with
// the most recent log, and of those the one with the lowest number. If
// that node cannot stand, Raft's timeouts find another. A node with a slow disk
// is left out of it, even if it still leads.
func (r *Replica) shouldStand(reports map[int]report) bool {
	own, supporters := reports[r.cfg.Node], 0
	for node, other := range reports {
		if other.SlowDisk || other.History != own.History && other.History != "" {
			continue
		}
		order := other.Last.Compare(own.Last)
		if other.Leading || other.Term > own.Term || order > 0 || order == 0 && (other.Standing || node < r.cfg.Node) {
			return false
		}
		if other.Voting && other.Leaderless {
			supporters++
		}
	}
	return !own.SlowDisk && supporters >= r.majority() && r.floor.Load().admitsPreVote(own.Last)
}
