package nodeside

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Offers are the leader's latest for one node's workers, in their order.
type Offers []*ledgerpb.Offer

// For returns the jobs that a worker may fetch for, as stagings. They tell it no more of a job than a task would.
func (offers Offers) For(l *ledger.Ledger, w *ledger.Worker) (stagings []*pb.Staging) {
	// No batch has such an id, so a worker of an earlier release, which reports it, does no harm.
	const firstID = 1 << 31
	i, _ := slices.BinarySearchFunc(offers, w.Id, func(o *ledgerpb.Offer, id uint32) int { return cmp.Compare(o.Worker, id) })
	for ; i < len(offers) && offers[i].Worker == w.Id && l.MayWork(w); i++ {
		if job := l.Job(ledger.JobID{Batch: offers[i].Batch, Index: offers[i].Index}); job != nil {
			stagings = append(stagings, &pb.Staging{Id: firstID, Shared: trace.ForWorker(job.Spec), Offer: true})
		}
	}
	return stagings
}

// offerItem tells offers apart by the sum of their inputs' digests.
func offerItem(s *pb.Staging) (it item) {
	if s.Offer {
		for _, c := range content.InputBlobs(s.Shared) {
			it.attempt += uint64(crc32.ChecksumIEEE(c.Sha256))
		}
	}
	return it
}
