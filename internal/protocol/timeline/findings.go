package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	maxFindings = 4
	// A loss is worth a sentence if it is this share of the batch's time.
	leastLoss = 0.05
)

// summary puts a batch's time beside its limit.
func summary(t *pb.Timeline) string {
	text := fmt.Sprintf("%s has run for %s.", t.Batch, Seconds(t.Seconds))
	if t.Ended {
		text = fmt.Sprintf("%s took %s.", t.Batch, Seconds(t.Seconds))
	}
	basis := fmt.Sprintf("twice its runs' time is %s, and there were %.1f slots on average.", Seconds(t.WorkSlotSeconds), t.MeanSlots)
	switch {
	case t.Ratio > 0:
		return fmt.Sprintf("%s That is %.2f times its limit of %s: %s", text, t.Ratio, Seconds(t.LimitSeconds), basis)
	case t.LimitSeconds > 0:
		return fmt.Sprintf("%s If the jobs to come are like those that have ended, its limit is %s: %s", text, Seconds(t.LimitSeconds), basis)
	case t.WorkSlotSeconds > 0 && !t.Ended:
		return text
	case t.WorkSlotSeconds > 0:
		return fmt.Sprintf("%s Twice its runs' time is %s. Its slots were not counted throughout, so its limit is unknown.", text, Seconds(t.WorkSlotSeconds))
	case t.Ended:
		return text + " No run of it ended."
	}
	return text + " Its limit is unknown until a job has ended."
}

// findings words the largest losses. Each is measured in the batch's own time: slot-seconds over the slots that were there.
func findings(t *pb.Timeline, s *Sheet, b *ledgerpb.Batch) (sentences []string) {
	type loss struct {
		seconds float64
		text    string
	}
	var losses []loss
	lose := func(seconds float64, format string, args ...any) {
		if seconds > 0 && seconds >= leastLoss*t.Seconds {
			losses = append(losses, loss{seconds, fmt.Sprintf(format, args...)})
		}
	}
	percent := func(seconds float64) string { return fmt.Sprintf("%.0f%%", 100*seconds/s.untilS) }
	for _, time := range t.SlotTime {
		lost := time.SlotSeconds / t.MeanSlots
		switch {
		case t.MeanSlots == 0 || !offered(time.Use) || time.Use == heldUp:
		case time.Use == computing && t.Ended:
			extra := lost - t.WorkSlotSeconds/t.MeanSlots
			lose(extra, "%s of the slots' time went to runs beyond two for each job, to runs that never ended, or to starting runs.", percent(extra))
		case time.Use != computing:
			lose(lost, "For %s of their time, slots were %s.", percent(lost), time.Words)
		}
	}
	for i, h := range t.Holdups {
		alike := func(other *pb.Holdup) bool { return KindOfWait(other.Reason) == KindOfWait(h.Reason) }
		if slices.IndexFunc(t.Holdups, alike) < i {
			continue
		}
		var heldS float64
		for _, other := range t.Holdups {
			if alike(other) {
				heldS += other.UntilS - other.FromS
			}
		}
		lose(heldS, "For %s it was held up: %s.", Seconds(heldS), strings.TrimSuffix(h.Reason, "."))
	}
	if most, least, atS := s.fall(); least < 0.75*most {
		lose((1-least/most)*(s.untilS-atS), "The fleet shrank from %.0f slots to %.0f, after about %s.", most, least, Seconds(atS))
	}
	slices.SortStableFunc(losses, func(a, b loss) int { return cmp.Compare(b.seconds, a.seconds) })
	for _, l := range losses[:min(len(losses), maxFindings)] {
		sentences = append(sentences, l.text)
	}
	if t.LostRuns > 0 {
		runs := fmt.Sprint(t.LostRuns, " runs were")
		if t.LostRuns == 1 {
			runs = "1 run was"
		}
		sentences = append(sentences, runs+" lost or given back. Unless its machine returns, a trusted worker must finish such a run: `twinstep workers trust` adds one.")
	}
	if len(t.SlowMachines) > 0 {
		m := t.SlowMachines[0]
		sentences = append(sentences, fmt.Sprintf("The slowest machine, %s, took %.1f times as long as others did for the same jobs.", m.Worker, m.TimesAsLong))
	}
	if longest := 2 * t.RunSeconds.GetLongest(); t.Ended && t.LimitSeconds > 0 && longest > max(1.1*t.LimitSeconds, t.Seconds/2) && !b.Options.GetBothAtOnce() {
		sentences = append(sentences, fmt.Sprintf("More slots would not have helped: the longest run and its check take %s, one after the other.", Seconds(longest)))
	}
	return sentences
}

// fall returns the most slots that were there, the mean after they had first fallen by a quarter from that, and when they had.
func (s *Sheet) fall() (most, after, atS float64) {
	var later float64
	for column := 0; s.overlap(column, 0, s.untilS) >= s.columnS/2 && s.columnS > 0; column++ {
		switch slots := s.offered(column) / s.width(column); {
		case atS > 0:
			later += s.offered(column)
			after = later / (min(float64(column+1)*s.columnS, s.untilS) - atS)
		case slots < 0.75*most:
			atS, later, after = float64(column)*s.columnS, s.offered(column), slots
		default:
			most = max(most, slots)
			after = most
		}
	}
	return most, after, atS
}

// Seconds words a time to about three figures.
func Seconds(s float64) string {
	switch d := time.Duration(s * float64(time.Second)); {
	case s < 0.1:
		return fmt.Sprintf("%.3f s", s)
	case s < 1:
		return fmt.Sprintf("%.2f s", s)
	case s < 100:
		return fmt.Sprintf("%.1f s", s)
	case d < 100*time.Minute:
		return fmt.Sprintf("%.1f min", d.Minutes())
	default:
		return fmt.Sprintf("%.1f h", d.Hours())
	}
}
