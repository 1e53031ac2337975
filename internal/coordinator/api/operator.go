package api

import (
	"context"
	"io"
	"log/slog"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Operator serves those who look after the cluster. Every field must be set.
type Operator struct {
	Config *config.Config
	Log    *slog.Logger
	Ledger interface {
		Ledger
		Backup(ctx context.Context, w io.Writer, also func(ledger.Reader) error) error
	}
	Blobs interface {
		Pin(ctx context.Context, id uint64) (unpin func(), err error)
		EndPin(ctx context.Context, id uint64) error
		Names(blob.Digest) bool
		OpenBlob(context.Context, *pb.Content) (*os.File, error)
		StreamBlob(context.Context, *pb.Content) (io.ReadCloser, error)
	}
	Leader Leader
	Node   interface{ Describe() *pb.GetNodeResponse }

	// Lineage alone may be nil. It names the ledger in a backup, and says where that comes from.
	Lineage func(*backup.Manifest)
}

func (s Operator) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	return s.Node.Describe(), nil
}

func (s Operator) ListWorkers(ctx context.Context, req *pb.ListWorkersRequest) (*pb.ListWorkersResponse, error) {
	present, err := s.Leader.Present(ctx)
	if err != nil {
		return nil, err
	}
	var resp pb.ListWorkersResponse
	err = s.Ledger.Browse(func(r ledger.Reader) error {
		resp.NextPage = fillPage(ledger.ReadWorkers(r, req.Page), func(record *ledgerpb.Worker) int {
			if record.Owner == game.Referee && record.Hold == pb.Hold_HOLD_UNSPECIFIED {
				return 0 // the coordinators' own pool is no part of the fleet, until it needs seeing to
			}
			if record.Removed && !req.IncludeRemoved || !seesOwner(ctx, record.Owner) {
				return 0
			}
			resp.Workers = append(resp.Workers, &pb.WorkerStatus{Worker: publicWorker(record), Slots: present.Slots[record.Id], SetAside: present.SetAside[record.Id]})
			return proto.Size(record)
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		for _, status := range resp.Workers {
			w := l.Worker(status.Worker.Id)
			standing := standingOf(w, present)
			status.State, status.Reason, status.Running = standing.State, standing.Reason, uint32(len(w.Queue()))
			status.LostTrust = !w.Trusted && w.ReplaysFrom > 0 // which is set when a worker is trusted
			for _, h := range w.Queue() {
				status.RunningSlots += uint32(resources.Slots(h.Job.Spec, int(status.Slots)))
			}
			if standing.State == roster.Active && status.Slots == 0 {
				status.State = "offline"
			}
		}
	})
	return &resp, nil
}
