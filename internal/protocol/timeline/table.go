package timeline

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	namedMachines = 5
	// There is no limit unless the sheets have this share of the time that the runs took.
	leastCounted = 0.5
)

// Of returns a batch's timeline. jobs is what an earlier call has read of the same batch, from no later a ledger.
// wantOf returns the foremost want of an open job.
func Of(r ledger.Reader, b *ledgerpb.Batch, jobs *Jobs, nowMs int64, wantOf func(ledger.JobID) game.Want) *pb.Timeline {
	s := jobs.read(r, b, nowMs)
	t := &pb.Timeline{Batch: b.Name, Ended: b.EndedMs != 0, Seconds: since(b, cmp.Or(b.EndedMs, nowMs)), WorkSlotSeconds: s.workMs / 1000}
	if !t.Ended && s.jobs > 0 && !ledger.HasLegs(b.Options) {
		t.WorkSlotSeconds *= float64(b.Jobs) / float64(s.jobs)
	} else if !t.Ended {
		t.WorkSlotSeconds = 0
	}
	t.Phases, t.JobSeconds, t.RunSeconds, t.MeanJob = s.phases(b), s.lives.spread(), s.run.spread(), s.path.parts(max(s.lives.n, 1))
	t.SlowMachines, t.FailingMachines, t.LostRuns = s.slowMachines(r, namedMachines), s.failingMachines(r, namedMachines), s.lostRuns
	for _, index := range s.losers {
		t.JobsThatLostRuns = append(t.JobsThatLostRuns, ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: index}).Name)
	}
	shown := s.oldest
	if len(jobs.open) == 0 {
		shown = s.ranked[pb.JobOrder_JOB_ORDER_END]
	}
	for _, last := range shown.first(lastJobs) {
		id := ledger.JobID{Batch: b.Id, Index: last.index}
		t.LastJobs = append(t.LastJobs, explain(r, b, ledger.ReadJob(r, id), wantOf(id), &s, nowMs))
	}

	sheet, ninetyS := merged(ledger.ReadSheets(r, b.Id), t.Ended), t.Seconds
	if reached := s.ends.reached(0.9, int(b.Jobs)); reached != nil {
		ninetyS = *reached
	}
	if sheet.counted() {
		sheet.addTo(t, ninetyS)
		computed := sheet.total(computing, sheet.untilS)
		if s.wide && t.Ended { // ranks take turns on a worker that has too few slots
			t.WorkSlotSeconds = min(t.WorkSlotSeconds, computed)
		}
		// The count lacks much if the batch began under an earlier release.
		if computed >= leastCounted*s.ranMs/1000 || !t.Ended {
			sheet.addLimit(t)
		}
	} else if s.ranMs > 0 {
		t.SlotTime = []*pb.SlotTime{{Use: computing, Words: useWords[0].words, SlotSeconds: s.ranMs / 1000}}
	}
	t.Summary, t.Findings = summary(t), findings(t, &sheet, &s, b)
	return t
}

// Machines returns all the slow and failing machines of a batch, of which [Of] names the worst.
func (j *Jobs) Machines(r ledger.Reader, b *ledgerpb.Batch, nowMs int64) ([]*pb.SlowMachine, []*pb.FailingMachine) {
	s := j.read(r, b, nowMs)
	return s.slowMachines(r, len(s.machines)), s.failingMachines(r, len(s.machines))
}

// since returns the seconds from a batch's submission.
func since(b *ledgerpb.Batch, ms int64) float64 { return float64(max(ms-b.SubmittedMs, 0)) / 1000 }

func (s *sums) phases(b *ledgerpb.Batch) []*pb.Phase {
	var firsts, lasts histogram
	for _, m := range s.machines {
		if firsts.add(m.firstMs - b.SubmittedMs); m.lastMs != 0 && b.EndedMs != 0 {
			lasts.add(min(m.lastMs, b.EndedMs) - b.SubmittedMs)
		}
	}
	phase := func(name, words string, h histogram) *pb.Phase {
		of := h.n
		if b.EndedMs == 0 && name != "first_job" {
			of = int(b.Jobs)
		}
		return &pb.Phase{Name: name, Words: words, HalfS: h.reached(0.5, of), NinetyS: h.reached(0.9, of), LastS: h.reached(1, of)}
	}
	return []*pb.Phase{
		phase("first_job", "machines have a first job", firsts),
		phase("started", "jobs have started", s.starts),
		phase("first_result", "jobs have a first result", s.firstRoots),
		phase("last_run", "machines end their last run", lasts),
		phase("ended", "jobs have ended", s.ends),
	}
}

