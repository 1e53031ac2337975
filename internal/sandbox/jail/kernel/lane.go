package kernel

import (
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Threads take turns, in the order in which they were started. A thread's turn ends when it
//
//   - waits, sleeps or ends,
//   - wakes another, which would otherwise never get a lock that this one keeps taking,
//   - calls sched_yield, runs a pause instruction, or goes round a spin (see package image), or
//   - has made callsInTurn system calls, or read a clock as often, since it may be polling.
//
// Each of those is something that the program does. In a long run, the end of a step can end a turn too (see [Lane.Work]).
// Steps fall alike on every machine, so even a program with races has one result.

const (
	callsInTurn = 64
	// The process switches threads without us. After this many switches it lets us check on it.
	// They take about one [image.Tick], and the clock moves on by that much.
	switchesPerCheck = 1024
	// After this many checks with no other system call, we look whether the threads have changed anything.
	checksPerDigest = 1 << 13

	never = 1<<64 - 1
)

// A Lane is what one core runs. Its threads take turns, and read the same clock.
type Lane struct {
	job       *Job
	clock     *clock
	processes []*Process
	running   *Process

	CallsLeft uint64 // in this turn
	// Checks counts those since the last other call. Digest is that of memory at one of them, or zero.
	Checks, Digest uint64
	// These count the waits at a futex, and the requests for random bytes.
	Tickets, RandomCalls uint64
}

// newLane returns one with the job's first process, which has this memory.
func newLane(j *Job, mm *addressSpace) *Lane {
	l := &Lane{job: j, clock: &clock{Config: &j.Config, mm: mm}, CallsLeft: callsInTurn}
	l.running = newProcess(l, j.processID(), mm)
	l.processes = []*Process{l.running}
	return l
}

func (l *Lane) isSound() bool {
	return l.CallsLeft <= callsInTurn && !slices.ContainsFunc(l.processes, func(p *Process) bool { return !p.isSound() })
}

// Running returns the process whose turn it is.
func (l *Lane) Running() *Process { return l.running }

// threads yields those of every process.
func (l *Lane) threads(yield func(*thread) bool) {
	for _, p := range l.processes {
		for _, t := range p.group.Threads {
			if !yield(t) {
				return
			}
		}
	}
}

// Call answers the system call at which the running process has stopped, and chooses the thread that goes on.
// It returns an [*Exit] if the program has ended, a [*jail.Failure] if it has asked for what it
// can never have, and any error of the files that is more than a refusal.
func (l *Lane) Call(r *jail.Registers) error {
	if r.Orig_rax == image.CheckCall {
		return l.check()
	}
	if err := l.running.call(r); err != nil || l.running.inChild() { // no other thread gets a turn before the child has ended
		return err
	}
	return l.schedule(r)
}

// schedule lets the running thread go on, unless its turn has ended.
func (l *Lane) schedule(r *jail.Registers) error {
	l.CallsLeft, l.Checks, l.Digest = max(l.CallsLeft, 1)-1, 0, 0
	if err := l.makeReady(); err != nil {
		return err
	}
	if t := l.running.group.running; l.CallsLeft > 0 && t.Wait == nil && !t.ended {
		return nil
	}
	l.CallsLeft = callsInTurn
	return l.running.group.switchThreads(r)
}

func (l *Lane) endTurn() { l.CallsLeft = 0 }

// makeReady ends the waits that have run out. If all threads still wait, time passes until one does not.
func (l *Lane) makeReady() error {
	now, anyReady := l.clock.now(), false
	for t := range l.threads {
		if t.Wait != nil && t.Wait.Until <= now && t.Wait.Until != never {
			t.Wait = nil
		}
		anyReady = anyReady || t.Wait == nil
	}
	if !anyReady && !l.skipToTimeout(true) {
		return l.deadlock()
	} else if !anyReady {
		return l.makeReady()
	}
	l.running.group.arrangeRing()
	return nil
}

// skipToTimeout moves the clock to the first time at which a wait runs out, if there is one.
// The program is idle meanwhile, unless some thread spins.
func (l *Lane) skipToTimeout(idle bool) bool {
	first := uint64(never)
	for t := range l.threads {
		if t.Wait != nil {
			first = min(first, t.Wait.Until)
		}
	}
	switch length := first - min(first, l.clock.now()); {
	case first == never:
	case idle:
		image.PassIdleTime(l.clock.mm.memory, length)
	default:
		image.PassTime(l.clock.mm.memory, length)
		l.running.group.noteWaits()
	}
	return first != never
}

func (l *Lane) deadlock() error {
	var kinds []string
	threads := slices.Collect(l.threads)
	for _, t := range threads {
		kind := "a signal or an event"
		if t.Wait.Bits != 0 || t.Wait.FileLock {
			kind = "a lock, a condition or another thread"
		} else if t.Wait.Pipes != 0 {
			kind = "a pipe"
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	if len(threads) == 1 {
		return failure("it waits for %s, and has no other thread that could end the wait", kinds[0])
	}
	return failure("it is deadlocked: all of its %d threads wait, for %s", len(threads), strings.Join(kinds, " or for "))
}

// check answers [image.CheckCall]. The process has saved the running thread, and is about to switch.
//
// Threads that switch millions of times and change no memory are all waiting for something
// that none of them does. Their registers are left out, because a spin may count its passes.
func (l *Lane) check() error {
	l.running.mm.put(image.SwitchesLeftAddr, uint64(switchesPerCheck))
	image.PassTime(l.running.mm.memory, image.Tick)
	l.running.group.noteWaits()
	if l.Checks++; l.Checks%checksPerDigest == 0 {
		previous := l.Digest
		if l.Digest = l.running.group.digestOfMemory(); l.Digest == previous && !l.skipToTimeout(false) {
			return l.running.group.endlessSpin()
		}
	}
	return l.makeReady()
}

// MindsTime reports whether the program could tell that time has passed.
func (l *Lane) MindsTime() bool {
	var hasRead bool
	l.running.mm.get(image.ReadClockAddr, &hasRead)
	return hasRead || len(l.running.group.Threads) > 1
}

// Work is told, at the end of a step, the least time that one core could have taken for it. It returns by how much that has
// moved the clock. The running thread's turn ends if another's wait has run out, or if it has had its turn for too long.
func (l *Lane) Work(r *jail.Registers, nanoseconds uint64, tooLong bool) (moved uint64, err error) {
	moved = image.PassWork(l.running.mm.memory, nanoseconds/uint64(len(l.running.group.Threads))) // at home, each thread may have a core
	isDue := func(t *thread) bool { return t.Wait != nil && t.Wait.Until <= l.clock.now() }
	if len(l.running.group.Threads) == 1 || !tooLong && !slices.ContainsFunc(l.running.group.Threads, isDue) {
		return moved, nil
	}
	// A switch of threads loses these, so it must wait for another step.
	if len(l.running.mm.image.Constant(r.Rip)) == 0 || l.running.mm.image.MayReadFlags(r.Rip) || l.running.mm.image.MayReadX87Codes(r.Rip) {
		return moved, nil
	}
	if err := l.running.group.findRunning(); err != nil {
		return moved, err
	}
	l.endTurn()
	return moved, l.schedule(r)
}
