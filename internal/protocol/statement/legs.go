package statement

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// LegAccepted dates an earlier leg in the log. No receipt has such a statement, and [Decode] refuses it.
const LegAccepted Kind = "https://github.com/twinstep/twinstep/leg/v1"

// Leg is a [pb.Leg].
type Leg struct {
	Number uint32   `json:"number"`
	After  uint64   `json:"after"`
	Whole  uint64   `json:"whole"`
	Start  *Content `json:"start,omitempty"`
	State  Hex      `json:"state,omitempty"`
}

func legOf(p *pb.Leg) *Leg {
	if p == nil {
		return nil
	}
	l := &Leg{Number: p.Number, After: p.After, Whole: p.Whole, State: p.State}
	if p.Start != nil {
		l.Start = new(contentOf(p.Start))
	}
	return l
}

func (l *Leg) proto() *pb.Leg {
	if l == nil {
		return nil
	}
	p := &pb.Leg{Number: l.Number, After: l.After, Whole: l.Whole, State: l.State}
	if l.Start != nil {
		p.Start = l.Start.proto()
	}
	return p
}

// An EarlierLeg is a part of the run that another pair has vouched for. The fields that a [Predicate] has too mean the same.
type EarlierLeg struct {
	Steps uint64 `json:"steps"`
	// Output and State are what the next leg starts from.
	Output          Content      `json:"output"`
	State           Hex          `json:"state,omitempty"`
	Root            Hex          `json:"root"`
	OutputPath      Hex          `json:"outputPath"`
	LastState       Hex          `json:"lastState,omitempty"`
	Commitments     []Commitment `json:"commitments,omitempty"`
	Interchangeable []string     `json:"interchangeable,omitempty"`
}

// AddLeg adds the next earlier leg, given its own statement and result.
func (s *Statement) AddLeg(leg *Statement, r *pb.Result) {
	s.EarlierLegs = append(s.EarlierLegs, EarlierLeg{
		leg.Spec.Steps, contentOf(r.Output), r.PausedState, leg.Root, leg.OutputPath, leg.LastState, leg.Commitments, leg.Interchangeable,
	})
}

// checkLegs checks each earlier leg as [Statement.Check] does the last. It makes each one's spec from the end of the leg
// before, so the signatures hold only if the legs lead from step 0 to the statement's own spec, with no gap.
func (s *Statement) checkLegs(version format.Numbers, last *pb.Spec) error {
	if last.Leg == nil && s.EarlierLegs == nil {
		return nil
	}
	next := func(steps uint64) *pb.Spec { return trace.FirstLeg(trace.WholeRun(last), steps) }
	for i, leg := range s.EarlierLegs {
		spec := next(leg.Steps)
		own := Statement{Predicate: Predicate{Root: leg.Root, Commitments: leg.Commitments, Jail: s.Jail}}
		if err := own.checkSigners(version, spec); err != nil {
			return fmt.Errorf("leg %d: %w", i+1, err)
		}
		if !leg.endsInOutput(spec) {
			return fmt.Errorf("leg %d does not end where the next begins", i+1)
		}
		next = func(steps uint64) *pb.Spec { return trace.NextLeg(spec, steps, leg.Output.proto(), leg.State) }
	}
	if !proto.Equal(next(last.Steps), last) {
		return errors.New("its legs do not lead from the start of the run to the last of them")
	}
	return nil
}

func (l EarlierLeg) endsInOutput(spec *pb.Spec) bool {
	if program.KindOf(spec) == program.StepFunction {
		return trace.EndsIn(l.Root, l.Output.SHA256, l.OutputPath)
	}
	layout, _ := trace.LayoutOf(spec)
	end, ended := layout.ParseEnd(l.LastState)
	last := sha256.Sum256(l.LastState)
	return ended && end.LeadsTo(l.Output.proto(), l.State) && trace.EndsIn(l.Root, last[:], l.OutputPath)
}

func (l line) leg(g *Leg) line {
	if g == nil {
		return l
	}
	if l = l.open("leg", '{').number("number", uint64(g.Number)).number("after", g.After).number("whole", g.Whole); g.Start != nil {
		l = l.content("start", *g.Start)
	}
	return l.optionalHex("state", g.State).close("}")
}

func (l line) earlierLeg(g EarlierLeg) line {
	l = l.open("", '{').number("steps", g.Steps).content("output", g.Output).optionalHex("state", g.State)
	l = l.hex("root", g.Root).hex("outputPath", g.OutputPath).optionalHex("lastState", g.LastState)
	return list(list(l, "commitments", g.Commitments, line.commitment), "interchangeable", g.Interchangeable, line.item).close("}")
}
