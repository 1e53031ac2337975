// Package asked is a job's report of the questions whose answers can change although none of its files has: which
// names it found missing, which directories it listed, and of which directories and links it learned the time.
//
// The jail keeps the report in the job's state, so it is under the root like the outputs. With it, a repeated exec and
// the reader of a receipt can tell a new file that would have changed the result from one that the job never looked for.
package asked

import (
	"encoding/binary"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Report has a checksum of each question, in order. Two questions may share one, so it can err only by
// saying that a job has asked. An empty report is that of a job which gave none, and may have asked anything.
//
// A name is a clean path from the job's folder, or a whole path if it is outside that.
type Report []uint32

// The top bits of a checksum say which kind of question it is for. All its other bits are zero if the job had too many of that kind.
const (
	given uint32 = iota << kindShift
	inFolder
	outside
	times

	kindShift = 30
	kindMask  = 3 << kindShift
)

const maxOfKind = 128

// MaxLength bounds the report of one job.
const MaxLength = 1 + 3*maxOfKind

// Nothing returns the report of a job that has asked nothing.
func Nothing() Report { return Report{given} }

// Sum returns the checksum of a name, which does not give the name away.
func Sum(name string) uint32 {
	if path.IsAbs(name) {
		return sum(outside, name)
	}
	return sum(inFolder, name)
}

func sum(kind uint32, text string) uint32 {
	return kind | max(1, uint32(xxh3.HashString(text))&^kindMask)
}

func (r Report) has(sum uint32) bool {
	_, found := slices.BinarySearch(r, sum)
	return found
}

func (r Report) mayHave(sum uint32) bool { return len(r) == 0 || r.has(sum&kindMask) || r.has(sum) }

func (r *Report) add(sum uint32) {
	if r.mayHave(sum) {
		return
	}
	kind := sum & kindMask
	from, _ := slices.BinarySearch(*r, kind)
	at, _ := slices.BinarySearch(*r, sum)
	if last := from + maxOfKind - 1; last < len(*r) && (*r)[last]&kindMask == kind {
		*r = slices.Replace(*r, from, last+1, kind)
	} else {
		*r = slices.Insert(*r, at, sum)
	}
}

// AddMissing notes that the job has found nothing at a name, also if it was about to make a file there.
func (r *Report) AddMissing(name string) {
	if !r.MayMiss(name) { // what is below a missing directory goes without saying
		r.add(Sum(name))
	}
}

// AddListed notes that the job has listed a directory.
func (r *Report) AddListed(dir string) {
	if !r.MayMiss(dir) {
		r.add(Sum(dir + "/"))
	}
}

// AddTime notes that the job has learned the time of a directory or a link.
func (r *Report) AddTime(name string) { r.add(sum(times, name)) }

// MayMiss reports whether the job may have found nothing at a name, or at a directory above it.
func (r Report) MayMiss(name string) bool {
	for ; name != path.Dir(name); name = path.Dir(name) {
		if r.mayHave(Sum(name)) {
			return true
		}
	}
	return false
}

// MayList reports whether the job may have listed a directory.
func (r Report) MayList(dir string) bool { return r.mayHave(Sum(dir + "/")) }

// MayKnowTime reports whether the job may have learned the time of a directory or a link.
func (r Report) MayKnowTime(name string) bool { return r.mayHave(sum(times, name)) }

// IsWhole reports whether the report has every question about the names in the job's folder.
func (r Report) IsWhole() bool { return len(r) > 0 && !r.has(inFolder) }

// Join returns a report of all that some jobs have asked. It has no bound.
func Join(reports ...Report) Report {
	all := Nothing()
	for _, r := range reports {
		if all = append(all, r...); len(r) == 0 {
			return nil
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Bytes encodes a report.
func (r Report) Bytes() (encoded []byte) {
	for _, sum := range r {
		encoded = binary.BigEndian.AppendUint32(encoded, sum)
	}
	return encoded
}

// Parse decodes a report. Bytes that are no report give an empty one.
func Parse(encoded []byte) (r Report) {
	for ; len(encoded) >= 4; encoded = encoded[4:] {
		r = append(r, binary.BigEndian.Uint32(encoded))
	}
	if len(encoded) > 0 || !slices.IsSorted(r) || !r.has(given) {
		return nil
	}
	return r
}
