package ensemble

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// The jobs of earlier releases carry no cells, nor do those that the lab has made of a table by itself. A word that differs among those stands for a column.

// columnsOfWords makes columns of the texts of two nights' jobs, which are given by row. Tonight also has those of its table.
func columnsOfWords(last, tonight map[string]string, table batchfile.Cells) (then, now batchfile.Cells) {
	then, now = batchfile.Cells{}, maps.Clone(table)
	isCell := table.Finder()
	lastWords, most := wordsByRow(last, isCell)
	words, _ := wordsByRow(tonight, isCell)
	for at := range most {
		was := wordsAt(lastWords, at)
		if len(was) > 1 && len(slices.Compact(slices.Collect(maps.Values(was)))) == 1 {
			continue
		}
		was, is := cellsInWords(was, wordsAt(words, at), isCell)
		column := "word " + strconv.Itoa(at)
		for row, text := range was {
			then.Set(column, row, text)
		}
		for row, text := range is {
			now.Set(column, row, text)
		}
	}
	if len(then) == 0 { // the number of rows still counts
		for row := range last {
			then.Set("unknown", row, "\x00")
		}
	}
	return then, now
}

// wordsByRow also returns the most words that a row has. If some have fewer, a cell such as "new york" would shift those after it, so it counts as one.
func wordsByRow(texts map[string]string, isCell func(string) bool) (words map[string][]string, most int) {
	const longestCell = 4
	words, counts := map[string][]string{}, map[int]bool{}
	for row, text := range texts {
		words[row] = strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`=,:;"'{}[]()`, r) })
		counts[len(words[row])] = true
	}
	for row, all := range words {
		for at := 0; len(counts) > 1 && at < len(all); at++ {
			for end := min(at+longestCell, len(all)); end > at+1; end-- {
				if cell := strings.Join(all[at:end], " "); isCell(cell) {
					all = slices.Replace(all, at, end, cell)
					break
				}
			}
		}
		words[row], most = all, max(most, len(all))
	}
	return words, most
}

func wordsAt(words map[string][]string, at int) map[string]string {
	column := map[string]string{}
	for row, all := range words {
		if column[row] = ""; at < len(all) {
			column[row] = all[at]
		}
	}
	return column
}

// A piece of a word is a number, a run of letters, or one other character.
var piece = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\d+(\.\d+)?([eE][-+]?\d+)?|\pL+|.`) })

// cellsInWords takes away what stands around a cell, such as the date in oslo_mon.nc, unless the words can be compared as they are.
func cellsInWords(was, is map[string]string, isCell func(string) bool) (then, now map[string]string) {
	isTonights := map[string]bool{}
	for _, word := range is {
		isTonights[word] = true
	}
	for _, word := range was {
		if isTonights[word] || isCell(word) {
			return was, is
		}
	}
	last, tonight := piecesOf(was), piecesOf(is)
	before, after, isFound := margins(last, isCell)
	if !isFound && len(was) == 1 {
		return was, is
	} else if !isFound {
		return withoutCommon(last), withoutCommon(tonight)
	}
	return withoutMargins(last, before, after), withoutMargins(tonight, before, after)
}

func piecesOf(words map[string]string) map[string][]string {
	pieces := map[string][]string{}
	for row, word := range words {
		pieces[row] = piece().FindAllString(word, -1)
	}
	return pieces
}

// margins counts the pieces, alike in all words, that stand before and after a cell. It must find one in most of the rows that it tries.
func margins(words map[string][]string, isCell func(string) bool) (before, after int, isFound bool) {
	const tried, widest = 32, 64
	rows := slices.Sorted(maps.Keys(words))
	first, prefix, suffix := words[rows[0]], widest, widest
	for _, word := range words {
		shorter, i, j := min(len(word), len(first)), 0, 0
		for i < min(prefix, shorter) && word[i] == first[i] {
			i++
		}
		for j < min(suffix, shorter) && word[len(word)-1-j] == first[len(first)-1-j] {
			j++
		}
		prefix, suffix = i, j
	}
	rows = rows[:min(tried, len(rows))]
	most := (len(rows) - 1) / 2
	for i := range prefix + 1 {
		for j := range suffix + 1 {
			found := 0
			for _, row := range rows {
				if word := words[row]; i+j < len(word) && isCell(strings.Join(word[i:len(word)-j], "")) {
					found++
				}
			}
			if found > most {
				most, before, after, isFound = found, i, j, true
			}
		}
	}
	return before, after, isFound
}

func withoutMargins(words map[string][]string, before, after int) map[string]string {
	rest := map[string]string{}
	for row, word := range words {
		if rest[row] = ""; before+after < len(word) {
			rest[row] = strings.Join(word[before:len(word)-after], "")
		}
	}
	return rest
}

// withoutCommon leaves out the pieces that every word has. What remains is no cell, and is marked so that it equals none.
func withoutCommon(words map[string][]string) map[string]string {
	rowsWith, rest := map[string]int{}, map[string]string{}
	for _, word := range words {
		for _, p := range slices.Compact(slices.Sorted(slices.Values(word))) {
			rowsWith[p]++
		}
	}
	for row, word := range words {
		rest[row] = "\x00" + strings.Join(slices.DeleteFunc(word, func(p string) bool { return rowsWith[p] == len(words) }), " ")
	}
	return rest
}
