package ensemble

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Names come and go all day in a lab's folder and in /tmp, and each gives its directory a new time. That must not cost a night, and a
// file that the model looks for must not be passed over. Only the jobs can tell those apart, so each reports what it has asked for.

// A doubt is a new name in a directory that no job could list, or a new time or mode of a directory or a link.
type doubt struct {
	path string
	// of is "time" or "mode", or empty for a name.
	of string
}

func (d doubt) String() string {
	if d.of != "" {
		return "The " + d.of + " of " + d.path
	}
	return d.path
}

// askedOf names the first of some doubts that a member may have asked about, of those that have given their reports. It returns "" if there is none.
func (e *execution) askedOf(doubts ...doubt) string {
	e.joinReports()
	for _, d := range doubts {
		name, report := e.Recorder.NameOf(d.path), e.memo.Asked
		wouldBeListed := report.MayList(path.Dir(name)) && (!path.IsAbs(name) || e.Recorder.BelongsInListing(name))
		if d.of != "" && report.MayKnowTime(name) || d.of == "" && (report.MayMiss(name) || wouldBeListed) {
			return d.String()
		}
	}
	return ""
}

func (e *execution) noteReport(r *pb.JobResult) {
	if isSound(r) {
		e.reports = append(e.reports, asked.Parse(r.Result.Files.GetAsked()))
	}
}

func (e *execution) joinReports() {
	if len(e.reports) > 0 {
		e.memo.Asked, e.reports = asked.Join(append(e.reports, e.memo.Asked)...), nil
	}
}

// A staleError says why the outputs of the memo's batches have turned out not to count.
type staleError string

func (reason staleError) Error() string { return string(reason) }

// settleDoubts comes before any output of a batch is saved. Its jobs may have been running when the doubts arose.
func (e *execution) settleDoubts(ctx context.Context, c *client.Client, batch string) error {
	if len(e.doubts) == 0 || e.spentInputs {
		return nil
	}
	for r, err := range c.Results(ctx, batch) {
		if err != nil {
			return err
		} else if e.memo.Batches[r.Name] == batch {
			e.noteReport(r)
		}
	}
	if change := e.askedOf(e.doubts...); change != "" {
		return staleError(change + " has changed")
	}
	return nil
}

// checksums stand for names, in order. The memo travels with a folder of outputs that a later job is given, and the names must not.
type checksums []uint32

func checksumsOf(names []string) checksums {
	sums := checksums{}
	for _, name := range names {
		sums = append(sums, crc32.ChecksumIEEE([]byte(name)))
	}
	slices.Sort(sums)
	return sums
}

func (sums checksums) have(name string) bool {
	_, found := slices.BinarySearch(sums, crc32.ChecksumIEEE([]byte(name)))
	return found
}

// keep returns the checksums of those of some names that all earlier batches had too.
func (sums checksums) keep(names []string) checksums {
	return checksumsOf(slices.DeleteFunc(names, func(name string) bool { return sums != nil && !sums.have(name) }))
}

func (e *execution) scratchPaths() (paths []string) {
	for _, dir := range append(home.Homes(), "/tmp", home.SharedMemory) {
		for _, name := range e.namesIn(dir, func(path string) bool { return !e.isOurs(path) && !isLog(path) }) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	for _, path := range e.Recorder.Beside {
		if !e.isOurs(path) && !isLog(path) && !e.Recorder.Hides(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// wasImagesAlone reports whether the lab has a path in a directory that only the image had. Jobs do not report what they ask of such a one.
func (e *execution) wasImagesAlone(b manifest, name string) bool {
	return len(b.Shared) > 0 && !b.Shared.have(path.Dir(name)) && slices.Contains(e.Recorder.Shared, path.Dir(name)) && e.Recorder.BelongsInListing(name)
}

// extendSurroundings adds to the manifest the scratch files and the variables that the next batch is told of.
func (e *execution) extendSurroundings() {
	b := &e.memo.Manifest
	b.Scratch = b.Scratch.keep(slices.DeleteFunc(e.scratchPaths(), func(path string) bool {
		_, isBeside := slices.BinarySearch(e.Recorder.Beside, path)
		return e.Recorder.Entries[path] == nil && !e.Recorder.IsUnsent(path) && !isBeside
	}))
	b.Shared = b.Shared.keep(slices.Clone(e.Recorder.Shared))
	b.Session, b.Variables = e.Recorder.Session, b.Variables.keep(e.Unreadable())
	for _, variable := range e.Recorder.Variables {
		if name, ok := strings.CutSuffix(variable, "="); ok && capture.IsEmptyVariable(name) && !slices.Contains(b.Empty, name) {
			b.Empty = append(b.Empty, name)
		}
	}
}

// refuseNewSettings is for a run that carries on. Its jobs were told that a variable is not set, and a job asks that with no system call.
func (e *execution) refuseNewSettings() error {
	fresh := slices.DeleteFunc(e.Unreadable(), e.memo.Manifest.Variables.have)
	if len(fresh) == 0 || e.spentInputs {
		return nil
	}
	return cli.Exit(fmt.Errorf("these variables were not set when the jobs were submitted, and would not travel: %s", strings.Join(fresh, ", ")), cli.ExitBadInput,
		fmt.Sprintf("If the model needs none of them, add --clean-env. Otherwise name each, as in `--env %s`, and all jobs run again.", fresh[0]))
}

// extendTimes adds to the manifest the times and modes that the next batch can learn.
func (e *execution) extendTimes() {
	b := &e.memo.Manifest
	if b.Modes == nil {
		b.Modes = map[string]uint32{}
	}
	note := func(times map[string]int64, path string, changed int64) {
		if earlier, known := times[path]; known && earlier != changed {
			changed = math.MinInt64 // no time is right for both batches
		}
		if !e.changesWithEachRun(path) {
			times[path] = changed
		}
	}
	for path, entry := range e.Recorder.Entries {
		if home.HasOwnTime(path, entry) && !e.Recorder.Root.Has(path) {
			note(b.Times, path, entry.Time)
		}
		if _, known := b.Modes[path]; !known && entry.Kind == home.Directory && home.Within(e.Recorder.Folder, path) && !e.isOutput(path) {
			if info, err := os.Lstat(path); err == nil {
				b.Modes[path] = home.DirectoryMode(info)
			}
		}
	}
	for local := range b.Files {
		seen := map[string]bool{}
		for name := range e.read[local] {
			for dir := name; dir != "." && !seen[path.Dir(dir)]; {
				dir = path.Dir(dir)
				seen[dir] = true
				real := resolved(local + "/" + dir)
				if info, err := os.Lstat(real); err == nil {
					note(b.GivenTimes, real, info.ModTime().UnixNano())
				}
			}
		}
	}
}

// otherTimes returns the directories and links that no longer have these times.
func (e *execution) otherTimes(times map[string]int64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(times)), func(path string) bool {
		info, err := os.Lstat(path)
		return err == nil && info.ModTime().UnixNano() == times[path] || e.changesWithEachRun(path)
	})
}

// changesWithEachRun reports whether a path is a directory to which this command, its log or another exec gives a new time.
// Such a time is no input: a command that depended on it could never carry on.
func (e *execution) changesWithEachRun(path string) bool {
	if e.isOurs(path) || home.Within(path, e.Recorder.Folder) || home.IsScratchTop(path) {
		return true
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return false
	}
	return len(e.namesIn(path, func(inside string) bool { return workspace.IsBookkeeping(filepath.Base(inside)) || isLog(inside) })) > 0
}
