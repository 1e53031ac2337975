package nodeside_test

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A visit is ada at her conversation. She has attempt 1, and bob attempt 2 of the same job.
type visit struct {
	*ledgertest.Table
	conversation *nodeside.Conversation
	key          ed25519.PrivateKey
	now          time.Time
	seq          uint64
	tests        []nodeside.Test
}

var visitSpec = ledgertest.Spec(ledgertest.Lasting, 0, 10)

func newVisit(t *testing.T) *visit {
	v := &visit{Table: ledgertest.NewTable(func(err error) { t.Fatal(err) })}
	v.key, v.now = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), time.UnixMilli(v.NowMs)
	v.Do(ledgertest.Command(ledgertest.Stage("a", nil, visitSpec)))
	for _, owner := range []string{"ada", "bob"} {
		v.Do(v.Grant(ledger.JobID{Batch: 1}, v.Seat(owner, owner, ledgertest.Player{Kind: ledgertest.Honest})))
	}
	v.conversation = nodeside.New(1, v.key.Public().(ed25519.PublicKey))
	return v
}

func (v *visit) report(r *pb.Report) ([]*ledgerpb.Command, []nodeside.Answer) {
	v.seq++
	r.Seq = v.seq
	return v.conversation.Check(v.conversation.Hear(v.Ledger, r, v.now))
}

// ordersWithin returns the orders that the conversation sends of its own accord, over a time.
func (v *visit) ordersWithin(d time.Duration) (sent []*pb.Orders) {
	for end := v.now.Add(d); ; {
		orders, next := v.conversation.Orders(v.Ledger, v.tests, v.now)
		if orders != nil {
			sent = append(sent, orders)
		}
		if next.IsZero() || next.After(end) {
			next = end
		}
		v.NowMs, v.now = v.NowMs+next.Sub(v.now).Milliseconds(), next
		if next.Equal(end) {
			return sent
		}
	}
}

func (v *visit) held(attempt uint64) ledger.Held {
	h, _ := v.Attempt(attempt)
	return h
}

func (v *visit) commitment(attempt uint64) *pb.Report {
	commit := v.Run(v.held(attempt)).GetCommit()
	c := &pb.Commitment{Root: commit.Root, Outline: commit.Outline}
	trace.SignCommitment(v.key, v.held(attempt).Task(), c)
	return &pb.Report{Commitments: []*pb.Commitment{c}}
}

func TestNewsIsPassedOnOnceAndOnlyFromItsOwnWorker(t *testing.T) {
	v := newVisit(t)
	forged := v.commitment(1)
	forged.Commitments[0].Signature[0]++
	misfit, bare := v.commitment(1), v.commitment(1)
	misfit.Commitments[0].Outline[0]++
	bare.Commitments[0].Outline = nil
	for _, step := range []struct {
		what   string
		report *pb.Report
		want   int
	}{
		{"a commitment for the partner", v.commitment(2), 0},
		{"a failure for the partner", &pb.Report{Failures: []*pb.Failure{{Attempt: 2}}}, 0},
		{"a bad signature", forged, 0},
		{"an outline that does not give the root", misfit, 0},
		{"no outline", bare, 0},
		{"a good one after it", v.commitment(1), 1},
		{"the same again", v.commitment(1), 0},
		{"a failure as well", &pb.Report{Failures: []*pb.Failure{{Attempt: 1}}}, 0},
	} {
		if commands, _ := v.report(step.report); len(commands) != step.want {
			t.Errorf("%s gave %v", step.what, commands)
		}
	}
}

func TestTheRootOfAClosedRunIsPassedOnOnce(t *testing.T) {
	v := newVisit(t)
	own, partners := v.commitment(1), v.commitment(2)
	v.Do(ledgertest.Command(ledgertest.TimeOut(1)), ledgertest.Command(ledgertest.TimeOut(2)))
	late, _ := v.report(own)
	v.ordersWithin(0)
	repeated, _ := v.report(own)
	foreign, _ := v.report(partners)
	v.Do(late...)
	v.ordersWithin(0)
	if logged, _ := v.report(own); len(late) != 1 || len(repeated)+len(foreign)+len(logged) > 0 {
		t.Error(late, repeated, foreign, logged)
	}
}

func TestAReportThatWasOvertakenIsLost(t *testing.T) {
	v := newVisit(t)
	v.seq = 5
	v.report(&pb.Report{Capacity: &pb.Capacity{Draining: true}})
	v.seq = 1
	if commands, _ := v.report(v.commitment(1)); len(commands) > 0 || !v.conversation.Heartbeat(false).Capacity.GetDraining() {
		t.Errorf("it gave %v and %v", commands, v.conversation.Heartbeat(false))
	}
}

