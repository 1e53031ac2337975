package kernel

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The rule of the job's clock:
//
//	What a program does takes no longer than on a fast machine. The clock jumps only when nothing but time can change what the job does.
//
// A clock that is ahead ends a run at its time limit, with half a result and no failure. One that is behind only makes a wait longer.
// This file has what calls take, and the only jump. Package image has what readings take, and package whole what computing does.
// See journal/when-the-clock-jumps.md.

// These are nanoseconds.
const (
	callTime = 100
	// changeTime is for a change to a file.
	changeTime = 1000
	// startTime is for a fork or an exec.
	startTime = 20_000
	// switchTime is for one pass of a spin, after which the next thread has its turn.
	switchTime = 10
	// exchangeTime is for any call of MPI that sends, waits or tests. A message then takes travelTime to arrive.
	exchangeTime, travelTime = 20, 230
)

// passCall comes when the running thread makes one. It touches only its own lane, so the calls of several ranks take their time side by side.
func (l *Lane) passCall(r *jail.Registers) {
	var nanoseconds uint64
	switch _, isReading := image.ClockCalls[r.Orig_rax]; {
	case r.Orig_rax == image.CheckCall:
		nanoseconds = switchesPerCheck * switchTime
	case r.Orig_rax == exchangeCall:
		nanoseconds = (1 + unaskedTests(r)) * exchangeTime
	case !isReading:
		nanoseconds = max(callTime/max(l.readyThreads(), 1), 1) // at home, each may have a core
	}
	l.clock.pass(nanoseconds)
	l.timeOfCalls += nanoseconds
}

// TakeTimeOfCalls returns by how much those have moved the clock, since it was last asked.
func (l *Lane) TakeTimeOfCalls() (nanoseconds uint64) {
	nanoseconds, l.timeOfCalls = l.timeOfCalls, 0
	return nanoseconds
}

// jump moves the clock to the first time at which a wait or a timer runs out, and reports whether there is one.
// Every thread of the job must be waiting, or be known to repeat itself. One that repeats itself uses the processor meanwhile.
func (j *Job) jump() bool {
	first := j.firstTimeout()
	if first == never {
		return false
	}
	for _, l := range j.lanes {
		if l.waitingCall == nil && slices.ContainsFunc(l.processes, (*Process).isReady) {
			workUntil(l.clock.mm.memory, first)
			l.running.group.noteWaits()
		}
		catchUp(l.clock.mm.memory, first)
	}
	return true
}

// Threads that poll or spin repeat themselves if their memory and registers are as they were at the last look, and if in between
// they have read no clock, and made no call that changes anything. A loop that counts its passes does not: it cannot be told
// from a model that polls in each of its time steps.

const (
	// The polls between two looks are a multiple of the first, which most loops divide. They double until they reach the second.
	fewPolls, manyPolls = 120, 40320
	// To look at this much memory costs about as much as a poll.
	bytesPerPoll  = 128 << 10
	pollsPerCheck = 4
	// After this many looks, a loop that counts its polls may be waiting for a sender whose queue is full.
	patientLooks = 4
	// A spin that has changed only registers for this many checks is taken to be endless, if its lane waits for no time.
	mostChecks = 1 << 14
)

// A Repetition counts the looks since the job last did more than poll, and the polls since the last look, whose digests it has.
type Repetition struct{ Looks, Polls, Memory, Registers uint64 }

func (j *Job) noteChange() { j.Repetition = Repetition{} }

// isPoll reports whether a call that has had this answer has changed nothing outside the program's memory, and has not told it the time.
func (l *Lane) isPoll(number uint64, a arguments, result uint64, err error) bool {
	if _, isRefused := err.(errno); isRefused {
		return true
	}
	switch nameOf(number) {
	case "exchange":
		return l.isInVain
	case "kill":
		return uint32(a[1]) == 0
	case "getpid", "getppid", "gettid":
		return true
	case "wait4", "waitid", "poll", "ppoll", "select", "pselect6", "epoll_wait", "epoll_pwait", "rt_sigpending", "sched_yield",
		"access", "faccessat", "faccessat2", "stat", "lstat", "fstat", "newfstatat", "statx":
		return err == nil && result == 0
	}
	return false
}

