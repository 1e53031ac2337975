package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// conversions bring stored records up to date, in this order, so that no rule has to know of an earlier release.
// To add one, append it. It must leave a record that it has converted as it is, since a crash makes it run again.
var conversions = []struct {
	isFor   func(from format.Numbers) bool
	convert func(*upgrade)
}{
	{func(from format.Numbers) bool { return from.Data < 8 }, mergeFlags}, // first, since the others ask the game about a job
	{func(from format.Numbers) bool { return from.Commitment < 7 }, fillInWhatTheFirstReleaseLacked},
	{func(from format.Numbers) bool { return from.Commitment < format.OwnJailSince }, recordRules},
	{func(from format.Numbers) bool { return format.Evidence.In(from) != format.Evidence.Version }, recordEvidenceFormat},
	{func(from format.Numbers) bool { return from.Data < 3 }, gradeDriftMarks},
	{func(from format.Numbers) bool { return from.Data < 3 }, doubtOwnersThatALabHadSuspended},
	{func(from format.Numbers) bool { return from.Data < 6 }, recordWhoTookTheSteps},
	{func(from format.Numbers) bool { return from.Data < 6 }, recordWhoWasFoundWrong},
	{func(from format.Numbers) bool { return from.Data < 6 }, markEarlierEvidence},
	{func(from format.Numbers) bool { return from.Data < 6 }, markPrunedJobs},
}

// mergeFlags leaves the list of pending recalls alone. Every job of those releases is older, so [finishUpgrade] lists each afresh.
func mergeFlags(u *upgrade) {
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		if game.MergeFlags(job) {
			b := ReadBatchByID(w, job.Batch)
			b.WantedOpponents++
			put(w, batches.key().u32(b.Id), b)
		}
	})
}

// fillInWhatTheFirstReleaseLacked takes for each new field the value with which recalls reach furthest.
func fillInWhatTheFirstReleaseLacked(u *upgrade) {
	now := &ledgerpb.Moment{Statements: u.counters.Statements, ClockMs: u.counters.ClockMs}
	date := func(vouchers ...*ledgerpb.Voucher) {
		for _, v := range vouchers {
			if v != nil {
				v.ListedAt, v.NewerBatch = now, u.counters.Batch
			}
		}
	}
	convertEach(u, jobs, func(_ Writer, _ key, job *ledgerpb.Job) {
		for _, a := range job.Attempts {
			date(a.EarlierOfWorker, a.EarlierOfParty)
		}
		game.DateRoots(job, now)
	})
	convertEach(u, parties, func(_ Writer, _ key, p *ledgerpb.Party) { date(p.Latest, p.Unsearched) })
	convertEach(u, workers, func(_ Writer, _ key, w *ledgerpb.Worker) {
		date(w.Latest)
		w.SharesDrift, w.Replayed = w.Drifts > 0, w.Latest != nil
		if w.Hold == pb.Hold_HOLD_CONVICTED || w.Hold == pb.Hold_HOLD_QUARANTINED {
			w.BelievedFrom, w.ReplaysFrom = u.counters.Attempt+1, u.counters.Attempt+1
		}
	})
	convertEach(u, batches, func(_ Writer, _ key, b *ledgerpb.Batch) {
		if b.EndedMs != 0 {
			b.EndedClockMs = now.ClockMs
		}
	})
	convertEach(u, blobs, func(w Writer, k key, use *ledgerpb.BlobUse) {
		w.Set(blobNamings.key().bytes(k[1:]), key(nil).u64(use.Uses))
	})
}

// recordRules is for releases whose jobs did not say what they had started under.
func recordRules(u *upgrade) {
	var batch *ledgerpb.Batch
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		if batch.GetId() != job.Batch {
			batch = ReadBatchByID(w, job.Batch)
		}
		if job.Index < batch.GetStarted() {
			game.Start(job, u.from)
		}
	})
}

func recordEvidenceFormat(u *upgrade) {
	convertEach(u, evidence, func(_ Writer, _ key, e *pb.Evidence) { e.Format = cmp.Or(e.Format, format.Evidence.In(u.from)) })
}

// gradeDriftMarks is for releases that marked a worker for good after any drift. The mark stays if a stored job shows
// that the worker was ever wrong after a first stretch. Otherwise the worker is only watched for its latest drifts.
func gradeDriftMarks(u *upgrade) {
	hidden := map[uint32]bool{}
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		for _, a := range job.Attempts {
			var step uint64
			if a.Verdict != 0 {
				step = get[pb.Verdict](w, verdicts.key().u32(job.Batch).u64(a.Verdict)).GetRuling().GetStep()
			}
			refuted := a.Refuted != nil && (game.HoldsAccepted(job, a) || trust.Hidden(job.Spec, a.Refuted))
			if a.Exposed || refuted || step > 0 && trust.Hidden(job.Spec, &pb.Steps{First: step, Last: step}) {
				hidden[a.Worker] = true
			}
		}
	})
	convertEach(u, workers, func(_ Writer, _ key, w *ledgerpb.Worker) {
		if !w.SharesDrift || hidden[w.Id] {
			return
		}
		w.SharesDrift, w.ShowedDrift = false, true
		// A drift adds this much to an admission's moving average, and 16 results later a quarter of it is left.
		const milliPerDrift = 62
		for _, a := range w.Admissions {
			for range (a.DriftMilli + milliPerDrift*3/4) / milliPerDrift {
				trust.Watch(w, &pb.Spec{Program: a.Program})
			}
		}
	})
}

