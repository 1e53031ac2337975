package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An Answer says in a word whether a batch can be trusted.
type Answer string

// The answers, from the worst to the best. A batch gets the worst that applies.
const (
	No         Answer = "no"          // an accepted output is wrong, or none was accepted
	NotYet     Answer = "not-yet"     // jobs or recalls have yet to end
	CheckFirst Answer = "check-first" // there is a reason to check some results, and nobody has
	Partly     Answer = "partly"      // the accepted results are sound, but some jobs have none
	Yes        Answer = "yes"
)

// A Summary is a report in sentences.
type Summary struct {
	Answer   Answer    `json:"answer"`
	Headline string    `json:"headline"`
	Next     Line      `json:"next"` // the reason for the answer, and what to do about it
	Sections []Section `json:"sections"`
}

// A Section has at least one line.
type Section struct {
	Title string `json:"title"`
	Lines []Line `json:"lines"`
}

// A Line may come with a command that shows or does more, and may be about one job.
type Line struct {
	Text    string `json:"text"`
	Command string `json:"command,omitempty"`
	Job     string `json:"job,omitempty"`
	Grave   bool   `json:"grave,omitempty"` // it tells of something that is proved wrong
}

type explainer struct {
	*pb.BatchReport
	batch *pb.Batch
}

// Explain puts a report into sentences.
func Explain(r *pb.BatchReport) Summary {
	e := explainer{r, r.Batch}
	var s Summary
	s.Answer, s.Headline, s.Next = e.answer()
	s.Sections = []Section{
		{"Results", e.results()}, {"Wrong runs", e.wrongRuns()}, {"Recalls", e.recalls()}, {"Alarms", e.alarms()}, {"Collusion", e.exposure()},
	}
	return s
}

func (e explainer) command(verb string, rest ...string) string {
	return strings.Join(append([]string{"twinstep", verb, e.batch.Name}, rest...), " ")
}

func (e explainer) unended() uint32 { return e.batch.Jobs - e.batch.Accepted - e.lost() }

func (e explainer) lost() uint32 { return e.batch.BothWrong + e.batch.Unresolved }

