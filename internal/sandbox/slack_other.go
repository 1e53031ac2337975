//go:build !linux

package sandbox

// slackenTimers does nothing here: only Linux has such a setting.
func slackenTimers() (undo func()) { return func() {} }
