package trace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
)

// A Machine is an instance for which a failure, or an executable's exit, is one more state, an [End].
// Workers and referees take all their steps through it, so this is the one place that
// decides which errors are results. The errors that it returns are the others.
type Machine struct {
	layout   Layout
	job      Job
	files    *folder.Folder   // nil unless the job is [Chunked]
	instance program.Instance // nil if the program failed on its input
	marker   program.Marker   // the instance, if it is one
	at       uint64           // the number of its state
	noSums   []byte
	// unloaded is set at the start of a later leg, until something needs the instance to be in that state (leg.go).
	unloaded bool
	loadErr  error

	end      *End // nil while the run goes on
	endState []byte
	reason   string // of a failure, unless the end was restored
	atBound  bool   // the failure is that the program had not exited
	stopped  bool   // its keeper has wished for [AnEnd]

	// dockets is nil unless its output is to be delivered from a trace file (output.go).
	dockets chunk.Store
	docket  chunk.Ref
}

// Start returns a machine at the job's state 0, having checked that the job
// can be traced and that the program fits it.
func Start(p program.Program, job Job) (*Machine, error) {
	spec := job.Task.GetSpec()
	g, ok := LayoutOf(spec)
	if !ok {
		return nil, fmt.Errorf("cannot trace %d steps on states of %d bytes, with layout {%v}", spec.GetSteps(), spec.GetStateBytes(), spec.GetLayout())
	}
	given := job.ForProgram()
	m := &Machine{layout: g, job: job, files: given.Files, unloaded: spec.Leg.GetStart() != nil}
	instance, err := p.Start(given)
	if err != nil {
		if err := m.fail(err); err != nil {
			return nil, err
		}
		return m, nil
	}
	if !g.chunked && uint64(len(instance.Memory())) != g.stateBytes {
		size := len(instance.Memory())
		instance.Close()
		return nil, fmt.Errorf("%w: its state has %d bytes, not the job's %d", ErrProgram, size, g.stateBytes)
	}
	if size := len(instance.Sums()); size > MaxSumsBytes {
		instance.Close()
		return nil, fmt.Errorf("%w: it declares %d bytes of sums, and the limit is %d", ErrProgram, size, MaxSumsBytes)
	}
	m.instance, m.noSums = instance, make([]byte, len(instance.Sums()))
	m.marker, _ = instance.(program.Marker)
	if err := m.stepped(nil); err != nil { // a job may have no steps
		instance.Close()
		return nil, err
	}
	return m, nil
}

var errAtBound = errors.New(`it was still running at the job's bound: if it is meant to run for longer, raise the job's "steps"`)

// stepped follows a step that the program has taken, or has exited or failed in.
func (m *Machine) stepped(err error) error {
	switch executable := m.files != nil; {
	case executable && errors.Is(err, program.ErrExited):
		if err := m.endAs(End{Step: m.at}); err != nil {
			return m.failedAt(m.at, err)
		}
	case err != nil:
		return m.fail(err)
	case m.layout.pauses && m.at >= m.layout.bound:
		if err := m.endAs(End{Step: m.at, Paused: true}); err != nil {
			return m.failedAt(m.at, err)
		}
	case m.layout.toExit && (m.at >= m.layout.bound || m.stopped):
		m.atBound = true
		return m.fail(errAtBound)
	}
	return nil
}

// fail ends the run because of an error of the program. If another machine might not
// meet that error, it is no result, and fail returns it instead: a worker that committed
// to it could be convicted of a wrong step.
func (m *Machine) fail(cause error) error {
	if errors.Is(cause, program.ErrUnfit) || errors.Is(cause, program.ErrUnrepeatable) || m.files != nil && m.job.Chunks.Err() != nil {
		return m.failedAt(m.at, cause)
	}
	if err := m.endAs(End{Step: m.at, Failed: true}); err != nil {
		return m.failedAt(m.at, errors.Join(cause, err))
	}
	m.reason = cmp.Or(cause.Error(), "it gave no reason")
	return nil
}

// endAs makes e the machine's state, with the files as they are now.
func (m *Machine) endAs(e End) (err error) {
	if m.files != nil {
		if e.files, err = m.files.Save(false); err != nil {
			return err
		}
		delivery, err := m.describeOutput(e.Paused)
		if err != nil {
			return err
		}
		e.Listing, e.Output = Hash(delivery.Files.Sha256), NameOfOutput(delivery.Output, delivery.Files, delivery.Asked)
		if e.Paused {
			e.Listing = nameOfStart(delivery.Output, delivery.PausedState)
		}
	}
	m.end, m.endState = &e, m.layout.encodeEnd(e)
	return nil
}

