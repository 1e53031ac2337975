package show

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func verdictKind(k pb.VerdictKind) string { return terminal.Word(k, "VERDICT_KIND_") }

// Verdicts shows verdicts.
var Verdicts = View[*pb.Verdict]{
	none:    "There are no verdicts.",
	headers: []string{"ID", "BATCH", "JOB", "WORKER", "OWNER", "KIND", "STEP", "ROUNDS", "ISSUED", "PLACE"},
	cells: func(v *pb.Verdict) []any {
		return []any{v.Id, v.Batch, v.Job, v.Worker, v.Owner, coloured(verdictKind(v.Ruling.GetKind())), v.Ruling.GetStep(), v.Rounds, terminal.Clock(v.IssuedMs), v.Ruling.GetPlace()}
	},
	json: func(v *pb.Verdict) any {
		return struct {
			ID       uint64 `json:"id,string"`
			Batch    string `json:"batch"`
			Job      string `json:"job"`
			Attempt  uint64 `json:"attempt,string"`
			Worker   string `json:"worker"`
			Owner    string `json:"owner"`
			Kind     string `json:"kind"`
			Step     uint64 `json:"step"`
			Rounds   uint32 `json:"rounds"`
			IssuedMs int64  `json:"issued_ms"`
			Place    string `json:"place,omitempty"`
		}{v.Id, v.Batch, v.Job, v.Attempt, v.Worker, v.Owner, verdictKind(v.Ruling.GetKind()), v.Ruling.GetStep(), v.Rounds, v.IssuedMs, v.Ruling.GetPlace()}
	},
}

// sentence says what a ruling means.
func sentence(worker, owner string, r *pb.Ruling) string {
	who := fmt.Sprintf("%s, owned by %s,", worker, owner)
	switch r.GetKind() {
	case pb.VerdictKind_VERDICT_KIND_WRONG_STEP:
		text := fmt.Sprintf("%s got step %d wrong", who, r.Step)
		if r.Place != "" {
			text += ", " + r.Place
		}
		if r.InAbsence {
			return text + ". It was judged in its absence, and that is the first false claim that it signed."
		}
		return text + "."
	case pb.VerdictKind_VERDICT_KIND_RETAKE:
		return fmt.Sprintf("%s could not repeat its own step %d, and signed both results.", who, r.Step)
	case pb.VerdictKind_VERDICT_KIND_DRIFT:
		if r.BuildsDiffer {
			return fmt.Sprintf("%s ran a build of the program that differs from the referee's at step %d. That is drift, and no fault.", who, r.Step)
		}
		return fmt.Sprintf("%s summed in another order at step %d. That is drift, and no fault.", who, r.Step)
	}
	return who + " signed an answer that does not fit its own root."
}

// Proof shows what a file of evidence has proved.
func Proof(out *terminal.Output, p *evidence.Proof) error {
	spec, r := trace.WholeRun(p.Task.Spec), p.Ruling
	if out.JSON {
		return terminal.WriteJSON(out, struct {
			Attempt uint64 `json:"attempt,string"`
			Worker  string `json:"worker"`
			Owner   string `json:"owner"`
			Kind    string `json:"kind"`
			Step    uint64 `json:"step"`
			CA      string `json:"ca"`
			Place   string `json:"place,omitempty"`
		}{p.Task.Attempt, p.Worker, p.Owner, verdictKind(r.Kind), r.Step, p.CA.String(), r.Place})
	}
	out.Line("Proved: %s", sentence(p.Worker, p.Owner, r))
	out.Line("  attempt  %d: %s for %s, on the input %s", p.Task.Attempt, programName(spec.Program), length(spec, nil), shortHex(spec.Input.GetSha256()))
	second := "correct"
	if r.Kind == pb.VerdictKind_VERDICT_KIND_RETAKE {
		second = "retaken"
	}
	for _, hash := range []struct {
		label string
		value []byte
	}{{"before", r.Before}, {"claimed", r.Claimed}, {second, r.Correct}} {
		if len(hash.value) > 0 {
			out.Line("  %-7s  %x", hash.label, hash.value)
		}
	}
	out.Line("  CA       %s", p.CA)
	return nil
}

func outputDigest(r *pb.Result) string {
	digest, _ := content.OfResult(r)
	return hex.EncodeToString(digest)
}

// Alarms shows accepted jobs whose output has been shown to be wrong.
var Alarms = View[*pb.Alarm]{
	none:    "There are no alarms.",
	headers: []string{"BATCH", "JOB", "VOUCHED-BY", "RAISED", "REASON"},
	cells: func(m *pb.Alarm) []any {
		return []any{m.Batch, m.Job, strings.Join(m.Workers, ", "), terminal.Clock(m.RaisedMs), m.Reason}
	},
	json: func(m *pb.Alarm) any {
		return struct {
			Batch    string   `json:"batch"`
			Job      string   `json:"job"`
			Reason   string   `json:"reason"`
			Workers  []string `json:"workers"`
			Accepted string   `json:"accepted_sha256"`
			RaisedMs int64    `json:"raised_ms"`
			BuiltOn  string   `json:"built_on,omitempty"`
		}{m.Batch, m.Job, m.Reason, m.Workers, outputDigest(m.Accepted), m.RaisedMs, m.BuiltOn}
	},
}
