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
	return text + " Its limit is not known yet."
}

// findings words the largest losses. Each is measured in the batch's own time: slot-seconds over the slots that were there.
func findings(t *pb.Timeline, s *Sheet, jobs *sums, b *ledgerpb.Batch) (sentences []string) {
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
	if f := s.fall(); f.mean < f.from*(1-leastLoss) {
		lose((1-f.mean/f.from)*(s.untilS-f.atS), "After about %s the fleet shrank, from %.0f slots to as few as %.0f.", Seconds(f.atS), f.from, f.least)
	}
	if len(t.SlowMachines) > 0 {
		slowest, lostMs := t.SlowMachines[0], 0.0
		for _, m := range jobs.machines {
			if m.slow() {
				lostMs += m.ownMs - m.partnerMs
			}
		}
		lose(lostMs/1000/max(t.MeanSlots, 1), "The slowest machine, %s, took %.1f times as long as others did for the same jobs.", slowest.Worker, slowest.TimesAsLong)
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
	if longest := 2 * jobs.longestMs / 1000; t.Ended && t.LimitSeconds > 0 && longest > max(1.1*t.LimitSeconds, t.Seconds/2) && !b.Options.GetBothAtOnce() {
		sentences = append(sentences, fmt.Sprintf("More slots would not have helped: the longest job and its check take %s, one after the other.", Seconds(longest)))
	}
	return sentences
}

// A fall is the first time that the slots were a quarter fewer than they had been, and how many there were from then on.
type fall struct{ atS, from, least, mean float64 }

func (s *Sheet) fall() (f fall) {
	var later float64
	for column := 0; s.columnS > 0 && s.overlap(column, 0, s.untilS) >= s.columnS/2; column++ {
		slots := s.offered(column) / s.width(column)
		if f.atS == 0 && slots >= 0.75*f.from {
			most := max(f.from, slots)
			f = fall{from: most, least: most, mean: most}
			continue
		}
		f.atS, f.least, later = cmp.Or(f.atS, float64(column)*s.columnS), min(f.least, slots), later+s.offered(column)
		f.mean = later / (float64(column)*s.columnS + s.width(column) - f.atS)
	}
	return f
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
