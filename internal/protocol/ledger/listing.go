package ledger

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A brief is a job's record with only these fields, and only its first attempt. They are what a list of results
// shows, and the others take three times as long to decode. A brief is for reading, and no rule may be given one.
var briefFields = fieldsOf(new(ledgerpb.Job).ProtoReflect().Descriptor(),
	"batch", "index", "name", "cells", "result", "alarm", "leg_of", "replay_differed", "spec.leg", "attempts.granted_ms")

// ReadBriefs is [ReadJobs] for briefs.
func ReadBriefs(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return scanBriefs(r, b, page, b.Jobs) // the rest are earlier legs
}

func scanBriefs(r Reader, b *ledgerpb.Batch, page []byte, end uint32) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		prefix := jobs.key().u32(b.Id)
		for k, data := range r.Scan(prefix.bytes(page), prefix.u32(end)) {
			if !yield(bytes.Clone(k[len(prefix):]), decodeBrief(b, k, data)) {
				return
			}
		}
	}
}

// ReadBriefsAt is [ReadBriefs] for only the jobs with some indexes, which must ascend.
func ReadBriefsAt(r Reader, b *ledgerpb.Batch, indexes []uint32, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	if n := len(indexes); n > 1 && int(indexes[n-1]-indexes[0]) == n-1 { // they have no gap
		return scanBriefs(r, b, []byte(max(string(page), string(encodeID(indexes[0])))), min(indexes[n-1], b.Jobs-1)+1)
	}
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for _, index := range indexes {
			at, k := encodeID(index), jobs.key().job(JobID{b.Id, index})
			if index >= b.Jobs || bytes.Compare(at, page) < 0 {
				continue
			}
			if data, ok := r.Get(k); ok && !yield(at, decodeBrief(b, k, data)) {
				return
			}
		}
	}
}

func decodeBrief(b *ledgerpb.Batch, k key, data []byte) *ledgerpb.Job {
	return game.AsRead(b, decode[ledgerpb.Job](k, briefFields.pick(make([]byte, 0, 256), data)))
}

// fields are some of a message's, each with those of its own that are wanted, or with nil for all.
type fields []field

type field struct {
	number protowire.Number
	within fields
}

func fieldsOf(message protoreflect.MessageDescriptor, paths ...string) (all fields) {
	for _, path := range paths {
		name, rest, isNested := strings.Cut(path, ".")
		described := message.Fields().ByName(protoreflect.Name(name))
		if all = append(all, field{number: described.Number()}); isNested {
			all[len(all)-1].within = fieldsOf(described.Message(), rest)
		}
	}
	return all
}

// pick appends the first of each of the fields in an encoded message. It leaves what is malformed for the decoder to refuse.
func (f fields) pick(picked, data []byte) []byte {
	for last := protowire.Number(0); len(data) > 0; {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return append(picked, data...)
		}
		switch i := slices.IndexFunc(f, func(wanted field) bool { return wanted.number == number }); {
		case i < 0 || number == last: // the items of a list lie together
		case f[i].within == nil || kind != protowire.BytesType:
			picked = append(picked, data[:size]...)
		default:
			_, _, tagSize := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tagSize:])
			picked = protowire.AppendBytes(append(picked, data[:tagSize]...), f[i].within.pick(nil, inner))
		}
		data, last = data[size:], number
	}
	return picked
}
