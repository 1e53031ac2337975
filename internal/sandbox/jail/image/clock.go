package image

import (
	"encoding/binary"
	"time"
)

// The program's clock cannot follow real time, which differs between machines. It moves by a tick whenever it is read
// and whenever a call is counted, by the length of each sleep, and in a long run by the work that is done ([PassWork]).
//
// A clock that is too slow makes a program wait or measure for longer. One that is too fast makes a model stop early
// at its limit on wall time, with a wrong result and no failure. So a tick is less than a reading can really take.
// Only some are longer, so that a program which divides by the time that it took does not get zero. Those add up to less than 0.1 s.
const (
	// Tick is the length of the first ticks, until the clock shows quickUntil.
	Tick, quickUntil = uint64(100 * time.Microsecond), uint32(50 * time.Millisecond)
	// visibleTick is the least that changes a date which is kept in a float64, as Python's is. A program
	// has visibleTicks of those to begin with, and earns them back by its work.
	visibleTick, visibleTicks = 250, 1 << 17
	// coarseTick is for a call that gives no fraction of a second, and which Linux answers in a few nanoseconds.
	fineTick, coarseTick = 10, 1
	// StampTick is for rdtsc, and moves no other clock. FFTW repeats a measurement until the counter has moved by 5,000 in it.
	StampTick = 8000
)

// A Clock has its first tick in nanoseconds, and the date at which every run begins.
type Clock struct{ tick, epochSeconds uint32 }

// UsualClock begins on 1 January 2000. A program that has had a trial has the date of that in its [Files].
var UsualClock = Clock{uint32(Tick), 946_684_800}

const otherTick = 1_234_567_891

// other returns a clock that differs in every field of a date, and in a length of time however it is rounded.
func (clock Clock) other() Clock {
	const years, months, days, rest = 11, 5, 13, 7*time.Hour + 29*time.Minute + 31*time.Second
	return Clock{otherTick, uint32(time.Unix(int64(clock.epochSeconds), 0).UTC().AddDate(-years, -months, -days).Add(-rest).Unix())}
}

// Date returns, in nanoseconds since 1970, when the clock has run for this many.
func (clock Clock) Date(nanoseconds uint64) int64 {
	return int64(clock.epochSeconds)*int64(time.Second) + int64(nanoseconds)
}

// Read moves a process's time stamp counter on as rdtsc does, and returns it. A reading that
// is noted shows at [ReadClockAddr].
func (clock Clock) Read(m Memory, noted bool) uint64 {
	if mark, _ := m.Memory(ReadClockAddr, 1); noted {
		mark[0] = 1
	}
	return addTo(m, stampAddr, uint64(clock.stampTick())) + PassTime(m, 0) + Shift(m)
}

func (clock Clock) stampTick() uint32 {
	if clock.tick == otherTick {
		return otherTick
	}
	return StampTick
}

// ReadFor is [Clock.Read] for a system call.
func (clock Clock) ReadFor(m Memory, c ClockCall) uint64 {
	mark, _ := m.Memory(ReadClockAddr, 1)
	switch mark[0] = 1; {
	case clock.tick == otherTick || PassTime(m, 0) < uint64(quickUntil):
		return PassTime(m, uint64(clock.tick))
	case c.laterTick() == fineTick && addTo(m, visibleTicksAddr, 0) < visibleTicks:
		addTo(m, visibleTicksAddr, 1)
		return PassTime(m, visibleTick)
	}
	return PassTime(m, uint64(c.laterTick()))
}

// These are the values of the byte at [ReadClockAddr] once a process has read a clock. It stays above zero.
const readJustNow, readEarlier, readAndSeen = 1, 2, 3

// TakeReading reports whether a process has read a clock since it was last asked.
func TakeReading(m Memory) bool {
	mark, _ := m.Memory(ReadClockAddr, 1)
	if mark[0] != readJustNow && mark[0] != readAndSeen {
		return false
	}
	mark[0] = readEarlier
	return true
}

// SeeReading is like [TakeReading], and leaves that its answer.
func SeeReading(m Memory) bool {
	mark, _ := m.Memory(ReadClockAddr, 1)
	if mark[0] != readJustNow {
		return false
	}
	mark[0] = readAndSeen
	return true
}

// PassTime moves a process's clock on, and returns its nanoseconds.
func PassTime(m Memory, nanoseconds uint64) uint64 { return addTo(m, ClockAddr, nanoseconds) }

