// Package ocean is the built-in program: a wind-driven shallow-water basin on a
// staggered grid, under a chaotic three-variable atmosphere.
//
// It stands in for a lab's real model, and shares the trait that makes those
// hard to verify: each step has one global sum, the energy, whose last bits
// depend on the order of its terms and feed back into everything else.
//
// An input is exactly "nx=16 ny=16 seed=7 wind=100", with nx and ny from 2 to
// 2048, seed a uint32, and wind from 0 to 400 percent. A state is little-endian:
//
//	bytes 0-11    uint32 nx, ny, steps taken
//	bytes 12-31   float32 wind, the atmosphere's x, y and z, and energy
//	then          float32 fields h (sea level), u (eastward flow) and
//	              v (northward flow), each ny rows of nx, south to north
package ocean

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unsafe"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

// Program is the ocean model.
type Program struct{}

// StateSize implements [program.Program].
func (Program) StateSize(input []byte) (int, error) {
	c, err := parse(input)
	if err != nil {
		return 0, err
	}
	return 4 * c.stateWords(), nil
}

// Start implements [program.Program].
func (Program) Start(job program.Job) (program.Instance, error) {
	c, err := parse(job.Input)
	if err != nil {
		return nil, err
	}
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		return nil, errors.New("the ocean model needs a little-endian processor")
	}
	words := make([]float32, c.stateWords())
	nx, cells := int(c.nx), int(c.nx*c.ny)
	h, u, v := words[headerWords:], words[headerWords+cells:], words[headerWords+2*cells:]
	b := &basin{
		Declared: unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 4*len(words)),
		header:   (*header)(unsafe.Pointer(&words[0])),
		h:        h[:cells],
		ny:       int(c.ny),
	}
	for west := 0; west < cells; west += nx {
		b.rows = append(b.rows, row{h[west:][:nx], u[west:][:nx], v[west:][:nx]})
	}
	b.rows = append(b.rows, row{v: make([]float32, nx)})

	// A linear congruential generator, in [-0.5, 0.5).
	noise := func() float32 {
		c.seed = c.seed*1664525 + 1013904223
		return float32(float32(c.seed>>8)/16777216) - 0.5
	}
	*b.header = header{nx: c.nx, ny: c.ny, wind: float32(c.wind) / 6400, x: 1 + noise(), y: 1 + noise(), z: 24 + noise()}
	for i := range b.h {
		b.h[i] = noise() * 0.125
	}
	return b, nil
}

type config struct{ nx, ny, seed, wind uint32 }

func (c config) stateWords() int { return headerWords + 3*int(c.nx*c.ny) }

func parse(input []byte) (config, error) {
	var c config
	fields := []struct {
		name     string
		min, max uint64
		value    *uint32
	}{{"nx", 2, 2048, &c.nx}, {"ny", 2, 2048, &c.ny}, {"seed", 0, 1<<32 - 1, &c.seed}, {"wind", 0, 400, &c.wind}}

	errShape := fmt.Errorf(`%w: want exactly the form "nx=16 ny=16 seed=7 wind=100"`, program.ErrRefused)
	words := strings.SplitN(string(input), " ", len(fields)+1)
	if len(words) != len(fields) {
		return config{}, errShape
	}
	for i, f := range fields {
		digits, ok := strings.CutPrefix(words[i], f.name+"=")
		if !ok {
			return config{}, errShape
		}
		n, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || n < f.min || n > f.max {
			return config{}, fmt.Errorf("%w: %s must be from %d to %d, not %.20q", program.ErrRefused, f.name, f.min, f.max, digits)
		}
		*f.value = uint32(n)
	}
	return c, nil
}
