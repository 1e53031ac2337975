package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Reader is an ordered key-value store. It has no errors to return: a store
// that cannot be read must stop its node, never pass for an empty one.
type Reader interface {
	Get(key []byte) (value []byte, ok bool)
	// Scan yields the keys in [from, to) in order. What it yields is valid
	// only until the next step.
	Scan(from, to []byte) iter.Seq2[[]byte, []byte]
}

// A Writer copies what it is given, and reads its own writes.
type Writer interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(from, to []byte)
}

// table is the first byte of a key. Numbers in keys are big-endian, so that a
// batch's records lie together and in order.
type table byte

const (
	counters    table = '#' // → Counters
	batches     table = 'b' // batch → Batch
	batchNames  table = 'B' // name → batch
	liveBatches table = 'l' // batch, while it is in memory
	jobs        table = 'j' // batch, index → Job
	jobNames    table = 'J' // batch, name → index
	openJobs    table = 'a' // batch, index, while it is in memory
	outputs     table = 'o' // batch, index → an inline output
	outlines    table = 'O' // batch, index, root → the hashes of its sections
	verdicts    table = 'v' // batch, verdict → Verdict
	evidence    table = 'e' // verdict → Evidence
	workers     table = 'w' // worker → Worker
	owners      table = 'p' // name → Owner
	parties     table = 'g' // name → Party
	labShares   table = 'A' // name → Lab
	programs    table = 'P' // name → Versions
	tokens      table = 't' // id → Token
	blobs       table = 'x' // digest → BlobUse
	pins        table = 'q' // node, backup → when its pin on the blobs ends
	alarms      table = '!' // batch, index → Alarm
	users       table = 'u' // batch, index, and those of a job that uses its output
	history     table = 'H' // number → HistoryEntry
	calls       table = 'c' // a call's id → the try that finished it
	logHashes   table = 'L' // page → hashes of the receipt log

	pendingRecalls table = 'r' // batch, index → PendingRecall
	dropping       table = 'd' // batch, from its drop until its inputs have gone too → the backups that it waits for
	lostBlobs      table = 'X' // digest
	blobNamings    table = 'z' // digest → how many uses it has ever had
	clearings      table = 'Z' // digest → Clearing
	producers      table = 'y' // digest, and the batch and index of a job that has it as its output

	legs         table = 'G' // batch, index, the number of an earlier leg → its index
	claims       table = 'K' // batch, index, root → the marks of an executable's steps
	lateClaims   table = 'k' // when a batch was dropped, that batch → its number of runs, while it keeps claims
	putOff       table = 'Y' // batch, index, while the search for a liar's opponent waits for a trusted worker
	certificates table = 'W' // worker, key → its certificate

	// The indexes of index.go.
	milestones  table = 'm' // batch, jobs ended → Milestone
	sheets      table = 'S' // batch, node → Sheet
	disputed    table = 'D' // batch, index
	notAccepted table = 'N' // batch, index
	newVerdicts table = 'R' // batch or 0, worker or 0, inverted verdict → batch
)

type key []byte

func (t table) key() key { return key{byte(t)} }

// within returns the prefix of one batch's records, or of all if that is zero.
func (t table) within(batch uint32) key {
	if batch == 0 {
		return t.key()
	}
	return t.key().u32(batch)
}

func (k key) u32(n uint32) key    { return binary.BigEndian.AppendUint32(slices.Clip(k), n) }
func (k key) u64(n uint64) key    { return binary.BigEndian.AppendUint64(slices.Clip(k), n) }
func (k key) bytes(b []byte) key  { return append(slices.Clip(k), b...) }
func (k key) name(s string) key   { return append(slices.Clip(k), s...) }
func (k key) job(id JobID) key    { return k.u32(id.Batch).u32(id.Index) }
func encodeID(id uint32) []byte   { return key(nil).u32(id) }
func decodeID(data []byte) uint32 { return binary.BigEndian.Uint32(data) }

