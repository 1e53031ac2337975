// Package mask names many jobs of a batch in a small request, with a bit for each.
package mask

import (
	"iter"
	"math"
)

// MaxBytes bounds one mask, and so the time for which a node looks through it.
const MaxBytes = 8 << 10

// Of yields masks that together have some indexes, which must ascend. Each comes with the index of its first bit.
func Of(indexes []uint32) iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for rest := indexes; len(rest) > 0; {
			from, bits := rest[0], []byte(nil)
			for ; len(rest) > 0 && rest[0]-from < 8*MaxBytes; rest = rest[1:] {
				i := int(rest[0] - from)
				bits = append(bits, make([]byte, i/8+1-len(bits))...)
				bits[i/8] |= 1 << (i % 8)
			}
			if !yield(from, bits) {
				return
			}
		}
	}
}

// Indexes returns those that a mask has, in order.
func Indexes(from uint32, bits []byte) (indexes []uint32) {
	for i := range uint64(8 * len(bits)) {
		if index := uint64(from) + i; bits[i/8]>>(i%8)&1 != 0 && index <= math.MaxUint32 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