func (h histogram) spread() *pb.Spread {
	if h.n == 0 {
		return nil
	}
	return &pb.Spread{Typical: *h.reached(0.5, h.n), SlowestPercent: *h.reached(0.99, h.n), Longest: *h.reached(1, h.n)}
}

// slow is false for a machine that has lost too little time for it to be more than chance. Most of its time
// must have gone to slow runs, or one very fast machine would make all its partners look slow.
func (m machine) slow() bool {
	const leastLostMs = 1000
	return m.ownMs >= slowBy*m.partnerMs && m.ownMs-m.partnerMs >= leastLostMs && 2*m.slowMs > m.ownMs
}

func (s *sums) slowMachines(r ledger.Reader, most int) (slow []*pb.SlowMachine) {
	var ids []uint32
	for id, m := range s.machines {
		if m.slow() {
			ids = append(ids, id)
		}
	}
	times := func(id uint32) float64 { return s.machines[id].ownMs / s.machines[id].partnerMs }
	slices.SortFunc(ids, func(a, b uint32) int { return cmp.Or(cmp.Compare(times(b), times(a)), cmp.Compare(a, b)) })
	for _, id := range ids[:min(len(ids), most)] {
		slow = append(slow, &pb.SlowMachine{Worker: workerName(r, id), Id: id, Runs: s.machines[id].runs, TimesAsLong: times(id)})
	}
	return slow
}

func (s *sums) failingMachines(r ledger.Reader, most int) (failing []*pb.FailingMachine) {
	for id, m := range s.machines {
		if m.lost+m.refuted > 0 {
			failing = append(failing, &pb.FailingMachine{Id: id, LostRuns: m.lost, RefutedRuns: m.refuted})
		}
	}
	slices.SortFunc(failing, func(a, b *pb.FailingMachine) int {
		return cmp.Or(cmp.Compare(b.LostRuns+b.RefutedRuns, a.LostRuns+a.RefutedRuns), cmp.Compare(a.Id, b.Id))
	})
	failing = failing[:min(len(failing), most)]
	for _, m := range failing {
		m.Worker = workerName(r, m.Id)
	}
	return failing
}

// addTo fills in what the slots did.
func (s *Sheet) addTo(t *pb.Timeline, ninetyS float64) {
	if t.Ended {
		s.reach(t.Seconds)
	}
	s.excuseCoordinators()
	columns := s.columns()
	var all, untilNinety float64
	for _, u := range useWords {
		if total := s.total(u.use, s.untilS); total >= 0.0005 {
			time := &pb.SlotTime{Use: u.use, Words: u.words, SlotSeconds: total, UntilNinety: s.total(u.use, ninetyS), Slots: make([]float32, columns)}
			for column, amount := range s.rows[u.use][:min(columns, len(s.rows[u.use]))] {
				time.Slots[column] = float32(amount / s.width(column))
			}
			if idle(u.use) {
				time.Words = "waiting for " + u.words
			}
			if offered(u.use) {
				all, untilNinety = all+time.SlotSeconds, untilNinety+time.UntilNinety
			}
			t.SlotTime = append(t.SlotTime, time)
		}
	}
	for _, time := range t.SlotTime {
		if offered(time.Use) {
			time.Share, time.ShareUntilNinety = time.SlotSeconds/all, time.UntilNinety/max(untilNinety, time.UntilNinety, 1e-9)
		}
	}
	t.ColumnSeconds = s.columnS
	t.Holdups = slices.SortedFunc(slices.Values(s.holdups), func(a, b *pb.Holdup) int { return cmp.Compare(a.FromS, b.FromS) })
}

// addLimit finds the time by which the slots that were there could have done the work.
func (s *Sheet) addLimit(t *pb.Timeline) {
	var there float64
	for column := range s.columns() {
		offered := s.offered(column)
		if left := t.WorkSlotSeconds - there; 0 < left && left <= offered {
			t.LimitSeconds = float64(column)*s.columnS + s.width(column)*left/offered
		}
		there += offered
	}
	if t.MeanSlots = there / s.untilS; 0 < there && there < t.WorkSlotSeconds {
		t.LimitSeconds = t.WorkSlotSeconds / t.MeanSlots
	}
	if t.Ended && t.LimitSeconds > 0 {
		t.Ratio = t.Seconds / t.LimitSeconds
	}
}
