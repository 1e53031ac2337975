package whole

import (
	"math/bits"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file makes the budgets of the two kinds of step.

// countCalls lets this many calls of the named function begin in a lane, and stops at the start of the next, which is at the boundary.
func (m *instance) countCalls(wanted uint64) (calls uint64, err error) {
	err = m.run(budget{
		work: int64(wanted + 1), calls: unlimited,
		isBoundary: func(p *process) bool { return p.Regs.Rip == m.boundary && p.image.Path == m.image.Path },
		prepare: func(s *share) {
			if s.StopTranslating(); m.isChecking {
				s.Translate(false).Allow(image.NeverReached)
			}
		},
		finish: func(s *share) error {
			calls += uint64(s.spent)
			return nil
		},
	})
	return min(calls, wanted), err
}

// busyBytes returns the size of the memory that the next step is likely to change, and forgets which processes have run.
func (l *lane) busyBytes() (size uint64) {
	for _, p := range l.processes {
		if p.HasRun || p == l.running {
			size += p.stateBytes()
		}
		p.HasRun = false
	}
	return size
}

// spendBudget takes the automatic step that follows this many. If it is timed, it may return errTooLong.
// The limit on instructions, and the argument from time that pace.go gives, hold for each process by itself.
func (m *instance) spendBudget(pace Pace, steps uint64, timed bool) error {
	var busyBytes uint64 // of one lane, since each core takes the fingerprints of its own
	for _, l := range m.lanes {
		busyBytes = max(busyBytes, l.busyBytes())
	}
	m.stepBegan = m.Elapsed
	length := pace.budget(steps, busyBytes)
	patience := pace.patience(length, m.image.MemoryBytes)
	work, instructions := pace.instructions(length), mostInstructionsPerNanosecond*patience.Nanoseconds()
	isCautious := m.translateFor > 0 || m.origin.limited[m.Steps] || timed && time.Until(m.cautiousUntil) > length
	mindsTime := m.lane.kernel.MindsTime()
	m.translateFor = max(m.translateFor-1, 0)
	checksMeters := func(s *share) bool {
		return !s.counts && ((steps+1)%stepsPerCheck == 0 || mindsTime && s.needsExcess())
	}

	b := budget{work: work, calls: int64(callsPerStep * length / pace.step()), firstSlice: pace.instructions(pace.step() / slicesPerStep)}
	b.prepare = func(s *share) {
		if s.HasRun, s.counts = true, s.Counted || !s.image.HasMeters(); !s.counts {
			s.doublings = min(int(s.Doublings), bits.LeadingZeros64(uint64(work))-2)
		}
		if s.counts || checksMeters(s) || isCautious {
			s.translator = s.Translate(false)
			s.translator.Allow(instructions)
		} else if s.StopTranslating(); timed {
			s.bound = newBound(s.Process, patience)
		}
	}
	b.finish = func(s *share) error {
		if s.Alarm = 0; s.bound != nil && !s.bound.holds() {
			return errTooLong
		} else if s.Counted && !s.counts {
			m.origin.noteLimited(m.Steps)
		}
		own := uint64(s.spent)
		if checksMeters(s) {
			own = uint64(max(instructions-s.translator.Left(), 1))
			s.Doublings, s.Excess = doublingsFor(s.spent, int64(own)), max((uint64(s.spent)+own/2)/own, 1)
		} else if !s.counts {
			own /= max(s.Excess, 1)
		}
		if s.lane.ran, s.Instructions = s.lane.ran+own, s.Instructions+own; s.counts || s.Excess != 0 {
			s.lane.known, s.worked = s.lane.known+own, own
		}
		return nil
	}
	m.allow(m.stepLimit)
	if err := m.run(b); err != nil {
		return err
	}
	m.Elapsed += length
	return m.passWork()
}

// doublingsFor returns those that suit a step in which the meters took this weight for this many instructions.
// One step may not be typical, so it leaves a small excess alone, and corrects only a part of a large one.
func doublingsFor(weight, instructions int64) uint8 {
	const leastExcess, excessLeft = 16, 4
	excess := weight / max(instructions, 1)
	if excess < leastExcess {
		return 0
	}
	return uint8(bits.Len64(uint64(excess/excessLeft)) - 1)
}
