package terminal

import (
	"strings"
	"testing"
)

func TestATableIsAlignedAndDropsEmptyColumns(t *testing.T) {
	tab := Table{Headers: []string{"NAME", "NOTE", "JOBS", "STATE"}}
	tab.Add("Ålesund", "", 7, "done")
	tab.Add("b", "", 40000, "")
	var got strings.Builder
	tab.Write(&got, "")
	_, rows, _ := strings.Cut(got.String(), "\n") // the header may be bold
	if want := "Ålesund      7  done\nb        40000\n"; rows != want {
		t.Errorf("got\n%swant\n%s", rows, want)
	}
}
