package kernel

import (
	"cmp"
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

// set has the n-th job of a batch begin in the n-th second after its submission, as a queue could have started it. Many a model
// seeds itself from the clock's whole seconds. No job begins before its trial.
func (c *clock) set() { image.SetShift(c.mm.memory, c.shift()) }

func (c *clock) shift() uint64 {
	const second = int64(time.Second)
	const fractions = uint64(second) * 9 / 10 // the first readings of the clock must not reach the next job's second
	trial := c.mm.image.Clock.Date(0) / second
	first := max(trial, int64(c.Submitted)+1)
	shift := uint64((first - trial) * second)
	if c.Seed != 0 {
		shift += uint64(uint32(c.Seed)-1)*uint64(second) + xxh3.HashSeed([]byte("clock"), c.Seed)%fractions
	}
	return shift
}

// stagger puts a rank's readings a little ahead of those of the rank before it. A standstill gives all lanes one time,
// and ranks that seed themselves from it would draw the same numbers.
func (l *Lane) stagger() {
	const step = 7 * time.Microsecond // so that no two ranks are a whole number of ticks apart
	image.SetShift(l.clock.mm.memory, l.clock.shiftOfFiles()+uint64(l.rank)*uint64(step))
}

// start sets the clock of a new address space, whose process has had this much of the processor's time.
func (c *clock) start(mm *addressSpace, spent uint64) {
	image.CarryClock(c.mm.memory, mm.memory)
	image.AddProcessorTime(mm.memory, max(spent, c.startUpTime())-image.ProcessorTime(mm.memory))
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
	n = p.lane.random(view)
	return n, cmp.Or(err, p.mayUse(addr, n, true))
}

// random gives bytes that look random, and are the same in every run of the job.
func (l *Lane) random(to []byte) uint64 {
	const maxBytes = 1<<25 - 1 // as Linux long had it
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], l.RandomCalls)
	binary.LittleEndian.PutUint64(seed[8:], l.job.Seed)
	binary.LittleEndian.PutUint32(seed[16:], l.id)
	l.RandomCalls++
	n, _ := rand.NewChaCha8(seed).Read(to[:min(len(to), maxBytes)])
	return uint64(n)
}
