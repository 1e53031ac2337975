package capture

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/outside"
)

func TestTheAdviceNamesEachFileThatStillDiffers(t *testing.T) {
	for names, want := range map[string]string{
		"md.log":                         "md.log",
		"md.log state.cpt":               "md.log state.cpt",
		"STDOUT.0000 STDOUT.0001 stderr": "'STDOUT.*' stderr",
		"1 2 3 4 5 6":                    "1 2 3 4 5",
	} {
		var differences []outside.Difference
		for name := range strings.FieldsSeq(names) {
			differences = append(differences, outside.Difference{Name: name})
		}
		if got := flagsToAllow(differences); " "+got != strings.ReplaceAll(" "+want, " ", " --may-differ ") {
			t.Errorf("for %s, it advises %s", names, got)
		}
	}
}
