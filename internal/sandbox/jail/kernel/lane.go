package kernel

import (
	"cmp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// Threads take turns, in the order in which they were started, and so do processes. The turn of both ends when the thread
//
//   - waits, sleeps or ends,
//   - wakes another, which would otherwise never get a lock that this one keeps taking,
//   - calls sched_yield, runs a pause instruction, or goes round a spin (see package image), or
//   - has made callsInTurn system calls, or read a clock as often, since it may be polling.
//
// Each of those is something that the program does. In a long run, the end of a step can end a turn too (see [Lane.Work]),
// and so it can in a loop that changes nothing.
// Steps fall alike on every machine, so even a program with races has one result.

const (
	callsInTurn = 64
	// The process switches threads without us. After this many switches it lets us check on it.
	switchesPerCheck = 1024
	// While a signal waits, it is a prime above [maxThreads], so that a check comes to each thread.
	switchesToSignal = 1031

	// Processes that outlive the first may all sleep this often.
	maxLingering = 256
	// Time may pass this often in a row and wake no thread.
	mostSilentRings = 1 << 16

	never = 1<<64 - 1
)

// A Lane is what one core runs. Its threads take turns, and read the same clock.
type Lane struct {
	job       *Job
	clock     *clock
	processes []*Process // in order of their IDs
	running   *Process
	// These are for the call that is being answered: the memories that it has left unused, and what [Lane.TakeCost] returns.
	retired []Memory
	cost    int64
	// timeOfCalls is for one step.
	timeOfCalls uint64

	// A state has these once the job has ranks. Its id is that of its first process, or zero for the job's first lane.
	id    uint32
	world *world
	rank  int
	// waitingCall is the number of the call at which its running process has stopped, until that is answered.
	waitingCall *uint64
	// isIdle says that none of its threads was ready when it last looked.
	isIdle bool
	held   heldSends

	// private is set between two standstills, if there are other lanes.
	private privateCalls
	// These are for one standstill: what its exchange waits for, and whether that has moved nothing.
	lacks    *mail.Transfer
	isInVain bool

	CallsLeft uint64 // in this turn
	// Checks counts those since the last other call.
	Checks uint64
	// These count the waits at a futex, and the requests for random bytes.
	Tickets, RandomCalls uint64
	// Lingered counts the times at which all have slept, since the first process ended.
	Lingered uint64
}

// newLane returns one that has no process yet.
func newLane(j *Job, id uint32) *Lane {
	return &Lane{job: j, id: id, clock: &clock{Config: &j.Config, job: j}, CallsLeft: callsInTurn}
}

// ID stays the same while the lane lasts, and no other has it.
func (l *Lane) ID() uint32 { return l.id }

// Rank returns false for a lane that no launch has made.
func (l *Lane) Rank() (int, bool) { return l.rank, l.id != 0 }

func (l *Lane) isSound() bool {
	var previous uint32
	for _, p := range l.processes {
		if p.group.id <= max(previous, initID) || p.group.id > l.job.LastThread || !p.isSound() {
			return false
		}
		previous = p.group.id
	}
	return l.running != nil && !l.running.hasLent && l.CallsLeft <= callsInTurn &&
		l.id <= l.job.LastThread && (l.world != nil) == l.job.HasRanks() && (l.waitingCall == nil || !l.isIdle)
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

// answer is [Lane.Call] while no other lane runs.
func (l *Lane) answer(r *jail.Registers) error {
	if r.Orig_rax == image.CheckCall {
		return l.check(r)
	}
	p, mm := l.running, l.running.mm
	if err := p.call(r); err != nil {
		return err
	} else if p.mm != mm {
		r = p.mm.memory.Registers()
		l.turnTo(p)
	}
	if err := l.countPolls(1); err != nil {
		return err
	}
	return l.schedule(r)
}

// countPolls leaves it to the standstill if there are other lanes.
func (l *Lane) countPolls(n uint64) error {
	if len(l.job.lanes) > 1 {
		return nil
	}
	return l.job.countPolls(n)
}

// schedule lets the running thread, which has these registers, go on unless its turn has ended.
func (l *Lane) schedule(r *jail.Registers) error {
	l.CallsLeft, l.Checks = max(l.CallsLeft, 1)-1, 0
	if err := l.makeReady(); err != nil {
		return err
	}
	p, t := l.running, l.running.group.running
	switch isReady := t.Wait == nil; {
	case p.hasEnded || p.hasLent:
	case t.ended:
		*r = jail.Registers{Rip: image.LoadAddr, Rax: uint64(t.ID)}.Canonical()
		p.mm.put(image.RunningAddr, uint64(0))
	case isReady && l.CallsLeft > 0:
		return l.goOn(p, r)
	case isReady && p.group.nextReady(t) != t:
		if err := p.group.switchThreads(r); err != nil {
			return err
		}
	case l.nextReady() == p:
	default:
		if err := p.mm.dropFlags(r); err != nil && isReady {
			return l.goOn(p, r) // until a later call
		} else if err != nil {
			return err
		}
	}
	l.CallsLeft = callsInTurn
	return l.goOn(l.nextReady(), r)
}

// nextReady returns the process whose turn follows the running one's, and may be that. It returns nil if none is ready.
func (l *Lane) nextReady() (next *Process) {
	for _, p := range l.processes {
		if p.isReady() && p.group.id > l.running.group.id {
			return p
		} else if next == nil && p.isReady() {
			next = p
		}
	}
	return next
}

// goOn gives the turn to a process that is ready, or with nil leaves the lane idle. The registers are those of the one that has had it.
func (l *Lane) goOn(next *Process, r *jail.Registers) error {
	switch l.isIdle = next == nil; {
	case len(l.processes) == 0:
		return nil
	case l.isIdle && (l.running.hasEnded || l.running.hasLent):
		next = l.processes[len(l.processes)-1] // which has lent its memory to none, and keeps the clock
	case l.isIdle:
		next = l.running
	}
	if next != l.running {
		if !l.running.hasEnded {
			l.chargeCopy(l.running.mm.publish())
			if err := l.running.storeForPrivate(); err != nil {
				return err
			}
		}
		r = next.mm.memory.Registers()
		l.turnTo(next)
	}
	if l.endRetired(); l.isIdle {
		return nil
	}
	return next.group.goOn(r)
}

func (l *Lane) endRetired() {
	for _, memory := range l.retired {
		l.job.Host.End(memory)
	}
	l.retired = nil
}

// turnTo takes the clock along.
func (l *Lane) turnTo(p *Process) {
	image.CarryClock(l.clock.mm.memory, p.mm.memory)
	l.running, l.clock.mm = p, p.mm
}

func (l *Lane) endTurn() { l.CallsLeft = 0 }

// endTimeouts ends the waits and the timers that have run out.
func (l *Lane) endTimeouts() error {
	now := l.clock.now()
	for t := range l.threads {
		if t.Wait != nil && t.Wait.Until <= now && t.Wait.Until != never {
			t.Wait = nil
		}
	}
	for _, p := range l.processes {
		if err := p.ringTimers(now); err != nil {
			return answerForHome(err)
		}
	}
	return nil
}

// makeReady does that. If all threads still wait, and no other lane could wake them, time passes until one does not.
func (l *Lane) makeReady() error {
	for range mostSilentRings {
		if err := l.endTimeouts(); err != nil || len(l.job.lanes) > 1 || slices.ContainsFunc(l.processes, (*Process).isReady) {
			return err
		}
		if l.job.hasLostFirst() {
			l.Lingered++
		}
		if l.Lingered > maxLingering || !l.job.jump() {
			break
		}
	}
	return l.job.deadlock()
}

func (j *Job) hasLostFirst() bool { return j.lanes[0].processes[0].group.id != j.processID() }

// firstTimeout returns the first time at which a wait or a timer runs out, or never.
func (l *Lane) firstTimeout() uint64 {
	first := uint64(never)
	for t := range l.threads {
		if t.Wait != nil {
			first = min(first, t.Wait.Until)
		}
	}
	for _, p := range l.processes {
		for _, t := range p.Timers {
			first = min(first, t.Until)
		}
	}
	return first
}

func (j *Job) deadlock() error {
	if ranks := j.stuckRanks(); ranks != "" {
		return failure("it is deadlocked: %s", ranks)
	} else if j.hasLostFirst() {
		return failure("it exited and left %.100q running, which does not end: have it kill that process, or wait for it", strings.Join(j.lanes[0].processes[0].command(), " "))
	}
	var kinds []string
	threads := slices.Collect(j.threads)
	for _, t := range threads {
		kind := "a signal or an event"
		if t.Wait == nil || t.Wait.Child {
			kind = "another process"
		} else if t.Wait.Bits != 0 || t.Wait.FileLock {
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
func (l *Lane) check(r *jail.Registers) error {
	l.running.mm.put(image.SwitchesLeftAddr, uint64(switchesPerCheck))
	l.running.group.noteWaits()
	l.Checks++
	if err := l.countPolls(pollsPerCheck); err != nil {
		return err
	}
	if l.running.hasSignal() {
		l.running.mm.put(image.SwitchesLeftAddr, uint64(switchesToSignal))
		if err := l.running.deliverAtCheck(r); err != nil {
			return answerForHome(err)
		}
	}
	if err := l.makeReady(); err != nil {
		return err
	} else if !l.running.hasEnded {
		r.Eflags &^= image.ArithmeticFlags // the routine has saved the thread's
	}
	return l.goOn(l.nextReady(), r)
}

// MayBeInterrupted reports whether another process or a timer could end a loop of the running process.
func (l *Lane) MayBeInterrupted() bool {
	isOtherReady := func(p *Process) bool { return p != l.running && p.isReady() }
	hasSignal := func(t *thread) bool { return len(t.Pending) > 0 }
	return len(l.job.lanes) > 1 || (len(l.processes) > 1 || len(l.running.Timers) > 0) && l.firstTimeout() != never ||
		slices.ContainsFunc(l.processes, isOtherReady) || slices.ContainsFunc(l.running.group.Threads, hasSignal)
}

// AwaitOtherThread is for a running thread that only repeats itself. It reports whether another could run in its place.
// If all others wait, the clock first moves on to the time at which one stops waiting.
func (l *Lane) AwaitOtherThread() bool {
	ready := 0
	for _, t := range l.running.group.Threads {
		if t.Wait == nil {
			ready++
		}
	}
	return ready > 1 || l.job.jump()
}

// MindsTime reports whether the program could tell that time has passed.
func (l *Lane) MindsTime() bool {
	var mark byte
	l.running.mm.get(image.ReadClockAddr, &mark)
	return mark != 0 || l.job.threadCount() > 1 || l.MayBeInterrupted()
}

// Work is told, at the end of a step, the least time that one core could have taken for it. It returns by how much that has moved the clock.
func (l *Lane) Work(nanoseconds uint64) uint64 {
	cores := len(l.running.group.Threads) // at home, each thread may have one
	for _, other := range l.processes {
		if other != l.running && other.isReady() {
			cores += len(other.group.Threads)
		}
	}
	return image.PassWork(l.running.mm.memory, nanoseconds/uint64(cores))
}

// Interrupt follows that. A running thread's turn ends if another's wait has run out, or if it has had its turn for too long. It may also get a signal.
func (j *Job) Interrupt(tooLong bool) error {
	lanes := j.lanes
	for _, l := range lanes {
		if !l.CanRun() || l.running.hasEnded || j.threadCount() == 1 && !l.MayBeInterrupted() {
			continue
		} else if err := l.interrupt(l.enter().memory.Registers(), tooLong); err != nil {
			return err
		}
		j.dropEmptyLanes()
	}
	if len(lanes) == 1 {
		return nil
	}
	return j.tidy()
}

func (l *Lane) interrupt(r *jail.Registers, tooLong bool) error {
	p, code := l.running, l.running.mm.code()
	// A switch of threads loses these, so it must wait for another step.
	if !code.Holds(r.Rip) || image.IsSwitching(r.Rip) || code.MayReadFlags(r.Rip) || code.MayReadX87Codes(r.Rip) {
		return nil
	}
	if err := p.group.findRunning(); err != nil {
		return err
	} else if !code.IsCall(r.Rip) { // or the signal would not interrupt a call that the thread is about to make again
		if err := cmp.Or(p.deliverSignals(r), l.job.checkMemory(0)); err != nil {
			return answerForHome(err)
		}
	}
	if !tooLong && l.firstTimeout() > l.clock.now() && !p.hasEnded {
		return nil
	}
	l.endTurn()
	l.job.noteChange()
	return l.schedule(r)
}