// PassIdleTime is [PassTime] for a time in which no thread runs. The clocks of the processor's time leave it out.
func PassIdleTime(m Memory, nanoseconds uint64) {
	PassTime(m, nanoseconds)
	addTo(m, idleAddr, nanoseconds)
}

// CarryClock sets the clock of a process that has not run for a while by that of one that has. Its processor's time stays.
func CarryClock(from, to Memory) {
	PassIdleTime(to, PassTime(from, 0)-PassTime(to, 0))
	for _, addr := range [...]uint64{shiftAddr, stampAddr, visibleTicksAddr} {
		addTo(to, addr, addTo(from, addr, 0)-addTo(to, addr, 0))
	}
}

// AddProcessorTime is for a job that is about to begin, and seems to have taken this long to start.
func AddProcessorTime(m Memory, nanoseconds uint64) { addTo(m, idleAddr, -nanoseconds) }

// ProcessorTime returns the nanoseconds in which some thread has run.
func ProcessorTime(m Memory) uint64 { return PassTime(m, 0) - addTo(m, idleAddr, 0) }

// PassWork is for work that has really taken at least this long. It returns by how much that has moved the clock.
func PassWork(m Memory, nanoseconds uint64) uint64 {
	earned := min(addTo(m, visibleTicksAddr, 0), nanoseconds/visibleTick)
	addTo(m, visibleTicksAddr, -earned)
	nanoseconds -= earned * visibleTick
	PassTime(m, nanoseconds)
	return nanoseconds
}

// addTo adds to a word of the jail's page, and returns the sum.
func addTo(m Memory, addr, n uint64) uint64 {
	word, _ := m.Memory(addr, 8)
	n += binary.LittleEndian.Uint64(word)
	binary.LittleEndian.PutUint64(word, n)
	return n
}

// Shift returns the nanoseconds by which a job begins later than its program's clock does.
// They are added to every clock but those of the processor's time.
func Shift(m Memory) uint64 { return addTo(m, shiftAddr, 0) }

// SetShift is for a job that is about to begin.
func SetShift(m Memory, nanoseconds uint64) { addTo(m, shiftAddr, nanoseconds-Shift(m)) }

// Shift returns what a call adds, given its first argument. For the processor's time that is negative.
// The clocks of other threads' time have negative numbers.
func (c ClockCall) Shift(m Memory, argument uint64) uint64 {
	const processClock, threadClock = 2, 3
	if n := int32(argument); c.Dates == always || c.Dates != 0 && n >= 0 && n != processClock && n != threadClock {
		return Shift(m)
	}
	return -addTo(m, idleAddr, 0)
}

// LastPlainClock is the last of the clocks that a stub reads. The kernel answers for all others, and may refuse.
const LastPlainClock = 9

// callClock takes the place of a system call that reads a clock.
func (a *assembler) callClock(i instruction) {
	number := binary.LittleEndian.Uint32(i.code[1:])
	c := ClockCalls[uint64(number)]
	if c.Dates == realTimeClocks {
		const callBytes = 5 + 2 + 2 + jumpBytes
		a.emit(string([]byte{0x83, 0xff, LastPlainClock, 0x76, callBytes})) // cmp $last, %edi; jbe over
		a.emit("\xb8").word(number).emit(syscall)                           // mov $number, %eax
		a.emit("\x39\xc0").emit(jump).relative(i.end(), 0)                  // cmp %eax, %eax, since a switch of threads loses the flags
	}
	a.readClock(c)
}

// addShift adds that to %rax. It changes %rcx and the flags.
func (a *assembler) addShift(c ClockCall) {
	var add, unlessOwnTime assembler
	add.absolute("\x48\x03", rax, shiftAddr) // add shift, %rax
	if c.Dates == always {
		a.emit(string(add.code))
		return
	}
	a.absolute("\x48\x2b", rax, idleAddr) // sub idle, %rax
	if c.Own != 0 {
		var own assembler
		own.absolute("\x48\x8b", rcx, RunningAddr).emit("\x48\x2b\x81").word(uint32(WaitedOffset)) // mov running, %rcx; sub waited(%rcx), %rax
		a.emit(string([]byte{0x83, 0xff, c.Own})).skip("\x75", own)                                // cmp $own, %edi; jne over
	}
	if c.Dates != 0 {
		add.absolute("\x48\x03", rax, idleAddr)                          // add idle, %rax
		unlessOwnTime.emit("\x8d\x4f\xfe\x83\xf9\x02").skip("\x72", add) // lea -2(%rdi), %ecx; cmp $2, %ecx; jb over
		a.emit("\x85\xff").skip("\x78", unlessOwnTime)                   // test %edi, %edi; js over
	}
}

