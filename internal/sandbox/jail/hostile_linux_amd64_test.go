package jail

import (
	"errors"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// FuzzCode runs any instructions at all. Whatever they do must be the program's failure,
// and never the machine's: a referee would then stop judging.
func FuzzCode(f *testing.F) {
	const to32Bits = "\x6a\x23\x68\x09\x10\x40\x00\x48\xcb" // push $0x23; push $next; lretq
	for _, code := range []string{
		"\x0f\x34",            // sysenter
		to32Bits + "\xcd\x80", // int $0x80
		to32Bits + "\x0f\x34",
		to32Bits + syscallInstruction,
		to32Bits + spin,
		"\x68\x02\x43\x04\x00\x9d" + syscallInstruction, // with the flags TF, NT and AC
		"\x68\x02\x02\x04\x00\x9d\x8b\x44\x24\x01",      // a misaligned load with AC
		"\x8c\xd0\x8e\xd0" + trap,                       // just after a move to %ss
		"\x48\x83\xcc\xff\x48\xd1\xec\x50",              // a push at an impossible address
		"\x48\x83\xc8\xff\xf3\x48\x0f\xae\xd0" + trap,   // wrfsbase of a kernel's address
		"\x48\xc7\xc0\x00\x00\x60\xff\xff\xd0",          // a call of the old gettimeofday
		"\x48\xc7\xc0\x00\x08\x60\xff\xff\xd0",          // and of getcpu
		"\xb8\x4f\x01\x00\x00" + syscallInstruction,     // uretprobe, which seccomp lets through
		"\xb8\x27\x00\x00\x40" + syscallInstruction,     // a call of the x32 kind
		"\xf1", "\xcd\x04", "\x0f\x33", "\xc4\xe2\x7b\x49\xc0", // icebp, an overflow, rdpmc, tilezero
	} {
		f.Add([]byte(code))
	}
	f.Fuzz(func(t *testing.T, code []byte) {
		p := start(t, string(code)+trap)
		p.Regs.Rbx, p.Regs.Rbp, p.Regs.Rsi, p.Regs.Rdi = jailtest.DataAddr, jailtest.DataAddr, jailtest.DataAddr, jailtest.DataAddr
		p.Regs.Rsp -= image.PageBytes
		p.Allow(time.Millisecond)
		var err error
		for stops := 0; stops < 10 && err == nil; stops++ {
			_, err = p.Resume()
		}
		if errors.Is(err, program.ErrUnfit) {
			t.Error(err)
		}
	})
}
