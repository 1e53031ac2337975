package image

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"slices"
)

// Instructions that tell one processor from another are replaced by privileged ones
// of the same length. Those fault, and the jail then gives the answer.
const (
	PinnedCPUID  = "\x0f\x06"     // clts
	PinnedXGETBV = "\x0f\x01\xd1" // xsetbv
)

// An Instruction is one that cannot be pinned.
type Instruction struct {
	Addr uint64
	Name string
}

// ClockCalls are the system calls that read a clock, by number. In the jail they
// all give zero: each clears Bytes bytes at its Argument, counted from 0.
var ClockCalls = map[uint64]struct{ Argument, Bytes byte }{
	96:  {0, 16},  // gettimeofday
	98:  {1, 144}, // getrusage
	100: {0, 32},  // times
	201: {0, 8},   // time
	228: {1, 16},  // clock_gettime
}

// maxFindings bounds the memory that a hostile file can take. Fifty of Debian's
// libraries, NetCDF and all that it needs, have 12,000 between them.
const maxFindings = 1 << 21

// pin rewrites the object's code, and appends the instructions that it cannot pin.
func (o *Object) pin(unpinned []Instruction) ([]Instruction, error) {
	clocks := Segment{Span: Span{o.Addr - PageBytes, PageBytes}, DataAddr: o.Addr - PageBytes}
	for i := range o.code {
		s := &o.code[i]
		if !s.Executable {
			continue
		}
		s.Data = bytes.Clone(s.Data)
		from, to := o.instructionsIn(s)
		findings := sweep(s.Data[from:to])
		if len(unpinned)+len(findings) >= maxFindings {
			return nil, errors.New("it has millions of instructions that cannot be pinned, such as those of AVX-512")
		}
		for _, found := range findings {
			at := from + uint64(found.offset)
			code, addr := s.Data[at:], s.DataAddr+at
			switch found.name {
			case "cpuid":
				copy(code, PinnedCPUID)
			case "xgetbv":
				copy(code, PinnedXGETBV)
			case "clock":
				inlineClock(code, addr, &clocks)
			default:
				unpinned = append(unpinned, Instruction{addr, found.name})
			}
		}
	}
	if clocks.Data != nil {
		o.code = slices.Insert(o.code, 0, clocks)
	}
	return unpinned, nil
}

// instructionsIn returns the part of a segment's data that runs from its first section of
// code to its last. Some linkers put constants around that, which must not be rewritten.
func (o *Object) instructionsIn(s *Segment) (from, to uint64) {
	data := Span{s.DataAddr, uint64(len(s.Data))}
	from = data.Size
	for _, section := range o.sections {
		if addr := o.Base + section.Addr; elf.SectionFlag(section.Flags)&elf.SHF_EXECINSTR != 0 && data.Holds(addr, section.Size) {
			from, to = min(from, addr-data.Addr), max(to, addr-data.Addr+section.Size)
		}
	}
	if from >= to { // the file has no table of sections
		return 0, data.Size
	}
	return from, to
}

type finding struct {
	offset int
	name   string
}

// sweep decodes code from start to end, and returns the instructions of interest.
//
// Hand-written assembly keeps tables among its code, which must not be rewritten.
// About one random byte in eight starts no instruction, so a finding that has such
// bytes close by on both sides is taken to be in a table.
func sweep(code []byte) (found []finding) {
	const near = 128
	lastData, settled := -near, 0
	for at := 0; at < len(code) && len(found) < maxFindings; {
		d := decodeAt(code, at)
		if d.length == 0 {
			kept := slices.DeleteFunc(found[settled:], func(f finding) bool { return f.offset-lastData < near && at-f.offset < near })
			settled += len(kept)
			found, lastData = found[:settled], at
			at++
			continue
		}
		if name := nameOf(d, code[at:]); name != "" {
			found = append(found, finding{at, name})
		}
		at += d.length
	}
	return found
}

// x87Functions are computed differently by Intel and AMD. They follow the opcode D9.
var x87Functions = [256]string{
	0xf0: "f2xm1", 0xf1: "fyl2x", 0xf2: "fptan", 0xf3: "fpatan", 0xf9: "fyl2xp1", 0xfb: "fsincos", 0xfe: "fsin", 0xff: "fcos",
}

