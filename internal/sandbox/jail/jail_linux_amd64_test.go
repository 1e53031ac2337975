package jail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

const (
	syscallInstruction = "\x0f\x05"
	trap               = "\xcc"
	spin               = "\xeb\xfe"
)

func load(t testing.TB, code string, edits ...func(*image.Image) error) *image.Image {
	t.Helper()
	img, err := image.Load(image.Files{Executable: jailtest.Executable(code)}, 8<<20, edits...)
	if err != nil {
		t.Fatal(err)
	}
	return img
}

func prepare(t testing.TB, img *image.Image) *Program {
	t.Helper()
	jailtest.Require(t, Probe())
	prog, err := New(img)
	if err != nil {
		t.Fatal(err)
	}
	return prog
}

// start runs machine code. Subtests have goroutines of their own, and so must start their own.
func start(t testing.TB, code string) *Process { return startImage(t, load(t, code)) }

func startImage(t testing.TB, img *image.Image) *Process {
	t.Helper()
	p, err := prepare(t, img).Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func expect(t testing.TB, p *Process, want Stop) {
	t.Helper()
	if stop, err := p.Resume(); stop != want {
		t.Fatalf("it stopped with %d, %v, and not %d", stop, err, want)
	}
}

func expectFailure(t *testing.T, p *Process, want string) {
	t.Helper()
	_, err := p.Resume()
	if failure, ok := errors.AsType[*Failure](err); !ok || !strings.Contains(failure.Reason, want) {
		t.Fatalf("got %v, want a failure with %q", err, want)
	}
}

// aim sets the registers for mkdir, which leaves a trace if it runs.
func aim(t *testing.T, p *Process) {
	path := filepath.Join(t.TempDir(), "escaped")
	memory, _ := p.Memory(jailtest.DataAddr, image.PageBytes)
	copy(memory, path)
	p.Regs.Rax, p.Regs.Rdi, p.Regs.Rsi = unix.SYS_MKDIR, jailtest.DataAddr, 0o700
	t.Cleanup(func() {
		if _, err := os.Stat(path); err == nil {
			t.Error("the call ran")
		}
	})
}

func TestNoSystemCallRuns(t *testing.T) {
	p := start(t, syscallInstruction+trap)
	aim(t, p)
	expect(t, p, SystemCall)
	if p.Regs.Orig_rax != unix.SYS_MKDIR {
		t.Errorf("the call is number %d", p.Regs.Orig_rax)
	}
	const restart = ^uint64(512) + 1 // -ERESTARTSYS, which the kernel must not act on
	p.Regs.Rax = restart
	expect(t, p, Trap)
	if p.Regs.Rax != restart {
		t.Errorf("the answer arrived as %#x", p.Regs.Rax)
	}
}

func TestNoCallRunsThroughThe32BitGate(t *testing.T) {
	p := start(t, "\xeb\x01\xb8\xcd\x80"+trap+trap) // hidden in an operand, or it would not even be tried
	aim(t, p)
	const mkdir32 = 39
	p.Regs.Rax, p.Regs.Rbx, p.Regs.Rcx = mkdir32, jailtest.DataAddr, 0o700
	if stop, _ := p.Resume(); stop == Trap {
		t.Error("it went past the call")
	}
}

func TestSeccompKillsACallThatPtraceLetsThrough(t *testing.T) {
	inEachTwin(t, syscallInstruction+trap, expectSeccompToKill)
}

func expectSeccompToKill(t *testing.T, p *Process) {
	aim(t, p)
	if err := errors.Join(p.storeRegisters(), unix.PtraceCont(p.pid, 0)); err != nil {
		t.Fatal(err)
	}
	if _, err := p.wait(); err == nil || !strings.Contains(err.Error(), "forbids") {
		t.Errorf("got %v", err)
	}
}

func TestTheOldClockPageGivesNoTime(t *testing.T) {
	p := start(t, "\xff\xd0"+trap) // call *%rax
	p.Regs.Rax = 0xffff_ffff_ff60_0400
	expectFailure(t, p, "forbids")
}

func TestAProcessHasOnlyItsImage(t *testing.T) { inEachTwin(t, trap, expectOnlyItsImage) }

func expectOnlyItsImage(t *testing.T, p *Process) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.pid))
	if errors.Is(err, os.ErrPermission) {
		t.Skip("only root can look into a jailed process")
	}
	for line := range strings.Lines(string(maps)) {
		if !strings.Contains(line, "twinstep-jail") && !strings.Contains(line, "[vsyscall]") {
			t.Errorf("it has mapped %s", line)
		}
	}
	if files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.pid)); len(maps) == 0 || err != nil || len(files) > 0 {
		t.Errorf("it has the descriptors %v, %v", files, err)
	}
}

