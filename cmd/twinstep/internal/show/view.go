// Package show says how each kind of record looks: as a table or a story for
// people, and as JSON for scripts.
//
// The JSON is an interface. Its fields are written out here, apart from the API's
// schema, so that they stay as they are when that changes.
package show

import (
	"iter"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
)

// A View shows one kind of record, to scripts and to people.
type View[T any] struct {
	json    func(T) any
	headers []string
	cells   func(T) []any
	none    string // what people are told when there are no records
}

// Print shows records as --json asks: a line each, or a table.
func (v View[T]) Print(out *terminal.Output, records iter.Seq2[T, error]) error {
	t := terminal.Table{Headers: v.headers}
	for record, err := range records {
		switch {
		case err != nil:
			return err
		case out.JSON:
			if err := terminal.WriteJSON(out, v.json(record)); err != nil {
				return err
			}
		default:
			t.Add(v.cells(record)...)
		}
	}
	if !out.JSON && t.Empty() {
		terminal.Note("%s", v.none)
	}
	t.Write(out, "")
	return nil
}

// These yields records that are already at hand.
func These[T any](records ...T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

// coloured gives a state, an outcome or a verdict the same colour wherever it appears.
func coloured(word string) terminal.Cell {
	cell := terminal.Cell{Text: word}
	switch word {
	case "accepted", "active", "done", "follower", "leader":
		cell.Colour = terminal.Green
	case "blocked", "drift", "incomplete", "lapsed", "limited", "lost", "paused", "recalled", "rechecking", "recovering", "stopped", "timed-out", "unresolved":
		cell.Colour = terminal.Yellow
	case "alarm", "bad-proof", "barred", "both-wrong", "failed", "retake", "revoked", "unreachable", "wrong-step":
		cell.Colour = terminal.Red
	case "cancelled", "expired", "offline", "used-up":
		cell.Colour = terminal.Faint
	}
	return cell
}
