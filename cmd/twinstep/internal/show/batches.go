package show

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Tally says how the jobs of a batch have ended.
func Tally(b *pb.Batch) string {
	text := fmt.Sprintf("%d accepted", b.Accepted)
	if b.Audit {
		text = fmt.Sprintf("%d replayed, %s", b.Accepted, terminal.Count(b.Alarms, "alarm"))
	} else if b.Alarms > 0 {
		text += fmt.Sprintf(" (%d with an alarm)", b.Alarms)
	}
	if b.WrongTraces > 0 {
		text += fmt.Sprintf(", %s with the right output", terminal.Count(b.WrongTraces, "wrong trace"))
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
	if b.LeftOut > 0 {
		text += "; " + leftOut(b)
	}
	return text
}

func leftOut(audit *pb.Batch) string {
	if audit.LeftOut == 0 {
		return ""
	}
	return terminal.Count(audit.LeftOut, "more job") + " could not be replayed, since large inputs were dropped"
}

func batchState(b *pb.Batch) string {
	switch {
	case b.Alarms > 0:
		return "alarm"
	case b.DroppedMs != 0:
		return "dropped"
	case b.OpenRecalls > 0 && client.Ended(b) == b.Jobs:
		return "rechecking"
	case b.Accepted == b.Jobs:
		return "done"
	case b.Stopped != "":
		return "stopped"
	case client.Ended(b) == b.Jobs:
		return "incomplete"
	case b.Started == 0:
		return "queued"
	}
	return "running"
}

// Batches shows batches.
var Batches = ExplainedBatches(nil)

// ExplainedBatches also says what each batch waits for.
func ExplainedBatches(waits map[string]string) View[*pb.Batch] {
	return View[*pb.Batch]{
		none:    "There are no batches yet. `twinstep submit --help` shows how to make one.",
		headers: []string{"BATCH", "STATE", "ENDED", "JOBS", "ACCEPTED", "BOTH-WRONG", "UNRESOLVED", "DISPUTES", "RECALLS", "TIME", "REASON"},
		cells: func(b *pb.Batch) []any {
			until := b.EndedMs
			if until == 0 {
				until = time.Now().UnixMilli()
			}
			return []any{b.Name, coloured(batchState(b)), terminal.Cell{Text: fmt.Sprintf("%d%%", percent(b)), Right: true},
				b.Jobs, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes, b.OpenRecalls, terminal.Between(b.SubmittedMs, until), cmp.Or(b.Stopped, waits[b.Name], leftOut(b))}
		},
		json: func(b *pb.Batch) any {
			return struct {
				Batch        string  `json:"batch"`
				State        string  `json:"state"`
				Jobs         uint32  `json:"jobs"`
				Started      uint32  `json:"started"`
				Accepted     uint32  `json:"accepted"`
				BothWrong    uint32  `json:"both_wrong"`
				Unresolved   uint32  `json:"unresolved"`
				OpenDisputes uint32  `json:"open_disputes"`
				OpenRecalls  uint32  `json:"open_recalls"`
				Recalls      uint32  `json:"recalls"`
				WrongTraces  uint32  `json:"wrong_traces,omitempty"`
				Alarms       uint32  `json:"alarms"`
				Audit        bool    `json:"audit,omitempty"`
				LeftOut      uint32  `json:"left_out,omitempty"`
				Priority     int32   `json:"priority"`
				TrustedShare float64 `json:"trusted_share"`
				BothAtOnce   bool    `json:"both_at_once,omitempty"`
				SubmittedMs  int64   `json:"submitted_ms"`
				EndedMs      int64   `json:"ended_ms,omitempty"`
				DroppedMs    int64   `json:"dropped_ms,omitempty"`
				Reason       string  `json:"reason,omitempty"`
				Waiting      string  `json:"waiting,omitempty"`
			}{b.Name, batchState(b), b.Jobs, b.Started, b.Accepted, b.BothWrong, b.Unresolved, b.OpenDisputes,
				b.OpenRecalls, b.Recalls, b.WrongTraces, b.Alarms, b.Audit, b.LeftOut,
				b.GetOptions().GetPriority(), b.GetOptions().GetTrustedShare(), b.GetOptions().GetBothAtOnce(), b.SubmittedMs, b.EndedMs, b.DroppedMs, b.Stopped, waits[b.Name]}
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
