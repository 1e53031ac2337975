package kernel

import (
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func generatingKernel(t *testing.T) *Process {
	k := newKernel(t)
	k.mm.image.MayGenerate = true
	return k
}

func TestAStateMayNameOnlyWholePagesOfTheHeapAsRunnable(t *testing.T) {
	img := newKernel(t).mm.image
	heap := img.Heap.Addr
	restore := func(into *Process, spans ...image.Span) error {
		k := generatingKernel(t)
		k.mm.Runnable = spans
		return into.job.Restore(k.job.Save())
	}
	for lie, spans := range map[string][]image.Span{
		"its data":     {{Addr: jailtest.DataAddr, Size: page}},
		"its stack":    {img.Stack},
		"beyond it":    {{Addr: heap, Size: img.Heap.Size + page}},
		"all of it":    {{Addr: heap, Size: -heap}},
		"half a page":  {{Addr: heap, Size: page / 2}},
		"nothing":      {{Addr: heap}},
		"out of order": {{Addr: heap + 2*page, Size: page}, {Addr: heap, Size: page}},
	} {
		if err := restore(generatingKernel(t), spans...); err != ErrUnsound {
			t.Errorf("%s: %v", lie, err)
		}
	}
	sound := image.Span{Addr: heap, Size: page}
	if err, ofOlder := restore(generatingKernel(t), sound), restore(newKernel(t), sound); err != nil || ofOlder != ErrUnsound {
		t.Errorf("a sound page: %v, and for a program that cannot generate code: %v", err, ofOlder)
	}
}

// stoppedMemory keeps its registers.
type stoppedMemory struct {
	plainMemory
	regs jail.Registers
}

func (m *stoppedMemory) Registers() *jail.Registers { return &m.regs }

// Some of them may be undefined, and two honest workers would then differ.
func TestARankIsSavedWithoutItsFlagsThoughItsCodeChangedWhileItWaited(t *testing.T) {
	k := generatingKernel(t)
	addr, _ := call(k, "mmap", 0, page, 7, 0x22)
	memory := &stoppedMemory{k.mm.memory.(plainMemory), jail.Registers{Rip: addr, Eflags: image.ArithmeticFlags}}
	k.mm.memory, k.lane.waitingCall = memory, new(uint64(exchangeCall))
	code, _ := memory.Memory(addr, page)
	if copy(code, "\x0f\x92\xc0"); k.lane.MayBeSaved() || memory.regs.Eflags == 0 { // setc
		t.Error("it may be saved before it has read them")
	}
	if copy(code, "\xc3"); !k.lane.MayBeSaved() || memory.regs.Eflags != 0 {
		t.Errorf("its flags are %#x", memory.regs.Eflags)
	}
}
