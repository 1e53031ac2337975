package ensemble

import (
	"fmt"
	"maps"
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
// Any column may be the one that says which member a row is. So no row may get a value from another that has changed too.
func (e *execution) checkRows() error {
	const advice = `Give the table a column "name", which has for each row the name of its folder there.`
	then, now, isResized := e.rowsOfBothNights()
	places, displaced := map[string]string{}, map[string]bool{} // by a whole row, and by a cell
	for _, name := range slices.Sorted(maps.Keys(then)) {
		if places[strings.Join(then[name], "")] = name; !slices.Equal(then[name], now[name]) {
			for _, cell := range then[name] {
				displaced[cell] = true
			}
		}
	}
	for _, m := range e.members {
		row, own, dir := now[m.Name], then[m.Name], strings.TrimSuffix(e.after.dir, "/")
		if own == nil || slices.Equal(row, own) {
			continue
		} else if other := places[strings.Join(row, "")]; other != "" {
			return cli.Exit(fmt.Errorf("--after: the row of member %s was that of member %s in %s, so it would go on from another row's files", m.Name, other, dir), cli.ExitBadInput, advice)
		} else if isResized || slices.ContainsFunc(row, func(cell string) bool { return displaced[cell] && !slices.Contains(own, cell) }) {
			return cli.Exit(fmt.Errorf("--after: the row of member %s has changed since %s, and may have moved, so it could go on from another row's files", m.Name, dir), cli.ExitBadInput, advice)
		}
	}
	return nil
}
