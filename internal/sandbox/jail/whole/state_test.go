package whole

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/chunk"
)

// tiny returns a program that calls this machine code over and over.
func tiny(t testing.TB, code string) *Program {
	jailtest.Require(t, jail.Probe())
	const caller = "\xe8\x02\x00\x00\x00\xeb\xf9" // again: call function; jmp again
	function := "\x90\x90\x90\x90\x90" + code + "\xc3"
	img, err := image.Load(image.Files{Executable: jailtest.Executable(caller + function)}, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	p := &Program{build: &Build{Function: "f", Every: 1}, image: img, stepLimit: 10 * time.Second, ctx: t.Context()}
	if p.boundary, err = img.CountCalls(image.Span{Addr: img.Entry + uint64(len(caller)), Size: uint64(len(function))}); err != nil {
		t.Fatal(err)
	}
	if p.jail, err = jail.New(img); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestWhatIsDeadBetweenStepsIsNoPartOfTheState(t *testing.T) {
	// Each pair differs only in what it leaves where no caller may look.
	for place, pair := range map[string][2]string{
		"the flags":      {"\xf8", "\xf9"},                                                 // clc, stc
		"the dead stack": {"\x6a\x01\x48\x8d\x64\x24\x08", "\x6a\x02\x48\x8d\x64\x24\x08"}, // push; lea 8(%rsp), %rsp
		"the x87 stack":  {"\xd9\xe8", "\xd9\xee"},                                         // fld1, fldz
	} {
		var states [2][]byte
		for i, code := range pair {
			m := start(t, tiny(t, code), newJob(chunk.Map{}))
			if err := m.Step(); err != nil {
				t.Fatal(err)
			}
			states[i] = save(t, m)
		}
		if !bytes.Equal(states[0], states[1]) {
			t.Errorf("the state holds %s", place)
		}
	}
}

// A compiler that sees which registers a function leaves alone keeps values in them across a call.
func TestAVX512RegistersAreNeverSilentlyLost(t *testing.T) {
	if !cpu.X86.HasAVX512F {
		t.Skip("this processor has no AVX-512")
	}
	for register, setToOnes := range map[string]string{
		"k1":    "\xc5\xfc\x46\xc8",
		"zmm0":  "\x62\xf3\x7d\x48\x25\xc0\xff",
		"zmm16": "\x62\xa3\x7d\x40\x25\xc0\xff",
		"zmm31": "\x62\x03\x05\x40\x25\xff\xff",
	} {
		err := start(t, tiny(t, setToOnes), newJob(chunk.Map{})).Step()
		if failure, ok := errors.AsType[*jail.Failure](err); !ok || !strings.Contains(failure.Reason, "-march=x86-64-v3") {
			t.Errorf("with a value in %s, the error is %v", register, err)
		}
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
	const firstRegister, words = 9, 28 // the last holds the floating-point controls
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
	f.Add((&Build{image.Files{Executable: jailtest.Executable("\x90"), Libraries: map[string][]byte{"a": {1}}}, "f", 1}).Pack())
	f.Fuzz(func(t *testing.T, file []byte) {
		if b, err := Unpack(file); err == nil {
			b.layOut(1 << 20)
		}
	})
}
