//go:build !linux

package durable

import "os"

// SyncData makes a file's bytes and size durable, but perhaps not its times.
func SyncData(f *os.File) error { return f.Sync() }
