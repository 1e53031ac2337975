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

// process is the ID in a job with no seed, and the lowest.
const process = 2

// processID returns one that is below Linux's limit. An odd stride gives each job of a batch another.
func (k *Kernel) processID() uint32 {
	const ids, stride = 1 << 21, 0x13_c6ef
	return process + uint32((k.Seed>>32+k.Seed)*stride%ids)
}

// setClocks has the job begin in its own second (see package home), as if its trial had been some seconds later.
//
// If that second is before the trial, only the date goes back. The steady clocks are a day ahead of it, since they cannot
// be negative. What the job writes is still newer than all that it was given.
func (k *Kernel) setClocks(later int64) {
	const second = uint64(time.Second)
	const fractions = second * 9 / 10 // the first readings of the clock must not reach the next job's second
	if k.Seed == 0 {
		image.SetShift(k.memory, uint64(later)*second, 0)
		return
	}
	now := k.image.Clock.Date(0)/int64(second) + later
	late := k.Home.FirstSecond(now, k.Seed) - now
	steady := late
	if k.FilesEarly = 0; late < 0 {
		const day = 24 * 60 * 60
		steady = day + late
		k.FilesEarly = uint64(steady) * second
	}
	image.SetShift(k.memory, uint64(later+steady)*second+xxh3.HashSeed([]byte("clock"), k.Seed)%fractions, uint32(steady-late))
}

// startUpTime is for a model that seeds itself from the processor's time, which at home varies by far less. More would put that clock too far ahead.
func (k *Kernel) startUpTime() uint64 {
	const microseconds = 16_000
	return (k.Seed>>32 + uint64(uint32(k.Seed))) % microseconds * uint64(time.Microsecond)
}

// firstRandomBytes are those that Linux leaves on the stack.
func (k *Kernel) firstRandomBytes() string {
	if k.Seed == 0 {
		return "the same 16 byte"
	}
	random := xxh3.Hash128Seed([]byte("stack"), k.Seed).Bytes()
	return string(random[:])
}

func (k *Kernel) getrandom(addr, n uint64, flags uint32) (uint64, error) {
	// glibc takes one word in this way for malloc's checks, and for the names of temporary files.
	const wordBytes, noBlocking = 8, 1
	k.AskedForRandomness = k.AskedForRandomness || n != wordBytes || flags != noBlocking
	view, err := k.writable(addr, n)
	return k.random(view), err
}

// random gives bytes that look random, and are the same in every run of the job.
func (k *Kernel) random(to []byte) uint64 {
	const maxBytes = 1<<25 - 1 // as Linux long had it
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], k.RandomCalls)
	binary.LittleEndian.PutUint64(seed[8:], k.Seed)
	k.RandomCalls++
	n, _ := rand.NewChaCha8(seed).Read(to[:min(len(to), maxBytes)])
	return uint64(n)
}