func TestAnAnswerStopsTheClockUntilItIsLoggedOrDropped(t *testing.T) {
	v := newVisit(t)
	v.Do(v.Run(v.held(2)))
	v.NowMs++
	v.Do(v.Run(v.held(1)))
	answer := func(serial uint32) []nodeside.Answer {
		a, ask := &pb.Answer{Unavailable: true}, v.held(1).Ask()
		ask.Serial = serial
		trace.SignAnswer(v.key, v.held(1).Task(), ask, a)
		_, answers := v.report(&pb.Report{Answers: []*pb.Answer{a}})
		return answers
	}
	answering := func() bool { return slices.Contains(v.conversation.Heartbeat(false).Answering, 1) }

	if len(answer(0))+len(answer(2)) > 0 || answering() {
		t.Fatal("an answer to another question was taken")
	}
	first := answer(1)
	if len(first) != 1 || len(answer(1)) > 0 || !answering() {
		t.Fatal("an answer was not taken exactly once")
	}
	if v.conversation.Dropped(first[0]); answering() || len(answer(1)) != 1 {
		t.Fatal("a dropped answer was not taken again")
	}
	v.Do(first[0].Found(&pb.Finding{Unavailable: true}))
	if v.ordersWithin(0); answering() {
		t.Fatal("a logged answer is still in hand")
	}
}

func TestOrdersAreRepeatedUntilTheyAreHeard(t *testing.T) {
	v := newVisit(t)
	v.report(&pb.Report{})
	sent := v.ordersWithin(5 * time.Second)
	if len(sent) < 10 || len(sent) > 30 || len(sent[len(sent)-1].Tasks) != 1 {
		t.Fatalf("in 5 s it sent %d orders, the last %v", len(sent), sent[len(sent)-1])
	}
	v.report(&pb.Report{Heard: sent[0].Seq, Receipt: true, Held: []*pb.Progress{{Attempt: 1}}})
	if sent = v.ordersWithin(time.Hour); len(sent) > 1 || len(sent) == 1 && len(sent[0].Tasks) > 0 {
		t.Fatalf("after a receipt it sent %v", sent)
	}
}

func TestATraceIsKeptUntilItsJobCloses(t *testing.T) {
	v := newVisit(t)
	ordered := func() *pb.Orders {
		v.report(&pb.Report{})
		return v.ordersWithin(0)[0]
	}
	v.Do(v.Run(v.held(1)))
	v.Do(v.Run(v.held(2)))
	if o := ordered(); len(o.Run)+len(o.Asks)+len(o.Tasks) > 0 || !slices.Equal(o.Keep, []uint64{1}) {
		t.Errorf("while the partner delivers: %v", o)
	}
	v.Do(v.Answer(v.held(2)))
	if o := ordered(); len(o.Keep) > 0 || o.Horizon <= 1 {
		t.Errorf("once the job is closed: %v", o)
	}
}

func TestARevokedRunIsCalledOffAtOnce(t *testing.T) {
	v := newVisit(t)
	v.report(&pb.Report{Held: []*pb.Progress{{Attempt: 1}}})
	v.ordersWithin(time.Second)
	v.Do(ledgertest.Command(ledgertest.TimeOut(1)))
	if sent := v.ordersWithin(0); len(sent) != 1 || len(sent[0].Run) > 0 || !sent[0].WantsReceipt {
		t.Errorf("it sent %v", sent)
	}
}

// sit has ada take every test that she is set for ten minutes, and counts them.
func (v *visit) sit(t *testing.T, pass bool) (sat int) {
	test, err := nodeside.NewTest(context.Background(), trace.Honest(ledgertest.Toy{}), trace.Job{Task: &pb.Task{Spec: visitSpec}, Input: visitSpec.Input.Inline}, trace.MaxSteps, rand.New(rand.NewPCG(1, 1)))
	if err != nil {
		t.Fatal(err)
	}
	v.tests = []nodeside.Test{test}
	result := &pb.ProbeResult{Root: []byte("another")}
	if pass {
		result.Root = test.Root
	}
	for range 600 {
		commands, _ := v.report(&pb.Report{ProbeResults: []*pb.ProbeResult{result}})
		v.Do(commands...)
		sat += len(commands)
		for _, orders := range v.ordersWithin(time.Second) {
			for _, probe := range orders.Probes {
				result = &pb.ProbeResult{Id: probe.Id, Root: result.Root}
			}
		}
	}
	return sat
}

func TestAnAdmissionTestIsASmallShareOfItsJob(t *testing.T) {
	job := &pb.Spec{Input: visitSpec.Input, StateBytes: visitSpec.StateBytes, Steps: 200}
	test, err := nodeside.NewTest(t.Context(), trace.Honest(ledgertest.Toy{}), trace.Job{Task: &pb.Task{Spec: job}, Input: job.Input.Inline}, trace.MaxSteps, rand.New(rand.NewPCG(1, 1)))
	if steps := test.Probe.GetSpec().GetSteps(); err != nil || steps < 2 || steps > job.Steps/16 {
		t.Errorf("it has %d steps, and the error is %v", steps, err)
	}
}

func TestAWorkerThatPassesIsNotTestedOverAndOverWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{0, -5 * time.Second, -24 * time.Hour, 24 * time.Hour} {
		v := newVisit(t)
		v.now = v.now.Add(skew)
		if sat := v.sit(t, true); sat > 1 || !v.Worker(1).Admitted(visitSpec.Program) {
			t.Errorf("with the node's clock %v from the leader's, it sat %d tests", skew, sat)
		}
	}
}

