package image

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func loadCode(t *testing.T, code string) *Image {
	t.Helper()
	img, err := Load(Files{Executable: jailtest.Executable(code)}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	return img
}

func TestOnlyInstructionsAreRewritten(t *testing.T) {
	const cpuid, nonsense, ret, padding = "\x0f\xa2", "\x06", "\xc3", "\x0f\x1f\x00"
	far := strings.Repeat("\x90", 200)
	for code, rewritten := range map[string]bool{
		"\xb8" + cpuid + "\x01\x01":                 false, // an operand
		nonsense + cpuid + ret:                      false,
		cpuid + nonsense:                            false,
		"\xff\xff\x90" + cpuid + ret:                false,
		cpuid + "\x00\x00":                          false,
		nonsense + far + cpuid + far + nonsense:     true,
		nonsense + padding + cpuid + ret + nonsense: true,
	} {
		if got := loadCode(t, code).Constant(jailtest.CodeAddr); (string(got) != code) != rewritten {
			t.Errorf("%x became %x", code, got)
		}
	}
}

func TestWhatCannotBePinnedFaultsAndHasACure(t *testing.T) {
	for instruction, cure := range map[string]string{
		"\x48\x0f\xc7\xf0":         "seed",      // rdrand
		"\xf3\x0f\xc7\xf8":         "seed",      // rdpid
		"\x0f\x03\xc0":             "C library", // lsl
		"\xcd\x80":                 "C library",
		"\x62\xf1\xfd\x48\x58\xc1": "x86-64-v3", // vaddpd on zmm
		"\xc5\xfc\x46\xc8":         "x86-64-v3", // kxnorw
		"\x0f\x38\xcb\xc1":         "x86-64-v3", // sha256rnds2
		"\x66\x0f\x38\xf6\xc1":     "x86-64-v3", // adcx
		"\xc4\xe2\x7d\xdc\xc1":     "x86-64-v3", // vaesenc on ymm
		"\xc4\xe2\x7d\x50\xc1":     "x86-64-v3", // vpdpbusd
		"\x0f\xc7\x20":             "x86-64-v3", // xsavec
		"\x0f\xae\xf0":             "",          // mfence
		"\x0f\xae\x18":             "",          // stmxcsr
		"\xd9\x38":                 "",          // fnstcw
		"\xc5\xfc\x51\xc1":         "",          // vsqrtps
		"\xc4\xe2\x79\xdc\xc1":     "",          // vaesenc on xmm
		"\xc4\xe2\x7d\xb8\xc1":     "",          // vfmadd231ps
	} {
		img := loadCode(t, instruction)
		_, reason := img.Fault(img.Entry)
		if faults := img.Constant(img.Entry)[0] == hlt; faults != (cure != "") || !strings.Contains(reason, cure) {
			t.Errorf("%x became %x, with the reason %q", instruction, img.Constant(img.Entry), reason)
		}
	}
}

func TestCallsAreNotCountedWhereThatWouldChangeTheFunction(t *testing.T) {
	count := func(code string, function Span) error {
		_, err := Load(Files{Executable: jailtest.Executable(code)}, 1<<20, func(img *Image) error {
			_, err := img.CountCalls(function)
			return err
		})
		return err
	}
	for why, function := range map[string]string{
		"it is too short":            "\x90\xc3",
		"it loops to its first byte": "\x90\x90\x90\xff\xc9\x75\xf9\xc3",
		"it loops to its second":     "\x90\x90\x90\xff\xc9\x75\xfa\xc3",
		"it starts with jrcxz":       "\xe3\x04\x90\x90\x90\x90\xc3",
	} {
		if count(function+"\x90\x90\x90\x90", Span{jailtest.CodeAddr, uint64(len(function))}) == nil {
			t.Errorf("no error, although %s", why)
		}
	}
	if count("\x90", Span{jailtest.DataAddr, 0}) == nil {
		t.Error("no error for an empty function among the data")
	}
}

func TestAFileOfNothingButInstructionsThatNeedPinningIsRefused(t *testing.T) {
	if _, err := Load(Files{Executable: jailtest.Executable(strings.Repeat("\xd9\x74\x24\x08", maxStubs+1))}, 1<<20); err != errTooManySites {
		t.Error(err)
	}
}

func TestWritableMemoryAddsUpToTheLimit(t *testing.T) {
	var total uint64
	for _, s := range loadCode(t, "\x90").Writable {
		total += s.Size
	}
	if total != 1<<20 {
		t.Error(total)
	}
	if _, err := Load(Files{Executable: jailtest.Executable("\x90")}, jailtest.DataBytes); err == nil {
		t.Error("static data took all of the memory")
	}
}

func TestLengthsAgreeWithObjdump(t *testing.T) {
	listing, err := exec.Command("objdump", "-d", "--insn-width=16", "/lib/x86_64-linux-gnu/libm.so.6", "/lib/x86_64-linux-gnu/libmvec.so.1").Output()
	if err != nil {
		jailtest.Require(t, fmt.Errorf("it needs objdump and Debian's libm: %w", err))
	}
	checked := 0
	for lines := bufio.NewScanner(bytes.NewReader(listing)); lines.Scan(); {
		columns := strings.Split(lines.Text(), "\t")
		if len(columns) != 3 || strings.HasPrefix(columns[1], "9b ") { // objdump joins fwait to what follows
			continue
		}
		var code [decodeBytes]byte
		fields := strings.Fields(columns[1])
		for i, field := range fields {
			b, _ := strconv.ParseUint(field, 16, 8)
			code[i] = byte(b)
		}
		if checked++; decode(&code).length != len(fields) {
			t.Fatalf("%s has length %d", lines.Text(), decode(&code).length)
		}
	}
	if checked == 0 {
		t.Error("objdump listed nothing")
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(jailtest.Executable("\x0f\xa2\xb8\x62\x00\x00\x00\x0f\x05\x0f\x53\xc1"))
	if file, err := os.ReadFile("/bin/true"); err == nil {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		const memoryBytes = 16 << 20
		for _, libraries := range []map[string][]byte{nil, {"ld-linux-x86-64.so.2": file}} {
			img, err := Load(Files{Executable: file, Libraries: libraries}, memoryBytes, func(img *Image) error {
				img.CountCalls(Span{img.Entry, uint64(len(img.Constant(img.Entry)))})
				return nil
			})
			if err != nil {
				continue
			}
			img.Symbol("main")
			img.Locate(img.Entry)
			for _, segments := range [][]Segment{img.Code, img.Writable} {
				end := uint64(switchPageAddr)
				for _, s := range segments {
					if s.Addr < end || s.End() > stackTop || len(s.Data) > 0 && !s.Holds(s.DataAddr, uint64(len(s.Data))) {
						t.Fatalf("a segment at %#x is out of place", s.Addr)
					}
					end = s.End()
				}
			}
		}
	})
}

func TestCodeThatSpellsRDTSCByAccidentIsRespelled(t *testing.T) {
	load := func(code string) *Image {
		img, err := Load(Files{Executable: jailtest.Executable(code)}, 1<<20, func(img *Image) error {
			img.stretches[0].isFunction = true
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return img
	}
	const rotate = "\xc1\xc9\x0f" // ror $15, %ecx
	for xor, want := range map[string]string{
		"\x31\xd6":     "\x33\xf2",     // xor %edx, %esi
		"\x31\x16":     "\x31\x16",     // xor %edx, (%rsi) has no other form
		"\x48\x31\xd6": "\x48\x31\xd6", // and this needs none
	} {
		if got := load(rotate + xor).Constant(jailtest.CodeAddr); string(got) != rotate+want {
			t.Errorf("%x became %x", rotate+xor, got)
		}
	}
	for _, opcode := range []string{"\xe8", "\xe9", "\x0f\x85"} { // call, jmp, jne
		code := opcode + rdtscBytes + "\x00\x00"
		want, _ := instructionAt(jailtest.CodeAddr, []byte(code)).target()
		img := load(code)
		i := img.instructionAt(jailtest.CodeAddr)
		stub, _ := i.target()
		onward := instructionAt(stub, img.Constant(stub))
		if got, _ := onward.target(); got != want || onward.flow() != byJump || !bytes.HasPrefix(i.code, []byte(opcode)) || bytes.Contains(i.code, []byte(rdtscBytes)) {
			t.Errorf("%x became %x, which leads to %#x", code, i.code, got)
		}
	}
}
