package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/catalog"
	"github.com/twinstep/twinstep/internal/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forLab, jobCommand) }

func jobCommand(a *app) *cobra.Command {
	return a.listing(&cobra.Command{
		Use:     "job BATCH JOB",
		Short:   "Tell one job's story: who ran it, who disagreed, and how it ended",
		Example: `  twinstep job mon m00417`,
		Args:    arguments("BATCH", "JOB"),
	}, func(ctx context.Context, c *client.Client, args []string) error {
		r, err := c.Job(ctx, args[0], args[1])
		if err != nil {
			return withHint(err, client.ErrNotFound, "`twinstep status` lists the batches, and `twinstep results BATCH` the jobs that have ended.")
		}
		if a.json {
			return writeJSON(a.out, newStoryLine(args[0], r))
		}
		a.tellJob(args[0], r)
		return nil
	})
}

func programName(digest []byte) string {
	if name, ok := catalog.Name(digest); ok {
		return name
	}
	return hex.EncodeToString(digest)
}

func (a *app) tellJob(batch string, r *pb.GetJobResponse) {
	job, spec := r.Job, r.Job.GetSpec()
	a.line("Job      %s, in %s", job.GetName(), batch)
	a.line("Program  %s, for %s", programName(spec.GetProgram()), count(spec.GetSteps(), "step"))
	if input := spec.GetInput(); content.IsBlob(input) || input.GetSize() > 100 {
		a.line("Input    %d bytes, SHA-256 %x", input.Size, input.Sha256)
	} else {
		a.line("Input    %s", strings.TrimSpace(string(input.GetInline())))
	}
	switch result := job.GetResult(); {
	case result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED:
		a.line("Outcome  accepted at %s, on the word of %s", clock(result.EndedMs), strings.Join(result.Owners, " and "))
		a.line("Output   %d bytes, SHA-256 %x", result.Output.GetSize(), result.Output.GetSha256())
	case result != nil:
		a.line("Outcome  %s at %s: %s", outcome(result), clock(result.EndedMs), result.Reason)
	case len(job.GetAttempts()) == 0:
		a.line("Outcome  none yet: it is waiting for workers of two different owners")
	default:
		a.line("Outcome  none yet")
	}

	attempts := table{headers: []string{"ATTEMPT", "WORKER", "OWNER", "GRANTED", "TOOK", "STATE", "ROOT", "NOTE"}}
	for _, at := range job.GetAttempts() {
		took := ""
		if at.EndedMs != 0 {
			took = between(at.GrantedMs, at.EndedMs)
		}
		attempts.add(at.Id, r.Workers[at.Worker], at.Owner, clock(at.GrantedMs), took, coloured(attemptState(at)), shortHex(at.Root), attemptNote(at))
	}
	if len(attempts.rows) > 0 {
		a.line("")
		attempts.write(a.out, "")
	}

	for _, d := range job.GetDisputes() {
		a.line("")
		a.line("Dispute between attempts %d and %d: %s", d.Left, d.Right, disputeState(d))
		for i, round := range d.Rounds {
			a.line("  round %d  states %d to %d", i+1, round.FirstState, round.LastState)
		}
	}
	for _, v := range r.Verdicts {
		a.line("")
		a.line("Verdict %d on attempt %d: %s", v.Id, v.Attempt, sentence(v.Worker, v.Owner, v.Ruling))
		if v.Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_DRIFT {
			a.line("  `twinstep evidence %d` prints the proof.", v.Id)
		}
	}
}

func attemptState(at *pb.Attempt) string { return word(at.State, "ATTEMPT_STATE_") }
func disputeState(d *pb.Dispute) string  { return word(d.State, "DISPUTE_STATE_") }

func attemptNote(at *pb.Attempt) cell {
	switch {
	case at.VerdictKind != pb.VerdictKind_VERDICT_KIND_UNSPECIFIED:
		return coloured(verdictKind(at.VerdictKind))
	case at.CheckFailed:
		return cell{text: "a stretch that the referee re-ran differs", colour: yellow}
	case at.Silent:
		return cell{text: "left a question unanswered", colour: yellow}
	}
	return cell{text: at.Error}
}

// sentence says what a ruling means.
func sentence(worker, owner string, r *pb.Ruling) string {
	who := fmt.Sprintf("%s, owned by %s,", worker, owner)
	switch r.GetKind() {
	case pb.VerdictKind_VERDICT_KIND_WRONG_STEP:
		return fmt.Sprintf("%s got step %d wrong.", who, r.Step)
	case pb.VerdictKind_VERDICT_KIND_DRIFT:
		return fmt.Sprintf("%s summed in another order at step %d. That is drift, and no fault.", who, r.Step)
	}
	return who + " signed an answer that does not fit its own root."
}

type storyLine struct {
	Batch string `json:"batch"`
	resultLine
	Program  string        `json:"program"`
	Steps    uint64        `json:"steps"`
	Attempts []attemptLine `json:"attempts"`
	Disputes []disputeLine `json:"disputes"`
	Verdicts []any         `json:"verdicts"`
}

type attemptLine struct {
	Attempt   uint64 `json:"attempt,string"`
	Worker    string `json:"worker"`
	Owner     string `json:"owner"`
	State     string `json:"state"`
	GrantedMs int64  `json:"granted_ms"`
	EndedMs   int64  `json:"ended_ms,omitempty"`
	Root      string `json:"root,omitempty"`
	Note      string `json:"note,omitempty"`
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
		batch, newResultLine(job.GetName(), job.GetResult()), programName(job.GetSpec().GetProgram()), job.GetSpec().GetSteps(),
		[]attemptLine{}, []disputeLine{}, []any{},
	}
	for _, at := range job.GetAttempts() {
		s.Attempts = append(s.Attempts, attemptLine{
			at.Id, r.Workers[at.Worker], at.Owner, attemptState(at), at.GrantedMs, at.EndedMs, hex.EncodeToString(at.Root), attemptNote(at).text,
		})
	}
	for _, d := range job.GetDisputes() {
		line := disputeLine{d.Left, d.Right, disputeState(d), [][2]uint64{}}
		for _, round := range d.Rounds {
			line.Rounds = append(line.Rounds, [2]uint64{round.FirstState, round.LastState})
		}
		s.Disputes = append(s.Disputes, line)
	}
	for _, v := range r.Verdicts {
		s.Verdicts = append(s.Verdicts, verdictView.json(v))
	}
	return s
}
