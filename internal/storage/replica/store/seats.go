package store

import (
	"cmp"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A Claim names the process that is a node. A later claim ends an earlier one.
type Claim struct {
	Move  int64 // rises when the node moves to another address
	Start int64 // rises at each start
}

// Before reports whether other is the later claim.
func (c Claim) Before(other Claim) bool {
	return cmp.Or(cmp.Compare(c.Move, other.Move), cmp.Compare(c.Start, other.Start)) < 0
}

// MaxNodes is the size of the largest cluster.
const MaxNodes = 7

// Seats has a claim for each node.
type Seats [MaxNodes]Claim

// Seats returns the latest claims that this disk has seen.
func (l *Log) Seats() Seats { return *l.seats.Load() }

// RaiseSeats durably takes each claim that is later than the one it has.
func (l *Log) RaiseSeats(to Seats) {
	raised := func() Seats {
		seats := l.Seats()
		for i := range seats {
			if seats[i].Before(to[i]) {
				seats[i] = to[i]
			}
		}
		return seats
	}
	if raised() == l.Seats() {
		return // as nearly always, and without waiting for a write in hand
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	seats := raised()
	l.write(func(batch *pebble.Batch) error {
		value, err := json.Marshal(seats)
		return errors.Join(err, batch.Set([]byte(seatsKey), value, nil))
	})
	l.seats.Store(&seats)
}

func (l *Log) loadSeats() error {
	var seats Seats
	l.seats.Store(&seats)
	return lookUp(l.db, seatsKey, func(value []byte) error { return json.Unmarshal(value, &seats) })
}
