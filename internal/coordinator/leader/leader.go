// Package leader has the work that only the Raft leader does: it runs the scheduler, and logs its plans
// (leader.go).
//
// What the scheduler knows of who is online and how far they have got is never logged. Every node relays that to
// whichever leads, and asks it in turn when a person wants to know (relay.go). The reply tells a node whether it
// has more than its share of the workers (balance.go).
package leader

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger is what the scheduler reads, and where its plans go.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	// ViewInParts lets entries be applied whenever pause is called.
	ViewInParts(func(_ *ledger.Ledger, _ ledger.Reader, pause func()))
	// Browse runs a function on a snapshot of the store, and holds up nothing.
	Browse(func(ledger.Reader) error) error
	// ProposeIn makes the commands void unless they are logged in the term.
	ProposeIn(ctx context.Context, term uint64, commands ...*ledgerpb.Command) error
	CommitGap() time.Duration
	SetCommitGap(time.Duration)
	Status() replica.Status
	WhileLeads(ctx context.Context, node int) (context.Context, context.CancelFunc)
	Ready() bool
}

// Leadership is a node's part in leading, whether it or another leads just now.
type Leadership struct {
	cfg       *config.Config
	ledger    Ledger
	workers   Workers
	log       *slog.Logger
	peers     []ledgerpbconnect.PeerServiceClient // by node, from 1
	clones    clones
	chronicle atomic.Pointer[pb.GetFleetResponse]
	outOfTime atomic.Value // what [schedule.Scheduler.OutOfTime] last said
	offers    atomic.Value // and [schedule.Scheduler.Offers]
	shares    shares
	slots     slotCounts
	outages   outages
	notifier  notify.Notifier // the ledger has changed
	untimed   notify.Notifier // the scheduler wants a batch timed

	inbox  inbox
	survey memo[survey]
	waits  memo[*pb.ListWaitsResponse]

	// mu is held for as long as a plan takes. So it is taken before a view, and never by Apply.
	mu        sync.Mutex
	scheduler *schedule.Scheduler // nil unless this node leads
}

// New takes the client with which to reach the other nodes.
func New(cfg *config.Config, l Ledger, workers Workers, client *http.Client, log *slog.Logger) *Leadership {
	// Compression costs more than it saves on hashes and floats.
	noCompression := connect.WithAcceptCompression("gzip", nil, nil)
	var peers []ledgerpbconnect.PeerServiceClient
	for i := range cfg.Nodes {
		peers = append(peers, ledgerpbconnect.NewPeerServiceClient(client, cfg.URL(i+1), noCompression))
	}
	return &Leadership{
		cfg: cfg, ledger: l, workers: workers, log: log, peers: peers, notifier: notify.New(), untimed: notify.New(),
		survey: newMemo[survey](), waits: newMemo[*pb.ListWaitsResponse](),
	}
}

// Notice passes on what an entry has changed.
func (l *Leadership) Notice(changes ledger.Changes) {
	if l.inbox.add(changes) {
		l.notifier.Notify()
	}
}

// Resign has the scheduler dropped. If this node leads, it starts afresh from the ledger.
func (l *Leadership) Resign() { l.inbox.shut() }

// leading runs f on the scheduler of the current term, if this node leads. Entries are applied meanwhile, and f reads a snapshot of the store.
func (l *Leadership) leading(f func(*schedule.Scheduler, ledger.Reader)) (term uint64, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status := l.ledger.Status()
	if status.State != replica.Leader {
		l.Resign()
		l.scheduler = nil
		return 0, apierror.Unavailable("node %d is not the leader", l.cfg.Node)
	}
	news, isOpen := l.inbox.take(status.Term)
	if !isOpen {
		l.beginTerm(status.Term)
	}
	for _, changes := range news.changes {
		l.scheduler.Notice(changes)
	}
	l.scheduler.CatchUp()
	for _, relay := range news.relays {
		l.scheduler.Hear(relay.Node, relay.Heartbeats)
	}
	if err = l.ledger.Browse(func(r ledger.Reader) error { f(l.scheduler, r); return nil }); err != nil {
		l.Resign() // f may have stopped half-way
	}
	return status.Term, err
}

