// Package fit answers one question: can this worker take this job, once it has nothing else to do?
//
// Grants, admission tests, staging, --idle-exit and `status` all ask it here. If two of them disagreed, a
// worker would wait for a job that it is never given, or a job for a worker that is never got ready.
package fit

import (
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Fit says how far a worker gets toward taking a job. Each has passed the tests of those before it, so they can be compared.
type Fit int

const (
	// LacksBuild is for a machine that can run none of the program's builds.
	LacksBuild Fit = iota
	// LacksMemory is for one whose --memory is too small for a run.
	LacksMemory
	// LacksDisk is for one whose --disk is.
	LacksDisk
	// Unadmitted is for a machine that could run the job, once it has passed the program's test.
	Unadmitted
	// Undecisive is for a trusted worker whose result would not decide this job.
	Undecisive
	// Checks is for a worker that can make any run of the job but the first, which needs more disk.
	Checks
	// Starts is for one that can make that too.
	Starts
)

// OfMachine is as much of the answer as follows from a machine's limits. It is at most [Unadmitted].
func OfMachine(c *pb.Capacity, job *pb.Spec) Fit {
	switch {
	case !platform.Runs(c.GetPlatforms(), job):
		return LacksBuild
	case resources.Fits(job, c):
		return Unadmitted
	case resources.Fits(job, &pb.Capacity{MemoryBytes: c.MemoryBytes}):
		return LacksDisk
	}
	return LacksMemory
}

// ToCheck is [Of] for a job that has had its first run. It is at most [Checks].
func ToCheck(w *ledger.Worker, c *pb.Capacity, job *pb.Spec) Fit {
	if f := OfMachine(c, job); f < Unadmitted || !w.Admitted(job.Program) {
		return f
	}
	if w.Trusted && !(trust.With(w.Worker, job) && platform.Decides(platform.Choose(c.GetPlatforms(), job), job)) {
		return Undecisive
	}
	return Checks
}

// Of returns how well a job fits a worker. shared is what its batch's jobs share, or nil.
func Of(w *ledger.Worker, c *pb.Capacity, job, shared *pb.Spec) Fit {
	if f := ToCheck(w, c, job); f < Checks {
		return f
	}
	return toStart(c, job, shared)
}

// OnceAdmitted is what [Of] will be for an untrusted machine when it has passed the program's test.
func OnceAdmitted(c *pb.Capacity, job, shared *pb.Spec) Fit {
	if f := OfMachine(c, job); f < Unadmitted {
		return f
	}
	return toStart(c, job, shared)
}

func toStart(c *pb.Capacity, job, shared *pb.Spec) Fit {
	if !resources.Limited(c) || resources.ToStart(job, shared, c).Within(c) {
		return Starts
	}
	return Checks
}
