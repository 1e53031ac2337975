package limit

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestLargeMessagesAreDecodedInTurnAndSmallOnesAtOnce(t *testing.T) {
	for kind, marshal := range map[string]func(proto.Message) ([]byte, error){"proto": proto.Marshal, "json": protojson.Marshal} {
		synctest.Test(t, func(t *testing.T) {
			var inside, served atomic.Int32
			large := &Large{MaxBytes: 1 << 20}
			handler := large.Messages(1<<20, 10_000, func(bounds connect.HandlerOption) http.Handler {
				return connect.NewUnaryHandlerSimple("/s/Submit", func(context.Context, *pb.SubmitRequest) (*pb.SubmitResponse, error) {
					inside.Add(1)
					time.Sleep(time.Minute)
					inside.Add(-1)
					served.Add(1)
					return &pb.SubmitResponse{}, nil
				}, bounds)
			})
			send := func(jobs int) {
				body, _ := marshal(&pb.SubmitRequest{Jobs: slices.Repeat([]*pb.NewJob{{}}, jobs)})
				r := httptest.NewRequest("POST", "/s/Submit", bytes.NewReader(body))
				r.Header.Set("Content-Type", "application/"+kind)
				go handler.ServeHTTP(httptest.NewRecorder(), r)
				synctest.Wait()
			}
			for _, jobs := range []int{5000, 5000, 1000, 10} { // the first is too large by itself
				send(jobs)
			}
			if inside.Load() != 2 {
				t.Errorf("%s: %d are in memory, and there is room for a large one and a small one", kind, inside.Load())
			}
			time.Sleep(time.Hour)
			if synctest.Wait(); served.Load() != 4 || large.taken != 0 {
				t.Errorf("%s: %d were served, and %d bytes are still taken", kind, served.Load(), large.taken)
			}
		})
	}
}
