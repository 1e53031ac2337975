package leader

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file serves a person who watches jobs run. All of it is worked out only when somebody asks.

// A memo keeps an answer for some multiple of the time that it took, so those who ask can take only so much of the leader's
// time. One caller works it out. The others wait for that, unless they give up first.
type memo[T any] struct {
	turn  chan struct{}
	value T
	term  uint64
	until time.Time
	cost  atomic.Int64 // of the value, as a duration
}

func newMemo[T any]() memo[T] { return memo[T]{turn: make(chan struct{}, 1)} }

// get returns the answer, which nobody may change.
func (m *memo[T]) get(ctx context.Context, term uint64, lifePerCost time.Duration, work func() (_ T, cost time.Duration, _ error)) (value T, err error) {
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return value, apierror.Unavailable("the leader has not answered in time: %w", ctx.Err())
	}
	if term != m.term || time.Now().After(m.until) {
		value, cost, err := work()
		if err != nil {
			return value, err
		}
		m.value, m.term, m.until = value, term, time.Now().Add(lifePerCost*cost)
		m.cost.Store(int64(cost))
	}
	return m.value, nil
}

// A survey reads every run, and may take 1% of the leader's time. Waits are cheaper, and should be fresh.
const surveyLifePerCost, waitsLifePerCost = 100, 30

// A survey is how the running batches stood a moment ago.
type survey struct {
	outlooks  map[string]*pb.Outlook       // by the batch's name
	slotHours map[string]float64           // likewise
	usual     map[uint32]throughput.Length // by its id
}

func (l *Leadership) surveyed(ctx context.Context) (survey, error) {
	return l.survey.get(ctx, l.ledger.Status().Term, surveyLifePerCost, func() (_ survey, cost time.Duration, err error) {
		var activities map[uint32]*throughput.Activity
		if cost, err = l.timed(func(d *schedule.Scheduler, _ ledger.Reader) { activities = d.Activities() }); err != nil {
			return survey{}, 0, err
		}
		s, began := survey{outlooks: map[string]*pb.Outlook{}, slotHours: map[string]float64{}, usual: map[uint32]throughput.Length{}}, time.Now()
		l.ledger.ViewInParts(func(state *ledger.Ledger, r ledger.Reader, pause func()) { // plans go on meanwhile
			for id, activity := range activities {
				s.usual[id] = throughput.UsualLength(r, activity.Batch)
				s.outlooks[activity.Batch.Name] = activity.Outlook(r, s.usual[id], began.UnixMilli())
				pause()
			}
			live := state.Batches()
			for _, b := range live {
				if pause(); !ledger.Running(b.Batch) {
					continue
				}
				if hours := throughput.SlotHoursLeft(r, b.Batch, len(live), s.usual[b.Id], s.outlooks[b.Name]); hours > 0 {
					s.slotHours[b.Name] = hours
				}
			}
		})
		return s, cost + time.Since(began), nil
	})
}

// waited returns what the scheduler said of the batches' waits a moment ago.
func (l *Leadership) waited(ctx context.Context) (*pb.ListWaitsResponse, error) {
	return l.waits.get(ctx, l.ledger.Status().Term, waitsLifePerCost, func() (*pb.ListWaitsResponse, time.Duration, error) {
		var resp pb.ListWaitsResponse
		cost, err := l.timed(func(d *schedule.Scheduler, r ledger.Reader) {
			resp.Reasons, resp.WouldGainByLegs = d.Waits(r), d.WouldGainByLegs()
			resp.TrustedHoursOwed, resp.TrustedJobsWaiting = d.TrustedHoursOwed(), d.TrustedJobsWaiting()
		})
		began := time.Now()
		resp.Reasons = l.withOutages(resp.Reasons)
		l.addParked(&resp)
		return &resp, cost + time.Since(began), err
	})
}

// Holdups returns the reasons for waits and who is missing, and what it costs to find that out. It fails unless this node leads.
func (l *Leadership) Holdups(ctx context.Context) (_ *pb.ListWaitsResponse, cost time.Duration, _ error) {
	waits, err := l.waited(ctx)
	return &pb.ListWaitsResponse{Reasons: waits.GetReasons(), Missing: l.chronicle.Load().GetMissing()}, time.Duration(l.waits.cost.Load()), err
}

// timed is [Leadership.leading], and says how long f took.
func (l *Leadership) timed(f func(*schedule.Scheduler, ledger.Reader)) (cost time.Duration, err error) {
	_, err = l.leading(func(d *schedule.Scheduler, r ledger.Reader) {
		began := time.Now()
		f(d, r)
		cost = time.Since(began)
	})
	return cost, err
}

// Running asks the leader which of some attempts are running, and where. If it cannot say, the answer is empty.
func (l *Leadership) Running(ctx context.Context, attempts []uint64) *ledgerpb.ListRunningResponse {
	if len(attempts) == 0 {
		return nil
	}
	leader := l.ledger.Status().Leader
	ctx, cancel := l.callContext(ctx, leader, askTimeout)
	defer cancel()
	resp, _ := l.peerAt(leader).ListRunning(ctx, &ledgerpb.ListRunningRequest{Attempts: attempts})
	return resp
}

// Peek has a node ask one of its workers what an attempt has printed. It returns nil if there is no reply.
func (l *Leadership) Peek(ctx context.Context, node, worker uint32, attempt uint64) *pb.Printed {
	if int(node) > len(l.peers) {
		return nil // the leader knows of a new node, and this one has yet to be restarted
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	resp, _ := l.peerAt(int(node)).Peek(ctx, &ledgerpb.PeekRequest{Worker: worker, Attempt: attempt})
	return resp.GetPrinted()
}

func (p peer) ListRunning(ctx context.Context, req *ledgerpb.ListRunningRequest) (*ledgerpb.ListRunningResponse, error) {
	survey, err := p.surveyed(ctx)
	if err != nil {
		return nil, err
	}
	resp := ledgerpb.ListRunningResponse{Running: map[uint64]*pb.Running{}, Nodes: map[uint64]uint32{}, Offline: map[uint64]*pb.Running{}}
	claims, last := map[uint64]throughput.Claim{}, map[uint64]throughput.Claim{}
	_, err = p.leading(func(d *schedule.Scheduler, _ ledger.Reader) {
		for _, id := range req.Attempts {
			if claim, node, running := d.Claim(id); running {
				claims[id], resp.Nodes[id] = claim, node
			} else if claim, away := d.Away(id); away {
				last[id] = claim
			}
		}
	})
	p.ledger.View(func(*ledger.Ledger, ledger.Reader) {
		for id, claim := range claims {
			resp.Running[id] = claim.Progress(survey.usual[claim.Job.Batch])
		}
		for id, claim := range last {
			resp.Offline[id] = claim.Progress(survey.usual[claim.Job.Batch])
		}
	})
	return &resp, err
}

func (p peer) Peek(ctx context.Context, req *ledgerpb.PeekRequest) (*ledgerpb.PeekResponse, error) {
	return &ledgerpb.PeekResponse{Printed: p.workers.Peek(ctx, req.Worker, req.Attempt)}, nil
}
