package whole

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// This file makes the steps of a build that names no function. A step has a budget, which follows
// from its first state, and ends at the first of these:
//
//  1. The meters that a trial has placed (see fit.go) have used the budget up.
//  2. It has made as many system calls as suit the budget.
//  3. One of its processes has run a far larger number of instructions. That is then in code that the meters do not
//     cover, and all its later steps count instructions in place of the meters.
//
// All depend on the state alone. But instructions can be counted only in translation, which is
// slow. So a step first runs at full speed, and is timed. No processor runs more than
// mostInstructionsPerNanosecond. If the step has ended soon enough, it therefore cannot have reached
// the last limit, and its state is right. A slow step goes on in translation (see bound.go). If it may still have
// reached the limit, the process goes back to the last state that it can rebuild, and takes the whole step
// again in translation. The clock thus decides only how a machine computes a state, and never which state it computes.
//
// Steps change a program's result only if it runs for long, and minds the time or the order of its threads. See work.go.

// A Pace is what a trial has found out about where an executable's time goes. It is part of the
// build. The zero value is valid, and counts every instruction.
type Pace struct {
	// Meters are those of the first executable, and Others those of the rest, by their paths. One with none counts instructions.
	Meters []image.Meter            `json:"meters,omitempty"`
	Others map[string][]image.Meter `json:"others,omitempty"`
	// Writers are the places at which each executable buffers its writes, by its path.
	Writers map[string][]uint64 `json:"writers,omitempty"`
	// Speed is the instructions, and so the weight, that the trial got through in a microsecond.
	Speed uint32 `json:"speed,omitempty"`
	// ZeroBytes are those of the trial's memory that were in use and zero. They are no part of a state, but it takes time to see that.
	ZeroBytes uint32 `json:"zero_bytes,omitempty"`
	// StateMiB is about the size of the trial's largest state, if that makes steps longer. It only serves to predict their length.
	StateMiB uint64 `json:"state_mib,omitempty"`
	// Step is the length of the shortest steps, at that speed. Every other time below is in proportion to it.
	Step time.Duration `json:"step_ns,omitempty"`
}

const (
	usualStep  = 20 * time.Millisecond
	usualSpeed = 4000

	// A step is one Step long for each of these in its state, so that commitment costs about 1.5%.
	bytesPerStep = 2500 << 10
	// Steps also grow by their first length every so many steps, up to mostGrowth times Step. A long job then has few of them.
	growthSteps, mostGrowth = 128, 50
	// A job may pass a meter far more often than the trial did, and would then spend its time on commitment.
	// So every machine takes one step in this many in translation, and compares the meters with the instructions.
	stepsPerCheck = 256
	// A system call takes 10 to 70 µs, which is far more than the meters allow for it. A step that was
	// full of them would take too long, and be taken again. So this many make one Step.
	callsPerStep = 1000

	unlimited = math.MaxInt64

	// With this many instructions, a process gets through any one block of code.
	leastInstructions = 1 << 12
	// The widest processors run 8 instructions in a cycle, at up to 6 GHz, and real code runs half as many.
	mostInstructionsPerNanosecond = 64
)

func (p Pace) check() error {
	const shortestStep, longestStep = 10 * time.Microsecond, time.Second
	if p.Speed > 1000*mostInstructionsPerNanosecond || p.step() < shortestStep || p.step() > longestStep {
		return errors.New("its pace is out of range")
	}
	return nil
}

func (p Pace) step() time.Duration { return cmp.Or(p.Step, usualStep) }

// budget returns the length of the step that follows this many, from a state with this much memory in use.
func (p Pace) budget(steps, stateBytes uint64) time.Duration {
	forSize := max(1, float64(stateBytes+uint64(p.ZeroBytes))/bytesPerStep)
	grown := min(forSize*(1+float64(steps)/growthSteps), mostGrowth)
	return time.Duration(max(forSize, grown) * float64(p.step()))
}

// instructions returns how many make a step of this length.
func (p Pace) instructions(budget time.Duration) int64 {
	return max(leastInstructions, budget.Microseconds()*int64(cmp.Or(p.Speed, usualSpeed)))
}

// patience returns how long a step may take at full speed. It leaves room for a slower machine, for
// work that has no meter, and for the host to hand out all of the program's memory.
func (p Pace) patience(budget time.Duration, memoryBytes uint64) time.Duration {
	const slower, unmeteredSteps, newBytesPerStep = 6, 16, 20 << 20
	return slower*budget + time.Duration(unmeteredSteps+memoryBytes/newBytesPerStep)*p.step()
}

// StepLimit returns a limit on the time of one step that suits this pace. It is long, because
// a job may have one step that runs up to the limit on instructions, in slow code, in translation.
func (p Pace) StepLimit(memoryBytes uint64) time.Duration {
	const timesThePatience, longest = 100, 24 * time.Hour
	return min(timesThePatience*p.patience(p.budget(math.MaxUint32, memoryBytes), memoryBytes), longest).Round(time.Minute)
}

// progress is a part of a state's header. Only automatic steps use it.
type progress struct {
	// Elapsed is the sum of the steps' budgets.
	Elapsed time.Duration
	// Watched is an earlier state of the program, with which a loop that cannot end is found.
	Watched watched
	work
}

// A gait is the same for a process. A child that runs the same executable begins with its parent's.
type gait struct {
	// Counted says that the meters have once failed to end a step.
	Counted bool
	// Doublings is how often a step's weight is doubled, because the meters were found to run far ahead of the instructions.
	Doublings uint8
	// Excess is the weight that the meters took for each instruction when they were last checked, or 0 before that.
	Excess uint64
	// Instructions is about how many it has run, and HasRun says that some were in the last step.
	Instructions uint64
	HasRun       bool
}

