package blobsync

import (
	"testing"
	"time"
)

func TestHintsTakeAtMostHalfOfTheRoomUntilTheyHaveBeenSwept(t *testing.T) {
	const room, size = 1000, 50
	var h recentHints
	for _, now := range []time.Time{time.Unix(0, 0), time.Unix(1, 0).Add(OrphanAge)} {
		var taken int64
		for taken < room && h.admit(now, size, room-taken-size) { // the hint has been uploaded by then
			taken += size
		}
		if taken != room/2 {
			t.Errorf("at %v, hints took %d of %d", now, taken, room)
		}
	}
}
