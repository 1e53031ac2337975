package roster

import (
	"bytes"
	"cmp"
	"slices"
)

// keys returns those by which a machine is known: its present one, and the former ones on its record.
func (m *Member) keys() [][]byte {
	if m.Owner == Referee {
		return nil
	}
	return slices.DeleteFunc(append([][]byte{m.Key}, m.FormerKeys...), func(key []byte) bool { return len(key) == 0 })
}

func (m *Member) listKeys() {
	for _, key := range m.keys() {
		m.roster.byKey[string(key)] = append(m.roster.byKey[string(key)], m)
	}
}

func (m *Member) unlistKeys() {
	for _, key := range m.keys() {
		others := slices.DeleteFunc(m.roster.byKey[string(key)], func(other *Member) bool { return other == m })
		if m.roster.byKey[string(key)] = others; len(others) == 0 {
			delete(m.roster.byKey, string(key))
		}
	}
}

// OtherNames returns the other workers that have proved to hold m's key, and so are the same machine.
func (m *Member) OtherNames() []*Member {
	return slices.DeleteFunc(m.OtherNamesEver(), func(other *Member) bool { return len(m.Key) == 0 || !bytes.Equal(other.Key, m.Key) })
}

// OtherNamesEver adds those that have had a key that m has had. Either may be another machine by now.
// They are in the order of their ids, which is the same on a node that has restarted.
func (m *Member) OtherNamesEver() (others []*Member) {
	for _, key := range m.keys() {
		others = append(others, m.roster.byKey[string(key)]...)
	}
	slices.SortFunc(others, func(a, b *Member) int { return cmp.Compare(a.Id, b.Id) })
	return slices.DeleteFunc(slices.Compact(others), func(other *Member) bool { return other == m })
}
