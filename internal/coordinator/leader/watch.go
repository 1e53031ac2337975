package leader

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file serves a person who watches jobs run. All of it is worked out only when somebody asks.

// A survey reads the whole fleet while the log waits. So it is kept for this many times as
// long as it took, and those who ask cannot take more than 1% of the leader's time with it.
const surveyLifePerCost = 100

// A survey is how the running batches stood a moment ago.
type survey struct {
	outlooks map[string]*pb.Outlook       // by the batch's name
	usual    map[uint32]throughput.Length // by its id
	until    time.Time
}

// surveyed returns the latest survey, which nobody may change. The caller is [Leadership.leading].
func (l *Leadership) surveyed(d *schedule.Scheduler, r ledger.Reader) survey {
	if began := time.Now(); began.After(l.survey.until) {
		l.survey = survey{outlooks: map[string]*pb.Outlook{}, usual: map[uint32]throughput.Length{}}
		for id, activity := range d.Activities() {
			l.survey.usual[id] = throughput.UsualLength(r, activity.Batch)
			l.survey.outlooks[activity.Batch.Name] = activity.Outlook(r, l.survey.usual[id], began.UnixMilli())
		}
		l.survey.until = time.Now().Add(surveyLifePerCost * time.Since(began))
	}
	return l.survey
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

func (p peer) ListRunning(_ context.Context, req *ledgerpb.ListRunningRequest) (*ledgerpb.ListRunningResponse, error) {
	resp := ledgerpb.ListRunningResponse{Running: map[uint64]*pb.Running{}, Nodes: map[uint64]uint32{}}
	_, err := p.leading(func(d *schedule.Scheduler, r ledger.Reader) {
		for _, id := range req.Attempts {
			if claim, node, running := d.Claim(id); running {
				resp.Running[id], resp.Nodes[id] = claim.Progress(p.surveyed(d, r).usual[claim.Job.Batch]), node
			}
		}
	})
	return &resp, err
}

func (p peer) Peek(ctx context.Context, req *ledgerpb.PeekRequest) (*ledgerpb.PeekResponse, error) {
	return &ledgerpb.PeekResponse{Printed: p.workers.Peek(ctx, req.Worker, req.Attempt)}, nil
}
