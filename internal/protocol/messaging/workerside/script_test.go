package workerside_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A script drives an planner by hand, and reads its actions as words.
type script struct {
	*workerside.Planner
	t    *testing.T
	now  time.Time
	wake time.Time

	seq     uint64
	reports []*pb.Report // on this stream
	did     []string     // since the last expect
	ids     map[string]workerside.ID
	names   map[workerside.ID]string
}

func offline(t *testing.T, slots int) *script {
	return &script{
		Planner: workerside.New(workerside.Config{Slots: slots}), t: t, now: time.Unix(1e9, 0),
		ids: map[string]workerside.ID{}, names: map[workerside.ID]string{},
	}
}

func connected(t *testing.T, slots int) *script {
	s := offline(t, slots)
	s.connect()
	return s
}

func (s *script) connect() {
	s.Disconnected(s.now)
	s.Connected(s.now)
	s.seq, s.reports = 0, nil
	s.next()
}

func (s *script) next() {
	var actions []workerside.Action
	actions, s.wake = s.Next(s.now)
	for _, action := range actions {
		switch a := action.(type) {
		case workerside.Fetch:
			s.begin(a.ID, "fetch %d", a.Task.Attempt)
		case workerside.Run:
			s.begin(a.ID, "run %d", a.Task.Attempt)
		case workerside.Piece:
			s.begin(a.ID, "piece %d.%d", a.Task.Attempt, a.Number)
		case workerside.Probe:
			s.begin(a.ID, "probe")
		case workerside.Reply:
			if a.Trace == workerside.None {
				s.begin(a.ID, "excuse %d.%d", a.Ask.Attempt, a.Ask.Serial)
			} else {
				s.begin(a.ID, "reply %d.%d", a.Ask.Attempt, a.Ask.Serial)
			}
		case workerside.Upload:
			s.begin(a.ID, "upload")
		case workerside.Stop:
			s.did = append(s.did, "stop "+s.names[a.ID])
		case workerside.Allow:
			s.did = append(s.did, "allow "+s.names[a.ID])
		case workerside.SetAside:
			s.did = append(s.did, "set aside "+s.names[a.ID])
		case workerside.Free:
			s.did = append(s.did, "free "+s.names[a.Trace])
		case workerside.Move:
			s.did = append(s.did, "move")
		case workerside.Leave:
			s.did = append(s.did, "leave")
		case workerside.Send:
			s.reports = append(s.reports, a.Report)
		}
	}
}

func (s *script) begin(id workerside.ID, format string, args ...any) {
	name := fmt.Sprintf(format, args...)
	s.ids[name], s.names[id] = id, name
	s.did = append(s.did, name)
}

// expect checks every action but reports since it was last called.
func (s *script) expect(want string) {
	s.t.Helper()
	s.next()
	if got := strings.Join(s.did, ", "); got != want {
		s.t.Fatalf("the agenda did %q, want %q", got, want)
	}
	s.did = nil
}

// orders delivers o, having heard every report so far.
func (s *script) orders(o *pb.Orders) {
	s.seq++
	o.Seq, o.Heard = s.seq, s.last().Seq
	s.Ordered(s.now, o)
	s.next()
}

// wait lets time pass, waking the planner only when it asks.
func (s *script) wait(d time.Duration) {
	end := s.now.Add(d)
	for s.next(); !s.wake.IsZero() && !s.wake.After(end); s.next() {
		s.now = s.wake
	}
	s.now = end
}

// untilReport waits for the next report, and says how long that took.
func (s *script) untilReport() time.Duration {
	start, before := s.now, len(s.reports)
	for s.next(); len(s.reports) == before; s.next() {
		s.now = s.wake
	}
	return s.now.Sub(start)
}

func (s *script) last() *pb.Report { return s.reports[len(s.reports)-1] }

// says checks what the worker holds and has news of, in a report made for the purpose.
func (s *script) says(want string) {
	s.t.Helper()
	s.connect()
	if got := describe(s.last()); got != want {
		s.t.Fatalf("the report says %q, want %q", got, want)
	}
}

func describe(r *pb.Report) string {
	var words []string
	for _, p := range r.Held {
		words = append(words, fmt.Sprint("held ", p.Attempt))
	}
	for _, c := range r.Commitments {
		words = append(words, fmt.Sprint("commit ", c.Attempt))
	}
	for _, f := range r.Failures {
		words = append(words, fmt.Sprint("fail ", f.Attempt))
	}
	for _, a := range r.Answers {
		words = append(words, fmt.Sprintf("answer %d.%d", a.Attempt, a.Serial))
	}
	for _, p := range r.ProbeResults {
		words = append(words, fmt.Sprint("probe ", p.Id))
	}
	return strings.Join(words, ", ")
}

func (s *script) finish(attempt uint64) {
	s.Finished(s.ids[fmt.Sprint("run ", attempt)], commitment(attempt))
	s.next()
}

func (s *script) found(attempt uint64) {
	s.names[s.Found(task(attempt), commitment(attempt))] = fmt.Sprint("found ", attempt)
}

func (s *script) reply(attempt uint64, serial uint32, states ...*pb.Content) {
	answer := &pb.Answer{Attempt: attempt, Serial: serial, States: states}
	s.Replied(s.ids[fmt.Sprintf("reply %d.%d", attempt, serial)], answer, make([][]byte, len(states)))
	s.next()
}

func task(attempt uint64) *pb.Task {
	return &pb.Task{Attempt: attempt, Spec: &pb.Spec{Steps: 100, StateBytes: 8}}
}

func commitment(attempt uint64) *pb.Commitment {
	return &pb.Commitment{Attempt: attempt, Root: fmt.Append(nil, attempt)}
}

// run returns orders to run attempts, with their tasks.
func run(horizon uint64, attempts ...uint64) *pb.Orders {
	o := &pb.Orders{Horizon: horizon, Run: attempts}
	for _, attempt := range attempts {
		o.Tasks = append(o.Tasks, task(attempt))
	}
	return o
}

func keep(horizon uint64, attempts ...uint64) *pb.Orders {
	return &pb.Orders{Horizon: horizon, Keep: attempts}
}

// ask returns orders that put one question to each of some attempts.
func ask(horizon uint64, serial uint32, attempts ...uint64) *pb.Orders {
	o := keep(horizon, attempts...)
	for _, attempt := range attempts {
		o.Tasks = append(o.Tasks, task(attempt))
		o.Asks = append(o.Asks, &pb.Ask{Attempt: attempt, Serial: serial, Root: commitment(attempt).Root})
	}
	return o
}

// withTraces returns a connected worker that has finished attempts 1 to n.
func withTraces(t *testing.T, n uint64) (s *script, attempts []uint64) {
	s = offline(t, 1)
	for attempt := uint64(1); attempt <= n; attempt++ {
		s.found(attempt)
		attempts = append(attempts, attempt)
	}
	s.connect()
	return s, attempts
}
