package timeline

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const lastJobs, namedJobs = 6, 25

// Jobs is what a batch's records say of its time. It keeps the sums of those that have ended, so somebody who watches a
// large batch has each of them read once. Its zero value has read nothing. It is not safe for concurrent use.
type Jobs struct {
	ended sums
	// Every record below these has been read, and those in open had not ended.
	nextJob, nextLeg uint32
	open             []uint32
	alarms           uint32 // of the batch, when they were read
}

// sums takes room for each machine, and none for each job.
type sums struct {
	jobs                   int  // that have ended
	wide                   bool // some take several slots
	workMs, ranMs          float64
	longestMs              float64 // of the job whose quickest run took longest
	path                   path
	starts, ends           histogram // from the submission
	firstRoots, lives, run histogram
	machines               map[uint32]machine
	ranked                 map[pb.JobOrder]ranking
	oldest                 ranking // of those that are open
	lostRuns               uint32
	losers                 []uint32 // the first jobs that lost one, in order
}

type machine struct {
	firstMs, lastMs     int64
	runs, lost, refuted uint32
	ownMs, partnerMs    float64 // of the runs that another machine made too
	slowMs              float64 // the part of ownMs that was in slow runs
}

// read brings the sums up to date, and returns them with the open jobs added.
func (j *Jobs) read(r ledger.Reader, b *ledgerpb.Batch, nowMs int64) sums {
	if j.alarms != b.Alarms { // runs that had been accepted are refuted now
		*j = Jobs{alarms: b.Alarms}
	}
	var open []*ledgerpb.Job
	take := func(job *ledgerpb.Job) {
		if job.Result == nil {
			open = append(open, job)
		} else {
			j.ended.add(r, b, job, nowMs)
		}
	}
	for _, index := range j.open {
		take(ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: index}))
	}
	for _, job := range ledger.ReadRecords(r, b, binary.BigEndian.AppendUint32(nil, j.nextJob)) {
		if job.Index >= b.Started {
			break
		}
		take(job)
	}
	for _, leg := range ledger.ReadRecords(r, b, binary.BigEndian.AppendUint32(nil, b.Jobs+j.nextLeg)) {
		j.ended.add(r, b, leg, nowMs)
		j.nextLeg = leg.Index + 1 - b.Jobs
	}
	j.nextJob, j.open = max(j.nextJob, b.Started), nil

	all := j.ended
	all.starts, all.firstRoots, all.run, all.machines = all.starts.clone(), all.firstRoots.clone(), all.run.clone(), maps.Clone(all.machines)
	all.losers, all.ranked = slices.Clone(all.losers), map[pb.JobOrder]ranking{}
	for order, jobs := range j.ended.ranked {
		all.ranked[order] = slices.Clone(jobs)
	}
	for _, job := range open {
		j.open = append(j.open, job.Index)
		all.add(r, b, job, nowMs)
	}
	return all
}

// startedMs returns when a record's first attempt was granted, or zero.
func startedMs(job *ledgerpb.Job) int64 {
	if len(job.GetAttempts()) == 0 {
		return 0
	}
	return job.Attempts[0].GrantedMs
}

// add takes a job or an earlier leg.
func (s *sums) add(r ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job, nowMs int64) {
	meanMs := s.addRuns(job)
	if job.Result != nil {
		cores := resources.Cores(job.Spec)
		s.workMs, s.wide = s.workMs+2*meanMs*float64(cores), s.wide || cores > 1
		s.path.follow(job, game.Want{}, 0)
	}
	if game.IsEarlierLeg(job) {
		return
	}
	first := ledger.ReadFirstLeg(r, job)
	beganMs, rootMs := startedMs(first), int64(0)
	for _, a := range first.GetAttempts() {
		if wholeRun(first, a) && (rootMs == 0 || a.EndedMs < rootMs) {
			rootMs = a.EndedMs
		}
	}
	if beganMs != 0 {
		s.starts.add(beganMs - b.SubmittedMs)
		s.rank(pb.JobOrder_JOB_ORDER_TIME, job, TimeMs(r, job, nowMs))
		s.rank(pb.JobOrder_JOB_ORDER_ATTEMPTS, job, int64(len(job.Attempts)))
	}
	if rootMs != 0 {
		s.firstRoots.add(rootMs - b.SubmittedMs)
	}
	if job.Result == nil {
		if beganMs != 0 {
			s.oldest = s.oldest.with(job.Index, -beganMs)
		}
		return
	}
	s.jobs++
	s.ends.add(job.Result.EndedMs - b.SubmittedMs)
	if beganMs != 0 {
		s.lives.add(job.Result.EndedMs - beganMs)
		s.rank(pb.JobOrder_JOB_ORDER_END, job, job.Result.EndedMs)
	}
}