// ReturnsRealTime is true of times, which fills in the processor's time, but returns that of a steady clock.
func (c ClockCall) ReturnsRealTime() bool { return c.Fraction == 0 && c.Dates == 0 }

// A ClockCall is a system call that reads a clock.
type ClockCall struct {
	// Argument, counted from 0, points to the Bytes that it fills, or is null.
	Argument, Bytes byte
	// The first word is the time in Units of nanoseconds. If there is a Fraction, the second
	// word is the remainder in that unit; if not, the call also returns the first word.
	// All other words are zero.
	Unit, Fraction uint32
	// Dates has a bit for each clock, named by the first argument, that gives a date. The other clocks begin at zero.
	Dates uint32
	// Own, unless it is zero, is the first argument that asks for the time of the calling thread alone.
	Own byte
}

func (c ClockCall) laterTick() uint32 {
	if c.Fraction == 0 {
		return coarseTick
	}
	return fineTick
}

const (
	second, microsecond = uint32(time.Second), uint32(time.Microsecond)

	realTimeClocks = 1<<0 | 1<<5 | 1<<8 | 1<<11 // CLOCK_REALTIME, its coarse and alarm forms, and CLOCK_TAI
	always         = 1<<32 - 1
)

// ClockCalls are by number.
var ClockCalls = map[uint64]ClockCall{
	96:  {0, 16, second, microsecond, always, 0}, // gettimeofday
	98:  {1, 144, second, microsecond, 0, 1},     // getrusage
	100: {0, 32, second / 100, 0, 0, 0},          // times
	201: {0, 8, second, 0, always, 0},            // time
	228: {1, 16, second, 1, realTimeClocks, 3},   // clock_gettime
}

// paced makes the other clock count only half of the time as the processor's, because models print that share.
func (clock Clock) paced(c ClockCall) ClockCall {
	if clock.tick == otherTick && c.Dates == 0 { // getrusage and times
		c.Unit, c.Fraction = 2*c.Unit, 2*c.Fraction
	}
	return c
}

// Answer returns a call's first two words, given its first argument and the time in [ClockAddr].
func (clock Clock) Answer(c ClockCall, argument, now uint64) (whole, fraction uint64) {
	c = clock.paced(c)
	whole = now/uint64(c.Unit) + uint64(clock.epochSeconds*(c.Dates>>(argument%32)&1))
	if c.Fraction != 0 {
		fraction = now % uint64(c.Unit) / uint64(c.Fraction)
	}
	return whole, fraction
}

// tick moves the clock on as [Clock.ReadFor] does. It changes the flags.
func (a *assembler) tick(later uint32) {
	var more assembler
	if a.clock.tick == otherTick {
		// One tick in 256 lasts 20 minutes. A clock that was only faster would not change the share of the time that each routine takes.
		more.absolute("\x81", 0, ClockAddr+4).word(280)                  // addl $280, the upper half of clock
		a.absolute("\x48\x81", 0, ClockAddr).word(otherTick)             // addq $tick, clock
		a.absolute("\xf6", 0, ClockAddr).emit("\xff").skip("\x75", more) // testb $0xff, clock; jnz over
		return
	}
	var visible, unlessQuick assembler
	if later == fineTick {
		visible.absolute("\x48\xff", 0, visibleTicksAddr)                                              // incq visibleTicks
		visible.absolute("\x48\x81", 0, ClockAddr).word(visibleTick - later)                           // addq $difference, clock
		unlessQuick.absolute("\x48\x81", 7, visibleTicksAddr).word(visibleTicks).skip("\x73", visible) // cmpq $most, visibleTicks; jae over
	}
	more.absolute("\x48\x81", 0, ClockAddr).word(a.clock.tick - later).emit(string([]byte{shortJump, byte(len(unlessQuick.code))})) // addq $difference, clock; jmp over
	a.absolute("\x48\x81", 7, ClockAddr).word(quickUntil).skip("\x73", more)                                                        // cmpq $quickUntil, clock; jae unlessQuick
	a.emit(string(unlessQuick.code)).absolute("\x48\x81", 0, ClockAddr).word(later)                                                 // over: addq $later, clock
}

