package ledger

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The receipt log is a Merkle tree with a statement for every outcome and every alarm.
// It grows in the same entry that decides them, so every node has the same tree, and a
// crash can no more change it than it can change a result. Only hashes are stored. A
// statement is written again from the records, out of fields that never change.

// The hashes are numbered as package tlog numbers them, and stored in pages. A write to
// the store costs more than a statement does, and an entry often ends hundreds of jobs.
const hashesPerPage = 128

// A logTail is all that the next statement needs, so logging reads nothing from the store.
type logTail struct {
	edge    [63]tlog.Hash // for each level, the latest complete subtree
	page    []byte        // the last, which is not full
	pages   int64         // before it
	unsaved bool
	buffer  []byte // for one statement
}

func (l *logTail) load(r Reader, size int64) {
	for level := range bits.Len64(uint64(size)) {
		l.edge[level] = readLogHash(r, tlog.StoredHashIndex(level, size>>level-1))
	}
	l.pages = tlog.StoredHashCount(size) / hashesPerPage
	page, _ := r.Get(logPage(l.pages))
	l.page = slices.Clone(page)
}

func (l *logTail) add(w Writer, hash tlog.Hash) {
	l.page, l.unsaved = append(l.page, hash[:]...), true
	if len(l.page) == hashesPerPage*tlog.HashSize {
		l.save(w)
		l.page, l.pages = l.page[:0], l.pages+1
	}
}

func (l *logTail) save(w Writer) {
	if l.unsaved {
		w.Set(logPage(l.pages), slices.Clone(l.page))
		l.unsaved = false
	}
}

// log appends a statement, and returns its place.
func (t *tx) log(s *statement.Statement) int64 {
	index, l := t.counters.Statements, &t.logTail
	t.counters.Statements++
	l.buffer = s.EncodeIn(l.buffer)
	hash := tlog.RecordHash(l.buffer)
	completed := bits.TrailingZeros64(uint64(index + 1))
	for level := range completed {
		l.add(t.store, hash)
		hash, l.edge[level] = tlog.NodeHash(l.edge[level], hash), hash
	}
	l.add(t.store, hash)
	l.edge[completed] = hash
	return index
}

func logPage(n int64) key { return logHashes.key().u64(uint64(n)) }

func readLogHash(r Reader, index int64) tlog.Hash {
	k, at := logPage(index/hashesPerPage), int(index%hashesPerPage)*tlog.HashSize
	page, _ := r.Get(k)
	if len(page) < at+tlog.HashSize {
		panic(fmt.Sprintf("ledger: record %x is damaged or missing", []byte(k)))
	}
	return tlog.Hash(page[at:])
}

// ReadLog returns the size of the receipt log, and the hashes from which package tlog
// makes its root and its proofs.
func ReadLog(r Reader) (size int64, hashes tlog.HashReader) {
	return get[ledgerpb.Counters](r, counters.key()).GetStatements(), tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, index := range indexes {
			found = append(found, readLogHash(r, index))
		}
		return found, nil
	})
}

// ReadStatement returns the statement that counts for a job of b, and its place in the
// log. An alarm overrides the outcome. It returns nil if the job has neither.
func ReadStatement(r Reader, b *ledgerpb.Batch, job *ledgerpb.Job) (*statement.Statement, int64) {
	s, index := latestStatement(r, b, job)
	if s != nil {
		s.Format = statementFormat(r, index)
	}
	return s, index
}

func latestStatement(r Reader, b *ledgerpb.Batch, job *ledgerpb.Job) (*statement.Statement, int64) {
	switch {
	case job.AlarmStatement != nil:
		return statement.OfAlarm(job.Spec, get[pb.Alarm](r, alarms.key().job(IDOf(job)))), *job.AlarmStatement
	case job.OutcomeStatement != nil:
		legs := func(job *ledgerpb.Job) []*ledgerpb.Job { return ReadLegs(r, job) }
		return outcomeStatement(b, job, legs, func(id uint32) *ledgerpb.Worker { return ReadWorker(r, id) }), *job.OutcomeStatement
	case b.UnstartedStatement != nil:
		return unstartedStatement(b, b.EndedMs), *b.UnstartedStatement
	}
	return nil, 0
}

func outcomeStatement(b *ledgerpb.Batch, job *ledgerpb.Job, legsOf func(*ledgerpb.Job) []*ledgerpb.Job, worker func(id uint32) *ledgerpb.Worker) *statement.Statement {
	s := ownStatement(b, job, worker)
	if game.IsEarlierLeg(job) {
		s.Kind = statement.LegAccepted
	} else if s.Kind == statement.Accepted && job.Spec.Leg != nil {
		legs := legsOf(job)
		for _, leg := range legs[:len(legs)-1] {
			s.AddLeg(ownStatement(b, leg, worker), leg.Result)
		}
	}
	return s
}

// ownStatement leaves out any earlier legs.
func ownStatement(b *ledgerpb.Batch, job *ledgerpb.Job, worker func(id uint32) *ledgerpb.Worker) *statement.Statement {
	s := statement.OfResult(b.Name, job.Name, job.Spec, job.Result)
	s.OutputPath, s.LastState, s.Jail = job.OutputPath, job.LastState, signedJail(job)
	signer := func(a *ledgerpb.Attempt) statement.Signer {
		w := worker(a.Worker)
		return statement.Signer{
			Owner: w.Owner, Worker: w.Name, Trusted: a.VouchedAs == game.Referee,
			Attempt: a.Id, Platform: a.Platform, Key: a.Key, Signature: a.Signature,
		}
	}
	for _, a := range job.Attempts {
		if a.VouchedAs == "" {
			continue
		}
		c := statement.Commitment{Signer: signer(a)}
		if a.FinishedBy != 0 {
			c.Signature = a.Prefix.Signature
			c.Finish = &statement.Finish{Prefix: game.PrefixOf(a).Digest(), Signer: signer(game.WithID(job.Attempts, a.FinishedBy))}
		}
		s.Commitments = append(s.Commitments, c)
	}
	return s
}

func unstartedStatement(b *ledgerpb.Batch, stoppedMs int64) *statement.Statement {
	return statement.OfUnstarted(b.Name, b.Digest, statement.Unstarted{First: b.Started, Last: b.Jobs - 1}, b.Stopped, stoppedMs)
}

func (l *Ledger) workerRecord(id uint32) *ledgerpb.Worker { return l.Worker(id).Worker }

// signedJail returns the jail that a job's tasks named.
func signedJail(job *ledgerpb.Job) uint32 {
	if job.Rules.GetCommitment() < format.OwnJailSince {
		return 0
	}
	return job.Rules.Jail
}
