package show

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func suspicion(w *pb.Worker) float64 { return float64(w.GetSuspicionMilli()) / 1000 }

func inHand(s *pb.WorkerStatus) any {
	if s.SetAside == 0 {
		return s.Running
	}
	return terminal.Cell{Text: fmt.Sprintf("%d (%d set aside)", s.Running, s.SetAside), Right: true}
}

// Workers shows workers and their standing.
var Workers = View[*pb.WorkerStatus]{
	none:    "No worker has enrolled yet. `twinstep owner add NAME --slots N` prints a token to enrol with.",
	headers: []string{"WORKER", "OWNER", "STATE", "REASON", "TRUSTED", "SLOTS", "RUNNING", "VOUCHED", "FAULTS", "DRIFTS", "SUSPICION", "VERSION"},
	cells: func(s *pb.WorkerStatus) []any {
		w := s.Worker
		return []any{w.GetName(), w.GetOwner(), coloured(s.State), s.Reason, map[bool]string{true: "yes"}[w.GetTrusted()], s.Slots, inHand(s), w.GetVouched(), w.GetFaults(), w.GetDrifts(),
			terminal.Cell{Text: fmt.Sprintf("%.1f", suspicion(w)), Right: true}, w.GetVersion()}
	},
	json: func(s *pb.WorkerStatus) any {
		w := s.Worker
		return struct {
			Name         string  `json:"name"`
			Owner        string  `json:"owner"`
			State        string  `json:"state"`
			Reason       string  `json:"reason,omitempty"`
			Trusted      bool    `json:"trusted"`
			LostTrust    bool    `json:"lost_trust,omitempty"`
			Slots        uint32  `json:"slots"`
			Running      uint32  `json:"running"`
			RunningSlots uint32  `json:"running_slots"`
			SetAside     uint32  `json:"set_aside,omitempty"`
			Vouched      uint64  `json:"vouched"`
			Faults       uint32  `json:"faults"`
			Drifts       uint32  `json:"drifts"`
			Suspicion    float64 `json:"suspicion"`
			Version      string  `json:"version"`
			Removed      bool    `json:"removed,omitempty"`
		}{w.GetName(), w.GetOwner(), s.State, s.Reason, w.GetTrusted(), s.LostTrust, s.Slots, s.Running, s.RunningSlots, s.SetAside, w.GetVouched(), w.GetFaults(), w.GetDrifts(), suspicion(w), w.GetVersion(), w.GetRemoved()}
	},
}

// LocalWorker shows a worker to the person at its machine.
func LocalWorker(out *terminal.Output, s worker.Status) error {
	if out.JSON {
		return terminal.WriteJSON(out, s)
	}
	out.Line("%s is %s.", s.Name, strings.NewReplacer("outside-hours", "outside its hours", "over-cap", "over its cap on uploads").Replace(s.State))
	row := func(wanted bool, label, format string, args ...any) {
		if wanted {
			out.Line("  %-12s %s", label, fmt.Sprintf(format, args...))
		}
	}
	row(s.Reason != "", "why", "%s", s.Reason)
	row(s.NoJail != "", "programs", "only WebAssembly and the built-in ones, and no executables: %s", s.NoJail)
	row(s.Running > 0, "running", "%s on its %s, the oldest for %s", terminal.Count(s.Running, "job"), terminal.Count(s.Slots, "slot"), terminal.Brief(time.Since(s.RunningSince)))
	row(s.Running > 0 && s.State != "working" && s.State != "offline", "", "it finishes what it has; `twinstep worker pause now` hands that back")
	row(s.Queued > 0, "queued", "%s, waiting for a slot or a download", terminal.Count(s.Queued, "job"))
	row(s.SetAside > 0, "set aside", "%s, which will go on when there is a slot and memory", terminal.Count(s.SetAside, "job"))
	row(s.Kept > 0, "keeping", "%s, in case the referee asks; it is answering about %d now", terminal.Count(s.Kept, "finished run"), s.Answering)
	row(true, "contributed", "%s core-hours (%s), in %s", humanize.FtoaWithDigits(s.CoreHours, 3),
		terminal.Brief(time.Duration(s.CoreHours*float64(time.Hour))), terminal.Count(s.Runs, "run"))
	row(s.DailyUploadBytes == 0, "sent", "%s on %s", humanize.Bytes(s.SentBytes), s.Day)
	row(s.DailyUploadBytes > 0, "sent", "%s on %s, of %s a day", humanize.Bytes(s.SentBytes), s.Day, humanize.Bytes(s.DailyUploadBytes))
	row(s.Hours != "", "hours", "%s", s.Hours)
	return nil
}

