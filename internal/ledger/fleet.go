package ledger

import (
	"bytes"
	"encoding/hex"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Worker is an enrolled machine.
type Worker struct {
	*pb.Worker
	// Held is in the order granted.
	Held []Held
}

// Names belong to owners, so nobody can squat on another's.
type workerName struct{ owner, name string }

// Party returns whose word the worker's attempts are.
func (w *Worker) Party() string {
	if w.Trusted {
		return Referee
	}
	return w.Owner
}

// Worker returns a worker, or nil.
func (l *Ledger) Worker(id uint32) *Worker {
	if id == 0 || int(id) > len(l.workers) {
		return nil
	}
	return l.workers[id-1]
}

// Workers returns every worker, in the order enrolled.
func (l *Ledger) Workers() []*Worker { return l.workers }

// WorkerNamed returns a worker, or nil.
func (l *Ledger) WorkerNamed(owner, name string) *Worker { return l.byName[workerName{owner, name}] }

// MayWork reports whether a machine may be given new attempts.
func (l *Ledger) MayWork(w *Worker) bool {
	return w.Hold == pb.Hold_HOLD_UNSPECIFIED && l.believed(w)
}

// believed reports whether a machine's commitments count in favour of a root.
func (l *Ledger) believed(w *Worker) bool {
	return w.Hold != pb.Hold_HOLD_CONVICTED && w.Hold != pb.Hold_HOLD_QUARANTINED && !l.owners[w.Owner].GetSuspended()
}

// Standing returns one word for why a machine gets little or no work, or ""
// if it is in good standing.
func (l *Ledger) Standing(w *Worker) string {
	switch {
	case w.Hold == pb.Hold_HOLD_CONVICTED:
		return "convicted"
	case w.Hold == pb.Hold_HOLD_QUARANTINED:
		return "quarantined"
	case l.owners[w.Owner].GetSuspended():
		return "suspended"
	case w.Hold == pb.Hold_HOLD_DRAINED:
		return "drained"
	case w.Benched():
		return "benched"
	case w.Suspect():
		return "suspect"
	}
	return ""
}

// Token returns the record of the token with this secret, or nil. The token may
// have expired or been revoked.
func (l *Ledger) Token(secretDigest []byte) *pb.Token {
	if token := l.tokens[tokenID(secretDigest)]; bytes.Equal(token.GetSecretDigest(), secretDigest) {
		return token
	}
	return nil
}

func tokenID(secretDigest []byte) string {
	return hex.EncodeToString(secretDigest[:min(8, len(secretDigest))])
}

func (t *tx) addToken(c *pb.Token) {
	token := &pb.Token{
		Id: tokenID(c.SecretDigest), SecretDigest: c.SecretDigest, Role: c.Role, Holder: c.Holder,
		CreatedMs: t.nowMs, ExpiresMs: c.ExpiresMs,
	}
	if t.tokens[token.Id] != nil {
		return
	}
	t.tokens[token.Id] = token
	put(t.store, tokens.key().name(token.Id), token)
	if token.Role == pb.Role_ROLE_JOIN && t.owners[token.Holder] == nil {
		t.owners[token.Holder] = &pb.Owner{Name: token.Holder}
		put(t.store, owners.key().name(token.Holder), t.owners[token.Holder])
	}
}

// enrol registers a machine. One that is known keeps its whole record, so a
// wiped disk washes nothing.
func (t *tx) enrol(c *ledgerpb.Enrol) {
	w := t.WorkerNamed(c.Owner, c.Name)
	if w == nil {
		t.counters.Worker++
		w = t.addWorker(&pb.Worker{
			Id: t.counters.Worker, Name: c.Name, Owner: c.Owner, EnrolledMs: t.nowMs, Trusted: c.Owner == Referee,
		})
	}
	w.Key, w.Token = c.Key, c.Token
	t.dirtyWorkers.add(w)
}

func (l *Ledger) addWorker(record *pb.Worker) *Worker {
	w := &Worker{Worker: record}
	l.workers = append(l.workers, w)
	l.byName[workerName{w.Owner, w.Name}] = w
	return w
}
