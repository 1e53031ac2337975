package image

// Nearly all instructions mean nothing to a sweep. This file steps over those by a table, several times faster than [decode] can.
// It decides nothing: whatever it does not know to be ordinary is left to [stretch.sweep].

// A form gives the length of an ordinary instruction, from its opcode on.
type form struct {
	// bytes are those of the opcode and the immediate. They are zero unless the opcode is ordinary.
	bytes uint8
	// modRMMask has all its bits set if a ModRM byte follows.
	modRMMask uint8
}

// An opcode is ordinary if no operands can make it nonsense, give it a remedy, or let it change what a sweep does later.
// These are pairs of first and last.
const (
	ordinaryOneByte = "\x01\x6b\x80\x8e\x91\x9f\xa4\xb7\xc0\xc1\xc9\xc9\xcc\xcc\xd0\xd3"
	ordinaryAfter0F = "\x10\x1e\x28\x2a\x2c\x2f\x4c\x51\x54\x77\x7c\x7f\xa3\xad\xaf\xc6\xc8\xff"
	// With a VEX prefix, cmov and setcc are AVX-512's.
	ordinaryWithoutVEX = "\x40\x4b\x90\x9f"
)

var (
	oneByteForms = formsOf(oneByteOperands, ordinaryOneByte)
	twoByteForms = formsOf(twoByteOperands, ordinaryAfter0F+ordinaryWithoutVEX)
	vexForms     = formsOf(twoByteOperands, ordinaryAfter0F)
	// modRMLengths is [modRMBytes], by the ModRM byte and the base in the next.
	modRMLengths = func() (lengths [256][8]uint8) {
		for modRM := range lengths {
			for base := range lengths[modRM] {
				lengths[modRM][base] = uint8(modRMBytes(byte(modRM), byte(base)))
			}
		}
		return lengths
	}()
)

func formsOf(operands, ranges string) (forms [256]form) {
	const hasModRM = 0xff
	byOperands := map[byte]form{'.': {1, 0}, 'b': {2, 0}, 'z': {5, 0}, 'm': {1, hasModRM}, 'B': {2, hasModRM}, 'Z': {5, hasModRM}}
	for ; ranges != ""; ranges = ranges[2:] {
		for opcode := int(ranges[0]); opcode <= int(ranges[1]); opcode++ {
			forms[opcode] = byOperands[operands[opcode]]
		}
	}
	return forms
}

// skipOrdinary returns where the first instruction from at on begins that may not be ordinary, or the stretch's size.
func (s stretch) skipOrdinary(at int) int {
	for len(s.code)-at >= decodeBytes {
		code := (*[decodeBytes]byte)(s.code[at:])
		var n uint8 // of the opcode
		if code[0]&0xf0 == 0x40 {
			n = 1
		}
		f := oneByteForms[code[n]]
		if f.bytes == 0 {
			if n, f = rarerForm(code, n); f.bytes == 0 {
				break
			}
		}
		length := int(n + f.bytes + f.modRMMask&modRMLengths[code[(n+1)%decodeBytes]][code[(n+2)%decodeBytes]&7])
		if at+length > s.size || at > 0 && string(s.code[at-1:at+1]) == rdtscBytes {
			break
		}
		at += length
	}
	return at
}

// rarerForm is for an instruction that has other prefixes than REX, or is ordinary only with some operands. code[n] follows any REX at its start.
func rarerForm(code *[decodeBytes]byte, n uint8) (opcodeAt uint8, _ form) {
	const hasModRM = 0xff
	switch first, second := code[n], code[n+1]; {
	case first == 0xe8 && !spellsRdtsc(code[n+1:]): // a call
		return n, form{5, 0}
	case first == 0x0f && second&0xf0 == 0x80 && !spellsRdtsc(code[n+2:]): // a long jump on a condition
		return n + 1, form{5, 0}
	case first == 0x0f:
		return n + 1, twoByteForms[second]
	case first&0xf0 == 0x70 && second < 0x80: // a jump forwards closes no loop
		return n, form{2, 0}
	case first == 0xc7 && second != 0xf8: // it is not xbegin
		return n, form{5, hasModRM}
	case first == 0xff && second>>3&7 != 7:
		return n, form{1, hasModRM}
	case n > 0:
	case first&0xf8 == 0xb8 && second != futexNumber && code[5] != syscall[0]:
		return 0, form{5, 0}
	case first == 0xc5:
		return 2, vexForms[code[2]]
	case first == 0xc4 && second&0x1f == 1:
		return 3, vexForms[code[3]]
	case first != 0x66 && first != 0xf2 && first != 0xf3:
	case second == 0x0f:
		return 2, twoByteForms[code[2]]
	case second&0xf0 == 0x40 && code[2] == 0x0f:
		return 3, twoByteForms[code[3]]
	}
	return 0, form{}
}

func spellsRdtsc(distance []byte) bool {
	return string(distance[0:2]) == rdtscBytes || string(distance[1:3]) == rdtscBytes || string(distance[2:4]) == rdtscBytes
}
