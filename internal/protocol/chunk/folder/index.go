package folder

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// An index finds an entry by its name. It is a tree of chunks, which branches on
// the digits of the name's SHA-256. So finding or changing one entry takes a few
// small chunks, however many entries there are.
type index struct {
	store chunk.Store
	root  *bucket
	// The memory that loading has taken, which several indexes may share. A hostile
	// tree can name one subtree over and over, and so be endless.
	loadedBytes *int
	// isOwn tells the job's index from those of its inputs.
	isOwn bool
}

const (
	branches         = 16
	maxBucketEntries = 32
	maxDepth         = 2 * len(chunk.Digest{})

	// The first byte of a bucket's chunk.
	listTag, branchTag = 0, 1

	// About what a bucket takes in memory, and an entry beside its name.
	bucketBytes, entryBytes = 100, 200
	// This is enough for [MaxEntries] of the longest names, or six times as many short ones.
	maxLoadedBytes = 96 << 20
)

var errTooManyNames = fmt.Errorf("%w: the names of its files take more than %d MiB of memory", chunk.ErrMalformed, maxLoadedBytes>>20)

// empty stands for a bucket that has never had an entry. No chunk has this digest.
var empty chunk.Digest

// A bucket is a short list of entries. When it overflows, it becomes a branch.
type bucket struct {
	digest chunk.Digest
	loaded bool
	stale  bool // it may have changed since its digest was taken
	unkept bool // the store may lack it

	entries  []*entry  // sorted by name
	children []*bucket // nil unless it is a branch
}

type kind byte

const (
	file kind = iota
	directory
	removed   // hides an input
	link      // its contents are its target; no input has one
	inherited // a file that an earlier job has left, and this one has not changed
	lacking   // the same, if the job was not given its contents
)

type entry struct {
	name     string
	kind     kind
	contents *chunk.Array
	time     int64  // of its last change, by [Folder.Clock]
	id       uint64 // see [Folder.SetID]
	status   Status
	left     leftover
	// wasLinked says that another entry may have its id. See [Folder.Link].
	wasLinked bool
	dates     Dates
}

// A leftover is the part of one of the job's own files that still holds what an input gave it, from one offset up to another.
// To read that is to read the input. To write over it, or to move it, is not: a model that begins again does so to last night's files.
type leftover struct{ Mount, From, To uint64 }

// cutOut keeps the longer side of a range that overlaps it. A job that then reads only the other is reported needlessly, which is the safe error.
func (l *leftover) cutOut(from, to uint64) {
	if from, to = max(from, l.From), min(to, l.To); from-l.From > l.To-to {
		l.To = from
	} else {
		l.From = to
	}
}

// All but the last are set in the kind of a stored entry in which that field is not zero.
const hasTime, hasID, hasStatus, hasLeftover, wasLinked, wordBytes = 0x80, 0x40, 0x20, 0x10, 0x08, 8

// hasDates is set in the length of its name, since the kind has no bit left.
const hasDates = 0x8000

func openIndex(store chunk.Store, root chunk.Digest) *index {
	return &index{store: store, root: &bucket{digest: root}, loadedBytes: new(int)}
}

func openOwnIndex(store chunk.Store, root chunk.Digest) *index {
	x := openIndex(store, root)
	x.isOwn = true
	return x
}

func digit(name chunk.Digest, depth int) int { return int(name[depth/2] >> (4 * (depth % 2)) & 15) }

// load reads a bucket's chunk, which may be hostile.
func (x *index) load(b *bucket, depth int) error {
	if b.loaded || b.digest == empty {
		b.loaded = true
		return nil
	}
	data, err := x.store.Get(b.digest)
	switch {
	case err != nil:
		return err
	case len(data) == 1+branches*len(empty) && data[0] == branchTag && depth < maxDepth:
		for digest := range slices.Chunk(data[1:], len(empty)) {
			b.children = append(b.children, &bucket{digest: chunk.Digest(digest)})
		}
	case len(data) > 0 && data[0] == listTag:
		if b.entries, err = x.parseEntries(data[1:]); err != nil {
			return err
		}
	default:
		return chunk.ErrMalformed
	}
	if *x.loadedBytes += len(data) + len(b.children)*bucketBytes + len(b.entries)*entryBytes; *x.loadedBytes > maxLoadedBytes {
		return errTooManyNames
	}
	b.loaded = true
	return nil
}

