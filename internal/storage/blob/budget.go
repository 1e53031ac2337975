package blob

import (
	"context"
	"encoding/hex"
	"io"
	"os"
	"slices"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// allow lets a write begin, if that leaves the ledger's reserve. Every write to the disk but the ledger's own asks here.
func (s *Store) allow(from Origin, bytes int) (done func(), err error) {
	s.room.writing.Add(int64(bytes))
	done = func() { s.room.writing.Add(-int64(bytes)) }
	if err := s.makeRoom(from); err != nil {
		done()
		return nil, err
	}
	return done, nil
}

// temporary is the origin of what the node writes for a while. It may never fit, and is then tried again and again, so it pushes out no upload that is in use.
var temporary = Origin{Party: "this node's temporary files"}

// AllowTemporary is the budget of gatherings, the referee and trusted replays.
func (s *Store) AllowTemporary(bytes int) (done func(), err error) { return s.allow(temporary, bytes) }

// removeCorrupt makes room for a sound copy of d by deleting the one that was set aside, and reports whether it did.
// That may be the last there is, so it goes only once this node has itself read a sound one elsewhere.
func (c *Cluster) removeCorrupt(ctx context.Context, d Digest) bool {
	path := c.store.path(d) + corruptSuffix
	if _, err := os.Stat(path); err != nil {
		return false
	}
	removed, _ := c.store.remove(d, path, standing{leased: func() bool { return false }, wanted: true, spare: func() bool { return c.isSoundElsewhere(ctx, d) }})
	if removed {
		c.log.Info("deleted a corrupt copy, to make room for a sound one", "blob", hex.EncodeToString(d[:]))
	}
	return removed
}

func (c *Cluster) isSoundElsewhere(ctx context.Context, d Digest) bool {
	if c.bucket != nil {
		if has, _ := c.hasSoundObject(ctx, d); has {
			return true
		}
	}
	return slices.ContainsFunc(c.peers, func(peer string) bool {
		r := transfer.NewRemote(c.client, peer, d)
		r.Local = true
		size, err := r.Head(ctx)
		if err != nil {
			return false
		}
		f, err := r.Fetch(ctx, size)
		return err == nil && f.To(ctx, io.Discard) == nil
	})
}
