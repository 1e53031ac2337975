package schedule

import "time"

// SweepInterval is the time between two sweeps while no batch runs.
func (d *Scheduler) SweepInterval() time.Duration { return d.sweepInterval(nil) }
