package image

// Every image has one writable page that belongs to the jail. The stubs use it, and so
// does the parent. It is memory like any other: it is part of every state, and nothing
// that is read from it may be trusted.
const (
	pageAddr = lowestAddr - 4*PageBytes

	// CounterAddr holds, in 8 bytes, how much is left of a step. See [Image.CountCalls] and [Meter].
	CounterAddr = pageAddr
	// ClockAddr holds the nanoseconds that have passed for the program, in 8 bytes.
	ClockAddr = pageAddr + 8
	// ReadClockAddr holds a byte that is set when the program reads a clock.
	ReadClockAddr = pageAddr + 16
	// ReplacedAddr holds, in 4 bytes, the argument for [Image.Replaced].
	ReplacedAddr = pageAddr + 20
	// shiftAddr holds, in 8 bytes, what [Shift] returns.
	shiftAddr = pageAddr + 24
	// stampAddr holds what rdtsc adds to the clock, and visibleTicksAddr how many of those ticks have been spent. Each has 8 bytes.
	stampAddr, visibleTicksAddr = pageAddr + 32, pageAddr + 40
	// idleAddr holds, in 8 bytes, how much of the clock's time has passed while every thread slept.
	idleAddr = pageAddr + 48

	// scratchAddr is where a stub keeps values while it runs. It may not use the stack,
	// because the program may have left something below the stack pointer.
	scratchAddr = pageAddr + 2*vectorBytes
)

// vectorBytes is the size of a ymm register.
const vectorBytes = 32

// Memory is the writable memory of a process that was started from an image.
type Memory interface {
	Memory(addr, n uint64) ([]byte, bool)
}
