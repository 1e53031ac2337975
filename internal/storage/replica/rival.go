package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// A majority that was out of reach during a restore may come back, and then two histories confirm writes. So a node
// that asks another to follow or to vote, and finds a running node of another history, stops. It goes on only if its
// own history is shown to be the later. A needless stop loses nothing, and ends when the other node is switched off.
//
// Only the caller ever stops. So a rehearsal can stop the real cluster only from an address that the cluster dials.
//
// The times of their starts cannot order two histories: clocks are wrong, and old nodes restart. A history is later
// than those that it was restored from. If neither was restored from the other, it is later where it has taken the other's address.

// ErrRival is why a node stops when another history runs at the address of one of its peers.
var ErrRival = errors.New("it runs another ledger than this node, and both must not confirm writes")

// A successor is the history that tells a caller to stop.
type successor struct {
	History  string
	Descends bool // from the caller's
}

type rivals struct {
	since     atomic.Pointer[time.Time] // the first call that [Replica.supersedes] could not judge
	unordered atomic.Pointer[string]    // the history that has stopped this node, if that does not descend from its own
}

// descendsFrom reports whether this history began with a backup of another, or of one that descends from that.
// A founded history has no record, and is taken for the ancestor of all restored ones.
func (r *Replica) descendsFrom(history string) (found bool) {
	if !WasRestored(history) {
		return WasRestored(r.History())
	}
	image, err := r.image()
	if err != nil {
		return false // the node is stopping
	}
	defer image.Close()
	_ = store.Catch(func() error { found = image.HasRestore(history); return nil }) // likewise
	return found
}

// isRival reports whether a node of another history wants this one to follow it, or to vote for it.
func (r *Replica) isRival(q *request) bool {
	return (q.Append != nil || q.PreVote != nil || q.Vote != nil) && q.To == r.cfg.Node && 1 <= q.From && q.From <= len(r.cfg.Peers) &&
		q.History != r.History() && r.caughtUp.Load()
}

// supersedes reports whether a rival must stop, unless it descends from this history. Only the rival knows that.
func (r *Replica) supersedes(q *request) bool {
	switch {
	case r.descendsFrom(q.History):
		return true
	case WasRestored(q.History) && !WasRestored(r.History()):
		return false
	case q.Seats[r.cfg.Node-1].Start != 0: // the caller's history has had this node, and has lost its address
		return true
	case movedSince(q.Seats, r.seats()):
		return false
	}
	// The caller was restored without this node. That may have been since this history began, or before.
	taken, sure := r.addressTakenBy(q.History)
	if taken {
		return false // this side is stopped by its own calls to that address
	}
	r.rivals.since.CompareAndSwap(nil, new(time.Now())) // a node that has just come back may not reach everybody yet
	return sure || time.Since(*r.rivals.since.Load()) > r.tuning.rivalPatience
}

// yield stops this node, unless it descends from the history that has told it to. Nothing is
// stored, in case that is a rehearsal. For as long as that runs, the gate holds this node back.
func (r *Replica) yield(node int, to successor) error {
	if to.History != "" && r.descendsFrom(to.History) { // an earlier build names none
		return fmt.Errorf("node %d: %w: it is from before a restore", node, errRefused)
	}
	if !to.Descends {
		r.rivals.unordered.Store(&to.History)
	}
	err := fmt.Errorf("node %d has been restored from a backup, or founded anew: %w", node, ErrRival)
	r.fail(err)
	return err
}

// serveNodes answers the other nodes. With stale host names, each of two histories can find the other at an address that it
// had, and the first node to stop may be the only one that the other side reaches. So that node answers for a while longer.
func (r *Replica) serveNodes(listener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	context.AfterFunc(r.ctx, func() {
		if r.rivals.unordered.Load() != nil {
			r.tuning.linger()
		}
		cancel()
	})
	server := peer.Server[request, reply]{TLS: r.cfg.ServerTLS, Handle: r.handle, HungUp: r.hungUp}
	server.Serve(ctx, listener)
}

// answerStopped stops the other side too, and tells nobody anything else.
func (r *Replica) answerStopped(q *request, rival string) *reply {
	if r.isRival(q) && q.History == rival && q.Seats[r.cfg.Node-1].Start != 0 {
		return &reply{Superseded: true, By: successor{History: r.History()}}
	}
	return &reply{Refused: "this node has stopped"}
}

// addressTakenBy reports whether a history answers in the place of a node that this one has started, and whether all of those have answered.
func (r *Replica) addressTakenBy(history string) (taken, sure bool) {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout/2) // the caller is waiting
	defer cancel()
	reports, sure := r.poll(ctx), true
	for i, seat := range r.seats() {
		if report, answered := reports[i+1]; seat.Start != 0 {
			taken, sure = taken || report.History == history, sure && answered
		}
	}
	return taken, sure
}

// movedSince reports whether one history has the later configuration: it has moved a node since, and missed no move.
func movedSince(one, other store.Seats) (moved bool) {
	for i := range one {
		switch {
		case one[i].Start == 0 || other[i].Start == 0:
		case one[i].Move < other[i].Move:
			return false
		case one[i].Move > other[i].Move:
			moved = true
		}
	}
	return moved
}
