package image

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func load(t *testing.T, code string) *Image {
	t.Helper()
	img, err := Load(Files{Executable: jailtest.Executable(code)}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	return img
}

func TestOnlyInstructionsAreRewritten(t *testing.T) {
	const cpuid, operand, data = "\x0f\xa2", "\xb8\x0f\xa2\x00\x00", "\x06\x0f\xa2\x06"
	gap := strings.Repeat("\x90", 200)
	got := load(t, operand+cpuid+gap+data+cpuid).Constant(jailtest.CodeAddr)
	if want := operand + PinnedCPUID + gap + data + PinnedCPUID; string(got) != want {
		t.Errorf("got %x\nwant %x", got, want)
	}
}

func TestTheStrictImageFaultsOnWhatIsNotPinned(t *testing.T) {
	instructions := []string{
		"\x48\x0f\xc7\xf0", "\xf3\x0f\xc7\xf8", // rdrand, rdpid
		"\x0f\x53\xc1", "\xc5\xfc\x52\xc1", // rcpps, vrsqrtps
		"\xd9\xfe", "\xd9\x30", "\x0f\xae\x20", // fsin, fnstenv, xsave
		"\x0f\x03\xc0", "\x62\xf1\xfd\x48\x58\xc1", // lsl, vaddpd on zmm
	}
	const harmless = "\x0f\xae\xf0\x0f\xae\x18\xd9\x38\xc5\xfc\x51\xc1" // mfence, stmxcsr, fnstcw, vsqrtps
	code, want := harmless+strings.Join(instructions, ""), harmless
	for _, instruction := range instructions {
		want += "\xf4" + instruction[1:]
	}
	img := load(t, code)
	if got := img.Strict().Constant(jailtest.CodeAddr); string(got) != want {
		t.Errorf("got %x\nwant %x", got, want)
	}
	if string(img.Constant(jailtest.CodeAddr)) != code {
		t.Error("the plain image has changed")
	}
}

func TestCallsAreNotCountedWhereThatWouldChangeTheFunction(t *testing.T) {
	for why, function := range map[string]string{
		"it is too short":                 "\x90\xc3",
		"it loops to its first byte":      "\x90\x90\x90\xff\xc9\x75\xf9\xc3",
		"it loops to its second":          "\x90\x90\x90\xff\xc9\x75\xfa\xc3",
		"it starts with jrcxz":            "\xe3\x04\x90\x90\x90\x90\xc3",
		"it starts with what is unpinned": "\x0f\x53\xc1\x90\x90\xc3",
	} {
		if _, err := load(t, function+"\x90\x90\x90\x90").CountCalls(Span{jailtest.CodeAddr, uint64(len(function))}); err == nil {
			t.Errorf("no error, although %s", why)
		}
	}
	if _, err := load(t, "\x90").CountCalls(Span{jailtest.DataAddr, 0}); err == nil {
		t.Error("no error for an empty function among the data")
	}
}

func TestAFileOfNothingButUnpinnedInstructionsIsRefused(t *testing.T) {
	if _, err := Load(Files{Executable: jailtest.Executable(strings.Repeat("\xd9\xfe", maxFindings))}, 1<<20); err == nil {
		t.Error("it was loaded")
	}
}

func TestWritableMemoryAddsUpToTheLimit(t *testing.T) {
	var total uint64
	for _, s := range load(t, "\x90").Writable {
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
		t.Skip("it needs objdump and Debian's libm:", err)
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
			img, err := Load(Files{file, libraries}, memoryBytes)
			if err != nil {
				continue
			}
			img.Symbol("main")
			img.Locate(img.Entry)
			img.CountCalls(Span{img.Entry, uint64(len(img.Constant(img.Entry)))})
			img.Strict()
			for _, segments := range [][]Segment{img.Code, img.Writable} {
				end := uint64(CounterAddr)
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
