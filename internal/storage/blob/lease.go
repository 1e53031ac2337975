package blob

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// A lease keeps one copy, whatever the ledger says. Whoever stores or confirms a copy gives it a new date, and so leases
// it until a sweep's cutoff has passed that. A submitter's loose uploads are leased together, and a reader holds a lease of its own.

// A copy's date comes from this node's wall clock, and an object's from the bucket's. The first can leap forward, and
// the second can be behind. A new blob would then look old. So the dates that were given lately are remembered, by a clock that cannot leap.
type dates struct {
	mu     sync.Mutex
	spells []spell
	// objects has the start of each write to the bucket, by key. A cutoff cannot allow for a date that is noted after it was taken.
	objects map[string]time.Time
	age     time.Duration // that of the latest cutoff
}

// A spell is a minute in which dates were given.
type spell struct {
	began    time.Time // by the monotonic clock
	earliest time.Time // as a date
}

const spellLength = time.Minute

func (d *dates) note(date time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	date = date.Round(0)
	if last := len(d.spells) - 1; last < 0 || time.Since(d.spells[last].began) >= spellLength {
		d.spells = append(d.spells, spell{time.Now(), date})
	} else if date.Before(d.spells[last].earliest) {
		d.spells[last].earliest = date
	}
}

func (d *dates) beginObject(key string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.objects == nil {
		d.objects = map[string]time.Time{}
	}
	d.objects[key] = time.Now()
}

// isYoung reports whether this process began an object too lately to sweep it.
func (d *dates) isYoung(key string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	began, ok := d.objects[key]
	return ok && time.Since(began) < d.age
}

// Cutoff returns a date for [Cluster.Sweep]. It is age before now, or earlier
// if this node has stored something since then that has an earlier date.
func (c *Cluster) Cutoff(now time.Time, age time.Duration) time.Time {
	d := &c.store.dates
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spells = slices.DeleteFunc(d.spells, func(s spell) bool { return now.Sub(s.began) > age+spellLength })
	maps.DeleteFunc(d.objects, func(_ string, began time.Time) bool { return now.Sub(began) > age })
	d.age = age
	cutoff := now.Add(-age).Round(0)
	for _, s := range d.spells {
		if coarse := s.earliest.Add(-2 * time.Second); coarse.Before(cutoff) { // as some file systems' dates are
			cutoff = coarse
		}
	}
	return cutoff
}

// datedAfter reports whether a file was stored or confirmed after cutoff.
func datedAfter(path string, cutoff time.Time) bool {
	info, err := os.Stat(path)
	return err != nil || info.ModTime().After(cutoff)
}

// watch returns a test of whether the copy of d has been stored or confirmed since.
func (s *Store) watch(d Digest) (confirmed func() bool) {
	mark, _ := s.unconfirmed.LoadOrStore(d, new(int))
	return func() bool {
		now, _ := s.unconfirmed.Load(d)
		return now != mark
	}
}

// hold leases the copy of d to a reader, as between its fetch and its opening.
func (s *Store) hold(d Digest) (release func()) {
	add := func(n int) {
		s.names[d[0]].Lock()
		defer s.names[d[0]].Unlock()
		s.room.mu.Lock()
		defer s.room.mu.Unlock()
		if s.room.held[d] += n; s.room.held[d] == 0 {
			delete(s.room.held, d)
		}
	}
	add(1)
	return func() { add(-1) }
}

func (r *room) isHeld(d Digest) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held[d] > 0
}

// stillUploading returns the submitters that have added to their loose uploads since cutoff.
func (s *Store) stillUploading(cutoff time.Time) map[Origin]bool {
	var latest []stake
	s.room.mu.Lock()
	for from, h := range s.room.holdings {
		if from.Submitter {
			latest = append(latest, *h.stakes.Back().Value.(*stake))
		}
	}
	s.room.mu.Unlock()
	uploading := map[Origin]bool{}
	for _, k := range latest {
		uploading[k.Origin] = k.at.After(cutoff) && (k.draft != nil || datedAfter(s.path(k.digest), cutoff))
	}
	return uploading
}
