package bundle

import (
	"bytes"
	"errors"
	"fmt"
)

// The platforms. Every machine has the first, and those that can set the jail up
// have the second.
const (
	Wasm   = "wasm"
	Native = "linux/amd64"
)

// ExecutablePrefix starts the build of an unmodified executable, which holds its
// libraries too. Any other build is of a step function.
const ExecutablePrefix = "twinstep-executable "

// IsExecutable reports whether a build is that of an unmodified executable.
func IsExecutable(code []byte) bool { return bytes.HasPrefix(code, []byte(ExecutablePrefix)) }

// PlatformOf returns the platform that a module or an executable is built for.
func PlatformOf(code []byte) (string, error) {
	const machineAt = 18 // in an ELF header
	switch {
	case bytes.HasPrefix(code, []byte("\x00asm")):
		return Wasm, nil
	case IsExecutable(code), bytes.HasPrefix(code, []byte("\x7fELF")) && bytes.HasPrefix(code[min(len(code), machineAt):], []byte("\x3e\x00")):
		return Native, nil
	}
	return "", errors.New("it is neither WebAssembly nor an executable for Linux on x86-64")
}

func checkPlatform(platform string, code []byte) error {
	found, err := PlatformOf(code)
	if err == nil && found != platform {
		err = fmt.Errorf("it is for %s", found)
	}
	if err != nil {
		return fmt.Errorf("the build for %.60s: %w", platform, err)
	}
	return nil
}
