package batchfile

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// In a table with no column "name", a row is named by its place. If it moves between two nights, it would go on from its neighbour's output.
// This file has the one rule against that, for every command.

// Cells has, by column and then by the name of a row, a digest of what is there.
type Cells map[string]map[string]string

// digestOfCell goes by the value of a number, since a spreadsheet saves 2e-05 as 2.00E-05.
func digestOfCell(text string) string {
	const digestBytes, bits, longestNumber = 6, 200, 50
	if len(text) <= longestNumber && isNumber().MatchString(text) {
		if n, _, err := big.ParseFloat(strings.Replace(strings.ToLower(text), "d", "e", 1), 10, bits, big.ToNearestEven); err == nil {
			text = n.Text('p', 0)
		}
	}
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:digestBytes])
}

// Set adds a cell.
func (c Cells) Set(column, row, text string) {
	if c[column] == nil {
		c[column] = map[string]string{}
	}
	c[column][row] = digestOfCell(text)
}

// Finder returns a function that reports whether some cell has a text.
func (c Cells) Finder() func(text string) bool {
	has := map[string]bool{}
	for _, cells := range c {
		for _, value := range cells {
			has[value] = true
		}
	}
	return func(text string) bool { return has[digestOfCell(text)] }
}

// Cells returns nil unless there is a table, and its rows are named by their places.
func (t *Table) Cells() Cells {
	if t == nil || t.columns["name"] != nil {
		return nil
	}
	c := Cells{}
	for heading, cells := range t.columns {
		for i, text := range cells {
			c.Set("{"+heading+"}", strconv.Itoa(i+1), text)
		}
	}
	return c
}

// A Row has, by column, the digests of one row's cells.
type Row map[string]string

// Row returns that of a job. With a pattern beside the table, its name is one such as 1,seed=7.
func (c Cells) Row(job string) Row {
	place, _, _ := strings.Cut(job, ",")
	row := Row{}
	for column, cells := range c {
		row[column] = cells[place]
	}
	return row
}

// SetRow is the reverse of [Cells.Row].
func (c Cells) SetRow(job string, row Row) {
	place, _, _ := strings.Cut(job, ",")
	for column, digest := range row {
		if c[column] == nil {
			c[column] = map[string]string{}
		}
		c[column][place] = digest
	}
}

// Len is the number of rows.
func (c Cells) Len() (rows int) {
	for _, cells := range c {
		rows = max(rows, len(cells))
	}
	return rows
}

// lastPlace is at least Len. A batch lacks the rows that it has left out.
func (c Cells) lastPlace() int {
	last := c.Len()
	for _, cells := range c {
		for row := range cells {
			place, _ := strconv.Atoi(row)
			last = max(last, place)
		}
	}
	return last
}

func distinct(cells map[string]string) []string {
	return slices.Compact(slices.Sorted(maps.Values(cells)))
}

// counterparts pairs each earlier column with that of its name, if that still has some of its values, or else with a new column that has most of them.
// So a column with the date has none, and may change.
func (c Cells) counterparts(then Cells) map[string]string {
	columnsWith, pairs := map[string][]string{}, map[string]string{}
	for column, cells := range c {
		for _, value := range distinct(cells) {
			columnsWith[value] = append(columnsWith[value], column)
		}
	}
	for old, cells := range then {
		values, shared := distinct(cells), map[string]int{}
		for _, value := range values {
			for _, column := range columnsWith[value] {
				shared[column]++
			}
		}
		most := -1
		for _, column := range slices.Sorted(maps.Keys(shared)) {
			if column != old && (then[column] != nil || 2*shared[column] <= len(values)) {
				continue
			}
			inPlace := 0
			for row, value := range cells {
				if c[column][row] == value {
					inPlace++
				}
			}
			if likeness := shared[column]*(len(cells)+1) + inPlace; likeness > most {
				most, pairs[old] = likeness, column
			}
		}
	}
	// A column of 1, 2, 3 may have been {name}, which is like any small numbers. If another column tells the rows apart, no guess is needed.
	for old, column := range pairs {
		if !arePlaces(then[old]) && tellsApart(then[old], c[column]) {
			maps.DeleteFunc(pairs, func(old, column string) bool { return old != column && arePlaces(then[old]) })
			break
		}
	}
	return pairs
}

func arePlaces(cells map[string]string) bool {
	for row, value := range cells {
		if value != digestOfCell(row) {
			return false
		}
	}
	return true
}

// tellsApart reports whether each row had a value of its own, and each that stays still has it.
func tellsApart(then, now map[string]string) bool {
	for row, value := range then {
		if now[row] != "" && now[row] != value {
			return false
		}
	}
	return len(then) > 1 && len(distinct(then)) == len(then)
}

// CheckPlaces refuses a row that may have had another place on the night that is called where. Any column may be the one that says which member
// a row is. So no row may get a value from another that has changed too. If rows have come or gone, each that stays must be told by its old values.
// If then may be short of its last rows, a longer table has grown only if a row beyond them has an old value of one that has changed.
func (c Cells) CheckPlaces(then Cells, where string, mayBeShort bool) error {
	pairs, was, is := c.counterparts(then), map[string][]string{}, map[string][]string{}
	for _, old := range slices.Sorted(maps.Keys(then)) {
		for row, value := range c[pairs[old]] {
			if then[old][row] == "" {
				is[row] = append(is[row], old+value)
			}
		}
		for row, value := range then[old] {
			if was[row] == nil {
				was[row] = []string{}
			}
			if column, isPaired := pairs[old]; isPaired {
				was[row], is[row] = append(was[row], old+value), append(is[row], old+c[column][row])
			}
		}
	}
	stays := map[string]bool{}
	for _, cells := range c {
		for row := range cells {
			stays[row] = true
		}
	}
	rows, isResized := slices.Sorted(maps.Keys(was)), c.lastPlace() != then.lastPlace()
	places, displaced := map[string][]string{}, map[string]bool{} // by a whole row, and by a cell
	for _, row := range rows {
		whole := strings.Join(was[row], "")
		if places[whole] = append(places[whole], row); !slices.Equal(was[row], is[row]) {
			for _, cell := range was[row] {
				displaced[cell] = true
			}
		}
	}
	if last := then.lastPlace(); mayBeShort && c.lastPlace() > last {
		isResized = false
		for place := c.lastPlace(); place > last && !isResized; place-- {
			isResized = slices.ContainsFunc(is[strconv.Itoa(place)], func(cell string) bool { return displaced[cell] })
		}
	}
	for _, row := range rows {
		alike, hasChanged := places[strings.Join(is[row], "")], !slices.Equal(was[row], is[row])
		isUntold := len(pairs) == 0 || len(pairs) < len(then) && len(alike) > 1
		switch {
		case !stays[row]:
		case hasChanged && len(alike) > 0:
			return fmt.Errorf("the row of member %s was that of member %s in %s, so it would go on from another row's files", row, alike[0], where)
		case isResized && (hasChanged || isUntold), slices.ContainsFunc(is[row], func(cell string) bool { return displaced[cell] && !slices.Contains(was[row], cell) }):
			return fmt.Errorf("the row of member %s has changed since %s, and may have moved, so it could go on from another row's files", row, where)
		}
	}
	return nil
}

// NameTheRows is the cure for an error of [Cells.CheckPlaces].
const NameTheRows = `Give the table a column "name", which has for each row the name of its member there.`
