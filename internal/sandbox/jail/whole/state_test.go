package whole

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// tiny returns a program that calls this machine code over and over.
func tiny(t testing.TB, code string) *Program {
	jailtest.Require(t, jail.Probe())
	const caller = "\xe8\x02\x00\x00\x00\xeb\xf9" // again: call function; jmp again
	function := "\x90\x90\x90\x90\x90" + code + "\xc3"
	p := &Program{build: &Build{Function: "f", Every: 1}, stepLimit: 10 * time.Second, reach: new(reach)}
	var err error
	p.image, err = image.Load(image.Files{Executable: jailtest.Executable(caller + function)}, 1<<20, func(img *image.Image) (err error) {
		p.boundary, err = img.CountCalls(image.Span{Addr: img.Entry + uint64(len(caller)), Size: uint64(len(function))})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if p.jail, err = jail.New(p.image); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestNothingIsLostBetweenSteps(t *testing.T) {
	// Each function adds one to a number that it keeps in this place, and copies that to %rbx.
	for place, code := range map[string]string{
		"below the stack pointer": "\x48\xff\x84\x24\x00\xe0\xff\xff\x48\x8b\x9c\x24\x00\xe0\xff\xff",
		// test %ebx, %ebx; jnz over; fldz; over: fld1; faddp; fistl -8(%rsp); mov -8(%rsp), %ebx
		"on the x87's stack": "\x85\xdb\x75\x02\xd9\xee\xd9\xe8\xde\xc1\xdb\x54\x24\xf8\x8b\x5c\x24\xf8",
		// pushf; pop %rax; bt $10, %eax; jc on; mov $0, %ebx; on: inc %ebx; std
		"with the direction flag set": "\x9c\x58\x0f\xba\xe0\x0a\x72\x05\xbb\x00\x00\x00\x00\xff\xc3\xfd",
	} {
		p, job := tiny(t, code), newJob(chunk.Map{})
		m := start(t, p, job)
		for range steps {
			next := start(t, p, job)
			if err := errors.Join(next.Restore(bytes.NewReader(save(t, m))), next.Step()); err != nil {
				t.Fatal(err)
			}
			m = next
		}
		if m.lane.running.saved.Regs.Rbx != steps {
			t.Errorf("%s, it counted to %d", place, m.lane.running.saved.Regs.Rbx)
		}
	}
}

func TestFlagsThatAnInstructionLeavesUndefinedAreNoPartOfTheState(t *testing.T) {
	var headers [2]header
	for i, code := range []string{"\xf8\xd9\xe8\xd9\xe4\xdd\xd8", "\xf9\xd9\xee\xd9\xe4\xdd\xd8"} { // clc or stc; fld1 or fldz; ftst; fstp
		m := start(t, tiny(t, code), newJob(chunk.Map{}))
		if err := m.Step(); err != nil {
			t.Fatal(err)
		}
		headers[i] = m.header()
	}
	if headers[0] != headers[1] {
		t.Errorf("the registers are\n%v\n%v", headers[0], headers[1])
	}
}

// survive restores a record and steps it. Whatever happens must be the state's
// failure, and never the machine's: a referee would then stop judging.
func survive(t *testing.T, m *instance, record []byte) (restored bool) {
	ref, err := chunk.SaveBytes(m.job.Chunks, record, true)
	if err == nil {
		err = m.Restore(bytes.NewReader(ref.Append(nil)))
	}
	if restored = err == nil; restored {
		m.Fingerprint()
		if err = m.Step(); err == nil {
			m.Fingerprint()
			_, err = m.Save(true)
		}
	}
	if errors.Is(err, program.ErrUnfit) {
		t.Error(err)
	}
	return restored
}

func recordOf(t testing.TB, m *instance) []byte {
	ref, _ := chunk.ParseRef(save(t, m))
	record, err := chunk.LoadBytes(m.job.Chunks, ref, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	return record
}

func TestHostileRegistersHarmNobody(t *testing.T) {
	_, p := compile(t, "-static")
	store := chunk.Map{}
	honest := start(t, p, newJob(store, "files"))
	if err := honest.Step(); err != nil {
		t.Fatal(err)
	}
	record, random := recordOf(t, honest), rand.New(rand.NewPCG(1, 2))
	p.stepLimit = 50 * time.Millisecond
	const firstRegister, words = 9, 29 // the last two hold the floating-point controls
	for word := range words {
		for _, value := range []uint64{0, 0x23, 1 << 47, 1<<64 - 1, random.Uint64()} {
			hostile := bytes.Clone(record)
			binary.LittleEndian.PutUint64(hostile[firstRegister+8*word:], value)
			m := start(t, p, newJob(store, "files"))
			survive(t, m, hostile)
			m.Close()
		}
	}
}

func TestAStateCannotReachBeyondItsMemory(t *testing.T) {
	p := tiny(t, "")
	m := start(t, p, newJob(chunk.Map{}))
	record := recordOf(t, m)
	last := record[len(record)-entryBytes:]
	for _, addr := range []uint64{0, jailtest.CodeAddr, jailtest.DataAddr + 1, p.image.Heap.Addr + 1, p.image.Heap.End(), p.image.Stack.End(), 1<<64 - 1} {
		if binary.LittleEndian.PutUint64(last, addr); survive(t, m, record) {
			t.Errorf("it took a piece at %#x", addr)
		}
	}
}

// FuzzRestore runs any state, on a program that makes whichever call its registers say.
func FuzzRestore(f *testing.F) {
	p := tiny(f, "\x0f\x05\x0f\xa2") // syscall; cpuid
	p.stepLimit = 50 * time.Millisecond
	store := chunk.Map{}
	seed := start(f, p, newJob(store))
	f.Add(recordOf(f, seed))
	seed.Step()
	f.Add(recordOf(f, seed))
	f.Fuzz(func(t *testing.T, record []byte) {
		survive(t, start(t, p, newJob(maps.Clone(store))), record)
	})
}

func FuzzUnpack(f *testing.F) {
	f.Add((&Build{Files: image.Files{Executable: jailtest.Executable("\x90"), Libraries: map[string][]byte{"a": {1}}}, Function: "f", Every: 1}).Pack())
	code := jailtest.Executable("\x90")
	f.Add((&Build{Home: &home.Tree{Executable: "/x", Args: []string{"x"}, Folder: "/lab", Entries: map[string]*home.Entry{
		"/x":   {Kind: home.File, Sent: true, Size: uint64(len(code)), Data: code},
		"/lab": {Kind: home.Directory, Names: map[string]home.Kind{"a": home.Link}}, "/lab/a": {Kind: home.Link, Target: "../x"},
	}}}).Pack())
	f.Fuzz(func(t *testing.T, file []byte) {
		if b, err := Unpack(file); err == nil {
			b.layOut(1<<20, "")
		}
	})
}
