// Package program defines what twinstep runs: a deterministic function from one
// state to the next.
//
// State 0 comes from a job's input, and step s makes state s from state s-1.
// A state is plain bytes, of one size throughout a job, and holds everything
// that the next step depends on. That is what lets a referee take one state
// from a stranger and re-run one step.
//
// twinstep.h is the same interface in C. Packages wasm and native load programs
// that are written to it.
package program

import "errors"

// ErrRefused marks an input that a program will never accept.
var ErrRefused = errors.New("input refused")

// ErrUnfit marks trouble with this computer, such as a lack of memory. It says
// nothing of the program, which may well run elsewhere.
var ErrUnfit = errors.New("this machine cannot run the program")

// A Program starts instances. It is safe for concurrent use.
type Program interface {
	// StateSize checks an input cheaply, and returns the size of its states.
	StateSize(input []byte) (int, error)

	// Start returns an instance at state 0.
	Start(input []byte) (Instance, error)
}

// A Instance holds one state and steps it in place.
type Instance interface {
	// State returns the instance's own memory: the same bytes for its whole
	// life. Writing to them sets the state, to anything at all, so Step must
	// survive hostile bytes.
	State() []byte

	// Step takes one step.
	Step() error

	// Sums returns the values of the last step that depend on the order of a
	// summation: always the same number of bytes, which may be none. They are
	// valid until the next step.
	Sums() []byte

	// StepWith takes one step using the given sums in place of its own, and
	// reports whether some order of summation could have given them.
	StepWith(sums []byte) (plausible bool, err error)

	// Close frees the instance.
	Close()
}
