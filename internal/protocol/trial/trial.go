// Package trial chooses among the designs that journal/twins.md compares. With no choice, no job has cuts, twins or spans.
//
//	TWINSTEP_TRIAL=twins,spans=4,abreast measure/simulator.py hard --seeds 100
package trial

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

var words = strings.Split(os.Getenv("TWINSTEP_TRIAL"), ",")

var (
	// Free twins are drawn among the idle parties, at any time, and earn no credit.
	Free = Has("free")
	// A Relay has spans and no twin. It keeps the bound on colluders, and NOT promise 2, since the job has no pair.
	Relay = Has("relay")
	On    = Has("twins") || Free || Relay
	// Spans is how many draws a job may have while its first run goes on. With 0, the twin is followed by a whole check.
	Spans = int(number("spans", 1))
	// Abreast has the sections that are undrawn at the root taken side by side.
	Abreast = Has("abreast")
	// A first run is cut into so many Pieces, if its job would be late after CutIf more runs, and Sending its state takes at most this part of a run.
	Pieces    = int(number("pieces", 4))
	CutIf     = number("cutif", 3)
	Sending = number("sending", 1.0/16)
	// A job gets its first early draw if it would be late with a check of so many Critical runs, if its first run has
	// between Left and MostLeft of a run to go, and if the batch has no more than a Backlog of so many runs for each slot.
	Critical = number("critical", 1)
	Left     = number("left", 0.25)
	MostLeft = number("mostleft", 100)
	Backlog  = number("backlog", 100)
	// Nor may a party that could be drawn have a longer Wait, in runs.
	Wait = number("wait", 100)
	// Slack is added to Critical for spans that go abreast.
	Slack = number("slack", 0.5)
)

// Has reports whether a word was given. Those that begin with "plant-" put a hole into the rules.
func Has(word string) bool { return slices.Contains(words, word) }

func number(name string, otherwise float64) float64 {
	for _, word := range words {
		if text, ok := strings.CutPrefix(word, name+"="); ok {
			n, err := strconv.ParseFloat(text, 64)
			if err != nil {
				panic(err)
			}
			return n
		}
	}
	return otherwise
}
