package batchfile

import (
	"fmt"
	"strings"
)

const numeral = `[-+]?(?:\d+(?:\.\d+)?|\.\d+)(?:[eEdD][-+]?\d+)?`

var (
	anyBraces = lazily(`\{[^{}]*\}`)
	// A range with spaces, or with its step after a colon, as Slurm has it.
	looseRange = lazily(`^ *` + numeral + ` *\.\. *` + numeral + ` *((\.\.|:) *` + numeral + ` *)?$`)
	looseList  = lazily(`^ *` + numeral + `( *, *` + numeral + `)+ *$`)
)

// refuseNearMisses looks for braces that were surely meant to vary, but that every member would get as text.
func refuseNearMisses(word string, table *Table) error {
	for _, at := range anyBraces().FindAllStringIndex(word, -1) {
		before, typed, after := word[:at[0]], word[at[0]:at[1]], word[at[1]:]
		inside := strings.Trim(typed, "{}")
		meant, isHeading := table.nameOfHeading(inside)
		// Many languages have lists like {1, 2}, so one counts only if it is the whole value of a parameter.
		isValue := (before == "" || strings.HasSuffix(before, "=")) && (after == "" || after[0] == ' ')
		if !isHeading && (looseRange().MatchString(inside) || isValue && looseList().MatchString(inside)) {
			meant = strings.NewReplacer(" ", "", ":", "..").Replace(inside)
		}
		if meant != "" && meant != inside && strings.TrimRight(before, "${") == before {
			return fmt.Errorf("every member would get the text %s: to vary it, write {%s}; if that text is meant, put it in a cell of a table", typed, meant)
		}
	}
	return nil
}
