//go:build !linux

package sandbox

import (
	"errors"
	"os"
)

// Only an executable reads much, and none runs here.
func newWindow() (*os.File, []byte, func()) { return nil, nil, nil }
func mapWindow() ([]byte, error)            { return nil, errors.ErrUnsupported }
