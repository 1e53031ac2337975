package image

import "time"

// An Experiment changes one thing about the jail, so that a lab's own machine can find out which
// of a program's results depend on that thing. The states of such a run agree with no others,
// so neither a job nor a build can ask for one.
type Experiment string

const (
	// Control changes nothing. It shows what an experiment changes only by having other steps.
	Control Experiment = "length of a step"
	// OtherClock starts on another date, and runs much faster.
	OtherClock Experiment = "clock"
	// UnevenClock runs at another speed in each process, and leaps once. That changes the spread of a time among ranks, and each share of the whole.
	UnevenClock Experiment = "speed of each clock"
	// OtherMachine has another name and more memory.
	OtherMachine Experiment = "machine"
	// MoreInUse and YetMoreInUse tell each process that it uses more memory than it does. What is free stays as it is.
	MoreInUse, YetMoreInUse Experiment = "figure for the memory in use", "second figure for the memory in use"
	// LeastRewriting pins only the instructions that ask about the processor.
	LeastRewriting Experiment = "rewriting"
	// HostProcessor rewrites only what threads need. A state does not hold all the registers that the
	// program may then use, so the job must be one step.
	HostProcessor Experiment = "processor"
	// Capturing runs the code in the heap as it is, since a trial loads there each library that nobody has yet heard of.
	Capturing Experiment = "capture"
)

// needsKernel reports whether a call of a clock, by its number, is left for the kernel to answer.
func (e Experiment) needsKernel(call byte) bool {
	const getrusage = 98 // which also gives the peak of memory
	return e == UnevenClock || call == getrusage && e.ExtraBytes(0) > 0
}

// PassExtraTime comes before the process with this ID reads a clock.
func (e Experiment) PassExtraTime(m Memory, id uint64) {
	if e != UnevenClock {
		return
	}
	const ranks, tick, leapAt, leap = 16, 1_234_567, uint64(200 * time.Millisecond), uint64(240 * time.Hour)
	if now := PassTime(m, tick*(1+id%ranks)); now > leapAt && now < leap {
		PassTime(m, leap)
	}
}

// ExtraBytes returns what the process with this ID is told that it uses, beyond what it does.
// It depends on the ID because models print the spread among their ranks.
func (e Experiment) ExtraBytes(id uint64) uint64 {
	const ranks = 16
	switch e {
	case MoreInUse:
		return (1100<<10 + 7012*(id%ranks)) << 10
	case YetMoreInUse:
		return (2300<<10 + 31_004*(id%ranks)) << 10
	}
	return 0
}

// Apply is an edit for [Load], and must be the first.
func (e Experiment) Apply(img *Image) error {
	if img.Experiment = e; e == OtherClock {
		img.Clock = img.Clock.other()
	}
	return nil
}
