package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A labLoad is so many like batches. The leader is told that their jobs take declared, if that is set.
type labLoad struct {
	batches, jobs int
	run, declared time.Duration
	priority      int32
}

func (l labLoad) submit(n *Night, lab string) {
	for i := range l.batches {
		b := Batch{Name: fmt.Sprintf("%s:b%d", lab, i), Jobs: l.jobs, Run: l.run, Options: &pb.BatchOptions{Priority: l.priority}}
		if l.declared > 0 {
			b.Executable, b.Trial, b.StepTime, b.DeclaredOf = true, l.declared, l.run/16, func(int) time.Duration { return l.declared }
		}
		n.Submit(b)
	}
}

// workOf returns the time of the jobs that a lab has started, and how many of them have yet to end.
func (l labLoad) workOf(n *Night, lab labs.Lab) (work time.Duration, open int) {
	for _, b := range ledger.ReadBatches(n.Store, nil) {
		if labs.Of(b.Name) == lab {
			work, open = work+time.Duration(b.Started)*l.run, open+int(b.Started-b.Accepted)
		}
	}
	return work, open
}

func TestLabsShareTheFleetByTheirWeightsAlone(t *testing.T) {
	const second, slots = time.Second, 8
	night := labLoad{batches: 1, jobs: 600, run: 2 * second}
	for name, c := range map[string]struct {
		ice   labLoad
		set   *ledgerpb.SetLab
		share float64 // of ice
	}{
		"eight batches":                {ice: labLoad{batches: 8, jobs: 80, run: 2 * second}, share: 0.5},
		"more than the front holds":    {ice: labLoad{batches: 100, jobs: 4, run: 2 * second}, share: 0.5},
		"shorter runs":                 {ice: labLoad{batches: 1, jobs: 1500, run: second / 2}, share: 0.5},
		"longer runs":                  {ice: labLoad{batches: 1, jobs: 100, run: 8 * second}, share: 0.5},
		"lengths that are far too low": {ice: labLoad{batches: 30, jobs: 5, run: 6 * second, declared: second / 2}, share: 0.5},
		"a high priority":              {ice: labLoad{batches: 1, jobs: 600, run: 2 * second, priority: 100}, share: 0.5},
		"a low priority":               {ice: labLoad{batches: 1, jobs: 600, run: 2 * second, priority: -100}, share: 0.5},
		"a priority that is allowed":   {ice: labLoad{batches: 1, jobs: 600, run: 2 * second, priority: 100}, set: &ledgerpb.SetLab{MaxPriority: new(int32(1))}, share: 1},
		"a weight of three":            {ice: night, set: &ledgerpb.SetLab{Weight: new(uint32(3))}, share: 0.75},
		"a weight of twenty":           {ice: night, set: &ledgerpb.SetLab{Weight: new(uint32(20))}, share: 20.0 / 21},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.weather.fair = true
			n.AddTrusted(1)
			n.AddMany(slots/2, Machine{Slots: 2})
			c.ice.submit(n, "ice")
			n.Pass(20 * second) // what a lab has had while it was alone does not count against it
			night.submit(n, "sea")
			if c.set != nil {
				c.set.Name = "ice"
				n.Do(c.set)
			}
			before, _ := c.ice.workOf(n, "ice")
			n.Pass(120 * second)
			ice, _ := c.ice.workOf(n, "ice")
			sea, open := night.workOf(n, "sea")
			if share := float64(ice-before) / float64(ice-before+sea); math.Abs(share-c.share) > 0.08 {
				t.Errorf("ice had %.2f of the fleet", share)
			}
			if most := 2 + int(3*slots*(1-c.share)); open > most {
				t.Errorf("%d of sea's jobs are open, so their checks wait", open)
			}
		})
	}
}

// A lab that comes later must not start level with what the first was charged for its lengths, and then pay for the refund.
func TestLengthsThatAreFarTooHighChangeNoLabsShare(t *testing.T) {
	const second = time.Second
	loads := map[labs.Lab]labLoad{"ice": {batches: 1, jobs: 100, run: 6 * second, declared: 10 * time.Minute}, "sea": {batches: 1, jobs: 300, run: 2 * second}}
	for first, later := range map[labs.Lab]labs.Lab{"ice": "sea", "sea": "ice"} {
		t.Run(string(first), func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.weather.fair = true
			n.AddTrusted(1)
			n.AddMany(4, Machine{Slots: 2})
			workOf := func(lab labs.Lab) time.Duration { work, _ := loads[lab].workOf(n, lab); return work }
			loads[first].submit(n, string(first))
			n.Until(time.Minute, func() bool { return workOf(first) > 0 })
			n.Pass(2 * second)
			loads[later].submit(n, string(later))
			before := workOf(first)
			n.Pass(180 * second)
			if share := float64(workOf(later)) / float64(workOf(first)-before+workOf(later)); math.Abs(share-0.5) > 0.08 {
				t.Errorf("%s had %.2f of the fleet", later, share)
			}
		})
	}
}

func TestALabsPriorityOrdersItsOwnBatchesAndOvertakesNoOtherLab(t *testing.T) {
	t.Parallel()
	n := busyFleet()
	n.Submit(Batch{Name: "ice:low", Jobs: 8, Run: fullRun * 2 / 3})
	high := n.Submit(Batch{Name: "ice:high", Jobs: 30, Run: fullRun * 2 / 3, Options: &pb.BatchOptions{Priority: 100}})
	n.Until(100*fullRun, func() bool { return n.Ledger().Batch(high).Started >= 12 })
	if low := ledger.ReadBatch(n.Store, "ice:low").Started; low > 0 || n.tally["runs that stood aside"] > 0 {
		t.Errorf("%d jobs of the lower priority went first, with %v", low, n.tally)
	}
}

func TestALabOvertakesOthersOnlyWithinItsShare(t *testing.T) {
	t.Parallel()
	n := busyFleet()
	labLoad{batches: 10, jobs: 8, run: briefRun}.submit(n, "ice")
	most := 0
	n.Until(fullRun/2, func() bool {
		first := 0
		for _, w := range n.Ledger().Workers() {
			for _, h := range w.Queue() {
				if h.Overtakes != 0 && h.Attempt == h.Job.Attempts[0] {
					first++
				}
			}
		}
		most = max(most, first)
		return false
	})
	if most != 4 {
		t.Errorf("its first runs took %d of the 8 slots", most)
	}
}
