package leader

import (
	"context"
	"log/slog"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type expectingWorkers struct {
	Workers
	told int
}

func (w *expectingWorkers) Expect(context.Context, *pb.Spec) { w.told++ }

func TestTheNodeThatChecksABatchTellsItsOwnWorkersOnlyAfterThat(t *testing.T) {
	workers, checked := new(expectingWorkers), make(chan struct{})
	l := New(&config.Config{Node: 1, Nodes: []string{"127.0.0.1:1"}}, nil, workers, nil, slog.Default())
	refused, refuse := context.WithCancel(t.Context())
	refuse()
	if l.Expect(refused, &pb.Spec{}, checked); workers.told != 0 {
		t.Error("they are told before the checks have ended")
	}
	close(checked)
	if l.Expect(t.Context(), &pb.Spec{}, checked); workers.told != 1 {
		t.Errorf("they are told %d times", workers.told)
	}
}
