package leader

import (
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestTheChronicleCoversADayEvenlyAndEndsWithThePresent(t *testing.T) {
	var c *pb.GetFleetResponse
	const gap, end = 5 * time.Second, 60 * time.Hour
	for now := gap; now <= end; now += gap {
		c = extended(c, &pb.SlotCount{AtMs: now.Milliseconds()}, nil)
	}
	fairMs, lastMs := chronicleSpan.Milliseconds()/mostCounts, (end - chronicleSpan).Milliseconds()
	for _, count := range c.Slots {
		if count.AtMs < lastMs || count.AtMs-lastMs > 2*fairMs {
			t.Fatalf("a count at %d ms follows one at %d", count.AtMs, lastMs)
		}
		lastMs = count.AtMs
	}
	if len(c.Slots) > mostCounts || lastMs != end.Milliseconds() {
		t.Errorf("it has %d counts, and the last is at %d ms", len(c.Slots), lastMs)
	}
}

func TestAPartyIsMissingSinceTheCountThatFirstLackedIt(t *testing.T) {
	var c *pb.GetFleetResponse
	for i, away := range []string{"ac", "ab", "abc"} {
		var missing []*pb.MissingParty
		for _, party := range away {
			missing = append(missing, &pb.MissingParty{Party: string(party)})
		}
		c = extended(c, &pb.SlotCount{AtMs: int64(i + 1)}, missing)
	}
	for i, want := range []int64{0, 2, 3} {
		if m := c.Missing[i]; m.SinceMs != want {
			t.Errorf("%s is missing since %d, and not %d", m.Party, m.SinceMs, want)
		}
	}
}
