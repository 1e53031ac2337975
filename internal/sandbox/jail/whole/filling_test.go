package whole

import (
	"testing"
	"time"
)

func TestOnlyMemoryThatIsNewAndTakenQuicklyIsFilling(t *testing.T) {
	var g gauge
	for i, part := range []struct {
		touchedMiB uint64
		isFilling  bool
	}{{400, true}, {800, true}, {810, false}, {100, false}, {810, false}, {2000, true}} {
		if g.hasRisen(part.touchedMiB<<20, time.Second) != part.isFilling {
			t.Errorf("part %d: %+v", i, part)
		}
	}
}
