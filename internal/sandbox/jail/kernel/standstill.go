package kernel

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// A job with ranks alternates between two phases:
//
//   - After [Job.Resume], its lanes may run in parallel. Each runs only its running process, and gets only the answers of
//     private.go. At any other call it stops. Its caller may use [Lane.Call], [Lane.CanRun], [Lane.TryAgain], [Lane.TakeCost] and [Process.Protection].
//   - When no lane can go on, the job is at a standstill, which is the same under any schedule (see package mail).
//     [Job.Pause] then leaves nothing but what a state holds, and [Job.Resume] answers the calls, in the order of the lanes.
//
// So files, IDs, signals and the ends of processes change only at standstills, in one goroutine. See journal/lanes.md.

// Call answers the system call at which the running process has stopped, and chooses the thread that goes on, which may be another's.
// It returns an [*Exit] if the program has ended, a [*jail.Failure] if it has asked for what it
// can never have, and any error of the files that is more than a refusal.
//
// A job that has a [Host] may have to leave the call to a standstill. See [Lane.CanRun].
func (l *Lane) Call(r *jail.Registers) error {
	hasBuffer, grants := l.hasBuffer(), image.Grants{}
	if hasBuffer {
		grants = image.TakeGrants(l.running.mm.memory)
	}
	switch l.passCall(r); {
	case l.private.mm != nil:
		if l.private.answer(r) {
			return nil
		}
	case hasBuffer && r.Orig_rax == image.WriteCall:
		return l.answerWrite(r, grants)
	case r.Orig_rax != launchCall && r.Orig_rax != exchangeCall || l.job.Host == nil:
		return l.answer(r)
	case l.world == nil:
		l.join(l.job.addWorld(1), 0)
	}
	l.waitingCall = new(r.Orig_rax)
	l.running.mm.dropFlags(r) // or else it is not [Lane.MayBeSaved]
	return nil
}

// CanRun reports whether the running process may be resumed.
func (l *Lane) CanRun() bool { return l.waitingCall == nil && !l.isIdle }

// MayGoOn reports whether the running process could come to be resumed before the next standstill.
func (l *Lane) MayGoOn() bool { return l.CanRun() || l.private.exchange != nil }

// TryAgain is for a lane that its [Host] was told to wake.
func (l *Lane) TryAgain() {
	if l.private.exchange != nil && l.private.advance(l.running.mm.memory.Registers()) {
		l.waitingCall = nil
	}
}

// MayBeSaved is false at a call after which the program may read the processor's flags. Some of those could differ between machines.
// Otherwise it drops them, which the call may not have done: another lane can have changed the code since.
func (l *Lane) MayBeSaved() bool {
	return l.waitingCall == nil || l.running.mm.dropFlags(l.running.mm.memory.Registers()) == nil
}

// Pause begins a standstill.
func (j *Job) Pause() (err error) {
	var freedBytes uint64
	for _, l := range j.lanes {
		if x := l.private.exchange; x != nil {
			if x.Advance() {
				err = fmt.Errorf("%w: its ranks were stopped while one could go on", program.ErrUnfit)
			}
			l.chargeCopy(x.store())
		}
		if mm := l.private.mm; mm != nil {
			mm.fs, freedBytes = j.fs, freedBytes+l.private.mostBytes-mm.usedBytes()
		}
		if l.private.hasAnswered {
			j.noteChange()
		}
		l.cost = l.TakeCost()
		l.private = privateCalls{}
	}
	for _, w := range j.worlds {
		for rank, l := range w.lanes {
			if l != nil && w.HasFresh(rank) {
				l.tell(hasMail)
			}
		}
		catchUp(j.lanes[0].clock.mm.memory, w.Settle())
	}
	j.observed.MemoryBytes = max(j.observed.MemoryBytes, j.chargedBytes()+freedBytes)
	return err
}

