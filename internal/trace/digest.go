package trace

import (
	"crypto/sha256"
	"encoding/binary"
	_ "unsafe" // for linkname

	"lukechampine.com/blake3/guts"
)

// BLAKE3 is fast only when it has sixteen chunks of 1 KiB to compress at once.
// A large state has them. Small states are hashed sixteen at a time instead,
// each in its own lane.
const (
	lanes      = guts.MaxSIMD
	chunkBytes = guts.ChunkSize
	groupBytes = lanes * chunkBytes
)

// The library exports no way to get each lane's result.
//
//go:linkname compressChunks lukechampine.com/blake3/guts.compressChunks
//go:noescape
func compressChunks(cvs *[lanes][8]uint32, buf *[groupBytes]byte, n int, key *[8]uint32, counter uint64, flags uint32)

// Digest returns the cryptographic digest of state s.
func Digest(s uint64, state []byte) (h Hash) {
	d := newDigester(len(state))
	d.add(s, state, h[:])
	d.flush()
	return h
}

// A digester computes digests in batches. A state's digest is the SHA-256 of
// the BLAKE3 chaining values of its whole groups, of those of its remaining
// whole chunks, and of its remaining bytes.
type digester struct {
	chunks   [][groupBytes]byte // chunk i of each lane's state
	preimage [lanes][]byte
	out      [lanes][]byte // nil for an idle lane
}

func newDigester(stateBytes int) *digester {
	return &digester{chunks: make([][groupBytes]byte, stateBytes%groupBytes/chunkBytes)}
}

// add arranges for out to hold the digest of state s after the next flush.
func (d *digester) add(s uint64, state, out []byte) {
	lane := s % lanes
	preimage := d.preimage[lane][:0]
	for counter := uint64(0); len(state) >= groupBytes; counter, state = counter+lanes, state[groupBytes:] {
		cv := guts.ChainingValue(guts.CompressBuffer((*[groupBytes]byte)(state), groupBytes, &guts.IV, counter, 0))
		preimage = appendWords(preimage, &cv)
	}
	for i := range d.chunks {
		state = state[copy(d.chunks[i][lane*chunkBytes:][:chunkBytes], state):]
	}
	d.preimage[lane], d.out[lane] = append(preimage, state...), out
	if lane == lanes-1 {
		d.flush()
	}
}

func (d *digester) flush() {
	idle := true
	for _, out := range d.out {
		idle = idle && out == nil
	}
	if idle {
		return
	}
	var cvs [lanes][8]uint32
	for i := range d.chunks {
		compressChunks(&cvs, &d.chunks[i], lanes, &guts.IV, uint64(i*lanes), 0)
		for lane := range lanes {
			d.preimage[lane] = appendWords(d.preimage[lane], &cvs[lane])
		}
	}
	for lane, out := range d.out {
		if out != nil {
			digest := sha256.Sum256(d.preimage[lane])
			copy(out, digest[:])
		}
		d.preimage[lane], d.out[lane] = d.preimage[lane][:0], nil
	}
}

func appendWords(b []byte, words *[8]uint32) []byte {
	for _, w := range words {
		b = binary.LittleEndian.AppendUint32(b, w)
	}
	return b
}
