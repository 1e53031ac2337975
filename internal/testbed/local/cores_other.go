//go:build !linux

package local

// Cores returns those that this thread may use, or nil where a process cannot be confined to some.
func Cores() []int { return nil }

func confineThread([]int) error { return nil }
