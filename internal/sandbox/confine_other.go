//go:build !linux || !(amd64 || arm64)

package sandbox

// confine does nothing here, so a module is held only by WebAssembly's own sandbox.
func confine() {}
