package ledger

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Package roster decides who may work. This file has what follows from that for jobs.

// A Worker is an enrolled worker, with its attempts.
type Worker struct {
	*roster.Member
	// Held is in the order granted.
	Held []Held
	// The open jobs in which it has an attempt, held or not, once for each and in no order.
	jobs []*ledgerpb.Job
	// The party for which the census has counted it, or nil.
	countedIn *Party
}

// speaksFor returns the owner that the worker's attempts and results name.
func (w *Worker) speaksFor() string {
	if w.Trusted {
		return game.Referee
	}
	return w.Owner
}

// Worker returns a worker, or nil.
func (l *Ledger) Worker(id uint32) *Worker {
	if id == 0 || int(id) > len(l.workers) {
		return nil
	}
	return l.workers[id-1]
}

// Workers returns every worker, in the order enrolled.
func (l *Ledger) Workers() []*Worker { return l.workers }

// WorkerNamed returns a worker, or nil.
func (l *Ledger) WorkerNamed(owner, name string) *Worker { return l.Worker(l.WorkerID(owner, name)) }

// MayWork reports whether a worker may be given new attempts.
func (l *Ledger) MayWork(w *Worker) bool {
	return w.Hold == pb.Hold_HOLD_UNSPECIFIED && !w.Removed && !w.Barred()
}

// addWorkers catches up with the workers that the roster has enrolled.
func (l *Ledger) addWorkers() {
	for id := uint32(len(l.workers) + 1); l.Member(id) != nil; id++ {
		l.workers = append(l.workers, &Worker{Member: l.Member(id)})
	}
}

// rosterChanged has one of the roster's records stored.
func (t *tx) rosterChanged(record proto.Message) {
	switch record := record.(type) {
	case *pb.Token:
		put(t.store, tokens.key().name(record.Id), record)
	case *ledgerpb.Party:
		t.dirtyParties.add(t.Party(record.Name))
		t.countParty(t.Party(record.Name), &t.news)
	case *ledgerpb.Owner:
		t.dirtyOwners.add(record)
	case *ledgerpb.Worker:
		t.addWorkers()
		t.dirtyWorkers.add(t.Worker(record.Id))
		t.countWorker(t.Worker(record.Id), &t.news)
	}
}

// review is called after a change in a worker's standing.
func (t *tx) review(id uint32) {
	w := t.Worker(id)
	if w.Barred() {
		if w.VouchesFromKey = w.KeyChanges; w.Trusted {
			t.raise(w, &w.ReplaysFrom, t.Horizon())
		}
	}
	if w.Hold == pb.Hold_HOLD_CONVICTED || w.Hold == pb.Hold_HOLD_QUARANTINED || t.Owner(w.Owner).GetSuspended() {
		t.raise(w, &w.BelievedFrom, t.Horizon())
	}
	for _, h := range slices.Clone(w.Held) {
		t.turn(h.Job).Reassess(h.Attempt, w.Barred())
	}
	left := func(a *ledgerpb.Attempt) bool { return a.Worker == id && a.Prefix != nil } // it holds no such attempt, yet others' roots may rest on it
	t.reconsiderInOrder(slices.DeleteFunc(slices.Clone(w.jobs), func(job *ledgerpb.Job) bool { return !slices.ContainsFunc(job.Attempts, left) }))
	t.news.standIns = t.news.standIns || w.Trusted && !t.hasTrustedBesides(w)
}

// enrol keeps a worker's new key from speaking for the old one's attempts. If the worker was
// barred, the old key may be a thief's, so their roots do not vouch again.
func (t *tx) enrol(c *ledgerpb.Enrol) {
	w := t.WorkerNamed(c.Owner, c.Name)
	wasBarred := w != nil && w.Barred()
	if rekeyed := t.edit.Enrol(c); !rekeyed {
		return
	}
	if wasBarred {
		t.news.inputs = true // it may no longer resemble a convicted machine
		w.VouchesFromKey = w.KeyChanges
	}
	for _, h := range slices.Clone(t.WorkerNamed(c.Owner, c.Name).Held) {
		t.turn(h.Job).Disown(h.Attempt)
	}
}

// excuse releases the debts of a worker that has just been convicted, and those of its party if that has no other machine.
func (t *tx) excuse(w *Worker) {
	concerned, party := slices.Clone(w.jobs), ""
	if p := t.PartyOf(w.Owner); p != nil && !t.AnyMember(p, func(m *roster.Member) bool { return m.Hold != pb.Hold_HOLD_CONVICTED }) {
		concerned, party = slices.AppendSeq(concerned, maps.Keys(t.drawn[p.Name])), p.Name
	}
	t.reconsiderInOrder(slices.DeleteFunc(concerned, func(job *ledgerpb.Job) bool { return !game.Excuse(job, t.runner(w), party) }))
}

// reconsiderInOrder is for jobs that each node may have found in another order.
func (t *tx) reconsiderInOrder(changed []*ledgerpb.Job) {
	slices.SortFunc(changed, func(a, b *ledgerpb.Job) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Index, b.Index))
	})
	for _, job := range slices.Compact(changed) {
		t.reconsider(job)
	}
}
