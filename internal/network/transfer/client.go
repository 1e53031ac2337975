package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

// UnknownSize stands for the size of a blob that is asked for by its digest alone.
const UnknownSize = -1

// MaxFruitlessTries are in a row; a transfer that advances is never given up.
const MaxFruitlessTries = 3

var resuming = retry.Backoff{First: 100 * time.Millisecond, Max: 300 * time.Millisecond}

// piecesAtOnce keeps a link of 1 Gbit/s busy over a round trip of 30 ms, even with the smaller pieces of an input.
const piecesAtOnce = 4

// Upload is [Remote.Upload] for a blob that is unlike any other.
func Upload(ctx context.Context, client *http.Client, baseURL string, d Digest, size int64, src io.ReaderAt) error {
	return NewRemote(client, baseURL, d).Upload(ctx, size, nil, src)
}

// Download is [Fetch.To] for a blob on the node at baseURL.
func Download(ctx context.Context, client *http.Client, baseURL string, d Digest, size int64, dst io.Writer) error {
	f, err := NewRemote(client, baseURL, d).Fetch(ctx, size)
	if err != nil {
		return err
	}
	return f.To(ctx, dst)
}

// A Remote is one blob on one node. Credentials are the business of its client, which should have no Timeout.
type Remote struct {
	client *http.Client
	url    string
	digest Digest
	Local  bool // see HeaderLocal
	// NoBucket sends [HeaderNoBucket].
	NoBucket bool

	shortcuts *Shortcuts // nil: none
}

// NewRemote returns the blob with digest d on the node at baseURL.
func NewRemote(client *http.Client, baseURL string, d Digest) Remote {
	return Remote{client: client, digest: d, url: fmt.Sprintf("%s%s%x", strings.TrimSuffix(baseURL, "/"), PathPrefix, d)}
}

// Upload returns nil once the blob in src is durable on the node. With a list, the node takes what it can from the
// caller's other blobs. It gives up when the upload stops advancing, so that the caller can try another node.
func (r Remote) Upload(ctx context.Context, size int64, list piece.List, src io.ReaderAt) error {
	return r.blame(Send(ctx, src, nodeSink{r, size, list}))
}

// Fetch asks the node for the blob's list, and returns the fetch that gets its pieces.
func (r Remote) Fetch(ctx context.Context, size int64) (f Fetch, err error) {
	f = Fetch{Digest: r.digest, Size: size, Sources: []Source{r.source(size)}, Recheck: r.recheck, Parallel: piecesAtOnce}
	if unlisted, err := r.addShortcuts(ctx, &f); unlisted || err != nil {
		return f, r.blame(err)
	}
	if size == 0 {
		_, err = r.Head(ctx) // there is no piece to ask for
	} else if size > piece.WholeBytes {
		err = persist(ctx, func() (_ bool, err error) {
			f.List, err = r.list(ctx, size)
			return false, err
		})
	}
	return f, r.blame(err)
}

// blame names the node in an error, unless that would send people to the wrong machine.
func (r Remote) blame(err error) error {
	if err == nil || isLocal(err) {
		return err
	}
	return fmt.Errorf("%s: %w", r.url, err)
}

// persist repeats try for as long as that promises to help.
func persist(ctx context.Context, try func() (advanced bool, err error)) error {
	fruitless := 0
	for range resuming.Tries(ctx) {
		advanced, err := try()
		if fruitless++; advanced {
			fruitless = 0
		}
		if err == nil || isLocal(err) || isFinal(err) || fruitless == MaxFruitlessTries || errors.Is(err, ErrStalled) && !advanced {
			return err
		}
	}
	return ctx.Err()
}

// A localError comes from the caller's reader or writer, not from the network.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func isLocal(err error) bool {
	_, local := errors.AsType[localError](err)
	return local
}

func isFinal(err error) bool {
	return errors.Is(err, ErrRefused) || errors.Is(err, ErrMissing) || errors.Is(err, ErrMismatch) || errors.Is(err, ErrRemoteDisk)
}

// put sends one part. With ErrIncomplete, it returns the offset to go on from.
func (r Remote) put(ctx context.Context, size, offset int64, part io.Reader, partBytes int64) (int64, error) {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r, http.MethodPut, part, partBytes, http.Header{
		HeaderLength: {strconv.FormatInt(size, 10)},
		HeaderOffset: {strconv.FormatInt(offset, 10)},
	})
	if err != nil {
		return 0, err
	}
	if response.StatusCode == http.StatusNoContent {
		return size, nil
	}
	err = responseError(response)
	if next := HeaderInt(response.Header, HeaderOffset, -1); response.StatusCode == http.StatusConflict && 0 <= next && next < size {
		return next, ErrIncomplete
	}
	return 0, err
}

// A nodeSink takes the bytes in order, so that the node hashes them as they come.
type nodeSink struct {
	Remote
	size int64
	list piece.List
}

func (nodeSink) Parallel() int { return 1 }

