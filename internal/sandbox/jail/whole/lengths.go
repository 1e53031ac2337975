package whole

import (
	"math"
	"time"
)

// StepLengths says how long automatic steps take, at the trial's speed and with its memory. They grow evenly from First to Full, over so many Steps.
type StepLengths struct {
	First, Full time.Duration
	Steps       uint64
}

// StepLengths returns zeros if the build names a function, whose calls only a run can time.
func (p *Program) StepLengths() StepLengths {
	if p.build.Function != "" {
		return StepLengths{}
	}
	pace := p.build.Pace
	first, full := pace.budget(0, pace.StateMiB<<20), pace.budget(math.MaxUint32, pace.StateMiB<<20)
	return StepLengths{first, full, uint64(growthSteps * (full - first) / first)}
}
