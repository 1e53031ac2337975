package show

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Story tells of one job: who ran it, who disagreed, and how it ended.
func Story(out *terminal.Output, batch string, r *pb.GetJobResponse) error {
	if out.JSON {
		return terminal.WriteJSON(out, newStoryLine(batch, r))
	}
	tellJob(out, batch, r)
	return nil
}

func programName(digest []byte) string {
	if name, ok := builtin.Name(digest); ok {
		return name
	}
	return hex.EncodeToString(digest)
}

// length words the steps of a job. Those of an executable are only a bound, until it has a result.
func length(spec *pb.Spec, result *pb.Result) string {
	switch {
	case program.KindOf(spec) == program.StepFunction:
		return terminal.Count(spec.GetSteps(), "step")
	case result.GetRoot() == nil:
		return "at most " + terminal.Count(spec.Steps, "step")
	}
	return fmt.Sprintf("%s, of at most %d", terminal.Count(result.Steps, "step"), spec.Steps)
}

func tellJob(out *terminal.Output, batch string, r *pb.GetJobResponse) {
	job, spec := r.Job, r.Job.GetSpec()
	out.Line("Job      %s, in %s", job.GetName(), batch)
	out.Line("Program  %s, for %s", programName(spec.GetProgram()), length(spec, job.GetResult()))
	if input := spec.GetInput(); content.IsBlob(input) || input.GetSize() > 100 {
		out.Line("Input    %d bytes, SHA-256 %x", input.Size, input.Sha256)
	} else if input.GetSize() > 0 {
		out.Line("Input    %s", strings.TrimSpace(string(input.GetInline())))
	}
	if len(spec.GetVariables()) > 0 {
		out.Line("Env      %s", strings.Join(spec.Variables, " "))
	}
	if len(spec.GetArgs()) > 0 {
		out.Line("Args     %s", strings.Join(spec.Args, " "))
	}
	for _, m := range spec.GetFiles() {
		switch {
		case m.OutputOf == "":
			out.Line("Files    %s, from a pack of %d bytes with SHA-256 %s", m.Name, m.Pack.GetSize(), shortHex(m.Pack.GetSha256()))
		case m.From == ".":
			out.Line("Files    %s, from the output of %s", m.Name, m.OutputOf)
		default:
			out.Line("Files    %s is %s, from the output of %s", m.Name, m.From, m.OutputOf)
		}
	}
	switch result := job.GetResult(); {
	case result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED:
		out.Line("Outcome  accepted at %s, on the word of %s", terminal.Clock(result.EndedMs), strings.Join(result.Owners, " and "))
		if digest, size := content.OfResult(result); result.Files != nil {
			out.Line("Output   %d bytes in %s, whose listing has SHA-256 %x", size, terminal.Count(result.Files.Count, "file"), digest)
		} else {
			out.Line("Output   %d bytes, SHA-256 %x", size, digest)
		}
	case content.Failed(result):
		out.Line("Outcome  unresolved at %s, on the word of %s: %s", terminal.Clock(result.EndedMs), strings.Join(result.Owners, " and "), result.Reason)
		if result.Files != nil {
			out.Line("Output   %s written before it failed; --out saves them, and `twinstep logs` shows what it printed", terminal.Count(result.Files.Count, "file"))
		}
	case result != nil:
		out.Line("Outcome  %s at %s: %s", outcome(result), terminal.Clock(result.EndedMs), result.Reason)
	case report.WhyOpen(r) != "":
		out.Line("Outcome  none yet: %s", report.WhyOpen(r))
	default:
		out.Line("Outcome  none yet")
	}
	if job.GetRecall() != pb.Recall_RECALL_UNSPECIFIED {
		out.Line("Recall   %s: %s", recallState(job), report.RecallMeaning(job))
	}
	if why := report.NotYetUsable(report.Use(job, r.Use)); why != "" {
		out.Line("Use      not yet: %s", why)
	}
	if job.GetAlarm() {
		wrong := "this output is wrong"
		if content.Failed(job.Result) {
			wrong = "this failure is false"
		}
		out.Line("ALARM    %s; `twinstep retry %s` runs the job again", wrong, batch)
	}

	tellLegs(out, r)
	attempts := terminal.Table{Headers: []string{"ATTEMPT", "WORKER", "OWNER", "GRANTED", "TOOK", "STATE", "ROOT", "NOTE"}}
	for _, at := range job.GetAttempts() {
		took := ""
		if at.EndedMs != 0 {
			took = terminal.Between(at.GrantedMs, at.EndedMs)
		}
		attempts.Add(at.Id, r.Workers[at.Worker], at.Owner, terminal.Clock(at.GrantedMs), took, coloured(attemptState(at)), shortHex(at.Root), attemptNote(at))
	}
	if !attempts.Empty() {
		out.Line("")
		attempts.Write(out, "")
	}

	for _, d := range job.GetDisputes() {
		out.Line("")
		out.Line("Dispute between attempts %d and %d: %s", d.Left, d.Right, disputeState(d))
		for i, round := range d.Rounds {
			out.Line("  round %d  states %d to %d", i+1, round.FirstState, round.LastState)
		}
	}
	for _, v := range r.Verdicts {
		out.Line("")
		out.Line("Verdict %d on attempt %d: %s", v.Id, v.Attempt, sentence(v.Worker, v.Owner, v.Ruling))
		if v.Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_DRIFT {
			out.Line("  `twinstep evidence %d` prints the proof.", v.Id)
		}
	}
}

