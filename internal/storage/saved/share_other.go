//go:build !unix

package saved

import "os"

const noFollow = 0

// share has nothing to do where a file inherits its folder's permissions.
func share(*os.File, string) {}
