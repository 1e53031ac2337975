package kernel

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

// A coder writes values, or reads them. One function then does both for an object, and the two cannot disagree.
//
// A number is a varint, and a list begins with its length. There are no names. Reading never fails: it takes what
// it can, within bounds, and zeros for the rest. So its caller must check that the values give the same bytes again.
type coder struct {
	isReading bool
	data      []byte // written so far, or left to read
	// err is the first thing that has gone wrong on this machine.
	err error
	// isTooLong says that it has written a list of which it would read only a part.
	isTooLong bool
	// fragments counts those of messages, which have one bound together.
	fragments int
}

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

func number[T integer](c *coder, n *T) {
	if !c.isReading {
		c.data = binary.AppendUvarint(c.data, uint64(*n))
		return
	}
	value, size := binary.Uvarint(c.data)
	*n, c.data = T(value), c.data[max(size, 0):]
}

func numbers[T integer](c *coder, all ...*T) {
	for _, n := range all {
		number(c, n)
	}
}

func (c *coder) flags(all ...*bool) {
	for _, flag := range all {
		var n uint8
		if *flag {
			n = 1
		}
		number(c, &n)
		*flag = n != 0
	}
}

// length never reads more than the bytes that are left, since each item takes at least one.
func (c *coder) length(n, most int) int {
	length := uint64(n)
	if number(c, &length); c.isReading {
		return int(min(length, uint64(most), uint64(len(c.data))))
	}
	c.isTooLong = c.isTooLong || n > most
	return n
}

// bytes reads none as nil.
func (c *coder) bytes(b *[]byte, most int) {
	switch n := c.length(len(*b), most); {
	case !c.isReading:
		c.data = append(c.data, *b...)
	case n == 0:
		*b = nil
	default:
		*b, c.data = bytes.Clone(c.data[:n]), c.data[n:]
	}
}

func list[T any](c *coder, items *[]T, most int, code func(*coder, *T)) {
	if n := c.length(len(*items), most); c.isReading {
		*items = make([]T, n)
	}
	for i := range *items {
		code(c, &(*items)[i])
	}
}

// optional is for a pointer that may be nil.
func optional[T any](c *coder, item **T, code func(*coder, *T)) {
	isThere := *item != nil
	switch c.flags(&isThere); {
	case !isThere:
		*item = nil
		return
	case c.isReading:
		*item = new(T)
	}
	code(c, *item)
}

// places is for a list in which nil marks a free place.
func places[T any](c *coder, items *[]*T, most int, code func(*coder, *T)) {
	list(c, items, most, func(c *coder, item **T) { optional(c, item, code) })
}

// table has the entries of a map in the order of their keys.
func table[K integer, V any](c *coder, entries *map[K]V, most int, code func(*coder, *V)) {
	keys := slices.Sorted(maps.Keys(*entries))
	if list(c, &keys, most, number); c.isReading {
		*entries = make(map[K]V, len(keys))
	}
	for _, key := range keys {
		value := (*entries)[key]
		if code(c, &value); c.isReading {
			(*entries)[key] = value
		}
	}
}
