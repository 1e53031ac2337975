package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

const (
	callTimeout = 2 * time.Second // for a call that carries little
	retryPause  = 10 * time.Millisecond
)

// request is what one node asks of another. One field after the first group is set.
type request struct {
	From, To int
	Nodes    int // in the caller's configuration
	History  string
	Seats    store.Seats
	Address  string // the caller's own,
	Moves    Moves  // and these, as its configuration has them
	// When the caller made this request, and the latest such time that it has had from
	// the other node. Each is compared only with the clock that it came from.
	Sent, Heard time.Duration
	Milestone   string // only for a node of another history
	Urgent      bool   // a proposal that does not wait for the commit gap

	Report    bool
	WriteTime bool
	Barrier   bool
	ReadIndex bool
	Propose   [][]byte
	Append    *raft.AppendEntriesRequest
	PreVote   *raft.RequestPreVoteRequest
	Vote      *raft.RequestVoteRequest
	Snapshot  *raft.InstallSnapshotRequest // followed by an image of the state
}

type reply struct {
	Refused string      // why nothing was done
	Failed  string      // why the outcome is unknown
	Seats   store.Seats // zero from a node of another history or size
	// Rival is set by a node of another history, which sends its milestone.
	Rival     bool
	Milestone string

	Report    report
	WriteTime time.Duration
	Position  store.Position
	Outcomes  []outcome
	Append    *raft.AppendEntriesResponse
	PreVote   *raft.RequestPreVoteResponse
	Vote      *raft.RequestVoteResponse
	Snapshot  *raft.InstallSnapshotResponse
}

// errRefused marks a request that certainly had no effect, and can be made again.
var errRefused = errors.New("refused")

var errNotLeader = fmt.Errorf("%w: this node does not lead", errRefused)

// report is what a node says of itself. It answers even from behind the gate.
type report struct {
	// OtherSize is all that a node tells one that counts another number of peers.
	OtherSize bool

	History   string // empty for an empty disk
	Used      bool   // its log has grown since the cluster was founded or restored
	Restored  bool   // from a backup, and not used since
	Term      uint64
	Last      store.Position
	WrittenBy int // the size of the cluster that wrote Last

	Refill    store.Position // see [store.Identity]; zero once the log has reached it
	Committed store.Position // as far as it knows; its own log may not reach that

	Noted               note     // off the disk
	AlsoNoted           []note   // of other histories
	WaivedTerm          uint64   // the log goes on above it, so that no waiver names what comes later
	Founded             bool     // see [Config]
	HasBucket           bool     // likewise
	KeptUpTo            uint64   // likewise
	Sealed, BeganUnused bool     // see [Replica.FewMayBeImages]
	Memory              Memory   // only until its log is used
	Forgotten           uint64   // see [Forgetting]
	Recalled            [][]byte // likewise, until it serves

	Voting     bool // it is past the gate, and Raft is running
	Leading    bool
	Standing   bool // for election
	Leaderless bool
	SlowDisk   bool
	Serving    bool // see [Watch]
}

func (r *Replica) report() report {
	// Voting is read first, so that it vouches for the term.
	e := r.engine.Load()
	own := report{Voting: e != nil, Leaderless: r.leaderless(), SlowDisk: r.slowDisk.Load()}
	id := r.disk.Log.Identity()
	own.Committed = id.Committed.Max(r.disk.State.Applied())
	own.History, own.Last, own.Term = id.History, r.disk.Log.Last(), r.disk.Log.Term()
	if !own.Last.Reaches(id.Refill) {
		own.Refill = id.Refill
	}
	own.setNotes(r.noted(), len(r.cfg.Peers))
	if len(r.cfg.Override) >= r.majority() {
		own.WaivedTerm = max(own.WaivedTerm, r.cfg.SeenOverrides*overrideTerms)
	}
	own.Founded, own.HasBucket, own.Sealed, own.BeganUnused = r.cfg.Founded, r.cfg.HasBucket, r.cfg.Sealed, r.noting.beganUnused
	own.Serving = r.cfg.Watch != nil && r.cfg.Watch.Serving()
	if r.cfg.Forgetting != nil {
		own.Forgotten = r.cfg.Forgetting.Forgotten()
	}
	if kept := r.noting.recalled.Load(); kept != nil && !own.Serving {
		own.Recalled = slices.Clip(*kept)
	}
	own.WrittenBy = writtenBy(id, own.Last)
	own.Used = own.Last.Index > id.Origin
	own.Restored = id.Origin > 0 && !own.Used
	if !own.Used {
		own.Memory = r.noting.memory
		own.Memory.Kept = r.cfg.Kept
	}
	if r.cfg.KeptUpTo != nil {
		own.KeptUpTo = r.cfg.KeptUpTo()
	}
	if e != nil {
		state := e.State()
		own.Leading, own.Standing = state == raft.Leader, state == raft.Candidate
	}
	return own
}