// An origin is the last state that an instance can rebuild.
type origin struct {
	// state is nil for the start of a run. If that is the second, again is what the first has left.
	state []byte
	again *kernel.SecondRun
	// limited has the later steps that the limit on instructions has ended. At full speed they would run on.
	limited map[uint64]bool
}

func (o *origin) noteLimited(step uint64) {
	if o.limited == nil {
		o.limited = map[uint64]bool{}
	}
	o.limited[step] = true
}

// named is the last state after the origin that has been given a digest, if there is one.
type named struct {
	steps uint64
	state []byte
}

// runPaced takes the step after the header's state.
func (m *instance) runPaced() error {
	steps, began := m.Steps, time.Now()
	err := m.attempt()
	if errors.Is(err, errTooLong) {
		if err = m.rebuild(steps); err == nil {
			// One such step says nothing of the rest. But to go back can cost as much as the run so far. So each
			// further time, the instance stays in translation for one more multiple of what it has just lost.
			caution := time.Duration(m.wentBack) * time.Since(began)
			m.translateFor = 1
			err = m.attempt()
			m.wentBack, m.cautiousUntil = m.wentBack+1, time.Now().Add(caution)
		}
	}
	if failure, ok := errors.AsType[*jail.Failure](err); ok && failure.OutOfTime {
		failure.Reason += "; steps are long in code that the trial never ran, so add the program with a trial that runs it, or raise --step-limit"
	}
	return err
}

var errTooLong = errors.New("the step took too long to be sure of its state")

// attempt takes a step in the way that the instance runs at present.
func (m *instance) attempt() error {
	steps := m.runSteps()
	m.Steps++
	if err := m.spendBudget(m.build.Pace, steps, !m.rebuilding); err != nil {
		return err
	}
	return m.settleUnlessEndless(m.runSteps())
}

// rebuild brings the instance to the state after this many steps, which it has been in before.
// It knows which of those steps the meters ended, so none need be timed.
//
// A hidden instruction may draw another number this time. The trace would then leap from one run to another, at a step
// in which no check finds anything. So the way must lead through the last state that the trace has a digest of. A draw
// after that lies in the same stretch as the leap, and is checked with it.
//
// If it does not, and a check finds that only one way was possible, this machine has flipped a bit. It then goes on, so that its trace is judged.
func (m *instance) rebuild(steps uint64) error {
	through := m.named
	err := m.retrace(steps, through)
	if other := m.named; err == errAnotherRun && other.state != nil && other.steps == through.steps && !bytes.Equal(other.state, through.state) && m.isOnlyOutcome(other) {
		return m.retrace(steps, other)
	}
	return err
}

// isOnlyOutcome reports whether a checking translation leads from the origin to this state. The instance must then go back again.
func (m *instance) isOnlyOutcome(outcome named) bool {
	defer func(p *Program, translateFor int, isChecking bool) {
		m.Program, m.translateFor, m.isChecking = p, translateFor, isChecking
	}(m.Program, m.translateFor, m.isChecking)
	m.beginChecking()
	return m.retrace(outcome.steps, outcome) == nil
}

func (m *instance) retrace(steps uint64, through named) error {
	err := m.returnTo(m.origin)
	m.rebuilding = true
	for err == nil && m.Steps != steps {
		if err = m.attempt(); m.job.Rebuilt != nil {
			m.job.Rebuilt(m.Steps)
		}
		if err == nil && through.state != nil && m.Steps == through.steps {
			var state []byte
			if state, err = m.Save(false); err == nil && !bytes.Equal(state, through.state) {
				err = errAnotherRun
			}
		}
	}
	m.rebuilding = false
	// It has got past these steps before, so no exit or failure in them is its result.
	if _, exited := errors.AsType[*kernel.Exit](err); exited {
		return errAnotherRun
	} else if err != nil && !errors.Is(err, program.ErrUnrepeatable) {
		return fmt.Errorf("%w, as it took steps again, so %w", err, program.ErrUnrepeatable)
	}
	return err
}

var errAnotherRun = fmt.Errorf("the program is not deterministic: steps that it took again gave other states, so %w", program.ErrUnrepeatable)

// returnTo puts a new process in the state of an origin.
func (m *instance) returnTo(o origin) error {
	if err := m.reboot(); err != nil {
		return err
	} else if o.state != nil {
		defer func() { m.origin = o }() // a restore forgets the steps after it
		return m.Restore(bytes.NewReader(o.state))
	} else if o.again != nil {
		m.Steps, m.kernel.Again = o.again.Steps, o.again
	}
	return m.job.Files.Restore(m.firstFiles)
}

// Place implements [program.Locator]. Its times are those of the machine that made the trial, roughly.
func (m *instance) Place() string {
	if !m.image.IsPaced || m.Steps == 0 {
		return ""
	}
	unit := time.Second
	if m.stepBegan < 10*time.Second {
		unit /= 100
	}
	when := fmt.Sprintf("about %v into the run", m.stepBegan.Round(unit))
	if m.stepBegan == 0 {
		when = "at the start of the run"
	}
	if m.runSteps() == 0 {
		return "as the program exited for the first time"
	} else if m.kernel.Again != nil {
		when = strings.Replace(when, "the run", "the second run", 1)
	}
	if function := m.lane.running.function(); m.Exited {
		return when + ", as the program exited"
	} else if m.Elapsed != m.stepBegan && function != "" { // a step that fails leaves the registers as they were
		return when + ", ending in " + function + m.inChild(" of %s")
	}
	return when
}

// remember makes a state, all of whose chunks are in the job's store, the instance's origin.
func (m *instance) remember(ref chunk.Ref) {
	m.origin, m.named = origin{state: ref.Append(nil)}, named{}
}
