package ensemble

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
)

func (e *execution) cells() map[string]map[string]string {
	if !e.byPlace {
		return nil
	}
	const digits = 12
	cells := map[string]map[string]string{}
	for at, column := range e.members[0].patterns {
		cells[column] = map[string]string{}
		for _, m := range e.members {
			cells[column][m.Name] = digestOf(m.values[at])[:digits]
		}
	}
	delete(cells, "{name}") // which is the place itself
	return cells
}

// rows has the cells of each member, in one order of columns.
type rows map[string][]string

// rowsOfBothNights has those columns that still have some of last night's values. So a column with the date may change.
func (e *execution) rowsOfBothNights() (then, now rows, isResized bool) {
	then, now, last := rows{}, rows{}, e.after.last
	if e.byPlace && last.Night.Began == 0 && last.Night.Cells == nil { // an earlier release has kept only a digest of each member that ran
		for name, digest := range last.Lineup.Members {
			then[name] = []string{digest}
		}
		for _, m := range e.members {
			now[m.Name] = []string{m.digest("")}
		}
		return then, now, len(now) < len(then)
	}
	for column, cells := range e.night.Cells {
		old, values := last.Night.Cells[column], map[string]bool{}
		for _, value := range old {
			values[value] = true
		}
		if !slices.ContainsFunc(e.members, func(m Member) bool { return values[cells[m.Name]] }) {
			continue
		}
		for name, value := range old {
			then[name] = append(then[name], column+value)
		}
		for name, value := range cells {
			now[name] = append(now[name], column+value)
		}
	}
	return then, now, len(now) != len(then)
}

// checkRows refuses a row that may have had another place in the table last night, and would go on from its neighbour's files.
func (e *execution) checkRows() error {
	const advice = `Give the table a column "name", which has for each row the name of its folder there.`
	then, now, isResized := e.rowsOfBothNights()
	places, displaced := map[string]string{}, map[string][]string{} // by a whole row, and by a cell
	for _, name := range slices.Sorted(maps.Keys(then)) {
		if places[strings.Join(then[name], "")] = name; !slices.Equal(then[name], now[name]) {
			for _, cell := range then[name] {
				displaced[cell] = append(displaced[cell], name)
			}
		}
	}
	hasLabels := e.hasLabels()
	for _, m := range e.members {
		row, own, dir := now[m.Name], then[m.Name], strings.TrimSuffix(e.after.dir, "/")
		if own == nil || slices.Equal(row, own) {
			continue
		} else if other := places[strings.Join(row, "")]; other != "" {
			return cli.Exit(fmt.Errorf("--after: the row of member %s was that of member %s in %s, so it would go on from another row's files", m.Name, other, dir), cli.ExitBadInput, advice)
		} else if isResized || then.hasRival(row, own, displaced, hasLabels) {
			return cli.Exit(fmt.Errorf("--after: the row of member %s has changed since %s, and may have moved, so it could go on from another row's files", m.Name, dir), cli.ExitBadInput, advice)
		}
	}
	return nil
}

var numbers = regexp.MustCompile(`[-+]?[0-9.]+([eEdD][-+]?[0-9]+)?`)

// hasLabels reports whether some column has another value in each row, all as they were last night.
// One whose values mostly differ only in their numbers does not count, since a script may have numbered the rows anew.
func (e *execution) hasLabels() bool {
	for at, column := range e.members[0].patterns {
		if cells := e.night.Cells[column]; cells == nil || !maps.Equal(cells, e.after.last.Night.Cells[column]) {
			continue
		}
		values, words := map[string]bool{}, map[string]bool{}
		for _, m := range e.members {
			values[m.values[at]], words[numbers.ReplaceAllString(m.values[at], "")] = true, true
		}
		if len(values) == len(e.members) && 2*len(words) > len(values) {
			return true
		}
	}
	return false
}

// hasRival reports whether one of the displaced rows has a new cell of a row, and is closer to that row than its own is. Only labels settle a tie.
func (then rows) hasRival(row, own []string, displaced map[string][]string, hasLabels bool) bool {
	notIn := func(old []string) []string {
		return slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return slices.Contains(old, cell) })
	}
	edits := notIn(own)
	// A row that lacks at most n of the cells has one of any n+1. So the rarest will do, and a large table is not compared pair by pair.
	rarest := slices.SortedFunc(slices.Values(row), func(a, b string) int { return cmp.Compare(len(displaced[a]), len(displaced[b])) })
	for _, cell := range rarest[:min(len(edits)+1, len(row))] {
		for _, name := range displaced[cell] {
			if theirs := notIn(then[name]); len(theirs) < len(edits) || len(theirs) == len(edits) && !hasLabels && !slices.Equal(theirs, edits) {
				return true
			}
		}
	}
	return false
}