// An entry is its kind, the length of its name, the name, a [chunk.Ref], and perhaps a time, an id, a status, a leftover and dates.
func (x *index) parseEntries(data []byte) (entries []*entry, err error) {
	const headBytes = 3
	for len(data) > 0 {
		if len(data) < headBytes || len(entries) == maxBucketEntries {
			return nil, chunk.ErrMalformed
		}
		length := binary.LittleEndian.Uint16(data[1:])
		end := headBytes + int(length&^hasDates)
		if len(data) < end+chunk.RefBytes {
			return nil, chunk.ErrMalformed
		}
		e := &entry{name: string(data[headBytes:end]), kind: kind(data[0] &^ (hasTime | hasID | hasStatus | hasLeftover | wasLinked)), wasLinked: data[0]&wasLinked != 0}
		ref, err := chunk.ParseRef(data[end:][:chunk.RefBytes])
		if err != nil || e.kind > lacking || !x.isOwn && (e.kind >= link || e.wasLinked) || !usableName(e.name) || len(entries) > 0 && entries[len(entries)-1].name >= e.name {
			return nil, chunk.ErrMalformed
		}
		e.contents = chunk.Open(x.store, ref)
		if end += chunk.RefBytes; data[0]&hasTime != 0 {
			if len(data) < end+wordBytes {
				return nil, chunk.ErrMalformed
			}
			e.time, end = int64(binary.LittleEndian.Uint64(data[end:])), end+wordBytes
		}
		if data[0]&hasID != 0 {
			if len(data) < end+wordBytes {
				return nil, chunk.ErrMalformed
			}
			e.id, end = binary.LittleEndian.Uint64(data[end:]), end+wordBytes
		}
		if data[0]&hasStatus != 0 {
			n, err := binary.Decode(data[end:], binary.LittleEndian, &e.status)
			if end += n; err != nil {
				return nil, chunk.ErrMalformed
			}
		}
		if data[0]&hasLeftover != 0 {
			n, err := binary.Decode(data[end:], binary.LittleEndian, &e.left)
			if end += n; err != nil {
				return nil, chunk.ErrMalformed
			}
		}
		if length&hasDates != 0 {
			n, err := binary.Decode(data[end:], binary.LittleEndian, &e.dates)
			if end += n; err != nil || !x.isOwn || !e.dates.IsSet {
				return nil, chunk.ErrMalformed
			}
		}
		entries, data = append(entries, e), data[end:]
	}
	return entries, nil
}

// seek returns the list in which a name belongs, and its depth. If change is set,
// the caller may change that list or its entries.
func (x *index) seek(name string, change bool) (b *bucket, depth int, err error) {
	digest := chunk.Sum([]byte(name))
	for b = x.root; ; b, depth = b.children[digit(digest, depth)], depth+1 {
		if err := x.load(b, depth); err != nil {
			return nil, 0, err
		}
		b.stale, b.unkept = b.stale || change, b.unkept || change
		if b.children == nil {
			return b, depth, nil
		}
	}
}

func (b *bucket) search(name string) (int, bool) {
	return slices.BinarySearchFunc(b.entries, name, func(e *entry, name string) int { return strings.Compare(e.name, name) })
}

// find returns nil if there is no entry of this name.
func (x *index) find(name string) (*entry, error) {
	b, _, err := x.seek(name, false)
	if err != nil {
		return nil, err
	}
	if i, found := b.search(name); found {
		return b.entries[i], nil
	}
	return nil, nil
}

// set makes e the entry of this name, or deletes that if e is nil. It must also
// be called when an entry's contents change.
func (x *index) set(name string, e *entry) error {
	b, depth, err := x.seek(name, true)
	if err != nil {
		return err
	}
	i, found := b.search(name)
	if found {
		b.entries = slices.Delete(b.entries, i, i+1)
	}
	if e != nil {
		b.entries = slices.Insert(b.entries, i, e)
	}
	b.split(depth)
	return nil
}

func (b *bucket) split(depth int) {
	if len(b.entries) <= maxBucketEntries || depth == maxDepth {
		return
	}
	for range branches {
		b.children = append(b.children, &bucket{loaded: true})
	}
	for _, e := range b.entries {
		child := b.children[digit(chunk.Sum([]byte(e.name)), depth)]
		child.entries, child.stale, child.unkept = append(child.entries, e), true, true
	}
	b.entries = nil
	for _, child := range b.children {
		child.split(depth + 1)
	}
}

// all returns every entry, sorted by name.
func (x *index) all() (entries []*entry, err error) {
	var visit func(b *bucket, depth int) error
	visit = func(b *bucket, depth int) error {
		if err := x.load(b, depth); err != nil {
			return err
		}
		entries = append(entries, b.entries...)
		for _, child := range b.children {
			if err := visit(child, depth+1); err != nil {
				return err
			}
		}
		return nil
	}
	if err := visit(x.root, 0); err != nil {
		return nil, err
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return strings.Compare(a.name, b.name) })
	return entries, nil
}

// save is like [chunk.Array.Save].
func (x *index) save(b *bucket, keep bool) error {
	if !b.stale && !(keep && b.unkept) {
		return nil
	}
	data := []byte{listTag}
	for _, child := range b.children {
		if err := x.save(child, keep); err != nil {
			return err
		}
		data[0] = branchTag
		data = append(data, child.digest[:]...)
	}
	for _, e := range b.entries {
		ref, err := e.contents.Save(keep)
		if err != nil {
			return err
		}
		kindAt := len(data)
		data = binary.LittleEndian.AppendUint16(append(data, byte(e.kind)), uint16(len(e.name)))
		if data = ref.Append(append(data, e.name...)); e.time != 0 {
			data[kindAt] |= hasTime
			data = binary.LittleEndian.AppendUint64(data, uint64(e.time))
		}
		if e.wasLinked {
			data[kindAt] |= wasLinked
		}
		if e.id != 0 {
			data[kindAt] |= hasID
			data = binary.LittleEndian.AppendUint64(data, e.id)
		}
		if e.status != (Status{}) {
			data[kindAt] |= hasStatus
			data, _ = binary.Append(data, binary.LittleEndian, e.status)
		}
		if e.left != (leftover{}) {
			data[kindAt] |= hasLeftover
			data, _ = binary.Append(data, binary.LittleEndian, e.left)
		}
		if e.dates.IsSet {
			binary.LittleEndian.PutUint16(data[kindAt+1:], uint16(len(e.name))|hasDates)
			data, _ = binary.Append(data, binary.LittleEndian, e.dates)
		}
	}
	b.digest, b.stale = chunk.Sum(data), false
	if !keep {
		return nil
	}
	b.unkept = false
	return x.store.Put(b.digest, data)
}
