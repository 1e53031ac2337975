package nodeside_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAnUplinkIsTimedOnlyByWhatArrivesWhileItIsBusy(t *testing.T) {
	v := newVisit(t)
	link := &v.conversation.Uplink
	after := func(seconds time.Duration) time.Time {
		v.now = v.now.Add(seconds * time.Second)
		return v.now
	}
	want := func(what string, wanted *ledgerpb.Uplink) {
		t.Helper()
		v.report(&pb.Report{Capacity: &pb.Capacity{SentBytes: v.seq << 40}})
		if got := v.conversation.Heartbeat(false).Uplink; !proto.Equal(got, wanted) {
			t.Errorf("%s: %v, and not %v", what, got, wanted)
		}
	}
	want("a mere claim", nil)
	link.Begin("a", 1000, after(100))
	link.Begin("b", 1000, after(0))
	link.Arrived("a", 100, after(2))
	link.Arrived("b", 100, after(0))
	link.Arrived("unknown", 1000, after(0))
	link.Arrived("a", 50, after(0))
	want("two at once", &ledgerpb.Uplink{BytesPerSecond: 100, Uploads: 2, LeftBytes: 1800, BlobBytes: 1000})
	after(100)
	want("both given up", &ledgerpb.Uplink{BytesPerSecond: 100, BlobBytes: 1000})
	link.Begin("to the bucket", 2200, after(0))
	for range 5 {
		link.Arrived("to the bucket", 0, after(2))
	}
	link.Ended("to the bucket", after(0))
	want("one that was not seen", &ledgerpb.Uplink{BytesPerSecond: 200, BlobBytes: 2200})
}
