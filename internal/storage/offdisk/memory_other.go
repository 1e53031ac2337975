//go:build !linux

package offdisk

func inMemory(string) bool { return false }
