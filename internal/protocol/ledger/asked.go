package ledger

import (
	"iter"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// doAndRecord carries out a command that a person asked for, and records who did in the
// same entry. A command that was refused or had been done already leaves no record.
func (t *tx) doAndRecord(command *ledgerpb.Command) {
	dirty := func() int { return len(t.dirtyBatches.items) + len(t.dirtyWorkers.items) + len(t.dirtyOwners.items) }
	store, before := &watchedWriter{Writer: t.store}, dirty()
	t.store = store
	t.do(command)
	t.store = store.Writer
	if store.written || dirty() > before {
		entry := proto.CloneOf(command.Asked)
		entry.AtMs = t.nowMs
		t.counters.History++
		put(t.store, history.key().u64(t.counters.History), entry)
	}
}

type watchedWriter struct {
	Writer
	written bool
}

func (w *watchedWriter) Set(key, value []byte) {
	w.written = true
	w.Writer.Set(key, value)
}

// ReadHistory lists what people have done, oldest first.
func ReadHistory(r Reader, page []byte) iter.Seq2[[]byte, *pb.HistoryEntry] {
	return scan[pb.HistoryEntry](r, history.key(), page)
}
