package ledgertest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Nature is how the toy program treats one job.
type Nature byte

const (
	// Lasting jobs carry an error to their last state.
	Lasting Nature = iota
	// Forgetful jobs lose it within two steps, so their traces part and rejoin.
	Forgetful
	// Failing jobs fail in their last step, or as many steps earlier as their seed says, modulo 16.
	Failing
	// Endless jobs have a last step that no machine can finish in time.
	Endless
)

// A state is the steps left, the input, and a value. Cheats flip a bit in the
// second half of a state, which is the value.
const (
	leftAt, natureAt, seedEndAt, valueAt = 0, 4, 6, 8
	stateBytes                           = 16
)

// Spec returns a job of the toy program.
func Spec(nature Nature, seed uint16, steps uint64) *pb.Spec {
	input := append(binary.BigEndian.AppendUint32(nil, uint32(steps)), byte(nature), byte(seed>>8), byte(seed))
	return &pb.Spec{Program: []byte("toy"), Input: content.Of(input), Steps: steps, StateBytes: stateBytes}
}

// Platform is that of the toy's one build as an executable.
const Platform = "toy"

// AsExecutable makes a job one that exits by itself after its steps, and has only this bound.
// expected is the length of the program's trial.
func AsExecutable(spec *pb.Spec, bound, expected uint64) *pb.Spec {
	spec.Steps = bound
	spec.Bundle = &pb.Bundle{Platforms: []string{Platform}, MemoryBytes: 1 << 20, DiskBytes: 1 << 20, StepMs: 5000, ExpectedSteps: expected}
	return spec
}

// Length returns the steps that a job takes unless it fails. Only the toy's input says that of an executable.
func Length(spec *pb.Spec) uint64 {
	if program.KindOf(spec) == program.StepFunction {
		return spec.Steps
	}
	whole := uint64(binary.BigEndian.Uint32(spec.Input.Inline[leftAt:]))
	if after := spec.Leg.GetAfter(); after < whole || after == 0 {
		return min(whole-after, spec.Steps)
	}
	return spec.Steps // a lie has taken it past its exit
}

// Toy is a program whose steps take nanoseconds. Each declares one byte of sums,
// which may honestly be one too high. As an executable it declares none, and writes
// its last state to a file when it exits.
type Toy struct {
	driftsAt uint64 // the step at which it is, if any
}

// StateSize returns the size of every state.
func (Toy) StateSize([]byte) (int, error) { return stateBytes, nil }

// Start returns a machine at state 0.
func (t Toy) Start(job program.Job) (program.Instance, error) {
	m := &toyInstance{Toy: t, files: job.Files}
	m.Declared = m.state[:]
	copy(m.state[:valueAt], job.Input)
	return m, nil
}

type toyInstance struct {
	Toy
	program.Declared
	state [stateBytes]byte
	sums  [1]byte
	taken uint64
	files *folder.Folder // nil unless it is an executable
}

func (m *toyInstance) Files() *folder.Folder { return m.files }
func (m *toyInstance) Close()                {}

func (m *toyInstance) Sums() []byte {
	if m.files != nil {
		return nil
	}
	return m.sums[:]
}

func (m *toyInstance) noise() uint32 {
	return uint32(binary.BigEndian.Uint64(m.state[:valueAt]) * 0x9e3779b97f4a7c15 >> 32)
}

func (m *toyInstance) Step() error {
	sum := byte(m.noise())
	if m.taken++; m.taken == m.driftsAt {
		sum++
	}
	_, err := m.StepWith([]byte{sum})
	return err
}

func (m *toyInstance) StepWith(sums []byte) (plausible bool, err error) {
	noise, nature := m.noise(), Nature(m.state[natureAt])
	left, value := binary.BigEndian.Uint32(m.state[leftAt:]), binary.BigEndian.Uint64(m.state[valueAt:])
	if m.files != nil {
		sums = []byte{byte(noise)}
	}
	switch {
	case nature == Failing && left <= 1+uint32(m.state[seedEndAt]%16):
		return false, errors.New("the toy broke")
	case nature == Endless && left == 1:
		return false, fmt.Errorf("%w: the toy hung", program.ErrUnrepeatable)
	}
	if nature == Forgetful {
		value <<= 32
	} else {
		value *= 3
	}
	binary.BigEndian.PutUint32(m.state[leftAt:], left-1)
	binary.BigEndian.PutUint64(m.state[valueAt:], value+uint64(noise<<8|uint32(sums[0])))
	if m.sums[0] = sums[0]; m.files != nil && left == 1 {
		return true, cmp.Or(m.files.Create("out"), m.files.WriteAt("out", m.state[:], 0), program.ErrExited)
	}
	return sums[0]-byte(noise) <= 1, nil
}
