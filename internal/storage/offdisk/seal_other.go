//go:build !linux

package offdisk

func sealOf(string) string { return "" }
