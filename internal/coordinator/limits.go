package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/batchfile"
	"github.com/twinstep/twinstep/internal/blob"
	"github.com/twinstep/twinstep/internal/limit"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Bounds on one message from each kind of caller: its bytes, and the messages in it.
const (
	maxSubmitBytes, maxSubmitNested   = 128 << 20, 2*batchfile.MaxJobs + 1
	maxReportBytes, maxReportNested   = 2 << 20, 8192
	maxRelayBytes, maxRelayNested     = 64 << 20, 32 << 20
	maxRequestBytes, maxRequestNested = 64 << 10, 16
)

// Bounds on what callers hold at once. A whole fleet may be shaking hands or
// enrolling at the same moment, and until then all are strangers.
const (
	maxStrangers = 32_768
	strangerStay = 30 * time.Second

	connectionsPerWorker = 16
	streamsPerWorker     = 8 // all but the latest are on their way out

	connectionsPerToken = 1024
	requestsPerToken    = 256
	enrolmentsPerToken  = 8192
	submitsAtOnce       = 4
	submitsPerToken     = submitsAtOnce / 2
)

// A worker's effort is counted in reports. Beyond its allowance it waits, and
// the stream's flow control does the rest.
const (
	reportsPerSecond = 500
	// These count as one report more.
	bytesPerReport = 64 << 10
	// What a new stream costs, and a signature or an answer that came to nothing.
	streamReports, wasteReports = 10, 5

	enrolmentsPerSecond = 2000 // by one token
)

// A token may have this much uploaded that no job names yet.
const maxUnnamedBytes = 64 << 30

var slowest = limit.Pace{Grace: 30 * time.Second, BytesPerSecond: 16 << 10}

// accounts keep what each caller has used. They outlast its connections, or
// dialling again would reset them. Only callers that the ledger knows have one.
type accounts[K comparable, A any] struct{ byCaller sync.Map }

func (a *accounts[K, A]) of(caller K, open func() *A) *A {
	account, ok := a.byCaller.Load(caller)
	if !ok {
		account, _ = a.byCaller.LoadOrStore(caller, open())
	}
	return account.(*A)
}

type workerAccount struct {
	effort *rate.Limiter

	mu          sync.Mutex
	credited    map[question]bool
	creditBytes int64
	uploads     []blob.Digest // the latest, which are paid for
}

// A question is one that a worker owes an answer to, about states that are blobs.
type question struct {
	attempt    uint64
	serial     uint32
	stateBytes int64
}

func (n *node) workerAccount(id uint32) *workerAccount {
	return n.workerAccounts.of(id, func() *workerAccount {
		return &workerAccount{effort: rate.NewLimiter(reportsPerSecond, reportsPerSecond)}
	})
}

// charge takes effort that is already spent out of the worker's next reports.
func (a *workerAccount) charge(reports int) {
	if reports > 0 {
		a.effort.ReserveN(time.Now(), min(reports, reportsPerSecond))
	}
}

// mayUpload keeps a worker from filling the disk. Each question brings credit
// for a few states, once, and credit cannot be saved up.
func (a *workerAccount) mayUpload(d blob.Digest, size int64, owed []question) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	credited, most := map[question]bool{}, int64(0)
	for _, q := range owed {
		if !a.credited[q] {
			a.creditBytes += statesPerAnswer * q.stateBytes
		}
		credited[q] = true
		most += statesPerAnswer * q.stateBytes
	}
	a.credited, a.creditBytes = credited, min(a.creditBytes, most)
	switch {
	case !slices.ContainsFunc(owed, func(q question) bool { return q.stateBytes == size }):
		return false
	case slices.Contains(a.uploads, d):
		return true
	case a.creditBytes < size:
		return false
	}
	a.creditBytes -= size
	a.uploads = append(a.uploads[max(0, len(a.uploads)-2*statesPerAnswer*len(owed)):], d)
	return true
}

type tokenAccount struct {
	enrolments *rate.Limiter

	mu           sync.Mutex
	unnamed      map[blob.Digest]upload
	unnamedBytes int64
	settledAt    time.Time
}

type upload struct {
	bytes int64
	at    time.Time
}

func (n *node) tokenAccount(id string) *tokenAccount {
	return n.tokenAccounts.of(id, func() *tokenAccount {
		return &tokenAccount{enrolments: rate.NewLimiter(enrolmentsPerSecond, enrolmentsPerToken), unnamed: map[blob.Digest]upload{}}
	})
}

// mayUpload counts an input against its token, until a job names it or it is swept.
func (a *tokenAccount) mayUpload(d blob.Digest, size int64, now time.Time, named func(blob.Digest) bool) bool {
	const leastBytes = 64 << 10 // which bounds the entries
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unnamedBytes > maxUnnamedBytes/16 && now.Sub(a.settledAt) > 10*time.Second {
		a.settledAt = now
		for d, u := range a.unnamed {
			if now.Sub(u.at) > orphanAge || named(d) {
				a.unnamedBytes -= u.bytes
				delete(a.unnamed, d)
			}
		}
	}
	size = max(size, leastBytes, a.unnamed[d].bytes)
	total := a.unnamedBytes - a.unnamed[d].bytes + size
	if total > maxUnnamedBytes {
		return false
	}
	a.unnamed[d], a.unnamedBytes = upload{size, now}, total
	return true
}

func recogniseWorker(ctx context.Context, id uint32) {
	limit.Recognised(ctx, fmt.Sprint("worker ", id), connectionsPerWorker)
}

func recogniseNode(ctx context.Context, node int) {
	limit.Recognised(ctx, fmt.Sprint("node ", node), connectionsPerToken)
}

// takeTurn counts a request against its token. The caller returns it to n.requests.
func (n *node) takeTurn(token *pb.Token) bool {
	if token.Role == pb.Role_ROLE_JOIN {
		return n.tokenAccount(token.Id).enrolments.Allow() && n.requests.Take(token.Id, enrolmentsPerToken)
	}
	return n.requests.Take(token.Id, requestsPerToken)
}

// inTurn bounds the submissions and audits that are in memory at once. No one
// token can take every turn.
func (n *node) inTurn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		token := callerOf(r.Context()).token.Id
		for !n.submitters.Take(token, submitsPerToken) {
			if !sleep(r.Context(), 10*time.Millisecond) {
				return
			}
		}
		defer n.submitters.Return(token)
		select {
		case n.submits <- struct{}{}:
			defer func() { <-n.submits }()
			next.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
}
