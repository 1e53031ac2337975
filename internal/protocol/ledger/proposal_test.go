package ledger

import (
	"slices"
	"testing"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestManyCommandsTakeSeveralEntriesInOrder(t *testing.T) {
	var commands []*ledgerpb.Command
	for range 2*JobsPerEntry + 3 {
		commands = append(commands, &ledgerpb.Command{})
	}
	commands[1].Kind = &ledgerpb.Command_HoldDraws{HoldDraws: &ledgerpb.HoldDraws{Jobs: make([]*ledgerpb.DrawFor, JobsPerEntry)}}
	entries := InEntries(commands)
	var sizes []int
	for _, entry := range entries {
		sizes = append(sizes, len(entry))
	}
	if !slices.Equal(sizes, []int{1, 1, JobsPerEntry, JobsPerEntry, 1}) || !slices.Equal(slices.Concat(entries...), commands) {
		t.Errorf("the entries have %v commands", sizes)
	}
}
