package blob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/piece"
)

const (
	keepAliveInterval = 2 * time.Second
	maxKeepAlive      = 10 * time.Minute // so that a hung disk does not pass for a slow one
	progressInterval  = time.Second
)

// A Server serves a store at /blobs/{digest in hex}.
//
// GET returns a blob, or a Range of it. HEAD says whether this node has a copy.
//
// PUT stores its body, and answers 204 once the blob is durable on this node.
// To send a blob in parts, give its size as Upload-Length and the part's place
// as Upload-Offset. Until the blob is whole the answer is 409, with the
// Upload-Offset to go on from; a PUT with no body just asks for that.
//
// The same path with /pieces after it is the blob's [piece.List]. GET returns that, or 204 if this node has none.
// POST offers one, with Upload-Length, and is answered like a PUT with no body. But the node then fills in the
// pieces that it has, and the body of the 409 has the spans that are left to PUT. A node may PUT a list, to have it kept.
type Server struct {
	// Progress, if set before serving, is told about once a second how much of
	// an upload has arrived. The count falls if the uploader starts again.
	Progress func(uploader string, d Digest, receivedBytes int64)
	// DiskFailed, if set before serving, is told of each upload that this node's disk could not take.
	DiskFailed func(error)
	// Senders, if set before serving, says who has to send a blob even if it is here
	// already, to show that they have its bytes and not just its digest.
	Senders interface {
		MustSend(uploader string, d Digest) bool
		HasSent(uploader string, d Digest)
	}
	// ForNodes, if set before serving, says that every caller is a node, whose lists need not be made again.
	ForNodes bool

	store     *Store
	authorize func(r *http.Request, d Digest, upload bool, size int64) (uploader string, err error)
	fetch     func(context.Context, Digest) error
	// See [Cluster.ForPeers].
	fetchForNoBucket func(context.Context, Digest) error
}

// Handler returns a server for store.
//
// authorize sees every request first; size is that of the whole upload, which
// the server then enforces, or [transfer.UnknownSize] for a read. The name it returns
// keeps one uploader's unfinished uploads from another's. Its errors reach the
// client as [transfer.ErrRefused], unless they match [transfer.ErrUnavailable] or [transfer.ErrMissing].
//
// fetch, if not nil, is called when a GET finds no copy.
func Handler(
	store *Store,
	authorize func(r *http.Request, d Digest, upload bool, size int64) (uploader string, err error),
	fetch func(context.Context, Digest) error,
) *Server {
	return &Server{store: store, authorize: authorize, fetch: fetch}
}

// Authorize is the function that [Handler] was given.
func (s *Server) Authorize(r *http.Request, d Digest, upload bool, size int64) (string, error) {
	return s.authorize(r, d, upload, size)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		// Even a refused body gets drained, and must not hold the connection for ever.
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transfer.StallTimeout))
	}
	name, ofList := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, transfer.PathPrefix), transfer.ListSuffix)
	d, ok := ParseDigest(name)
	switch {
	case !ok:
		http.Error(w, "want "+transfer.PathPrefix+" and a SHA-256 in hex", http.StatusBadRequest)
	case ofList && r.Method == http.MethodGet:
		s.getList(w, r, d)
	case ofList && (r.Method == http.MethodPost || r.Method == http.MethodPut && s.ForNodes):
		s.offer(w, r, d)
	case ofList:
		w.Header().Set("Allow", "GET, POST")
		http.Error(w, "want GET or POST", http.StatusMethodNotAllowed)
	case s.ForNodes && d == askForRoom && s.store.cluster.Load().isShortOfRoom():
		WriteError(w, errNoRoom, 0)
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		s.get(w, r, d)
	case r.Method == http.MethodPut:
		s.put(w, r, d)
	default:
		w.Header().Set("Allow", "GET, HEAD, PUT")
		http.Error(w, "want GET, HEAD or PUT", http.StatusMethodNotAllowed)
	}
}

func (s *Server) get(w http.ResponseWriter, r *http.Request, d Digest) {
	if _, err := s.authorize(r, d, false, transfer.UnknownSize); err != nil {
		WriteError(w, err, http.StatusForbidden)
		return
	}
	s.Send(w, r, d)
}

