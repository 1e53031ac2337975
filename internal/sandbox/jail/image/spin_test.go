package image

import (
	"bytes"
	"os"
	"runtime"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestOnlyALoopThatCannotEndByItselfIsASpin(t *testing.T) {
	for body, want := range map[string]bool{
		"\x8b\x07\x85\xc0":                                         true,  // mov (%rdi), %eax; test %eax, %eax
		"\x48\x8b\x45\xf8\x0f\xb6\x00\x3c\x01":                     true,  // mov -8(%rbp), %rax; movzbl (%rax), %eax; cmp $1, %al
		"\xf0\x48\x83\x0c\x24\x00\x39\x1c\x8a":                     true,  // lock orq $0, (%rsp); cmp %ebx, (%rdx,%rcx,4)
		"\x31\xc0\xf0\x0f\xb1\x17":                                 true,  // xor %eax, %eax; lock cmpxchg %edx, (%rdi)
		"\x48\x83\xc2\x01\x8b\x07\x85\xc0":                         true,  // add $1, %rdx; mov (%rdi), %eax; test %eax, %eax
		"\x8b\x07\x48\x83\xea\x01":                                 false, // mov (%rdi), %eax; sub $1, %rdx
		"\xff\xc2\x89\xd1\x8b\x07\x39\xc8":                         false, // inc %edx; mov %edx, %ecx; mov (%rdi), %eax; cmp %ecx, %eax
		"\x48\x83\x45\xf8\x01\x83\x3f\x00":                         true,  // addq $1, -8(%rbp); cmpl $0, (%rdi)
		"\xff\x05\x10\x00\x00\x00\x83\x3d\x09\x00\x00\x00\x07":     false, // incl count(%rip); cmpl $7, count(%rip)
		"\xff\xc3\x8b\x03\xf6\xc4\x20":                             false, // inc %ebx; mov (%rbx), %eax; test $0x20, %ah
		"\x8b\x07\x85\xc0\x0f\x85\x00\xff\xff\xff\x8b\x07\x85\xc0": true,  // the same twice, with a jne out in between
		"\x48\x8b\x00\x48\x85\xc0":                                 false, // mov (%rax), %rax; test %rax, %rax: it follows a list
		"\x48\x83\xc7\x01\x80\x3f\x00":                             false, // add $1, %rdi; cmpb $0, (%rdi)
		"\x49\xff\xc1\x42\x80\x3c\x0f\x00":                         false, // inc %r9; cmpb $0, (%rdi,%r9)
		"\x83\x45\xfc\x01\x83\x7d\xfc\x09":                         false, // addl $1, -4(%rbp); cmpl $9, -4(%rbp)
		"\x8b\x07\x83\xc0\x01\x89\x07":                             false, // mov (%rdi), %eax; add $1, %eax; mov %eax, (%rdi)
		"\x85\xc0":                                                 false, // it reads no memory
		"\x8b\x07":                                                 false, // it uses flags from before the loop
		"\x74\x10\x8b\x07\x85\xc0":                                 false, // so does this
		"\xb8\x00\x00\x00\x00\x13\x07\x83\xf8\x01":                 false, // and adc
	} {
		code := append([]byte(body), 0x75, byte(-len(body)-2)) // jne
		if isSpin(decodeAt(code, len(body)), code, len(body)) != want {
			t.Errorf("%x: want %v", body, want)
		}
	}
}

func TestAPauseEndsATurnOnlyIfTheFlagsAreDead(t *testing.T) {
	const pause = "\xf3\x90"
	for after, want := range map[string]bool{
		"\xc3":                 true,  // ret
		"\x8b\x07\x85\xc0":     true,  // mov; test
		"\xeb\x01\xc3\x39\x07": true,  // jmp over; ret; over: cmp
		"\x8b\x07\x75\x02":     false, // mov; jne
		"\x0f\x94\xc0\xc3":     false, // sete
		"\xeb\xfe":             false, // it cannot be known
	} {
		if got := loadCode(t, pause+after).Constant(jailtest.CodeAddr); (string(got[:2]) != pause) != want {
			t.Errorf("%x became %x", pause+after, got)
		}
	}
}

func TestTheSwitchIsMadeFromItsSource(t *testing.T) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		t.Skip("it needs a compiler for Linux on x86-64")
	}
	code, err := os.ReadFile(jailtest.Compile(t, "switch/switch.S", "-nostdlib", "-static", "-Wl,--oformat=binary,-e0,--build-id=none"))
	if err != nil || !bytes.Equal(code, switchCode) {
		t.Error("run go generate", err)
	}
}
