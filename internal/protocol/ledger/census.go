package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A census counts who may work, so that no rule has to search the fleet for that.
type census struct {
	workers    map[*Party]int  // the untrusted ones
	able       map[*Party]bool // those that have some, and a weight
	registered int             // of the able parties
	trusted    map[*Worker]bool
}

// countWorker brings the census up to date with a worker's record.
func (l *Ledger) countWorker(w *Worker, n *news) {
	c, works := &l.census, l.MayWork(w)
	if trusted := works && w.Trusted; trusted != c.trusted[w] {
		if delete(c.trusted, w); trusted {
			c.trusted[w] = true
		}
		n.standIns = n.standIns || !l.hasTrustedBesides(w)
	}
	var party *Party
	if works && !w.Trusted {
		party = l.PartyOf(w.Owner)
	}
	if was := w.countedIn; party != was {
		w.countedIn = party
		c.workers[was]--
		c.workers[party]++
		l.countParty(was, n)
		l.countParty(party, n)
	}
}

// countParty does the same for a party, which may be nil.
func (l *Ledger) countParty(p *Party, n *news) {
	c := &l.census
	if p == nil || c.able[p] == (p.Weight() > 0 && c.workers[p] > 0) {
		return
	}
	before, change := c.registered, -1
	if c.able[p] {
		delete(c.able, p)
	} else {
		c.able[p], change = true, +1
	}
	if !p.Invited {
		c.registered += change
	}
	n.noteParties(min(before, c.registered))
}

// hasTrustedBesides reports whether another worker may replay any job, so that nothing depends on this one.
func (l *Ledger) hasTrustedBesides(w *Worker) bool {
	for other := range l.census.trusted {
		if other != w && trust.WithAll(other.Worker) {
			return true
		}
	}
	return false
}

func (l host) AnyTrusted(job *ledgerpb.Job) bool {
	for w := range l.census.trusted {
		if trust.With(w.Worker, job.Spec) {
			return true
		}
	}
	return false
}

// AnyParty reports whether a party that passes a test has a weight, and a worker that may be given a job.
func (l host) AnyParty(test func(party string) bool) bool {
	for p := range l.census.able {
		if test(p.Name) {
			return true
		}
	}
	return false
}
