package receipt

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// A model may use a cache only if that is newer than its source. So the same files in another order of times can give another output.

// TimesName is how a reader takes that order on trust. No file or listing has this name, since their stars are escaped, or follow a slash.
const TimesName = "*times"

// A datedSource has the time from which those of its files count that have none of their own.
type datedSource struct {
	source
	changedNs int64
}

func datedSourcesOf(e Entry) (dated []datedSource) {
	sources := sourcesOf(e)
	for i, s := range sources {
		dated = append(dated, datedSource{source: s})
		if mount := i - (len(sources) - len(e.Spec.Files)); mount >= 0 {
			dated[i].changedNs = e.Spec.Files[mount].ChangedNs
		}
	}
	return dated
}

// A dating is one file's time for a job, and for the reader.
type dating struct {
	name             string
	jobsNs, readerNs int64
}

// reordered returns the [Gaps.Reordered] among the files that the reader has checked.
func (r *Receipt) reordered(matches []Match) []string {
	readerNs := map[[2]string]int64{} // by name and digest
	for _, m := range matches {
		readerNs[[2]string{m.name, m.SHA256}] = m.changedNs
	}
	checked := map[source][]dating{}
	read := func(s source) []dating {
		if _, known := checked[s]; !known {
			checked[s] = nil
			for i, line := range r.Files[s.key][:min(len(r.Files[s.key]), len(r.Times[s.key]))] {
				digest, listed, _ := strings.Cut(line, "  ")
				name, isGiven := s.nameFor(listed)
				if ns, isChecked := readerNs[[2]string{name, digest}]; isGiven && isChecked {
					checked[s] = append(checked[s], dating{name, r.Times[s.key][i], ns})
				}
			}
		}
		return checked[s]
	}
	var previous []datedSource
	for _, e := range r.started() {
		sources, files := datedSourcesOf(e), map[string]dating{}
		if slices.Equal(sources, previous) {
			continue
		}
		previous = sources
		for _, s := range sources {
			for _, d := range read(s.source) {
				if d.jobsNs == 0 || folder.IsRank(d.jobsNs) {
					d.jobsNs += s.changedNs
				}
				d.jobsNs = folder.RealTime(d.jobsNs)
				files[d.name] = d
			}
		}
		if pair := outOfOrder(slices.Collect(maps.Values(files))); pair != nil {
			return pair
		}
	}
	return nil
}

// outOfOrder compares both nanoseconds and whole seconds, since a model may go by either.
func outOfOrder(files []dating) []string {
	slices.SortFunc(files, func(a, b dating) int { return cmp.Or(cmp.Compare(a.jobsNs, b.jobsNs), cmp.Compare(a.name, b.name)) })
	for i := 1; i < len(files); i++ {
		for _, unit := range []int64{1, int64(time.Second)} {
			if a, b := files[i-1], files[i]; cmp.Compare(a.jobsNs/unit, b.jobsNs/unit) != cmp.Compare(a.readerNs/unit, b.readerNs/unit) {
				return []string{a.name, b.name}
			}
		}
	}
	return nil
}
