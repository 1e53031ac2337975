package jail

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Translate makes the process run on copies of its code that count instructions, from its
// next resumption on. Its image must have room for them. See [image.Translator].
func (p *Process) Translate(tallied bool) *image.Translator {
	if p.copies == nil {
		img := p.program.image
		p.copies = image.NewTranslator(img, p, p.memory[p.program.translationOffset:][:img.Translation.Size], tallied)
	}
	p.translator, p.detourEnd = p.copies, 0
	return p.translator
}

// TranslateFromAlarm is for a process that has stopped for its alarm, at any instruction. Its count then falls, but never stops it.
func (p *Process) TranslateFromAlarm() *image.Translator {
	if p.translator == nil { // or else it is on a detour, and may be about to store its count
		p.Translate(false).Allow(image.NeverReached)
	}
	return p.Translate(false)
}

// StopTranslating makes the process run its own code again. It must not have stopped for its alarm.
func (p *Process) StopTranslating() { p.translator, p.detourEnd = nil, 0 }

// beginDetour is for generated code that may not run in place. It counts nothing, and the process keeps its alarm.
// No detour may last into another step, whose check would not see what the program had done to the count.
func (p *Process) beginDetour() {
	p.Translate(false).Allow(image.NeverReached)
	p.detourEnd = p.age + 1
	p.enterCopy()
}

// endDetour waits for a tick, so that a program which keeps coming back to such code does not spend its time on faults.
func (p *Process) endDetour() {
	if p.detourEnd != 0 && p.age >= p.detourEnd && !p.isInCopy() {
		p.StopTranslating()
	}
}

// CopiedBytes returns the size of the copies of its code, with those of the sealed pages.
func (p *Process) CopiedBytes() uint64 {
	size := uint64(len(p.seals.all)) * image.PageBytes
	if p.copies != nil {
		size += p.copies.Bytes()
	}
	return size
}

// DropCopies frees those, in a process that is at its own code. They are made again when it needs them.
func (p *Process) DropCopies() {
	if p.unseal(anySeal); p.copies != nil {
		p.release(stretch{p.program.translationOffset + image.PageBytes, p.program.fileBytes}) // the first page has its count
		p.copies.Forget()
	}
}

// enterCopy leads a translated process from the program's own code to its copy.
func (p *Process) enterCopy() {
	if p.translator == nil || p.isInCopy() {
		return
	} else if p.Regs.Rip == image.SwitchAddr { // the kernel has cleared them
		p.translator.DefineFlags()
	}
	p.limitSeals()
	p.Regs.Rip = p.translator.Enter(p.Regs.Rip)
}

func (p *Process) isInCopy() bool { return p.program.image.Translation.Holds(p.Regs.Rip, 1) }

// place returns the address of the program's instruction at which the process has faulted.
func (p *Process) place() uint64 {
	if p.translator != nil {
		return p.translator.Origin(p.Regs.Rip)
	}
	return p.Regs.Rip
}

// trapped returns neither a stop nor an error if the process may carry on.
func (p *Process) trapped() (Stop, error) {
	r := &p.Regs
	if p.translator == nil || !p.isInCopy() {
		return Trap, nil
	}
	p.limitSeals()
	switch p.translator.AfterTrap(image.Trapped{Rip: &r.Rip, Rax: &r.Rax, Rcx: &r.Rcx, Rdx: &r.Rdx, Eflags: &r.Eflags}) {
	case image.Spent:
		return Counted, nil
	case image.Asks:
		p.emulate(p.translator.Substitute(r.Rip))
		p.enterCopy()
	case image.Refused:
		return 0, unsure(p.translator.Refusal(r.Rip))
	case image.Crashed:
		return 0, p.doubtCopy(p.crash(unix.SIGSEGV, false))
	}
	return 0, nil
}

// DoubtFlags is for a trap that ends a step. A stub has set all the flags by then, but a program can jump past that.
func (p *Process) DoubtFlags() error {
	if p.translator != nil && p.translator.HasUndefinedFlag() {
		return unsure("a step ended while one of its flags was undefined, at " + p.program.image.Locate(p.Regs.Rip))
	}
	return nil
}

// doubtCopy marks a crash that a checking translation may have brought about.
func (p *Process) doubtCopy(crash error) error {
	if failure, ok := crash.(*Failure); ok && p.translator != nil && !p.translator.VouchesForCrash(p.Regs.Rip) {
		failure.MayBeTheCopys = true
		failure.Reason += ", in an instruction that the check has to rewrite"
	}
	return crash
}

// OwnTime returns the processor time that the process has used, or more. It leaves out its parent's.
func (p *Process) OwnTime() time.Duration { return timeOf(p.pid) + timeOf(p.idlePid) }

// unsure is no [Failure], since the program would have gone on if it had not been checked.
func unsure(deed string) error {
	return fmt.Errorf("the program is not deterministic: %s, so %w", deed, program.ErrUnrepeatable)
}

func timeOf(pid int) time.Duration {
	const scheduledTime = 2 // CPUCLOCK_SCHED
	var t unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|scheduledTime), &t) != nil {
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	}
	return time.Duration(t.Nano())
}
