package timekeeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	keptReaders = 8
	// The last sheets of a batch are waited for until this long after its end.
	lastSheetsWithin = 1500 * time.Millisecond
)

// readers keeps what has been read of the batches that were last asked about.
type readers struct {
	mu     sync.Mutex
	latest []*reader // the most recent last
}

type reader struct {
	batch       uint32
	submittedMs int64 // a restored cluster gives out ids again
	turn        chan struct{}
	jobs        timeline.Jobs
}

func (rs *readers) of(b *ledgerpb.Batch) *reader {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	found := &reader{batch: b.Id, submittedMs: b.SubmittedMs, turn: make(chan struct{}, 1)}
	if i := slices.IndexFunc(rs.latest, func(r *reader) bool { return r.batch == b.Id && r.submittedMs == b.SubmittedMs }); i >= 0 {
		found = rs.latest[i]
		rs.latest = slices.Delete(rs.latest, i, i+1)
	} else if len(rs.latest) == keptReaders {
		rs.latest = slices.Delete(rs.latest, 0, 1)
	}
	rs.latest = append(rs.latest, found)
	return found
}

// Timeline returns that of a batch, which the caller has seen that its user may read.
func (k *Keeper) Timeline(ctx context.Context, b *ledgerpb.Batch) (t *pb.Timeline, err error) {
	k.awaitLastSheets(ctx, b)
	err = k.ReadJobs(ctx, b, func(r ledger.Reader, b *ledgerpb.Batch, jobs *timeline.Jobs) {
		t = timeline.Of(r, b, jobs, time.Now().UnixMilli(), k.wantOf)
	})
	return t, err
}

// ReadJobs calls f with a batch as it is now, and with what this node has read of its jobs so far.
func (k *Keeper) ReadJobs(ctx context.Context, b *ledgerpb.Batch, f func(ledger.Reader, *ledgerpb.Batch, *timeline.Jobs)) error {
	rd := k.readers.of(b)
	select {
	case rd.turn <- struct{}{}:
		defer func() { <-rd.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// The snapshot is taken in turn, so it is never older than what has been read.
	return k.ledger.Browse(func(r ledger.Reader) error {
		f(r, ledger.ReadBatchByID(r, b.Id), &rd.jobs)
		return nil
	})
}

func (k *Keeper) wantOf(id ledger.JobID) (want game.Want) {
	k.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if job := l.Job(id); job != nil {
			want = l.Wants(job).Foremost()
		}
	})
	return want
}

func (k *Keeper) awaitLastSheets(ctx context.Context, b *ledgerpb.Batch) {
	const lookGap = 25 * time.Millisecond
	for left := min(time.Until(time.UnixMilli(b.EndedMs).Add(lastSheetsWithin)), lastSheetsWithin); left > 0; left -= lookGap {
		var sheets []*ledgerpb.Sheet
		k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { sheets = ledger.ReadSheets(r, b.Id) })
		if open := func(s *ledgerpb.Sheet) bool { return !s.Closed }; len(sheets) >= k.nodes && !slices.ContainsFunc(sheets, open) || !notify.Sleep(ctx, lookGap) {
			return
		}
	}
}
