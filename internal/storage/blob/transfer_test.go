package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A node is a store behind a real socket, whose requests a test can tamper with.
type node struct {
	*httptest.Server
	store    *Store
	handler  *Server
	tamper   func(http.ResponseWriter, *http.Request) http.ResponseWriter
	received atomic.Int64 // bytes of request bodies
}

func allowAll(r *http.Request, _ Digest, _ bool, _ int64) (string, error) {
	return r.Header.Get("Uploader"), nil
}

func newNode(t testing.TB, http2 bool, samples ...sample) *node {
	n := &node{store: newStore(t, samples...)}
	n.handler = Handler(n.store, allowAll, nil)
	n.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.Clone(r.Context())
		if n.tamper != nil {
			w = n.tamper(w, r)
		}
		body := r.Body
		r.Body = io.NopCloser(readerFunc(func(p []byte) (int, error) {
			read, err := body.Read(p)
			n.received.Add(int64(read))
			return read, err
		}))
		n.handler.ServeHTTP(w, r)
	}))
	n.EnableHTTP2 = http2
	n.StartTLS()
	t.Cleanup(n.Close)
	return n
}

func (n *node) upload(t testing.TB, b sample) error {
	return transfer.Upload(t.Context(), n.Client(), n.URL, b.digest, b.size, b.reader())
}

func (n *node) download(t testing.TB, b sample) error {
	var got bytes.Buffer
	err := transfer.Download(t.Context(), n.Client(), n.URL, b.digest, b.size, &got)
	if err == nil && !bytes.Equal(got.Bytes(), b.data) {
		t.Errorf("Download succeeded with %d wrong bytes", got.Len())
	}
	return err
}

// request speaks to the node as curl would. header is names and values in turn.
func (n *node) request(t testing.TB, method string, d Digest, body []byte, header ...string) (int, []byte) {
	t.Helper()
	r, err := http.NewRequest(method, fmt.Sprintf("%s/blobs/%x", n.URL, d), bytes.NewReader(body))
	must(t, err)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := n.Client().Do(r)
	must(t, err)
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return response.StatusCode, reply
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// tornResponse breaks the response after left bytes.
type tornResponse struct {
	http.ResponseWriter
	left int
}

func (w *tornResponse) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	if w.left -= n; w.left == 0 {
		http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func overBothProtocols(t *testing.T, test func(t *testing.T, http2 bool)) {
	t.Run("HTTP/1.1", func(t *testing.T) { test(t, false) })
	t.Run("HTTP/2", func(t *testing.T) { test(t, true) })
}

func TestBlobsMakeTheRoundTripAndTravelOnce(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, http2 bool) {
		n := newNode(t, http2)
		var reported atomic.Int64
		n.handler.Progress = func(_ string, _ Digest, received int64) { reported.Store(received) }
		for _, size := range []int64{0, 1, transfer.BufferBytes, 2<<20 + 1} {
			b := newSample(1, size)
			wantError(t, n.download(t, b), transfer.ErrMissing)
			n.received.Store(0)
			must(t, n.upload(t, b))
			must(t, n.upload(t, b))
			must(t, n.download(t, b))
			if n.received.Load() != size || reported.Load() != size {
				t.Errorf("%d bytes: %d travelled, %d were reported", size, n.received.Load(), reported.Load())
			}
		}
	})
}

func TestTornTransfersResumeWhereTheyBroke(t *testing.T) {
	long.Test(t)
	overBothProtocols(t, func(t *testing.T, http2 bool) {
		const each = 100_000
		n, b := newNode(t, http2), newSample(1, (transfer.MaxFruitlessTries+1)*each+1)
		n.tamper = func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
			r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, each), readerFunc(func([]byte) (int, error) {
				if r.ContentLength > each {
					n.CloseClientConnections()
				}
				return 0, io.ErrUnexpectedEOF
			})))
			return &tornResponse{w, each}
		}
		must(t, n.upload(t, b))
		if n.received.Load() != b.size {
			t.Errorf("%d bytes travelled for %d", n.received.Load(), b.size)
		}
		must(t, n.download(t, b))
	})
}

func TestAnotherUploaderCannotSpoilAnUpload(t *testing.T) {
	n, b, garbage := newNode(t, true), newSample(1, 1000), newSample(2, 1000)
	for _, step := range []struct {
		uploader, offset string
		part             []byte
		want             int
	}{
		{"alice", "0", b.data[:400], http.StatusConflict},
		{"mallory", "400", garbage.data[:100], http.StatusConflict},
		{"mallory", "0", garbage.data, http.StatusUnprocessableEntity},
		{"mallory", "0", garbage.data[:700], http.StatusConflict},
		{"alice", "300", b.data[300:], http.StatusConflict},
		{"alice", "400", b.data[400:], http.StatusNoContent},
		{"mallory", "700", garbage.data[700:], http.StatusUnprocessableEntity},
	} {
		status, reply := n.request(t, http.MethodPut, b.digest, step.part, "Uploader", step.uploader, transfer.HeaderLength, "1000", transfer.HeaderOffset, step.offset)
		if status != step.want {
			t.Fatalf("%s at %s: %d %s", step.uploader, step.offset, status, reply)
		}
	}
	must(t, n.download(t, b))
}

func TestAnUploadOutlivesItsOwnEarlierGarbage(t *testing.T) {
	n, b := newNode(t, true), newSample(1, 1000)
	n.request(t, http.MethodPut, b.digest, []byte("garbage"), transfer.HeaderLength, "1000")
	must(t, n.upload(t, b))
}

func TestOneUploaderMaySendABlobSeveralTimesAtOnce(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, http2 bool) {
		n, b := newNode(t, http2), newSample(1, 3<<20)
		errs := make(chan error, 4)
		for range cap(errs) {
			go func() { errs <- n.upload(t, b) }()
		}
		for range cap(errs) {
			must(t, <-errs)
		}
	})
}

