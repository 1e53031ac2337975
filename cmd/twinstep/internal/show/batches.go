package show

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Tally says how the jobs of a batch have ended.
func Tally(b *pb.Batch) string {
	text := fmt.Sprintf("%d accepted", b.Accepted)
	if b.Alarms > 0 {
		text += fmt.Sprintf(" (%d with an alarm)", b.Alarms)
	}
	if b.BothWrong > 0 {
		text += fmt.Sprintf(", %d both-wrong", b.BothWrong)
	}
	if b.Unresolved > 0 {
		text += fmt.Sprintf(", %d unresolved", b.Unresolved)
	}
	if b.Stopped != "" {
		text += " (" + b.Stopped + ")"
	}
	return text
}

// Audit shows how an audit has ended.
func Audit(out *terminal.Output, a *pb.AuditResponse) error {
	replayed := a.Confirmed + a.WrongTraces + a.Alarms
	if out.JSON {
		return terminal.WriteJSON(out, map[string]uint32{
			"jobs": a.Jobs, "confirmed": a.Confirmed, "wrong_traces": a.WrongTraces, "alarms": a.Alarms, "left_out": a.LeftOut,
		})
	}
	text := fmt.Sprintf("%d replayed, %s", replayed, terminal.Count(a.Alarms, "alarm"))
	if a.WrongTraces > 0 {
		text += fmt.Sprintf(", %s with the right output", terminal.Count(a.WrongTraces, "wrong trace"))
	}
	if a.LeftOut > 0 {
		text += fmt.Sprintf("; %s could not be replayed, since large inputs were dropped", terminal.Count(a.LeftOut, "more job"))
	}
	out.Line("The audit has ended: %s.", text)
	return nil
}

// Batches shows batches.
var Batches = ExplainedBatches(nil)

// ExplainedBatches also says how long each batch has left, and what it waits for.
func ExplainedBatches(heard *pb.ListWaitsResponse) View[*pb.Batch] {
	waits, outlooks := heard.GetReasons(), heard.GetOutlooks()
	return View[*pb.Batch]{
		none:    "There are no batches yet. `twinstep submit` makes one, and so does `twinstep exec` after its trial.",
		headers: []string{"BATCH", "STATE", "DONE", "JOBS", "ACCEPTED", "BOTH-WRONG", "UNRESOLVED", "DISPUTES", "RECALLS", "TIME", "LEFT", "WORK LEFT", "REASON"},
		cells: func(b *pb.Batch) []any {
			until := b.EndedMs
			if until == 0 {
				until = time.Now().UnixMilli()
			}
			return []any{b.Name, coloured(report.State(b)), terminal.Cell{Text: fmt.Sprintf("%d%%", report.Percent(b, outlooks[b.Name])), Right: true},
				b.Jobs, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes, b.OpenRecalls + b.BlockedRecalls, terminal.Between(b.SubmittedMs, until), timeLeft(outlooks[b.Name]),
				report.WorkLeft(b, heard), report.Holdup(b, heard, report.LocalClock)}
		},
		json: func(b *pb.Batch) any {
			open := map[string]uint32{}
			for _, w := range heard.GetOpenJobs()[b.Name].GetWaits() {
				open[w.Words] = w.Jobs
			}
			return struct {
				Batch           string            `json:"batch"`
				State           string            `json:"state"`
				Jobs            uint32            `json:"jobs"`
				Started         uint32            `json:"started"`
				Accepted        uint32            `json:"accepted"`
				BothWrong       uint32            `json:"both_wrong"`
				Unresolved      uint32            `json:"unresolved"`
				OpenDisputes    uint32            `json:"open_disputes"`
				OpenRecalls     uint32            `json:"open_recalls"`
				BlockedRecalls  uint32            `json:"blocked_recalls"`
				RecalledSources []string          `json:"recalled_sources,omitempty"`
				LostOutputs     uint32            `json:"lost_outputs"`
				Recalls         uint32            `json:"recalls"`
				Alarms          uint32            `json:"alarms"`
				Priority        int32             `json:"priority"`
				TrustedShare    float64           `json:"trusted_share"`
				BothAtOnce      bool              `json:"both_at_once,omitempty"`
				SubmittedMs     int64             `json:"submitted_ms"`
				EndedMs         int64             `json:"ended_ms,omitempty"`
				DroppedMs       int64             `json:"dropped_ms,omitempty"`
				Reason          string            `json:"reason,omitempty"`
				Waiting         string            `json:"waiting,omitempty"`
				Percent         uint32            `json:"percent"`
				Running         uint32            `json:"running,omitempty"`
				LeftMs          int64             `json:"left_ms,omitempty"`
				SlotHours       float64           `json:"slot_hours_left,omitempty"`
				OpenJobs        map[string]uint32 `json:"open_jobs,omitempty"`
				TrustedHours    float64           `json:"trusted_hours_owed,omitempty"`
				TrustedWaiting  uint32            `json:"trusted_jobs_waiting,omitempty"`
				Advice          string            `json:"advice,omitempty"`
			}{b.Name, report.State(b), b.Jobs, b.Started, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes,
				b.OpenRecalls, b.BlockedRecalls, b.RecalledSources, b.LostOutputs, b.Recalls, b.Alarms,
				b.GetOptions().GetPriority(), b.GetOptions().GetTrustedShare(), b.GetOptions().GetBothAtOnce(), b.SubmittedMs, b.EndedMs, b.DroppedMs, cmp.Or(b.Stopped, b.Paused), cmp.Or(waits[b.Name], report.Rechecking(b)),
				report.Percent(b, outlooks[b.Name]), outlooks[b.Name].GetRunning(), outlooks[b.Name].GetLeftMs(), heard.GetSlotHoursLeft()[b.Name], open,
				heard.GetTrustedHoursOwed()[b.Name], heard.GetTrustedJobsWaiting()[b.Name], report.Advice(b, heard)}
		},
	}
}

// Programs shows versions of programs.
var Programs = View[*pb.Program]{
	headers: []string{"NAME", "DIGEST", "BUILDS", "MEMORY", "STEP", "ADDED"},
	cells: func(p *pb.Program) []any {
		digest, b := hex.EncodeToString(p.Digest[:min(6, len(p.Digest))]), p.Bundle
		if b == nil {
			return []any{p.Name, digest, "built in", "", "", ""}
		}
		return []any{p.Name, digest, strings.Join(b.Platforms, " "), fmt.Sprint(b.MemoryBytes>>20, " MiB"), terminal.Between(0, b.StepMs), terminal.Clock(p.AddedMs)}
	},
	json: func(p *pb.Program) any {
		return struct {
			Name        string   `json:"name"`
			Digest      string   `json:"digest"`
			Builds      []string `json:"builds,omitempty"`
			MemoryBytes uint64   `json:"memory_bytes,omitempty"`
			StepMs      int64    `json:"step_ms,omitempty"`
			AddedMs     int64    `json:"added_ms,omitempty"`
		}{p.Name, hex.EncodeToString(p.Digest), p.Bundle.GetPlatforms(), p.Bundle.GetMemoryBytes(), p.Bundle.GetStepMs(), p.AddedMs}
	},
}
