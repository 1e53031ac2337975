package whole

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program that is in a state for the second time can never end. The steps of such a loop end at several places
// in it, so one state is watched for some steps. Whole states are compared only if their registers are the same,
// which is rare in useful work. If another thread could end the loop, that one gets a turn.

const stepsPerWatch = 16

// watched holds the fingerprints of a state's registers, and of all that the program can see.
type watched struct{ Registers, Whole uint64 }

// settleUnlessEndless takes the registers into the header, after this many steps.
func (m *instance) settleUnlessEndless(steps uint64) error {
	if err := m.settle(); err != nil {
		return err
	}
	registers, _ := binary.Append(nil, binary.LittleEndian, &m.lane.running.saved.Regs)
	now := watched{Registers: xxh3.Hash(registers)}
	if now.Registers != m.Watched.Registers && steps%stepsPerWatch != 0 || m.lane.kernel.MayBeInterrupted() {
		return nil
	}
	kept, keptGait := m.header(), m.lane.running.gait
	m.Steps, m.progress, m.lane.running.gait = 0, progress{}, gait{}
	image.PassTime(m.lane.running, -kept.Progress.Passed) // a loop that reads the clock moves it by more than this
	now.Whole = m.Fingerprint()
	image.PassTime(m.lane.running, kept.Progress.Passed)
	m.lane.running.gait = keptGait
	if m.setHeader(kept); now == m.Watched {
		if m.lane.kernel.AwaitOtherThread() {
			m.Watched = watched{Registers: now.Registers}
			if err := m.interrupt(true); err != nil {
				return err
			}
			return m.settle()
		}
		return &jail.Failure{Reason: "it is in a loop that can never end, in " + m.lane.running.function() + m.lane.kernel.Running().Advice()}
	}
	m.Watched = now
	return nil
}
