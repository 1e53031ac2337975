package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Raft knows nodes by number, so after a move, or once a host name leads to a new machine, two
// machines can both be node 3, and each could be in a majority. So each start makes a claim to its
// seat, which is later than all before it. Every request and reply carries the latest claims that its
// sender knows, and a node stores them before it acts. It then ignores a machine with an earlier claim.
//
// The new machine passes the gate on the reports of all the others, or on a barrier that a
// majority of them have logged. Either way they have its claim, and the old machine is in no
// majority from then on. Whatever it helped to commit before is below the new machine's floor.

// ErrUnseated is why a node stops when the same node has been started on another machine.
// If it were started again, it would stop that one.
var ErrUnseated = errors.New("the same node has been started on another machine")

var errMoved = errors.New("one of the two nodes has moved to another machine")

// A seat is this start's claim.
type seat struct {
	sync.Mutex
	claim store.Claim
	taken bool // it has passed the gate with this claim

	heardOfMove atomic.Bool // another node has a later configuration
}

// claimAfter makes a claim that is later than a known one, and that no other machine makes. The
// clock only saves a round in which the others would refuse it.
func (r *Replica) claimAfter(known store.Claim) store.Claim {
	return store.Claim{Move: r.cfg.Moves[r.cfg.Node-1], Start: max(known.Start, time.Now().UnixNano()) + 1 + rand.Int64N(1<<20)}
}

func (r *Replica) claim() store.Claim {
	r.seat.Lock()
	defer r.seat.Unlock()
	return r.seat.claim
}

// claimSeat stores this node's move, and makes this start's first claim. The moves of the others that the
// configuration lists are no claims: the operator may have taken one back before any machine started there.
func (r *Replica) claimSeat() error {
	var seats store.Seats
	seats[r.cfg.Node-1].Move = r.cfg.Moves[r.cfg.Node-1]
	r.disk.Log.RaiseSeats(seats)
	r.seat.claim = r.claimAfter(r.disk.Log.Seats()[r.cfg.Node-1])
	return r.checkSeat()
}

// takeSeat makes a claim final, unless the node has had to make another since.
func (r *Replica) takeSeat(claim store.Claim) bool {
	r.seat.Lock()
	defer r.seat.Unlock()
	r.seat.taken = r.seat.claim == claim
	return r.seat.taken
}

// seats returns the claims to send. This node's is always its own.
func (r *Replica) seats() store.Seats {
	seats := r.disk.Log.Seats()
	seats[r.cfg.Node-1] = r.claim()
	return seats
}

// Outdated reports whether a node is known to have moved since this one's configuration was written.
func (r *Replica) Outdated() bool {
	for i, seat := range r.disk.Log.Seats() {
		if seat.Move > r.cfg.Moves[i] {
			return true
		}
	}
	return r.seat.heardOfMove.Load()
}

// heedMoves compares the caller's configuration with this node's. A caller at an address that its node has since left loses its
// seat, even if the new machine has not started: this node could not call it back, and must not follow it.
func (r *Replica) heedMoves(q *request) {
	for i, move := range q.Moves {
		if move > r.cfg.Moves[i] {
			r.seat.heardOfMove.Store(true)
		}
	}
	if from := q.From - 1; q.Seats[from].Move < r.cfg.Moves[from] && q.Address != r.cfg.Peers[from] {
		var seats store.Seats
		seats[from].Move = r.cfg.Moves[from]
		r.disk.Log.RaiseSeats(seats)
	}
}

// learnSeats stores what another node knows, and stops this one if it has been replaced.
func (r *Replica) learnSeats(told store.Seats) {
	r.disk.Log.RaiseSeats(told)
	if err := r.checkSeat(); err != nil {
		r.fail(err)
	}
}

// checkSeat fails if another machine has this node's seat. Behind the gate the
// node has promised nothing yet, so there it makes a later claim instead.
func (r *Replica) checkSeat() error {
	r.seat.Lock()
	defer r.seat.Unlock()
	switch known := r.disk.Log.Seats()[r.cfg.Node-1]; {
	case !r.seat.claim.Before(known):
	case r.seat.claim.Move < known.Move:
		return fmt.Errorf("node %d has moved to another address since this configuration was written: "+
			"leave this machine off, or give it the latest configuration if it is the new one", r.cfg.Node)
	case r.seat.taken:
		return ErrUnseated
	default:
		r.seat.claim = r.claimAfter(known)
	}
	return nil
}

// replaced reports whether a message comes from a process that is no longer that node.
func (r *Replica) replaced(node int, told store.Seats) bool {
	return told[node-1].Before(r.disk.Log.Seats()[node-1])
}

// answerUnlessReplaced answers only if both machines hold their seats.
func (r *Replica) answerUnlessReplaced(q *request, answer func() (reply, error)) (reply, error) {
	own := r.disk.Log.Identity().History
	if q.To != r.cfg.Node || q.From < 1 || q.From > len(r.cfg.Peers) || q.Nodes != len(r.cfg.Peers) || own != "" && q.History != "" && q.History != own {
		return answer() // it is of another history or size, and unseats nobody
	}
	r.heedMoves(q)
	r.learnSeats(q.Seats)
	stale := func() bool { return r.replaced(q.From, q.Seats) || r.checkSeat() != nil }
	if stale() {
		return reply{Seats: r.seats()}, fmt.Errorf("%w: %w", errRefused, errMoved)
	}
	a, err := answer()
	// If the new machine has had a report meanwhile, that may lack what was just done.
	if stale() {
		a, err = reply{}, errMoved
	}
	a.Seats = r.seats()
	return a, err
}
