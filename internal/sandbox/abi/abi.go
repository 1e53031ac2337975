// Package abi makes a [program.Instance] of the functions in twinstep.h, however
// they were loaded.
package abi

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

// A Func is one of the functions in twinstep.h.
type Func int

// The functions. Those from Error on are optional.
const (
	StateSize Func = iota
	Start
	Step
	Error
	SumsSize
	StepWith
	Funcs // how many there are
)

// Signatures gives each function's name, and how many parameters it has.
var Signatures = [Funcs]struct {
	Name   string
	Params int
}{
	{"twinstep_state_size", 2}, {"twinstep_start", 3}, {"twinstep_step", 2},
	{"twinstep_error", 0}, {"twinstep_sums_size", 0}, {"twinstep_step_with", 2},
}

// The limits and the statuses that twinstep.h documents.
const (
	MaxErrorBytes = 300
	maxStateBytes = 1 << 30
	maxSumsBytes  = 64

	ok, Implausible = 0, 1
)

// An Instance is one loaded copy of a program, with globals of its own.
type Instance interface {
	Has(Func) bool
	// Call ignores the arguments that f does not have.
	Call(f Func, a, b, c uint64) (uint64, error)
	// Alloc returns zeroed memory that never moves, and its address as the
	// program sees it.
	Alloc(size int) (memory []byte, address uint64, err error)
	// Text returns the start of the C string at this address.
	Text(address uint64) string
	Close()
}

// CheckExports returns an error unless a program with these functions is whole.
func CheckExports(has func(Func) bool) error {
	for f := range Error {
		if !has(f) {
			return fmt.Errorf("it does not export %s", Signatures[f].Name)
		}
	}
	if has(SumsSize) != has(StepWith) {
		return errors.New("it must export both twinstep_sums_size and twinstep_step_with, or neither")
	}
	return nil
}

// SizeOf returns the size of an input's states, and closes in.
func SizeOf(in Instance, input []byte) (int, error) {
	defer in.Close()
	size, _, err := offer(in, input)
	return size, err
}

// offer copies the input into the program's memory, and asks what it makes of it.
func offer(in Instance, input []byte) (stateBytes int, inputAt uint64, err error) {
	memory, inputAt, err := in.Alloc(len(input) + 1)
	if err != nil {
		return 0, 0, err
	}
	copy(memory, input)
	switch size, err := in.Call(StateSize, inputAt, uint64(len(input)), 0); {
	case err != nil:
		return 0, 0, err
	case size == 0:
		reason, err := why(in, "the program gives no reason")
		return 0, 0, cmp.Or(err, fmt.Errorf("%w: %s", program.ErrRefused, reason))
	case size > maxStateBytes:
		return 0, 0, fmt.Errorf("%w: its states would have %d bytes, and the limit is %d", program.ErrRefused, size, maxStateBytes)
	default:
		return int(size), inputAt, nil
	}
}

// why asks the program for its reason. That runs its code, which can change any of its memory. So if
// the call is stopped for a cause that may not come again, the failure is no result, and why returns that cause.
func why(in Instance, otherwise string) (reason string, err error) {
	if !in.Has(Error) {
		return otherwise, nil
	}
	switch address, err := in.Call(Error, 0, 0, 0); {
	case errors.Is(err, program.ErrUnrepeatable) || errors.Is(err, program.ErrUnfit):
		return "", err
	case err != nil || address == 0:
		return otherwise, nil
	default:
		return cmp.Or(in.Text(address), otherwise), nil
	}
}

type instance struct {
	program.Declared
	in              Instance
	sums            []byte
	stateAt, sumsAt uint64
}

// NewInstance returns an instance at state 0. It takes in over, even if it fails.
func NewInstance(in Instance, input []byte) (program.Instance, error) {
	m := &instance{in: in}
	if err := m.start(input); err != nil {
		in.Close()
		return nil, err
	}
	return m, nil
}

func (m *instance) start(input []byte) error {
	stateBytes, inputAt, err := offer(m.in, input)
	if err != nil {
		return err
	}
	if m.Declared, m.stateAt, err = m.in.Alloc(stateBytes); err != nil {
		return err
	}
	if m.sums, m.sumsAt, err = m.in.Alloc(maxSumsBytes); err != nil {
		return err
	}
	if err := m.check(m.in.Call(Start, m.stateAt, inputAt, uint64(len(input)))); err != nil {
		return err
	}
	var sumsBytes uint64
	if m.in.Has(SumsSize) {
		if sumsBytes, err = m.in.Call(SumsSize, 0, 0, 0); err != nil {
			return err
		}
	}
	if sumsBytes > maxSumsBytes {
		return fmt.Errorf("it declares %d bytes of sums, and the limit is %d", sumsBytes, maxSumsBytes)
	}
	m.sums = m.sums[:sumsBytes]
	return nil
}

// Check turns what a call gave into an error. A C int fills only half a register.
func Check(in Instance, status uint64, err error) error {
	if err != nil || int32(status) == ok {
		return err
	}
	reason, err := why(in, fmt.Sprint("it returned ", int32(status)))
	return cmp.Or(err, errors.New(reason))
}

func (m *instance) check(status uint64, err error) error { return Check(m.in, status, err) }

func (m *instance) Sums() []byte { return m.sums }
func (m *instance) Close()       { m.in.Close() }

func (m *instance) Step() error {
	clear(m.sums) // or bytes that a step leaves alone would be hidden state
	return m.check(m.in.Call(Step, m.stateAt, m.sumsAt, 0))
}

func (m *instance) StepWith(sums []byte) (plausible bool, err error) {
	switch {
	case len(sums) != len(m.sums):
		return false, fmt.Errorf("the program has %d bytes of sums, not %d", len(m.sums), len(sums))
	case len(sums) == 0:
		return true, m.Step()
	}
	copy(m.sums, sums)
	status, err := m.in.Call(StepWith, m.stateAt, m.sumsAt, 0)
	if err == nil && int32(status) == Implausible {
		return false, nil
	}
	return true, m.check(status, err)
}