// beginTerm starts a new scheduler. No entry comes between what that reads and the first news in the inbox.
func (l *Leadership) beginTerm(term uint64) {
	var seed [32]byte
	rand.Read(seed[:])
	l.ledger.View(func(state *ledger.Ledger, _ ledger.Reader) {
		l.inbox.openFor(term)
		l.scheduler = schedule.New(state, timeouts(l.cfg), seed)
	})
	l.scheduler.Hold = func(f func(ledger.Reader, func())) {
		l.ledger.ViewInParts(func(_ *ledger.Ledger, r ledger.Reader, pause func()) { f(r, pause) })
	}
}

// hear passes on a node's heartbeats. It does not wait for a plan, or the node would take a busy leader for a dead one.
func (l *Leadership) hear(relay *ledgerpb.RelayRequest) error {
	if status := l.ledger.Status(); status.State == replica.Leader && l.inbox.addIn(status.Term, relay) {
		return nil
	}
	_, err := l.leading(func(s *schedule.Scheduler, _ ledger.Reader) { s.Hear(relay.Node, relay.Heartbeats) })
	return err
}

// Dispatch plans, waits until the plan is applied, and plans again. So a plan
// never has to allow for another in flight, and a slow log slows the grants.
func (l *Leadership) Dispatch(ctx context.Context) {
	const restAfterEmptyPlan = 5 * time.Millisecond
	var restUntil, outOfTimeAt time.Time
	for last := time.Now(); l.notifier.Wait(ctx, notify.UntilBeat(schedule.MaxTick/2)); {
		// The rest comes after the wait, which usually covers it, so an idle node wakes only once.
		if rest := time.Until(restUntil); rest > 0 {
			notify.Sleep(ctx, rest)
		}
		began := time.Now()
		var plan []*ledgerpb.Command
		term, _ := l.leading(func(d *schedule.Scheduler, r ledger.Reader) {
			plan = d.Plan(r, began.Sub(last), began.UnixMilli())
			l.ledger.SetCommitGap(d.CommitInterval())
			for _, id := range d.Forgotten() {
				job := ledger.ReadJob(r, id)
				l.log.Error(schedule.ForgottenJob, "batch", id.Batch, "job", job.GetName(), "attempts", len(job.GetAttempts()), "draws", len(job.GetDraws()), "disputes", len(job.GetDisputes()))
			}
			if began.Sub(outOfTimeAt) >= schedule.OutOfTimeInterval {
				outOfTimeAt = began
				l.outOfTime.Store(d.OutOfTime(r))
				l.offers.Store(d.Offers())
			}
			if len(d.Untimed()) > 0 {
				l.untimed.Notify()
			}
		})
		last = began
		if len(plan) == 0 {
			restUntil = time.Now().Add(restAfterEmptyPlan)
			continue
		}
		if err := l.ledger.ProposeIn(ctx, term, plan...); err != nil {
			l.log.Warn("a plan may not have been logged", "error", err)
		}
	}
}

// Census returns the slots of each worker that is online, how many batches are held up, and
// how many of those lack the weight for a draw. It fails unless this node leads.
func (l *Leadership) Census() (present map[uint32]uint32, heldUp, shortOfWeight int, err error) {
	if _, err = l.leading(func(d *schedule.Scheduler, r ledger.Reader) { present, shortOfWeight = d.Present(), d.ShortOfWeight(r) }); err != nil {
		return nil, 0, 0, err
	}
	waits, err := l.waited(context.Background())
	return present, len(waits.GetReasons()), shortOfWeight, err
}

// TrustedHoursOwed returns those of all batches, or zero unless this node leads.
func (l *Leadership) TrustedHoursOwed() (sum float64) {
	l.leading(func(d *schedule.Scheduler, _ ledger.Reader) {
		for _, hours := range d.TrustedHoursOwed() {
			sum += hours
		}
	})
	return sum
}

// timeouts returns the scheduler's defaults, with what the node's file overrides.
func timeouts(c *config.Config) schedule.Timeouts {
	p := schedule.DefaultTimeouts
	if c.ProgressTimeoutMs > 0 {
		p.Progress = time.Duration(c.ProgressTimeoutMs) * time.Millisecond
	}
	if c.AnswerTimeoutMs > 0 {
		p.Answer = time.Duration(c.AnswerTimeoutMs) * time.Millisecond
	}
	return p
}
