package game

import "slices"

// A Want is a run that a job lacks, or would take. It is a plain value, so it stays true to the moment at which it was made.
type Want struct {
	Kind  Kind
	Who   Who
	Class Class
	Why   Reason
	// Count is how many such runs are lacking. It is 1 unless they are for [Anyone] or [ToBeDrawn].
	Count int
	// Party is the [Drawn] one, or that of the [Member].
	Party string
	// Attempt is the closed one of a [Member]. It is 0 if a party's draw has lapsed, and any of its workers will do.
	Attempt uint64
	// Draw is the place among the job's draws of the one that is owed or has lapsed, if there is one.
	Draw int
	// SinceMs is on the cluster's clock: the time of that draw or closure, or else of the job's latest move. It is 0 before the first.
	SinceMs int64
}

// A Kind says what a run is for.
type Kind uint8

const (
	Block   Kind = iota + 1 // No run could help, for the want's reason.
	First                   // It checks nothing.
	Check                   // It checks a root or a prefix.
	Recheck                 // It checks a result.
	Heir                    // It gives the root that a member of the pair still owes.
	Replay                  // It is a trusted worker's. If the reason is [MemberUnheard], a finish may do.
)

// Who says which workers may make a run.
type Who uint8

const (
	Anyone        Who = iota + 1 // Any party that would add a voice. It may be drawn too, to spread the work.
	ToBeDrawn                    // Nobody, until a draw has been held.
	Drawn                        // Any worker of the party that has won a draw.
	Member                       // The machine, the interchangeable owner or the party that owes the root.
	TrustedWorker                // Any that is trusted with this job.
)

// A Class says how soon the leader should see to a want. The ledger takes a grant for any class.
type Class uint8

const (
	Optional Class = iota + 1 // The job does not wait for it. Such a replay may save time.
	Spare                     // It is for a slot that has nothing else to do.
	Patient                   // The leader may first wait for an heir.
	Due
)

// Wants are all that a job lacks or would take, if every run that it waits for goes well.
type Wants []Want

// Runs counts the runs by untrusted workers that are due, and have yet to be given or drawn.
func (ws Wants) Runs() int {
	return ws.find(func(w Want) bool { return w.Class == Due && w.takesDraw() }).Count
}

// TakesDraw reports whether a party may be drawn.
func (ws Wants) TakesDraw() bool { return slices.ContainsFunc(ws, Want.takesDraw) }

func (w Want) takesDraw() bool { return w.Who == Anyone || w.Who == ToBeDrawn }

// Replay returns the most pressing want of a trusted worker. If there is none, its class is below all others.
func (ws Wants) Replay() (most Want) {
	for _, w := range ws {
		if w.Kind == Replay && w.Class > most.Class {
			most = w
		}
	}
	return most
}

// Lacking reports whether a job waits for a draw, or for a run that nobody has been drawn for.
func (ws Wants) Lacking() bool { return ws.Runs() > 0 || ws.Replay().Class > Optional }

// Has reports whether there is a want of a kind for a reason.
func (ws Wants) Has(kind Kind, why Reason) bool {
	return slices.ContainsFunc(ws, func(w Want) bool { return w.Kind == kind && w.Why == why })
}

// Foremost returns the want that best says what a job waits for: its block, or else the first of the highest class.
// Its kind is 0 if the job waits only for what is under way.
func (ws Wants) Foremost() (most Want) {
	for _, w := range ws {
		if w.Kind == Block {
			return w
		} else if w.Class > max(most.Class, Optional) {
			most = w
		}
	}
	return most
}

func (ws Wants) find(is func(Want) bool) Want {
	if i := slices.IndexFunc(ws, is); i >= 0 {
		return ws[i]
	}
	return Want{}
}
