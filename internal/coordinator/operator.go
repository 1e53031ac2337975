package coordinator

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// operator serves those who look after the cluster.
type operator struct{ *node }

func (s operator) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	status := s.replica.Status()
	resp := &pb.GetNodeResponse{
		Node: uint32(s.cfg.Node), State: pb.NodeState_NODE_STATE_RECOVERING, Term: status.Term, Applied: status.Applied,
		MissingBlobs: uint32(s.blobs.Missing()), Workers: uint32(s.attendees.size()),
		CpuMs: uint64(cpuTime().Milliseconds()), MemoryBytes: memoryBytes(), WaitingBecause: status.Because,
	}
	for _, node := range status.WaitingFor {
		resp.WaitingFor = append(resp.WaitingFor, uint32(node))
	}
	switch {
	case !s.ready.Load():
	case status.State == replica.Leader:
		resp.State = pb.NodeState_NODE_STATE_LEADER
	case status.State == replica.Follower:
		resp.State = pb.NodeState_NODE_STATE_FOLLOWER
	}
	return resp, nil
}

func (s operator) ListWorkers(ctx context.Context, req *pb.ListWorkersRequest) (*pb.ListWorkersResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	present, err := s.peerAt(s.replica.Status().Leader).ListPresent(ctx, &ledgerpb.ListPresentRequest{})
	if err != nil {
		return nil, unavailable("cannot ask the leader who is online: %w", err)
	}
	var resp pb.ListWorkersResponse
	s.view(func(l *ledger.Ledger, r ledger.Reader) {
		resp.NextPage = fillPage(ledger.ReadWorkers(r, req.Page), func(record *pb.Worker) int {
			if record.Owner == ledger.Referee && record.Hold == pb.Hold_HOLD_UNSPECIFIED {
				return 0 // the coordinators' own pool is no part of the fleet, until it needs seeing to
			}
			w := l.Worker(record.Id)
			status := &pb.WorkerStatus{Worker: record, State: l.Standing(w), Slots: present.Slots[w.Id], Running: uint32(len(w.Queue()))}
			switch {
			case status.State != "":
			case status.Slots > 0:
				status.State = "active"
			default:
				status.State = "offline"
			}
			resp.Workers = append(resp.Workers, status)
			return proto.Size(status)
		})
	})
	return &resp, nil
}
