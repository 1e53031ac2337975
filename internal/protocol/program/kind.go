package program

import pb "github.com/twinstep/twinstep/proto/twinstep/v1"

// A Kind says how a program is run, and so what its states are and which rules judge them.
type Kind int

const (
	// A StepFunction has a state that is one array, and takes as many steps as its job says. Its builds run on the
	// worker's own processor and libraries, so honest machines may drift. The built-in programs are of this kind.
	StepFunction Kind = iota + 1
	// An Executable runs in the jail until it exits, and its job only bounds its steps. It has files, its states
	// name chunks, and it cannot drift.
	Executable
)

// KindOf returns the kind of a job's program. A bundle has a limit on disk if and only if it holds an executable, and
// package bundle refuses any other. So a spec, which workers and receipts sign, needs no field of its own for this.
func KindOf(spec *pb.Spec) Kind {
	if spec.GetBundle().GetDiskBytes() > 0 {
		return Executable
	}
	return StepFunction
}
