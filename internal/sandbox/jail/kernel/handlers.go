package kernel

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file runs handlers. A frame is memory, and so is part of the state. It holds only what a state has of the registers.

// A signalStack is Linux's stack_t.
type signalStack struct{ Addr, Flags, Size uint64 }

// A signalFrame is Linux's struct rt_sigframe.
type signalFrame struct {
	Restorer, Flags, _ uint64
	Stack              signalStack
	Registers          [framedRegisters]uint64
	Selectors          [4]uint16
	_                  [4]uint64
	FloatsAddr         uint64
	_                  [8]uint64
	Mask               uint64
	Info               signalInfo
}

const framedRegisters = 18

func framed(r *jail.Registers) [framedRegisters]*uint64 {
	return [...]*uint64{&r.R8, &r.R9, &r.R10, &r.R11, &r.R12, &r.R13, &r.R14, &r.R15, &r.Rdi, &r.Rsi, &r.Rbp, &r.Rbx, &r.Rdx, &r.Rax, &r.Rcx, &r.Rsp, &r.Rip, &r.Eflags}
}

const onStack, noStack = 1, 2

// at returns the stack with the flags that it has for this stack pointer.
func (s signalStack) at(stackPointer uint64) signalStack {
	if s.Flags = 0; s.Size == 0 {
		s.Flags = noStack
	} else if stackPointer-1-s.Addr < s.Size {
		s.Flags = onStack
	}
	return s
}

func (tg *threadGroup) sigaltstack(r *jail.Registers, from, oldTo uint64) error {
	const leastBytes = 2048
	old, next := tg.running.SignalStack.at(r.Rsp), signalStack{}
	switch {
	case from == 0:
	case tg.mm.get(from, &next) != nil:
		return badAddress
	case old.Flags == onStack:
		return notPermitted
	case uint32(next.Flags) == noStack:
		tg.running.SignalStack = signalStack{}
	case uint32(next.Flags) > onStack:
		return unanswered("sigaltstack(%#x)", uint32(next.Flags))
	case next.Size < leastBytes:
		return noMemory
	default:
		tg.running.SignalStack = signalStack{Addr: next.Addr, Size: next.Size}
	}
	return tg.mm.putIfAsked(oldTo, old)
}

// neverRestarted are the calls that a handler ends even if it has SA_RESTART. See signal(7).
var neverRestarted = []string{"pause", "rt_sigsuspend", "rt_sigtimedwait", "poll", "ppoll", "select", "pselect6", "epoll_wait", "epoll_pwait", "nanosleep", "clock_nanosleep"}

// beginWait follows a call that has left its thread waiting. If a signal is there already, it ends the wait.
func (p *Process) beginWait(r *jail.Registers, isRepeated bool) error {
	const restart = 0x1000_0000 // SA_RESTART
	t, call := p.group.running, nameOf(r.Orig_rax)
	w, heeded := t.Wait, ^*cmp.Or(t.mask, &t.BlockedSignals)
	s, ok := p.nextSignal(heeded)
	if w.Signals |= heeded; !isRepeated {
		w.Call = r.Orig_rax
	}
	if !ok {
		return nil
	} else if isRepeated {
		r.Rip += callBytes
	}
	switch r.Rax = interrupted.result(); {
	case t.Begun != nil && t.Begun.Written > 0:
		r.Rax = t.Begun.Written
	case p.Actions[s.Number].Flags&restart != 0 && w.Until == never && !slices.Contains(neverRestarted, call):
		r.Rax, r.Rip = r.Orig_rax, r.Rip-callBytes
	case call == "nanosleep":
		p.putTimeLeft(r.Rsi, w.Until, time.Nanosecond)
	case call == "clock_nanosleep" && uint32(r.Rsi) == 0:
		p.putTimeLeft(r.R10, w.Until, time.Nanosecond)
	case call == "select":
		p.putTimeLeft(r.R8, w.Until, time.Microsecond)
	case call == "pselect6":
		p.putTimeLeft(r.R8, w.Until, time.Nanosecond)
	}
	if t.Begun != nil && t.Begun.IsOpening {
		p.onDescriptor("close", arguments{t.Begun.Descriptor})
	}
	t.Wait, t.Begun = nil, nil
	return p.deliver(r, s, ^heeded)
}

// putTimeLeft tells the program, if it can.
func (p *Process) putTimeLeft(addr, until uint64, unit time.Duration) {
	p.mm.putIfAsked(addr, timespecOf(until-min(until, p.lane.clock.now()), unit))
}

// deliverSignals has the running thread handle all that it does not block.
func (p *Process) deliverSignals(r *jail.Registers) error {
	for t := p.group.running; len(t.Pending)+len(p.Pending) > 0 && !p.hasEnded && !p.hasLent && !t.ended && !p.mm.code().MayReadFlags(r.Rip); {
		s, ok := p.nextSignal(^t.BlockedSignals)
		if !ok {
			break
		} else if err := p.deliver(r, s, t.BlockedSignals); err != nil {
			return err
		}
	}
	return nil
}

