package ledgertest

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// A History is a digest of every state that a ledger has been in.
type History [sha256.Size]byte

// Add takes in the store after an entry, or the part that has changed, and what the ledger said that the entry had touched.
func (h *History) Add(s Store, changes ledger.Changes) {
	sum := sha256.New()
	sum.Write(h[:])
	for _, key := range slices.Sorted(maps.Keys(s)) {
		fmt.Fprint(sum, len(key), len(s[key]), " ", key)
		sum.Write(s[key])
	}
	for _, job := range changes.Jobs {
		fmt.Fprint(sum, ledger.IDOf(job))
	}
	fmt.Fprint(sum, changes.Workers)
	for _, blob := range changes.Blobs {
		fmt.Fprint(sum, blob.Sha256, blob.Named, blob.Evidence)
	}
	sum.Sum(h[:0])
}

func (h History) String() string { return fmt.Sprintf("%x", h[:8]) }
