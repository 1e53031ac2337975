package ledger

import (
	"bytes"
	"iter"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// recordAsked adds to the history who asked for an entry's commands. The caller has
// seen them change a record, so what was refused, or had been done already, is left out.
func (t *tx) recordAsked(commands []*ledgerpb.Command) {
	for _, command := range commands {
		if wasAsked(command) {
			entry := proto.CloneOf(command.Asked)
			entry.AtMs = t.nowMs
			t.counters.History++
			put(t.store, history.key().u64(t.counters.History), entry)
		}
	}
	put(t.store, counters.key(), t.counters)
}

func wasAsked(command *ledgerpb.Command) bool { return command.Asked != nil }

// A watchedWriter notes whether any record gets a new value. It compares values, because a command that is refused
// may still write a record back unchanged.
type watchedWriter struct {
	Writer
	changed bool
}

func (w *watchedWriter) Set(key, value []byte) {
	if !w.changed {
		before, found := w.Get(key)
		w.changed = !found || !bytes.Equal(before, value)
	}
	w.Writer.Set(key, value)
}

// ReadHistory lists what people have done, oldest first.
func ReadHistory(r Reader, page []byte) iter.Seq2[[]byte, *pb.HistoryEntry] {
	return scan[pb.HistoryEntry](r, history.key(), page)
}
