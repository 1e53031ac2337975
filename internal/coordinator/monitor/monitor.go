// Package monitor tells the operator how a node and its cluster are doing: by metrics, health checks and profiles,
// and by an event log on standard error.
//
// It only reads the rest of the node, which does not depend on it. So a reader that is slow or stuck cannot delay
// the node.
package monitor

import (
	"log/slog"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/replica"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger is read, and never written.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	ViewInParts(func(_ *ledger.Ledger, _ ledger.Reader, pause func()))
	Holds() map[replica.Holder]replica.Holds
	Browse(func(ledger.Reader) error) error
	Status() replica.Status
	Ready() bool
	// Open reports whether the node also serves users.
	Open() bool
}

// A Monitor reports on one node. Every field must be set.
type Monitor struct {
	Config  *config.Config
	DataDir string
	Log     *slog.Logger
	// CertificateEnds is when this node's certificate does. Each start makes a new one.
	CertificateEnds time.Time

	Ledger Ledger
	Blobs  interface {
		Missing() int
		Unsettled() string
		BucketDown() bool
	}
	Fleet   interface{ Size() int }
	Outages *outage.Tracker
	// WhyClosed says what a node that has caught up waits for, before it serves users.
	WhyClosed func() string
	// SlotSeconds returns the time of this node's workers since it started.
	SlotSeconds func() timeline.Amounts
	Leader      interface {
		// Census fails unless this node leads.
		TrustedHoursOwed() float64
		Census() (present map[uint32]uint32, heldUp, shortOfWeight int, err error)
	}
}

// Describe says how this node is doing.
func (m *Monitor) Describe() *pb.GetNodeResponse {
	status := m.Ledger.Status()
	resp := &pb.GetNodeResponse{
		Node: uint32(m.Config.Node), State: pb.NodeState_NODE_STATE_RECOVERING, Term: status.Term, Applied: status.Applied,
		MissingBlobs: uint32(m.Blobs.Missing()), Workers: uint32(m.Fleet.Size()),
		CpuMs: uint64(sandbox.ProcessorTime().Milliseconds()), MemoryBytes: memoryBytes(), WaitingBecause: status.Because,
		Version:      identity.Version(),
		BuiltInSteps: m.Config.Programs.Steps.Load(),
		Outage:       m.Outages.Summary(),
	}
	for _, node := range status.WaitingFor {
		resp.WaitingFor = append(resp.WaitingFor, uint32(node))
	}
	switch unsettled := m.Blobs.Unsettled(); {
	case !m.Ledger.Ready():
	case !m.Ledger.Open():
		resp.WaitingBecause = m.WhyClosed()
	case unsettled != "":
		resp.WaitingBecause = unsettled
	case status.State == replica.Leader:
		resp.State = pb.NodeState_NODE_STATE_LEADER
	case status.State == replica.Follower:
		resp.State = pb.NodeState_NODE_STATE_FOLLOWER
	}
	return resp
}
