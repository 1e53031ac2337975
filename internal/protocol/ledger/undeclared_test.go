package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

// No size is declared, so the ledger cannot know that north and south have nearly all of the machines.
func TestKnownBugManySmallUndeclaredOwnersWinEveryDraw(t *testing.T) {
	known.Failing(t, "known-23")
	m := newMill(t, 1)
	var ranking []string
	for i := range 4 {
		ranking = append(ranking, m.join(fmt.Sprint("small", i), "s", colluder).Party())
	}
	job := m.begin(m.WorkerNamed("small0", "s"))
	list, _ := m.Shortlist(job, job.Attempts[0], m.Ranks(append(ranking, "north", "south")))
	if last := m.Parties()[list.Last()].Name; strings.HasPrefix(last, "small") {
		t.Errorf("the draw is among accomplices alone, down to %s", last)
	}
}
