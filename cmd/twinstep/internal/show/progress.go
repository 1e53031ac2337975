package show

import (
	"fmt"
	"strings"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	minLineInterval = 5 * time.Second
	maxLineInterval = 5 * time.Minute
	// The leader is asked for its outlook this often, while there is a bar to draw or no job ends.
	// What holds a batch up is shown only if no job has ended for that long.
	askInterval = 2 * time.Second
)

// A Progress shows a batch advancing on standard error: as a bar on a terminal,
// and otherwise as lines that grow rarer, so that a night's log stays short.
type Progress struct {
	began, nextLine  time.Time
	askedAt, endedAt time.Time
	ended            uint32
	heard            *pb.ListWaitsResponse
	said             map[string]bool // the kinds of wait that have had a line of their own
}

// Update shows how the batch stands now. It calls ask only if it has a use for the answer, which may be nil.
func (p *Progress) Update(b *pb.Batch, ask func() *pb.ListWaitsResponse) {
	now := time.Now()
	if p.began.IsZero() {
		*p = Progress{began: now, nextLine: now.Add(minLineInterval), askedAt: now, endedAt: now, said: map[string]bool{}}
	}
	if client.Ended(b) > p.ended {
		p.ended, p.endedAt = client.Ended(b), now
	}
	stuck, lineDue := now.Sub(p.endedAt) > askInterval, !terminal.Animated() && now.After(p.nextLine)
	if lineDue || now.Sub(p.askedAt) > askInterval && (stuck || terminal.Animated()) {
		p.heard, p.askedAt = ask(), now
	}
	outlook := p.heard.GetOutlooks()[b.Name]
	text := describe(b, outlook)
	if waiting := p.heard.GetReasons()[b.Name]; stuck && waiting != "" && p.askedAt.After(p.endedAt) {
		if !p.said[timeline.KindOfWait(waiting)] {
			terminal.Note("%s is waiting: %s.", b.Name, report.WaitingSince(b.Name, p.heard, report.LocalClock))
			if advice := forRoom(b.Name, waiting); advice != "" {
				terminal.Note("%s", advice)
			}
		}
		p.said[timeline.KindOfWait(waiting)] = true
		text += "  waiting: " + terminal.Printable(waiting)
	}
	if terminal.Animated() {
		terminal.DrawProgress(report.Percent(b, outlook), 100, text)
	} else if lineDue {
		terminal.Note("%s: %s", b.Name, text)
		p.nextLine = now.Add(min(max(now.Sub(p.began)/4, minLineInterval), maxLineInterval))
	}
}

// forRoom says what to type if the reason for a wait is that workers are too small, and names no cure itself.
func forRoom(batch, reason string) string {
	if !strings.Contains(reason, "room for a job that needs") || strings.Contains(reason, "--disk") {
		return ""
	}
	return fmt.Sprintf("It goes on once workers are started with that much `--memory` and `--disk`. Or run `twinstep cancel %s`, and submit jobs that need less. "+
		"A model that reserves a share of the memory takes that share of the machine that submits it: give it a fixed size, or submit it from a smaller machine.", batch)
}

func describe(b *pb.Batch, o *pb.Outlook) string {
	text := fmt.Sprintf("%d%%  %d/%d ended", report.Percent(b, o), client.Ended(b), b.Jobs)
	if o.GetRunning() > 0 {
		text += fmt.Sprintf("  %d running", o.Running)
	}
	if o.GetOpenEndedMs() > 0 {
		text += fmt.Sprintf(" for up to %s  time left unknown until a run ends", seconds(o.OpenEndedMs))
	} else if o.GetLeftMs() > 0 {
		text += fmt.Sprintf("  about %s left", seconds(o.LeftMs))
	}
	if lost := client.Ended(b) - b.Accepted; lost > 0 {
		text += fmt.Sprintf("  %d not accepted", lost)
	}
	if b.OpenDisputes > 0 {
		text += "  " + terminal.Count(b.OpenDisputes, "dispute")
	}
	if b.OpenRecalls > 0 {
		text += "  " + terminal.Count(b.OpenRecalls, "recall")
	}
	return text
}

func seconds(ms int64) string {
	return terminal.Brief(max(time.Duration(ms)*time.Millisecond, time.Second).Round(time.Second))
}

func timeLeft(o *pb.Outlook) string {
	switch {
	case o.GetOpenEndedMs() > 0:
		return "unknown"
	case o.GetLeftMs() > 0:
		return seconds(o.LeftMs)
	}
	return ""
}

// runSoFar words how far a run says that it is.
func runSoFar(r *pb.Running) string {
	aside := map[bool]string{true: "set aside for now: "}[r.SetAside]
	if r.Share == nil {
		return fmt.Sprintf("%s%s so far, at step %d; its length is unknown", aside, seconds(r.RanMs), r.Step)
	}
	return fmt.Sprintf("%s%d%% after %s, at step %d", aside, int(100**r.Share), seconds(r.RanMs), r.Step)
}

// RunningJobs lists those of the jobs that a worker is running.
func RunningJobs(out *terminal.Output, jobs []*pb.Job) {
	table := terminal.Table{Headers: []string{"RUNNING JOB", "RUN", "OWNER", "PROGRESS (UNVERIFIED)"}}
	for _, job := range jobs {
		for i, at := range job.Attempts {
			if at.Running != nil {
				table.Add(job.Name, i+1, at.Owner, runSoFar(at.Running))
			}
		}
	}
	if !table.Empty() {
		out.Line("")
		table.Write(out, "")
	}
}

// OpenJobs counts the jobs that have started, and have no outcome, by what they wait for.
func OpenJobs(out *terminal.Output, open *pb.OpenJobs) {
	table := terminal.Table{Headers: []string{"OPEN JOBS", "WHERE EACH STANDS"}}
	if open.GetSampled() {
		table.Headers[0] = "OPEN JOBS, ABOUT"
	}
	for _, w := range open.GetWaits() {
		table.Add(w.Jobs, w.Words)
	}
	if !table.Empty() {
		out.Line("")
		table.Write(out, "")
	}
}
