//go:build !unix

package machine

import "math"

// MaxFiles returns how many files and sockets this process may have open.
func MaxFiles() int { return math.MaxInt32 }
