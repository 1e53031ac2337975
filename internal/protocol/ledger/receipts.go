package ledger

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/protocol/statement"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The receipt log is a Merkle tree with a statement for every outcome and every alarm.
// It grows in the same entry that decides them, so every node has the same tree, and a
// crash can no more change it than it can change a result. Only hashes are stored. A
// statement is written again from the records, out of fields that never change.

// logEdge has, for each level, the hash of the latest complete subtree. That is all
// that the next statement needs, so logging reads nothing from the store.
type logEdge [63]tlog.Hash

func (e *logEdge) load(r Reader, size int64) {
	for level := range bits.Len64(uint64(size)) {
		e[level] = readLogHash(r, level, size>>level-1)
	}
}

// log appends a statement, and returns its place.
func (t *tx) log(s *statement.Statement) *int64 {
	index := t.counters.Statements
	t.counters.Statements++
	hash := tlog.RecordHash(s.Encode())
	completed := bits.TrailingZeros64(uint64(index + 1))
	stored := make([]byte, 0, (completed+1)*tlog.HashSize)
	for level := range completed {
		stored = append(stored, hash[:]...)
		hash, t.logEdge[level] = tlog.NodeHash(t.logEdge[level], hash), hash
	}
	t.logEdge[completed] = hash
	t.store.Set(logHashes.key().u64(uint64(index)), append(stored, hash[:]...))
	return &index
}

// readLogHash returns the hash of the nth complete subtree of a level.
func readLogHash(r Reader, level int, n int64) tlog.Hash {
	k := logHashes.key().u64(uint64((n+1)<<level - 1))
	stored, _ := r.Get(k)
	if len(stored) < (level+1)*tlog.HashSize {
		panic(fmt.Sprintf("ledger: record %x is damaged or missing", []byte(k)))
	}
	return tlog.Hash(stored[level*tlog.HashSize:])
}

// ReadLog returns the size of the receipt log, and the hashes from which package tlog
// makes its root and its proofs.
func ReadLog(r Reader) (size int64, hashes tlog.HashReader) {
	return get[ledgerpb.Counters](r, counters.key()).GetStatements(), tlog.HashReaderFunc(func(indexes []int64) (found []tlog.Hash, _ error) {
		for _, index := range indexes {
			level, n := tlog.SplitStoredHashIndex(index)
			found = append(found, readLogHash(r, level, n))
		}
		return found, nil
	})
}

// ReadStatement returns the statement that counts for a job of b, and its place in the
// log. An alarm overrides the outcome. It returns nil if the job has neither.
func ReadStatement(r Reader, b *ledgerpb.Batch, job *ledgerpb.Job) (*statement.Statement, int64) {
	switch {
	case job.AlarmStatement != nil:
		return statement.OfAlarm(job.Spec, get[pb.Alarm](r, alarms.key().job(IDOf(job)))), *job.AlarmStatement
	case job.OutcomeStatement != nil:
		return outcomeStatement(b, job, func(id uint32) *ledgerpb.Worker { return ReadWorker(r, id) }), *job.OutcomeStatement
	case b.UnstartedStatement != nil:
		return unstartedStatement(b, b.EndedMs), *b.UnstartedStatement
	}
	return nil, 0
}

func outcomeStatement(b *ledgerpb.Batch, job *ledgerpb.Job, worker func(id uint32) *ledgerpb.Worker) *statement.Statement {
	s := statement.OfResult(b.Name, job.Name, job.Spec, job.Result)
	s.Audit, s.OutputPath = b.Audit, job.OutputPath
	for _, a := range job.Attempts {
		if a.VouchedAs != "" {
			w := worker(a.Worker)
			s.Commitments = append(s.Commitments, statement.Commitment{
				Owner: w.Owner, Worker: w.Name, Trusted: a.VouchedAs == Referee,
				Attempt: a.Id, Platform: a.Platform, Key: a.Key, Signature: a.Signature,
			})
		}
	}
	return s
}

func unstartedStatement(b *ledgerpb.Batch, stoppedMs int64) *statement.Statement {
	return statement.OfUnstarted(b.Name, b.Digest, statement.Unstarted{First: b.Started, Last: b.Jobs - 1}, b.Stopped, stoppedMs)
}

func (l *Ledger) workerRecord(id uint32) *ledgerpb.Worker { return l.Worker(id).Worker }
