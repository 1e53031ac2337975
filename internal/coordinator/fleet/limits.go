package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/blob"
)

// Bounds on what one worker holds at once.
const (
	connectionsPerWorker = 16
	streamsPerWorker     = 8 // all but the latest are on their way out
)

// StatesPerAnswer is the most states that an answer opens.
const StatesPerAnswer = 4

// A worker's effort is counted in reports. Beyond its allowance it waits, and
// the stream's flow control does the rest.
const (
	reportsPerSecond = 500
	// These count as one report more.
	bytesPerReport = 64 << 10
	// What a new stream costs, and a signature or an answer that came to nothing.
	streamReports, wasteReports = 10, 5
)

// An upload costs at least this much credit, or a pack's could buy millions of tiny files.
const leastChargeBytes = content.MaxInlineBytes

// An account is what a worker has used.
type account struct {
	effort *rate.Limiter

	mu          sync.Mutex
	credited    map[question]uint64 // the value of sends when each was first seen
	creditBytes int64
	uploads     []upload // the latest, which are paid for

	sends uint64                 // counts the uploads that have been completed
	sent  map[blob.Digest]uint64 // the number of each blob's latest, while an answer may still name it
}

type upload struct {
	digest blob.Digest
	size   int64
}

// A question is one that a worker owes an answer to, which may name blobs.
type question struct {
	attempt    uint64
	serial     uint32
	stateBytes int64
	// The most that an answer's packs may have, or zero if the job has none.
	packBytes int64
}

func (q question) creditBytes() int64 {
	if q.stateBytes <= content.MaxInlineBytes {
		return q.packBytes
	}
	return StatesPerAnswer*q.stateBytes + q.packBytes
}

func (f *Fleet) account(id uint32) *account {
	return f.accounts.Of(id, func() *account {
		return &account{effort: rate.NewLimiter(reportsPerSecond, reportsPerSecond), sent: map[blob.Digest]uint64{}}
	})
}

// charge takes effort that is already spent out of the worker's next reports.
func (a *account) charge(reports int) {
	if reports > 0 {
		a.effort.ReserveN(time.Now(), min(reports, reportsPerSecond))
	}
}

// mayUpload keeps a worker from filling the disk. Each question brings credit
// for a few states, once, and credit cannot be saved up.
func (a *account) mayUpload(d blob.Digest, size int64, owed []question) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	credited, most := map[question]uint64{}, int64(0)
	oldest := a.sends
	for _, q := range owed {
		since, known := a.credited[q]
		if !known {
			since = a.sends
			a.creditBytes += q.creditBytes()
		}
		credited[q], oldest = since, min(oldest, since)
		most += q.creditBytes()
	}
	// What was sent before any of these questions came was for other answers.
	maps.DeleteFunc(a.sent, func(_ blob.Digest, number uint64) bool { return number <= oldest })
	a.credited, a.creditBytes = credited, min(a.creditBytes, most)
	switch {
	case !slices.ContainsFunc(owed, func(q question) bool { return q.stateBytes == size || size <= q.packBytes }):
		return false
	case slices.Contains(a.uploads, upload{d, size}):
		return true
	case a.creditBytes < size:
		return false
	}
	a.creditBytes -= max(size, leastChargeBytes)
	a.uploads = append(a.uploads[max(0, len(a.uploads)-2*StatesPerAnswer*len(owed)):], upload{d, size})
	return true
}

func (a *account) noteSent(d blob.Digest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sends++
	a.sent[d] = a.sends
}

func (a *account) hasSent(d blob.Digest) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.sent[d] != 0
}

// recogniseWorker counts a connection against its worker and that worker's party. To count
// by owner would give a volunteer a share for each of its names.
func recogniseWorker(ctx context.Context, id uint32, party string) {
	limit.Recognised(ctx, limit.Holder{Name: fmt.Sprint("worker ", id), Party: "party " + party, Connections: connectionsPerWorker})
}
