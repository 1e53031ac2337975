package workerside_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// spends checks the stopwatch, in a report made for the purpose on the same stream.
func (s *script) spends(want string) {
	s.t.Helper()
	s.SetPlatforms(nil)
	s.next()
	var words []string
	for use, us := range s.last().Stopwatch.SpentUs {
		if us > 0 {
			words = append(words, fmt.Sprint(strings.ToLower(strings.TrimPrefix(pb.SlotUse(use).String(), "SLOT_USE_")), " ", time.Duration(us)*time.Microsecond))
		}
	}
	if got := strings.Join(words, ", "); got != want {
		s.t.Errorf("the stopwatch says %q, want %q", got, want)
	}
}

func TestEveryMomentOfEverySlotHasOneUse(t *testing.T) {
	const step = 10 * time.Millisecond
	s, blob := connected(t, 2), &pb.Content{Sha256: make([]byte, 32), Size: 1 << 20}
	o := run(2, 1)
	o.Tasks[0].Spec.Input = blob
	s.orders(o)
	s.wait(step)
	s.Fetched(s.ids["fetch 1"])
	s.wait(2 * step)
	s.Computed(s.ids["run 1"])
	s.wait(3 * step)
	s.finish(1)
	asked := ask(2, 1, 1)
	asked.Tasks = o.Tasks
	s.orders(asked)
	s.wait(4 * step)
	s.reply(1, 1, blob)
	s.wait(5 * step)
	s.spends("unspecified 150ms, computing 20ms, fetching 10ms, uploading 50ms, answering 40ms, idle_disk 30ms")
}

func TestASlotThatComputesDoesNotCountAsUploading(t *testing.T) {
	s, _ := withTraces(t, 1)
	o := ask(3, 1, 1)
	o.Run, o.Tasks = []uint64{2}, append(o.Tasks, task(2))
	s.orders(o)
	s.reply(1, 1, &pb.Content{Sha256: make([]byte, 32), Size: 1 << 20})
	s.wait(50 * time.Millisecond)
	s.spends("computing 50ms")
}

func TestTheNextNodeIsToldOnlyOfTheTimeSinceTheLast(t *testing.T) {
	s := connected(t, 2)
	s.orders(run(2, 1))
	s.wait(50 * time.Millisecond)
	for range 3 { // one stream that ends, and two dials that fail
		s.Disconnected(s.now)
		s.wait(time.Second)
	}
	s.connect()
	s.spends("computing 3s, idle_connection 3s")
}
