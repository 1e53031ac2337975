package timeline

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// These bound a sheet to 15 kB, and most have 2.
const (
	// When a batch outgrows its columns, each two become one. So all nodes' columns line up.
	maxColumns        = 64
	narrowestColumnS  = 0.125
	maxHoldups        = 12
	maxHoldupBytes    = 600
	holdupsJoinWithin = 2.0
)

// LongestLogGap returns the seconds after which a node must log its sheet again, in a batch of some age. One that dies loses no more.
func LongestLogGap(ageS float64) float64 { return min(max(ageS/16, 3), 60) }

// A Sheet is slot-seconds by use, in columns of time from a batch's submission. Its zero value is empty.
type Sheet struct {
	columnS, untilS float64
	rows            [uses][]float64
	holdups         []*pb.Holdup
}

// Add spreads amounts evenly over a span of time. The part that is before the submission, or after endS, is left out.
func (s *Sheet) Add(amounts Amounts, fromS, untilS, endS float64) {
	spanS := untilS - fromS
	if fromS, untilS = max(fromS, 0), min(untilS, endS); untilS <= fromS {
		return
	}
	s.reach(untilS)
	for column := int(fromS / s.columnS); float64(column)*s.columnS < untilS; column++ {
		share := s.overlap(column, fromS, untilS) / spanS
		for use, amount := range amounts {
			s.add(Use(use), column, share*amount)
		}
	}
}

// add takes a negative amount from the latest columns, since that is where the wrong guess went.
func (s *Sheet) add(use Use, column int, amount float64) {
	row := s.rows[use]
	if amount > 0 {
		row = append(row, make([]float64, max(column+1-len(row), 0))...)
		row[column] += amount
	}
	for column = min(column, len(row)-1); amount < 0 && column >= 0; column-- {
		row[column], amount = max(row[column]+amount, 0), min(row[column]+amount, 0)
	}
	s.rows[use] = row
}

func (s *Sheet) overlap(column int, fromS, untilS float64) float64 {
	return max(min(untilS, float64(column+1)*s.columnS)-max(fromS, float64(column)*s.columnS), 0)
}

// reach widens the columns until they cover a time.
func (s *Sheet) reach(untilS float64) {
	s.untilS = max(s.untilS, untilS)
	for s.columnS = max(s.columnS, narrowestColumnS); s.columnS*maxColumns < s.untilS; s.columnS *= 2 {
		for use, row := range s.rows {
			halved := make([]float64, (len(row)+1)/2)
			for column, amount := range row {
				halved[column/2] += amount
			}
			s.rows[use] = halved
		}
	}
}

// Hold notes why the batch was held up for a span of time.
func (s *Sheet) Hold(reason string, fromS, untilS float64) {
	reason = strings.ToValidUTF8(reason[:min(len(reason), maxHoldupBytes)], "")
	s.untilS = max(s.untilS, untilS)
	for _, h := range s.holdups {
		if fromS < h.UntilS+holdupsJoinWithin && h.FromS < untilS+holdupsJoinWithin && KindOfWait(h.Reason) == KindOfWait(reason) {
			h.FromS, h.UntilS = min(h.FromS, fromS), max(h.UntilS, untilS)
			if len(reason) > len(h.Reason) { // a count in it is then nearer to its largest
				h.Reason = reason
			}
			return
		}
	}
	if len(s.holdups) == maxHoldups {
		shortest := slices.MinFunc(s.holdups, func(a, b *pb.Holdup) int { return cmp.Compare(a.UntilS-a.FromS, b.UntilS-b.FromS) })
		s.holdups = slices.DeleteFunc(s.holdups, func(h *pb.Holdup) bool { return h == shortest })
	}
	s.holdups = append(s.holdups, &pb.Holdup{FromS: max(fromS, 0), UntilS: untilS, Reason: reason})
}

// KindOfWait makes the reasons for a wait equal that differ only in a count.
func KindOfWait(reason string) string {
	return strings.Join(strings.FieldsFunc(reason, unicode.IsDigit), "")
}

