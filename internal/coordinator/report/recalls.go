package report

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job that was built on a wrong output is wrong, however well it was run. So while a
// result is in question, every job that descends from it is in question too.
//
// That is worked out here for each request, and is not stored. The walk starts from the
// pending recalls, of which there are usually none, and so it costs a quiet cluster nothing.

// A Hold is what keeps an accepted job from being final. An open recall counts before a
// blocked one, because it is worth waiting for.
type Hold int

// The holds.
const (
	Free Hold = iota
	Blocked
	Open
)

const noJob = math.MaxUint32

// Recalls answers for any batch of one snapshot.
type Recalls struct {
	store     ledger.Reader
	inherited func() map[uint32]BatchRecalls
	lost      func() map[uint32]map[uint32]bool
}

// BatchRecalls has the jobs of one batch by their indexes.
type BatchRecalls struct {
	Holds map[uint32]Hold
	Lost  map[uint32]bool
	// The earlier batches from which jobs have inherited their holds.
	sources   map[uint32]bool
	inBacklog func(*ledgerpb.Job) bool // or nil
}

// Of returns the hold on one job.
func (in BatchRecalls) Of(job *ledgerpb.Job) Hold {
	if in.inBacklog != nil && in.inBacklog(job) {
		return max(in.Holds[job.Index], in.Holds[noJob])
	}
	return in.Holds[job.Index]
}

// OfBrief is [BatchRecalls.Of] for a job of [ledger.ReadBriefs]. Only its attempts tell whether a backlog reaches it.
func (in BatchRecalls) OfBrief(r ledger.Reader, job *ledgerpb.Job) Hold {
	if in.inBacklog != nil {
		job = ledger.ReadJob(r, ledger.IDOf(job))
	}
	return in.Of(job)
}

// NewRecalls reads nothing until it is asked.
func NewRecalls(r ledger.Reader) *Recalls {
	return &Recalls{
		store:     r,
		inherited: sync.OnceValue(func() map[uint32]BatchRecalls { return inheritedHolds(r) }),
		lost:      sync.OnceValue(func() map[uint32]map[uint32]bool { return lostOutputs(r) }),
	}
}

// In returns the recalls that bear on a batch.
func (x *Recalls) In(b *ledgerpb.Batch) BatchRecalls {
	in := BatchRecalls{Holds: map[uint32]Hold{}}
	if b.BuiltOnOthers {
		maps.Copy(in.Holds, x.inherited()[b.Id].Holds)
		in.sources = x.inherited()[b.Id].sources
	}
	for id, recall := range ledger.ReadPendingRecalls(x.store, b.Id) {
		run := id.Or(recall.LegOf)
		in.Holds[run.Index] = max(in.Holds[run.Index], holdOn(x.store, id, recall))
	}
	if !ledger.Running(b) && b.OpenDisputes+b.WantedOpponents > 0 && b.Accepted > 0 { // a verdict may recall results that the lab is about to use
		for _, index := range ledger.ReadHearings(x.store, b.Id) {
			in.Holds[index] = Open
		}
	}
	if b.Unresolved > 0 { // a check that outlives its job may yet recall other jobs' results
		for _, job := range ledger.FindJobs(x.store, b, pb.JobFilter_JOB_FILTER_OPEN, nil) {
			if job.Result != nil && !game.Agreed(job) && b.Accepted > 0 {
				in.Holds[job.Index] = Open
			}
		}
	}
	// Which jobs a backlog will reach is not known yet, so it counts as one recall more.
	if reaches, blocked := ledger.ReadBacklog(x.store, b); reaches {
		in.Holds[noJob] = holdOf(&ledgerpb.PendingRecall{Blocked: blocked})
		in.inBacklog = ledger.InBacklog(x.store)
	}
	if b.DroppedMs == 0 {
		in.Lost = x.lost()[b.Id]
	}
	return in
}

// Count returns how many jobs have a hold.
func (in BatchRecalls) Count(hold Hold) (n uint32) {
	for _, h := range in.Holds {
		if h == hold {
			n++
		}
	}
	return n
}

// Sources names the earlier batches from which jobs have inherited their holds.
func (x *Recalls) Sources(in BatchRecalls) []string { return batchNames(x.store, in.sources) }

// holdOn counts a recall as open while what it lacks is being computed again.
func holdOn(r ledger.Reader, id ledger.JobID, recall *ledgerpb.PendingRecall) Hold {
	if recall.Blocked && ledger.ReadRebuilding(r, ledger.ReadJob(r, id)) {
		return Open
	}
	return holdOf(recall)
}

func holdOf(recall *ledgerpb.PendingRecall) Hold {
	if recall.Blocked {
		return Blocked
	}
	return Open
}

// inheritedHolds passes each pending check down to all that was built on its job. The
// recall of an output that is only lost is not passed down: nothing is known against it.
func inheritedHolds(r ledger.Reader) map[uint32]BatchRecalls {
	batches, walks := map[uint32]BatchRecalls{}, map[Hold]ledger.Walk{Blocked: {}, Open: {}}
	for source, recall := range ledger.ReadPendingRecalls(r, 0) {
		if !recall.Checking {
			continue
		}
		hold := holdOn(r, source, recall)
		walk := walks[hold]
		for queue := walk.Users(r, source.Or(recall.LegOf)); len(queue) > 0; queue = queue[1:] {
			id := queue[0]
			if batches[id.Batch].Holds == nil {
				batches[id.Batch] = BatchRecalls{Holds: map[uint32]Hold{}, sources: map[uint32]bool{}}
			}
			if in := batches[id.Batch]; in.Holds[id.Index] < hold {
				in.Holds[id.Index], in.sources[source.Batch] = hold, true
				queue = append(queue, walk.Users(r, id)...)
			}
		}
	}
	return batches
}

func lostOutputs(r ledger.Reader) map[uint32]map[uint32]bool {
	batches := map[uint32]map[uint32]bool{}
	for _, digest := range ledger.ReadLost(r) {
		for _, id := range ledger.ReadProducers(r, digest) {
			if ledger.Alarmed(r, id) || game.IsEarlierLeg(ledger.ReadJob(r, id)) {
				continue
			}
			if batches[id.Batch] == nil {
				batches[id.Batch] = map[uint32]bool{}
			}
			batches[id.Batch][id.Index] = true
		}
	}
	return batches
}

// batchNames returns the names of some batches, oldest first.
func batchNames(r ledger.Reader, ids map[uint32]bool) (names []string) {
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		names = append(names, ledger.ReadBatchByID(r, id).Name)
	}
	return names
}
