// Package fingerprint hashes a state after every step, at about 3% of the cost of
// a simple model's step. It catches accidents, and is easy to forge.
//
// The state is padded with 1 to 128 zeros, and cut into stripes of eight 16-byte
// blocks. Each of eight lanes starts at zero, and takes one round of AES for each
// stripe, with its block as the round key. The lanes are then folded in pairs until one
// is left, with two rounds for each pair and three at the end. A processor works on the pairs
// side by side, which it could not do with a chain. twinstep.c computes the same function.
package fingerprint

import (
	"encoding/binary"
	"math/bits"
)

// StripeBytes is the size that a state is padded to a multiple of.
const StripeBytes = 128

// Of returns the fingerprint of a state.
func Of(state []byte) uint64 {
	var last [StripeBytes]byte
	whole := len(state) / StripeBytes * StripeBytes
	copy(last[:], state[whole:])
	if accelerated {
		return withAES(state[:whole], &last)
	}
	return inSoftware(state[:whole], &last)
}

// A block is the four columns of an AES state.
type block [4]uint32

func inSoftware(stripes []byte, last *[StripeBytes]byte) uint64 {
	var lanes [8]block
	for _, data := range [][]byte{stripes, last[:]} {
		for i := 0; len(data) > 0; i, data = (i+1)%len(lanes), data[16:] {
			le := binary.LittleEndian
			lanes[i] = round(lanes[i], block{le.Uint32(data), le.Uint32(data[4:]), le.Uint32(data[8:]), le.Uint32(data[12:])})
		}
	}
	for gap := 1; gap < len(lanes); gap *= 2 {
		for i := 0; i < len(lanes); i += 2 * gap {
			lanes[i] = round(round(lanes[i], block{}), lanes[i+gap])
		}
	}
	all := lanes[0]
	for range 3 {
		all = round(all, block{})
	}
	return uint64(all[0]) | uint64(all[1])<<32
}

// round is x86's AESENC: ShiftRows, SubBytes, MixColumns and AddRoundKey.
func round(b, key block) block {
	for i := range key {
		key[i] ^= mixed[byte(b[i])] ^
			bits.RotateLeft32(mixed[byte(b[(i+1)%4]>>8)], 8) ^
			bits.RotateLeft32(mixed[byte(b[(i+2)%4]>>16)], 16) ^
			bits.RotateLeft32(mixed[b[(i+3)%4]>>24], 24)
	}
	return key
}

// mixed is what SubBytes and MixColumns make of a byte in a column's first row.
var mixed = func() (table [256]uint32) {
	double := func(x byte) byte { return x<<1 ^ x>>7*0x1b }
	// The powers of 3 are all the field's nonzero elements, so they give the inverses.
	var powers [255]byte
	for i, x := 0, byte(1); i < len(powers); i, x = i+1, x^double(x) {
		powers[i] = x
	}
	var inverse [256]byte
	for i, x := range powers {
		inverse[x] = powers[(len(powers)-i)%len(powers)]
	}
	for i, x := range inverse {
		s := x ^ bits.RotateLeft8(x, 1) ^ bits.RotateLeft8(x, 2) ^ bits.RotateLeft8(x, 3) ^ bits.RotateLeft8(x, 4) ^ 0x63
		table[i] = binary.LittleEndian.Uint32([]byte{double(s), s, s, double(s) ^ s})
	}
	return table
}()
