package coordinator_test

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestTheTimelineAndTheMetricsCountEveryNodesWorkers(t *testing.T) {
	long.Test(t)
	r := newRig(t, 3)
	for _, name := range []string{"ada", "bob", "cy", "dee", "eve"} {
		r.hire(name, "")
	}
	r.submit("night", nil, 200_000, slices.Repeat([]string{"nx=8 ny=8 seed=1 wind=100"}, 10)...)
	must(r.Wait(r.ctx, "night"))

	var computed float64
	r.until("the count of slots has the time of the runs", func() bool {
		timeline := must(r.Timeline(r.ctx, "night"))
		i := slices.IndexFunc(timeline.SlotTime, func(s *pb.SlotTime) bool { return s.Use == pb.SlotUse_SLOT_USE_COMPUTING && len(s.Slots) > 0 })
		if i >= 0 {
			computed = timeline.SlotTime[i].SlotSeconds
		}
		return timeline.Ratio > 0 && computed > 0.5*timeline.WorkSlotSeconds
	})
	series, all := regexp.MustCompile(`\ntwinstep_node_slot_seconds_total\{use="computing"\} (\S+)`), r.admin.Nodes
	r.until("the nodes' metrics have as much", func() bool {
		var sum float64
		for i := range all {
			r.admin.Nodes = all[i:]
			if status, metrics := r.get("/metrics", r.admin.String()); status == http.StatusOK {
				sum += must(strconv.ParseFloat(series.FindStringSubmatch(metrics)[1], 64))
			}
		}
		return sum > 0.99*computed
	})
}
