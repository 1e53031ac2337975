package blob

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
)

// A standing is all that decides whether one copy of a blob may be deleted, from a node's disk
// or from the bucket. The sweeps, and the search for room, only choose which copy to ask about.
type standing struct {
	// leased says that somebody counts on this very copy, for a read or for an entry that is yet to be logged (lease.go).
	leased func() bool
	// wanted says that the ledger names the blob, is about to, or has a backup's pin. A ledger that may be behind wants everything.
	wanted bool
	// unknown says that the copy may have been stored for an entry that this ledger lacks, as after
	// a restore of yesterday's backup. Only an object in the bucket can be that: see [Era].
	unknown bool
	// spare, if not nil, makes sure that another copy is sound, and will stay.
	spare func() bool
}

// mayGo is the one rule for deletion. The last sound copy stays until a ledger that knows of it has given it up.
// A lease rests on clocks, so it only spares work: what is not wanted also needs a [clearance], unless it is in a cache.
func (s standing) mayGo() bool {
	return !s.leased() && (!s.wanted && !s.unknown || s.spare != nil && s.spare())
}

// remove deletes a file of d if it may go, and reports whether it did.
func (s *Store) remove(d Digest, path string, copy standing) (bool, error) {
	if !copy.mayGo() {
		return false, nil
	}
	// A lease is taken under this lock, and one may have been while another copy was being read.
	s.names[d[0]].Lock()
	defer s.names[d[0]].Unlock()
	if copy.leased() {
		return false, nil
	}
	err := os.Remove(path)
	if !s.Has(d) {
		s.unconfirmed.Delete(d)
		s.room.end(s.room.stakeOf(d))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// clearedAtOnce keeps the entries of a sweep short.
const clearedAtOnce = 256

// A clearance gathers the deletions that may take a blob's last copy, and carries out those that the log agrees to.
type clearance struct {
	clear     func([]Digest) (map[Digest]bool, error)
	digests   []Digest
	deletions []func() error
}

// add takes the deletion of a copy that has been seen already. A copy that is stored or confirmed later must outlive it.
func (c *clearance) add(d Digest, deletion func() error) error {
	if c.digests, c.deletions = append(c.digests, d), append(c.deletions, deletion); len(c.digests) < clearedAtOnce {
		return nil
	}
	return c.flush()
}

func (c *clearance) flush() error {
	digests, deletions := c.digests, c.deletions
	if c.digests, c.deletions = nil, nil; len(digests) == 0 {
		return nil
	}
	cleared, err := c.clear(digests)
	for i, d := range digests {
		if cleared[d] {
			err = cmp.Or(err, deletions[i]())
		}
	}
	return err
}

func clearAll(_ context.Context, digests []Digest) (map[Digest]bool, error) {
	cleared := map[Digest]bool{}
	for _, d := range digests {
		cleared[d] = true
	}
	return cleared, nil
}

func (c *Cluster) newClearance(ctx context.Context) *clearance {
	return &clearance{clear: func(digests []Digest) (map[Digest]bool, error) { return c.Clear(ctx, digests) }}
}
