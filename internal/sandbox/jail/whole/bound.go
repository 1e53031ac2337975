package whole

import (
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A bound shows that a process which began a step at full speed has not reached the limit on instructions (see pace.go).
//
// Time alone cannot tell a program that passes no meter from a slow host, or from slow page faults. So when most of its
// patience is gone, the process goes on in translation from where it is. From then on it is charged for its instructions, and no longer for its time.
// The quarter of the limit that is left is many times what a step with meters runs, however slowly. See journal/slow-steps.md.
type bound struct {
	process *jail.Process
	// The limit is what the fastest processor would run until this own time of the process.
	deadline time.Duration
	// Once there is a translator, the limit is not reached while its count stays at least this.
	translator *image.Translator
	least      int64
}

func newBound(p *jail.Process, patience time.Duration) *bound {
	deadline := p.OwnTime() + patience
	p.Alarm = deadline - patience/4
	return &bound{process: p, deadline: deadline}
}

// goesOn is for each tick after the alarm.
func (b *bound) goesOn() bool {
	if b.translator == nil {
		// It begins within a block, which it may count a little otherwise than a translation of the whole step would.
		spare := mostInstructionsPerNanosecond*(b.deadline-b.process.OwnTime()).Nanoseconds() - leastInstructions
		b.translator = b.process.TranslateFromAlarm()
		b.least = b.translator.Left() - spare
	}
	return b.holds()
}

// holds never becomes true again, once it has been false.
func (b *bound) holds() bool {
	if b.translator == nil {
		return b.process.OwnTime() <= b.deadline
	}
	return b.translator.Left() >= b.least
}
