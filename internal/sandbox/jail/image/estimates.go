package image

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
)

// A processor looks the result of rcpps or rsqrtps up in a table, by the first 12 bits of the fraction. A build can carry the
// tables of the lab's processor, and the stub here then gives the lab's digits on every machine. See journal/the-labs-estimates.md.

// Estimates are one processor's results: first of rcpps for operands from 1 to 2, and then of rsqrtps from 0.5 to 2.
// Each is the bits of a float, less [leastEstimate] and without the [unusedBits].
type Estimates [3 * fractions]uint16

const (
	fractions = 1 << 12
	// unusedBits are the last of a float. They do not matter in an operand, and are zero in a result.
	unusedBits    = 11
	leastEstimate = 0x3e80_0000 // 0.25

	// The bits of some floats.
	floatHalf, floatOne, floatInfinity, floatSign = 0x3f00_0000, 0x3f80_0000, 0x7f80_0000, 1 << 31
	leastNormal, quietNaN, quietBit               = 0x0080_0000, 0x7fc0_0000, 0x0040_0000
)

// operandAt returns the least operand that has the estimate with this index.
func operandAt(index int) (bits uint32, ofRoot bool) {
	if index < fractions {
		return floatOne | uint32(index)<<unusedBits, false
	}
	return floatHalf | uint32(index-fractions)<<unusedBits, true
}

// RecordEstimates returns what [ParseEstimates] reads, given a processor's two instructions.
// It returns nil if no such tables describe them. Emulators compute the exact result, as a job then does.
func RecordEstimates(estimate func(bits uint32, ofRoot bool) uint32) []byte {
	var steps []byte
	var last uint16
	for index := range len(Estimates{}) {
		operand, ofRoot := operandAt(index)
		result := estimate(operand, ofRoot)
		entry := uint16((result - leastEstimate) >> unusedBits)
		if uint32(entry)<<unusedBits+leastEstimate != result || estimate(operand|(1<<unusedBits-1), ofRoot) != result {
			return nil
		}
		steps, last = binary.AppendUvarint(steps, uint64(last-entry)), entry
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed)
	w.Write(steps)
	w.Close()
	if _, err := ParseEstimates(packed.Bytes()); err != nil {
		return nil
	}
	return packed.Bytes()
}

// ParseEstimates returns nil for no bytes. It refuses an estimate that no processor may give, since no reviewer of a receipt would see that.
func ParseEstimates(packed []byte) (*Estimates, error) {
	if len(packed) == 0 {
		return nil, nil
	}
	e := new(Estimates)
	steps, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), binary.MaxVarintLen16*int64(len(e))))
	var last uint16
	for index := range e {
		step, size := binary.Uvarint(steps)
		last, steps = last-uint16(step), steps[max(size, 0):]
		if e[index] = last; err != nil || size <= 0 || !isWithinBound(index, last) {
			return nil, errors.New("its estimates of reciprocals are those of no processor")
		}
	}
	return e, nil
}

// isWithinBound applies that of the manuals. Its products are exact, so all machines agree.
func isWithinBound(index int, entry uint16) bool {
	const least, most = 1 - 1.5/fractions, 1 + 1.5/fractions
	operand, ofRoot := operandAt(index)
	x, y := float64(math.Float32frombits(operand)), float64(math.Float32frombits(uint32(entry)<<unusedBits+leastEstimate))
	if ofRoot {
		return least*least <= x*y*y && x*y*y <= most*most
	}
	return least <= x*y && x*y <= most
}

// An image with estimates has a page of constants for their stubs, and then the tables.
const estimatesAddr, tablesAddr = 0xf_0000, estimatesAddr + PageBytes

var (
	// Most of these are in every lane of a vector. The counts of shifts are one number.
	laneConstants = []uint32{
		0, floatInfinity, floatSign, floatSign - 1, leastNormal, leastNormal - 1, quietNaN, quietBit,
		indexMasks[0], indexMasks[1], evenExponent, resultOffsets[0], resultOffsets[1], floatSign - leastNormal, floatSign + largestPlain - leastNormal,
	}
	shiftCounts = []uint32{1, unusedBits - 1, unusedBits}

	// The first of each pair is for rcpps, and the second for rsqrtps.
	indexMasks    = [2]uint32{2 * (fractions - 1), 2 * (2*fractions - 1)}
	resultOffsets = [2]uint32{leastEstimate + floatOne, leastEstimate + floatHalf/2}
)

// largestPlain is an operand up to which each estimate is a normal float. evenExponent masks all of an exponent but its last bit.
const largestPlain, evenExponent = 0x7dff_ffff, 0x7f00_0000

func allLanes(bits uint32) uint32 {
	return estimatesAddr + vectorBytes*uint32(slices.Index(laneConstants, bits))
}

func shiftCount(bits uint32) uint32 {
	return estimatesAddr + vectorBytes*uint32(len(laneConstants)+slices.Index(shiftCounts, bits))
}

