package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/twinstep/twinstep/internal/protocol/format"
)

// Identity says whose disk this is.
type Identity struct {
	Cluster      string
	Node, Nodes  int    // 0 on a restored disk that no node has used yet
	StateVersion int    // of the rules under which the log's entries were proposed
	Format       string // the version of [format.Data]
	// ConvertFrom is the version that the state may still have in part, while an upgrade is under way.
	ConvertFrom string `json:",omitempty"`
	// Edition is the name that the earliest builds had for StateVersion. They would
	// take a disk without it for an older one, and run on it.
	Edition int

	// History is drawn at random when a cluster is founded or restored, and is
	// empty until the node has joined one. Positions from different histories
	// cannot be compared.
	History string
	// Origin is the index that this disk was restored at, or 0.
	Origin uint64

	// Refill is the floor that this disk learnt while it was empty. Until its log reaches
	// that, it lacks writes that the disk before it may have acknowledged.
	Refill Position
	// Committed is the latest entry that the node, at its last start, knew to be committed.
	Committed Position

	// If the cluster has grown: where this log ended then, and how many nodes had written it.
	GrewAt   Position
	GrewFrom int
}

// Versioned returns the identity with this program's format, and a state version.
func (id Identity) Versioned(stateVersion int) Identity {
	id.Format, id.StateVersion, id.Edition = format.Data.Version, stateVersion, stateVersion
	return id
}

// vote is Raft's record of its last vote. It need not survive the process: the
// vote gate lets a restarted node vote only in terms above its stored one. That
// halves the fsyncs in an election.
type vote struct {
	sync.Mutex
	term      uint64
	candidate []byte
}

// raftTermKey is the key under which Raft asks for its term to be kept.
const raftTermKey = "CurrentTerm"

func (l *Log) loadIdentity() error {
	var identity Identity
	l.identity.Store(&identity)
	return errors.Join(
		lookUp(l.db, identityKey, func(value []byte) error { return json.Unmarshal(value, &identity) }),
		lookUp(l.db, termKey, func(value []byte) error {
			l.term.Store(binary.BigEndian.Uint64(value))
			return nil
		}))
}

// lookUp calls found with the key's value, if it has one.
func lookUp(db pebble.Reader, key string, found func(value []byte) error) error {
	value, closer, err := db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(found(value), closer.Close())
}

// Identity returns what SetIdentity last stored.
func (l *Log) Identity() Identity { return *l.identity.Load() }

// SetIdentity durably replaces the identity.
func (l *Log) SetIdentity(identity Identity) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if identity == l.Identity() {
		return
	}
	l.write(func(batch *pebble.Batch) error {
		value, err := json.Marshal(identity)
		return errors.Join(err, batch.Set([]byte(identityKey), value, nil))
	})
	l.identity.Store(&identity)
}

// Term is the highest term that this disk has seen.
func (l *Log) Term() uint64 { return max(l.term.Load(), l.Last().Term) }

// RaiseTerm durably raises the term to at least term.
func (l *Log) RaiseTerm(term uint64) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if term <= l.term.Load() {
		return
	}
	l.write(func(batch *pebble.Batch) error {
		return batch.Set([]byte(termKey), binary.BigEndian.AppendUint64(nil, term), nil)
	})
	l.term.Store(term)
}

// SetUint64 keeps Raft's term, or the term of its last vote.
func (l *Log) SetUint64(key []byte, value uint64) error {
	if string(key) == raftTermKey {
		l.RaiseTerm(value)
		return nil
	}
	l.vote.Lock()
	defer l.vote.Unlock()
	l.vote.term = value
	return nil
}

// GetUint64 returns what SetUint64 keeps.
func (l *Log) GetUint64(key []byte) (uint64, error) {
	if string(key) == raftTermKey {
		return l.Term(), nil
	}
	l.vote.Lock()
	defer l.vote.Unlock()
	return l.vote.term, nil
}

// Set keeps the candidate that Raft last voted for.
func (l *Log) Set(_, candidate []byte) error {
	l.vote.Lock()
	defer l.vote.Unlock()
	l.vote.candidate = candidate
	return nil
}

// Get returns what Set keeps.
func (l *Log) Get([]byte) ([]byte, error) {
	l.vote.Lock()
	defer l.vote.Unlock()
	return l.vote.candidate, nil
}
