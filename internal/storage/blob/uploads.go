package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

const (
	maxActiveUploadsEach = 256  // requests of one uploader that are writing
	maxIdleUploadsEach   = 64   // broken uploads kept for one uploader
	maxIdleUploads       = 2048 // and for all together; each holds a file open
	idleUploadLifetime   = time.Hour
)

// An uploadKey includes the uploader, because a wrong byte shows only at the
// end: in a shared draft, anyone could spoil anyone's upload.
type uploadKey struct {
	uploader string
	digest   Digest
	size     int64
}

type idleUpload struct {
	*draft
	since time.Time
}

// uploads holds the drafts of resumable uploads between and during requests.
type uploads struct {
	mu         sync.Mutex
	active     map[uploadKey]chan struct{} // closed on release
	activeEach map[string]int
	idle       map[uploadKey]idleUpload
}

// resume returns how many bytes of an upload are here, with errIncomplete, or
// nil if the whole blob is durable. It waits for any part still being written.
// With mustSend, a copy that is here already does not count.
func (s *Store) resume(ctx context.Context, key uploadKey, mustSend bool) (int64, error) {
	for {
		have, released := s.uploads.peek(key)
		if released != nil {
			select {
			case <-released:
				continue
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		if mustSend {
			return have, transfer.ErrIncomplete
		}
		release, err := s.takeTurn(ctx, key.digest)
		if err != nil {
			return 0, err
		}
		defer release()
		if err := s.confirmTo(s.OriginOf(key.uploader), key.digest, key.size); !NeedsCopy(err) {
			return key.size, err
		}
		return have, transfer.ErrIncomplete
	}
}

// receive writes a part that starts at offset, and answers like resume. Offset
// 0 starts the upload afresh. It never waits for another request, because its
// unread body would use up the window of an HTTP/2 connection that they share.
func (s *Store) receive(ctx context.Context, key uploadKey, offset int64, part io.Reader) (have int64, _ error) {
	err := s.extend(key, offer{afresh: offset == 0}, func(w *draft) (err error) {
		if offset == w.size {
			if err = w.fill(part, key.size); err == nil {
				err = w.fillIn(ctx)
			}
		}
		have = w.size
		return err
	})
	return have, err
}

// consider answers an offer with what is missing, and [transfer.ErrIncomplete], unless the blob can be made of pieces that are here.
func (s *Store) consider(ctx context.Context, key uploadKey, o offer) (missing []transfer.Span, _ error) {
	err := s.extend(key, o, func(w *draft) error {
		err := w.fillIn(ctx)
		missing = w.missing(key.size)
		return err
	})
	return missing, err
}

// extend lets write add to the draft of an upload. It commits the draft if that makes it whole, and otherwise keeps it.
func (s *Store) extend(key uploadKey, o offer, write func(*draft) error) error {
	w, err := s.uploads.claim(key)
	if err != nil {
		return err
	}
	var resumable *draft
	defer func() { s.uploads.release(key, resumable) }()
	if o.afresh && w != nil && w.size > 0 {
		w.discard()
		w = nil
	}
	if w, err = s.prepare(w, key, o); err != nil {
		return err
	}
	err = write(w)
	if w.size < key.size && !errors.Is(err, ErrDisk) && !errors.Is(err, transfer.ErrMismatch) {
		if err = errors.Join(transfer.ErrIncomplete, err); w.size > 0 || w.offered != nil {
			resumable = w
			return err
		}
	}
	defer w.discard()
	switch {
	case w.size < key.size, errors.Is(err, transfer.ErrMismatch), errors.Is(err, transfer.ErrMissing):
		return err
	case o.keep != nil:
		return o.keep(w)
	}
	return w.commit(key.digest, key.size)
}

// peek returns the length of an idle upload, or the channel of an active one.
func (u *uploads) peek(key uploadKey) (have int64, released <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if idle, ok := u.idle[key]; ok {
		return idle.size, nil
	}
	return 0, u.active[key]
}

// underWay returns the channel of some active upload of a blob, or nil.
func (u *uploads) underWay(d Digest) (released <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for key, released := range u.active {
		if key.digest == d {
			return released
		}
	}
	return nil
}

// claim makes the caller the upload's only writer, and returns its draft if it has one.
func (u *uploads) claim(key uploadKey) (*draft, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.active == nil {
		u.active, u.activeEach, u.idle = map[uploadKey]chan struct{}{}, map[string]int{}, map[uploadKey]idleUpload{}
	}
	if u.active[key] != nil {
		return nil, transfer.ErrIncomplete
	}
	if u.activeEach[key.uploader] >= maxActiveUploadsEach {
		return nil, fmt.Errorf("%w: more than %d uploads at once", transfer.ErrUnavailable, maxActiveUploadsEach)
	}
	u.active[key] = make(chan struct{})
	u.activeEach[key.uploader]++
	w := u.idle[key].draft
	delete(u.idle, key)
	return w, nil
}

// release ends a claim, and keeps w, unless it is nil, for the uploader's return.
func (u *uploads) release(key uploadKey, w *draft) {
	if w != nil {
		u.expire(idleUploadLifetime)
	}
	u.mu.Lock()
	close(u.active[key])
	delete(u.active, key)
	if u.activeEach[key.uploader]--; u.activeEach[key.uploader] == 0 {
		delete(u.activeEach, key.uploader)
	}
	var evicted *draft
	if w != nil {
		evicted = u.park(key, w)
	}
	u.mu.Unlock()
	if evicted != nil {
		evicted.discard()
	}
}

// park adds an idle upload. Over a limit, it evicts one of the same uploader's.
// Its list stays in memory, and an uploader's quota counts a digest once. So only the last size that was given for one is kept.
func (u *uploads) park(key uploadKey, w *draft) (evicted *draft) {
	u.idle[key] = idleUpload{w, time.Now()}
	own, oldest := 0, key
	for other, idle := range u.idle {
		if other.uploader == key.uploader && other.digest == key.digest && other != key {
			delete(u.idle, other)
			return idle.draft
		}
		if other.uploader == key.uploader {
			own++
			if other != key && (oldest == key || idle.since.Before(u.idle[oldest].since)) {
				oldest = other
			}
		}
	}
	if own > maxIdleUploadsEach || len(u.idle) > maxIdleUploads {
		evicted = u.idle[oldest].draft
		delete(u.idle, oldest)
	}
	return evicted
}

// expire discards the uploads that have been idle for age or longer.
func (u *uploads) expire(age time.Duration) {
	var expired []*draft
	u.mu.Lock()
	now := time.Now()
	for key, idle := range u.idle {
		if now.Sub(idle.since) >= age {
			expired = append(expired, idle.draft)
			delete(u.idle, key)
		}
	}
	u.mu.Unlock()
	for _, w := range expired {
		w.discard()
	}
}
