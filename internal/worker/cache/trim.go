package cache

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/piece"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const maxSpareFiles = 1024

var ownName = regexp.MustCompile(`^[0-9a-f]{64}$`)

// Needs is what the worker has a use for just now.
type Needs struct {
	// Blobs are never removed: an answer could not wait for their download.
	Blobs []*pb.Content
	// FreeBytes is what those and the traces leave of the worker's disk.
	FreeBytes int64
}

// MakeRoom removes the files that have to make way for what the worker needs now.
func (ca *Cache) MakeRoom() {
	if !ca.slight.Load() {
		ca.trim(true)
	}
}

// DropSpare removes all the files that are not needed.
func (ca *Cache) DropSpare() { ca.trim(false) }

// trim removes files that are not needed. With keepSome, it keeps those used last that fit in SpareBytes. Large ones may
// also have all the disk that is free, since tomorrow's batch will want the same input, or nearly the same.
func (ca *Cache) trim(keepSome bool) {
	ca.trimming.Lock()
	defer ca.trimming.Unlock()
	entries, _ := os.ReadDir(ca.cfg.Dir)
	needs, needed := ca.cfg.Needs(), map[string]bool{}
	for _, c := range needs.Blobs {
		needed[ca.path(c.Sha256)] = true
	}
	ca.mu.Lock()
	for path := range ca.busy {
		needed[path] = true
	}
	growing := len(ca.busy) > 0
	ca.mu.Unlock()

	var spare []fs.FileInfo
	var allBytes, keptBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		blob := strings.TrimSuffix(strings.TrimSuffix(entry.Name(), partSuffix), makerSuffix)
		if err != nil || info.IsDir() || !ownName.MatchString(blob) {
			continue
		}
		if allBytes += info.Size(); !needed[filepath.Join(ca.cfg.Dir, blob)] {
			spare = append(spare, info)
		}
	}
	slices.SortFunc(spare, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for i, file := range spare {
		room := ca.cfg.SpareBytes
		if file.Size() > piece.WholeBytes {
			room = max(room, needs.FreeBytes)
		}
		if keepSome && keptBytes+file.Size() <= room && i+1 < maxSpareFiles {
			keptBytes += file.Size()
		} else {
			allBytes -= file.Size()
			ca.remove(file.Name())
		}
	}
	ca.slight.Store(allBytes <= ca.cfg.SpareBytes && !growing)
}

func (ca *Cache) remove(name string) {
	path := filepath.Join(ca.cfg.Dir, name)
	os.Remove(path)
	ca.sound.Delete(path)
	if d, err := hex.DecodeString(name); err == nil && len(d) == len(piece.Digest{}) {
		ca.lists.Remove(piece.Digest(d))
	}
}
