package capture

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

func TestATrialThatStopsBeforeMpirunAsksForCores(t *testing.T) {
	for _, test := range []struct {
		sent  string
		seen  whole.Captured
		cores uint32
		warns bool
	}{
		{sent: "/usr/bin/orterun", warns: true},
		{sent: "/usr/bin/gzip"},
		{sent: "/usr/bin/orterun", cores: 1},
		{sent: "/usr/bin/orterun", seen: whole.Captured{Exited: true}},
		{sent: "/usr/bin/orterun", seen: whole.Captured{Ranks: 1}},
	} {
		var said strings.Builder
		c := Check{Say: func(format string, args ...any) { fmt.Fprintf(&said, format, args...) }}
		c.Recorder = &home.Recorder{Tree: &home.Tree{Entries: map[string]*home.Entry{test.sent: {Kind: home.File, Sent: true}}}}
		c.Seen, c.Limits.cores, c.Limits.ranks = &test.seen, test.cores, test.seen.Ranks
		if c.announceRanks(); strings.Contains(said.String(), "give --cores") != test.warns {
			t.Errorf("of %+v it says: %s", test, &said)
		}
	}
}
