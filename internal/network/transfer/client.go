package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/retry"
)

// UnknownSize may be given for the size of a blob to read: the digest alone
// then says when it is whole. Only a trusted server should be asked that way.
const UnknownSize = -1

// MaxFruitlessTries are in a row; a transfer that advances is never given up.
const MaxFruitlessTries = 3

var resuming = retry.Backoff{First: 100 * time.Millisecond, Max: 300 * time.Millisecond}

// Upload sends the blob in src to the node at baseURL, and returns nil once it
// is durable there. It sends only what the node lacks, even if an earlier call
// sent the rest, and resumes after a broken connection. It gives up when the
// upload stops advancing, so that the caller can try another node.
//
// Credentials are the business of client's transport. It should have no Timeout.
func Upload(ctx context.Context, client *http.Client, baseURL string, d Digest, size int64, src io.ReaderAt) error {
	remote := NewRemote(client, baseURL, d)
	var furthest int64
	return remote.Persist(ctx, func() (advanced bool, err error) {
		offset, err := remote.put(ctx, size, 0, http.NoBody, 0)
		if !errors.Is(err, ErrIncomplete) {
			return false, err
		}
		advanced, furthest = offset > furthest, max(offset, furthest)
		_, err = remote.put(ctx, size, offset, io.NewSectionReader(src, offset, size-offset), size-offset)
		if offset > 0 && errors.Is(err, ErrMismatch) {
			// An earlier call may have sent the wrong bytes. The node has dropped them.
			return true, ErrIncomplete
		}
		return advanced, err
	})
}

// Download writes the blob to dst, and resumes and gives up as [Upload] does.
// Unless it returns nil, whatever dst has received must be thrown away.
func Download(ctx context.Context, client *http.Client, baseURL string, d Digest, size int64, dst io.Writer) error {
	remote := NewRemote(client, baseURL, d)
	hash := sha256.New()
	var have int64
	err := remote.Persist(ctx, func() (advanced bool, err error) {
		n, err := remote.Get(ctx, size, have, io.MultiWriter(dst, hash))
		have += n
		return n > 0, err
	})
	if got := Digest(hash.Sum(nil)); err == nil && got != d {
		return fmt.Errorf("%s: %w: got digest %x", remote.url, ErrMismatch, got)
	}
	return err
}

// A Remote is one blob on one node.
type Remote struct {
	client *http.Client
	url    string
	Local  bool // see HeaderLocal
}

// NewRemote returns the blob with digest d on the node at baseURL.
func NewRemote(client *http.Client, baseURL string, d Digest) Remote {
	return Remote{client: client, url: fmt.Sprintf("%s%s%x", strings.TrimSuffix(baseURL, "/"), PathPrefix, d)}
}

// Persist repeats try for as long as that promises to help.
func (r Remote) Persist(ctx context.Context, try func() (advanced bool, err error)) error {
	fruitless := 0
	for range resuming.Tries(ctx) {
		advanced, err := try()
		if err == nil {
			return nil
		}
		if _, local := errors.AsType[localError](err); local {
			return err // naming the node would send people to the wrong machine
		}
		if fruitless++; advanced {
			fruitless = 0
		}
		if isFinal(err) || fruitless == MaxFruitlessTries || errors.Is(err, ErrStalled) && !advanced {
			return fmt.Errorf("%s: %w", r.url, err)
		}
	}
	return fmt.Errorf("%s: %w", r.url, ctx.Err())
}

// A localError comes from the caller's reader or writer, not from the network.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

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

// Head returns nil if the node has a copy.
func (r Remote) Head(ctx context.Context) error {
	x := newExchange(ctx)
	defer x.end()
	response, err := x.do(r, http.MethodHead, nil, 0, http.Header{})
	if err == nil && response.StatusCode != http.StatusOK {
		return responseError(response)
	}
	return err
}

// Get copies the blob from offset on, and returns how many bytes dst took.
func (r Remote) Get(ctx context.Context, size, offset int64, dst io.Writer) (int64, error) {
	x := newExchange(ctx)
	defer x.end()
	header, want := http.Header{"Accept-Encoding": {"identity"}}, http.StatusOK
	if offset > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		want = http.StatusPartialContent
	}
	response, err := x.do(r, http.MethodGet, nil, 0, header)
	if err != nil {
		return 0, err
	}
	if response.StatusCode != want {
		return 0, responseError(response)
	}
	rest := response.ContentLength
	if rest < 0 || size != UnknownSize && offset+rest != size {
		return 0, fmt.Errorf("%w: the node offers %d bytes, not %d", ErrMismatch, offset+rest, size)
	}
	n, err := Copy(sink{x, dst}, response.Body)
	if n == rest {
		return n, nil
	}
	return n, x.explain(err)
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