// Resume ends a standstill, and returns what [Lane.Call] would, with the lane whose call has failed, if one has. The next standstill may follow at once.
func (j *Job) Resume() (*Lane, error) {
	computes := slices.ContainsFunc(j.lanes, (*Lane).CanRun)
	moved, failed, err := j.answerWaiting()
	j.isStarved = j.isStarved && j.fullQueueBytes() > 0
	if moved {
		j.silentRings = 0
	} else if err == nil {
		err = j.unblock()
	}
	if err == nil && !computes && len(j.lanes) > 1 && slices.ContainsFunc(j.lanes, (*Lane).CanRun) {
		err = j.countPolls(1)
	}
	if err != nil {
		return failed, err
	} else if err := j.checkMemory(0); err != nil || len(j.lanes) == 1 {
		return nil, err
	}
	spare := (j.limitBytes - j.chargedBytes()) / uint64(len(j.lanes))
	for _, l := range j.lanes {
		p, c := l.running, &l.private
		c.mm, c.world, c.rank, c.isShut = p.mm, l.world.World, l.rank, p.hasSignal() || p.Copying == bashIsCopying
		if p.mm.fs, c.mostBytes = nil, p.mm.usedBytes(); !p.limits.boundMemory() {
			c.limitBytes = c.mostBytes + spare
		}
	}
	return nil, nil
}

// QuietStandstills says how seldom they are needed. It grows with each that ends no call. One that does takes it
// down to at most quietAfterCall, as suits a rank that prints now and then. Several in a row take it to zero.
func (j *Job) QuietStandstills() uint64 { return j.quiet }

const quietAfterCall = 10

// answerWaiting reports whether any lane has done more than to ask in vain for a message.
func (j *Job) answerWaiting() (moved bool, failed *Lane, err error) {
	if err := j.tidy(); err != nil {
		return false, nil, err
	}
	lowered := min(max(j.quiet, 2)-2, quietAfterCall)
	j.quiet++
	moved = slices.ContainsFunc(j.lanes, (*Lane).CanRun)
	for _, l := range j.lanes {
		sent, err := l.sendHeld()
		if err != nil {
			return false, l, err
		}
		moved = moved || sent
	}
	for _, l := range j.lanes {
		call := l.waitingCall
		if l.lacks, l.isInVain = nil, false; call == nil || l.running.hasEnded {
			continue
		}
		r := l.enter().memory.Registers()
		r.Orig_rax, l.waitingCall = *call, nil
		if *call != exchangeCall && *call != image.CheckCall && nameOf(*call) != "sched_yield" { // the jail makes those two by itself
			l.tell(hasCalled)
		}
		switch err := l.answer(r); err {
		case errStays:
			l.waitingCall = call
		case nil:
			j.quiet = lowered
		default:
			return false, l, err
		}
		moved = moved || !l.isInVain
		j.dropEmptyLanes()
	}
	return moved, nil, j.tidy()
}

// enter comes before a lane does anything that another could see. It gets the latest of all clocks, so no time runs backwards.
func (l *Lane) enter() *addressSpace {
	for _, other := range l.job.lanes {
		if other != l {
			catchUp(l.clock.mm.memory, other.clock.now())
		}
	}
	l.job.fs.clock = l.clock
	return l.clock.mm
}