func TestOnlyATestThatGaveAnotherRootCountsAsADrift(t *testing.T) {
	for _, c := range []struct {
		node, worker string
		drift        bool
	}{{"true", "another", true}, {"true", "", false}, {"", "true", false}} {
		v := newVisit(t)
		v.NowMs, v.now = v.NowMs+(24*time.Hour).Milliseconds(), v.now.Add(24*time.Hour)
		v.tests = []nodeside.Test{{Probe: &pb.Probe{Spec: visitSpec}, Root: []byte(c.node), Job: visitSpec}}
		v.report(&pb.Report{})
		for _, orders := range v.ordersWithin(time.Second) {
			for _, probe := range orders.Probes {
				commands, _ := v.report(&pb.Report{ProbeResults: []*pb.ProbeResult{{Id: probe.Id, Root: []byte(c.worker)}}})
				v.Do(commands...)
			}
		}
		if a := v.Worker(1).Admission(visitSpec.Program); a.GetFailures() != 1 || a.HasFailed != c.drift {
			t.Errorf("%+v: %v", c, a)
		}
	}
}

func TestAWorkerThatFailsIsBenchedAndTestedLessAndLess(t *testing.T) {
	v := newVisit(t)
	v.NowMs, v.now = v.NowMs+(24*time.Hour).Milliseconds(), v.now.Add(24*time.Hour)
	if sat, w := v.sit(t, false), v.Worker(1); sat < 5 || sat > 20 || w.Standing().Reason != "drift" || w.Faults > 0 {
		t.Errorf("it sat %d tests, and is %v", sat, w.Worker)
	}
}

func TestOnlyATaskForTheBackOfALongQueueWaitsForCompany(t *testing.T) {
	for _, c := range []struct {
		queued        uint32
		urgent, waits bool
	}{{1, false, false}, {2, false, true}, {2, true, false}} {
		v := newVisit(t)
		v.Do(ledgertest.Command(ledgertest.Stage("b", nil, visitSpec, visitSpec, visitSpec)))
		held := []*pb.Progress{{Attempt: 1, Started: true}}
		for index := range c.queued {
			held = append(held, &pb.Progress{Attempt: v.Horizon()})
			v.Do(v.Grant(ledger.JobID{Batch: 2, Index: index}, 1))
		}
		v.report(&pb.Report{Held: held})
		v.ordersWithin(time.Second)

		grant := v.Grant(ledger.JobID{Batch: 2, Index: c.queued}, 1)
		grant.GetGrant().Urgent = c.urgent
		v.Do(grant)
		if waited := len(v.ordersWithin(10*time.Millisecond)) == 0; waited != c.waits {
			t.Errorf("with %+v, it waited: %v", c, waited)
		}
		if sent := v.ordersWithin(time.Second); len(sent) == 0 || len(sent[0].Tasks) != 1 {
			t.Errorf("with %+v, the orders of the next second are %v", c, sent)
		}
	}
}

func TestAnAcknowledgementWaitsForCompanyOnlyIfTheLogCouldBringAny(t *testing.T) {
	for gap, wantAtOnce := range map[time.Duration]bool{10 * time.Millisecond: false, time.Second: true} {
		v := newVisit(t)
		v.report(&pb.Report{})
		v.ordersWithin(0)
		v.conversation.CommitGap = gap
		commitment := v.commitment(1)
		commitment.Heard = 1
		v.report(commitment)
		if atOnce := len(v.ordersWithin(0)) > 0; atOnce != wantAtOnce {
			t.Errorf("with commits %v apart, acknowledged at once is %t", gap, atOnce)
		}
	}
}

func TestAWorkerIsToldWhyItGetsNoWork(t *testing.T) {
	job := &pb.Spec{Program: []byte("new"), Steps: 10, Bundle: &pb.Bundle{Platforms: []string{"linux/amd64"}, MemoryBytes: 1e9, Size: 1e6}}
	native := job.Bundle.Platforms
	for want, c := range map[string]*pb.Capacity{
		"built for linux/amd64": {Platforms: []string{"wasm"}},
		"too little memory":     {Platforms: native, MemoryBytes: 1e9},
		"too little disk:":      {Platforms: native, DiskBytes: 1e5},
		"waiting for admission": {Platforms: native},
	} {
		v := newVisit(t)
		v.Do(ledgertest.Command(ledgertest.GiveBack(1)))
		v.Do(ledgertest.Command(&ledgerpb.Stop{Batch: 1, Reason: "cancelled"}))
		v.Do(ledgertest.Command(ledgertest.Stage("b", nil, job)))
		v.conversation.Waves = new(nodeside.Waves)
		v.conversation.Waves.Advance(v.Ledger, v.Store, v.now)
		v.tests = []nodeside.Test{{Probe: &pb.Probe{Spec: job}, Job: job, Batch: 2}}
		v.report(&pb.Report{Capacity: c})
		if orders := v.ordersWithin(time.Second)[0]; !strings.Contains(orders.Notice+orders.Idle, want) {
			t.Errorf("want %q, got {%v}", want, orders)
		}
	}
}