// Send answers a GET or a HEAD that has been authorized.
func (s *Server) Send(w http.ResponseWriter, r *http.Request, d Digest) {
	if strings.Contains(r.Header.Get("Range"), ",") {
		// ServeContent would read these from a goroutine that outlives the
		// request, and a deadline set from there panics an HTTP/2 server.
		http.Error(w, "want one range at a time", http.StatusRequestedRangeNotSatisfiable)
		return
	}
	open := func(d Digest) (*os.File, error) { return s.store.openFor(r.Context(), d) }
	if r.Method == http.MethodHead || r.Header.Get("Range") != "" && r.Header.Get(transfer.HeaderCheck) == "" {
		open = s.store.OpenUnchecked // a few bytes asked for must not cost a reading of them all
	}
	f, err := s.open(w, r, d, open)
	if err != nil {
		WriteError(w, err, http.StatusServiceUnavailable)
		return
	}
	defer f.Close()
	// A worker chose these bytes, so a browser must never take them for a page.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, d))
	out := &outgoing{file: f, conn: http.NewResponseController(w)}
	if http.ServeContent(w, r, "", time.Time{}, out); errors.Is(out.err, syscall.EIO) {
		s.store.Suspect(r.Context(), d) // the caller sees only a transfer that broke
	}
}

// open fetches a blob first if it has to, and may.
func (s *Server) open(w http.ResponseWriter, r *http.Request, d Digest, open func(Digest) (*os.File, error)) (*os.File, error) {
	var fetch func(context.Context, Digest) error
	if r.Header.Get(transfer.HeaderNoBucket) != "" {
		fetch = s.fetchForNoBucket
	} else if r.Method == http.MethodGet && r.Header.Get(transfer.HeaderLocal) == "" {
		fetch = s.fetch
	}
	return Heartbeat(w, r, func() (*os.File, error) {
		defer s.store.hold(d)()
		f, err := open(d)
		if fetch == nil || !NeedsCopy(err) {
			return f, err
		}
		if err := fetch(r.Context(), d); err != nil {
			return nil, err
		}
		return open(d)
	})
}