func recallState(job *pb.Job) string {
	if job.GetRecall() == pb.Recall_RECALL_UNSPECIFIED {
		return ""
	}
	return terminal.Word(job.Recall, "RECALL_")
}

func attemptState(at *pb.Attempt) string { return terminal.Word(at.State, "ATTEMPT_STATE_") }
func disputeState(d *pb.Dispute) string  { return terminal.Word(d.State, "DISPUTE_STATE_") }

func attemptNote(at *pb.Attempt) terminal.Cell {
	switch {
	case at.VerdictKind != pb.VerdictKind_VERDICT_KIND_UNSPECIFIED:
		return coloured(verdictKind(at.VerdictKind))
	case at.Refuted != nil, at.Silent && at.Error == "":
		return terminal.Cell{Text: report.AttemptNote(at), Colour: terminal.Yellow}
	case at.Running != nil && !at.Late:
		return terminal.Cell{Text: runSoFar(at.Running)}
	}
	return terminal.Cell{Text: report.AttemptNote(at)}
}

type storyLine struct {
	Batch string `json:"batch"`
	resultLine
	Recall   string        `json:"recall,omitempty"`
	Program  string        `json:"program"`
	Steps    uint64        `json:"steps"`
	Attempts []attemptLine `json:"attempts"`
	Disputes []disputeLine `json:"disputes"`
	Verdicts []any         `json:"verdicts"`
	Legs     []legLine     `json:"legs,omitempty"`
	Waiting  string        `json:"waiting,omitempty"`
}

type attemptLine struct {
	Attempt   uint64   `json:"attempt,string"`
	Worker    string   `json:"worker"`
	Owner     string   `json:"owner"`
	State     string   `json:"state"`
	GrantedMs int64    `json:"granted_ms"`
	EndedMs   int64    `json:"ended_ms,omitempty"`
	Root      string   `json:"root,omitempty"`
	Note      string   `json:"note,omitempty"`
	Refuted   []uint64 `json:"refuted,omitempty"` // the first and the last step

	SignedSteps uint64 `json:"signed_steps,omitempty"`
	FinishedBy  uint64 `json:"finished_by,omitempty,string"`
	Finishes    uint64 `json:"finishes,omitempty,string"`
	Inherits    uint64 `json:"inherits,omitempty,string"`
}

type disputeLine struct {
	Left   uint64      `json:"left,string"`
	Right  uint64      `json:"right,string"`
	State  string      `json:"state"`
	Rounds [][2]uint64 `json:"rounds"` // the first and last state of each
}

func newStoryLine(batch string, r *pb.GetJobResponse) storyLine {
	job := r.Job
	s := storyLine{
		batch, newResultLine(job.GetName(), job.GetResult(), job.GetAlarm()), recallState(job), programName(job.GetSpec().GetProgram()), job.GetSpec().GetSteps(),
		attemptLines(job, r.Workers), []disputeLine{}, []any{}, legLines(r), report.WhyOpen(r),
	}
	for _, d := range job.GetDisputes() {
		line := disputeLine{d.Left, d.Right, disputeState(d), [][2]uint64{}}
		for _, round := range d.Rounds {
			line.Rounds = append(line.Rounds, [2]uint64{round.FirstState, round.LastState})
		}
		s.Disputes = append(s.Disputes, line)
	}
	for _, v := range r.Verdicts {
		s.Verdicts = append(s.Verdicts, Verdicts.json(v))
	}
	return s
}

func stepRange(steps *pb.Steps) []uint64 {
	if steps == nil {
		return nil
	}
	return []uint64{steps.First, steps.Last}
}

func attemptLines(job *pb.Job, workers map[uint32]string) []attemptLine {
	lines := []attemptLine{}
	for _, at := range job.GetAttempts() {
		lines = append(lines, attemptLine{
			at.Id, workers[at.Worker], at.Owner, attemptState(at), at.GrantedMs, at.EndedMs, hex.EncodeToString(at.Root), attemptNote(at).Text,
			stepRange(at.Refuted), at.SignedSteps, at.FinishedBy, at.Finishes, at.Inherits,
		})
	}
	return lines
}
