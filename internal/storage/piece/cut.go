package piece

import (
	"crypto/sha256"
	"hash"
)

// A Cutter makes the list of what is written to it.
type Cutter struct {
	byContent bool
	most      int
	rolling   uint32
	list      List
	open      Piece
	hash      hash.Hash
}

// ByContent cuts where the bytes themselves say, about every MiB. So an insertion changes only the pieces that it touches.
func ByContent() *Cutter { return &Cutter{byContent: true, most: maxByContent, hash: sha256.New()} }

// A piece ends where 18 bits of a rolling hash have one value. The hash begins after [MinBytes], and those bits depend on
// the last 25 bytes. Changing it costs one more transfer of each input.
const cutMask, cutValue = 0x3ffff << 7, 0xb5c7 << 7

// A long run of one value, such as the land in an ocean field, has no such place.
const maxByContent = 2 << 20

var gear = func() (gear [256]uint8) {
	for b := range gear {
		gear[b] = sha256.Sum256([]byte{byte(b)})[0]
	}
	return gear
}()

// end returns how many bytes of data belong to the open piece, and whether they finish it.
func (c *Cutter) end(data []byte) (n int, finished bool) {
	data = data[:min(len(data), c.most-int(c.open.Size))]
	if skipped := max(0, MinBytes-int(c.open.Size)); c.byContent && skipped < len(data) {
		rolling := c.rolling
		for i, b := range data[skipped:] {
			if rolling = rolling<<1 ^ uint32(gear[b]); rolling&cutMask == cutValue {
				return skipped + i + 1, true
			}
		}
		c.rolling = rolling
	}
	return len(data), int(c.open.Size)+len(data) == c.most
}

func (c *Cutter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		n, finished := c.end(rest)
		c.hash.Write(rest[:n])
		if c.open.Size, rest = c.open.Size+int64(n), rest[n:]; finished {
			c.cut()
		}
	}
	return len(data), nil
}

func (c *Cutter) cut() {
	next := Piece{Offset: c.open.End(), chained: !c.byContent}
	if c.byContent {
		c.hash.Sum(c.open.Digest[:0])
		c.hash.Reset()
	} else {
		c.open.Digest = stateOf(c.hash)
		next.before = c.open.Digest
	}
	c.list, c.open, c.rolling = append(c.list, c.open), next, 0
}

// List ends the last piece.
func (c *Cutter) List() List {
	if c.open.Size > 0 {
		c.cut()
	}
	if c.list.IsChained() {
		end := &c.list[len(c.list)-1]
		end.Digest, end.last = Digest(c.hash.Sum(nil)), true
	}
	return c.list
}