// ownerStanding words an owner's standing in the terms of a worker's.
func ownerStanding(s *pb.OwnerStatus) (state, reason string) {
	switch o := s.Owner; {
	case o.GetSuspended():
		return "barred", "suspended"
	case o.GetDoubted():
		return "limited", "doubted"
	case o.GetWithdrawn():
		return "limited", "no-weight"
	case o.GetRecallsDue() > 0:
		return "limited", "in-doubt"
	case s.CrashLoop:
		return "limited", "crash-loop"
	}
	return "active", ""
}

// Owners shows owners, each with the sum of its workers.
var Owners = View[*pb.OwnerStatus]{
	none:    "There are no owners yet. `twinstep owner add NAME --slots N` registers one.",
	headers: []string{"OWNER", "PARTY", "STATE", "REASON", "WORKERS", "LIMITED", "BARRED", "SLOTS", "VOUCHED", "FAULTS", "DRIFTS", "SUSPICION", "WRONG-IN-A-PAIR"},
	cells: func(s *pb.OwnerStatus) []any {
		o := s.Owner
		state, reason := ownerStanding(s)
		return []any{o.GetName() + map[bool]string{true: " (interchangeable)"}[o.GetInterchangeable()], o.GetParty(), coloured(state), reason, o.GetWorkers(), s.Limited, s.Barred, s.OnlineSlots, s.Vouched, s.Faults,
			s.Drifts, terminal.Cell{Text: fmt.Sprintf("%.1f", float64(s.SuspicionMilli)/1000), Right: true}, o.GetWrongResults() + o.GetSharedWrongRoots()}
	},
	json: func(s *pb.OwnerStatus) any {
		o := s.Owner
		state, reason := ownerStanding(s)
		return struct {
			Name             string  `json:"name"`
			State            string  `json:"state"`
			Reason           string  `json:"reason,omitempty"`
			Party            string  `json:"party"`
			Workers          uint32  `json:"workers"`
			MaxWorkers       uint32  `json:"max_workers,omitempty"`
			Limited          uint32  `json:"limited"`
			Barred           uint32  `json:"barred"`
			Slots            uint32  `json:"slots"`
			Declared         uint32  `json:"declared_slots,omitempty"`
			Vouched          uint64  `json:"vouched"`
			Faults           uint32  `json:"faults"`
			Drifts           uint32  `json:"drifts"`
			Suspicion        float64 `json:"suspicion"`
			WrongResults     uint32  `json:"wrong_results"`
			SharedWrongRoots uint32  `json:"shared_wrong_roots"`
			Interchangeable  bool    `json:"interchangeable,omitempty"`
		}{o.GetName(), state, reason, o.GetParty(), o.GetWorkers(), o.GetMaxWorkers(), s.Limited, s.Barred, s.OnlineSlots, o.GetSlots(),
			s.Vouched, s.Faults, s.Drifts, float64(s.SuspicionMilli) / 1000, o.GetWrongResults(), o.GetSharedWrongRoots(), o.GetInterchangeable()}
	},
}

// Parties shows parties and their weights.
var Parties = View[*pb.Party]{
	none:    "There are no parties yet. `twinstep owner add NAME --slots N` registers one.",
	headers: []string{"PARTY", "INVITED", "OWNERS", "SLOTS", "WEIGHT", "SHARE", "DOUBT"},
	cells: func(p *pb.Party) []any {
		return []any{p.Name, map[bool]string{true: "yes"}[p.Invited], p.Owners, p.OnlineSlots, p.Weight,
			terminal.Cell{Text: fmt.Sprintf("%.1f%%", 100*p.Share), Right: true}, p.Doubt}
	},
	json: func(p *pb.Party) any {
		return struct {
			Name    string  `json:"name"`
			Invited bool    `json:"invited"`
			Owners  uint32  `json:"owners"`
			Slots   uint32  `json:"slots"`
			Weight  uint32  `json:"weight"`
			Share   float64 `json:"share"`
			Doubt   uint32  `json:"doubt"`
		}{p.Name, p.Invited, p.Owners, p.OnlineSlots, p.Weight, p.Share, p.Doubt}
	},
}
