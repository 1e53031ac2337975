// Package ledgertest is what it takes to play the whole game in memory: a store,
// a tiny program, players honest and otherwise, and an [Auditor] who knows what
// each player really did and holds the ledger to its promises.
package ledgertest

import (
	"bytes"
	"iter"
	"maps"
	"slices"
)

// A Store is a ledger's store in memory.
type Store map[string][]byte

// Get returns a key's value.
func (s Store) Get(key []byte) ([]byte, bool) {
	value, ok := s[string(key)]
	return value, ok
}

// Scan yields the keys in [from, to) in order.
func (s Store) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		var keys []string
		for key := range s {
			if string(from) <= key && key < string(to) {
				keys = append(keys, key)
			}
		}
		slices.Sort(keys)
		for _, key := range keys {
			if !yield([]byte(key), s[key]) {
				return
			}
		}
	}
}

// Set stores a copy of value.
func (s Store) Set(key, value []byte) { s[string(key)] = bytes.Clone(value) }

// Delete removes a key.
func (s Store) Delete(key []byte) { delete(s, string(key)) }

// DeleteRange removes the keys in [from, to).
func (s Store) DeleteRange(from, to []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return string(from) <= key && key < string(to) })
}

// Equal reports whether two stores hold the same bytes.
func (s Store) Equal(other Store) bool { return maps.EqualFunc(s, other, bytes.Equal) }
