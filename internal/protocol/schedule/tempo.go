package schedule

import (
	"slices"
	"time"
)

// In the middle of a large batch every worker has seconds of work queued, and
// nobody is waiting for any one entry of the log. Committing seldom then saves
// most of the coordinators' CPU, which goes on rounds and not on what they carry.
const (
	shortInterval = 10 * time.Millisecond
	longInterval  = 200 * time.Millisecond

	// How long the log stays brisk after the last reason for it.
	briskFor = time.Second
	// So many disputes are a backlog, which is worth clearing quickly.
	manyDisputes = 64
)

// CommitInterval returns how long the log may wait between commits.
func (d *Scheduler) CommitInterval() time.Duration {
	if d.now-d.rushedAt < briskFor {
		return shortInterval
	}
	return longInterval
}

// noteRush keeps the log brisk unless every running batch is in mid-course. A
// queue of brief runs would not last from one easy commit to the next.
func (d *Scheduler) noteRush(queues []*queue) {
	if len(queues) == 0 || slices.ContainsFunc(queues, func(q *queue) bool {
		return d.young(q) || q.ending() || q.brief || q.batch.OpenDisputes >= manyDisputes
	}) {
		d.rushedAt = d.now
	}
}
