package image

// An Experiment changes one thing about the jail, so that a lab's own machine can find out which
// of a program's results depend on that thing. The states of such a run agree with no others,
// so neither a job nor a build can ask for one.
type Experiment string

const (
	// OtherClock starts on another date, and runs much faster.
	OtherClock Experiment = "clock"
	// OtherMachine has another name and more memory.
	OtherMachine Experiment = "machine"
	// LeastRewriting pins only the instructions that ask about the processor.
	LeastRewriting Experiment = "rewriting"
	// HostProcessor rewrites only what threads need. A state does not hold all the registers that the
	// program may then use, so the job must be one step.
	HostProcessor Experiment = "processor"
	// Capturing lets the heap hold code, so that a trial can load a library that nobody has yet heard of.
	Capturing Experiment = "capture"
)

// Apply is an edit for [Load], and must be the first.
func (e Experiment) Apply(img *Image) error {
	if img.Experiment = e; e == OtherClock {
		img.Clock = img.Clock.other()
	}
	return nil
}