func TestCrashesAreTheProgramsAndSayWhy(t *testing.T) {
	for reason, code := range map[string]string{
		"fault on a null pointer":         "\x48\x8b\x00",                     // mov (%rax), %rax
		"segmentation fault, at 0x401000": "\x88\x05\x00\x00\x00\x00",         // a write to its own code
		"illegal instruction":             "\x0f\x0b",                         // ud2
		"arithmetic exception":            "\xf7\xf1",                         // div %ecx
		"overflow of its stack":           "\xe8\xfb\xff\xff\xff",             // a call to itself
		"segmentation fault, at 0x401001": "\x90\xf4",                         // hlt
		"just-in-time":                    "\xb0\x03\x48\xc1\xe0\x2c\xff\xe0", // a jump to its heap
		"-march=x86-64-v3":                "\x62\xf1\xfd\x48\x58\xc1",         // vaddpd on zmm
		"a trap":                          "\x68\x02\x03\x00\x00\x9d\x90",     // it sets the trap flag
	} {
		t.Run(reason, func(t *testing.T) { expectFailure(t, start(t, code+spin), reason) })
	}
}

func TestMemoryEndsAtItsLimit(t *testing.T) {
	p := start(t, "\xf3\xaa"+trap) // rep stosb
	heap := p.program.image.Heap
	p.Regs.Rax, p.Regs.Rdi, p.Regs.Rcx = 1, heap.Addr, 1<<40
	if expectFailure(t, p, "segmentation fault"); p.Regs.Rdi > heap.End() || p.Regs.Rdi < heap.End()-4096 { // some processors count in blocks
		t.Errorf("it wrote up to %#x", p.Regs.Rdi)
	}
}

func TestAnEndlessLoopRunsOutOfTime(t *testing.T) {
	p := start(t, spin)
	p.Allow(time.Millisecond)
	expectFailure(t, p, "may never end")
}

func TestEndlessSystemCallsRunOutOfTime(t *testing.T) {
	p := start(t, syscallInstruction+"\xeb\xfc")
	p.Allow(10 * time.Millisecond)
	var err error
	for err == nil {
		_, err = p.Resume()
	}
	if _, ok := errors.AsType[*Failure](err); !ok {
		t.Error(err)
	}
}

func TestAKilledProcessIsTheMachinesTrouble(t *testing.T) {
	p := start(t, spin)
	time.AfterFunc(10*time.Millisecond, func() { unix.Kill(p.pid, unix.SIGKILL) })
	if _, err := p.Resume(); !errors.Is(err, program.ErrUnfit) {
		t.Error(err)
	}
}

func TestSignalsFromOthersChangeNothing(t *testing.T) {
	p := start(t, trap)
	for _, signal := range []unix.Signal{unix.SIGSEGV, unix.SIGTRAP, unix.SIGSTOP, unix.SIGTERM} {
		unix.Kill(p.pid, signal)
	}
	expect(t, p, Trap)
	if p.Regs.Rip != p.program.image.Entry+1 {
		t.Errorf("it stopped at %#x", p.Regs.Rip)
	}
}

func TestTheProcessorIsAlwaysTheSame(t *testing.T) {
	p := start(t, "\x0f\xa2"+trap+"\x0f\x31"+trap+"\x31\xc9\x0f\x01\xd0"+trap)
	p.Regs.Rax = 1
	for _, want := range []uint64{0x306c0, image.StampTick, 7} { // from cpuid, rdtsc and xgetbv
		if expect(t, p, Trap); p.Regs.Rax != want {
			t.Errorf("got %#x, want %#x", p.Regs.Rax, want)
		}
	}
}

func TestTheProcessorGivesItsCacheWhereOpenBLASLooks(t *testing.T) {
	const leaf = 0x8000_0006
	if last, kibibytes := cpuid(0x8000_0000, 0, false)[0], cpuid(leaf, 0, false)[2]>>16; last < leaf || kibibytes != 1024 {
		t.Errorf("the last leaf is %#x, and the cache has %d KiB", last, kibibytes)
	}
}

func TestClocksAreReadWithoutAStop(t *testing.T) {
	for number, call := range image.ClockCalls {
		for i, clock := range []uint64{0, 1, 0} {
			before := uint64([]time.Duration{3250 * time.Millisecond, 3250 * time.Millisecond, time.Millisecond}[i])
			p := start(t, "\xb8"+string([]byte{byte(number), 0, 0, 0})+syscallInstruction+trap)
			image.PassTime(p, before)
			memory, _ := p.Memory(jailtest.DataAddr, 200)
			copy(memory, strings.Repeat("x", 200))
			p.Regs.Rdi, p.Regs.Rdx = clock, 7
			*[]*uint64{&p.Regs.Rdi, &p.Regs.Rsi}[call.Argument] = jailtest.DataAddr + 1
			expect(t, p, Trap)
			after := image.PassTime(p, 0)
			image.PassTime(p, before-after)
			if kernels := image.UsualClock.ReadFor(p, call); after != kernels || after <= before || before > uint64(time.Second) && after-before > 250 {
				t.Errorf("call %d moved the clock from %d to %d, and the kernel would to %d", number, before, after, kernels)
			}
			whole, fraction := image.UsualClock.Answer(call, clock, after)
			want, _ := binary.Append(nil, binary.LittleEndian, [32]uint64{whole, fraction})
			if !strings.HasPrefix(string(memory), "x"+string(want[:call.Bytes])+"x") || p.Regs.Rdx != 7 || p.Regs.Rax != map[bool]uint64{true: whole}[call.Fraction == 0] {
				t.Errorf("call %d gave %d and %q", number, p.Regs.Rax, memory)
			}
		}
	}
}

