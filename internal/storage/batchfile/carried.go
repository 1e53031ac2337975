package batchfile

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A job of a table with no column "name" carries the digests of the cells that it was made of. The cluster keeps that text, and a download
// saves it. It is the number of the table's rows, or 0 if the night may have left out the last ones, and then a word {COLUMN}DIGEST for each cell.

// MaxCarriedBytes bounds that text.
const MaxCarriedBytes = 1 << 10

// Carrier returns the function that gives the text for a job's name. used are the [Sweep.Sources]. Without cells, each text is empty.
func (c Cells) Carrier(used []string, mayLeaveOut bool) func(job string) string {
	if c == nil {
		return func(string) string { return "" }
	}
	rows := strconv.Itoa(c.Len())
	if mayLeaveOut {
		rows = "0"
	}
	// If there is no room for all, those go first that tell most rows apart.
	values := map[string]int{}
	for _, column := range used {
		if c[column] != nil {
			values[column] = len(distinct(c[column]))
		}
	}
	columns := slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(values[b]-values[a], strings.Compare(a, b)) })
	return func(job string) string {
		place, _, _ := strings.Cut(job, ",")
		text := []byte(rows)
		for _, column := range columns {
			if word := " " + column + c[column][place]; len(text)+len(word) <= MaxCarriedBytes {
				text = append(text, word...)
			}
		}
		return string(text)
	}
}

// CheckCarried is [Cells.CheckPlaces] for the texts of last night's jobs, by their names. It passes over a job that has none.
func (c Cells) CheckCarried(texts map[string]string, where string) (hadAll bool, _ error) {
	then, rows, mayBeShort, hadAll := Cells{}, 0, false, true
	for job, text := range texts {
		words := strings.Fields(text)
		if len(words) == 0 {
			mayBeShort, hadAll = true, false
			continue
		}
		row := Row{}
		for _, word := range words[1:] {
			column, digest, _ := strings.Cut(word, "}")
			row[column+"}"] = digest
		}
		if len(row) == 0 { // the number of rows still counts
			row["none"] = "none"
		}
		n, _ := strconv.Atoi(words[0])
		then.SetRow(job, row)
		rows, mayBeShort = max(rows, n), mayBeShort || n == 0
	}
	return hadAll, c.CheckPlaces(then, where, mayBeShort || rows > then.lastPlace())
}
