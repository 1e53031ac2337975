package show

import (
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type legLine struct {
	Leg       uint32        `json:"leg"`
	FirstStep uint64        `json:"first_step"`
	LastStep  uint64        `json:"last_step"`
	Owners    []string      `json:"owners,omitempty"`
	EndedMs   int64         `json:"ended_ms,omitempty"`
	Recall    string        `json:"recall,omitempty"`
	Alarm     bool          `json:"alarm,omitempty"`
	Attempts  []attemptLine `json:"attempts"`
}

// legLines has each leg of a story, the one that it is about last. It is nil for a job that has no legs.
func legLines(r *pb.GetJobResponse) (lines []legLine) {
	for _, job := range append(r.EarlierLegs, r.Job) {
		if leg := job.GetLeg(); leg != nil {
			last := leg.After + job.LegSteps
			if steps := job.Result.GetSteps(); steps > 0 {
				last = steps
			}
			lines = append(lines, legLine{leg.Number, leg.After + 1, last, job.Result.GetOwners(), job.Result.GetEndedMs(), recallState(job), job.Alarm, attemptLines(job, r.Workers)})
		}
	}
	return lines
}

func tellLegs(out *terminal.Output, r *pb.GetJobResponse) {
	table := terminal.Table{Headers: []string{"LEG", "STEPS", "ATTEMPTS", "ENDED", "ON THE WORD OF", "RECALL"}}
	for _, l := range legLines(r) {
		ended := ""
		if l.EndedMs != 0 {
			ended = terminal.Clock(l.EndedMs)
		}
		table.Add(l.Leg, fmt.Sprintf("%d to %d", l.FirstStep, l.LastStep), len(l.Attempts), ended, strings.Join(l.Owners, " and "), l.Recall)
	}
	if !table.Empty() {
		out.Line("")
		table.Write(out, "")
		out.Line("The rest of this story is that of leg %d, apart from the verdicts. --leg tells that of an earlier one.", r.Job.Leg.Number)
	}
}

// legsIn counts the jobs of a receipt that ran in several legs, and their legs.
func legsIn(r *receipt.Receipt) (jobs, legs int) {
	for _, e := range r.Entries {
		if len(e.EarlierLegs) > 0 {
			jobs, legs = jobs+1, legs+len(e.EarlierLegs)+1
		}
	}
	return jobs, legs
}
