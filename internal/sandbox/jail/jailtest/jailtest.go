// Package jailtest makes executables for tests of the jail.
package jailtest

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Where an [Executable] has its code, and its writable memory of DataBytes.
const (
	CodeAddr  = 0x40_1000
	DataAddr  = 0x60_0000
	DataBytes = 0x4000
)

// Require skips a test on a machine that lacks what it needs, such as the jail. With
// TWINSTEP_THOROUGH=1, nothing may be lacking, and it fails the test.
func Require(t testing.TB, lack error) {
	t.Helper()
	if lack != nil && os.Getenv("TWINSTEP_THOROUGH") == "1" {
		t.Fatal(lack)
	} else if lack != nil {
		t.Skip(lack)
	}
}

// Executable returns a static executable that starts with this machine code. It needs no compiler.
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

// Compile builds a C file with the machine's compiler, and returns the executable's
// path. It requires the compiler.
func Compile(t testing.TB, source string, flags ...string) string {
	t.Helper()
	_, err := exec.LookPath("cc")
	Require(t, err)
	executable := filepath.Join(t.TempDir(), "model")
	if said, err := exec.Command("cc", append([]string{"-O2", "-o", executable, source}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return executable
}