func (m *Machine) failedAt(step uint64, cause error) error {
	if step = InWholeRun(m.job.Task.Spec, step); step == 0 {
		return fmt.Errorf("%w at its start: %w", ErrProgram, cause)
	}
	return fmt.Errorf("%w at step %d: %w", ErrProgram, step, cause)
}

// End returns the end of the run, or nil if it has not come to one.
func (m *Machine) End() *End { return m.end }

// Err returns the program's failure as an error, for a caller that needs a whole run.
func (m *Machine) Err() error {
	if m.end == nil || !m.end.Failed {
		return nil
	}
	if m.atBound {
		return m.failedAt(m.end.Step, errAtBound)
	}
	return m.failedAt(m.end.Step, errors.New(m.reason))
}

// Step takes one step.
func (m *Machine) Step() error {
	if err := m.loadStart(); err != nil {
		return err
	}
	if m.at++; m.end != nil {
		return nil
	}
	return m.stepped(m.instance.Step())
}

// StepWith is that of [program.Instance]. Sums that make the program fail are never
// plausible, or a cheat could pass a false failure off as drift.
func (m *Machine) StepWith(sums []byte) (plausible bool, err error) {
	if err := m.loadStart(); err != nil {
		return false, err
	}
	if m.at++; m.end != nil {
		return bytes.Equal(sums, m.noSums), nil
	}
	plausible, err = m.instance.StepWith(sums)
	return plausible && err == nil, m.stepped(err)
}

// follow takes the next step as the trace with this mark took it. A step that failed
// has declared no sums, so the machine takes that one with its own.
func (m *Machine) follow(fingerprint, sums []byte) (plausible bool, err error) {
	if bytes.Equal(sums, m.noSums) && bytes.Equal(fingerprint, m.layout.endMark(m.layout.encodeEnd(End{Step: m.at + 1, Failed: true}), 0)) {
		return true, m.Step()
	}
	return m.StepWith(sums)
}

// Restore makes these bytes, which may be hostile, the machine's state number s.
func (m *Machine) Restore(s uint64, state []byte) error {
	m.at, m.unloaded, m.loadErr = s, false, nil
	e, ended := m.layout.ParseEnd(state)
	switch {
	case !ended && m.end != nil:
		return errors.New("the run cannot go on after its end")
	case !ended:
		return m.instance.Restore(bytes.NewReader(state))
	}
	if m.end, m.endState, m.reason = &e, state, ""; m.files != nil {
		return m.files.Restore(e.files)
	}
	return nil
}

// Sums is that of [program.Instance].
func (m *Machine) Sums() []byte {
	if m.end != nil {
		return m.noSums
	}
	return m.instance.Sums()
}

// Fingerprint is that of [program.Instance].
func (m *Machine) Fingerprint() uint64 {
	if m.end != nil {
		return program.Declared(m.endState).Fingerprint()
	}
	if m.atStartOfLeg() {
		return fingerprintOfStart(m.digestOfStart())
	}
	return m.instance.Fingerprint()
}

// Save is that of [program.Instance].
func (m *Machine) Save(keep bool) ([]byte, error) {
	if m.atStartOfLeg() {
		return m.bytesOfStart()
	} else if m.end == nil {
		return m.instance.Save(keep)
	}
	if keep && m.files != nil {
		if _, err := m.files.Save(true); err != nil {
			return nil, err
		}
	}
	return m.endState, nil
}

// Files is that of [program.Instance].
func (m *Machine) Files() *folder.Folder { return m.files }

// Expect implements [program.Planner].
func (m *Machine) Expect(plan program.Plan) {
	if plan.From = m.at; m.end == nil && m.loadStart() == nil {
		program.Expect(m.instance, plan)
	}
}

// Place is that of [program.Locator].
func (m *Machine) Place() string { return program.PlaceOf(m.instance) }

// Close frees the machine.
func (m *Machine) Close() {
	if m.instance != nil {
		m.instance.Close()
	}
}

// Digest returns the digest of the machine's state.
func (m *Machine) Digest() (Hash, error) {
	if m.atStartOfLeg() {
		return m.digestOfStart(), nil
	}
	state, err := m.Save(false)
	return sha256.Sum256(state), err
}
