package workerside

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The leader keeps prefixes only in memory. A node repeats them to a new leader, and this makes up for any other loss.
const repeatPrefixAfter = time.Minute

// Signed notes the latest prefix of a [Run]. It goes with the next report, which only a worker that is leaving hastens.
func (a *Planner) Signed(id ID, p *pb.Prefix) {
	if t := a.doing(id); t != nil {
		t.prefix, t.prefixNews = p, news{}
		a.link.changed = a.link.changed || a.leaving.draining()
		if until := int(t.task.Until); until > 0 && trace.Prefix(p.Outline).Sections() >= until {
			a.handBack(t, "its span has ended")
		}
	}
}

// Shared says that a [Run] has left a checkpoint for an heir, which can use it only once the leader has its prefix.
// A worker that is leaving has waited for this, and gives the run back.
func (a *Planner) Shared(id ID) {
	if t := a.doing(id); t != nil && a.leaving.draining() {
		a.handBack(t, leavingError)
	}
	a.link.changed = true
}

// Inherited says how long other machines had spent on the part of a [Run] that it has taken from a checkpoint.
func (a *Planner) Inherited(id ID, ran time.Duration) {
	if t := a.doing(id); t != nil {
		t.before = &pb.Progress{RunUs: uint64(ran.Microseconds())}
	}
}

// prefixFor returns the prefix that is to ride in a report, or nil.
func (t *attempt) prefixFor(now time.Time, seq, acked uint64) *pb.Prefix {
	n := &t.prefixNews
	if n.riding && n.since <= acked {
		*n = news{remindAt: now.Add(repeatPrefixAfter)}
	}
	if t.prefix == nil || now.Before(n.remindAt) {
		return nil
	}
	if !n.riding {
		*n = news{riding: true, since: seq}
	}
	return t.prefix
}

// handBack stops an attempt's work, and fails it with as much as it has signed.
func (a *Planner) handBack(t *attempt, reason string) {
	a.stop(&t.fetch)
	a.stop(&t.run)
	t.failure = &pb.Failure{Attempt: t.id, Error: reason, Prefix: t.prefix}
}
