package spool

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// A job may be given the cluster's copy of a saved output only while the lab's has the same modes, and its times are as far apart.
// So the last digits of the newest file's time are a checksum of those. That goes wherever the folder is moved, and no touch or chmod leaves it true.

const sealUnit = time.Millisecond

// sealOf takes each file's age at the time of the newest.
func sealOf(ages map[string]folder.Label) time.Duration {
	sum := crc32.NewIEEE()
	for _, name := range slices.Sorted(maps.Keys(ages)) {
		fmt.Fprintln(sum, name, int64(ages[name].Rank), ages[name].Executable)
	}
	return 1 + time.Duration(sum.Sum32())%(sealUnit-1)
}

// ownTimes returns the times that a job has given to files of the output in a directory.
func ownTimes(dir string) map[string]time.Time {
	times := map[string]time.Time{}
	record, _ := RecordIn(dir) // one that makes no sense is refused when a job is to go on from it
	for _, i := range record {
		if i.Kind == folder.File && i.Time != 0 {
			times[i.Name] = time.Unix(0, folder.RealTime(i.Time))
		}
	}
	return times
}

// Date gives the files of an output their own times, or else times a second apart in the order of their ranks. The last is then of now.
// A file system that cannot set times has no order to lose.
func Date(dir string, labels map[string]folder.Label) {
	now := time.Now()
	if made, err := os.Stat(dir); err == nil && now.Sub(made.ModTime()).Abs() < time.Second {
		now = made.ModTime() // by a coarser clock, which dates whatever the lab writes next
	}
	dateBetween(dir, labels, time.Time{}, now.Add(-sealUnit))
}

// DateAfter moves the times that [Date] has given closer together, if some are not after this one.
func DateAfter(dir string, names []string, floor time.Time) {
	if d := DatesIn(dir, names); d.newest.After(floor.Add(2*sealUnit)) && d.newest.Sub(floor) < time.Duration(len(names))*time.Second {
		dateBetween(dir, d.labels, floor, d.newest)
	}
}

// DateAllAfter is [DateAfter] for an output that has just been saved, and so has nothing else in its folder. It returns the names of its files.
func DateAllAfter(dir string, floor time.Time) (names []string) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if name, _ := filepath.Rel(dir, path); err == nil && !entry.IsDir() {
			names = append(names, filepath.ToSlash(name))
		}
		return err
	})
	DateAfter(dir, names, floor)
	return names
}

// maxSpread is how long after its floor [AwaitSeconds] may return. clockLag bounds how far behind the clock is that dates the lab's next file.
const maxSpread, clockLag = 10 * time.Second, 20 * time.Millisecond

// AwaitSeconds follows [DateAllAfter], and puts the files a second apart again. A job skips its sleeps, so it can end before each
// of its files has had a second. No time may be before the floor or in the future, so this waits for those seconds, if they are few.
func AwaitSeconds(ctx context.Context, dir string, names []string, floor time.Time) {
	written := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "stdout" || name == "stderr" || name == folder.RecordName })
	if len(written) < 2 {
		return
	}
	d := DatesIn(dir, names)
	spread := lastRank(d.labels) - time.Second + 2*sealUnit
	if has := d.newest.Sub(floor); has < -clockLag || has >= spread+time.Second || spread > maxSpread {
		return
	}
	select {
	case <-time.After(time.Until(floor.Add(spread + clockLag))):
		dateBetween(dir, d.labels, time.Time{}, floor.Add(max(spread, d.newest.Sub(floor))))
	case <-ctx.Done():
	}
}

func lastRank(labels map[string]folder.Label) time.Duration {
	last := time.Second
	for _, l := range labels {
		last = max(last, l.Rank)
	}
	return last
}

func dateBetween(dir string, labels map[string]folder.Label, floor, now time.Time) {
	last, own, ages := lastRank(labels), ownTimes(dir), map[string]folder.Label{}
	now = now.Truncate(sealUnit)
	apart := min(time.Second, now.Sub(floor)/(last/time.Second))
	for name, l := range labels {
		if l.Rank = (last - cmp.Or(l.Rank, last)) / time.Second * apart; !own[name].IsZero() {
			l.Rank = 0
		}
		ages[name] = l
	}
	now = now.Add(sealOf(ages))
	for name, age := range ages {
		os.Chtimes(filepath.Join(dir, filepath.FromSlash(name)), time.Time{}, cmp.Or(own[name], now.Add(-age.Rank)))
	}
	dated := map[string]os.FileInfo{}
	for name := range own {
		if _, isSaved := labels[name]; isSaved {
			path := filepath.Join(dir, filepath.FromSlash(name))
			dated[path], _ = os.Lstat(path)
		}
	}
	GiveFarDates(dated)
}

// Dates are those of a saved output.
type Dates struct {
	// OfMount has, for each file, the time of a mount of the cluster's copy that dates it as it is here.
	OfMount map[string]time.Time

	labels map[string]folder.Label
	newest time.Time
}

// DatesIn returns none if the files' times or modes are not as [Date] has left them.
func DatesIn(dir string, names []string) Dates {
	d := Dates{OfMount: map[string]time.Time{}, labels: map[string]folder.Label{}}
	own, infos, ages := ownTimes(dir), map[string]os.FileInfo{}, map[string]folder.Label{}
	var times []int64
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, filepath.FromSlash(name)))
		if err != nil {
			return Dates{}
		} else if infos[name] = info; timeOf(info).After(d.newest) && own[name].IsZero() {
			d.newest = timeOf(info)
		}
	}
	// A time that the job gave a file is from before it began, though the seconds of the others may reach back further.
	placeOf := func(name string) int64 {
		if changed := timeOf(infos[name]); own[name].IsZero() || changed.After(d.newest) {
			return changed.UnixNano()
		}
		return own[name].UnixNano() - d.newest.UnixNano()
	}
	for name, info := range infos {
		if timeOf(info).UnixNano() != 0 { // which has no rank
			times = append(times, placeOf(name))
		}
	}
	times = slices.Compact(slices.Sorted(slices.Values(times)))
	for name, info := range infos {
		before, _ := slices.BinarySearch(times, placeOf(name)+1)
		l := folder.Label{Rank: time.Duration(before) * time.Second, Executable: info.Mode()&0o100 != 0}
		d.labels[name], d.OfMount[name] = l, timeOf(info).Add(-l.Rank)
		l.Rank = cmp.Or(own[name], d.newest).Sub(timeOf(info))
		ages[name] = l
	}
	if d.newest.Sub(d.newest.Truncate(sealUnit)) != sealOf(ages) {
		return Dates{}
	}
	return d
}

// timeOf is the reverse of [GiveFarDates].
func timeOf(info os.FileInfo) time.Time { return time.Unix(0, folder.Nanoseconds(info.ModTime())) }
