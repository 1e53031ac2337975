package game_test

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"

	. "github.com/twinstep/twinstep/internal/protocol/game"
)

func TestTheManualDrawsThePhasesThatTheCodeHas(t *testing.T) {
	page, err := os.ReadFile("../../../docs/internals/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	drawn := map[string]bool{}
	for _, arrow := range regexp.MustCompile(`(?m)^ +(\w+) --> (\w+):`).FindAllStringSubmatch(string(page), -1) {
		drawn[arrow[1]], drawn[arrow[2]] = true, true
	}
	var phases []string
	for p := Queued; p <= Settled; p++ {
		phases = append(phases, p.String())
	}
	if slices.Sort(phases); !slices.Equal(phases, slices.Sorted(maps.Keys(drawn))) {
		t.Errorf("it draws %v, and the code has %v", drawn, phases)
	}
}
