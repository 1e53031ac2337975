// Package jailtest makes executables for tests of the jail, with no compiler.
package jailtest

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"testing"
)

// Where an [Executable] has its code, and its writable memory of DataBytes.
const (
	CodeAddr  = 0x40_1000
	DataAddr  = 0x60_0000
	DataBytes = 0x4000
)

// Require skips a test on a machine whose probe of the jail failed. In CI, where
// the jail must work, it fails the test.
func Require(t testing.TB, probe error) {
	t.Helper()
	if probe != nil && os.Getenv("CI") != "" {
		t.Fatal(probe)
	} else if probe != nil {
		t.Skip(probe)
	}
}

// Executable returns a static executable that starts with this machine code.
func Executable(code string) []byte {
	const headerBytes, segmentBytes, codeOffset = 64, 56, 0x1000
	header := elf.Header64{
		Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Version: 1, Entry: CodeAddr,
		Phoff: headerBytes, Ehsize: headerBytes, Phentsize: segmentBytes, Phnum: 2,
	}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	size := uint64(len(code))
	file := make([]byte, codeOffset)
	binary.Encode(file, binary.LittleEndian, header)
	binary.Encode(file[headerBytes:], binary.LittleEndian, []elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Off: codeOffset, Vaddr: CodeAddr, Filesz: size, Memsz: size},
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Vaddr: DataAddr, Memsz: DataBytes},
	})
	return append(file, code...)
}
