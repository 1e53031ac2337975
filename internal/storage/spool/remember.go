package spool

import (
	"os"
	"sync"
)

// A smaller file is packed again in a moment.
const rememberedBytes = 32 << 20

// packedFiles has the latest packedFile of each path. One `exec` runs its first job many times, and it takes minutes to pack 50 GB.
// Only runs on this machine use these. What is submitted is always read afresh.
var packedFiles sync.Map

type packedFile struct {
	*Input
	info os.FileInfo // from before it was read
}

func (f packedFile) standsFor(now os.FileInfo) bool {
	return os.SameFile(f.info, now) && f.info.Size() == now.Size() && f.info.Mode() == now.Mode() && f.info.ModTime().Equal(now.ModTime())
}

// rememberedInput is [InputWithout] that reads a large file only once, unless it changes.
func rememberedInput(local, without string) (*Input, error) {
	info, err := os.Stat(local)
	if err != nil || !info.Mode().IsRegular() || info.Size() < rememberedBytes {
		return InputWithout(local, without)
	}
	if known, ok := packedFiles.Load(local); ok && known.(packedFile).standsFor(info) {
		return known.(packedFile).Input, nil
	}
	input, err := InputOfPath(local)
	if err == nil {
		packedFiles.Store(local, packedFile{input, info})
	}
	return input, err
}
