package timeline

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

var never = math.Inf(1)

func TestASheetOfAMonthIsAsSmallAsOneOfAMinute(t *testing.T) {
	var s Sheet
	var all Amounts
	for use := range all {
		all[use] = 60 * 40_000
	}
	const minutes = 30 * 24 * 60
	for minute := range minutes {
		s.Add(all, 60*float64(minute), 60*float64(minute+1), never)
		if minute%100 == 0 {
			s.Hold(strings.Repeat(string(rune('a'+minute/100%26)), 5000), 60*float64(minute), 60*float64(minute)+1)
		}
	}
	if size := proto.Size(s.Record()); size > 15_000 {
		t.Errorf("it has %d bytes", size)
	}
	var read Sheet
	read.Merge(s.Record())
	near(t, "the total", read.total(computing, never), 60*40_000*minutes)
}

func TestSheetsOfUnlikeWidthsAddUp(t *testing.T) {
	var short, long, both Sheet
	short.Add(Amounts{computing: 4}, 0, 4, never)
	long.Add(Amounts{computing: 200}, 0, 100, never)
	for _, s := range []*Sheet{&short, &long, &short} {
		both.Merge(s.Record())
	}
	near(t, "the first four seconds", both.total(computing, 4), 16)
	near(t, "the total", both.total(computing, never), 208)
}

func TestTimeOutsideTheBatchIsLeftOut(t *testing.T) {
	var s Sheet
	s.Add(Amounts{computing: 10}, -3, 7, 2)
	near(t, "the total", s.total(computing, never), 2)
}

func TestAWrongGuessComesOffTheLatestColumns(t *testing.T) {
	var s Sheet
	s.Add(Amounts{computing: 4}, 0, 4, never)
	s.Add(Amounts{computing: -1, uploading: -1}, 4, 5, never)
	near(t, "the first three seconds", s.total(computing, 3), 3)
	near(t, "the total", s.total(computing, never), 3)
	near(t, "what was never there", s.total(uploading, never), 0)
}

func TestAWaitWhoseCountChangesIsOneHoldup(t *testing.T) {
	var s Sheet
	for second := range 30 {
		s.Hold(fmt.Sprint(second+2, " jobs are waiting"), float64(second), float64(second+1))
	}
	for i := range 50 {
		s.Hold("a brief one", float64(100+10*i), float64(101+10*i))
	}
	if h := s.holdups[0]; len(s.holdups) != maxHoldups || h.FromS != 0 || h.UntilS != 30 {
		t.Errorf("it has %d, and the first is %v", len(s.holdups), h)
	}
}
