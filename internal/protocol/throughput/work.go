package throughput

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// SlotHoursLeft returns the time that one slot would need for the rest of one among so many batches. Until a run has
// finished it goes by the lengths that the lab has declared, so it needs no worker. It is zero if there is no telling.
func SlotHoursLeft(r ledger.Reader, b *ledgerpb.Batch, among int, usual Length, o *pb.Outlook) float64 {
	var declaredMs, cores, sampled float64
	const jobsInAll = 64 * sampledJobs
	samples := uint64(min(int(b.Jobs), sampledJobs, max(jobsInAll/among, 1)))
	for i := range samples {
		job := ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: uint32((2*i + 1) * uint64(b.Jobs) / (2 * samples))})
		ms := float64(max(job.GetRunMs(), b.Options.GetRunMs()))
		declaredMs, cores, sampled = declaredMs+ms, cores+float64(resources.Cores(job.GetSpec())), sampled+1
	}
	hours := declaredMs / sampled / float64(time.Hour.Milliseconds())
	if usual.Time > 0 && (usual.Legs > 0 || !ledger.HasLegs(b.Options)) {
		hours = usual.Time.Hours() * max(usual.Legs, 1)
	}
	done := max(float64(o.GetShare())*float64(b.Jobs), float64(b.Accepted+b.BothWrong+b.Unresolved))
	return runsPerJob * hours * cores / sampled * max(float64(b.Jobs)-done, 0)
}
