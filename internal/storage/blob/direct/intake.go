package direct

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

// Each part but the last has this size, unless there would be more than S3's 10,000.
const leastPartBytes, maxParts = 8 << 20, 10_000

// A sending is one caller's upload of one blob.
type sending struct {
	sender string
	digest blob.Digest
	size   int64
}

func (s sending) partBytes() int64 { return max(leastPartBytes, s.size/maxParts+1) }

// part returns the number and the span of the part that has an offset.
func (s sending) part(offset int64) (int, transfer.Span) {
	from := offset - offset%s.partBytes()
	return int(from/s.partBytes()) + 1, transfer.Span{From: from, To: min(from+s.partBytes(), s.size)}
}

// An intake is a sending that this process has seen to. Gate.mu guards all but its sending and its origin.
type intake struct {
	sending
	origin  blob.Origin
	upload  s3.Upload
	checked bool      // the upload has ended, and its object is the blob
	touched time.Time // by its sender

	// When it was last asked for by an entry to come, and when and in which era it was last copied for one.
	deposited, copied time.Time
	era               blob.Era
}

func (in *intake) object() blob.Object { return blob.Object{Key: in.upload.Key, Size: in.size} }

// intakeOf returns a copy.
func (g *Gate) intakeOf(s sending) (_ intake, found bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, in := range g.intakes[s.digest] {
		if in.sending == s {
			in.touched = time.Now()
			return *in, true
		}
	}
	return intake{}, false
}

func (g *Gate) remember(in intake) {
	g.forget(in)
	g.mu.Lock()
	defer g.mu.Unlock()
	in.touched = time.Now()
	delete(g.opening, in.sending)
	g.intakes[in.digest] = append(g.intakes[in.digest], &in)
}

func (g *Gate) forget(in intake) {
	g.mu.Lock()
	defer g.mu.Unlock()
	others := slices.DeleteFunc(g.intakes[in.digest], func(other *intake) bool { return other.upload.Key == in.upload.Key })
	if g.intakes[in.digest] = others; len(others) == 0 {
		delete(g.intakes, in.digest)
	}
}

func (g *Gate) chargeWrite(s sending) error {
	return g.budget.charge(account{s.sender, s.digest, true}, spareURLs+triesPerPart*s.size/s.partBytes(), 0, time.Now())
}

// advance takes a sending as far as it can go, and returns the parts that are missing. With none, the blob has arrived.
func (g *Gate) advance(ctx context.Context, s sending) (missing []transfer.Span, err error) {
	release, err := g.turns.Take(ctx, s, 1)
	if err != nil {
		return nil, err
	}
	defer release()
	brief, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	in, found := g.intakeOf(s)
	if !found {
		if in, err = g.open(brief, s); err != nil {
			g.failedToOpen(s)
			return nil, err
		}
		g.remember(in)
	}
	if in.checked {
		return nil, nil
	}
	var parts []s3.Part
	if in.upload.ID != "" {
		if parts, err = g.bucket.Parts(brief, in.upload); err == nil {
			missing = s.missing(parts)
		}
	}
	if err == nil && len(missing) == 0 {
		err = g.finish(ctx, in, parts)
	}
	if errors.Is(err, s3.ErrGone) { // it was swept, or an answer was lost; the next call looks again
		g.forget(in)
	}
	return missing, err
}

func (s sending) missing(parts []s3.Part) (missing []transfer.Span) {
	sizes := map[int]int64{}
	for _, p := range parts {
		sizes[p.PartNumber] = p.Size
	}
	for offset := int64(0); offset < s.size; offset += s.partBytes() {
		if number, span := s.part(offset); sizes[number] != span.To-span.From {
			missing = append(missing, span)
		}
	}
	return missing
}

// open finds what the sender has left with any node, or else begins an upload. The key names the
// sender, so that nobody is credited with another's bytes. It ends at random, so it is written once.
func (g *Gate) open(ctx context.Context, s sending) (in intake, err error) {
	in = intake{sending: s, origin: g.store.OriginOf(s.sender)}
	if err := cmp.Or(g.checkWaste(in), g.chargeWrite(s)); err != nil {
		return in, err
	}
	prefix := s3.Incoming + g.mac("sending", g.cluster.EraOf(s.digest).History, s) + "."
	for u, err := range g.bucket.Unfinished(ctx, prefix) {
		in.upload = u
		return in, err
	}
	for o, err := range g.bucket.List(ctx, prefix) {
		if in.upload.Key = o.Key; err != nil || o.Size == s.size {
			return in, err
		}
	}
	in.upload, err = g.bucket.Begin(ctx, prefix+rand.Text())
	return in, err
}

// finish ends an upload that has all its parts, and checks it.
func (g *Gate) finish(ctx context.Context, in intake, parts []s3.Part) error {
	if err := g.chargeWrite(in.sending); err != nil {
		return err
	}
	if in.upload.ID != "" {
		ctx, cancel := whileCopying(ctx, in.size)
		defer cancel()
		if err := g.bucket.Complete(ctx, in.upload, parts); err != nil {
			return err
		}
		in.upload.ID = ""
		g.remember(in)
	}
	sound, err := g.isSound(ctx, in.digest, in.object())
	if err != nil {
		return err
	} else if !sound {
		g.discard(ctx, in)
		return fmt.Errorf("%w: the bucket was given other bytes than those of %x", transfer.ErrMismatch, in.digest)
	}
	in.checked = true
	g.remember(in)
	return nil
}

// isSound has the store hash an object if it can, and otherwise reads it. See journal/who-checks-an-upload.md.
func (g *Gate) isSound(ctx context.Context, d blob.Digest, o blob.Object) (bool, error) {
	if g.hashes(o.Size) {
		ctx, cancel := whileCopying(ctx, o.Size)
		defer cancel()
		if got, err := g.bucket.Hash(ctx, o); err != nil || got != (blob.Digest{}) {
			return got == d, err
		}
	}
	return g.cluster.IsSound(ctx, d, o)
}

func (g *Gate) hashes(size int64) bool { return g.Abilities().Hashes && size <= s3.MaxHashedBytes }

// whileCopying limits work inside the store, whose progress cannot be seen.
func whileCopying(ctx context.Context, size int64) (context.Context, context.CancelFunc) {
	const slowestBytesPerSecond = 1 << 20
	return context.WithTimeout(ctx, bucketTimeout+time.Duration(size/slowestBytesPerSecond)*time.Second)
}

// signPart returns the URL for the part that has an offset.
func (g *Gate) signPart(ctx context.Context, s sending, offset int64) (*url.URL, error) {
	in, _ := g.intakeOf(s)
	if in.upload.ID == "" {
		return nil, fmt.Errorf("%w: ask which parts are missing first", transfer.ErrUnavailable)
	}
	if err := g.chargeWrite(s); err != nil {
		return nil, err
	}
	number, span := s.part(offset)
	return g.bucket.SignPart(ctx, in.upload, number, span.To-span.From)
}