// link is this node's connection to another.
type link struct {
	replica *Replica
	node    int
	client  *peer.Client[request, reply]

	// Shared, so that a node that hangs ties up one call, not one per caller.
	report, writeTime shared[*reply]

	heard atomic.Int64 // by the other node's clock
	rival atomic.Bool  // its last answer was of another history

	mu       sync.Mutex
	follower followerProgress
	behind   notify.Notifier // the follower may not know of the latest commit
}

func (r *Replica) connect() {
	for i, address := range r.cfg.Peers {
		if i+1 == r.cfg.Node {
			continue
		}
		l := &link{replica: r, node: i + 1, client: peer.NewClient[request, reply](address, r.cfg.ClientTLS, r.tuning.dial), behind: notify.New()}
		l.report.run = func() (*reply, error) { return l.callWithin(r.ctx, callTimeout, &request{Report: true}) }
		l.writeTime.run = func() (*reply, error) { return l.callWithin(r.ctx, callTimeout, &request{WriteTime: true}) }
		r.links = append(r.links, l)
	}
}

// link returns the link to node, which is not this one.
func (r *Replica) link(node int) *link {
	if node > r.cfg.Node {
		node--
	}
	return r.links[node-1]
}

// hangUp closes this node's spare connections. If it leads, the others take it for gone.
func (r *Replica) hangUp() {
	for _, l := range r.links {
		l.client.CloseIdle()
	}
}

func (l *link) call(ctx context.Context, q *request, body func(io.Writer) error) (*reply, error) {
	q.From, q.To, q.Nodes = l.replica.cfg.Node, l.node, len(l.replica.cfg.Peers)
	q.Address, q.Moves = l.replica.cfg.Peers[q.From-1], l.replica.cfg.Moves
	if q.History == "" {
		q.History = l.replica.disk.Log.Identity().History
	}
	q.Seats, q.Sent, q.Heard = l.replica.seats(), l.replica.now(), time.Duration(l.heard.Load())
	watch := l.replica.cfg.Watch
	if watch != nil && l.rival.Load() {
		q.Milestone = l.replica.milestoneUnlessStopped()
	}
	answer, err := l.client.Call(ctx, q, body)
	if err == nil {
		if l.rival.Store(answer.Rival); watch != nil && answer.Rival {
			l.replica.meetUnlessStopped(answer.Milestone)
		}
		l.replica.learnSeats(answer.Seats)
	}
	switch {
	case errors.Is(err, peer.ErrNotSent):
		return nil, fmt.Errorf("node %d: %w: %w", l.node, errRefused, err)
	case err != nil:
		return nil, fmt.Errorf("node %d: %w", l.node, err)
	case answer.Refused != "":
		return nil, fmt.Errorf("node %d: %w: %s", l.node, errRefused, answer.Refused)
	case answer.Failed != "":
		return nil, fmt.Errorf("node %d: %s", l.node, answer.Failed)
	case answer.Seats == store.Seats{}: // it is of another cluster or size, and only its report counts
	// The other node has judged the claims that were sent, but this one may have learnt of a move since.
	case l.replica.checkSeat() != nil || q.Seats[l.node-1] != l.replica.seats()[l.node-1] && l.replica.replaced(l.node, answer.Seats):
		return nil, fmt.Errorf("node %d: %w", l.node, errMoved)
	}
	return answer, nil
}

func (l *link) callWithin(ctx context.Context, timeout time.Duration, q *request) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.call(ctx, q, nil)
}

// poll returns fresh reports by node, from this one and all that answer in time.
func (r *Replica) poll(ctx context.Context) map[int]report {
	reports := map[int]report{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, l := range r.links {
		calls.Go(func() {
			answer, err := l.report.do(ctx)
			if err != nil {
				r.cfg.Log.Debug("no report", "error", err)
				return
			}
			mu.Lock()
			defer mu.Unlock()
			reports[l.node] = answer.Report
		})
	}
	calls.Wait()
	reports[r.cfg.Node] = r.report()
	return reports
}

// holdsForSome asks all other nodes at once, and returns as soon as it is known
// whether holds is true of as many as needed. It ends the calls that are left.
func (r *Replica) holdsForSome(ctx context.Context, needed int, holds func(context.Context, *link) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan bool, len(r.links))
	for _, l := range r.links {
		go func() { answers <- holds(ctx, l) }()
	}
	for pending := len(r.links); 0 < needed && needed <= pending; pending-- {
		if <-answers {
			needed--
		}
	}
	return needed == 0
}
