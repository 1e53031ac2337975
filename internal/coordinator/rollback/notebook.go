package rollback

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/offdisk"
)

// The gate does not wait for a bucket that is down. Users do.
const startPatience = 10 * time.Second

// A Notebook is a node's notes, and those in the bucket, which no image of the machines rolls back. There, each
// history has a copy of its leader's note, for the gate, and each node has one that covers its answers (fence.go).
type Notebook struct {
	*offdisk.Notes
	shelf   *shelf   // nil without a bucket
	answers *shelf   // the same, for [Notebook.Cover]
	shelved [][]byte // what that had at the start
	// shelvedAll says that the start could read every note.
	shelvedAll bool

	first   atomic.Pointer[sighting] // nil until the notes there have been judged
	claimed atomic.Bool              // this run has stored a claim, and no milestone since
	echoed  atomic.Bool              // see [Notebook.echoClaims]
	tidying sync.Once

	fencesBegun atomic.Uint64
	fencePassed uint64 // the latest of them, in the turn of answers
	wrote       bool   // in that turn too: this run has confirmed a write, or is about to
}

// A bucketNote has the fields of the replica's note, and a milestone for the nodes that are past the gate.
type bucketNote struct {
	History   string
	Committed json.RawMessage
	Nodes     int
	Proofs    struct{ Latest string }
	// Claim is the milestone of a restored ledger that has confirmed nothing yet. If that is another history's, this ledger has been started in spite of it.
	Claim string `json:",omitempty"`
	// TookBack has the epochs, by history, of the claims in spite of which this ledger has been started, and has written.
	TookBack map[string]int64 `json:",omitempty"`
}

func parseBucketNotes(texts [][]byte) (notes []bucketNote) {
	for _, text := range texts {
		var n bucketNote
		if json.Unmarshal(text, &n) == nil {
			notes = append(notes, n)
		}
	}
	return notes
}

// OpenNotebook needs dataDir to exist.
func OpenNotebook(ctx context.Context, cfg *config.Config, dataDir string, log *slog.Logger) (b *Notebook, err error) {
	b = &Notebook{Notes: offdisk.Find(offdisk.Node{
		Name: fmt.Sprintf("node-%d.%.16s", cfg.Node, cfg.CA.Pin().String()), DataDir: dataDir, Folders: cfg.NoteFolders,
		Shared: cfg.StateFolder, Address: cfg.Nodes[cfg.Node-1],
	})}
	if b.Path() == "" {
		log.Warn("this node can write nothing outside its data directory, so it cannot notice if every disk is old; set XDG_STATE_HOME", "tried", cfg.NoteFolders, "and", cfg.StateFolder)
	} else {
		log.Info("noting what is confirmed", "in", b.Path())
	}
	if b.shelf, err = openShelf(cfg, "note."); err != nil || b.shelf == nil {
		return b, err
	}
	if b.answers, err = openShelf(cfg, "note."); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	texts, err := b.shelf.all(ctx)
	if b.shelved, b.shelvedAll = signedOnes(texts), err == nil; err != nil {
		log.Warn("cannot read the bucket's note of what is confirmed", "error", err)
	}
	return b, nil
}

// Read is for the replica.
func (b *Notebook) Read() (own, others [][]byte, err error) {
	own, others, err = b.Notes.Read()
	return own, append(others, b.shelved...), err
}

// Shelved returns the milestones that the bucket had at the start, but for that of one history. That a note has passed
// the gate is not enough, since an earlier start without the bucket may have taken an old log beyond it.
func (b *Notebook) Shelved(except string) (milestones []string) {
	for _, n := range parseBucketNotes(b.shelved) {
		if n.History != except {
			milestones = append(milestones, n.Proofs.Latest)
		}
	}
	return milestones
}

// Shelve copies the replica's note to the bucket, which the cluster must have. Only one goroutine may call it.
func (b *Notebook) Shelve(ctx context.Context, j *Judge, note func() []byte) error {
	if err := b.watchOnce(ctx, j); err != nil { // the note that this one replaces may be the last proof of a loss
		return err
	}
	if err := b.watchIfClaimed(ctx, j); err != nil {
		return err
	}
	err := b.shelf.put(ctx, func() (string, []byte) {
		n := parseBucketNotes([][]byte{note()})[0]
		n.Proofs.Latest = j.Milestone()
		text, _ := json.Marshal(n) // it has just been parsed
		return n.History, text
	})
	if err != nil {
		return err
	}
	return b.echoClaims(ctx, j)
}
