package nodeside

import (
	"maps"
	"sync"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// An upload that is not heard of for this long has been given up. One to a bucket is heard of every few seconds.
	uploadLull = 8 * time.Second
	// The speed is that of about so much of the latest time that the link was busy.
	uplinkMemory = 30 * time.Second
)

// An Uplink times a worker's uploads by the bytes that arrive, so the worker can seem quick only by being so.
// The leader chooses by it who sends an output. It is safe for concurrent use, and the zero value is ready.
type Uplink struct {
	mu       sync.Mutex
	open     map[string]upload // by digest
	lastSize int64
	// So many bytes have arrived in so many seconds, until a time.
	bytes, seconds float64
	until          time.Time
}

type upload struct {
	size, arrived int64
	heardAt       time.Time
}

// Begin notes that the worker may send a blob. It may be repeated for each part.
func (u *Uplink) Begin(digest string, size int64, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.dropQuiet(now); len(u.open) == 0 {
		u.open, u.until = map[string]upload{}, now
	}
	u.open[digest], u.lastSize = upload{size, u.open[digest].arrived, now}, size
}

// Arrived notes how much of a blob is here. Of one that goes to a bucket, nothing is until [Uplink.Ended].
func (u *Uplink) Arrived(digest string, bytes int64, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(digest, bytes, now)
}

// Ended notes that a blob is whole.
func (u *Uplink) Ended(digest string, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.advance(digest, u.open[digest].size, now)
	delete(u.open, digest)
}

func (u *Uplink) advance(digest string, bytes int64, now time.Time) {
	up, ok := u.open[digest]
	if !ok {
		return
	}
	if more := min(bytes, up.size) - up.arrived; more > 0 {
		kept := min(1, uplinkMemory.Seconds()/(u.seconds+1))
		u.bytes, u.seconds = kept*u.bytes+float64(more), kept*u.seconds+max(now.Sub(u.until).Seconds(), 0)
		up.arrived, u.until = up.arrived+more, now
	}
	up.heardAt = now
	u.open[digest] = up
}

func (u *Uplink) dropQuiet(now time.Time) {
	maps.DeleteFunc(u.open, func(_ string, up upload) bool { return now.Sub(up.heardAt) > uploadLull })
}

// read returns nil if the worker has sent no blob.
func (u *Uplink) read(now time.Time) *ledgerpb.Uplink {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.dropQuiet(now); u.lastSize == 0 {
		return nil
	}
	link := &ledgerpb.Uplink{BlobBytes: uint64(u.lastSize), Uploads: uint32(len(u.open))}
	if u.seconds > 0 {
		link.BytesPerSecond = uint64(max(u.bytes/u.seconds, 1))
	}
	for _, up := range u.open {
		link.LeftBytes += uint64(up.size - up.arrived)
	}
	return link
}
