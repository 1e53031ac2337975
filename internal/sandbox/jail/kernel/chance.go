package kernel

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A model seeds itself from the system's random bytes, its process ID or the clock. All three follow from the job's seed,
// so the members of an ensemble differ, and all runs of one job agree. The seed's lower half counts the jobs of a batch.

// firstID is that of the process in a job with no seed, and the lowest.
const firstID = 2

// processID returns one that is below Linux's limit. An odd stride gives each job of a batch another.
func (j *Job) processID() uint32 {
	const ids, stride = 1 << 21, 0x13_c6ef
	return firstID + uint32((j.Seed>>32+j.Seed)*stride%ids)
}

// set has the job begin in its own second (see package home), as if its trial had been some seconds later.
//
// If that second is before the trial, only the date goes back. The steady clocks are a day ahead of it, since they cannot
// be negative. What the job writes is still newer than all that it was given.
func (c *clock) set(later int64) {
	const second = uint64(time.Second)
	const fractions = second * 9 / 10 // the first readings of the clock must not reach the next job's second
	if c.Seed == 0 {
		image.SetShift(c.mm.memory, uint64(later)*second, 0)
		return
	}
	now := c.mm.image.Clock.Date(0)/int64(second) + later
	late := c.Home.FirstSecond(now, c.Seed) - now
	steady := late
	if c.FilesEarly = 0; late < 0 {
		const day = 24 * 60 * 60
		steady = day + late
		c.FilesEarly = uint64(steady) * second
	}
	image.SetShift(c.mm.memory, uint64(later+steady)*second+xxh3.HashSeed([]byte("clock"), c.Seed)%fractions, uint32(steady-late))
}

// startUpTime is for a model that seeds itself from the processor's time, which at home varies by far less. More would put that clock too far ahead.
func (c *clock) startUpTime() uint64 {
	const microseconds = 16_000
	return (c.Seed>>32 + uint64(uint32(c.Seed))) % microseconds * uint64(time.Microsecond)
}

// firstRandomBytes are those that Linux leaves on the stack.
func (j *Job) firstRandomBytes() string {
	if j.Seed == 0 {
		return "the same 16 byte"
	}
	random := xxh3.Hash128Seed([]byte("stack"), j.Seed).Bytes()
	return string(random[:])
}

func (p *Process) getrandom(addr, n uint64, flags uint32) (uint64, error) {
	// glibc takes one word in this way for malloc's checks, and for the names of temporary files.
	const wordBytes, noBlocking = 8, 1
	p.job.observed.AskedForRandomness = p.job.observed.AskedForRandomness || n != wordBytes || flags != noBlocking
	view, err := p.mm.writable(addr, n)
	return p.lane.random(view), err
}

// random gives bytes that look random, and are the same in every run of the job.
func (l *Lane) random(to []byte) uint64 {
	const maxBytes = 1<<25 - 1 // as Linux long had it
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], l.RandomCalls)
	binary.LittleEndian.PutUint64(seed[8:], l.job.Seed)
	l.RandomCalls++
	n, _ := rand.NewChaCha8(seed).Read(to[:min(len(to), maxBytes)])
	return uint64(n)
}