// tidy shows each lane the time, and what the others have done to its processes.
func (j *Job) tidy() error {
	now := image.PassTime(j.lanes[0].enter().memory, 0)
	for _, l := range j.lanes {
		catchUp(l.clock.mm.memory, now)
		j.fs.clock = l.clock
		if err := l.endTimeouts(); err != nil {
			return err
		}
	}
	j.dropEmptyLanes()
	for _, l := range j.lanes {
		if l.running.hasEnded || l.isIdle && l.nextReady() != nil {
			l.waitingCall, l.private.exchange, l.CallsLeft = nil, nil, callsInTurn
			if err := l.goOn(l.nextReady(), l.running.mm.memory.Registers()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *Job) dropEmptyLanes() {
	for _, l := range j.lanes {
		if len(l.processes) > 0 {
			continue
		}
		j.lanes = slices.DeleteFunc(slices.Clone(j.lanes), func(other *Lane) bool { return other == l })
		catchUp(j.lanes[0].enter().memory, l.clock.now())
		l.endRetired()
		l.world.lanes[l.rank] = nil
		if l.world.Close(l.rank); !slices.ContainsFunc(j.lanes, func(other *Lane) bool { return other.world == l.world }) {
			j.worlds = slices.DeleteFunc(j.worlds, func(w *world) bool { return w == l.world })
		}
	}
}

func (j *Job) firstTimeout() uint64 {
	first := uint64(never)
	for _, l := range j.lanes {
		first = min(first, l.firstTimeout())
	}
	return first
}

// fullQueueBytes returns the room of the queues for which a sender waits.
func (j *Job) fullQueueBytes() (n uint64) {
	for _, w := range j.worlds {
		_, full := w.RoomBytes()
		n += full
	}
	return n
}

func (j *Job) lackOfQueues() error {
	return failure("it needs more than its %d MiB of memory, with over %d MiB for messages that wait; raise --memory-mib", j.limitBytes>>20, j.queueBytes()>>20)
}

// isSleepingRank reports whether a thread of a rank waits for a time.
func (l *Lane) isSleepingRank() bool {
	for t := range l.threads {
		if l.id != 0 && t.Wait != nil && t.Wait.Until != never {
			return true
		}
	}
	return false
}

// waitsOnlyHere reports whether a full queue holds a rank in a call that a real MPI would have left.
func (l *Lane) waitsOnlyHere() bool {
	const offeredSend = mail.Send | mail.Offered
	return l.waitingCall != nil && l.lacks != nil && l.lacks.Flags&offeredSend == offeredSend
}

// relieveSenders comes before time passes, since a sender whose queue is full might not wait at home. It reports whether it has changed anything.
//
// It gives full queues more room. If there is no memory for that, the job is starved, and ranks go on that have only offered their sends.
// Time then passes only for a rank that sleeps, and may yet take the messages. If a rank gets a signal first, as from a watchdog,
// or if the job is stuck and no rank sleeps, it fails for want of that memory.
func (j *Job) relieveSenders(isStuck bool) bool {
	switch fullBytes := j.fullQueueBytes(); {
	case fullBytes == 0:
		return false
	case j.chargedBytes()+fullBytes <= j.limitBytes || isStuck && !slices.ContainsFunc(j.lanes, (*Lane).isSleepingRank):
		for _, w := range j.worlds {
			w.Double()
		}
	case j.isStarved:
		return false
	default:
		j.isStarved = true
	}
	j.noteChange()
	return true
}

// unblock is for a standstill at which nothing has moved. It helps senders, or else lets time pass.
func (j *Job) unblock() error {
	if j.relieveSenders(true) || slices.ContainsFunc(j.lanes, (*Lane).CanRun) {
		return nil
	}
	first := j.lanes[0]
	if j.hasLostFirst() {
		first.Lingered++
	}
	if first.Lingered > maxLingering || j.silentRings >= mostSilentRings || !j.jump() {
		return j.deadlock()
	}
	j.silentRings++
	return nil
}

// stuckRanks says who waits for whom, or nothing if no lane waits in an exchange.
func (j *Job) stuckRanks() string {
	const most = 4
	var waits []string
	for _, l := range j.lanes {
		switch t := l.lacks; {
		case t == nil || l.waitingCall == nil || len(waits) == most:
		case t.Peer == mail.AnyRank:
			waits = append(waits, fmt.Sprintf("rank %d waits for a message from any rank", l.rank))
		case t.Flags&mail.Send != 0:
			waits = append(waits, fmt.Sprintf("rank %d waits to send to rank %d", l.rank, t.Peer))
		case l.world.lanes[t.Peer] == nil:
			waits = append(waits, fmt.Sprintf("rank %d waits for a message from rank %d, which has ended", l.rank, t.Peer))
		default:
			waits = append(waits, fmt.Sprintf("rank %d waits for a message from rank %d", l.rank, t.Peer))
		}
	}
	return strings.Join(waits, "; ")
}
