package wasm

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

const memoryBytes = 16 << 20

func module(t testing.TB, name string) []byte {
	code, err := os.ReadFile("testdata/" + name + ".wasm")
	if err != nil {
		t.Fatal(err)
	}
	return code
}

// 0/0 is a negative NaN on x86 and a positive one on ARM, and a NaN that goes into
// an operation may or may not leave its bits in the result.
func TestEveryNaNThatCanBeSeenIsTheSameOne(t *testing.T) {
	p, err := Compile(module(t, "nan"), memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	const operandBytes = 32
	one := binary.LittleEndian.AppendUint32(nil, math.Float32bits(1))
	want := slices.Concat(bytes.Repeat(nan32, 16), bytes.Repeat(nan64, 10), one, one)
	for name, fill := range map[string]byte{"zeros": 0, "NaNs with every bit set": 0xff} {
		m, err := p.Start(program.Job{})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		copy(m.Memory(), bytes.Repeat([]byte{fill}, operandBytes))
		if err := m.Step(); err != nil || !bytes.Equal(m.Memory()[operandBytes:], want) {
			t.Errorf("dividing %s gives %x, %v", name, m.Memory()[operandBytes:], err)
		}
	}
}

func TestAModuleThatWantsTheOutsideWorldIsRefused(t *testing.T) {
	for want, call := range map[string]string{"FILES": "path_open", "SOCKETS": "sock_send", "CLOCK": "clock_time_get", "RANDOMNESS": "random_get"} {
		if _, err := Compile(module(t, "nosy-"+want), memoryBytes); err == nil || !strings.Contains(err.Error(), call) {
			t.Errorf("%s: the error is %v", want, err)
		}
	}
}

// withBody returns a module of one function, which has no parameters and no locals.
func withBody(code ...byte) []byte {
	body := slices.Concat([]byte{0}, code, []byte{0x0b})
	m := append([]byte(magic), typeSection, 4, 1, 0x60, 0, 0, functionSection, 2, 1, 0, codeSection)
	return appendSized(m, appendSized([]byte{1}, body))
}

func TestWhatTheStandardLeavesOpenIsRefused(t *testing.T) {
	for want, code := range map[string][]byte{
		"relaxed SIMD":          withBody(opVector, 0x85, 0x02), // f32x4.relaxed_madd
		"instruction 0xfe":      withBody(0xfe, 0x03, 0x00),     // atomic.fence
		"a local that it lacks": withBody(opLocalGet, 2, 0x1a),  // the vector before it is mended
		"twinstep_state_size":   withBody(),
		"cut short":             withBody()[:20],
		"not a WebAssembly":     []byte("#!/bin/sh"),
	} {
		if _, err := Compile(code, memoryBytes); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error about %s, not %v", want, err)
		}
	}
}

func TestAStateStaysPutWhileMemoryGrows(t *testing.T) {
	p, err := Compile(module(t, "rogue"), memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	m, err := p.Start(program.Job{Input: []byte("bomb")})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	state := m.Memory()
	for err == nil {
		err = m.Step()
	}
	if state[0] != 3 || !strings.Contains(err.Error(), "more than its 16 MiB") {
		t.Errorf("at step %d, the error is %v", state[0], err)
	}
}

func FuzzRewrite(f *testing.F) {
	f.Add(module(f, "nan"))
	f.Add(withBody(opF32Const, 0, 0, 0, 0, 0xbc, 0x1a))
	f.Fuzz(func(t *testing.T, code []byte) {
		if out, _ := canonicaliseNaNs(code); len(out) > 32*len(code) {
			t.Errorf("%d bytes became %d", len(code), len(out))
		}
	})
}
