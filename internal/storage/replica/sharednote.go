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

// A provedNote also has the latest proof that [Replica.NoteText] was given.
type provedNote struct {
	sharedNote
	Proof string `json:",omitempty"`
}

func (p provedNote) text() []byte {
	text, _ := json.Marshal(p) // it has only plain fields
	return text
}

// ProofsIn returns, by history, the proofs in texts that [Replica.NoteText] has made.
func ProofsIn(texts [][]byte) map[string]string {
	proofs := map[string]string{}
	for _, text := range texts {
		var p provedNote
		if json.Unmarshal(text, &p) == nil && p.Proof != "" {
			proofs[p.History] = p.Proof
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
// The note also carries a proof, if there is one, that this history has replaced another.
func (r *Replica) NoteText(changed bool, proof string) []byte {
	s := sharedNote{note: r.applied(), Peers: r.cfg.Peers}
	for _, found := range parseShared(r.noting.others) {
		if found.History == s.History && !changed {
			s.Replaces = found.Replaces
		} else if found.History != s.History && changed {
			s.Replaces = append(s.Replaces, found.note)
		}
	}
	return provedNote{s, cmp.Or(proof, ProofsIn(r.noting.others)[s.History])}.text()
}
