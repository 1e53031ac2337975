package drill

import (
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A hold stops each dispute at a depth of its own, by losing answers until it is
// released. It goes by how many states a question is about, so it need not know
// how many rounds there will be.
type hold struct {
	seed maphash.Seed

	mu       sync.Mutex
	released bool
	jobs     map[string]bool // those that have stopped, by input
	asks     map[askID]bool  // those that they stopped at
}

type askID struct {
	attempt uint64
	serial  uint32
}

// The sides of a dispute, as a set.
const (
	honestSide = 1 << iota
	lyingSide
)

func newHold() *hold {
	return &hold{seed: maphash.MakeSeed(), jobs: map[string]bool{}, asks: map[askID]bool{}}
}

// stops reports whether this side is not to answer. In two jobs of three only one
// side is stopped, so the log is left with half a round.
func (h *hold) stops(side int, spec *pb.Spec, q *pb.Question) bool {
	draw := rand.New(rand.NewPCG(maphash.Bytes(h.seed, spec.GetInput().GetSha256()), 0))
	sides := 1 + draw.IntN(honestSide|lyingSide)
	states := math.Pow(4*float64(spec.Steps), draw.Float64())
	return sides&side != 0 && (q.Kind == pb.QuestionKind_QUESTION_KIND_STEP || float64(q.LastState-q.FirstState) < states)
}

// note marks the questions in orders whose answers are to be lost.
func (h *hold) note(side int, orders *pb.Orders) {
	for _, ask := range orders.GetAsks() {
		i := slices.IndexFunc(orders.Tasks, func(t *pb.Task) bool { return t.Attempt == ask.Attempt })
		h.mu.Lock()
		switch id := (askID{ask.Attempt, ask.Serial}); {
		case ask.Question.GetKind() == pb.QuestionKind_QUESTION_KIND_DELIVERY:
			// A slow first run is asked for its output while it is checked. That is no round of a dispute. The referee re-runs a few
			// steps of it, and could refute a liar before its dispute. That liar's party would then be given the job again.
			h.asks[id] = side == lyingSide
		case i >= 0 && h.stops(side, orders.Tasks[i].Spec, ask.Question):
			h.asks[id], h.jobs[string(orders.Tasks[i].Spec.Input.Sha256)] = true, true
		}
		h.mu.Unlock()
	}
}

func (h *hold) loses(a *pb.Answer) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.released && h.asks[askID{a.Attempt, a.Serial}]
}

func (h *hold) stopped() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.jobs)
}

func (h *hold) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.released = true
}

// wrap puts the links of one side's workers under the hold.
func (h *hold) wrap(side int) func(worker.Link) worker.Link {
	return func(inner worker.Link) worker.Link { return heldLink{inner, h, side} }
}

type heldLink struct {
	worker.Link
	hold *hold
	side int
}

func (l heldLink) Receive() (*pb.Orders, error) {
	orders, err := l.Link.Receive()
	l.hold.note(l.side, orders)
	return orders, err
}

func (l heldLink) Send(report *pb.Report) error {
	report = proto.CloneOf(report)
	report.Answers = slices.DeleteFunc(report.Answers, l.hold.loses)
	return l.Link.Send(report)
}
