package view

import (
	"reflect"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// An Update has the new views since the last one. Entries may have been applied while it was made, and
// the next has what those changed. So a job may be older than its batch and its workers, but never newer.
type Update struct {
	Jobs    []*Job
	Batches []Batch
	Workers []Worker // those that are new come in order
	Owners  []Owner
	Parties []Party
}

// A Source makes views of one ledger. A record that many entries change between two updates is viewed once.
type Source struct {
	ledger *ledger.Ledger

	jobs             noted[*ledgerpb.Job]
	batches, workers noted[uint32]
	owners, parties  noted[string]

	tests tests
	known int // workers
	// Who may take over a debt also changes with the clock, and with its workers' keys. So these are viewed again in turn.
	indebted  []*ledgerpb.Job
	latest    map[*ledgerpb.Job]*Job
	hasWeight map[string]bool
}

// noted is a set that keeps its order, so that a seed replays a simulated night.
type noted[T comparable] struct {
	items []T
	has   map[T]bool
}

func (n *noted[T]) add(items ...T) {
	for _, item := range items {
		if n.has == nil {
			n.has = map[T]bool{}
		}
		if !n.has[item] {
			n.has[item], n.items = true, append(n.items, item)
		}
	}
}

func (n *noted[T]) take() (items []T) {
	for _, item := range n.items { // to clear it would cost as much as the most that it ever had
		delete(n.has, item)
	}
	items, n.items = n.items, nil
	return items
}

// NewSource returns one whose first update has all that is live. No entry may be applied meanwhile.
func NewSource(l *ledger.Ledger) *Source {
	s := &Source{ledger: l, latest: map[*ledgerpb.Job]*Job{}, hasWeight: map[string]bool{}}
	for _, id := range l.OpenJobs() {
		s.jobs.add(l.Job(id))
	}
	for _, b := range l.Batches() {
		s.batches.add(b.Id)
	}
	for _, w := range l.Workers() {
		s.workers.add(w.Id)
	}
	for _, p := range l.Parties() {
		s.parties.add(p.Name)
	}
	return s
}

// Notice takes note of what an entry changed. It reads no record.
func (s *Source) Notice(c ledger.Changes) {
	s.jobs.add(c.Jobs...)
	s.batches.add(c.Batches...)
	s.workers.add(c.Workers...)
	s.owners.add(c.Owners...)
	s.parties.add(c.Parties...)
}

// HasNews reports whether an update would have anything, if it looked at no debts again.
func (s *Source) HasNews() bool {
	return len(s.jobs.items)+len(s.batches.items)+len(s.workers.items)+len(s.owners.items)+len(s.parties.items) > 0
}

// HasDebts reports whether there are jobs to view again.
func (s *Source) HasDebts() bool { return len(s.indebted) > 0 }

// Take returns the next update, and views so many indebted jobs again. Entries may be applied only while it calls pause.
func (s *Source) Take(again int, pause func()) (u Update) {
	l := s.ledger
	again = min(again, len(s.indebted))
	for _, record := range s.indebted[:again] {
		pause()
		before := s.latest[record]
		if delete(s.latest, record); len(before.Unheard) > 0 && !s.jobs.has[record] {
			if job := s.viewJob(record); !job.equals(*before) {
				u.Jobs = append(u.Jobs, job)
			}
		}
	}
	s.indebted = s.indebted[again:]
	for _, record := range s.jobs.take() {
		pause()
		u.Jobs = append(u.Jobs, s.viewJob(record))
		s.batches.add(record.Batch) // for its sample
	}
	for _, id := range s.batches.take() {
		pause()
		u.Batches = append(u.Batches, ofBatch(l, id))
	}
	for _, name := range s.parties.take() {
		pause()
		p := l.Party(name)
		u.Parties = append(u.Parties, ofParty(l, p))
		if has := p.Weight() > 0; has != s.hasWeight[name] { // which its workers need in order to stage
			var ids []uint32
			l.AnyMember(p, func(m *roster.Member) bool { ids = append(ids, m.Id); return false })
			slices.Sort(ids)
			s.hasWeight[name] = has
			s.workers.add(ids...)
		}
	}
	for _, id := range s.workers.take() {
		if pause(); int(id) <= s.known {
			u.Workers = append(u.Workers, ofWorker(l, l.Worker(id), &s.tests))
		}
	}
	for ; s.known < len(l.Workers()); s.known++ {
		pause()
		w := l.Workers()[s.known]
		u.Workers = append(u.Workers, ofWorker(l, w, &s.tests))
		s.owners.add(w.Owner)
	}
	for _, name := range s.owners.take() {
		if pause(); l.Owner(name) != nil {
			u.Owners = append(u.Owners, ofOwner(l.Owner(name)))
		}
	}
	return u
}

func (s *Source) viewJob(record *ledgerpb.Job) *Job {
	job := ofJob(s.ledger, record)
	if listed := s.latest[record] != nil; listed || len(job.Unheard) > 0 {
		if s.latest[record] = job; !listed {
			s.indebted = append(s.indebted, record)
		}
	}
	return job
}

// equals leaves only the small parts to reflection, which is slow.
func (j Job) equals(other Job) bool {
	same := slices.Equal(j.Attempts, other.Attempts) && slices.Equal(j.Draws, other.Draws)
	j.Attempts, other.Attempts, j.Draws, other.Draws = nil, nil, nil, nil
	return same && reflect.DeepEqual(j, other)
}