func (e explainer) answer() (Answer, string, Line) {
	switch b, answer := e.batch, usable.OfBatch(e.batch); {
	case answer == usable.Alarmed:
		return No, fmt.Sprintf("No, because %s wrong.", count(b.Alarms, "accepted output is", "accepted outputs are")), Line{
			Text: "Delete any copy of what is listed under Alarms, and whatever you made from it. Then run it again.", Command: e.command("retry"),
		}
	case b.Paused != "":
		return NotYet, "Not yet. The batch is paused.", Line{Text: "It was paused because " + strings.TrimSuffix(b.Paused, ".") + ".", Command: e.command("resume")}
	case answer == usable.Unended:
		return NotYet, fmt.Sprintf("Not yet. %s not ended.", count(e.unended(), "job has", "jobs have")),
			Line{Text: "No accepted output has been found wrong so far.", Command: e.command("wait")}
	case answer == usable.Recalled:
		return NotYet, fmt.Sprintf("Not yet. %s for a recall.", count(b.OpenRecalls, "result waits", "results wait")),
			Line{Text: "Recalls are further runs of accepted jobs, and checks that outlive a stop. They are explained below.", Command: e.command("wait")}
	case answer == usable.Blocked:
		return CheckFirst, fmt.Sprintf("Check %s first.", count(b.BlockedRecalls-b.LostOutputs, "result", "results")), Line{
			Text: "Their recall cannot be made at present. It goes on by itself once a third party has a worker. An audit also settles it. " +
				"If a drop has deleted a job's inputs, neither can help: once you believe it, run `twinstep workers vouch` for each of its workers that is in doubt. To reinstate one is not enough. " +
				"If a job was accepted before an upgrade and gives another output since, nobody is blamed: `twinstep retry` runs it as a new job.",
			Command: "twinstep audit " + append(b.RecalledSources, b.Name)[0],
		}
	case b.Accepted == 0:
		return No, "No, because no job has a result.", Line{Text: "The reasons are below.", Command: e.command("results")}
	case e.Doubtful > 0:
		return CheckFirst, fmt.Sprintf("Check %s first.", count(e.Doubtful, "result", "results")), Line{
			Text: "No output is known to be wrong, but a worker or an owner that vouched here has been found wrong, taken off work or left unchecked, " +
				"and nobody has repeated its run. An audit settles it.",
			Command: e.auditOfDoubtful(),
		}
	case e.BuiltOnDoubtful > 0:
		return CheckFirst, fmt.Sprintf("Check what %s built on first.", count(e.BuiltOnDoubtful, "result was", "results were")), Line{
			Text: fmt.Sprintf("No output is known to be wrong, but a worker or an owner that vouched in %s has been found wrong or taken off work, "+
				"and nobody has repeated its run. An audit settles it.", strings.Join(e.DoubtfulSources, " and ")),
			Command: "twinstep audit " + e.DoubtfulSources[0],
		}
	case e.Unread != nil:
		return CheckFirst, fmt.Sprintf("Check first, because %s from an earlier job.", count(e.Unread.Jobs, "job never opened what it was given", "jobs never opened what they were given")), Line{
			Text:    "Every output is what the program computes, but it may have begun from the start again. If it looks for a file under another name, rename the file.",
			Command: "twinstep sweep --help",
		}
	case e.BuiltOnUnread != nil:
		batch, _, _ := strings.Cut(e.BuiltOnUnread.Reason, "/")
		return CheckFirst, fmt.Sprintf("Check what %s built on first.", count(e.BuiltOnUnread.Jobs, "result was", "results were")), Line{
			Text: fmt.Sprintf("%s descends from %s, which never opened what it was given from an earlier job, and may have begun from the start again.",
				e.BuiltOnUnread.FirstJob, e.BuiltOnUnread.Reason),
			Command: "twinstep report " + batch,
		}
	case answer == usable.Lost:
		return Partly, fmt.Sprintf("Partly. %s lost.", count(b.LostOutputs, "output is", "outputs are")), Line{
			Text: "Nothing is known against any result, but a lost output cannot be computed again while an input or the program is lost too. " +
				"Submit the same file again, or add the same program again, to upload it.",
			Command: e.command("results"),
		}
	case answer == usable.NotAccepted:
		next := Line{Text: fmt.Sprintf("The %s be used.", count(b.Accepted, "accepted result can", "accepted results can")), Command: e.command("retry")}
		if b.Failed == e.lost() {
			next.Text, next.Command = next.Text+" A job that failed would fail in the same way again. Its log may say why.", e.command("logs", "JOB")
		}
		return Partly, fmt.Sprintf("Partly. %s no result.", count(e.lost(), "job has", "jobs have")), next
	}
	reason := "Two parties agreed on each result, and no run differed."
	if slices.ContainsFunc(e.Workers, func(w *pb.WorkerReport) bool { return len(w.Faults) > 0 || w.Refuted+w.Drifts > 0 }) {
		reason = "Two parties agreed on each result. Some runs differed: they were thrown out, and are listed below."
	}
	return Yes, "Yes. Every job is accepted.", Line{Text: reason}
}

// auditOfDoubtful returns the smallest audit that one command can name.
func (e explainer) auditOfDoubtful() string {
	for _, w := range e.Workers {
		if w.Doubtful == e.Doubtful {
			return e.command("audit", "--worker", w.Owner+"/"+w.Name)
		}
	}
	return e.command("audit")
}

