package store

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"
)

func TestTheEntriesInMemoryAreThoseOnTheDisk(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	kept, plain := openDisk(t, vfs.NewMem()).Log, openDisk(t, vfs.NewMem()).Log
	for term := uint64(1); term < 200; term++ {
		last, choice := kept.Last().Index, r.IntN(8)
		earlier, size := kept.first.Load()+1+r.Uint64N(8), 1<<r.IntN(12)
		for _, l := range []*Log{kept, plain} {
			switch {
			case choice == 0 && earlier <= last:
				check(t, l.DeleteRange(earlier, last))
			case choice == 1 && term > 100:
				check(t, l.Align(Position{term, earlier}))
			default:
				check(t, l.StoreLogs([]*raft.Log{
					{Index: last + 1, Term: term, Data: bytes.Repeat([]byte{byte(term)}, size)}, {Index: last + 2, Term: term, Extensions: []byte("seed")},
				}))
			}
		}
		plain.tail.add(0)
		for _, index := range []uint64{earlier, last, last + 1, last + 2} {
			var got, want raft.Log
			if kept.GetLog(index, &got) != plain.GetLog(index, &want) || !reflect.DeepEqual(got, want) || kept.tail.bytes > tailBytes {
				t.Fatalf("in term %d, entry %d is of term %d, and on the disk of %d", term, index, got.Term, want.Term)
			}
		}
	}
}

func TestTheTailForgetsItsOldestEntries(t *testing.T) {
	var latest tail
	half := make([]byte, tailBytes/2)
	if latest.add(7, half, half, []byte("last")); latest.get(7) != nil || latest.get(8) == nil || string(latest.get(9)) != "last" {
		t.Errorf("it has %d entries from %d on", len(latest.values), latest.first)
	}
}
