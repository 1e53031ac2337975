package blob

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A part is the draft of a large transfer. Its file's name says whose it is, so that it outlives the
// process. It is never synced, and is hashed again before it is used: a crash may have torn it.

const partName = "of-%x-%d-by-%x-%s" // digest, size, uploader and chance

// earlier is the origin of the parts that were there at the start, until their senders are back.
var earlier = Origin{Party: "(before the restart)"}

func (s *Store) newPart(key uploadKey) (*draft, error) {
	if key.size <= piece.WholeBytes {
		return s.newDraft()
	}
	name := fmt.Sprintf(partName, key.digest, key.size, "."+key.uploader, rand.Text())
	_ = os.Mkdir(filepath.Join(s.dir, partsDir), 0o700) // or else the next line fails
	return s.openPart(name, os.O_CREATE)
}

func (s *Store) openPart(name string, flag int) (*draft, error) {
	file, err := os.OpenFile(filepath.Join(s.dir, partsDir, name), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, diskError(err)
	}
	return s.draftIn(file), nil
}

// findParts makes idle uploads of the parts that an earlier process left.
func (s *Store) findParts() {
	entries, _ := os.ReadDir(filepath.Join(s.dir, partsDir))
	for _, entry := range entries {
		if !s.findPart(entry.Name()) {
			removeLeftover(filepath.Join(s.dir, partsDir), entry)
		}
	}
}

func (s *Store) findPart(name string) bool {
	var key uploadKey
	var digest, uploader []byte
	if _, err := fmt.Sscanf(name, partName, &digest, &key.size, &uploader, new(string)); err != nil || len(digest) != len(Digest{}) {
		return false
	}
	key.digest, key.uploader = Digest(digest), string(uploader[1:])
	w, err := s.openPart(name, 0)
	if err != nil {
		return false
	}
	w.size, _ = w.file.Seek(0, io.SeekEnd)
	w.size, w.unread = max(0, min(w.size, key.size-1)), true // the last byte is what has it committed
	s.room.begin(w, earlier)
	s.room.grow(w.stake, w.size)
	if twin, _ := s.uploads.claim(key); twin != nil {
		twin.discard()
	}
	s.uploads.release(key, w)
	return true
}

// expect says how a draft with no hashed bytes gets its list. An offered one is kept only if it comes from a node.
// If a lab could choose the cut, it could tell from the list that is served whether somebody else has sent the same bytes.
func (w *draft) expect(size int64, offered piece.List, fromNode bool) {
	switch w.offered = offered; {
	case offered != nil && fromNode:
	case (w.from.Submitter || offered != nil && !offered.IsFixed()) && size > piece.WholeBytes:
		w.cutter = piece.ByContent()
		w.hashes = io.MultiWriter(w.hash, w.cutter)
	case size > piece.MaxBytes || offered != nil:
		w.cutter = piece.Chained(w.hash)
		w.hashes = w.cutter
	}
}

// reread hashes a part from before a restart. With a list, it keeps only the pieces that are sound.
func (w *draft) reread() error {
	had := io.NewSectionReader(w.file, 0, w.size)
	if w.unread = false; w.offered != nil {
		w.size = w.offered.CopySound(w.hashes, had)
	} else {
		w.size, _ = transfer.Copy(w.hashes, had)
	}
	w.store.room.grow(w.stake, w.size)
	if _, err := w.file.Seek(w.size, io.SeekStart); err != nil {
		return diskError(err)
	}
	if err := w.file.Truncate(w.size); err != nil {
		return diskError(err)
	}
	return nil
}

// An offer is what a sender says of a blob before its bytes. The zero offer says nothing.
type offer struct {
	list     piece.List
	fromNode bool
	// mayRead reports whether pieces may be taken from a blob, for a sender that is no node.
	mayRead func(Digest) bool
	// afresh gives up what the sender has sent before.
	afresh bool
	// keep, if not nil, is given the whole draft in place of the store.
	keep func(*draft) error
}

// prepare returns the draft to go on with, given the one that was idle, if any. It discards that on an error.
func (s *Store) prepare(w *draft, key uploadKey, o offer) (_ *draft, err error) {
	if w == nil {
		if w, err = s.newPart(key); err != nil {
			return nil, err
		}
	} else if !w.unread {
		return w, nil // its first list stays, or each new one would have it hashed again
	}
	s.room.end(w.stake)
	w.stake = nil
	s.room.begin(w, s.OriginOf(key.uploader))
	w.expect(key.size, o.list, o.fromNode)
	w.reuse = s.reuseFor(o)
	if w.unread {
		if err := w.reread(); err != nil {
			w.discard()
			return nil, err
		}
	}
	return w, nil
}

// reuseFor asks whether a blob may be read before it touches that. So the answer to an offer, and the
// blob that is made of it, depend only on blobs that the sender could download anyway.
func (s *Store) reuseFor(o offer) *piece.Reuse {
	return s.lists.Reuse(o.list, func(d Digest) (piece.Blob, error) {
		switch {
		case !o.fromNode && !o.mayRead(d):
			return nil, transfer.ErrMissing
		case s.Elsewhere != nil && !s.Has(d):
			return s.Elsewhere(d)
		}
		return s.OpenUnchecked(d)
	})
}

// HasMostOf reports whether an uploader would have to send this node under half of a blob, and the node has ample room for it.
func (s *Server) HasMostOf(uploader string, list piece.List) bool {
	reuse := s.store.reuseFor(s.offerOf(uploader, list))
	var had, size int64
	for _, p := range list {
		if size += p.Size; reuse.Has(p) {
			had += p.Size
		}
	}
	free, _ := s.store.room.measure()
	return 2*had > size && free > 2*size+maxReserveBytes
}

func (s *Server) offerOf(uploader string, list piece.List) offer {
	return offer{list: list, fromNode: s.ForNodes, mayRead: func(d Digest) bool { return !s.mustSend(uploader, d) }}
}

// fillIn appends pieces from other blobs, until it comes to one that has to be sent.
func (w *draft) fillIn(ctx context.Context) error {
	var data []byte
	for _, p := range w.offered.From(w.size) {
		if !w.reuse.Has(p) || ctx.Err() != nil {
			break
		}
		release, err := w.store.checks.turn(ctx) // a small request can cost gigabytes of this
		if err != nil {
			return err
		}
		data = slices.Grow(data[:0], int(p.Size))[:p.Size]
		found := w.reuse.Read(p, data)
		if found {
			_, err = w.Write(data[w.size-p.Offset:])
		}
		if release(); !found || err != nil {
			return err
		}
	}
	return nil
}

// missing returns what the draft of a blob of this size has to be sent.
func (w *draft) missing(size int64) (spans []transfer.Span) {
	for _, p := range w.offered.From(w.size) {
		switch last := len(spans) - 1; {
		case w.reuse.Has(p):
		case last >= 0 && spans[last].To == p.Offset:
			spans[last].To = p.End()
		default:
			spans = append(spans, transfer.Span{From: max(p.Offset, w.size), To: p.End()})
		}
	}
	if spans == nil {
		return []transfer.Span{{From: w.size, To: size}}
	}
	return spans
}