func (e explainer) results() []Line {
	b := e.batch
	text := fmt.Sprintf("%s of %s accepted", number(b.Accepted), count(b.Jobs, "job", "jobs"))
	if b.Alarms > 0 {
		text += fmt.Sprintf(". With the wrong outputs left out, %s", count(e.OnTrustedReplay+e.OnThreeOwners+e.OnTwoOwners, "remains", "remain"))
	}
	lines := []Line{{Text: text + "."}}
	rest := e.lost()
	for _, s := range e.Shortfalls {
		rest -= s.Jobs
		which := s.FirstJob + " has"
		if s.Jobs > 1 {
			which = fmt.Sprintf("%s and %s more have", s.FirstJob, number(s.Jobs-1))
		}
		lines = append(lines, Line{Text: fmt.Sprintf("%s no result: %s.", which, strings.TrimSuffix(s.Reason, ".")), Job: s.FirstJob})
	}
	if rest > 0 {
		lines = append(lines, Line{Text: count(rest, "more has", "more have") + " no result, for other reasons.", Command: e.command("results")})
	}
	if u := e.Unread; u != nil {
		lines = append(lines, Line{Job: u.FirstJob, Text: fmt.Sprintf("%s never opened an input that came from an earlier job. %s did not open %s.",
			count(u.Jobs, "job", "jobs"), u.FirstJob, u.Reason)})
	}
	if e.CancelledBy != "" {
		lines = append(lines, Line{Text: fmt.Sprintf("The batch was cancelled by %s.", e.CancelledBy)})
	}
	if b.LostOutputs > 0 {
		text := count(b.LostOutputs, "output is", "outputs are") + " lost from storage. Such a job is run again, and its output is checked against the accepted digest."
		lines = append(lines, Line{Text: text, Command: e.command("results")})
	}
	if b.DroppedMs != 0 {
		lines = append(lines, Line{Text: "The operator has dropped the outputs, so they can no longer be downloaded."})
	}
	return lines
}

// wrongRuns gives each worker at fault a line, and all drift one line after those.
func (e explainer) wrongRuns() (lines []Line) {
	var drifts, drifters, unlisted uint32
	for _, w := range e.Workers {
		drifts, drifters = drifts+w.Drifts, drifters+min(w.Drifts, 1)
		if line, worthALine := explainWorker(w); worthALine && len(lines) < maxListed {
			lines = append(lines, line)
		} else if worthALine {
			unlisted++
		}
	}
	if unlisted > 0 {
		lines = append(lines, Line{Text: count(unlisted, "more worker is", "more workers are") + " not listed here.", Command: e.command("report", "--json")})
	}
	if lines == nil {
		lines = []Line{{Text: "No worker was convicted or refuted."}}
	}
	if e.batch.OpenDisputes > 0 {
		lines = append(lines, Line{Text: count(e.batch.OpenDisputes, "dispute is", "disputes are") + " still open."})
	}
	if drifts > 0 {
		lines = append(lines, Line{Command: e.command("verdicts", "--kind", "drift"), Text: fmt.Sprintf(
			"%s on %s drifted, and %s not used. Drift is an honest numerical difference, and no fault.",
			count(drifts, "run", "runs"), count(drifters, "worker", "workers"), plural(drifts, "was", "were"))})
	}
	return lines
}

func explainWorker(w *pb.WorkerReport) (line Line, worthALine bool) {
	who := w.Owner + "/" + w.Name
	switch faults := uint32(len(w.Faults)); {
	case faults > 0:
		line = Line{Text: fmt.Sprintf("%s was convicted of %s.", who, count(faults, "fault", "faults")), Command: fmt.Sprint("twinstep evidence ", w.Faults[0]), Grave: true}
		if w.Retakes > 0 {
			line.Text += fmt.Sprintf(" It could not repeat its own step in %s, as after a flipped bit.", count(w.Retakes, "run", "runs"))
		}
	case w.Refuted > 0:
		line = Line{Grave: true, Text: fmt.Sprintf("%s had %s refuted by the referee, with no signed evidence for a conviction.", who, count(w.Refuted, "run", "runs"))}
		if w.Standing != "" && w.Standing != unconfirmed {
			line.Text = fmt.Sprintf("%s had %s refuted by the referee, and is now %s.", who, count(w.Refuted, "run", "runs"), w.Standing)
		}
	case w.Standing == unconfirmed:
		line.Text = who + " was not found wrong in this batch, but its earlier runs need another check."
	case w.Standing != "":
		line.Text = fmt.Sprintf("%s was not found wrong in this batch, but is now %s.", who, w.Standing)
	default:
		return line, false
	}
	if w.Vouched == 0 {
		line.Text += " No accepted result rests on it."
		return line, true
	}
	line.Text += fmt.Sprintf(" It vouched for %s", count(w.Vouched, "accepted result", "accepted results"))
	if w.Doubtful > 0 {
		line.Text += fmt.Sprintf(", of which %s not been checked again", count(w.Doubtful, "has", "have"))
	}
	line.Text += "."
	return line, true
}