func (e *Estimates) segment() Segment {
	data := make([]byte, PageBytes)
	for _, lane := range laneConstants {
		copy(data[allLanes(lane)-estimatesAddr:], bytes.Repeat(binary.LittleEndian.AppendUint32(nil, lane), vectorBytes/4))
	}
	for _, count := range shiftCounts {
		data[shiftCount(count)-estimatesAddr] = byte(count)
	}
	data, _ = binary.Append(data, binary.LittleEndian, e)
	return Segment{Span: Span{estimatesAddr, RoundUp(uint64(len(data)))}, DataAddr: estimatesAddr, Data: data}
}

var (
	shiftLeft, shiftRight = operation{1, 1, 0xf2}, operation{1, 1, 0xd2} // pslld, psrld
	subtract, larger      = operation{1, 1, 0xfa}, operation{1, 2, 0x3f} // psubd, pmaxud
	andNot                = operation{0, 1, 0x55}                        // andnps, which negates the register
	insertWord            = operation{1, 1, 0xc4}                        // pinsrw
	insertHalf            = operation{1, 3, 0x18}                        // vinsertf128
)

// What the stub keeps, after those of [assembler.reciprocal].
const (
	resultsAddr = stubsOwnAddr + vectorBytes*iota
	exponentsAddr
	indicesAddr
	sizesAddr
	tinyAddr
	maskAddr
)

// estimate replaces the operands in the register, which are at [operandsAddr] too. It uses only integers, so it raises no exception.
func (v vector) estimate(ofRoot bool) {
	table, kind := uint32(tablesAddr), 0
	if ofRoot {
		table, kind = tablesAddr+2*fractions, 1
		v.do(and, allLanes(evenExponent)).do(shiftRight, shiftCount(1))
	} else {
		v.do(and, allLanes(floatInfinity))
	}
	v.do(subtract, allLanes(resultOffsets[kind])).do(store, exponentsAddr)

	v.do(load, operandsAddr).do(shiftRight, shiftCount(unusedBits-1)).do(and, allLanes(indexMasks[kind])).do(store, indicesAddr)
	v.absolute(store64, rcx, savedRCXAddr)
	v.lookUp(table)
	v.do(shiftLeft, shiftCount(unusedBits)).do(subtract, exponentsAddr).do(store, resultsAddr)

	unusual := v
	unusual.assembler = new(assembler)
	unusual.mendUnusual(ofRoot)
	if v.do(load, operandsAddr); !ofRoot {
		v.do(and, allLanes(floatSign-1))
	}
	v.do(add, allLanes(floatSign-leastNormal)).do(greater, allLanes(floatSign+largestPlain-leastNormal)).signsToRCX()
	v.emit("\xe3\x02\xeb\x05" + jump).word(uint32(len(unusual.code))) // unless a lane is unusual, jump over
	v.emit(string(unusual.code)).absolute(load64, rcx, savedRCXAddr)
	v.do(load, operandsAddr).do(and, allLanes(floatSign)).do(or, resultsAddr)
}

// lookUp replaces each lane of the register, which is an offset, by the table's entry there. A gather would need two more registers, and AVX.
func (v vector) lookUp(table uint32) {
	const lanesInHalf, mov, atRCX = 4, "\x8b", 0x80 | rcx
	half := v
	half.wide = false
	fill := func(first uint32) {
		for lane := range uint32(lanesInHalf) {
			v.absolute(mov, rcx, indicesAddr+4*(first+lane))
			v.emit(half.head(insertWord, v.register >= 8, false) + string([]byte{atRCX | v.register&7<<3})).word(table).emit(string([]byte{byte(2 * lane)}))
		}
	}
	if !v.wide {
		fill(0)
		return
	}
	fill(lanesInHalf)
	half.do(store, resultsAddr).do(load, indicesAddr)
	fill(0)
	v.do(insertHalf, resultsAddr).emit("\x01")
}

// mendUnusual follows the manuals' tables of special cases. It leaves the signs to its caller. Each result that it sets is above those before it.
func (v vector) mendUnusual(ofRoot bool) {
	raise := func() { v.do(larger, resultsAddr).do(store, resultsAddr) }
	v.do(load, operandsAddr).do(and, allLanes(floatSign-1)).do(store, sizesAddr)
	if ofRoot { // infinity gives zero
		v.do(load, allLanes(floatInfinity)).do(greater, sizesAddr)
	} else { // and so does a result that is too small to be normal
		v.do(load, resultsAddr).do(greater, allLanes(leastNormal-1))
	}
	v.do(and, resultsAddr).do(store, resultsAddr)

	v.do(load, allLanes(leastNormal)).do(greater, sizesAddr).do(store, tinyAddr).do(and, allLanes(floatInfinity))
	raise()
	if ofRoot { // of a number below zero
		v.do(load, allLanes(0)).do(greater, operandsAddr).do(store, maskAddr).do(load, tinyAddr).do(andNot, maskAddr).do(and, allLanes(quietNaN))
		raise()
	}
	v.do(load, sizesAddr).do(greater, allLanes(floatInfinity)).do(store, maskAddr).do(load, sizesAddr).do(or, allLanes(quietBit)).do(and, maskAddr)
	raise()
}