// countPolls is for a job of which no lane is in the middle of computing. Now and then it looks whether the job repeats itself.
func (j *Job) countPolls(n uint64) error {
	if j.Repetition.Polls += n; j.Repetition.Polls%fewPolls >= n || j.Repetition.Polls < j.pollsPerLook() {
		return nil
	}
	before := j.Repetition
	j.Repetition = j.look()
	changes := j.takeReadings() || j.Repetition.Memory != before.Memory || j.hasProcess(func(p *Process) bool { return p.isReady() && p.hasSignal() })
	repeats := !changes && j.Repetition.Registers == before.Registers
	spins := slices.ContainsFunc(j.lanes, func(l *Lane) bool { return l.Checks > 0 })
	if (repeats || !spins && before.Looks >= patientLooks && slices.ContainsFunc(j.lanes, (*Lane).waitsOnlyHere)) && j.relieveSenders(repeats) || changes {
		return nil
	}
	if repeats && j.jump() {
		j.noteChange()
		return nil
	}
	for _, l := range j.lanes {
		if l.Checks >= mostChecks && before.Polls >= manyPolls && l.firstTimeout() == never {
			return l.running.group.endlessSpin()
		}
	}
	if repeats && !spins { // a spin is named later, with its place
		return failure("it polls for ever: all of its threads wait, or ask again and again for something that none of them does")
	}
	return nil
}

// pollsPerLook is enough for each thread that is ready to have had a turn.
func (j *Job) pollsPerLook() uint64 {
	polls, bytes := uint64(min(fewPolls<<min(j.Repetition.Looks, 16), manyPolls)), uint64(0)
	for _, l := range j.lanes {
		var ready uint64
		for _, p := range l.processes {
			if p.isReady() {
				ready, bytes = ready+1, bytes+p.mm.usedBytes()
			}
		}
		polls = max(polls, callsInTurn*ready*l.readyThreads())
	}
	return max(polls, bytes/bytesPerPoll)
}

func (l *Lane) readyThreads() (n uint64) {
	for t := range l.threads {
		if t.Wait == nil {
			n++
		}
	}
	return n
}

func (j *Job) look() Repetition {
	seen := Repetition{Looks: j.Repetition.Looks + 1, Memory: j.firstTimeout()} // which differs once that has run out
	for _, w := range j.worlds {
		for rank := range w.Boxes {
			seen.Memory = 3*seen.Memory + uint64(len(w.Boxes[rank].Settled))
		}
	}
	for p := range j.processes {
		if p.isReady() {
			seen.Memory, seen.Registers = 3*seen.Memory+p.group.digestOfMemory(), p.group.digestOfRegisters(seen.Registers)
		}
	}
	return seen
}

// digestOfRegisters leaves out the flags, and the two registers that a system call overwrites, since those may differ between machines.
func (tg *threadGroup) digestOfRegisters(digest uint64) uint64 {
	for _, t := range tg.Threads {
		c := tg.contextOf(t)
		if tg.mm.image.IsInOpenMP(c.Rip) { // it counts its spins only to know when to sleep instead, and its caller has nothing in these
			c.Rax, c.Rcx, c.Rdx, c.Rsi, c.Rdi, c.R8, c.R9, c.R10, c.R11 = 0, 0, 0, 0, 0, 0, 0, 0, 0
		}
		digest = xxh3.HashSeed(c.Bytes()[:image.WaitedOffset], digest)
	}
	r := tg.mm.memory.Registers()
	if r.Rip != image.SwitchAddr && image.IsSwitching(r.Rip) { // its context has them
		return digest
	}
	words, _ := binary.Append(nil, binary.LittleEndian, []uint64{r.Rip, r.Rsp, r.Rax, r.Rdx, r.Rbx, r.Rbp, r.Rsi, r.Rdi, r.R8, r.R9, r.R10, r.R12, r.R13, r.R14, r.R15})
	return xxh3.HashSeed(words, digest)
}

// takeReadings reports whether any process has read a clock since it was last asked.
func (j *Job) takeReadings() (hasRead bool) {
	for mm := range j.spaces {
		hasRead = image.TakeReading(mm.memory) || hasRead
	}
	return hasRead
}
