package monitor

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Faults get a line each, within these bounds. The rest, and all drifts, are counted.
const (
	faultLinesAtOnce = 50
	faultLineEvery   = 10 * time.Second
	countEvery       = time.Minute
)

// An event log tells the operator what has happened in the ledger. It reads the ledger once a second, and is not
// called by Apply. So a blocked standard error cannot delay the Raft log, and a restart does not report old events
// again.
type eventLog struct {
	log         *slog.Logger
	lastBatch   uint32
	lastVerdict uint64
	unended     map[uint32]bool // by batch: whether its start has been told
	owners      map[string]ownerNews
	inDoubt     map[string]bool // by party

	faultLines     *rate.Limiter
	faults, drifts int // that got no line, since countedAt
	countedAt      time.Time
}

// LogEvents logs batches, verdicts and parties in doubt as they come, until ctx ends.
func (m *Monitor) LogEvents(ctx context.Context) {
	for !m.Ledger.Ready() {
		if !notify.Sleep(ctx, 10*time.Millisecond) {
			return
		}
	}
	var c *eventLog
	m.Ledger.View(func(l *ledger.Ledger, r ledger.Reader) { c = newEventLog(m.Log, l, r) })
	for running := true; running; {
		running = notify.Sleep(ctx, time.Second)
		m.Ledger.Browse(func(r ledger.Reader) error { // fails only if the disk has, which is told elsewhere
			ended := c.tellSubmissions(r)
			c.tellVerdicts(r, time.Now())
			c.tellOwners(r)
			c.tellParties(r)
			for _, b := range ended {
				c.tellEnd(b)
			}
			return nil
		})
	}
}

func newEventLog(log *slog.Logger, l *ledger.Ledger, r ledger.Reader) *eventLog {
	c := &eventLog{log: log, unended: map[uint32]bool{}, faultLines: rate.NewLimiter(rate.Every(faultLineEvery), faultLinesAtOnce)}
	for _, b := range l.Batches() {
		if b.EndedMs == 0 {
			c.unended[b.Id] = ledger.FullyStaged(b.Batch)
		}
	}
	c.owners, c.inDoubt = map[string]ownerNews{}, map[string]bool{}
	for _, p := range l.Parties() {
		c.inDoubt[p.Name] = p.Doubt > 0
	}
	for _, owner := range ledger.ReadOwners(r, nil) {
		c.owners[owner.Name] = newsOf(owner)
	}
	c.lastBatch = newestBatch(r)
	for _, v := range ledger.FindVerdicts(r, 0, 0, nil) {
		c.lastVerdict = v.Id
		break
	}
	return c
}

func newestBatch(r ledger.Reader) uint32 {
	for _, b := range ledger.FindBatches(r, nil) {
		return b.Id
	}
	return 0
}

// tellSubmissions also returns the batches that have ended since the last look.
func (c *eventLog) tellSubmissions(r ledger.Reader) (ended []*ledgerpb.Batch) {
	for newest := newestBatch(r); c.lastBatch < newest; {
		c.lastBatch++
		c.unended[c.lastBatch] = false
	}
	for _, id := range slices.Sorted(maps.Keys(c.unended)) {
		b := ledger.ReadBatchByID(r, id)
		if b == nil { // its submission was abandoned
			delete(c.unended, id)
			continue
		}
		if ledger.FullyStaged(b) && !c.unended[id] {
			c.unended[id] = true
			c.log.Info("batch submitted", "batch", b.Name, "jobs", b.Jobs)
		}
		if b.EndedMs != 0 {
			delete(c.unended, id)
			ended = append(ended, b)
		}
	}
	return ended
}

func (c *eventLog) tellEnd(b *ledgerpb.Batch) {
	level, facts := slog.LevelInfo, []any{"batch", b.Name, "accepted", b.Accepted, "both_wrong", b.BothWrong, "unresolved", b.Unresolved,
		"seconds", float64(b.EndedMs-b.SubmittedMs) / 1000}
	if b.Accepted < b.Jobs {
		level = slog.LevelWarn
	}
	if b.Stopped != "" {
		facts = append(facts, "reason", b.Stopped)
	}
	c.log.Log(context.Background(), level, "batch ended", facts...)
}

// ownerNews is what the log has last said of an owner.
type ownerNews struct {
	wrongResults, sharedWrongRoots uint32
	suspended                      bool
}

func newsOf(owner *ledgerpb.Owner) ownerNews {
	return ownerNews{owner.WrongResults, owner.SharedWrongRoots, owner.Suspended}
}

func (c *eventLog) tellOwners(r ledger.Reader) {
	for _, owner := range ledger.ReadOwners(r, nil) {
		switch now, before := newsOf(owner), c.owners[owner.Name]; {
		case now.wrongResults > before.wrongResults:
			c.log.Error("an owner vouched for a wrong result, and is suspended unless drift may explain it; see `twinstep alarms`", "owner", owner.Name, "times", now.wrongResults)
		case now.suspended && !before.suspended && owner.SparedAt > 0:
			c.log.Error("an owner that vouched for a wrong result, and was spared at first, is now suspended; see `twinstep verdicts`", "owner", owner.Name)
		case now.sharedWrongRoots > before.sharedWrongRoots:
			c.log.Warn("an owner committed the same wrong root as another, and may be colluding", "owner", owner.Name, "times", now.sharedWrongRoots)
		}
		c.owners[owner.Name] = newsOf(owner)
	}
}

func (c *eventLog) tellParties(r ledger.Reader) {
	for _, p := range ledger.ReadParties(r, nil) {
		if p.Doubt > 0 && !c.inDoubt[p.Name] {
			c.log.Warn("a party was found wrong in a job that it started, so the results that it starts are recalled for a while", "party", p.Name)
		}
		c.inDoubt[p.Name] = p.Doubt > 0
	}
}

func (c *eventLog) tellVerdicts(r ledger.Reader, now time.Time) {
	var told []*pb.Verdict
	since := c.lastVerdict
	for _, v := range ledger.FindVerdicts(r, 0, 0, nil) {
		if v.Id <= since {
			break
		}
		c.lastVerdict = max(c.lastVerdict, v.Id)
		switch {
		case v.Ruling.Kind == pb.VerdictKind_VERDICT_KIND_DRIFT:
			c.drifts++
		case c.faultLines.AllowN(now, 1):
			told = append(told, v)
		default:
			c.faults++
		}
	}
	for _, v := range slices.Backward(told) {
		kind := strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(v.Ruling.Kind.String(), "VERDICT_KIND_")), "_", "-")
		c.log.Warn("fault verdict", "verdict", v.Id, "kind", kind, "owner", v.Owner, "worker", v.Worker, "batch", v.Batch, "job", v.Job, "step", v.Ruling.Step)
	}
	if c.faults+c.drifts > 0 && now.Sub(c.countedAt) >= countEvery {
		c.log.Info("other verdicts; see `twinstep verdicts`", "faults", c.faults, "drifts", c.drifts)
		c.faults, c.drifts, c.countedAt = 0, 0, now
	}
}