func (s nodeSink) Put(ctx context.Context, span Span, data io.Reader) error {
	switch next, err := s.put(ctx, s.size, span.From, data, span.To-span.From); {
	case err == nil:
		return ErrStored
	case next < span.To:
		return err
	}
	return nil
}

func (s nodeSink) Missing(ctx context.Context) ([]Span, error) {
	if s.size <= piece.WholeBytes || len(s.list) < 2 {
		offset, err := s.put(ctx, s.size, 0, http.NoBody, 0)
		if errors.Is(err, ErrIncomplete) {
			return []Span{{offset, s.size}}, nil
		}
		return nil, err
	}
	return s.offer(ctx, s.ofList())
}

// offer posts the list, and returns what the node says is missing.
func (s nodeSink) offer(ctx context.Context, to Remote) (missing []Span, _ error) {
	x, list := newExchange(ctx), s.list.Encode()
	defer x.end()
	response, err := x.do(to, http.MethodPost, bytes.NewReader(list), int64(len(list)), http.Header{HeaderLength: {strconv.FormatInt(s.size, 10)}})
	switch {
	case err != nil || response.StatusCode == http.StatusNoContent:
		return nil, err
	case response.StatusCode != http.StatusConflict:
		return nil, responseError(response)
	}
	text, err := x.readAll(2 * piece.MaxListBytes(s.size))
	if err != nil || json.Unmarshal(text, &missing) != nil || len(missing) == 0 {
		return nil, errors.Join(ErrIncomplete, err)
	}
	return missing, nil
}

// GiveList is for a node that has made the list of a blob in the bucket. A list is a hint, so a failure is no matter.
func (r Remote) GiveList(ctx context.Context, size int64, list piece.List) {
	x, encoded := newExchange(ctx), list.Encode()
	defer x.end()
	_, _ = x.do(r.ofList(), http.MethodPut, bytes.NewReader(encoded), int64(len(encoded)), http.Header{HeaderLength: {strconv.FormatInt(size, 10)}})
}

func (r Remote) ofList() Remote {
	r.url += ListSuffix
	return r
}

// list returns nil if the node has none.
func (r Remote) list(ctx context.Context, size int64) (piece.List, error) {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r.ofList(), http.MethodGet, nil, 0, http.Header{HeaderChained: {"1"}})
	switch {
	case err != nil || response.StatusCode == http.StatusNoContent:
		return nil, err
	case response.StatusCode != http.StatusOK:
		return nil, responseError(response)
	}
	encoded, err := x.readAll(piece.MaxListBytes(size))
	list, _ := piece.Decode(encoded, size) // a bad one is as good as none
	return list, err
}

// Head returns the size of the node's copy.
func (r Remote) Head(ctx context.Context) (int64, error) {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r, http.MethodHead, nil, 0, http.Header{})
	if err != nil {
		return 0, err
	} else if response.StatusCode != http.StatusOK {
		return 0, responseError(response)
	}
	return response.ContentLength, nil
}

func (r Remote) recheck(ctx context.Context) error {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r, http.MethodGet, nil, 0, http.Header{"Range": {"bytes=0-0"}, HeaderCheck: {"1"}})
	if err == nil && response.StatusCode != http.StatusPartialContent && response.StatusCode != http.StatusOK {
		err = responseError(response)
	}
	return r.blame(err)
}

func (r Remote) source(size int64) Source {
	return func(ctx context.Context, offset, n int64, w io.Writer) error {
		x := newExchange(ctx)
		defer x.end()
		_, err := r.get(x, http.Header{}, size, offset, n, w)
		return r.blame(err)
	}
}

// get returns how many bytes it has written.
func (r Remote) get(x *exchange, header http.Header, size, offset, n int64, w io.Writer) (int64, error) {
	want, wantRange := http.StatusOK, ""
	header.Set("Accept-Encoding", "identity")
	if n < size || size > piece.WholeBytes {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+n-1))
		want, wantRange = http.StatusPartialContent, fmt.Sprintf("bytes %d-%d/%d", offset, offset+n-1, size)
	}
	response, err := x.do(r, http.MethodGet, nil, 0, header)
	switch {
	case err != nil:
		return 0, err
	case response.StatusCode != want && (response.StatusCode != http.StatusOK || response.ContentLength != 0): // an empty copy is sent whole
		return 0, responseError(response)
	case response.ContentLength != n || response.Header.Get("Content-Range") != wantRange:
		return 0, fmt.Errorf("%w: its copy does not have %d bytes", ErrMismatch, size)
	}
	if n, err = Copy(sink{x, w}, response.Body); err != nil {
		return n, x.explain(err)
	}
	return n, nil
}

// responseError is the inverse of writeError.
func responseError(response *http.Response) error {
	kind := ErrUnavailable
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
		kind = ErrRefused
	case http.StatusNotFound:
		kind = ErrMissing
	case http.StatusUnprocessableEntity, http.StatusRequestedRangeNotSatisfiable:
		kind = ErrMismatch
	case http.StatusInsufficientStorage:
		kind = ErrRemoteDisk
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	return fmt.Errorf("%w (%s: %s)", kind, response.Status, strings.TrimSpace(string(text)))
}