// readClock answers a clock call as the kernel would, but with no stop of the process,
// because models time every routine. Like a system call, it changes only %rax, %rcx and %r11.
func (a *assembler) readClock(c ClockCall) {
	c = a.clock.paced(c)
	a.yieldNowAndThen()
	a.tick(c.laterTick())
	a.absolute("\xc6", 0, ReadClockAddr).emit("\x01")       // movb $1, readClock
	a.absolute("\x48\x89", rdx, scratchAddr)                // mov %rdx, scratch
	a.absolute("\x48\x8b", rax, ClockAddr).emit("\x31\xd2") // mov clock, %rax; xor %edx, %edx
	a.addShift(c)
	a.emit("\xb9").word(c.Unit).emit("\x48\xf7\xf1")  // mov $unit, %ecx; div %rcx
	a.emit("\xb9").word(c.Dates).emit("\x0f\xa3\xf9") // mov $dates, %ecx; bt %edi, %ecx
	var date assembler
	date.emit("\xb9").word(a.clock.epochSeconds) // mov $epoch, %ecx
	date.emit("\x48\x01\xc8")                    // add %rcx, %rax
	a.skip("\x73", date)                         // jnc over
	a.emit("\x49\x89\xc3")                       // over: mov %rax, %r11
	if c.Fraction != 0 {
		a.emit("\x89\xd0\x31\xd2\xb9").word(c.Fraction).emit("\xf7\xf1") // mov %edx, %eax; xor %edx, %edx; mov $fraction, %ecx; div %ecx
	}
	a.emit([]string{"\x48\x89\xf9", "\x48\x89\xf1"}[c.Argument]) // mov %rdi or %rsi, %rcx

	var fill assembler
	fill.emit("\xba").word(uint32(c.Bytes))           // mov $bytes, %edx
	fill.emit("\x48\xc7\x44\x11\xf8\x00\x00\x00\x00") // again: movq $0, -8(%rcx,%rdx)
	fill.emit("\x83\xea\x08\x75\xf2")                 // sub $8, %edx; jnz again
	fill.emit("\x4c\x89\x19")                         // mov %r11, (%rcx)
	result := "\x4c\x89\xd8"                          // mov %r11, %rax
	if c.Fraction != 0 {
		fill.emit("\x48\x89\x41\x08") // mov %rax, 8(%rcx)
		result = "\x31\xc0"           // xor %eax, %eax
	}
	a.skip("\xe3", fill) // jrcxz, if the pointer is null
	if c.ReturnsRealTime() {
		a.absolute("\x48\x8b", rax, ClockAddr).emit("\x31\xd2") // mov clock, %rax; xor %edx, %edx
		a.absolute("\x48\x03", rax, shiftAddr)                  // add shift, %rax
		a.emit("\xb9").word(c.Unit)                             // mov $unit, %ecx
		result = "\x48\xf7\xf1"                                 // div %rcx
	}
	a.emit(result).absolute("\x48\x8b", rdx, scratchAddr)
}

// readTimeStamp does what the jail does when rdtsc or rdtscp faults, but with no stop of the process. GROMACS
// times every routine with them, and LLVM's OpenMP every barrier. It changes no flag.
func (a *assembler) readTimeStamp(i instruction) {
	a.absolute("\x48\x8b", rax, stampAddr).emit("\x48\x8d\x80").word(a.clock.stampTick()) // mov stamp, %rax; lea tick(%rax), %rax
	a.absolute("\x48\x89", rax, stampAddr)                                                // mov %rax, stamp
	a.absolute("\x48\x8b", rdx, ClockAddr).emit("\x48\x8d\x04\x10")                       // mov clock, %rdx; lea (%rax,%rdx), %rax
	a.absolute("\xc6", 0, ReadClockAddr).emit("\x01")                                     // movb $1, readClock
	a.absolute("\x48\x8b", rdx, shiftAddr).emit("\x48\x8d\x04\x10")                       // mov shift, %rdx; lea (%rax,%rdx), %rax
	a.absolute("\x48\x89", rax, scratchAddr).absolute("\x8b", rdx, scratchAddr+4)         // mov %rax, scratch; mov scratch+4, %edx
	a.emit("\x89\xc0")                                                                    // mov %eax, %eax
	if i.opcode != rdtscOpcode {
		a.emit("\xb9").word(0) // mov $0, %ecx
	}
}

const rdtscOpcode = 0x31
