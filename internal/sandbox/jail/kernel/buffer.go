package kernel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file lets a process buffer its writes (see package image) for as long as nothing could tell. Only a system call can
// end that time, so each call takes all grants away, and only a write that could itself have been buffered gives them back.

// The stub moves the clock as the call would.
var _ = [1]struct{}{}[image.WriteTime-callTime-changeTime]

// hasBuffer is false among ranks, which may not touch a file between standstills. Their processes get no grants.
func (l *Lane) hasBuffer() bool { return l.running.mm.image.BuffersWrites() && !l.job.HasRanks() }

// answerWrite is [Lane.answer] for a write in a lane that hasBuffer.
func (l *Lane) answerWrite(r *jail.Registers, grants image.Grants) error {
	p, a := l.running, argumentsIn(r)
	if err := l.answer(r); err != nil || l.running != p || !l.CanRun() {
		return err
	}
	// A handler of a signal, or another thread, must get its turn after as many calls as ever.
	if f, err := p.fds.file(a[0]); err == nil && p.mayBuffer(f) && l.readyThreads() == 1 && l.firstTimeout() == never && !p.hasSignal() {
		grants.GiveWith(p.mm.memory, uint32(a[0]), p.mm.readableAround(a[1]))
	}
	return nil
}

// mayBuffer is true if a write to a file can only succeed or fail the job, and shows in no memory.
func (p *Process) mayBuffer(f *openFile) bool {
	isMapped := func(other *Process) bool {
		return slices.ContainsFunc(other.mm.Shared, func(m mapping) bool { return string(m.Name) == string(f.Name) })
	}
	return f.Kind == regular && f.allows(true) && f.Flags&onlyPath == 0 && f.Offset < maxOffset/2 && !p.job.hasProcess(isMapped) &&
		cmp.Or(p.limits.within(fileSizeLimit, never-1), p.limits.within(timeLimit, never-1)) == nil
}

// readableAround returns all the memory around an address that the program can read without a fault.
func (mm *addressSpace) readableAround(addr uint64) image.Span {
	forbidden := mm.forbiddenPages()
	if i := image.Find(mm.image.Code, addr); i >= 0 {
		return image.Span{Addr: mm.image.Code[i].DataAddr, Size: uint64(len(mm.image.Code[i].Data))}
	} else if i := image.Find(mm.image.Writable, addr); i >= 0 && image.ProgramsMemory.Holds(addr, 1) && len(forbidden) < maxForbidden {
		from, to := mm.image.Writable[i].Addr, mm.image.Writable[i].End()
		for _, s := range forbidden {
			if s.Addr <= addr {
				from = max(from, s.End())
			} else {
				to = min(to, s.Addr)
			}
		}
		return image.Span{Addr: from, Size: to - min(from, to)}
	}
	return image.Span{}
}

// Flush makes the writes that the running process has buffered. It must come at each stop that every machine has, and at no other.
func (l *Lane) Flush() error {
	if !l.hasBuffer() {
		return nil
	}
	var joined image.Write
	for w := range image.TakeWrites(l.running.mm.memory) {
		if w.Descriptor != joined.Descriptor {
			if err := l.running.writeBuffered(joined); err != nil {
				return err
			}
			joined.Data = joined.Data[:0]
		}
		joined.Descriptor, joined.Time, joined.Data = w.Descriptor, w.Time, append(joined.Data, w.Data...)
		l.timeOfCalls, l.CallsLeft, l.Checks = l.timeOfCalls+callTime, cmp.Or(max(l.CallsLeft, 1)-1, callsInTurn), 0
	}
	return l.running.writeBuffered(joined)
}

// writeBuffered sets the clock back meanwhile, so that the file gets the time of the write.
func (p *Process) writeBuffered(w image.Write) error {
	if len(w.Data) == 0 {
		return nil
	}
	f, err := p.fds.file(uint64(w.Descriptor))
	if err != nil || !p.mayBuffer(f) {
		return failure("it has written over memory of the jail's: look for a stray pointer")
	}
	clock := p.lane.clock
	now := clock.now()
	clock.pass(w.Time - changeTime - now)
	err = answerForHome(p.writeAt(f, w.Data, &f.Offset))
	clock.pass(now - clock.now())
	p.job.noteChange()
	_, isRefused := errors.AsType[folder.Error](err)
	if _, isNumber := err.(errno); isNumber || isRefused {
		return failure("a write to %.100q has failed: %v", f.Name, err)
	} else if err == nil {
		f.Offset = min(f.Offset+uint64(len(w.Data)), maxOffset)
	}
	return err
}