// nameOf names an instruction whose result does not follow from the program's state alone.
func nameOf(d decoded, code []byte) string {
	switch {
	case d.evex:
		return "AVX-512"
	case d.table == 0:
		return nameOfOneByte(d, code)
	case d.table != 1:
	case d.opcode == 0x52:
		return "rsqrtps or rsqrtss"
	case d.opcode == 0x53:
		return "rcpps or rcpss"
	case d.vex:
	case d.opcode == 0xa2 && d.length == 2:
		return "cpuid"
	case d.opcode == 0x01 && d.modRM == 0xd0 && d.length == 3:
		return "xgetbv"
	case d.opcode == 0xc7 && d.reg() >= 6 && !d.onMemory():
		return "rdrand, rdseed or rdpid"
	case d.onMemory() && (d.opcode == 0xae && (d.reg() == 0 || d.reg() == 4 || d.reg() == 6) || d.opcode == 0xc7 && d.reg() == 4):
		return "fxsave or xsave"
	case d.opcode <= 0x03 && !(d.opcode == 0x01 && d.modRM == 0xf9): // but for rdtscp, which faults
		return "a system instruction"
	}
	return ""
}

func nameOfOneByte(d decoded, code []byte) string {
	switch {
	case code[0] == 0xb8 && len(code) >= 7 && code[5] == 0x0f && code[6] == 0x05: // mov $number, %eax; syscall
		if _, ok := ClockCalls[uint64(binary.LittleEndian.Uint32(code[1:]))]; ok {
			return "clock"
		}
	case (d.opcode == 0xd9 || d.opcode == 0xdd) && d.reg() == 6 && d.onMemory():
		return "fnstenv or fnsave"
	case d.opcode == 0xd9:
		return x87Functions[d.modRM]
	case d.opcode == 0xc7 && d.modRM == 0xf8:
		return "xbegin"
	}
	return ""
}

// inlineClock makes a call to a clock jump to a stub that gives the same answer as
// the jail would. Models time every routine, and a system call costs a stop.
func inlineClock(code []byte, addr uint64, stubs *Segment) {
	const stubBytes, callBytes = 27, 7
	stubAddr := stubs.Addr + uint64(len(stubs.Data))
	if len(stubs.Data)+stubBytes > PageBytes || addr-stubAddr > maxJump {
		return // it stays a system call
	}
	call := ClockCalls[uint64(binary.LittleEndian.Uint32(code[1:]))]
	pointer := 7 - call.Argument // %rdi or %rsi
	stubs.Data = append(stubs.Data,
		0x31, 0xc0, // xor %eax, %eax
		0x48, 0x85, 0xc0|pointer<<3|pointer, // test pointer, pointer
		0x74, 15, // jz done
		0xb9, call.Bytes, 0, 0, 0, // mov $bytes, %ecx
		0x48, 0x89, 0x44, 0x08|pointer, 0xf8, // again: mov %rax, -8(pointer,%rcx)
		0x83, 0xe9, 8, // sub $8, %ecx
		0x75, 0xf6, // jnz again
		0xe9, // done: jmp back
	)
	stubs.Data = appendRelative(stubs.Data, stubs.Addr, addr+callBytes)
	copy(code, appendRelative([]byte{0xe9}, addr, stubAddr))
}

const hlt = 0xf4

// Strict returns the same image, except that every unpinned instruction faults. A
// step that runs to its end in that image gives the same state on every machine.
func (img *Image) Strict() *Image {
	strict := *img
	strict.IsStrict, strict.Code = true, slices.Clone(img.Code)
	for i, s := range strict.Code {
		if s.Executable {
			strict.Code[i].Data = bytes.Clone(s.Data)
		}
	}
	for _, instruction := range img.Unpinned {
		strict.Constant(instruction.Addr)[0] = hlt
	}
	return &strict
}

// Forbidden names the instruction at addr, if this is a strict image that faults on it.
func (img *Image) Forbidden(addr uint64) string {
	i := slices.IndexFunc(img.Unpinned, func(u Instruction) bool { return u.Addr == addr })
	switch {
	case img.IsStrict && bytes.HasPrefix(img.Constant(addr), []byte("\x0f\xa2")):
		return "a cpuid that looks like data"
	case !img.IsStrict || i < 0:
		return ""
	}
	return img.Unpinned[i].Name
}