// doubtOwnersThatALabHadSuspended is for releases that suspended an owner in one lab, with no verdict.
func doubtOwnersThatALabHadSuspended(u *upgrade) {
	convertEach(u, owners, func(_ Writer, _ key, owner *ledgerpb.Owner) {
		if len(owner.SuspendedIn) > 0 {
			owner.SuspendedIn, owner.SparedAt, owner.SearchedForMs = nil, u.counters.Statements, nil
		}
	})
}

// recordWhoTookTheSteps is for releases that did not say how much an heir had inherited, and kept no list of the results
// of the referee's own workers.
func recordWhoTookTheSteps(u *upgrade) {
	now := &ledgerpb.Moment{Statements: u.counters.Statements, ClockMs: u.counters.ClockMs}
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		for _, a := range job.Attempts {
			if a.Inherits != 0 {
				offered, own := trace.Outline(game.PrefixOf(game.WithID(job.Attempts, a.Inherits))), trace.Outline(game.PrefixOf(a))
				if own == nil && game.Committed(a) {
					if own, _ = w.Get(outlineKey(job, game.CommitmentOf(a))); own == nil { // a drop has deleted it
						own = offered
					}
				}
				game.NoteInheritance(job, a, own)
			}
			if !a.Listed && (game.Trusted(a) || a.Owner == game.FormerReferee) && (game.RepeatedOutput(a) || slices.Contains(game.TakersOfResult(job), a)) {
				worker := ReadWorker(w, a.Worker)
				listForWorker(worker, Held{a, job}, nil, a.EndedMs, now)
				put(w, workers.key().u32(worker.Id), worker)
			}
		}
	})
}

// recordWhoWasFoundWrong is for releases that did not note that in the worker. [tx.followUpFindings] acts on it.
func recordWhoWasFoundWrong(u *upgrade) {
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		// An earlier upgrade has started the job again, and spared none of these.
		culprits := slices.DeleteFunc(slices.Clone(job.EarlierAttempts), func(a *ledgerpb.Attempt) bool {
			return !game.AtFault(a) && (!a.Exposed || ReadWorker(w, a.Worker).Owner == game.Referee)
		})
		for _, a := range job.Attempts {
			if culprit := trust.FoundWrong(storedWorkers{w}, job, a); culprit != nil {
				culprits = append(culprits, culprit)
			}
		}
		for _, culprit := range culprits {
			worker, foundAt := ReadWorker(w, culprit.Worker), u.counters.Attempt+1
			if culprit.Id < worker.ConfirmsFrom && worker.Hold != pb.Hold_HOLD_CONVICTED { // an exposure or a reinstatement has noted when
				foundAt = min(foundAt, worker.ConfirmsFrom)
			}
			worker.SoundFrom = max(worker.SoundFrom, foundAt)
			put(w, workers.key().u32(worker.Id), worker)
		}
	})
}

type storedWorkers struct{ Reader }

func (s storedWorkers) Record(id uint32) *ledgerpb.Worker { return ReadWorker(s.Reader, id) }

// An upgrade does nothing more once an update has failed.
type upgrade struct {
	from     format.Numbers
	counters *ledgerpb.Counters // as that release left them
	update   func(func(Writer)) error
	err      error
}

func (u *upgrade) do(change func(Writer)) {
	if u.err == nil {
		u.err = u.update(change)
	}
}

// convertedBytes bounds what one update reads, so that memory does not grow with the ledger.
const convertedBytes = 4 << 20

// convertEach lets change amend each record of a table.
func convertEach[T any, R record[T]](u *upgrade, of table, change func(Writer, key, R)) {
	for next := of.key(); next != nil && u.err == nil; {
		u.do(func(w Writer) {
			var keys []key // the store cannot be written while it is scanned
			var records []R
			from, size := next, 0
			next = nil
			for k, data := range w.Scan(from, of.key().end()) {
				if size >= convertedBytes {
					next = bytes.Clone(k)
					break
				}
				keys, records, size = append(keys, bytes.Clone(k)), append(records, decode[T, R](k, data)), size+len(k)+len(data)
			}
			for i, k := range keys {
				change(w, k, records[i])
				put(w, k, records[i])
			}
		})
	}
}