func (e explainer) recalls() []Line {
	recalled := e.RecallsConfirmed + e.RecallsWithAlarm + e.RecallsWithWrongTrace + e.batch.OpenRecalls + e.batch.BlockedRecalls
	if recalled == 0 {
		return []Line{{Text: "No result was recalled."}}
	}
	lines := []Line{{Text: count(recalled, "result was", "results were") + " recalled. That happens when a worker or an owner that vouched " +
		"is found wrong elsewhere, in an audit, and when an output is lost."}}
	if sources := e.batch.RecalledSources; len(sources) > 0 {
		lines = append(lines, Line{Text: fmt.Sprintf("That counts the jobs that were built on recalled results of %s.", strings.Join(sources, " and "))})
	}
	add := func(n uint32, one, many string, grave bool) {
		if n > 0 {
			lines = append(lines, Line{Text: count(n, one, many), Grave: grave})
		}
	}
	add(e.RecallsWithAlarm, "turned out to be wrong, and has an alarm.", "turned out to be wrong, and have alarms.", true)
	add(e.RecallsWithWrongTrace, "went wrong on the way, but its output is right.", "went wrong on the way, but their outputs are right.", true)
	add(e.RecallsConfirmed, "was confirmed.", "were confirmed.", false)
	add(e.batch.OpenRecalls, "is still being checked.", "are still being checked.", false)
	add(e.batch.BlockedRecalls, "cannot be checked at present.", "cannot be checked at present.", false)
	return lines
}

func (e explainer) alarms() (lines []Line) {
	for _, alarm := range e.Alarms {
		text := fmt.Sprintf("The output of %s is wrong: %s.", alarm.Job, alarm.Reason)
		if content.Failed(alarm.Accepted) {
			text = fmt.Sprintf("The failure of %s is false: %s.", alarm.Job, alarm.Reason)
		}
		if len(alarm.Workers) > 0 {
			text += fmt.Sprintf(" %s vouched for it.", strings.Join(alarm.Workers, " and "))
		}
		lines = append(lines, Line{Text: text, Job: alarm.Job, Grave: true})
	}
	if rest := e.batch.Alarms - uint32(len(lines)); rest > 0 {
		lines = append(lines, Line{Text: count(rest, "more is", "more are") + " wrong too.", Command: e.command("alarms"), Grave: true})
	}
	if lines == nil {
		return []Line{{Text: "No accepted output has been shown to be wrong."}}
	}
	return lines
}

