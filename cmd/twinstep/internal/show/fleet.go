package show

import (
	"fmt"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func suspicion(w *pb.Worker) float64 { return float64(w.GetSuspicionMilli()) / 1000 }

// Workers shows workers and their standing.
var Workers = View[*pb.WorkerStatus]{
	none:    "No worker has enrolled yet. `twinstep owner add NAME` prints a token to enrol with.",
	headers: []string{"WORKER", "OWNER", "STATE", "TRUSTED", "SLOTS", "RUNNING", "VOUCHED", "FAULTS", "DRIFTS", "SUSPICION", "VERSION"},
	cells: func(s *pb.WorkerStatus) []any {
		w := s.Worker
		return []any{w.GetName(), w.GetOwner(), coloured(s.State), map[bool]string{true: "yes"}[w.GetTrusted()], s.Slots, s.Running, w.GetVouched(), w.GetFaults(), w.GetDrifts(),
			terminal.Cell{Text: fmt.Sprintf("%.1f", suspicion(w)), Right: true}, w.GetVersion()}
	},
	json: func(s *pb.WorkerStatus) any {
		w := s.Worker
		return struct {
			Name      string  `json:"name"`
			Owner     string  `json:"owner"`
			State     string  `json:"state"`
			Trusted   bool    `json:"trusted"`
			Slots     uint32  `json:"slots"`
			Running   uint32  `json:"running"`
			Vouched   uint64  `json:"vouched"`
			Faults    uint32  `json:"faults"`
			Drifts    uint32  `json:"drifts"`
			Suspicion float64 `json:"suspicion"`
			Version   string  `json:"version"`
			Removed   bool    `json:"removed,omitempty"`
		}{w.GetName(), w.GetOwner(), s.State, w.GetTrusted(), s.Slots, s.Running, w.GetVouched(), w.GetFaults(), w.GetDrifts(), suspicion(w), w.GetVersion(), w.GetRemoved()}
	},
}

func ownerState(o *pb.Owner) string {
	if o.GetSuspended() {
		return "suspended"
	}
	if o.GetRecallsDue() > 0 {
		return "in-doubt"
	}
	return "active"
}

// HeldBack returns how many of the slots that an owner offers lie outside its window.
func HeldBack(s *pb.OwnerStatus) uint32 { return s.OnlineSlots - min(s.OnlineSlots, s.WindowSlots) }

// Owners shows owners, each with the sum of its workers.
var Owners = View[*pb.OwnerStatus]{
	none:    "There are no owners yet. `twinstep owner add NAME` registers one.",
	headers: []string{"OWNER", "STATE", "WORKERS", "SLOTS", "HELD-BACK", "VOUCHED", "FAULTS", "CONVICTED", "DRIFTS", "BENCHED", "SUSPICION", "SUSPECT", "WRONG-IN-A-PAIR"},
	cells: func(s *pb.OwnerStatus) []any {
		return []any{s.Owner.GetName(), coloured(ownerState(s.Owner)), s.Owner.GetWorkers(), s.OnlineSlots, HeldBack(s), s.Vouched, s.Faults, s.Convicted,
			s.Drifts, s.Benched, terminal.Cell{Text: fmt.Sprintf("%.1f", float64(s.SuspicionMilli)/1000), Right: true}, s.Suspect,
			s.Owner.GetWrongResults() + s.Owner.GetSharedWrongRoots()}
	},
	json: func(s *pb.OwnerStatus) any {
		return struct {
			Name             string  `json:"name"`
			State            string  `json:"state"`
			Workers          uint32  `json:"workers"`
			MaxWorkers       uint32  `json:"max_workers,omitempty"`
			Slots            uint32  `json:"slots"`
			Declared         uint32  `json:"declared_slots,omitempty"`
			HeldBack         uint32  `json:"held_back_slots"`
			Vouched          uint64  `json:"vouched"`
			Faults           uint32  `json:"faults"`
			Convicted        uint32  `json:"convicted"`
			Drifts           uint32  `json:"drifts"`
			Benched          uint32  `json:"benched"`
			Suspicion        float64 `json:"suspicion"`
			Suspect          uint32  `json:"suspect"`
			WrongResults     uint32  `json:"wrong_results"`
			SharedWrongRoots uint32  `json:"shared_wrong_roots"`
			RecallsDue       uint32  `json:"recalls_due"`
		}{s.Owner.GetName(), ownerState(s.Owner), s.Owner.GetWorkers(), s.Owner.GetMaxWorkers(),
			s.OnlineSlots, s.Owner.GetSlots(), HeldBack(s), s.Vouched, s.Faults, s.Convicted,
			s.Drifts, s.Benched, float64(s.SuspicionMilli) / 1000, s.Suspect, s.Owner.GetWrongResults(), s.Owner.GetSharedWrongRoots(), s.Owner.GetRecallsDue()}
	},
}
