package workerside_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const ms = time.Millisecond

func within(t *testing.T, what string, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s took %v, want %v to %v", what, got, least, most)
	}
}

// settle acknowledges some heartbeats, each after the same round trip.
func (s *script) settle(roundTrip time.Duration, o *pb.Orders) {
	for range 20 {
		s.untilReport()
		s.now = s.now.Add(roundTrip)
		s.orders(o)
	}
	s.did = nil
}

// untilMove acknowledges nothing, and says how long the worker bears it.
func (s *script) untilMove() time.Duration {
	start := s.now
	for s.did = nil; !slices.Contains(s.did, "move"); s.next() {
		s.now = s.wake
	}
	return s.now.Sub(start)
}

func TestHeartbeatsFollowTheAgeOfTheRun(t *testing.T) {
	s := connected(t, 1)
	s.orders(run(1))
	within(t, "an idle heartbeat", s.untilReport(), 3500*ms, 4500*ms)

	s.orders(run(2, 1))
	s.Progressed(s.ids["run 1"], 42)
	took := s.untilReport()
	within(t, "a young run's heartbeat", took, 700*ms, 1300*ms)
	if p := s.last().Held[0]; !p.Started || p.Step != 42 || p.RunUs != uint64(took.Microseconds()) {
		t.Errorf("after %v at step 42, the progress is %v", took, p)
	}

	s.settle(ms, run(2, 1))
	s.settle(ms, run(2, 1))
	within(t, "an old run's heartbeat", s.untilReport(), 3500*ms, 4500*ms)
}

func TestAReceiptWaitsForNewsAndNeedsNoReply(t *testing.T) {
	s := connected(t, 1)
	o := run(9, 1)
	o.WantsReceipt = true
	s.orders(o)
	within(t, "the receipt", s.untilReport(), ms, 30*ms)
	if r := s.last(); !r.Receipt || r.Heard != 1 {
		t.Fatalf("not a receipt: %v", r)
	}
	within(t, "the report after a receipt", s.untilReport(), 700*ms, 1300*ms)

	s.orders(o)
	before := len(s.reports)
	s.finish(1)
	s.wait(50 * ms)
	if r := s.last(); len(s.reports) != before+1 || r.Receipt || r.Heard != 2 || len(r.Commitments) != 1 {
		t.Errorf("%d reports, ending with %v; want one with the news", len(s.reports)-before, r)
	}
}

func TestNewsRidesUntilAReportThatCarriedItIsAcknowledged(t *testing.T) {
	s := connected(t, 1)
	s.orders(run(9, 1))
	s.untilReport()
	heartbeat := s.last().Seq
	s.finish(1)
	s.untilReport()

	o := run(9, 1)
	s.seq++
	o.Seq, o.Heard = s.seq, heartbeat
	s.Ordered(s.now, o)
	within(t, "the repeat", s.untilReport(), 50*ms, 300*ms)
	if len(s.last().Commitments) != 1 {
		t.Fatal("the acknowledgement of an earlier report was taken for the news")
	}

	s.orders(run(9, 1))
	within(t, "the reminder", s.untilReport(), 2*time.Second, 2*time.Second)
	if len(s.last().Commitments) != 1 {
		t.Fatal("news that never reached the log was not sent again")
	}
}

func TestShortRunsShareReports(t *testing.T) {
	s := connected(t, 1)
	var attempts []uint64
	for i := range uint64(50) {
		attempts = append(attempts, i+1)
	}
	s.orders(run(99, attempts...))
	for _, attempt := range attempts {
		s.wait(ms)
		s.finish(attempt)
	}
	s.wait(10 * ms)
	if len(s.reports) > 8 || len(s.last().Commitments) != 50 {
		t.Errorf("%d reports, the last with %d commitments", len(s.reports), len(s.last().Commitments))
	}
}

