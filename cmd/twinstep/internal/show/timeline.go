package show

import (
	"fmt"
	"math"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Timeline shows where a batch's time has gone.
func Timeline(out *terminal.Output, t *pb.Timeline) error {
	if out.JSON {
		return terminal.WriteJSON(out, TimelineJSON(t))
	}
	reportLine(out, "", report.Line{Text: t.Summary})
	for _, finding := range t.Findings {
		reportLine(out, "  - ", report.Line{Text: finding})
	}
	section := func(table terminal.Table) {
		if !table.Empty() {
			out.Line("")
			table.Write(out, "")
		}
	}

	phases := terminal.Table{Headers: []string{"PHASE", "HALF", "90%", "LAST"}}
	for _, p := range t.Phases {
		if p.HalfS != nil {
			phases.Add(p.Words, span(p.HalfS), span(p.NinetyS), span(p.LastS))
		}
	}
	section(phases)

	spreads := terminal.Table{Headers: []string{"TIME OF", "TYPICAL", "SLOWEST 1%", "LONGEST"}}
	for i, s := range []*pb.Spread{t.JobSeconds, t.RunSeconds} {
		if s != nil {
			spreads.Add([]string{"a job, from its first grant", "a run"}[i], span(&s.Typical), span(&s.SlowestPercent), span(&s.Longest))
		}
	}
	section(spreads)
	if len(t.MeanJob) > 0 {
		reportLine(out, "", report.Line{Text: "The mean job: " + jobParts(t.MeanJob) + "."})
	}
	section(slotTable(t))

	holdups := terminal.Table{Headers: []string{"HELD UP FROM", "UNTIL", "BECAUSE"}}
	for _, h := range t.Holdups {
		holdups.Add(span(&h.FromS), span(&h.UntilS), h.Reason)
	}
	section(holdups)

	last := terminal.Table{Headers: []string{"LAST JOBS", "STARTED", "ENDED", "WHY"}}
	if len(t.LastJobs) > 0 && t.LastJobs[0].EndedS == nil {
		last.Headers[0] = "OLDEST OPEN JOBS"
	}
	for _, job := range t.LastJobs {
		last.Add(job.Job, span(&job.StartedS), span(job.EndedS), job.Why)
	}
	section(last)

	slow := terminal.Table{Headers: []string{"SLOW MACHINES", "RUNS", "TIMES AS LONG AS OTHERS"}}
	for _, m := range t.SlowMachines {
		slow.Add(m.Worker, m.Runs, terminal.Cell{Text: fmt.Sprintf("%.1f", m.TimesAsLong), Right: true})
	}
	section(slow)

	failing := terminal.Table{Headers: []string{"FAILING MACHINES", "RUNS LOST", "RUNS REFUTED"}}
	for _, m := range t.FailingMachines {
		failing.Add(m.Worker, m.LostRuns, m.RefutedRuns)
	}
	section(failing)
	return nil
}

func span(s *float64) terminal.Cell {
	if s == nil {
		return terminal.Cell{}
	}
	return terminal.Cell{Text: timeline.Seconds(*s), Right: true}
}

func jobParts(parts []*pb.JobPart) string {
	var words []string
	for _, p := range parts {
		if p.Seconds >= 0.005 {
			words = append(words, timeline.Seconds(p.Seconds)+" "+p.Words)
		}
	}
	return strings.Join(words, "; ")
}

func slotTable(t *pb.Timeline) terminal.Table {
	table := terminal.Table{Headers: []string{"SLOTS WERE", "SLOT TIME", "SHARE", "UNTIL 90% HAD ENDED", "OVER TIME"}}
	percent := func(share float64) terminal.Cell {
		if share == 0 {
			return terminal.Cell{}
		}
		return terminal.Cell{Text: fmt.Sprintf("%.1f%%", 100*share), Right: true}
	}
	var mostSlots float32
	for _, s := range t.SlotTime {
		for _, slots := range s.Slots {
			if !timeline.Trusted(s.Use) {
				mostSlots = max(mostSlots, slots)
			}
		}
	}
	for _, s := range t.SlotTime {
		const leastShare = 0.0005
		if s.Share >= leastShare || s.Share == 0 {
			table.Add(s.Words, span(&s.SlotSeconds), percent(s.Share), percent(s.ShareUntilNinety), bars(s, mostSlots))
		}
	}
	return table
}

// bars draws a use over time, in at most 32 characters.
func bars(s *pb.SlotTime, mostSlots float32) string {
	const most = 32
	if timeline.Trusted(s.Use) {
		return ""
	}
	heights, each := []rune(" ▁▂▃▄▅▆▇█"), (len(s.Slots)+most-1)/most
	var drawn []rune
	for from := 0; from < len(s.Slots); from += each {
		var sum float32
		columns := s.Slots[from:min(from+each, len(s.Slots))]
		for _, slots := range columns {
			sum += slots
		}
		drawn = append(drawn, heights[min(max(int(8*sum/float32(len(columns))/mostSlots+0.8), 0), 8)])
	}
	return string(drawn)
}

// TimelineJSON has the fields that scripts and Python rely on.
func TimelineJSON(t *pb.Timeline) map[string]any {
	type object = map[string]any
	ms := func(s float64) float64 { return math.Round(1000*s) / 1000 }
	orNull := func(s float64) any {
		if s == 0 {
			return nil
		}
		return ms(s)
	}
	spread := func(s *pb.Spread) any {
		if s == nil {
			return nil
		}
		return object{"typical": s.Typical, "slowest_percent": s.SlowestPercent, "longest": s.Longest}
	}
	parts := func(parts []*pb.JobPart) map[string]float64 {
		byCause := map[string]float64{}
		for _, p := range parts {
			byCause[terminal.Word(p.Cause, "JOB_CAUSE_")] = ms(p.Seconds)
		}
		return byCause
	}
	slotTime := func(seconds func(*pb.SlotTime) float64) object {
		var amounts timeline.Amounts
		for _, s := range t.SlotTime {
			if int(s.Use) < len(amounts) {
				amounts[s.Use] = seconds(s)
			}
		}
		uses, idle, trusted := amounts.ByName()
		for _, group := range []map[string]float64{uses, idle, trusted} {
			for name, s := range group {
				group[name] = ms(s)
			}
		}
		return object{"slot_seconds": uses, "idle_seconds": idle, "trusted_slot_seconds": trusted}
	}
	all := slotTime((*pb.SlotTime).GetSlotSeconds)
	phases, holdups, last, slow, failing := []object{}, []object{}, []object{}, []object{}, []object{}
	for _, p := range t.Phases {
		phases = append(phases, object{"name": p.Name, "half_s": p.HalfS, "ninety_s": p.NinetyS, "last_s": p.LastS})
	}
	for _, h := range t.Holdups {
		holdups = append(holdups, object{"from_s": ms(h.FromS), "until_s": ms(h.UntilS), "reason": h.Reason})
	}
	for _, job := range t.LastJobs {
		last = append(last, object{"job": job.Job, "started_s": job.StartedS, "ended_s": job.EndedS, "cause": terminal.Word(job.Cause, "JOB_CAUSE_"), "why": job.Why, "seconds": parts(job.Parts)})
	}
	for _, m := range t.SlowMachines {
		slow = append(slow, object{"worker": m.Worker, "runs": m.Runs, "times_as_long": ms(m.TimesAsLong)})
	}
	for _, m := range t.FailingMachines {
		failing = append(failing, object{"worker": m.Worker, "lost_runs": m.LostRuns, "refuted_runs": m.RefutedRuns})
	}
	for name, value := range (object{
		"batch": t.Batch, "ended": t.Ended, "seconds": t.Seconds, "limit_seconds": orNull(t.LimitSeconds), "ratio": orNull(t.Ratio),
		"work_slot_seconds": ms(t.WorkSlotSeconds), "mean_slots": orNull(t.MeanSlots), "findings": append([]string{}, t.Findings...), "phases": phases,
		"job_seconds": spread(t.JobSeconds), "run_seconds": spread(t.RunSeconds), "mean_job_seconds": parts(t.MeanJob),
		"until_90": slotTime((*pb.SlotTime).GetUntilNinety), "holdups": holdups, "last_jobs": last, "slow_machines": slow,
		"failing_machines": failing, "lost_runs": t.LostRuns, "jobs_that_lost_runs": append([]string{}, t.JobsThatLostRuns...),
	}) {
		all[name] = value
	}
	return all
}
