package rollback

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/offdisk"
)

// A start must not wait for a bucket that is down.
const startPatience = 10 * time.Second

// A Notebook is a node's notes, and the bucket's copy for each history. That copy is a little late, but no image of the machines rolls it back.
type Notebook struct {
	*offdisk.Notes
	shelf   *shelf   // nil without a bucket
	extra   *shelf   // the same, for [Notebook.ShelveMilestone]
	shelved [][]byte // what that had at the start
	checked bool     // the milestone of the node's own history there has been judged
}

// A bucketNote has the fields of the replica's note, and a milestone for the nodes that are past the gate.
type bucketNote struct {
	History   string
	Committed json.RawMessage
	Nodes     int
	Proofs    struct{ Latest string }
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
	if b.extra, err = openShelf(cfg, "note."); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	texts, err := b.shelf.all(ctx)
	if b.shelved, b.checked = signedOnes(texts), err == nil; err != nil {
		log.Warn("cannot read the bucket's note of what is confirmed, so this start goes by the machines' own", "error", err)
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
	if !b.checked { // the note that this one replaces may be the last proof of a loss
		if err := b.Watch(ctx, j); err != nil {
			return err
		}
		b.checked = true
	}
	return b.shelf.put(ctx, func() (string, []byte) {
		n := parseBucketNotes([][]byte{note()})[0]
		n.Proofs.Latest = j.Milestone()
		text, _ := json.Marshal(n) // it has just been parsed
		return n.History, text
	})
}

// ShelveMilestone is for a write that cannot wait for the leader's next note. It stores a note that has only the milestone, under a new key.
func (b *Notebook) ShelveMilestone(ctx context.Context, j *Judge) error {
	if b.extra == nil {
		return nil
	}
	return b.extra.put(ctx, func() (string, []byte) {
		n := bucketNote{History: j.ledger.History()}
		n.Proofs.Latest = j.Milestone()
		text, _ := json.Marshal(n) // it has only plain fields
		return n.History + "." + rand.Text(), text
	})
}

// Watch judges the bucket's notes. A majority that was out of reach during a restore may learn of it nowhere else.
func (b *Notebook) Watch(ctx context.Context, j *Judge) error {
	texts, err := b.shelf.all(ctx)
	if err != nil {
		return err
	}
	for _, n := range parseBucketNotes(signedOnes(texts)) {
		if err := j.Check(ctx, n.Proofs.Latest); err != nil {
			return err
		}
	}
	return nil
}
