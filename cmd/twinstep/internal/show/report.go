package show

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const reportColumns = 96

// Report shows whether a batch can be trusted.
func Report(out *terminal.Output, r *pb.BatchReport) error {
	s := report.Explain(r)
	if out.JSON {
		return terminal.WriteJSON(out, reportJSON(r, s))
	}
	colour := map[report.Answer]terminal.Colour{report.Yes: terminal.Green, report.No: terminal.Red}[s.Answer]
	question := fmt.Sprintf("Can %s be trusted?", r.Batch.Name)
	fmt.Fprintln(out, terminal.Printable(question), terminal.Paint(os.Stdout, cmp.Or(colour, terminal.Yellow), s.Headline))
	reportLine(out, "", s.Next)
	for _, section := range s.Sections {
		fmt.Fprintf(out, "\n%s\n", terminal.Paint(os.Stdout, terminal.Bold, section.Title))
		for _, line := range section.Lines {
			reportLine(out, "  - ", line)
		}
	}
	return nil
}

// reportLine wraps a line's text, and puts its command below.
func reportLine(out *terminal.Output, bullet string, line report.Line) {
	var colour terminal.Colour
	if line.Grave {
		colour = terminal.Red
	}
	indent, row := strings.Repeat(" ", len(bullet)), bullet
	for _, word := range strings.Fields(terminal.Printable(line.Text)) {
		if len(row) > len(indent) && len(row)+len(word) > reportColumns {
			fmt.Fprintln(out, terminal.Paint(os.Stdout, colour, row[:len(row)-1]))
			row = indent
		}
		row += word + " "
	}
	fmt.Fprintln(out, terminal.Paint(os.Stdout, colour, row[:len(row)-1]))
	if line.Command != "" {
		out.Line("%s  $ %s", indent, line.Command)
	}
}

func reportJSON(r *pb.BatchReport, s report.Summary) any {
	workers := []any{}
	for _, w := range r.Workers {
		faults := []string{}
		for _, id := range w.Faults {
			faults = append(faults, strconv.FormatUint(id, 10))
		}
		workers = append(workers, map[string]any{
			"owner": w.Owner, "worker": w.Name, "standing": w.Standing, "faults": faults,
			"retakes": w.Retakes, "refuted": w.Refuted, "drifts": w.Drifts, "vouched": w.Vouched, "doubtful": w.Doubtful,
		})
	}
	b := r.Batch
	return map[string]any{
		"batch": b.Name, "answer": s.Answer, "headline": s.Headline, "jobs": b.Jobs, "accepted": b.Accepted, "alarms": b.Alarms, "workers": workers,
		"recalls": map[string]any{
			"open": b.OpenRecalls, "blocked": b.BlockedRecalls, "confirmed": r.RecallsConfirmed, "alarm": r.RecallsWithAlarm,
			"wrong_trace": r.RecallsWithWrongTrace,
		},
		"on_trusted_replay": r.OnTrustedReplay, "on_three_owners": r.OnThreeOwners, "on_two_owners": r.OnTwoOwners,
		"lost_outputs": b.LostOutputs, "ancestors": r.Ancestors, "built_on_doubtful": r.BuiltOnDoubtful, "with_unread_inputs": r.Unread.GetJobs(),
		"built_on_unread": r.BuiltOnUnread.GetJobs(),
		"doubtful":        r.Doubtful, "blind_pairing": !b.Options.GetBothAtOnce(),
		"odds": map[string]any{"draws": b.Odds.GetDraws(), "second_draws": b.Odds.GetSecondDraws(), "least_weight": b.Odds.GetLeastWeight()},
	}
}

func netUnits(a *pb.Account) float64 { return a.Confirmed.Units - a.Reversed.Units }

// Accounts shows confirmed work.
var Accounts = View[*pb.Account]{
	none:    "No work was confirmed in that period.",
	headers: []string{"OWNER", "WORKER", "LAB", "PROGRAM", "JOBS", "STEPS", "UNITS", "REVERSED-JOBS", "REVERSED-UNITS", "NET-UNITS"},
	cells: func(a *pb.Account) []any {
		units := func(n float64) terminal.Cell { return terminal.Cell{Text: fmt.Sprintf("%.2f", n), Right: true} }
		return []any{a.Owner, a.Worker, a.Lab, fmt.Sprintf("%.16s", programName(a.Program)), a.Confirmed.Jobs, a.Confirmed.Steps, units(a.Confirmed.Units),
			a.Reversed.Jobs, units(a.Reversed.Units), units(netUnits(a))}
	},
	json: func(a *pb.Account) any {
		object := map[string]any{}
		for i, value := range accountFields(a) {
			object[accountColumns[i]] = value
		}
		return object
	},
}

var accountColumns = []string{"owner", "worker", "lab", "program", "jobs", "steps", "units", "reversed_jobs", "reversed_steps", "reversed_units", "net_units"}

func accountFields(a *pb.Account) []any {
	return []any{a.Owner, a.Worker, a.Lab, fmt.Sprintf("%x", a.Program), a.Confirmed.Jobs, a.Confirmed.Steps, a.Confirmed.Units,
		a.Reversed.Jobs, a.Reversed.Steps, a.Reversed.Units, netUnits(a)}
}

// AccountsAsCSV has the same columns as the JSON. No name can start a spreadsheet's
// formula, because the coordinators allow none that starts with a sign.
func AccountsAsCSV(out *terminal.Output, accounts []*pb.Account) error {
	rows := [][]string{accountColumns}
	for _, a := range accounts {
		var row []string
		for _, value := range accountFields(a) {
			if units, isUnits := value.(float64); isUnits {
				value = strconv.FormatFloat(units, 'f', 6, 64)
			}
			row = append(row, fmt.Sprint(value))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(out).WriteAll(rows)
}
