package offdisk

import (
	"errors"
	"io/fs"
	"os"
)

// Notes that come from an old image say nothing of what was confirmed since. A seal shows that they do not: it
// names this boot of the machine, and these very files. An image needs another boot, and a copy makes other files.
const sealSuffix, stampSuffix = ".seal", ".stamp"

// Seal is for notes that are known to be current. If it fails, [Notes.Sealed] is false.
func (n *Notes) Seal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own != "" && !sealed(n.own) {
		seal(n.own)
	}
}

// SealIfInUseSinceBoot is for the notes of a release that made no seals. It seals them if the file system shows what a seal would.
func (n *Notes) SealIfInUseSinceBoot() {
	n.mu.Lock()
	defer n.mu.Unlock()
	// With a stamp, this release has run here before, and an old disk has been put back.
	_, err := os.Lstat(n.own + stampSuffix)
	if note, _ := read(n.own + noteSuffix); n.own != "" && errors.Is(err, fs.ErrNotExist) && note != nil && inUseSinceBoot(n.own+noteSuffix) {
		seal(n.own)
	}
}

func seal(path string) {
	if os.WriteFile(path+stampSuffix, nil, 0o600) == nil {
		_ = os.WriteFile(path+sealSuffix, []byte(sealOf(path)), 0o600) // it needs no sync, since a crash of the machine breaks it
	}
}

// Sealed reports whether the notes are those that were sealed, and the machine has run ever since.
func (n *Notes) Sealed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.own != "" && sealed(n.own)
}

func sealed(path string) bool {
	text, _ := os.ReadFile(path + sealSuffix)
	return len(text) > 0 && string(text) == sealOf(path)
}
