package image

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Otherwise it would give the processor's result in place, and another in translation.
func TestNoPageRunsInPlaceOnWhichACopyWouldReplaceAnInstruction(t *testing.T) {
	const nop, likely = 0x90, "\x0f\x0f\xc4\xc5\xd9\xf3\x66\x48\x01\xe1\x52\x53\xa2\xd0\x90\xf1\xf8\xfe\xff\xc3"
	img, random, found := new(Image), rand.New(rand.NewPCG(1, 2)), map[*remedy]bool{}
	for range 1 << 20 {
		code := bytes.Repeat([]byte{nop}, decodeBytes)
		for i := range 6 {
			if code[i] = likely[random.IntN(len(likely))]; random.IntN(4) == 0 {
				code[i] = byte(random.Uint32())
			}
		}
		d := decodeAt(code, 0)
		r := img.remedyInCopy(d, code, 0)
		found[r] = true
		for end := 1; r != nil && end <= d.length; end++ { // of the first page
			if img.MayRunInPlace(code[:end]) && (end == d.length || img.MayRunInPlace(code[end:])) {
				t.Fatalf("%x is %s, and may run in place if a page ends after %d bytes", code[:d.length], r.name, end)
			}
		}
	}
	for _, r := range append(replacedInCopies, pause) {
		if !found[r] {
			t.Errorf("it never tried %s", r.name)
		}
	}
}

func TestOrdinaryGeneratedCodeRunsInPlace(t *testing.T) {
	const stencil = "\xc5\xfd\x10\x04\xc7\xc4\xe2\xfd\xa8\xca\x48\x83\xc0\x04\x0f\x85\xec\xff\xff\xff" +
		"\x48\x89\xd9\xff\xd0\xc3" // mov %rbx, %rcx; call *%rax, which hold the bytes of fcos
	if !new(Image).MayRunInPlace([]byte(stencil + "\x00\x00\x00")) {
		t.Error("it may not")
	}
}

func TestFcosIsReplacedBeforeAnythingButTheEndOfACall(t *testing.T) {
	for next := range 256 {
		img, code := new(Image), []byte{0xd9, 0xff, byte(next), 0, 0, 0, 0}
		if isReplaced := img.remedyInCopy(decodeAt(code, 0), code, 0) == x87Function; isReplaced != (next != 0xd0) || img.MayRunInPlace(code) == isReplaced {
			t.Errorf("before %#x, it is replaced: %v", next, isReplaced)
		}
	}
}
