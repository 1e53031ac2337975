package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A Source writes n bytes of one blob to w, from an offset on. They may be wrong, and it may fail midway.
type Source func(ctx context.Context, offset, n int64, w io.Writer) error

// A Fetch gets one blob, piece by piece. Workers, the lab and nodes all use it.
type Fetch struct {
	Digest Digest
	Size   int64
	// List may be nil. Then only the blob's digest shows wrong bytes, at the end.
	List piece.List
	// Reuse, if not nil, has pieces on the caller's own disk.
	Reuse *piece.Reuse
	// Sources are nearest first. Once one has failed or given a wrong piece, the next takes over.
	Sources []Source
	// Recheck, if not nil, tells the last source that its bytes or their number were wrong, so that it checks its copy.
	Recheck func(context.Context) error
	// Parallel is the most pieces that are in flight, and so in memory.
	Parallel int
	// Progress, if not nil, is told of each count of bytes that has arrived or was at hand. Calls may overlap.
	Progress func(bytes int64)

	ways []*way // those of all the Sources but the last, if they are shortcuts
}

// One more piece is asked for at once after each that took less than this, and one fewer after each that took longer.
// On a slow link more would gain nothing, and all of them would be lost if the process ended.
const briskPiece = 2 * time.Second

// To writes the blob to w, in order. Unless it returns nil, whatever w has received must be thrown away.
func (f Fetch) To(ctx context.Context, w io.Writer) error { return f.Finish(ctx, 0, sha256.New(), w) }

// ToFile makes a file the blob. It goes on from what the file has, and leaves there what it has got if it fails.
func (f Fetch) ToFile(ctx context.Context, file *os.File) error {
	for {
		hash := sha256.New()
		have := f.List.CopySound(hash, file)
		if f.List == nil {
			have, _ = Copy(hash, io.NewSectionReader(file, 0, f.Size))
		}
		if err := file.Truncate(have); err != nil {
			return err
		}
		f.progress(have)
		err := f.Finish(ctx, have, hash, io.NewOffsetWriter(file, have))
		if !errors.Is(err, ErrSpoiled) {
			return err
		}
		if err := file.Truncate(0); err != nil {
			return err
		}
		if have == 0 && !f.Doubt() {
			return err
		}
	}
}

// ErrSpoiled is the [ErrMismatch] of a blob that has arrived whole, with a wrong byte that no list showed.
var ErrSpoiled = fmt.Errorf("%w", ErrMismatch)

// Doubt is for after an [ErrSpoiled]. It gives up the nearest source, and reports whether there is a reason to try again.
func (f *Fetch) Doubt() bool {
	if len(f.Sources) > 1 {
		f.Sources, f.ways = f.Sources[1:], f.ways[min(1, len(f.ways)):]
		return true
	}
	rechecked := f.Recheck != nil
	f.Recheck = nil
	return rechecked
}

// Finish is [Fetch.To] from an offset on. hash has had the bytes before that.
func (f Fetch) Finish(ctx context.Context, offset int64, hash hash.Hash, w io.Writer) error {
	if err := f.each(ctx, offset, hashing{hash, w}.take); err != nil {
		return err
	}
	return f.Check(ctx, Digest(hash.Sum(nil)))
}

// hashing hashes a piece while its writer takes it, which often means hashing it too.
type hashing struct {
	hash hash.Hash
	to   io.Writer
}

func (h hashing) take(a *arrival) error {
	var both sync.WaitGroup
	defer both.Wait()
	if !a.fits || !a.Skip(h.hash) {
		both.Go(func() { h.hash.Write(a.data[:a.got]) })
	}
	_, err := h.to.Write(a.data[:a.got])
	return err
}

