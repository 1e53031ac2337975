//go:build !linux || !(amd64 || arm64)

package sandbox

// confine does nothing here, so a module is held only by WebAssembly's own sandbox.
// There is no jail on such a machine, and so no native build.
func confine(bool) error { return nil }
