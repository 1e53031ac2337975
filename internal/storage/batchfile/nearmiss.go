package batchfile

import (
	"fmt"
	"strings"
)

const numeral = `[-+]?(?:\d+(?:\.\d+)?|\.\d+)(?:[eEdD][-+]?\d+)?`

var (
	anyBraces = lazily(`\{\{[^{}]*\}\}|\{[^{}]*\}`)
	// A range with spaces, or with its step after a colon, as Slurm has it.
	looseRange = lazily(`^ *` + numeral + ` *\.\. *` + numeral + ` *((\.\.|:) *` + numeral + ` *)?$`)
	looseList  = lazily(`^ *` + numeral + `( *, *` + numeral + `)+ *$`)
)

// withoutNearMisses refuses braces that were surely meant to vary, but that every member would get as text.
// Where something varies, doubled braces say that the text is meant, and become single.
func withoutNearMisses(word string, table *Table, varies bool) (string, error) {
	var kept strings.Builder
	end := 0
	for _, at := range anyBraces().FindAllStringIndex(word, -1) {
		before, typed, after := word[:at[0]], word[at[0]:at[1]], word[at[1]:]
		inside := strings.Trim(typed, "{}")
		meant, isHeading := table.nameOfHeading(inside)
		// Many languages have lists like {1, 2}, so one counts only if it is the whole value of a parameter.
		isValue := (before == "" || strings.HasSuffix(before, "=")) && (after == "" || after[0] == ' ')
		if !isHeading && (looseRange().MatchString(inside) || isValue && looseList().MatchString(inside)) {
			meant = strings.NewReplacer(" ", "", ":", "..").Replace(inside)
		}
		switch {
		case meant == "" || meant == inside || strings.HasSuffix(before, "$"):
		case !strings.HasPrefix(typed, "{{") && !varies:
			return "", fmt.Errorf("%s is only text: to vary it, write {%s}", typed, meant)
		case !strings.HasPrefix(typed, "{{"):
			return "", fmt.Errorf("every member would get the text %s: to vary it, write {%s}, and for that text, write {%[1]s}", typed, meant)
		case varies:
			kept.WriteString(word[end:at[0]] + typed[1:len(typed)-1])
			end = at[1]
		}
	}
	return kept.String() + word[end:], nil
}