// Check judges the digest of all that has arrived.
func (f Fetch) Check(ctx context.Context, got Digest) error {
	if got == f.Digest {
		return nil
	}
	if len(f.ways) > 0 {
		f.ways[0].giveUp(ctx, ErrMismatch) // so that a fetch that is begun anew does not take the same way
	}
	if len(f.Sources) == 1 && f.Recheck != nil {
		if err := f.Recheck(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("blob %x: %w: got digest %x", f.Digest, ErrSpoiled, got)
}

// An arrival is one piece in flight.
type arrival struct {
	piece.Piece
	data []byte
	got  int  // the bytes of data that are worth keeping, even after an error
	fits bool // all of data has been checked against the piece
	err  error
	took time.Duration
	done chan struct{}
}

var arrivals = sync.Pool{New: func() any { return new(arrival) }}

// Rest writes the blob to w from an offset on. The caller has to end with [Fetch.Check].
func (f Fetch) Rest(ctx context.Context, offset int64, w io.Writer) error {
	return f.each(ctx, offset, func(a *arrival) error {
		_, err := w.Write(a.data[:a.got])
		return err
	})
}

// each gives take the pieces from an offset on, in order.
func (f Fetch) each(ctx context.Context, offset int64, take func(*arrival) error) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run := &fetching{Fetch: f, recheck: sync.OnceValue(func() error { return f.Recheck(ctx) })}

	var flying []*arrival
	var stride int64 // what the link moves in half of briskPiece; unchecked pieces are joined up to that
	for left, window := f.piecesFrom(offset), 1; len(left)+len(flying) > 0; flying = flying[1:] {
		for ; len(left) > 0 && len(flying) < window; left = left[1:] {
			a := arrivals.Get().(*arrival)
			a.Piece, a.done = left[0], make(chan struct{})
			for len(left) > 1 && f.List == nil && a.Size+left[1].Size <= stride {
				a.Size, left = a.Size+left[1].Size, left[1:]
			}
			a.data = slices.Grow(a.data[:0], int(a.Size))[:a.Size]
			flying = append(flying, a)
			running.Go(func() {
				began := time.Now()
				a.got, a.err = run.get(ctx, a)
				a.took = time.Since(began)
				close(a.done)
			})
		}
		a := flying[0]
		<-a.done
		if err := take(a); err != nil || a.err != nil {
			return cmp.Or(a.err, err)
		}
		stride = min(piece.MaxBytes, a.Size*int64(briskPiece/2)/int64(max(a.took, 1)))
		if a.took < briskPiece && window < f.Parallel {
			window++
		} else if a.took >= briskPiece && window > 1 {
			window--
		}
		arrivals.Put(a)
	}
	return nil
}

// unchecked is the digest of bytes that no list names. Only the blob's digest checks them.
var unchecked Digest

func (f Fetch) piecesFrom(offset int64) piece.List {
	l := f.List
	if l == nil && f.Size <= 2*piece.WholeBytes { // cutting would save little, and leave the pieces unchecked
		l = piece.List{{Digest: f.Digest, Size: f.Size}}
	} else if l == nil {
		for at := int64(0); at < f.Size; at += piece.WholeBytes {
			l = append(l, piece.Piece{Digest: unchecked, Offset: at, Size: min(piece.WholeBytes, f.Size-at)})
		}
	}
	if l = l.From(offset); len(l) > 0 && l[0].Offset < offset {
		return append(piece.List{{Digest: unchecked, Offset: offset, Size: l[0].End() - offset}}, l[1:]...)
	}
	return l
}

// fetching is what the pieces of one call share.
type fetching struct {
	Fetch
	nearest atomic.Int64 // the first source that has not failed
	recheck func() error
}

// get fills an arrival with its piece.
func (f *fetching) get(ctx context.Context, a *arrival) (int, error) {
	p, data := a.Piece, a.data
	if a.fits = false; f.Reuse.Read(p, data) {
		f.progress(p.Size)
		return len(data), ctx.Err()
	}
	fits := func() bool {
		a.fits = p.Digest != unchecked && p.Is(data)
		return a.fits || p.Digest == unchecked
	}
	last := int64(len(f.Sources) - 1)
	for i := f.nearest.Load(); i < last; i = f.nearest.Load() {
		if n, err := f.read(ctx, f.Sources[i], p.Offset, data); err == nil && fits() {
			return n, nil
		}
		f.nearest.CompareAndSwap(i, i+1)
	}
	n, err := f.read(ctx, f.Sources[last], p.Offset, data)
	if wrong := errors.Is(err, ErrMismatch) || err == nil && !fits(); !wrong || f.Recheck == nil {
		return n, err
	}
	// If the piece is the same again, it is the list that is wrong. The blob's digest decides.
	if err := f.recheck(); err != nil {
		return 0, err
	}
	return f.read(ctx, f.Sources[last], p.Offset, data)
}

// read fills data from one source. After a break it goes on, for as long as bytes arrive. But
// rather than wait twice for a source that has stalled, it lets the next one try.
func (f *fetching) read(ctx context.Context, from Source, offset int64, data []byte) (int, error) {
	to := &filling{data, f.progress}
	err := persist(ctx, func() (advanced bool, err error) {
		left := len(to.rest)
		switch err = from(ctx, offset+int64(len(data)-left), int64(left), to); {
		case len(to.rest) == 0:
			return true, nil
		case err == nil:
			err = io.ErrUnexpectedEOF
		}
		return len(to.rest) < left && !errors.Is(err, ErrStalled), err
	})
	return len(data) - len(to.rest), err
}

func (f Fetch) progress(bytes int64) {
	if f.Progress != nil && bytes > 0 {
		f.Progress(bytes)
	}
}

// filling is a writer into a buffer of fixed size.
type filling struct {
	rest     []byte
	progress func(int64)
}

func (w *filling) Write(p []byte) (int, error) {
	n := copy(w.rest, p)
	w.rest = w.rest[n:]
	if w.progress(int64(n)); n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, nil
}
