package home

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"time"
)

// Many a model seeds itself from the clock's whole seconds, so each job begins in another. The date may say which day to
// forecast, so all those seconds lie in the day of the trial, for as long as it has any. They are used in this order:
//
//  1. the hour after the trial, from a second that the batch's name picks
//  2. the rest of the day, but for its end, which a job would soon run past
//  3. the day before the trial, backwards
//  4. all later ones
//
// If the lab has named a time zone, the seconds at which both that and UTC have the trial's date come first.

// Seconds are those since 1970 from one, and up to another.
type Seconds struct{ From, To int64 }

const hour, day = 60 * 60, 24 * 60 * 60

// maxTaken bounds [Tree.Taken], and lastSecond what it holds.
const maxTaken, lastSecond = 1 << 10, math.MaxUint32

// dayOf returns the seconds of a day in which a job may begin.
func dayOf(second, zone int64) Seconds {
	from := second - ((second+zone)%day+day)%day
	return Seconds{from, from + day - min(hour, (from+day-second)/2)}
}

func byFrom(a, b Seconds) int { return cmp.Compare(a.From, b.From) }

// without returns what is left of some seconds. The others must be in order.
func (s Seconds) without(others []Seconds) (left []Seconds) {
	for _, other := range append(slices.Clip(others), Seconds{s.To, s.To}) {
		if to := min(other.From, s.To); s.From < to {
			left = append(left, Seconds{s.From, to})
		}
		s.From = max(s.From, other.To)
	}
	return left
}

// free yields the seconds of a batch whose trial was in the second now. Those before now are used from their end.
func (t *Tree) free(now int64, seed uint64) iter.Seq[Seconds] {
	utc, local := dayOf(now, 0), dayOf(now, int64(t.Zone))
	end := min(utc.To, local.To)
	firstHour := min(hour, end-now)
	first := now + int64(seed>>32)%firstHour
	return func(yield func(Seconds) bool) {
		used := slices.Clone(t.Taken)
		for _, choice := range []Seconds{
			{first, now + firstHour}, {now, end}, {max(utc.From, local.From), now}, {now, local.To}, {local.From, now}, {now, math.MaxInt64},
		} {
			slices.SortFunc(used, byFrom)
			left := choice.without(used)
			if choice.To == now {
				slices.Reverse(left)
			}
			for _, s := range left {
				if !yield(s) {
					return
				}
			}
			used = append(used, choice)
		}
	}
}

// FirstSecond returns that in which a job begins, if its trial or its submission was in the second now. The seed's lower half counts the jobs of a batch.
func (t *Tree) FirstSecond(now int64, seed uint64) int64 {
	place := int64(uint32(seed))
	for s := range t.free(now, seed) {
		if place >= s.To-s.From {
			place -= s.To - s.From
		} else if s.To <= now {
			return s.To - 1 - place
		} else {
			return s.From + place
		}
	}
	return now
}

// TakenAfter returns [Tree.Taken] for the batch that follows one whose last job has this seed.
func (t *Tree) TakenAfter(lastSeed uint64) []Seconds {
	const slack = 2 // a job that is given another's output begins a second later
	now, count, all := t.Epoch()/int64(time.Second), int64(uint32(lastSeed))+1, slices.Clone(t.Taken)
	for s := range t.free(now, lastSeed) {
		n := min(count, s.To-s.From)
		if s.To <= now {
			s.From = s.To - n
		}
		all = append(all, Seconds{s.From - slack, s.From + n + slack})
		if count -= n; count == 0 {
			break
		}
	}
	slices.SortFunc(all, byFrom)
	var joined []Seconds
	for _, s := range all {
		if n := len(joined); n > 0 && s.From <= joined[n-1].To {
			joined[n-1].To = max(joined[n-1].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined[max(0, len(joined)-maxTaken):]
}

func (t *Tree) hasSoundTaken() bool {
	return len(t.Taken) <= maxTaken && !slices.ContainsFunc(t.Taken, func(s Seconds) bool { return s.From < 0 || s.To < s.From || s.To > lastSecond })
}

// zoneOf returns by how many seconds the zone that some variables name is ahead of UTC.
func zoneOf(variables []string, at time.Time) int32 {
	var name string
	for _, v := range variables {
		if value, ok := strings.CutPrefix(v, "TZ="); ok {
			name = strings.TrimPrefix(value, ":")
		}
	}
	if _, below, isPath := strings.Cut(name, "/zoneinfo/"); isPath {
		name = below
	}
	zone, err := time.LoadLocation(name)
	if name == "/etc/localtime" {
		zone, err = time.Local, nil
	}
	if err != nil { // a rule such as CET-1CEST, which Go reads only at the end of a zone's file
		empty := "TZif2" + strings.Repeat("\x00", 15+4*4) + "\x00\x00\x00\x01\x00\x00\x00\x01" + strings.Repeat("\x00", 6+1)
		if zone, err = time.LoadLocationFromTZData(name, []byte(empty+empty+"\n"+name+"\n")); err != nil {
			return 0
		}
	}
	_, offset := at.In(zone).Zone()
	return int32(offset)
}
