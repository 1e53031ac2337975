// Package fleet is the part of a node that talks to workers, none of which it trusts.
//
// A worker enrols (enrol.go), and then keeps one stream open to one node, which is called attending it (attend.go).
// Package nodeside decides what to say, and this package carries the messages. A worker's reports go to the log
// through the outbox, its answers go to the referee first, and its signs of life go to the leader as heartbeats.
// Its orders are read from the ledger whenever an entry may have changed them. limits.go and blobs.go bound what it
// can cost, read and write, and heldup.go keeps it from timing out when the cluster itself is at fault.
// pace.go and busy.go keep an overload from feeding itself.
//
// The node's own pool for trusted replays is one more worker (replay.go).
package fleet

import (
	"context"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/machine"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger is what workers' orders are read from, and where their news goes.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	ViewInParts(func(_ *ledger.Ledger, _ ledger.Reader, pause func()))
	Propose(context.Context, ...*ledgerpb.Command) error
	CommitGap() time.Duration
	CatchUp(context.Context) error
	Status() replica.Status
	Ready() bool
}

// A Referee judges answers, and has the admission tests.
type Referee interface {
	Judge(ctx context.Context, answer nodeside.Answer, from identity.Peer, party string) (*pb.Finding, error)
	Secure(context.Context, *pb.Content) error
	Tests() []nodeside.Test
}

// A Timekeeper counts where workers' time goes.
type Timekeeper interface {
	Hear(_ *ledger.Ledger, _ *timeline.Stream, _ *pb.Report, warned bool)
	Leave(*timeline.Stream)
	Slots() *pb.SlotCount
}

// A Fleet is the workers as one node serves them.
type Fleet struct {
	// Milestone, if set, returns the node's latest, for workers to keep.
	Milestone func() string
	// WantsHint, if set, says whether the nodes have room for a hint of this size.
	WantsHint func(bytes int64) bool
	// AwaitsRevocations, if set, says that the ledger may lack some, so that no worker may attend yet.
	AwaitsRevocations func() bool

	cfg     *config.Config
	ledger  Ledger
	referee Referee
	times   Timekeeper
	outages *outage.Tracker
	log     *slog.Logger

	attendees   attendance
	lanes       [lanes]lane
	outbox      *outbox
	heartbeats  *heartbeats
	outOfTime   atomic.Value // the leader's latest list
	offers      atomic.Value // likewise
	milestone   atomic.Pointer[datedMilestone]
	waves       nodeside.Waves
	newBatch    notify.Notifier
	cores       int
	handshakes  *limit.Pacer
	maxFiles    int
	warnOfFiles rate.Sometimes

	// What workers have in hand: see limits.go.
	streams  limit.Quota[uint32]
	releases limit.Turns[string]
	accounts limit.Accounts[uint32, account]
}

// New returns a fleet that no worker has dialled yet.
func New(cfg *config.Config, l Ledger, referee Referee, times Timekeeper, outages *outage.Tracker, log *slog.Logger) *Fleet {
	cores := runtime.GOMAXPROCS(0)
	return &Fleet{
		cfg: cfg, ledger: l, referee: referee, times: times, outages: outages, log: log, outbox: newOutbox(), heartbeats: newHeartbeats(), newBatch: notify.New(),
		cores: cores, handshakes: limit.NewPacer(handshakesPerCore * cores), maxFiles: machine.MaxFiles(), warnOfFiles: rate.Sometimes{Interval: time.Minute},
	}
}

// Size counts the workers that are connected to this node, without its own pool.
func (f *Fleet) Size() int { return f.attendees.size() }

// Slots says what their slots, and those of its pool, have been doing of late.
func (f *Fleet) Slots() *pb.SlotCount { return f.times.Slots() }

// Wake has some workers' orders read again.
func (f *Fleet) Wake(workers []uint32) { f.attendees.wake(workers) }

// WakeAll has every worker's orders read again.
func (f *Fleet) WakeAll() { f.attendees.each((*attendee).wake) }

type datedMilestone struct {
	text string
	at   time.Time
}

// recentMilestone may be a pace old, unless it must be fresh. To read the latest for each of a large fleet's orders
// would take a tenth of what they cost, and all would wait in one line for it.
func (f *Fleet) recentMilestone(fresh bool) string {
	recent := f.milestone.Load()
	if fresh || recent == nil || time.Since(recent.at) >= f.Pace() {
		recent = &datedMilestone{at: time.Now(), text: f.Milestone()}
		f.milestone.Store(recent)
	}
	return recent.text
}

// witnesses is enough that some outlast the nodes, and few enough that a user's command costs a large fleet nothing.
const witnesses = 16

// CallWitnesses has a few workers, drawn at random, sent the latest milestone at once. The others get it with their next orders.
func (f *Fleet) CallWitnesses() {
	f.attendees.some(witnesses, func(a *attendee) {
		a.witness.Store(true)
		a.wake()
	})
}