func (s *Server) getList(w http.ResponseWriter, r *http.Request, d Digest) {
	if _, err := s.authorize(r, d, false, transfer.UnknownSize); err != nil {
		WriteError(w, err, http.StatusForbidden)
		return
	}
	list := s.store.List(d)
	if list == nil { // it may come with the blob
		f, err := s.open(w, r, d, s.store.OpenUnchecked)
		if err != nil {
			WriteError(w, err, http.StatusServiceUnavailable)
			return
		}
		f.Close()
		list = s.store.List(d)
	}
	if list == nil || list.IsChained() && r.Header.Get(transfer.HeaderChained) == "" {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Write(list.Encode())
}

func (s *Server) offer(w http.ResponseWriter, r *http.Request, d Digest) {
	size := transfer.HeaderInt(r.Header, transfer.HeaderLength, -1)
	if size <= 0 {
		http.Error(w, "want the blob's size as Upload-Length", http.StatusBadRequest)
		return
	}
	uploader, err := s.authorize(r, d, true, size)
	if err != nil {
		WriteError(w, err, http.StatusForbidden)
		return
	}
	key := uploadKey{uploader, d, size}
	encoded, release, err := ReadList(r.Context(), &incoming{server: s, key: key, body: r.Body, conn: http.NewResponseController(w)}, size)
	defer release()
	if err != nil {
		WriteError(w, err, http.StatusServiceUnavailable)
		return
	}
	list, err := piece.Decode(encoded, size)
	if err != nil {
		WriteError(w, err, http.StatusBadRequest)
		return
	}
	if r.Method == http.MethodPut {
		s.store.KeepList(d, list)
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if r.Header.Get(transfer.HeaderKeepAlive) != "" && !s.ForNodes {
		w.WriteHeader(http.StatusProcessing) // or a client would begin at another node too, while this one copies
	}
	missing, err := Heartbeat(w, r, func() ([]transfer.Span, error) {
		if _, err := s.store.resume(r.Context(), key, s.mustSend(uploader, d)); !errors.Is(err, transfer.ErrIncomplete) {
			return nil, err
		}
		return s.store.consider(r.Context(), key, s.offerOf(uploader, list))
	})
	if !errors.Is(err, transfer.ErrIncomplete) {
		s.endUpload(w, key, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusConflict)
	json.NewEncoder(w).Encode(missing)
}

// ReadList reads the list of pieces that a request offers for a blob of this size. The caller's connection is charged for it until release is called.
func ReadList(ctx context.Context, body io.Reader, size int64) (encoded []byte, release func(), err error) {
	const copies = 4 // as it is read, decoded and answered
	mostBytes := piece.MaxListBytes(size)
	release = limit.Hold(ctx, copies*int(mostBytes))
	encoded, err = io.ReadAll(io.LimitReader(body, mostBytes+1))
	return encoded, release, err
}

func (s *Server) mustSend(uploader string, d Digest) bool {
	return s.Senders != nil && s.Senders.MustSend(uploader, d)
}

func (s *Server) put(w http.ResponseWriter, r *http.Request, d Digest) {
	size, offset := transfer.HeaderInt(r.Header, transfer.HeaderLength, r.ContentLength), transfer.HeaderInt(r.Header, transfer.HeaderOffset, 0)
	if offset < 0 || size < offset {
		http.Error(w, "want Content-Length, or an Upload-Offset within Upload-Length", http.StatusBadRequest)
		return
	}
	uploader, err := s.authorize(r, d, true, size)
	if err != nil {
		WriteError(w, err, http.StatusForbidden)
		return
	}
	key := uploadKey{uploader, d, size}
	have, err := Heartbeat(w, r, func() (int64, error) {
		if r.ContentLength == 0 && size > 0 {
			return s.store.resume(r.Context(), key, s.mustSend(uploader, d))
		}
		part := &incoming{server: s, key: key, received: offset, body: r.Body, conn: http.NewResponseController(w)}
		return s.store.receive(r.Context(), key, offset, part)
	})
	if !errors.Is(err, transfer.ErrIncomplete) {
		s.endUpload(w, key, err)
		return
	}
	w.Header().Set(transfer.HeaderOffset, strconv.FormatInt(have, 10))
	http.Error(w, err.Error(), http.StatusConflict)
}

func (s *Server) endUpload(w http.ResponseWriter, key uploadKey, err error) {
	switch {
	case err == nil:
		if s.Senders != nil {
			s.Senders.HasSent(key.uploader, key.digest)
		}
		w.WriteHeader(http.StatusNoContent)
	default:
		if errors.Is(err, ErrDisk) && !errors.Is(err, errEvicted) && s.DiskFailed != nil {
			s.DiskFailed(err)
		}
		WriteError(w, err, http.StatusServiceUnavailable)
	}
}

// WriteError answers with the status that suits an error, or else with the one given.
func WriteError(w http.ResponseWriter, err error, status int) {
	switch {
	case errors.Is(err, ErrDisk):
		status = http.StatusInsufficientStorage
	case errors.Is(err, transfer.ErrUnavailable):
		status = http.StatusServiceUnavailable
	case errors.Is(err, transfer.ErrMissing):
		status = http.StatusNotFound
	case errors.Is(err, transfer.ErrMismatch):
		status = http.StatusUnprocessableEntity
	}
	http.Error(w, err.Error(), status)
}

// Heartbeat shows the client that this node is alive during work, for hashing,
// syncing or fetching a blob may take minutes. work must not write to w.
func Heartbeat[T any](w http.ResponseWriter, r *http.Request, work func() (T, error)) (T, error) {
	if r.Header.Get(transfer.HeaderKeepAlive) != "" {
		ctx, cancel := context.WithTimeout(r.Context(), maxKeepAlive)
		var pulsing sync.WaitGroup
		defer pulsing.Wait()
		defer cancel()
		pulsing.Go(func() {
			for notify.Sleep(ctx, keepAliveInterval) {
				w.WriteHeader(http.StatusProcessing)
			}
		})
	}
	return work()
}

// incoming is an upload's body. It gives up on a stalled client and reports progress.
type incoming struct {
	server   *Server
	key      uploadKey
	body     io.Reader
	conn     *http.ResponseController
	received int64
	reported time.Time
	err      error
}

func (in *incoming) Read(p []byte) (n int, _ error) {
	if in.err != nil {
		return 0, in.err // a deadline set after the end would cut an HTTP/1 connection later
	}
	_ = in.conn.SetReadDeadline(time.Now().Add(transfer.StallTimeout))
	n, in.err = in.body.Read(p)
	in.received += int64(n)
	if report := in.server.Progress; report != nil && n > 0 && (in.received == in.key.size || time.Since(in.reported) >= progressInterval) {
		in.reported = time.Now()
		report(in.key.uploader, in.key.digest, in.received)
	}
	return n, in.err
}

// outgoing is a download's content. It gives up on a client that stops reading.
type outgoing struct {
	file     *os.File
	conn     *http.ResponseController
	extended time.Time
	err      error // of the latest read
}

func (out *outgoing) Read(p []byte) (n int, _ error) {
	if time.Since(out.extended) >= progressInterval {
		out.extended = time.Now()
		_ = out.conn.SetWriteDeadline(out.extended.Add(transfer.StallTimeout))
	}
	n, out.err = out.file.Read(p)
	return n, out.err
}

func (out *outgoing) Seek(offset int64, whence int) (int64, error) {
	return out.file.Seek(offset, whence)
}
