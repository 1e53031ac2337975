package ocean

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Every product below that feeds a sum is wrapped in float32(), which forbids
// the compiler to fuse the two. Without that, arm64 and amd64 would disagree.

const (
	keep    = 0.9921875 // what friction leaves of a current
	depth   = 0.5
	gravity = 0.25
	dt      = 0.00390625
)

// header is the start of a state, as it lies in memory.
type header struct {
	nx, ny, step          uint32
	wind, x, y, z, energy float32
}

const headerWords = 8

// A basin is a [program.Machine].
type basin struct {
	// Views of the same memory.
	state   []byte
	header  *header
	h, u, v []float32

	nx, ny int       // from the input, since the header's may be hostile
	shore  []float32 // a row of zeros: no water crosses the northern edge
	sums   [4]byte
}

func (b *basin) State() []byte { return b.state }
func (b *basin) Sums() []byte  { return b.sums[:] }
func (b *basin) Close()        {}

func (b *basin) Step() error {
	b.moveWater()
	b.moveAir(energy(b.h))
	return nil
}

func (b *basin) StepWith(sums []byte) (plausible bool, err error) {
	if len(sums) != len(b.sums) {
		return false, fmt.Errorf("the ocean model declares %d bytes of sums, not %d", len(b.sums), len(sums))
	}
	claimed := math.Float32frombits(binary.LittleEndian.Uint32(sums))
	b.moveWater()
	b.moveAir(claimed)
	return couldBeEnergy(b.h, claimed), nil
}

// moveWater updates each field from the newest values of the others.
func (b *basin) moveWater() {
	nx, ny := b.nx, b.ny
	row := func(field []float32, j int) []float32 {
		if j == ny {
			return b.shore
		}
		return field[j*nx:][:nx]
	}
	for j := range ny {
		raiseLevel(row(b.h, j), row(b.u, j), row(b.v, j), row(b.v, j+1))
	}
	gust := b.header.wind * (1 + float32(b.header.x*0.03125))
	for j := range ny {
		lat := float32((float32(j) + 0.5) / float32(ny))
		stress := float32(gust * (float32(lat*(1-lat)) - 0.125))
		flowEast(row(b.u, j), row(b.h, j), row(b.v, j), row(b.v, j+1), coriolis(lat), stress)
	}
	for j := 1; j < ny; j++ {
		lat := float32(j) / float32(ny)
		flowNorth(row(b.v, j), row(b.h, j), row(b.h, j-1), row(b.u, j), row(b.u, j-1), coriolis(lat))
	}
}

func coriolis(lat float32) float32 { return 0.015625 + float32(0.03125*lat) }

// The three row functions first cut their rows to one length, which frees their
// loops of bounds checks.

func raiseLevel(h, u, v, vNorth []float32) {
	n := len(h)
	u, v, vNorth = u[:n], v[:n], vNorth[:n]
	for i := 0; i < n-1; i++ {
		h[i] -= float32(depth * ((u[i+1] - u[i]) + (vNorth[i] - v[i])))
	}
	h[n-1] -= float32(depth * ((0 - u[n-1]) + (vNorth[n-1] - v[n-1])))
}

func flowEast(u, h, v, vNorth []float32, f, stress float32) {
	n := len(u)
	h, v, vNorth = h[:n], v[:n], vNorth[:n]
	for i := 1; i < n; i++ {
		around := (v[i-1] + v[i]) + (vNorth[i-1] + vNorth[i])
		u[i] = ((float32(keep*u[i]) + float32(f*around)) - float32(gravity*(h[i]-h[i-1]))) + stress
	}
}

func flowNorth(v, h, hSouth, u, uSouth []float32, f float32) {
	n := len(v)
	h, hSouth, u, uSouth = h[:n], hSouth[:n], u[:n], uSouth[:n]
	push := func(i int, east float32) {
		around := (uSouth[i] + u[i]) + east
		v[i] = (float32(keep*v[i]) - float32(f*around)) - float32(gravity*(h[i]-hSouth[i]))
	}
	for i := 0; i < n-1; i++ {
		push(i, uSouth[i+1]+u[i+1])
	}
	push(n-1, 0)
}

// moveAir ends the step: Lorenz's equations, heated by the ocean's energy.
func (b *basin) moveAir(energy float32) {
	s := b.header
	x, y, z := s.x, s.y, s.z
	heat := 28 + float32(8*(energy/(energy+1)))
	s.x = x + float32(dt*(10*(y-x)))
	s.y = y + float32(dt*(float32(x*(heat-z))-y))
	s.z = z + float32(dt*(float32(x*y)-float32(2.625*z)))
	s.energy = energy
	s.step++
	binary.LittleEndian.PutUint32(b.sums[:], math.Float32bits(energy))
}
