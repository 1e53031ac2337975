package offdisk

import "os"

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
