package mask

import (
	"slices"
	"testing"
)

func TestMasksHaveExactlyTheIndexesThatTheyWereMadeOf(t *testing.T) {
	for _, want := range [][]uint32{nil, {0}, {7, 8, 14, 15, 16}, {3, 8*MaxBytes + 2, 8*MaxBytes + 3, 999_999}} {
		var got []uint32
		for from, bits := range Of(want) {
			if got = append(got, Indexes(from, bits)...); len(bits) > MaxBytes {
				t.Errorf("a mask of %v has %d bytes", want, len(bits))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%v became %v", want, got)
		}
	}
}
