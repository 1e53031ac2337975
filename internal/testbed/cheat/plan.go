// Package cheat makes a worker misbehave on purpose, for rehearsals.
//
// It wraps the honest prover and the program, neither of which knows of it.
// What it does to a job depends only on its seed and the job's content, so two
// workers with the same plan collude, and a restarted one keeps its story.
package cheat

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The kinds of misbehaviour.
const (
	lie       = "lie"       // flips a bit at a step, and defends that trace
	flip      = "flip"      // suffers the same flip once, and cannot reproduce it
	lazy      = "lazy"      // repeats the state before a step from there on
	fail      = "fail"      // says that the program fails at a step, and defends that trace
	early     = "early"     // says that an executable exits at a step, and defends that trace
	endless   = "endless"   // is lazy, and says that an executable never exits
	badProof  = "badproof"  // lies, and answers with hashes that do not fit its root
	badOutput = "badoutput" // runs honestly, and hands over a damaged state
	mute      = "mute"      // lies, and never answers
	withhold  = "withhold"  // is honest, but hands over no snapshot
	stall     = "stall"     // never finishes
	slow      = "slow"      // is honest, but sleeps
	reorder   = "reorder"   // is honest, but sums right to left
)

var kinds = []string{lie, flip, lazy, fail, early, endless, badProof, badOutput, mute, withhold, stall, slow, reorder}

const maxFactor = 1e6

// A Plan is one way to misbehave. The zero Plan affects no run.
type Plan struct {
	kind   string
	rate   float64
	step   *uint64 // nil: drawn for each job
	seed   uint64
	factor float64
}

// Parse reads a plan in the form KIND[:key=value,...].
func Parse(spec string) (Plan, error) {
	kind, options, hasOptions := strings.Cut(spec, ":")
	if !slices.Contains(kinds, kind) {
		return Plan{}, fmt.Errorf("unknown misbehaviour %q: choose from %s", kind, strings.Join(kinds, ", "))
	}
	p := Plan{kind: kind, rate: 1, factor: 2}
	if !hasOptions {
		return p, nil
	}
	for option := range strings.SplitSeq(options, ",") {
		var err error
		var want string
		inRange := true
		switch key, value, _ := strings.Cut(option, "="); key {
		case "rate":
			p.rate, err = strconv.ParseFloat(value, 64)
			want, inRange = "a share from 0 to 1", p.rate >= 0 && p.rate <= 1
		case "factor":
			p.factor, err = strconv.ParseFloat(value, 64)
			want, inRange = "a number from 1 to a million", p.factor >= 1 && p.factor <= maxFactor
		case "step":
			p.step = new(uint64)
			*p.step, err = strconv.ParseUint(value, 10, 64)
			want = "a whole number"
		case "seed":
			p.seed, err = strconv.ParseUint(value, 10, 64)
			want = "a whole number"
		default:
			return Plan{}, fmt.Errorf("unknown option %q of %s: choose from rate, step, seed, factor", key, kind)
		}
		if err != nil || !inRange {
			return Plan{}, fmt.Errorf("bad option %q of %s: want %s", option, kind, want)
		}
	}
	return p, nil
}

// A deed is what a plan does to one job.
type deed struct {
	step uint64
	bit  uint64 // picks one in the second half of the state
	// exitAt is the step in which a lazy run says that it exits, or 0 for none.
	exitAt uint64
	// anywhere, if not 0, picks the step once a first run has shown the executable's length.
	anywhere uint64
}

// An executable may run for much longer than its trial. To cheat anywhere in it takes two runs,
// so only one deed in this many does.
const anywhereOneIn = 4

// deedFor returns false if the plan leaves this task alone.
func (p Plan) deedFor(task *pb.Task) (deed, bool) {
	spec := task.GetSpec()
	if spec.GetSteps() == 0 || spec.GetStateBytes() == 0 || task.Attempt == 0 && p.kind != reorder {
		return deed{}, false
	}
	key := slices.Concat(spec.Program, spec.Input.GetSha256())
	for _, m := range spec.Files {
		key = append(key, m.Root...)
	}
	for _, arg := range spec.Args {
		key = append(key, arg...)
	}
	if after := spec.Leg.GetAfter(); after > 0 {
		key = binary.BigEndian.AppendUint64(key, after)
	}
	if p.step != nil && spec.Leg != nil { // it counts from the start of the run, and so falls in one leg
		if after := spec.Leg.After; after > 0 && *p.step <= after || trace.MayGoOn(spec) && *p.step > after+spec.Steps {
			return deed{}, false
		}
		p.step = new(*p.step - spec.Leg.After)
	}
	key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, spec.Steps), p.seed)
	random := rand.NewChaCha8(sha256.Sum256(key))

	affected := float64(random.Uint64()>>11)/(1<<53) < p.rate
	d := deed{step: 1 + random.Uint64()%trace.ExpectedSteps(spec), bit: random.Uint64()}
	switch {
	case p.kind == reorder:
		d.step = 1
	case p.step != nil && (p.kind == lazy || p.kind == endless || p.kind == early):
		d.step = min(max(*p.step, 1), spec.Steps) // state 0 has none before it to repeat, and is no exit
	case p.step != nil:
		d.step = min(*p.step, spec.Steps)
	case program.KindOf(spec) == program.Executable && random.Uint64()%anywhereOneIn == 0:
		d.step, d.anywhere = spec.Steps, random.Uint64()
	}
	// A lazy run of an executable is no shorter than others are expected to be, or it would stand out.
	if p.kind == lazy && program.KindOf(spec) == program.Executable {
		d.exitAt = min(max(trace.ExpectedSteps(spec), d.step+1), spec.Steps)
	}
	return d, affected
}
