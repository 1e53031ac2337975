package image

// This file finds where x86-64 instructions begin and end, and their opcodes. That
// is all that pinning needs, and it is many times faster than a disassembler.

// What follows each opcode, in rows of sixteen:
//
//	.  nothing             m  ModRM             p  (it is a prefix)
//	b  1 byte              B  ModRM, 1 byte     r  (it is a REX prefix)
//	w  2 bytes             Z  ModRM, 2 or 4     x  (it selects another table)
//	e  3 bytes             t  ModRM, and for TEST 1 byte
//	d  4 bytes             T  ModRM, and for TEST 2 or 4
//	z  2 or 4 bytes        v  2, 4 or 8 bytes
//	a  an address          !  (no program has it, so this is data)
const (
	oneByteOperands = "" +
		"mmmmbz!!mmmmbz!x" + "mmmmbz!!mmmmbz!!" + "mmmmbzp!mmmmbzp!" + "mmmmbzp!mmmmbzp!" +
		"rrrrrrrrrrrrrrrr" + "................" + "!!xmppppzZbB!!!!" + "bbbbbbbbbbbbbbbb" +
		"BZ!Bmmmmmmmmmmmm" + "..........!....." + "aaaa....bz......" + "bbbbbbbbvvvvvvvv" +
		"BBw.xxBZe.!!.b!!" + "mmmm!!!.mmmmmmmm" + "bbbb!!!!dd!b!!!!" + "p!pp..tT..!!..mm"
	twoByteOperands = "" +
		"mmmm!.!!!!!.!m.B" + "mmmmmmmmmmmmmmmm" + "!!!!!!!!mmmmmmmm" + "!.!.!!!!x!x!!!!!" +
		"mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "BBBBmmm.mm!!mmmm" +
		"dddddddddddddddd" + "mmmmmmmmmmmmmmmm" + "...mBmmm..!mBmmm" + "mmmmmmmmmmBmmmmm" +
		"mmBmBBBm........" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm" + "mmmmmmmmmmmmmmmm"
)

// decodeBytes is how much decode may read.
const decodeBytes = 32

type decoded struct {
	length int // 0 if the bytes are no instruction
	// table is 0 for one-byte opcodes, and 1, 2 and 3 for those after 0F, 0F38 and 0F3A.
	table, opcode, modRM byte
	modRMAt              int // 0 if it has none
	// rex has the bits W, R, X and B of a REX prefix, and 0x40 if there is one. Of a VEX prefix it has only R.
	rex       byte
	vex, evex bool
	locked    bool
}

func (d decoded) reg() byte      { return d.modRM >> 3 & 7 }
func (d decoded) onMemory() bool { return d.modRM < 0xc0 }

// decodeAt finds no instruction where one would run past the end of the code.
func decodeAt(code []byte, at int) decoded {
	if len(code)-at >= decodeBytes {
		return decode((*[decodeBytes]byte)(code[at:]))
	}
	var padded [decodeBytes]byte
	n := copy(padded[:], code[at:])
	if d := decode(&padded); d.length <= n {
		return d
	}
	return decoded{}
}

func decode(code *[decodeBytes]byte) (d decoded) {
	const maxPrefixes = 14
	at, operandBytes, addressBytes := 0, 4, 8
	for ; at < maxPrefixes; at++ {
		if kind := oneByteOperands[code[at]]; kind != 'p' && kind != 'r' {
			break
		}
		if d.rex = 0; code[at]&0xf0 == 0x40 {
			d.rex = code[at]
		}
		switch code[at] {
		case 0x66:
			operandBytes = 2
		case 0x67:
			addressBytes = 4
		case 0xf0:
			d.locked = true
		}
	}
	wide := d.rex&8 != 0
	if wide {
		operandBytes = 4
	}
	switch first, second := code[at], code[at+1]; {
	case first == 0x0f && second == 0x38:
		d.table, at = 2, at+2
	case first == 0x0f && second == 0x3a:
		d.table, at = 3, at+2
	case first == 0x0f:
		d.table, at = 1, at+1
	case first == 0xc5:
		d.table, d.vex, d.rex, at = 1, true, ^second>>7<<2, at+2
	case first == 0xc4:
		d.table, d.vex, d.rex, at = second&0x1f, true, ^second>>7<<2, at+3
	case first == 0x62:
		d.table, d.evex, at = second&7, true, at+4
	}
	d.opcode = code[at]
	at++

	operands := byte('!')
	switch {
	case d.table == 0 && !d.vex && !d.evex:
		operands = oneByteOperands[d.opcode]
	case d.table == 3:
		operands = 'B'
	case d.table == 1 && !d.evex:
		operands = twoByteOperands[d.opcode]
	case d.table == 1 && twoByteOperands[d.opcode] == 'B':
		operands = 'B'
	case d.table == 2 || d.evex && (d.table == 1 || d.table == 5 || d.table == 6):
		operands = 'm'
	}
	if d.vex && operands == 'd' {
		operands = '!'
	}
	switch operands {
	case 'm', 'B', 'Z', 't', 'T':
		d.modRM, d.modRMAt = code[at], at
		at += modRMBytes(d.modRM, code[at+1])
		if (operands == 't' || operands == 'T') && d.reg() > 1 {
			operands = 'm'
		}
	}
	switch operands {
	case '.', 'm':
	case 'b', 'B', 't':
		at++
	case 'w':
		at += 2
	case 'e':
		at += 3
	case 'd':
		at += 4
	case 'a':
		at += addressBytes
	case 'z', 'Z', 'T', 'v':
		if at += operandBytes; wide && operands == 'v' {
			at += 4
		}
	default:
		return decoded{}
	}
	d.length = at
	return d
}

// modRMBytes counts a ModRM byte, with the SIB byte and the displacement that it calls for.
func modRMBytes(modRM, sib byte) int {
	mod, base, n := modRM>>6, modRM&7, 1
	if mod != 3 && base == 4 {
		base, n = sib&7, 2
	}
	switch {
	case mod == 1:
		return n + 1
	case mod == 2 || mod == 0 && base == 5:
		return n + 4
	}
	return n
}