func TestCountedCallsStopOnlyAtZeroAndDoWhatTheyDid(t *testing.T) {
	const caller = "\xe8\x02\x00\x00\x00\xeb\xf9" // again: call function; jmp again
	const count, ret = "\xff\xc3", "\xc3"         // inc %ebx
	for start, function := range map[string]string{
		"plain instructions": "\x55\x48\x89\xe5" + count + "\x5d" + ret,
		"an approximate one": "\x0f\x53\xc1" + count + ret,
		"a short jump":       "\xeb\x03\xf4\xf4\xf4" + count + ret,
		"a condition":        "\x31\xc0\x74\x01\xf4" + count + ret,
		// An exception finds its way by the return address, so that must be the original one.
		"a call that looks back":  "\xe8\x00\x00\x00\x00\x58\x3d\x0c\x10\x40\x00\x75\x02" + count + ret, // pop %rax; cmp $original, %eax; jne
		"a call":                  "\xe8\x01\x00\x00\x00" + ret + count + ret,
		"an operand after itself": "\x02\x1d\x01\x00\x00\x00" + ret + "\x01", // add 1(%rip), %bl
	} {
		var afterTrap uint64
		img := load(t, caller+function, func(img *image.Image) (err error) {
			afterTrap, err = img.CountCalls(image.Span{Addr: img.Entry + uint64(len(caller)), Size: uint64(len(function))})
			return err
		})
		p := startImage(t, img)
		counter, _ := p.Memory(image.CounterAddr, 1)
		for _, want := range []uint64{9, 19} {
			counter[0] = 10
			if expect(t, p, Trap); p.Regs.Rip != afterTrap || p.Regs.Rbx != want {
				t.Errorf("with %s, it stopped at %#x after %d calls", start, p.Regs.Rip, p.Regs.Rbx)
			}
		}
	}
}

func TestFloatRegistersCanBeSetAndRead(t *testing.T) {
	p := start(t, "\xc5\xfd\xd4\xc8"+trap) // vpaddq %ymm0, %ymm0, %ymm1
	f := FloatRegisters{X87Control: 0x27f, X87Status: 7<<11 | 1, MXCSR: 0x9fc0, X87InUse: 1 << 7}
	f.X87[0][3] = 5
	f.Lower[0], f.Upper[0] = 3, 4
	if err := p.SetFloats(f); err != nil {
		t.Fatal(err)
	}
	expect(t, p, Trap)
	f.Lower[16], f.Upper[16] = 6, 8
	if got, err := p.Floats(); got != f {
		t.Errorf("got %v, %v", got, err)
	}
}

// Linux 4.8 to 5.8 leave such parts as they were in the caller's buffer.
func TestRegistersThatAreNotInUseHaveTheirInitialValues(t *testing.T) {
	area := []byte(strings.Repeat("x", largestArea))
	area[partsOffset] = 0
	binary.LittleEndian.PutUint32(area[mxcsrOffset:], InitialFloats.MXCSR)
	if got := FloatsIn(area); got != InitialFloats {
		t.Errorf("got %v", got)
	}
}

func TestTouchedFindsWhatWasWrittenAndNotCleared(t *testing.T) {
	p := start(t, "\x50\x48\x89\x07"+trap) // push %rax; mov %rax, (%rdi)
	img := p.program.image
	p.Regs.Rax, p.Regs.Rdi = 7, img.Heap.End()-8
	expect(t, p, Trap)
	sevens := func() (found []uint64) {
		for addr, run := range p.Touched(image.Span{Size: img.Stack.End()}) {
			for i := 0; i < len(run); i += 8 {
				if binary.LittleEndian.Uint64(run[i:]) == 7 {
					found = append(found, addr+uint64(i))
				}
			}
		}
		return found
	}
	if got := sevens(); len(got) != 2 || got[0] != img.Heap.End()-8 || got[1] != img.Stack.End()-8 {
		t.Errorf("found %#x", got)
	}
	if p.Clear(img.Heap); len(sevens()) != 1 {
		t.Errorf("found %#x after clearing the heap", sevens())
	}
}

func BenchmarkStart(b *testing.B) {
	prog := prepare(b, load(b, trap))
	for b.Loop() {
		p, err := prog.Start()
		if err != nil {
			b.Fatal(err)
		}
		p.Close()
	}
}

func BenchmarkStop(b *testing.B) {
	p := start(b, syscallInstruction+"\xeb\xfc")
	for b.Loop() {
		expect(b, p, SystemCall)
	}
}

// Where Linux groups processes by session, a nice value counts only within one.
func TestAProcessSharesOurSessionButNotOurSignals(t *testing.T) {
	p := start(t, trap)
	ours, _ := unix.Getsid(0)
	session, _ := unix.Getsid(p.pid)
	if group, err := unix.Getpgid(p.pid); session != ours || group != p.pid {
		t.Errorf("it has the session %d beside our %d, and the group %d: %v", session, ours, group, err)
	}
}
