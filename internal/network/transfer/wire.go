// Package transfer moves blobs, as pieces. It has the one fetcher ([Fetch]) and the one sender ([Send]),
// which go on where a transfer broke, and the headers and errors that they share with the server in package blob.
package transfer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// A Digest is the SHA-256 of a blob, and its only name.
type Digest = [32]byte

// PathPrefix is where a node's blob server expects to be mounted.
const PathPrefix = "/blobs/"

// ListSuffix makes the path of a blob that of its list of pieces.
const ListSuffix = "/pieces"

const (
	HeaderLength = "Upload-Length"
	HeaderOffset = "Upload-Offset"
	// HeaderKeepAlive asks for "102 Processing" while the server works. It is not
	// the default, because many HTTP clients take a 102 for the final answer.
	HeaderKeepAlive = "Twinstep-Keep-Alive"
	// HeaderLocal forbids the server to fetch, lest two nodes wait for each other.
	HeaderLocal = "Twinstep-Local"
	// HeaderNoBucket says that the caller is a node that cannot look in the bucket itself.
	HeaderNoBucket = "Twinstep-No-Bucket"
	// HeaderCheck has the server check all of its copy before it sends a range.
	HeaderCheck = "Twinstep-Check"
	// HeaderChained says that the caller can use a chained list. To any other, a blob with such a list has none.
	HeaderChained = "Twinstep-Chained"

	StallTimeout = 20 * time.Second // of silence, after which either end gives up
)

var (
	// ErrMissing means that there is no intact copy. It matches [fs.ErrNotExist].
	ErrMissing = fmt.Errorf("no such blob: %w", fs.ErrNotExist)
	// ErrMismatch means that some bytes do not have the digest or size claimed for them.
	ErrMismatch = errors.New("the bytes do not match the blob's digest and size")
	// ErrIncomplete is the answer to a part that did not finish its upload.
	ErrIncomplete = errors.New("the upload is incomplete")
	// ErrRefused means that the node does not let this caller have or store this blob.
	ErrRefused = errors.New("the node refused the blob request")
	// ErrUnavailable means that a later try, or another node, may do better.
	ErrUnavailable = errors.New("the blob is unavailable for now")
	// ErrRemoteDisk means that the node could not store the blob.
	ErrRemoteDisk = errors.New("the node's disk is full or failing")
)

// HeaderInt returns a header's value, absent if there is none, or -1 if it is no number.
func HeaderInt(h http.Header, name string, absent int64) int64 {
	if h.Get(name) == "" {
		return absent
	}
	n, err := strconv.ParseInt(h.Get(name), 10, 64)
	if err != nil {
		return -1
	}
	return n
}

// BufferBytes is the size of the buffer that [Copy] uses.
const BufferBytes = 128 << 10

var buffers = sync.Pool{New: func() any { return new([BufferBytes]byte) }}

// Copy is [io.Copy] with a large buffer that is used again.
func Copy(w io.Writer, r io.Reader) (int64, error) {
	buffer := buffers.Get().(*[BufferBytes]byte)
	defer buffers.Put(buffer)
	// The wrappers hide WriteTo and ReadFrom, which would allocate buffers of their own.
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, buffer[:])
}
