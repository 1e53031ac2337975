package bundle

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"reflect"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var module = []byte("\x00asm\x01\x00\x00\x00")

func executable(machine elf.Machine) []byte {
	header := elf.Header64{Type: uint16(elf.ET_DYN), Machine: uint16(machine), Version: 1}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	code, _ := binary.Append(nil, binary.LittleEndian, header)
	return code
}

func sample() *Bundle {
	return &Bundle{DefaultLimits, map[string][]byte{Wasm: module, Native: executable(elf.EM_X86_64)}}
}

func TestABundleIsABlobThatUnpacksToItself(t *testing.T) {
	file, err := sample().Pack()
	if err != nil || !content.IsBlob(content.Of(file)) {
		t.Fatalf("it packs to %d bytes, %v", len(file), err)
	}
	if got, err := Unpack(file); err != nil || !reflect.DeepEqual(got, sample()) {
		t.Errorf("it unpacks to %v, %v", got, err)
	}
}

// Otherwise adding a program again, after an upgrade, would make a new version.
func TestTheSameBuildsKeepTheirDigest(t *testing.T) {
	file, _ := sample().Pack()
	if got := fmt.Sprintf("%x", sha256.Sum256(file)); got != "3be2a387a22d1c049c2a4df6038768c5ba401fc935dd02aa1c3ce1bcaccea0bf" {
		t.Errorf("the digest is %s", got)
	}
}

func TestNativeCodeCannotPassForAnotherPlatforms(t *testing.T) {
	for _, platform := range []string{Wasm, "linux/amd64", "linux/arm64"} {
		if err := (&Bundle{DefaultLimits, map[string][]byte{platform: executable(elf.EM_AARCH64)}}).Check(); err == nil {
			t.Errorf("an executable for arm64 passes for %s", platform)
		}
	}
}

func TestOnlyMachinesWithABuildRunAProgram(t *testing.T) {
	spec := &pb.Spec{Bundle: &pb.Bundle{Platforms: []string{Native}}}
	if platform.Runs([]string{Wasm}, spec) || platform.Runs(nil, spec) || !platform.Runs([]string{Native, Wasm}, spec) || !platform.Runs(nil, &pb.Spec{}) {
		t.Error("it is wrong about one")
	}
}

func FuzzUnpack(f *testing.F) {
	file, _ := sample().Pack()
	f.Add(file[:5120])
	f.Add(file[:1600])
	f.Fuzz(func(t *testing.T, file []byte) {
		if b, err := Unpack(file); err == nil && b.Builds[Wasm] != nil && !bytes.HasPrefix(b.Builds[Wasm], module[:4]) {
			t.Error("it takes something else for a module")
		}
	})
}
