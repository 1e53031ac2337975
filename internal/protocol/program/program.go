// Package program defines what twinstep runs: a deterministic function from one
// state to the next.
//
// State 0 comes from a job, and step s makes state s from state s-1. A state is
// plain bytes, of one size throughout a job, and decides everything that the next
// step does. That is what lets a referee take one state from a stranger and re-run
// one step.
//
// There are two kinds of program. A step function declares one array, which is its
// state ([Declared]). twinstep.h is that interface in C. An executable's state is
// its whole memory and its files, so the bytes of its state are only a digest that
// names those, and the rest is in chunks (package chunk).
package program

import (
	"errors"
	"io"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program/fingerprint"
)

// ErrRefused marks an input that a program will never accept.
var ErrRefused = errors.New("input refused")

// ErrUnfit marks trouble with this computer, such as a lack of memory. It says
// nothing of the program, which may well run elsewhere.
var ErrUnfit = errors.New("this machine cannot run the program")

// ErrUnrepeatable marks a failure of the program that another machine might not meet,
// such as a step that runs out of time. Every other error of starting or stepping,
// except [ErrUnfit], is the job's result: workers commit to it, and can be judged by it.
var ErrUnrepeatable = errors.New("the failure may depend on the machine")

// ErrExited is no failure. An executable returns it from the step in which it exits with
// status 0. Its files are then its output, and nothing else of its state counts.
var ErrExited = errors.New("it has exited")

// A Program starts instances. One that is built in must be safe for concurrent use.
type Program interface {
	// StateSize checks an input cheaply, and returns the size of its states.
	StateSize(input []byte) (int, error)

	// Start returns an instance at state 0. It must not read any of the job's
	// files, or every dispute would have to.
	Start(Job) (Instance, error)
}

// A Job is what a program is given. A step function has only the input.
type Job struct {
	// Input is an executable's standard input.
	Input []byte
	Args  []string
	// Variables overrule those of its program.
	Variables []string
	// Seed stands for all that is left to chance in an executable's run. It is zero outside a batch.
	Seed uint64
	// Submitted is when its batch was, in seconds since 1970, or zero.
	Submitted uint32

	// Files are part of the instance's state, so it saves and restores them with its own.
	Files *folder.Folder
	// Chunks holds whatever the instance's states name. An error from it must end
	// the step: the program may never learn whether a chunk was at hand.
	Chunks chunk.Store

	// Checking has native code watch each instruction that it runs, which is slow. A step then gives
	// [ErrUnrepeatable] if it does anything that may not be the same on every machine.
	Checking bool
	// NotesChunks says that the chunks which it gets may become evidence, so it must get all that it needs, though an earlier job has left them in memory.
	NotesChunks bool
	// Cores is how many of its ranks may run at once. With zero they take turns. No state depends on it.
	Cores int

	// Rebuilt, unless it is nil, is told of each earlier state that the instance makes again in order to
	// take a step. That can last for most of the run so far, and must not look like one endless step.
	// For the same reason, a [Planner] tells it now and then how far it has run ahead.
	Rebuilt func(state uint64)
	// Print, unless it is nil, is told of each write to descriptor 1 or 2, for a person who watches the run.
	Print func(stream int, offset uint64, data []byte)
}

// An Instance holds one state and steps it in place. It must be used and closed by
// the goroutine that started it.
type Instance interface {
	// Step takes one step.
	Step() error

	// Sums returns the values of the last step that depend on the order of a
	// summation: always the same number of bytes, which may be none. They are
	// valid until the next step.
	Sums() []byte

	// StepWith takes one step using the given sums in place of its own, and
	// reports whether some order of summation could have given them.
	StepWith(sums []byte) (plausible bool, err error)

	// Fingerprint returns a hash of the state that is cheap enough to take after
	// every step. It has to catch accidents, and need not withstand forgery.
	Fingerprint() uint64

	// Save returns the bytes of the state, which are valid until it changes. If
	// keep is set, the job's store will hold every chunk that they name.
	Save(keep bool) ([]byte, error)

	// SavedBytes returns about how many bytes it takes to keep the state, without the job's files.
	SavedBytes() uint64

	// Restore sets the state to the bytes that it reads. They may be anything at
	// all, and so may their chunks, so it must return an error or else leave a
	// state that Step survives. Which chunks it gets, and which the steps after it
	// get, must depend on that state alone: a worker finds out what the referee will
	// need by doing the same.
	Restore(io.Reader) error

	// Files returns the job's files, or nil if the program has none.
	Files() *folder.Folder

	// Memory returns the model's variables in place, so that a rehearsal of bad
	// hardware can damage them.
	Memory() []byte

	// Close frees the instance.
	Close()
}

// A Plan is a promise to take so many more steps, and until then to ask for nothing
// but sums and fingerprints, except that the state may be saved where the plan says.
type Plan struct {
	// From is the number of the instance's state.
	From, Steps uint64
	// The state may be saved after FirstSave steps, and after every SaveEvery more.
	// Either both are 0, and it is not saved, or neither is.
	FirstSave, SaveEvery uint64
	// If Sums is not nil, the steps are taken by StepWith. It gives the sums of each,
	// counted from 0.
	Sums func(step uint64) []byte
}

// A Planner is an instance that is much faster if it can take steps ahead of time.
type Planner interface {
	// Expect replaces the last plan, and must keep what that one promised.
	Expect(Plan)
}

// A Marker is a [Planner] that can hand over the steps that it has taken ahead all at once.
type Marker interface {
	// AppendMarks is like up to n calls of Step, but fewer if that many are not ready.
	// For each it appends the first bytes of the fingerprint, in little-endian order,
	// and then the sums. It never goes as far as a step that fails or may be saved.
	AppendMarks(marks []byte, n uint64, fingerprintBytes int) (_ []byte, taken uint64)
}

// A Locator is an instance whose steps mean nothing to its author by their numbers.
type Locator interface {
	// Place says in a few words when and where the last step fell, or is empty. It follows from the state before that step.
	Place() string
}

// PlaceOf returns that of m's last step, if m has any.
func PlaceOf(m Instance) string {
	if l, ok := m.(Locator); ok {
		return l.Place()
	}
	return ""
}

// Expect gives m the plan, if it has any use for one.
func Expect(m Instance, plan Plan) {
	if p, ok := m.(Planner); ok {
		p.Expect(plan)
	}
}

// Declared is a state that is one array. An [Instance] can embed it.
type Declared []byte

// Fingerprint hashes the whole array.
func (d Declared) Fingerprint() uint64 { return fingerprint.Of(d) }

// Save returns the array itself.
func (d Declared) Save(bool) ([]byte, error) { return d, nil }

// SavedBytes returns its size.
func (d Declared) SavedBytes() uint64 { return uint64(len(d)) }

// Restore fills the array.
func (d Declared) Restore(from io.Reader) error {
	_, err := io.ReadFull(from, d)
	return err
}

// Files returns nil.
func (Declared) Files() *folder.Folder { return nil }

// Memory returns the array itself.
func (d Declared) Memory() []byte { return d }
