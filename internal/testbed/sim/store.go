package sim

import (
	"iter"
	"maps"

	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

// A Store keeps each kind of record apart, by the first byte of its keys. A scan of the few pending recalls would otherwise walk all jobs.
type Store struct{ kinds [256]ledgertest.Store }

// Get returns a key's value.
func (s *Store) Get(key []byte) ([]byte, bool) { return s.kinds[key[0]].Get(key) }

// Set stores a copy of value.
func (s *Store) Set(key, value []byte) {
	if s.kinds[key[0]] == nil {
		s.kinds[key[0]] = ledgertest.Store{}
	}
	s.kinds[key[0]].Set(key, value)
}

// Delete removes a key.
func (s *Store) Delete(key []byte) { s.kinds[key[0]].Delete(key) }

// Scan yields the keys in [from, to) in order.
func (s *Store) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for _, kind := range s.between(from, to) {
			for key, value := range kind.Scan(from, to) {
				if !yield(key, value) {
					return
				}
			}
		}
	}
}

// DeleteRange removes the keys in [from, to).
func (s *Store) DeleteRange(from, to []byte) {
	for _, kind := range s.between(from, to) {
		kind.DeleteRange(from, to)
	}
}

func (s *Store) between(from, to []byte) []ledgertest.Store {
	if string(from) >= string(to) {
		return nil
	} else if len(from) == 0 {
		return s.kinds[:int(to[0])+1]
	}
	return s.kinds[from[0] : int(to[0])+1]
}

func (s *Store) whole() ledgertest.Store {
	all := ledgertest.Store{}
	for _, kind := range s.kinds {
		maps.Copy(all, kind)
	}
	return all
}

// clone makes an empty store of a nil one.
func (s *Store) clone() *Store {
	copied := new(Store)
	for i := 0; s != nil && i < len(s.kinds); i++ {
		copied.kinds[i] = maps.Clone(s.kinds[i])
	}
	return copied
}