func TestWrongDigestsAndLyingSizesAreRefused(t *testing.T) {
	n, b := newNode(t, true), newSample(1, 1000)
	lies := []sample{{b.data, b.digest, b.size - 1}, {b.data, b.digest, b.size + 1}, {b.data, b.digest, 0}}
	for _, lie := range append(lies, sample{newSample(2, 1000).data, b.digest, b.size}) {
		wantError(t, n.upload(t, lie), transfer.ErrMismatch)
	}
	if status, _ := n.request(t, http.MethodPut, b.digest, b.data, transfer.HeaderLength, "10"); status != http.StatusUnprocessableEntity || n.store.Has(b.digest) {
		t.Errorf("more bytes than were authorized: %d", status)
	}
	must(t, n.upload(t, b))
	for _, lie := range lies {
		wantError(t, n.upload(t, lie), transfer.ErrMismatch)
		wantError(t, n.download(t, lie), transfer.ErrMismatch)
	}
	must(t, n.download(t, b))
}

func TestDownloadDoesNotBelieveTheServer(t *testing.T) {
	b := newSample(1, 1000)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(newSample(2, 1000).data) }))
	defer liar.Close()
	wantError(t, transfer.Download(t.Context(), liar.Client(), liar.URL, b.digest, b.size, io.Discard), transfer.ErrMismatch)
}

func TestTheCallersOwnFileErrorsAreNeitherRetriedNorBlamedOnTheNode(t *testing.T) {
	b := newSample(1, 1000)
	n := newNode(t, true, b)
	var requests atomic.Int64
	n.tamper = func(w http.ResponseWriter, _ *http.Request) http.ResponseWriter { requests.Add(1); return w }
	closed, err := os.Open(n.store.path(b.digest))
	must(t, err)
	closed.Close()
	err = transfer.Download(t.Context(), n.Client(), n.URL, b.digest, b.size, closed)
	wantError(t, err, os.ErrClosed)
	if requests.Load() != 1 || strings.Contains(err.Error(), n.URL) {
		t.Errorf("%d requests, and the error %q", requests.Load(), err)
	}
	wantError(t, transfer.Upload(t.Context(), n.Client(), n.URL, Digest{}, b.size, closed), os.ErrClosed)
}

func TestNothingMovesWithoutAuthorization(t *testing.T) {
	held, fresh := newSample(1, 1000), newSample(2, 1000)
	for cause, want := range map[error]error{errors.New("not yours"): transfer.ErrRefused, transfer.ErrUnavailable: transfer.ErrUnavailable} {
		n := newNode(t, true, held)
		n.handler.authorize = func(*http.Request, Digest, bool, int64) (string, error) { return "", cause }
		wantError(t, n.upload(t, fresh), want)
		wantError(t, n.download(t, held), want)
		if status, _ := n.request(t, http.MethodHead, held.digest, nil); status == http.StatusOK || n.received.Load() != 0 {
			t.Errorf("HEAD: %d; %d bytes received", status, n.received.Load())
		}
	}
}

func TestAGetReplacesACorruptCopyBeforeSendingAByte(t *testing.T) {
	b := newSample(1, 1000)
	n := newNode(t, true, b)
	n.handler.fetch = func(context.Context, Digest) error { return n.store.Put(b.digest, b.size, b.reader()) }
	rot(t, n.store, b)
	must(t, n.download(t, b))
}

func TestPlainHTTPClientsCanPutAndGet(t *testing.T) {
	n, b := newNode(t, false), newSample(1, 1000)
	if status, _ := n.request(t, http.MethodPut, b.digest, b.data); status != http.StatusNoContent {
		t.Errorf("PUT: %d", status)
	}
	if status, got := n.request(t, http.MethodGet, b.digest, nil, "Range", "bytes=10-19"); status != http.StatusPartialContent || !bytes.Equal(got, b.data[10:20]) {
		t.Errorf("one range: %d", status)
	}
	if status, _ := n.request(t, http.MethodGet, b.digest, nil, "Range", "bytes=0-1,5-6"); status != http.StatusRequestedRangeNotSatisfiable {
		t.Errorf("two ranges: %d", status)
	}
}

// Whatever parts arrive, the name is only ever given to the right bytes, and
// the upload can still be finished.
func FuzzUploadParts(f *testing.F) {
	b := sample{data: []byte("0123456789"), size: 10}
	s := newStore(f)
	b.digest = sha256.Sum256(b.data)
	f.Add("10", "0", []byte("0123"), "4", []byte("456789"))
	f.Add("", "", []byte("0123456789!"), "-1", []byte{})
	f.Add("9223372036854775807", "0", []byte("x"), "9223372036854775807", []byte("y"))
	f.Fuzz(func(t *testing.T, length, offset1 string, part1 []byte, offset2 string, part2 []byte) {
		must(t, s.lose(b.digest))
		put := func(length, offset string, part []byte) (stored bool) {
			r, w := httptest.NewRequest(http.MethodPut, fmt.Sprintf("/blobs/%x", b.digest), bytes.NewReader(part)), httptest.NewRecorder()
			r.Header.Set(transfer.HeaderLength, length)
			r.Header.Set(transfer.HeaderOffset, offset)
			Handler(s, allowAll, nil).ServeHTTP(w, r)
			stored = w.Code == http.StatusNoContent
			if (stored || s.Has(b.digest)) && !holds(s, b) {
				t.Fatalf("status %d without the right bytes", w.Code)
			}
			return stored
		}
		put(length, offset1, part1)
		put(length, offset2, part2)
		if !put("10", "0", b.data) {
			t.Fatal("the right bytes were refused")
		}
	})
}
