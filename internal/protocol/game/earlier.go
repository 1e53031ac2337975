package game

import ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

// This file fills in what the records of earlier releases lack.

// DateRoots is for the first release, which did not note when a root was committed.
func DateRoots(job *Job, at *ledgerpb.Moment) {
	for _, a := range job.Attempts {
		if Committed(a) {
			a.CommittedAt = at
		}
	}
}

// Salvaged returns a job of a build from before that, which kept its alarm only beside the record.
func Salvaged(job *Job, alarm bool) *Job {
	job.Alarm = alarm
	return job
}
