package leader

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// addParked adds to the reasons why batches wait: some of their jobs need a lost blob.
// That goes before any other reason, since the lab may have to act on it.
func (l *Leadership) addParked(waits *pb.ListWaitsResponse) {
	l.ledger.View(func(state *ledger.Ledger, r ledger.Reader) {
		if ledger.ReadLost(r) == nil {
			return
		}
		if waits.Reasons == nil {
			waits.Reasons = map[string]string{}
		}
		parked := map[uint32][]*ledgerpb.Job{}
		for _, id := range state.OpenJobs() {
			if job := state.Job(id); job.Result == nil && state.Parked(job.Spec) {
				parked[id.Batch] = append(parked[id.Batch], job)
			}
		}
		for _, b := range state.Batches() {
			jobs, atLeast := parked[b.Id], ""
			// Of the jobs that have not started, only the next is read.
			if ledger.Running(b.Batch) && b.Started < b.Jobs {
				if next := ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: b.Started}); state.Parked(next.Spec) {
					jobs = append(jobs, next)
				}
				atLeast = "at least "
			}
			for _, job := range jobs {
				what, returns := whatIsLost(state, r, job.Spec)
				waits.Reasons[b.Name] = fmt.Sprintf("%s%s parked: %s needs %s", atLeast, english.Plural(len(jobs), "job is", "jobs are"), job.Name, what)
				if !returns {
					waits.Parked = append(waits.Parked, b.Name)
					break
				}
			}
		}
	})
}

// whatIsLost names a lost blob that a parked job needs, and says what will bring it back.
// It reports whether that will happen with nobody's help.
func whatIsLost(state *ledger.Ledger, r ledger.Reader, spec *pb.Spec) (what string, returns bool) {
	const upload = ", which is lost; run the same `twinstep submit` again, to upload it"
	if state.Lost(spec.Program) || state.Lost(spec.Bundle.GetSoftware().GetSha256()) {
		return "its program, which is lost; run the same `twinstep program add` again", false
	}
	if state.Lost(spec.Input.GetSha256()) {
		return "its input" + upload, false
	}
	for _, m := range spec.Files {
		if !state.Lost(m.Pack.GetSha256()) {
			continue
		}
		switch _, source := ledger.ReadSource(r, m); {
		case source == nil:
			return fmt.Sprintf("its input %q%s", m.Name, upload), false
		case !game.Recalled(source):
			return fmt.Sprintf("the output of %s, which is lost and cannot be computed again, since its own inputs are lost or dropped", m.OutputOf), false
		}
		what = fmt.Sprintf("the output of %s, which is lost and is being computed again", m.OutputOf)
	}
	return what, true
}