// addRuns returns the mean time of a record's whole runs. Those with the accepted root count, if there is one.
func (s *sums) addRuns(job *ledgerpb.Job) (meanMs float64) {
	if s.machines == nil {
		s.machines = map[uint32]machine{}
	}
	var runs, quickestMs float64
	for _, a := range job.Attempts {
		if job.Result != nil && a.GrantedMs > job.Result.EndedMs {
			continue // a recall
		}
		if wholeRun(job, a) && (!game.Agreed(job) || game.HoldsAccepted(job, a)) {
			runs, meanMs, quickestMs = runs+1, meanMs+runMs(a), min(cmp.Or(quickestMs, runMs(a)), runMs(a))
			s.run.add(int64(runMs(a)))
		}
		if game.Trusted(a) {
			continue
		}
		m := s.machines[a.Worker]
		m.firstMs = min(cmp.Or(m.firstMs, a.GrantedMs), a.GrantedMs)
		if wholeRun(job, a) {
			m.lastMs, s.ranMs = max(m.lastMs, a.EndedMs), s.ranMs+runMs(a)
		}
		if wrong(job, a) {
			m.refuted++
		} else if lost(a) {
			m.lost, s.lostRuns = m.lost+1, s.lostRuns+1
			if at, has := slices.BinarySearch(s.losers, ledger.RunOf(job).Index); !has && at < namedJobs {
				s.losers = slices.Insert(s.losers[:min(len(s.losers), namedJobs-1)], at, ledger.RunOf(job).Index)
			}
		}
		if other := partnerMs(job, a); other > 0 {
			m.runs, m.ownMs, m.partnerMs = m.runs+1, m.ownMs+runMs(a), m.partnerMs+other
			if runMs(a) >= slowBy*other {
				m.slowMs += runMs(a)
			}
		}
		s.machines[a.Worker] = m
	}
	s.longestMs = max(s.longestMs, quickestMs)
	return meanMs / max(runs, 1)
}

// wrong reports whether an attempt is refuted. A root that was not the accepted one counts at once, since its dispute may outlast the job.
func wrong(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	if game.Refuted(a) || !game.Agreed(job) || !wholeRun(job, a) {
		return game.Refuted(a)
	}
	return game.HoldsAccepted(job, a) == (job.OverturnedMs != 0)
}

// A histogram counts milliseconds by their first ten bits, which is to within 0.2%.
type histogram struct {
	counts map[int64]int
	n      int
	most   int64
}

func (h *histogram) add(ms int64) {
	if h.counts == nil {
		h.counts = map[int64]int{}
	}
	ms = max(ms, 0) // a new leader's clock may be behind the last one's
	cut := max(bits.Len64(uint64(ms))-10, 0)
	h.counts[ms>>cut<<cut]++
	h.n, h.most = h.n+1, max(h.most, ms)
}

func (h histogram) clone() histogram { return histogram{maps.Clone(h.counts), h.n, h.most} }

// reached returns the seconds within which a share of so many were, or nil if too few have been counted.
func (h histogram) reached(share float64, of int) *float64 {
	left := share * float64(of)
	if h.n == 0 || float64(h.n) < left {
		return nil
	}
	keys := slices.Sorted(maps.Keys(h.counts))
	for _, ms := range keys[:len(keys)-1] {
		if left -= float64(h.counts[ms]); left <= 0 {
			return new(float64(ms) / 1000)
		}
	}
	return new(float64(h.most) / 1000)
}
