package whole

import "github.com/twinstep/twinstep/internal/sandbox/jail/kernel"

// A program that computes while it waits for a time, or for another thread, would wait for ever if only its calls moved the
// clock and ended its turns. So the end of a step does both. The only measure of work that all machines share is that of the
// steps, so the result of such a program depends on its build's pace. That of a short run does not. See journal/clock.md.

const (
	// Work counts only after this many instructions, which take about a second.
	idleInstructions = 1 << 32
	// After this many, the running thread lets the others have a turn.
	instructionsInTurn = 1 << 33
)

// work is a part of [progress].
type work struct {
	// Instructions is about how many the steps have run.
	Instructions uint64
	// Passed is how many of the clock's nanoseconds are due to work and to system calls.
	Passed uint64
}

// needsExcess reports whether a clock that matters would wait for the meters to be checked. They may run far ahead of the instructions.
func (g gait) needsExcess() bool { return g.Excess == 0 && g.Instructions > idleInstructions }

// fastInstructionsPerNanosecond is more than the lab's machine is likely to reach. Models mostly run 2 to 12.
func (p Pace) fastInstructionsPerNanosecond() uint64 {
	const least, timesTheTrial = 16, 3
	return max(least, timesTheTrial*uint64(p.Speed)/1000)
}

// passWork follows a step. The lane that has run most says how far the job has got.
func (m *instance) passWork() error {
	before := m.Instructions
	m.kernel.CountWork(func(memory kernel.Memory) uint64 {
		return memory.(*process).worked / m.build.Pace.fastInstructionsPerNanosecond()
	})
	for p := range m.processes {
		p.worked = 0
	}
	for _, l := range m.lanes {
		if m.Instructions = max(m.Instructions, before+l.ran); before > idleInstructions {
			m.Passed += l.kernel.Work(l.known / mostInstructionsPerNanosecond)
		}
	}
	if before <= idleInstructions {
		return nil
	}
	return m.interrupt(before/instructionsInTurn != m.Instructions/instructionsInTurn)
}

func (m *instance) interrupt(endsTurn bool) error {
	if err := m.kernel.Interrupt(endsTurn); err != nil {
		return err
	}
	m.follow()
	for _, l := range m.lanes {
		l.kernel.TakeCost() // which is in no state, and so must not reach the next step
	}
	return nil
}
