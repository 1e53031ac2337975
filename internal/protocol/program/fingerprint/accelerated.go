//go:build amd64 || arm64

package fingerprint

import (
	"runtime"

	"golang.org/x/sys/cpu"
)

// Every Mac has the instructions, though package cpu does not always say so.
var accelerated = cpu.X86.HasAES || cpu.ARM64.HasAES || runtime.GOOS == "darwin"

//go:noescape
func withAES(stripes []byte, last *[StripeBytes]byte) uint64
