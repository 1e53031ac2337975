package spool

import (
	"cmp"
	"fmt"
	"hash/crc32"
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

// OwnTimes returns the times that a job has given to files of the output in a directory.
func OwnTimes(dir string) map[string]time.Time {
	times := map[string]time.Time{}
	record, _ := RecordIn(dir) // one that makes no sense is refused when a job is to go on from it
	for _, i := range record {
		if i.Kind == folder.File && i.Time != 0 {
			times[i.Name] = time.Unix(0, folder.RealTime(i.Time))
		}
	}
	return times
}

// Date gives the files of an output their own times, or else times that follow from their ranks. The last is then of now.
// A file system that cannot set times has no order to lose.
func Date(dir string, labels map[string]folder.Label) {
	last, own, ages := time.Duration(0), OwnTimes(dir), map[string]folder.Label{}
	for _, l := range labels {
		last = max(last, l.Rank)
	}
	for name, l := range labels {
		if l.Rank = last - cmp.Or(l.Rank, last); !own[name].IsZero() {
			l.Rank = 0
		}
		ages[name] = l
	}
	now := time.Now()
	if made, err := os.Stat(dir); err == nil && now.Sub(made.ModTime()).Abs() < time.Second {
		now = made.ModTime() // by a coarser clock, which dates whatever the lab writes next
	}
	now = now.Truncate(sealUnit).Add(sealOf(ages) - sealUnit)
	for name, age := range ages {
		os.Chtimes(filepath.Join(dir, filepath.FromSlash(name)), time.Time{}, cmp.Or(own[name], now.Add(-age.Rank)))
	}
}

// TimeOfMount returns that with which a job finds an output's files as [Date] has left them in a directory.
// It returns zero if their times or modes have changed since.
func TimeOfMount(dir string, names []string) time.Time {
	var newest time.Time
	own, infos, ranks := OwnTimes(dir), map[string]os.FileInfo{}, map[int64]bool{}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, filepath.FromSlash(name)))
		if err != nil {
			return time.Time{}
		} else if infos[name] = info; info.ModTime().After(newest) {
			newest = info.ModTime()
		}
		ranks[info.ModTime().UnixNano()] = true
	}
	delete(ranks, 0)
	ages := map[string]folder.Label{}
	for name, info := range infos {
		ages[name] = folder.Label{Rank: cmp.Or(own[name], newest).Sub(info.ModTime()), Executable: info.Mode()&0o100 != 0}
	}
	if newest.Sub(newest.Truncate(sealUnit)) != sealOf(ages) {
		return time.Time{}
	}
	return newest.Add(-time.Duration(len(ranks)) * time.Second)
}
