package trace

import "time"

// ShareGap returns the time from one checkpoint in an owner's shared folder to the next, given the run's age and how long the last took to store.
//
// A run grows by an eighth in between, or by an hour if that is less. Checkpoints take no more than a fiftieth of its time, so a folder that
// is overloaded gets fewer. But a large state may take a tenth, or a lost machine would cost its run hours. See journal/critical-jobs.md.
func ShareGap(age, storing time.Duration) time.Duration {
	return max(min(age/8, time.Hour), min(50*storing, 30*time.Minute), 10*storing)
}
