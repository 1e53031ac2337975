package sim

import (
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"
)

var historySeeds = flag.Uint64("history", 0, "play this many nights of faults, and some of every other kind, for same-history.sh to record")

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
}

func TestNightsOfEveryKind(t *testing.T) {
	if *historySeeds == 0 {
		t.Skip("it is for same-history.sh, which gives -history")
	}
	for name, night := range map[string]struct {
		run   func(uint64, io.Writer) (Tally, error)
		oneIn uint64
	}{
		"faults": {Run, 1}, "frozen": {RunWithFrozenDisputes, 2}, "executables": {RunExecutables, 2}, "labs": {RunInLabs, 2},
		"legs": {RunInLegs, 2}, "leavers": {RunWithLeavers, 2}, "uneven": {Uneven, 10}, "unattended": {Unattended, 10},
		"siege": {Siege, 10}, "siege-in-legs": {SiegeInLegs, 20}, "siege-of-executables": {SiegeOfExecutables, 20},
	} {
		for seed := range *historySeeds / night.oneIn {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				if _, err := night.run(1+seed, nil); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
