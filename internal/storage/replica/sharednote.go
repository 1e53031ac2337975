package replica

import (
	"cmp"
	"encoding/json"
	"slices"
)

// A sharedNote is for a place that all histories share, such as the bucket. That has one for each.
type sharedNote struct {
	note
	Peers []string
	// Replaces has the notes of the other histories, as they were at the last start in which this one was changed.
	Replaces []note `json:",omitempty"`
}

func (s sharedNote) text() []byte { return provedNote{sharedNote: s}.text() }

// Proofs are what a note carries for nodes that are past the gate.
type Proofs struct {
	Latest    string `json:",omitempty"` // of how far its history has come
	Replacing string `json:",omitempty"` // that its history has replaced another
}

type provedNote struct {
	sharedNote
	Proofs Proofs `json:",omitzero"`
}

func (p provedNote) text() []byte {
	text, _ := json.Marshal(p) // it has only plain fields
	return text
}

// ProofsIn returns, by history, the proofs in texts that [Replica.NoteText] has made.
func ProofsIn(texts [][]byte) map[string]Proofs {
	proofs := map[string]Proofs{}
	for _, text := range texts {
		var p provedNote
		if json.Unmarshal(text, &p) == nil && p.Proofs != (Proofs{}) {
			proofs[p.History] = p.Proofs
		}
	}
	return proofs
}

// parseShared leaves out the texts that are of other places.
func parseShared(texts [][]byte) (all []sharedNote) {
	for _, text := range texts {
		var s sharedNote
		if json.Unmarshal(text, &s) == nil && s.Peers != nil {
			all = append(all, s)
		}
	}
	return all
}

// successors returns the notes of the histories that have taken this one's place at an address where it ran. They are no rehearsal's, so they count
// as the node's own. If this history's note has moved since, it has been chosen again or has never stopped, and has no successor.
func successors(shared []sharedNote, history, address string) (texts [][]byte) {
	for _, own := range shared {
		for _, other := range shared {
			if own.History == history && slices.Contains(own.Peers, address) && slices.Contains(other.Peers, address) && slices.Contains(other.Replaces, own.note) {
				texts = append(texts, other.text())
			}
		}
	}
	return texts
}

// NoteText returns a note of all that this node has applied, as a [Notebook] may return among the others. For changed, see [Replica.Note].
func (r *Replica) NoteText(changed bool, proofs Proofs) []byte {
	s := sharedNote{note: r.applied(), Peers: r.cfg.Peers}
	for _, found := range parseShared(r.noting.others) {
		if found.History == s.History && !changed {
			s.Replaces = found.Replaces
		} else if found.History != s.History && changed {
			s.Replaces = append(s.Replaces, found.note)
		}
	}
	proofs.Replacing = cmp.Or(proofs.Replacing, ProofsIn(r.noting.others)[s.History].Replacing)
	return provedNote{s, proofs}.text()
}
