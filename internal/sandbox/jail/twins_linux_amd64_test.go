package jail

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

const (
	rdtsc, nop = "\x0f\x31", "\x90"
	// This jumps into the operand of a mov, so pinning does not see the four bytes that follow.
	intoOperand = "\xeb\x01\xb8"
)

// paddedTo fills code with nops up to a length.
func paddedTo(length int, code string) string { return code + strings.Repeat(nop, length-len(code)) }

// inEachTwin starts the code twice, and checks one process while its fast twin is to run, and one while its slow twin is.
func inEachTwin(t *testing.T, code string, check func(*testing.T, *Process)) {
	t.Run("fast", func(t *testing.T) { check(t, start(t, code)) })
	t.Run("slow", func(t *testing.T) {
		p := start(t, code)
		if err := p.changeTwins(); err != nil {
			t.Fatal(err)
		}
		check(t, p)
	})
}

func TestNoHiddenInstructionReadsTheRealCounter(t *testing.T) {
	// Each is tried in the middle of a page, and with each of its bytes as the first of the next page.
	for _, hidden := range []string{rdtsc + nop + nop, "\x0f\x01\xf9" + nop} {
		for before := range 5 {
			p := start(t, paddedTo(image.PageBytes-len(intoOperand)-before, "")+intoOperand+hidden+trap)
			if expect(t, p, Trap); p.Regs.Rax != image.StampTick || p.Regs.Rdx != 0 {
				t.Errorf("%x, %d bytes before a page, read %#x:%#x", hidden, before, p.Regs.Rdx, p.Regs.Rax)
			}
		}
	}
	const rdpru, tpause = "\x0f\x01\xfd" + nop, "\x66\x0f\xae\xf1"
	const rdtscpOfAPX, tpauseOfAPX = "\xd5\x80\x01\xf9", "\x66\xd5\x80\xae\xf1"
	for _, hidden := range []string{rdtscpOfAPX, tpauseOfAPX} { // few processors have these, so only the page is checked
		for span := range fastSpans(image.Segment{Span: image.Span{Size: image.PageBytes}, Data: []byte(hidden + nop)}) {
			t.Errorf("the fast twin may run %x in %v", hidden, span)
		}
	}
	for _, hidden := range []string{rdpru, tpause} {
		p := start(t, intoOperand+hidden+trap)
		if stop, _ := p.Resume(); stop != 0 || !p.slow {
			t.Errorf("%x ran", hidden)
		}
	}
}

func TestCodeThatTheProgramWritesCannotReadTheRealCounter(t *testing.T) {
	img := load(t, "\xff\xe4") // jmp *%rsp
	img.Writable[len(img.Writable)-1].Executable = true
	p := startImage(t, img)
	p.Regs.Rsp -= image.PageBytes
	stack, _ := p.Memory(p.Regs.Rsp, image.PageBytes)
	copy(stack, rdtsc+trap)
	if expect(t, p, Trap); p.Regs.Rax != image.StampTick {
		t.Errorf("it read %#x", p.Regs.Rax)
	}
}

func TestCopiesOfTheCodeRunOnlyInTheSlowTwin(t *testing.T) {
	p := startImage(t, load(t, spin, func(img *image.Image) error { return img.AddMeters(nil) }))
	p.Translate(false).Allow(1000) // the program can write to them
	if expect(t, p, Counted); !p.slow {
		t.Error("they ran in the fast one")
	}
}

func TestTheRegistersMoveToTheSlowTwinAndBack(t *testing.T) {
	p := start(t, paddedTo(image.PageBytes, intoOperand+rdtsc+nop+nop+trap)+spin)
	floats := FloatRegisters{X87Control: 0x27f, X87Status: 7 << 11, MXCSR: 0x9fc0, X87InUse: 1 << 7}
	floats.X87[0][3], floats.Lower[0], floats.Upper[255] = 5, 3, 4
	p.Regs.Rbx, p.Regs.Fs_base, p.Regs.Eflags = 7, jailtest.DataAddr, initialFlags|1
	if err := p.SetFloats(floats); err != nil {
		t.Fatal(err)
	}
	check := func(slow bool) {
		t.Helper()
		if got, err := p.Floats(); p.slow != slow || got != floats || p.Regs.Rbx != 7 || p.Regs.Fs_base != jailtest.DataAddr || p.Regs.Eflags&1 == 0 {
			t.Fatalf("slow is %v, with %v, %+v and %v", p.slow, err, p.Regs, got)
		}
	}
	expect(t, p, Trap)
	check(true)

	floats.Upper[255]++ // or the fast twin's old registers would pass
	if err := p.SetFloats(floats); err != nil {
		t.Fatal(err)
	}
	p.Regs.Rip = jailtest.CodeAddr + image.PageBytes
	p.Allow(time.Millisecond)
	expectFailure(t, p, "took more than")
	check(false)
}
