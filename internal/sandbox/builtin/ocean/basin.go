package ocean

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

// Every product below that feeds a sum is wrapped in float32(), which forbids
// the compiler to fuse the two. Without that, arm64 and amd64 would disagree.

const (
	keep    = 0.9921875 // what friction leaves of a current
	gravity = 0.25
	dt      = 0.00390625
)

// The compiler loads a constant anew for every cell. That made raiseLevel's loop
// a byte longer than a cache line, and the model's speed vary by 7% with where
// the linker happened to put it. A variable stays in a register.
var seaDepth float32 = 0.5

// header is the start of a state, as it lies in memory.
type header struct {
	nx, ny, step          uint32
	wind, x, y, z, energy float32
}

const headerWords = 8

// A basin is a [program.Instance].
type basin struct {
	// Views of the same memory.
	program.Declared
	header *header
	h      []float32
	rows   []row // and then the northern shore, where v is always zero

	ny   int // from the input, since the header's may be hostile
	sums [4]byte
}

// A row is the three fields along one latitude.
type row struct{ h, u, v []float32 }

func (b *basin) Sums() []byte { return b.sums[:] }
func (b *basin) Close()       {}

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

// moveWater updates each field from the newest values of the others. Each loop
// first cuts its rows to one length, which frees it of bounds checks.
func (b *basin) moveWater() {
	b.raiseLevel()
	b.flowEast()
	b.flowNorth()
}

func (b *basin) raiseLevel() {
	depth := seaDepth
	for j := range b.ny {
		r, north := &b.rows[j], &b.rows[j+1]
		n := len(r.h)
		h, u, v, vNorth := r.h, r.u[:n], r.v[:n], north.v[:n]
		var east float32
		for i := n - 1; i >= 0; i-- {
			west := u[i]
			h[i] -= float32(depth * ((east - west) + (vNorth[i] - v[i])))
			east = west
		}
	}
}

func (b *basin) flowEast() {
	gust := b.header.wind * (1 + float32(b.header.x*0.03125))
	for j := range b.ny {
		lat := float32((float32(j) + 0.5) / float32(b.ny))
		f := coriolis(lat)
		stress := float32(gust * (float32(lat*(1-lat)) - 0.125))
		r, north := &b.rows[j], &b.rows[j+1]
		n := len(r.h)
		h, u, v, vNorth := r.h, r.u[:n], r.v[:n], north.v[:n]
		for i := 1; i < n; i++ {
			around := (v[i-1] + v[i]) + (vNorth[i-1] + vNorth[i])
			u[i] = ((float32(keep*u[i]) + float32(f*around)) - float32(gravity*(h[i]-h[i-1]))) + stress
		}
	}
}

func (b *basin) flowNorth() {
	for j := 1; j < b.ny; j++ {
		f := coriolis(float32(j) / float32(b.ny))
		r, south := &b.rows[j], &b.rows[j-1]
		n := len(r.h)
		h, u, v, hSouth, uSouth := r.h, r.u[:n], r.v[:n], south.h[:n], south.u[:n]
		var east float32
		for i := n - 1; i >= 0; i-- {
			west := uSouth[i] + u[i]
			v[i] = (float32(keep*v[i]) - float32(f*(west+east))) - float32(gravity*(h[i]-hSouth[i]))
			east = west
		}
	}
}

func coriolis(lat float32) float32 { return 0.015625 + float32(0.03125*lat) }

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