// deliverAtCheck does that for a thread that the process has just saved, and whose floats the processor still has. That ends the switch.
func (p *Process) deliverAtCheck(r *jail.Registers) error {
	if err := p.group.findLoaded(); err != nil {
		return err
	}
	c := p.group.contextOf(p.group.running)
	if p.group.running.Wait != nil || p.mm.code().IsCall(c.Rip) { // a call finds the signal by itself
		return nil
	}
	switching := *r
	values := [...]uint64{c.R8, c.R9, c.R10, c.R11, c.R12, c.R13, c.R14, c.R15, c.Rdi, c.Rsi, c.Rbp, c.Rbx, c.Rdx, c.Rax, c.Rcx, c.Rsp, c.Rip}
	for i, value := range values {
		*framed(r)[i] = value
	}
	saved := *r
	err := p.deliverSignals(r)
	if *r == saved { // no handler runs
		*r = switching
	}
	return cmp.Or(err, p.job.checkMemory(0))
}

// deliver makes the registers those of a call of the signal's handler, during which it blocks these and some more.
func (p *Process) deliver(r *jail.Registers, s signal, blocked uint64) error {
	const useStack, noDefer, once = 0x800_0000, 0x4000_0000, 0x8000_0000
	const redZone, floatsAlignment, hasAllParts = 128, 64, 7
	a, t := p.Actions[s.Number], p.group.running
	if a.Handler == byDefault {
		return p.succumb(s)
	}
	floats, err := p.mm.memory.Floats()
	if err := cmp.Or(err, p.mm.dropFlags(r), p.mm.mayJumpTo(a.Handler)); err != nil {
		return err
	}
	frame := signalFrame{Restorer: a.Restorer, Flags: hasAllParts, Stack: t.SignalStack.at(r.Rsp), Selectors: [4]uint16{0x33, 3: 0x2b}, Mask: t.BlockedSignals, Info: p.infoOn(s)}
	*r = r.Canonical()
	for i, register := range framed(r) {
		frame.Registers[i] = *register
	}
	top := r.Rsp - redZone
	if a.Flags&useStack != 0 && frame.Stack.Flags == 0 {
		top = frame.Stack.Addr + frame.Stack.Size
	}
	area := make([]byte, jail.AreaBytes)
	floats.Store(area)
	frame.FloatsAddr = (top - jail.AreaBytes) &^ (floatsAlignment - 1)
	frameBytes := uint64(binary.Size(frame))
	addr := (frame.FloatsAddr-frameBytes)&^15 - 8
	if cmp.Or(p.mm.put(frame.FloatsAddr, area), p.mm.put(addr, frame), p.mayUse(addr, top-addr, true)) != nil {
		return failure("it has no room on its stack for the handler of signal %d", s.Number)
	}
	r.Rip, r.Rsp, r.Eflags = a.Handler, addr, jail.Registers{}.Canonical().Eflags
	r.Rax, r.Rdi, r.Rsi, r.Rdx = 0, uint64(s.Number), addr+frameBytes-uint64(binary.Size(frame.Info)), addr+8
	if t.BlockedSignals = (blocked | a.Mask) &^ unblockable; a.Flags&noDefer == 0 {
		t.BlockedSignals |= 1 << (s.Number - 1)
	}
	if a.Flags&once != 0 {
		a.Handler = byDefault
		p.Actions[s.Number] = a
	}
	return p.mm.memory.SetFloats(jail.InitialFloats)
}

// returnFromHandler is rt_sigreturn. The frame may hold anything, so it sets only what the program could set by other means.
func (p *Process) returnFromHandler(r *jail.Registers) error {
	var frame signalFrame
	area := make([]byte, jail.AreaBytes)
	if p.mm.get(r.Rsp-8, &frame) != nil || p.mm.get(frame.FloatsAddr, area) != nil {
		return failure("it returned from a signal's handler to a frame that is not there: look for a stray pointer")
	}
	for i, register := range framed(r) {
		*register = frame.Registers[i]
	}
	*r, p.group.running.BlockedSignals = r.Canonical(), frame.Mask&^unblockable
	return cmp.Or(p.mm.mayJumpTo(r.Rip), p.mm.dropFlags(r), p.mm.memory.SetFloats(jail.FloatsIn(area).Plain()), errNoReturn)
}

// mayJumpTo refuses all but the program's code. What happens at another address can depend on the host.
func (mm *addressSpace) mayJumpTo(addr uint64) error {
	if i := image.Find(mm.image.Writable, addr); !mm.code().Holds(addr) && (i < 0 || !mm.image.Writable[i].Executable) {
		return failure("it crashed: a signal's handler, or the place to which that returned, is not in its code")
	}
	return nil
}
