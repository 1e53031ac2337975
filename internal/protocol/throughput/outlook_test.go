package throughput_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/throughput"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAnOutlookComesFromTheRunsUnderWay(t *testing.T) {
	function, executable := &pb.Spec{Steps: 800}, &pb.Spec{Steps: 600_000, Bundle: &pb.Bundle{DiskBytes: 1}}
	firstRun := []*ledgerpb.Attempt{{State: ledger.Committed, RunUs: 80e6, Steps: 800}}
	crash := []*ledgerpb.Attempt{{State: ledger.Committed, RunUs: 1, Steps: 1, Failure: "it crashed"}}
	for name, c := range map[string]struct {
		spec          *pb.Spec
		earlier       []*ledgerpb.Attempt
		jobs, running int
		slots         [2]int
		step          uint64
		ranS, saidS   int
		want          string
	}{
		"two jobs wait for their own second runs":  {function, nil, 2, 2, [2]int{4, 4}, 100, 10, 0, "6%, 150 s left"},
		"a large batch is spread over its slots":   {function, nil, 36, 8, [2]int{4, 4}, 100, 10, 0, "1%, 710 s left"},
		"one party cannot make both runs":          {function, nil, 36, 8, [2]int{1000, 4}, 100, 10, 0, "1%, 710 s left"},
		"nothing says how long an executable runs": {executable, nil, 2, 2, [2]int{4, 4}, 100, 10, 0, "0%, unknown after 10 s"},
		"nor does a run that has failed":           {executable, crash, 2, 2, [2]int{4, 4}, 100, 10, 0, "50%, unknown after 10 s"},
		"the lab has said how long it runs":        {executable, nil, 2, 2, [2]int{4, 4}, 100, 10, 80, "6%, 150 s left"},
		"a second run is as long as the first":     {executable, firstRun, 2, 2, [2]int{4, 4}, 550, 40, 0, "75%, 40 s left"},
		"on a slow machine it takes longer":        {executable, firstRun, 2, 2, [2]int{4, 4}, 400, 100, 0, "75%, 100 s left"},
		"it has gone on for longer than was said":  {executable, nil, 2, 2, [2]int{4, 4}, 9000, 900, 80, "50%, unknown after 900 s"},
	} {
		activity := throughput.NewActivity(&ledgerpb.Batch{Jobs: uint32(c.jobs), Options: &pb.BatchOptions{RunMs: int64(1000 * c.saidS)}})
		activity.AddSlots("north", c.slots[0])
		activity.AddSlots("south", c.slots[1])
		for range c.running {
			activity.AddRun(throughput.Claim{Job: &ledgerpb.Job{Spec: c.spec, Attempts: c.earlier}, Step: c.step, Ran: time.Duration(c.ranS) * time.Second})
		}
		o := activity.Outlook(ledgertest.Store{}, throughput.UsualLength(ledgertest.Store{}, activity.Batch), 0)
		got := fmt.Sprintf("%.0f%%, %.0f s left", math.Round(100*float64(o.Share)), float64(o.LeftMs)/1000)
		if o.LeftMs == 0 {
			got = fmt.Sprintf("%.0f%%, unknown after %d s", 100*o.Share, o.OpenEndedMs/1000)
		}
		if got != c.want || int(o.Running) != c.running {
			t.Errorf("%s: got %s with %d running, want %s", name, got, o.Running, c.want)
		}
	}
}

func TestTheTimeLeftCountsTheReplays(t *testing.T) {
	activity := throughput.NewActivity(&ledgerpb.Batch{Jobs: 100, Options: &pb.BatchOptions{TrustedShare: 0.5}})
	activity.AddSlots("north", 100)
	activity.AddSlots("south", 100)
	activity.TrustedOwed, activity.TrustedSlots = 10*time.Minute, 2
	if left := activity.Outlook(ledgertest.Store{}, throughput.Length{Time: time.Minute}, 0).LeftMs / 60_000; left != (10+50)/2 {
		t.Errorf("%d minutes are left", left)
	}
}

func TestOneCrawlingRunBarelyMovesTheTimeLeft(t *testing.T) {
	for _, usual := range []time.Duration{300 * time.Millisecond, 10 * time.Second} {
		for _, age := range []float64{0.1, 0.9} { // the other runs may be too young to say anything
			leftMs := func(slowBy float64) float64 {
				activity := throughput.NewActivity(&ledgerpb.Batch{Jobs: 100, Started: 4})
				activity.AddSlots("north", 2)
				activity.AddSlots("south", 2)
				add := func(share, ran float64) {
					activity.AddRun(throughput.Claim{Job: &ledgerpb.Job{Spec: &pb.Spec{Steps: 1000}}, Step: uint64(1000 * share), Ran: time.Duration(ran * float64(usual))})
				}
				add(0.9, 0.9*slowBy)
				for range 3 {
					add(age, age)
				}
				return float64(activity.Outlook(ledgertest.Store{}, throughput.Length{Time: usual}, 0).LeftMs)
			}
			// Three slots are left of four.
			if times := leftMs(300) / leftMs(1); times < 1.2 || times > 1.4 {
				t.Errorf("with runs of %v that are %v done, the time left is %.1f times as long", usual, age, times)
			}
		}
	}
}

func TestTheLastRunGivesTheTimeLeftIfItIsLong(t *testing.T) {
	activity := throughput.NewActivity(&ledgerpb.Batch{Jobs: 100, Started: 100, Accepted: 99})
	activity.AddSlots("north", 2)
	activity.AddSlots("south", 2)
	job := &ledgerpb.Job{Spec: &pb.Spec{Steps: 1000}, Attempts: []*ledgerpb.Attempt{{State: ledger.Committed}}}
	activity.AddRun(throughput.Claim{Job: job, Step: 600, Ran: 600 * time.Second})
	if left := activity.Outlook(ledgertest.Store{}, throughput.Length{Time: time.Second}, 0).LeftMs / 1000; left != 400 {
		t.Errorf("%d s are left", left)
	}
}
