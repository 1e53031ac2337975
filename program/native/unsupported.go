//go:build !(darwin || (linux && (amd64 || arm64) && (native || cgo)))

package native

import (
	"fmt"

	"github.com/twinstep/twinstep/program"
)

// Supported reports whether this binary can load shared libraries.
const Supported = false

// Load returns an error.
func Load([]byte) (program.Program, error) {
	return nil, fmt.Errorf("%w: this binary cannot load shared libraries", program.ErrUnfit)
}
