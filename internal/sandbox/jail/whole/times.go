package whole

import (
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A job may have to run twice: see [home.Doubt] and [home.GuardsHostName]. The step in which its first run exits then ends with a new process and the job's first
// files. The second run's steps fall as those of the first did, so its clock shows the same.

// conclude follows an exit with status 0. It returns nil if the job goes on with its second run.
func (m *instance) conclude() error {
	again, err := m.kernel.Conclude()
	if err != nil {
		return err
	}
	if again != nil {
		again.Steps, m.origin = m.Steps, origin{again: again}
		return m.returnTo(m.origin)
	}
	m.setHeader(header{Steps: m.Steps, Exited: true})
	for p := range m.processes {
		p.saved, p.gait = registers{Regs: jail.Registers{}.Canonical()}, gait{}
		p.clearMemory()
	}
	return program.ErrExited
}

// blame adds to an error of the program what will help its author. One that only the second run meets comes from what is in doubt.
func (m *instance) blame(err error) error {
	_, failed := errors.AsType[*jail.Failure](err)
	if _, exited := errors.AsType[*kernel.Exit](err); m.kernel.Again != nil && (exited || failed) && !errors.Is(err, program.ErrUnrepeatable) {
		return m.kernel.SecondRunDiffers()
	}
	return m.explain(err)
}

// runSteps returns how many steps this run of the program has taken.
func (m *instance) runSteps() uint64 {
	if m.kernel.Again != nil {
		return m.Steps - m.kernel.Again.Steps
	}
	return m.Steps
}
