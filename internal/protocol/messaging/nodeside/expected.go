package nodeside

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A large batch takes a second or more to check and to log, and a fleet takes as long again to fetch and load its program.
// So idle workers do that meanwhile. They are told nothing of the jobs, since the batch may yet be refused.
// See journal/the-start-of-a-night.md.

const (
	// A larger program would outlast the submission, and is better fetched in waves.
	maxExpectedBytes = 8 << 20
	maxExpected      = 4
	expectedFor      = 30 * time.Second
)

// Expected are the programs of batches that are being submitted. It is safe for concurrent use, and its zero value is ready.
type Expected struct {
	programs atomic.Pointer[[]expectation] // the latest first; never changed in place
}

type expectation struct {
	program *pb.Spec
	until   time.Time
}

// Add takes the program of a job, and reports whether workers' orders may have changed.
func (e *Expected) Add(job *pb.Spec, now time.Time) (isNew bool) {
	program := &pb.Spec{Program: job.GetProgram(), Bundle: job.GetBundle()}
	if program.Bundle == nil || content.Size(content.Blobs(program)) > maxExpectedBytes {
		return false
	}
	for {
		before := e.programs.Load()
		after := []expectation{{program, now.Add(expectedFor)}}
		isNew = true
		for _, x := range current(before, now) {
			if bytes.Equal(x.program.Program, program.Program) {
				isNew = false
			} else if len(after) < maxExpected {
				after = append(after, x)
			}
		}
		if e.programs.CompareAndSwap(before, &after) {
			return isNew
		}
	}
}

func current(all *[]expectation, now time.Time) []expectation {
	if all == nil {
		return nil
	}
	if i := slices.IndexFunc(*all, func(x expectation) bool { return now.After(x.until) }); i >= 0 {
		return (*all)[:i]
	}
	return *all
}

// For returns the programs that a worker may fetch: those on which it would be tested.
func (e *Expected) For(l *ledger.Ledger, w *ledger.Worker, now time.Time) (programs []*pb.Spec) {
	if e == nil {
		return nil
	}
	for _, x := range current(e.programs.Load(), now) {
		if w.Admission(x.program.Program) == nil && l.MayStage(w) {
			programs = append(programs, x.program)
		}
	}
	return programs
}

// expectations returns the orders to fetch and load them.
func (d *Conversation) expectations(l *ledger.Ledger, w *ledger.Worker, now time.Time) (stagings []*pb.Staging) {
	for _, program := range d.Expected.For(l, w, now) {
		if fit.OfMachine(d.capacity, program) == fit.Unadmitted {
			stagings = append(stagings, &pb.Staging{Id: offerID, Shared: program, Offer: true, Load: true})
		}
	}
	return stagings
}
