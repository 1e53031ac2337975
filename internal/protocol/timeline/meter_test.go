package timeline

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A talker is one worker's stream to a meter.
type talker struct {
	Stream
	n     *night
	m     *Meter
	slots uint32
	sent  uint64
}

func (n *night) talker(m *Meter, worker, slots uint32) *talker {
	return &talker{Stream: Stream{Worker: worker}, n: n, m: m, slots: slots}
}

func (k *talker) report(spent, now Amounts) *pb.Report {
	k.sent++
	r := &pb.Report{Seq: k.sent, Capacity: &pb.Capacity{Slots: k.slots}, Stopwatch: new(pb.Stopwatch)}
	for use := range claimedUses {
		r.Stopwatch.SpentUs, r.Stopwatch.SlotsNow = append(r.Stopwatch.SpentUs, uint64(1e6*spent[use])), append(r.Stopwatch.SlotsNow, uint32(now[use]))
	}
	for _, h := range k.n.Worker(k.Worker).Queue() {
		r.Held = append(r.Held, &pb.Progress{Attempt: h.Id, Started: true})
	}
	return r
}

func (k *talker) hear(second float64, r *pb.Report) {
	k.m.Hear(&k.Stream, k.ReadClaim(k.n.Ledger, r, false, at(second)), at(second))
}

// say reports the totals, in seconds, and what the slots do from now on.
func (k *talker) say(second float64, spent, now Amounts) { k.hear(second, k.report(spent, now)) }

func TestAWorkerIsTakenToGoOnUntilItsReportSaysOtherwise(t *testing.T) {
	n, m := newNight(t, 2), NewMeter(at(0))
	n.grantIn(1, 0, n.a)
	k := n.talker(m, n.a, 2)
	k.say(0, Amounts{}, Amounts{computing: 1, unexplained: 1})
	same(t, m.Take(at(3)).Of(1, AwaitingStart), Amounts{computing: 3, forStart: 3})

	late := k.report(Amounts{computing: 1, unexplained: 1}, Amounts{computing: 2})
	k.say(4, Amounts{computing: 2, uploading: 2, unexplained: 4}, Amounts{unexplained: 2})
	k.hear(4, late)
	same(t, m.Take(at(5)).Explained(AwaitingStart), Amounts{computing: -1, uploading: 2, forStart: 3})

	m.Leave(&k.Stream, at(6))
	same(t, m.Take(at(9)).Explained(AwaitingStart), Amounts{forStart: 2})
	if same(t, m.Take(at(99)).Fleet, Amounts{}); len(m.lines) > 0 {
		t.Errorf("%d lines are left", len(m.lines))
	}
}

func TestEachBatchSeesItsOwnWorkAndOneSumForAllOthers(t *testing.T) {
	n, m := newNight(t, 2, 1, 1), NewMeter(at(0))
	n.grantIn(1, 0, n.a)
	n.grantIn(1, 1, n.a)
	n.grantIn(2, 0, n.a)
	n.grantIn(3, 0, n.a)
	k := n.talker(m, n.a, 4)
	k.say(0, Amounts{}, Amounts{computing: 4})
	k.say(10, Amounts{computing: 40}, Amounts{computing: 4})
	r := m.Take(at(10))
	same(t, r.Of(1, AwaitingStart), Amounts{computing: 20, otherBatches: 20})
	same(t, r.Of(3, AwaitingStart), Amounts{computing: 10, otherBatches: 30})
}

func TestAWorkerThatFellSilentIsNotTakenToHaveComputed(t *testing.T) {
	n, m := newNight(t, 1), NewMeter(at(0))
	n.grantIn(1, 0, n.a)
	k := n.talker(m, n.a, 1)
	k.say(0, Amounts{}, Amounts{computing: 1})
	m.Leave(&k.Stream, at(30))
	same(t, m.Take(at(40)).Fleet, Amounts{computing: 5, forConnection: 25})
}

func TestTheTimeWithNoNodeIsCountedByTheNext(t *testing.T) {
	n, m := newNight(t, 1), NewMeter(at(0))
	n.grantIn(1, 0, n.a)
	n.talker(m, n.a, 2).say(10, Amounts{computing: 3, forConnection: 3}, Amounts{computing: 1, unexplained: 1})
	r := m.Take(at(10))
	same(t, r.Fleet, Amounts{})
	same(t, r.Arrears.Of(1, AwaitingStart), Amounts{computing: 3, forConnection: 3})
	near(t, "the time that they cover", r.ArrearsSeconds, 3)
}

