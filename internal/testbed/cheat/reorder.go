package cheat

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
)

// Reordered returns the ocean model p as it would run on an instance that adds
// the terms of its energy with sum. It leaves any other program as it is.
func Reordered(p program.Program, sum func(terms []float32) float32) program.Program {
	return reordered{p, sum}
}

func rightToLeft(terms []float32) (sum float32) {
	for _, term := range slices.Backward(terms) {
		sum += term
	}
	return sum
}

type reordered struct {
	program.Program
	sum func([]float32) float32
}

// An ocean's state starts with nx and ny, and its sea levels follow this header.
const oceanHeaderBytes = 32

func (p reordered) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	if err != nil {
		return nil, err
	}
	state := m.Memory()
	if len(state) < oceanHeaderBytes || len(m.Sums()) != 4 {
		return m, nil
	}
	cells := uint64(binary.LittleEndian.Uint32(state)) * uint64(binary.LittleEndian.Uint32(state[4:]))
	if cells > uint64(len(state)) || uint64(len(state)) != oceanHeaderBytes+12*cells {
		return m, nil
	}
	// A drifter must look at every step, which would make a jailed ocean 50 times
	// slower. The built-in one gives the same bits.
	if _, jailed := m.(program.Planner); jailed {
		if twin, err := (ocean.Program{}).Start(job); err == nil && bytes.Equal(twin.Memory(), state) {
			m.Close()
			m = twin
		}
	}
	return &drifter{Instance: m, sum: p.sum, before: make([]byte, len(m.Memory())), terms: make([]float32, cells)}, nil
}

type drifter struct {
	program.Instance
	sum    func([]float32) float32
	before []byte
	terms  []float32
}

// Step takes the step once to learn the terms, and again with their other sum.
func (m *drifter) Step() error {
	state := m.Memory()
	copy(m.before, state)
	if err := m.Instance.Step(); err != nil {
		return err
	}
	for i := range m.terms {
		level := math.Float32frombits(binary.LittleEndian.Uint32(state[oceanHeaderBytes+4*i:]))
		m.terms[i] = level * level
	}
	sums := binary.LittleEndian.AppendUint32(nil, math.Float32bits(m.sum(m.terms)))
	if bytes.Equal(sums, m.Sums()) {
		return nil
	}
	copy(state, m.before)
	_, err := m.StepWith(sums)
	return err
}