func (e explainer) exposure() (lines []Line) {
	if e.OnTwoOwners > 0 {
		text := fmt.Sprintf("%s on the word of two parties. Such a result can be wrong only if both colluded or failed in the same way.",
			count(e.OnTwoOwners, "result rests", "results rest"))
		lines = append(lines, Line{Text: text})
	}
	if e.OnLargestPair > 1 {
		text := fmt.Sprintf("The pair with the most is %s, with %s. An audit can replay a sample.", strings.Join(e.LargestPair, " and "), number(e.OnLargestPair))
		lines = append(lines, Line{Text: text, Command: e.command("audit", "--share", e.shareToAudit())})
	}
	if e.Finished > 0 {
		lines = append(lines, Line{Text: fmt.Sprintf("In %s a worker was lost, and a trusted worker took the steps that it had not signed for.", count(e.Finished, "job", "jobs"))})
	}
	if e.InLegs > 0 {
		lines = append(lines, Line{Text: fmt.Sprintf("%s ran in legs, %s in all, and each leg had its own pair. "+
			"One honest worker was not enough there: every pair needed one. Each such job counts here as its weakest leg does.", count(e.InLegs, "job", "jobs"), number(e.Legs))})
	}
	if e.TakenOver > 0 {
		lines = append(lines, Line{Text: fmt.Sprintf("In %s a machine of an interchangeable owner (%.200s) took over a run that another had lost. "+
			"One honest worker was not enough there: its whole owner had to be honest.", count(e.TakenOver, "job", "jobs"), strings.Join(e.Interchangeable, ", "))})
	}
	if e.OnThreeOwners > 0 {
		lines = append(lines, Line{Text: count(e.OnThreeOwners, "result was", "results were") + " also confirmed by a third party."})
	}
	if e.OnTrustedReplay > 0 {
		lines = append(lines, Line{Text: count(e.OnTrustedReplay, "result was", "results were") + " replayed on a trusted worker, which rules collusion out."})
	}
	if e.Ancestors > 0 {
		text := fmt.Sprintf("The batch was built on %s, of which %s on two parties. It is only as sound as they are.",
			count(e.Ancestors, "earlier result", "earlier results"), count(e.AncestorsOnTwoOwners, "rests", "rest"))
		if e.MoreAncestors {
			text += " The chain goes back further. The older results are not in that count, but their alarms and recalls count, and so do their workers that were found wrong or taken off work."
		}
		lines = append(lines, Line{Text: text})
	}
	if e.OnTwoOwners+e.AncestorsOnTwoOwners == 0 && e.unended() == 0 {
		lines = append(lines, Line{Text: "No usable result rests on two parties alone."})
	}
	if e.batch.Options.GetBothAtOnce() {
		return append(lines, Line{Text: "This batch opted out of blind pairing (--both-at-once), so two colluders could tell when they held " +
			"both runs of a job, and lie with little risk."})
	}
	return append(lines, e.odds()...)
}

// odds states the chance that colluders had in this batch's draws.
func (e explainer) odds() []Line {
	odds := e.batch.Odds
	if odds == nil {
		return []Line{{Text: "No checker has been drawn."}}
	}
	slots := uint32(min(odds.LeastWeight, math.MaxUint32))
	text := fmt.Sprintf("Each checker was drawn after the result that it checked was logged, among at least %s. ", count(slots, "declared slot", "declared slots"))
	if slots == 1 {
		text += "With so few, a party could tell who would check it: the results are safe only if no two parties collude."
	} else {
		text += fmt.Sprintf("So a liar's accomplices had a chance of at most 1 in %s of checking it, for each slot of theirs.", number(slots))
	}
	lines := []Line{{Text: text}}
	if odds.SecondDraws > 0 {
		lines = append(lines, Line{Text: fmt.Sprintf("%s of its %s followed one that came to nothing. Each draw that was missed had to be made up for by another that agreed.",
			number(odds.SecondDraws), count(odds.Draws, "draw", "draws"))})
	}
	return lines
}

// shareToAudit suggests about a hundred replays, which would very likely find a lie in one job in twenty.
func (e explainer) shareToAudit() string {
	return strconv.FormatFloat(min(1, 100/float64(e.batch.Accepted)), 'g', 1, 64)
}

// number writes 40000 as 40,000.
func number(n uint32) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", number(n/1000), n%1000)
}

func plural(n uint32, one, many string) string {
	if n == 1 {
		return one
	}
	return many
}

func count(n uint32, one, many string) string { return number(n) + " " + plural(n, one, many) }
