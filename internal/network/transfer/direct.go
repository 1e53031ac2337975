package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/storage/piece"
)

const (
	maxPlacesBytes = 16 << 10
	// A cache is silent while it fetches for another worker. After 70 s it lets the next one fetch that slice
	// (proxy_cache_lock_age in deploy/nginx/cache.conf), and this is time for both.
	cachePatience = 140 * time.Second
	// A bucket is silent while the last of a part drains from the sender's buffers.
	bucketPatience = 2 * StallTimeout
)

func (r Remote) ofPlaces() Remote {
	r.url += PlacesSuffix
	return r
}

func (r Remote) places(ctx context.Context, method string, header http.Header) (p Places, _ error) {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r.ofPlaces(), method, nil, 0, header)
	if err != nil {
		return p, err
	} else if response.StatusCode != http.StatusOK {
		return p, responseError(response)
	}
	text, err := x.readAll(maxPlacesBytes)
	if err == nil {
		err = json.Unmarshal(text, &p)
	}
	return p, err
}

// A signpost keeps a blob's places fresh during one fetch.
type signpost struct {
	Remote
	size int64

	mu      sync.Mutex
	latest  Places
	askedAt time.Time
}

func (s *signpost) read(ctx context.Context) (Places, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.Sub(s.askedAt) > SignedLifetime/2 {
		latest, err := s.places(ctx, http.MethodGet, http.Header{})
		if err != nil {
			return Places{}, err
		}
		s.latest, s.askedAt = latest, now
	}
	return s.latest, nil
}

// addShortcuts puts the cache and the bucket before a fetch's sources, if they are to be had.
func (r Remote) addShortcuts(ctx context.Context, f *Fetch) (unlisted bool, _ error) {
	ways := r.shortcuts
	if ways == nil || f.Size < LeastShortcutBytes {
		return false, nil
	}
	s := &signpost{Remote: r, size: f.Size}
	places, err := s.read(ctx)
	if errors.Is(err, ErrStalled) {
		return false, err // any other error will come again from the node itself
	}
	add := func(w *way, source Source) {
		f.Sources, f.ways = append([]Source{source}, f.Sources...), append([]*way{w}, f.ways...)
	}
	if places.Bucket != "" && ways.bucket.isOpen() {
		add(&ways.bucket, s.fromBucket)
	}
	if places.Cached != "" && ways.cacheURL != "" && ways.cache.isOpen() {
		add(&ways.cache, s.fromCache)
	}
	return places.Bucket != "" && !places.Listed && len(f.ways) > 0, nil
}

func (s *signpost) fromBucket(ctx context.Context, offset, n int64, w io.Writer) error {
	places, err := s.read(ctx)
	if err != nil {
		return err
	} else if places.Bucket == "" {
		return ErrRefused
	}
	x := newExchange(ctx)
	defer x.end()
	return s.take(ctx, &s.shortcuts.bucket, x, places.Bucket, http.Header{}, offset, n, w)
}

func (s *signpost) fromCache(ctx context.Context, offset, n int64, w io.Writer) error {
	places, err := s.read(ctx)
	if err != nil {
		return err
	}
	x, began := newExchange(ctx), time.Now()
	defer x.end()
	defer everyFewSeconds(ctx, func(ctx context.Context) {
		if _, err := (Remote{client: s.shortcuts.web, url: s.shortcuts.cacheURL + "/livez"}).Head(ctx); err == nil && time.Since(began) < cachePatience {
			x.alive()
		}
	})()
	return s.take(ctx, &s.shortcuts.cache, x, s.shortcuts.cacheURL+places.Cached, http.Header{HeaderTicket: {places.Ticket}}, offset, n, w)
}

// take gives a way up unless some bytes have come by it.
func (s *signpost) take(ctx context.Context, by *way, x *exchange, url string, header http.Header, offset, n int64, w io.Writer) error {
	got, err := Remote{client: s.shortcuts.web, url: url}.get(x, header, s.size, offset, n, w)
	if err != nil && (got == 0 || errors.Is(err, ErrStalled)) {
		return by.giveUp(ctx, err)
	}
	return err
}

// Deposit is [Remote.Upload] for a blob that the node need not have itself. It goes straight to the bucket if it can.
func (r Remote) Deposit(ctx context.Context, size int64, list piece.List, src io.ReaderAt) error {
	if r.shortcuts == nil || size < LeastShortcutBytes || !r.shortcuts.bucket.isOpen() {
		return r.Upload(ctx, size, list, src)
	}
	return r.blame(Send(ctx, src, bucketSink{r, size, list}, nodeSink{r, size, list}))
}

// A bucketSink sends each part to a URL that the node signs. The node says which are missing, and checks the whole.
type bucketSink nodeSink

func (bucketSink) Parallel() int { return piecesAtOnce }

func (s bucketSink) header(name, value string) http.Header {
	return http.Header{HeaderLength: {strconv.FormatInt(s.size, 10)}, name: {value}}
}

func (s bucketSink) Missing(ctx context.Context) ([]Span, error) {
	return nodeSink(s).offer(ctx, s.ofPlaces())
}

func (s bucketSink) Put(ctx context.Context, span Span, data io.Reader) error {
	places, err := s.places(ctx, http.MethodPost, s.header(HeaderOffset, strconv.FormatInt(span.From, 10)))
	if err != nil {
		return err
	}
	defer everyFewSeconds(ctx, func(ctx context.Context) { s.places(ctx, http.MethodPost, s.header(HeaderMoving, "1")) })()
	x := newPatientExchange(ctx, bucketPatience)
	defer x.end()
	response, err := x.do(Remote{client: s.shortcuts.web, url: places.Bucket}, http.MethodPut, data, span.To-span.From, http.Header{})
	if err == nil && response.StatusCode != http.StatusOK {
		err = responseError(response)
	}
	if err != nil {
		return s.shortcuts.bucket.giveUp(ctx, err)
	}
	return nil
}