// lastJobID decodes the job with which a key ends.
func lastJobID(k []byte) JobID { return JobID{decodeID(k[len(k)-8:]), decodeID(k[len(k)-4:])} }

// readJobIDs returns the jobs with which the keys under a prefix end.
func readJobIDs(r Reader, prefix key) (ids []JobID) {
	for k := range r.Scan(prefix, prefix.end()) {
		ids = append(ids, lastJobID(k))
	}
	return ids
}

// end returns the first key past all that start with k.
func (k key) end() key {
	end := slices.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// record is a pointer to a generated message.
type record[T any] interface {
	*T
	proto.Message
}

func get[T any, R record[T]](r Reader, k key) R {
	data, ok := r.Get(k)
	if !ok {
		return nil
	}
	return decode[T, R](k, data)
}

// scan yields the records under prefix, from the given page on, each with the
// page that starts at it.
func scan[T any, R record[T]](r Reader, prefix key, page []byte) iter.Seq2[[]byte, R] {
	return func(yield func([]byte, R) bool) {
		for k, data := range r.Scan(prefix.bytes(page), prefix.end()) {
			if !yield(bytes.Clone(k[len(prefix):]), decode[T, R](k, data)) {
				return
			}
		}
	}
}

// decode panics on a damaged record. If the node went on, its ledger would come to differ from the other nodes'.
func decode[T any, R record[T]](k key, data []byte) R {
	message := R(new(T))
	if err := proto.Unmarshal(data, message); err != nil {
		panic(fmt.Sprintf("ledger: record %x is damaged: %v", []byte(k), err))
	}
	return message
}

var putBuffers = sync.Pool{New: func() any { return new([8 << 10]byte) }}

func put(w Writer, k key, message proto.Message) {
	buffer := putBuffers.Get().(*[8 << 10]byte)
	defer putBuffers.Put(buffer)
	data, err := proto.MarshalOptions{}.MarshalAppend(buffer[:0], message)
	if err != nil {
		panic(fmt.Sprintf("ledger: record %x cannot be encoded: %v", []byte(k), err))
	}
	w.Set(k, data)
}

// useBlob counts one more record that names c, if c is a blob. The record is part of
// the batch or program that has this name, whose lab may read the blob from now on.
func (t *tx) useBlob(c *pb.Content, name string) {
	if !content.IsBlob(c) {
		return
	}
	k := blobs.key().bytes(c.Sha256)
	use := get[ledgerpb.BlobUse](t.store, k)
	if use == nil {
		use = &ledgerpb.BlobUse{Size: c.Size}
		t.blobs = append(t.blobs, BlobChange{Content: c, Named: true})
		t.news.inputs = t.news.inputs || ReadNamings(t.store, c.Sha256) > 0 // it may be the input of a dropped job
	}
	use.Uses++
	if lab := labs.Of(name); lab != labs.All && !slices.Contains(use.Labs, string(lab)) {
		use.Labs = append(use.Labs, string(lab))
	}
	put(t.store, k, use)
	t.store.Set(blobNamings.key().bytes(c.Sha256), key(nil).u64(ReadNamings(t.store, c.Sha256)+1))
}

// ReadNamings returns how many records have ever named a blob. That tells a blob which the ledger has
// given up from one which it has never heard of, and which a later copy of the ledger may need.
func ReadNamings(r Reader, digest []byte) uint64 {
	if count, ok := r.Get(blobNamings.key().bytes(digest)); ok {
		return binary.BigEndian.Uint64(count)
	}
	return 0
}

// releaseBlob undoes one useBlob.
func (t *tx) releaseBlob(c *pb.Content) {
	if !content.IsBlob(c) {
		return
	}
	k := blobs.key().bytes(c.Sha256)
	if use := get[ledgerpb.BlobUse](t.store, k); use.GetUses() > 1 {
		use.Uses--
		put(t.store, k, use)
	} else {
		t.store.Delete(k)
		t.blobs = append(t.blobs, BlobChange{Content: c})
		t.setLost(c.Sha256, false) // nobody misses it now
	}
}