func TestTimeoutsFollowTheRoundTrip(t *testing.T) {
	for _, c := range []struct{ roundTrip, repeat, move time.Duration }{
		{ms, 100 * ms, 2 * time.Second},
		{450 * ms, 450 * ms, 2700 * ms},
	} {
		s := connected(t, 1)
		s.orders(run(1))
		s.settle(c.roundTrip, run(1))
		s.settle(c.roundTrip, run(1))
		s.untilReport()
		repeat := s.untilReport()
		within(t, "the repeat", repeat, max(c.roundTrip, c.repeat*3/4), c.repeat*2)
		within(t, "giving up", repeat+s.untilMove(), c.move, c.move*3/2)
	}
}

func TestTimeoutGrowsWhileMovingDoesNotHelp(t *testing.T) {
	s := connected(t, 1)
	within(t, "the first move", s.untilMove(), 2*time.Second, 2*time.Second)
	var last time.Duration
	for range 20 {
		s.connect()
		last = s.untilMove()
	}
	within(t, "the last move", last, 15*time.Second, 30*time.Second)

	s.connect()
	s.settle(ms, run(1))
	s.untilReport()
	within(t, "a move after things settled", s.untilMove(), 2*time.Second, 2*time.Second)
}

func TestAWorkerThatWasPausedBlamesNeitherItsNodeNorTheNetwork(t *testing.T) {
	s := connected(t, 1)
	s.settle(ms, run(1))
	s.untilReport()
	s.now = s.now.Add(time.Minute)
	s.orders(run(1)) // it was waiting in the socket
	s.untilReport()
	within(t, "a repeat", s.untilReport(), 50*ms, 150*ms)

	s.now = s.now.Add(time.Minute)
	within(t, "the first report after waking", s.untilReport(), 0, 0)
	within(t, "its repeat", s.untilReport(), 50*ms, 200*ms)
	s.expect("")
}

func TestRedialsSlowDownInAnOutageAndStartAfreshAfterIt(t *testing.T) {
	s := offline(t, 1)
	dials := 0
	for end := s.now.Add(time.Minute); s.now.Before(end); dials++ {
		pause := s.Disconnected(s.now)
		within(t, "a pause", pause, 10*ms, 2500*ms)
		s.now = s.now.Add(pause)
	}
	if dials > 70 {
		t.Errorf("%d dials in a minute", dials)
	}
	s.connect()
	s.orders(run(1))
	within(t, "a pause after a stream that ended at once", s.Disconnected(s.now), time.Second, 2500*ms)
	s.connect()
	s.settle(ms, run(1))
	within(t, "a pause after a good stream", s.Disconnected(s.now), 10*ms, 50*ms)
}

// The time is simulated, so the bounds here do not depend on the machine.
func TestAnswersGetThroughHeavyLoss(t *testing.T) {
	const loss, roundTrip, questions = 0.2, 50 * ms, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	s, _ := withTraces(t, 1)
	var waits []time.Duration
	moves := 0
	for serial := uint32(1); serial <= questions; serial++ {
		s.orders(ask(9, serial, 1))
		s.reply(1, serial)
		asked, arrived := s.now, false
		for {
			if random.Float64() >= loss {
				if !arrived && len(s.last().Answers) == 1 {
					arrived, waits = true, append(waits, s.now.Sub(asked)+roundTrip/2)
				}
				if arrived && random.Float64() >= loss {
					break
				}
			}
			sent := len(s.reports)
			for s.did = nil; len(s.reports) == sent; s.next() {
				if slices.Contains(s.did, "move") {
					moves++
					s.connect()
					break
				}
				s.now = s.wake
			}
		}
		s.now = s.now.Add(roundTrip)
		s.reports = s.reports[len(s.reports)-1:]
	}
	slices.Sort(waits)
	t.Logf("median %v, 99%% %v, worst %v; %d moves", waits[questions/2], waits[questions*99/100], waits[questions-1], moves)
	within(t, "the slowest answer", waits[questions-1], 0, 2500*ms)
	if moves > questions/1000 {
		t.Errorf("%d nodes were given up on for loss alone", moves)
	}
}