func TestANodesOwnBusySlotIsCounted(t *testing.T) {
	n, m := newNight(t, 1), NewMeter(at(0))
	n.talker(m, n.Seat(game.Referee, "pool", ledgertest.Player{}), 3).say(0, Amounts{}, Amounts{computing: 1, unexplained: 2})
	slots := m.Take(at(1)).Explained(AwaitingStart)
	if count := slots.Count(); count.TrustedBusy != 1 || count.TrustedIdle+count.Idle+count.Running > 0 {
		t.Error("one trusted slot is busy, and the count is", count)
	}
}

func TestNoClaimCountsForMoreThanItsSlotsHadTimeFor(t *testing.T) {
	n, random := newNight(t, 1), rand.New(rand.NewPCG(1, 2))
	wild := func() uint64 {
		return []uint64{0, 1, 1e6, random.Uint64() >> random.IntN(64), math.MaxUint32, math.MaxUint64}[random.IntN(6)]
	}
	const seconds = 200
	m, total := NewMeter(at(0)), 0.0
	k := n.talker(m, n.a, math.MaxUint32)
	for second := 0.0; second < seconds; second += 0.125 {
		if random.IntN(20) == 0 { // each new stream may bring arrears
			m.Leave(&k.Stream, at(second))
			k = n.talker(m, n.a, math.MaxUint32)
		}
		r := k.report(Amounts{}, Amounts{})
		r.Stopwatch = new(pb.Stopwatch)
		for range random.IntN(40) {
			r.Stopwatch.SpentUs, r.Held = append(r.Stopwatch.SpentUs, wild()), append(r.Held, &pb.Progress{Attempt: wild(), Started: true})
		}
		for range random.IntN(40) {
			r.Stopwatch.SlotsNow, r.Capacity.Staging = append(r.Stopwatch.SlotsNow, uint32(wild())), append(r.Capacity.Staging, uint32(wild()))
		}
		k.hear(second, r)
		reading := m.Take(at(second + 0.125))
		for use := range uses {
			if total += reading.Fleet[use] + reading.Arrears.Fleet[use]; use >= claimedUses && reading.Fleet[use] != 0 {
				t.Fatalf("it has claimed %v", use)
			}
		}
		if most := maxSlots * (second + 0.126 + maxArrears.Seconds()); !(total <= most) || len(m.lines) > 2*int(claimedUses) {
			t.Fatalf("after %v s it counts for %v slot-seconds, of at most %v, in %d lines", second, total, most, len(m.lines))
		}
	}
	if total < seconds {
		t.Errorf("only %v slot-seconds were counted, so the bound was not tried", total)
	}
}

func BenchmarkReport(b *testing.B) {
	n, m := newNight(b, 12), NewMeter(at(0))
	for job := range uint32(12) {
		n.grantIn(1, job, n.a)
	}
	k := n.talker(m, n.a, 1)
	r := k.report(Amounts{}, Amounts{computing: 1})
	for b.Loop() {
		r.Seq++
		r.Stopwatch.SpentUs[computing] += 900
		r.Stopwatch.SpentUs[unexplained] += 100
		k.hear(float64(r.Seq)/1000, r)
	}
}

func TestAJobWhoseWorkerHasNothingToDoWaitsForTheCoordinators(t *testing.T) {
	n, m := newNight(t, 1), NewMeter(at(0))
	n.NowMs = at(0).UnixMilli()
	a, b := n.talker(m, n.a, 1), n.talker(m, n.b, 1)
	awaited := func(ofA, ofB, want Use) {
		t.Helper()
		n.pass(5)
		var now, shares Amounts
		for k, use := range map[*talker]Use{a: ofA, b: ofB} {
			now = Amounts{}
			now[use] = 1
			k.say(float64(n.NowMs-at(0).UnixMilli())/1000, Amounts{}, now)
		}
		shares[want] = 1
		same(t, m.Awaited(n.Ledger, n.Batch(1), 1, time.UnixMilli(n.NowMs)), shares)
	}
	first := n.grantIn(1, 0, n.a)
	awaited(computing, unexplained, forLastRuns)
	awaited(unexplained, unexplained, forCoordinators)
	n.finish(first, 1, 1)
	awaited(unexplained, computing, forCheckers)
	awaited(unexplained, unexplained, forCoordinators)
	n.run(0, n.b, 1)
	awaited(uploading, uploading, forUploads)
	awaited(unexplained, unexplained, forCoordinators)
	m.Leave(&a.Stream, at(99))
	if m.Leave(&b.Stream, at(99)); m.idle != 0 || m.computing != 0 || len(m.streams) > 0 {
		t.Errorf("with no worker, %d slots are idle and %d compute", m.idle, m.computing)
	}
}
