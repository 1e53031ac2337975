package image

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/x87"
)

// A program may put code in its heap, as a just-in-time compiler does. Nobody can tell that code from the constants
// among it, so its bytes are never changed. The few instructions that need pinning are replaced in a [Translator]'s
// copies (doors.go), and a page on which one of them could begin never runs in any other way. Package jail sees to that.
// All else that differs between machines runs as it is, and stops the checking translation. See journal/generated-code.md.

// AllowGenerated is an edit for [Load], which follows [Experiment.Apply].
func (img *Image) AllowGenerated() error {
	if img.MayGenerate = true; img.replacesInCopies() {
		img.makeRoomForCopies()
	}
	return nil
}

func (img *Image) makeRoomForCopies() {
	if img.Translation.Size == 0 {
		img.Translation = Span{translationAddr, translationBytes}
		img.taken = append(img.taken, img.Translation)
		slices.SortFunc(img.taken, func(a, b Span) int { return cmp.Compare(a.Addr, b.Addr) })
	}
}

// IsGenerated reports whether any code at this address is the program's own work.
func (img *Image) IsGenerated(addr uint64) bool { return img.MayGenerate && img.Heap.Holds(addr, 1) }

// JuliaLibrary is how the names of Julia's own begin.
const JuliaLibrary = "libjulia"

// HasLibrary reports whether the name of one of its libraries begins like this.
func (img *Image) HasLibrary(prefix string) bool {
	for name := range img.Libraries {
		if strings.HasPrefix(path.Base(name), prefix) {
			return true
		}
	}
	return false
}

// replacesInCopies is false for the experiments whose code may have extensions that the translator does not know.
func (img *Image) replacesInCopies() bool {
	return img.Experiment != HostProcessor && img.Experiment != Capturing
}

// replacedInCopies are those remedies, which [Image.MayRunInPlace] must all find.
var replacedInCopies = []*remedy{cpuid, xgetbv, rcpps, rsqrtps, x87Function, remainder}

// The bytes of fcos are common where one instruction ends and `call *%rax` begins, and would keep many pages from running in place.
// So it is not replaced before the last byte of that call, and stops the check there. After a real fcos, that would be a shift of a byte.
const fcos, endOfCall = 0xff, 0xd0

// remedyInCopy returns nil unless the copy of the generated instruction at code[at:] is to be something else.
func (img *Image) remedyInCopy(d decoded, code []byte, at int) *remedy {
	if d.length == 0 {
		return nil
	} else if isPause(d, code, at) {
		return pause
	}
	r := remedyFor(d, code[at:])
	if r == x87Function && d.modRM == fcos && at+d.length < len(code) && code[at+d.length] == endOfCall {
		return nil
	} else if !slices.Contains(replacedInCopies, r) || img.Experiment == LeastRewriting && r.substitute == "" {
		return nil
	}
	return r
}

// MayRunInPlace reports whether a page of generated code does the same as its copy would, at whichever byte it is entered.
func (img *Image) MayRunInPlace(page []byte) bool {
	for at := 0; at < len(page) && img.replacesInCopies(); at++ {
		if mayBeReplaced(page[at:]) {
			return false
		}
	}
	return true
}

// mayBeReplaced looks at the bytes that follow an instruction's prefixes. Those beyond the end of the page could be any.
func mayBeReplaced(code []byte) bool {
	at := func(n int, matches func(byte) bool) bool { return n >= len(code) || matches(code[n]) }
	is := func(want byte) func(byte) bool { return func(b byte) bool { return b == want } }
	isApproximate := func(b byte) bool { return b&^1 == 0x52 }
	switch code[0] {
	case 0x0f:
		return at(1, isApproximate) || at(1, is(0xa2)) || at(1, is(0x01)) && at(2, is(0xd0)) // cpuid, xgetbv
	case 0xc5:
		return at(2, isApproximate)
	case 0xc4:
		return at(1, func(b byte) bool { return b&0x1f == 1 }) && at(3, isApproximate)
	case 0xd9:
		if at(1, is(fcos)) {
			return at(2, func(b byte) bool { return b != endOfCall })
		}
		return at(1, func(b byte) bool { return x87.IsFunction(b) || decoded{opcode: 0xd9, modRM: b}.isRemainder() })
	case 0xf3:
		return at(1, is(0x90)) // pause
	}
	return false
}
