//go:build !linux

package home

import "io/fs"

func raisedStackBytes() uint64 { return 0 }

func isWritable(string) bool { return true }

func sharedInode(fs.FileInfo) (_, _ uint64) { return 0, 0 }

// InheritedDescriptors returns [Tree.Inherited].
func InheritedDescriptors() []uint32 { return nil }

func onOneDevice(_, _ fs.FileInfo) bool { return true }

func isOwn(fs.FileInfo) bool { return true }

// StatusTime knows only of writes on this system.
func StatusTime(info fs.FileInfo) int64 { return info.ModTime().UnixNano() }

// LabsMachine needs Linux.
func LabsMachine() *Machine { return nil }
