package bundle

import (
	"bytes"
	"debug/elf"
	"debug/macho"
	"errors"
	"fmt"
	"strings"

	"github.com/twinstep/twinstep/internal/network/identity"
)

// Wasm is the platform that every machine has. The others are OS/ARCH as Go names
// them, or OS/ARCH/VARIANT for a build that only some such machines should run.
const Wasm = "wasm"

// PlatformOf returns the platform that a module or a shared library is built for.
// variant may be empty.
func PlatformOf(code []byte, variant string) (string, error) {
	platform := recognise(code)
	switch {
	case platform == "":
		return "", errors.New("it is neither WebAssembly nor a shared library for Linux or macOS on amd64 or arm64")
	case variant == "":
		return platform, nil
	case platform == Wasm:
		return "", errors.New("WebAssembly has no variants")
	}
	return platform + "/" + variant, identity.CheckName("variant", variant)
}

func recognise(code []byte) string {
	if bytes.HasPrefix(code, []byte("\x00asm")) {
		return Wasm
	}
	if f, err := elf.NewFile(bytes.NewReader(code)); err == nil && f.Type == elf.ET_DYN {
		return map[elf.Machine]string{elf.EM_X86_64: "linux/amd64", elf.EM_AARCH64: "linux/arm64"}[f.Machine]
	}
	if f, err := macho.NewFile(bytes.NewReader(code)); err == nil && (f.Type == macho.TypeDylib || f.Type == macho.TypeBundle) {
		return map[macho.Cpu]string{macho.CpuAmd64: "darwin/amd64", macho.CpuArm64: "darwin/arm64"}[f.Cpu]
	}
	return ""
}

func checkPlatform(platform string, code []byte) error {
	var variant string
	if parts := strings.SplitN(platform, "/", 3); len(parts) == 3 {
		variant = parts[2]
	}
	found, err := PlatformOf(code, variant)
	if err == nil && found != platform {
		err = fmt.Errorf("it is for %s", found)
	}
	if err != nil {
		return fmt.Errorf("the build for %.60s: %w", platform, err)
	}
	return nil
}