// Record returns the sheet as it is logged.
func (s *Sheet) Record() *ledgerpb.Sheet {
	s.reach(s.untilS)
	record := &ledgerpb.Sheet{UntilS: s.untilS, ColumnS: s.columnS}
	for use, row := range s.rows {
		if len(row) > 0 {
			stored := &ledgerpb.SheetRow{Use: Use(use), SlotSeconds: make([]float32, len(row))}
			for column, amount := range row {
				stored.SlotSeconds[column] = float32(amount)
			}
			record.Rows = append(record.Rows, stored)
		}
	}
	for _, h := range s.holdups {
		record.Holdups = append(record.Holdups, &pb.Holdup{FromS: h.FromS, UntilS: h.UntilS, Reason: h.Reason})
	}
	return record
}

// Merge adds a sheet that has been logged.
func (s *Sheet) Merge(record *ledgerpb.Sheet) {
	s.reach(record.UntilS)
	for _, row := range record.Rows {
		for column, amount := range row.SlotSeconds {
			s.add(row.Use, int(float64(column)*record.ColumnS/s.columnS), float64(amount))
		}
	}
	for _, h := range record.Holdups {
		s.Hold(h.Reason, h.FromS, h.UntilS)
	}
}

// merged adds up the sheets of all nodes. They were logged at different times, so while the batch runs it stops at the
// oldest of them, or the fleet would seem to shrink. That of a node which is down is older still.
func merged(records []*ledgerpb.Sheet, ended bool) (s Sheet) {
	for _, record := range records {
		s.Merge(record)
	}
	untilS := s.untilS
	for _, record := range records {
		if !ended && len(record.Rows) > 0 && record.UntilS > s.untilS-2*LongestLogGap(s.untilS) {
			untilS = min(untilS, record.UntilS)
		}
	}
	if untilS == s.untilS {
		return s
	}
	cut := Sheet{holdups: s.holdups}
	cut.reach(untilS)
	for _, record := range records {
		for _, row := range record.Rows {
			for column, amount := range row.SlotSeconds {
				var amounts Amounts
				amounts[row.Use] = float64(amount)
				cut.Add(amounts, float64(column)*record.ColumnS, min(float64(column+1)*record.ColumnS, record.UntilS), untilS)
			}
		}
	}
	return cut
}

// counted reports whether the sheet has anything.
func (s *Sheet) counted() bool {
	return len(s.holdups) > 0 || slices.ContainsFunc(s.rows[:], func(row []float64) bool { return len(row) > 0 })
}

// total returns the slot-seconds of a use before some time.
func (s *Sheet) total(use Use, untilS float64) (sum float64) {
	for column, amount := range s.rows[use] {
		sum += amount * s.overlap(column, 0, min(untilS, s.untilS)) / s.width(column)
	}
	return sum
}

func (s *Sheet) columns() int { return int(math.Ceil(s.untilS / s.columnS)) }

// width is that of a column, of which the last is cut short.
func (s *Sheet) width(column int) float64 { return max(s.overlap(column, 0, s.untilS), 1e-9) }

// offered returns the slot-seconds that were there in a column.
func (s *Sheet) offered(column int) (sum float64) {
	for use, row := range s.rows {
		if column < len(row) && offered(Use(use)) {
			sum += row[column]
		}
	}
	return sum
}

// excuseCoordinators takes the blame off them for the time in which the leader had a reason to hand out nothing.
func (s *Sheet) excuseCoordinators() {
	for _, use := range []Use{forCoordinators, forStart} {
		for column, amount := range s.rows[use] {
			var heldS float64
			for _, h := range s.holdups {
				heldS += s.overlap(column, h.FromS, h.UntilS)
			}
			moved := amount * min(heldS/s.width(column), 1)
			s.rows[use][column] -= moved
			s.add(heldUp, column, moved)
		}
	}
}
