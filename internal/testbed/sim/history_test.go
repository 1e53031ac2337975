package sim

import (
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"
)

var historySeeds = flag.Uint64("history", 0, "print a digest of the ledger's history for this many seeds, to compare two commits")

func historyOf(run func(uint64, io.Writer) (Tally, error), seed uint64) string {
	var story strings.Builder
	run(seed, &story)
	_, digest, _ := strings.Cut(story.String(), "the ledger's history is ")
	return strings.TrimSpace(digest)
}

func TestHistoryTellsSeedsApart(t *testing.T) {
	if first := historyOf(Run, 1); first != historyOf(Run, 1) || first == historyOf(Run, 2) {
		t.Errorf("seed 1 has the histories %q and %q, and seed 2 has %q", first, historyOf(Run, 1), historyOf(Run, 2))
	}
	for name, night := range map[string]struct {
		run   func(uint64, io.Writer) (Tally, error)
		oneIn uint64
	}{
		"faults": {Run, 1}, "frozen": {RunWithFrozenDisputes, 2}, "executables": {RunExecutables, 2}, "labs": {RunInLabs, 2},
		"siege": {Siege, 10}, "unattended": {Unattended, 10},
	} {
		for seed := range *historySeeds / night.oneIn {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				fmt.Println("history", name, seed, historyOf(night.run, seed))
			})
		}
	}
}
