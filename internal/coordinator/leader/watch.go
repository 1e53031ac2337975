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

func outlooks(d *schedule.Scheduler, r ledger.Reader) map[string]*pb.Outlook {
	all := map[string]*pb.Outlook{}
	for _, activity := range d.Activities() {
		all[activity.Batch.Name] = activity.Outlook(r, time.Now().UnixMilli())
	}
	return all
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
		usual := map[uint32]throughput.Length{} // by batch
		for _, id := range req.Attempts {
			claim, node, running := d.Claim(id)
			if !running {
				continue
			}
			batch := claim.Job.Batch
			if _, known := usual[batch]; !known {
				usual[batch] = throughput.UsualLength(r, ledger.ReadBatchByID(r, batch))
			}
			resp.Running[id], resp.Nodes[id] = claim.Progress(usual[batch]), node
		}
	})
	return &resp, err
}

func (p peer) Peek(ctx context.Context, req *ledgerpb.PeekRequest) (*ledgerpb.PeekResponse, error) {
	return &ledgerpb.PeekResponse{Printed: p.workers.Peek(ctx, req.Worker, req.Attempt)}, nil
}
