package backup

import (
	"cmp"
	"encoding/json"
	"slices"
)

// maxPoints keeps a manifest small.
const maxPoints = 100

// A Point is how far a history had come. The counts go on through a restore, but those of two histories count different things.
type Point struct {
	History    string `json:"history"`
	Statements int64  `json:"statements"`
	Commands   uint64 `json:"commands"`
	// Epoch is that of the ledger that was restored from this point. Earlier versions left it out.
	Epoch int64 `json:"epoch,omitempty"`
}

// Point returns that of the backup.
func (m Manifest) Point() Point {
	return Point{History: m.History, Statements: m.Statements, Commands: m.Commands}
}

// Text returns what [ParsePoints] reads.
func (p Point) Text() []byte {
	text, _ := json.Marshal(p) // it has only plain fields
	return text
}

// ParsePoints returns the latest of a ledger's points, and leaves out texts that are none.
func ParsePoints(texts [][]byte) (points []Point) {
	for _, text := range texts {
		var p Point
		if json.Unmarshal(text, &p) == nil {
			points = append(points, p)
		}
	}
	slices.SortFunc(points, func(a, b Point) int {
		return cmp.Or(cmp.Compare(b.Statements, a.Statements), cmp.Compare(b.Commands, a.Commands))
	})
	return points[:min(len(points), maxPoints)]
}

// A State tells apart two ledgers that have the same counts. Its digest is empty if the ledger has not come so far.
type State struct {
	Statements int64  `json:"statements"`
	Commands   uint64 `json:"commands"`
	Digest     string `json:"digest"`
}

// Follows reports whether this backup's ledger has been through every outcome and command of an earlier backup.
func (m Manifest) Follows(earlier Manifest) bool {
	for _, s := range m.States {
		if len(earlier.States) > 0 && s.Statements == earlier.Statements && s.Commands == earlier.Commands {
			return s == earlier.States[0]
		}
	}
	return m.ChosenIn <= earlier.Epoch && m.descendsFrom(earlier)
}

// descendsFrom is for backups whose states cannot be compared. It goes by histories and counts, which --lost leaves
// as they are. It has to take the answer on trust if one of them names no history.
func (m Manifest) descendsFrom(earlier Manifest) bool {
	if m.History == "" || earlier.History == "" || earlier.Statements == 0 && earlier.Commands == 0 {
		return true
	}
	// If nothing has happened since a restore, the backup is as good as the one that was restored.
	for _, then := range append([]Point{earlier.Point()}, earlier.RestoredFrom...) {
		reaches := func(p Point) bool {
			return p.History == then.History && p.Statements >= earlier.Statements && p.Commands >= earlier.Commands
		}
		if then.Statements == earlier.Statements && then.Commands == earlier.Commands && (reaches(m.Point()) || slices.ContainsFunc(m.RestoredFrom, reaches)) {
			return true
		}
	}
	return false
}
