package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/coordinator/shelf"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/offdisk"
	"github.com/twinstep/twinstep/internal/storage/replica"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

const (
	noteGap = time.Second
	// A revocation must not wait for a bucket that is down, so after this it is copied there in the background.
	shelvePatience = 2 * time.Second
	// Nor must a start.
	startPatience = 10 * time.Second
	// Providers charge for each object that is stored, and for each listing.
	bucketNoteGap  = 5 * time.Second
	bucketWatchGap = 10 * time.Second
)

// A notebook is a node's notes, and the bucket's copy for each history. That copy is a little late, but no
// image of the machines rolls it back. It may be a rehearsal's, so it counts as a note of another address, unless it shows otherwise.
type notebook struct {
	*offdisk.Notes
	shelf   *shelf.Shelf // nil without a bucket
	shelved [][]byte     // what that had at the start
	unread  bool         // it could not be read then
}

func openNotebook(cfg *config.Config, dataDir string, log *slog.Logger) (b notebook, err error) {
	if b.Notes = findNotes(cfg, dataDir, log); cfg.Bucket != nil {
		b.shelf, err = shelf.Open(cfg, "note.")
	}
	return b, err
}

func (b *notebook) readBucket(ctx context.Context, log *slog.Logger) {
	if b.shelf == nil {
		return
	}
	var err error
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	if b.shelved, err = b.shelf.All(ctx, func(string) bool { return true }); err != nil {
		b.unread = true
		log.Warn("cannot read the bucket's note of what is confirmed, so this start goes by the machines' own", "error", err)
	}
}

func (b notebook) Read() (own, others [][]byte, err error) {
	own, others, err = b.Notes.Read()
	return own, append(others, b.shelved...), err
}

// findNotes needs dataDir to exist.
func findNotes(cfg *config.Config, dataDir string, log *slog.Logger) *offdisk.Notes {
	notes := offdisk.Find(offdisk.Node{
		Name: fmt.Sprintf("node-%d.%.16s", cfg.Node, cfg.CA.Pin().String()), DataDir: dataDir, Folders: cfg.NoteFolders,
		Shared: cfg.StateFolder, Address: cfg.Nodes[cfg.Node-1],
		Moved: cfg.Moves[cfg.Node-1] != 0 || len(cfg.Nodes) == 1, // nothing counts the moves of a lone node
	})
	if notes.Path() == "" {
		log.Warn("this node can write nothing outside its data directory, so it cannot notice if every disk is old; set XDG_STATE_HOME", "tried", cfg.NoteFolders, "and", cfg.StateFolder)
	} else {
		log.Info("noting what is confirmed", "in", notes.Path())
	}
	return notes
}

func (n *node) progress() (at ledger.Progress) {
	n.record.View(func(_ *ledger.Ledger, r ledger.Reader) { at = ledger.ReadProgress(r) })
	return at
}

// note puts what this node has applied in its notes. wrote says that a caller is about to be told of a write.
func (n *node) note(wrote bool) error {
	if !n.record.Ready() {
		return nil // it has shown nobody anything
	}
	return errors.Join(n.record.replica.Note(wrote || n.progress() != n.readyAt), n.revoked.Save())
}

// noteAnswers holds each answer back until the notes cover all that it shows.
func (n *node) noteAnswers() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			procedure := request.Spec().Procedure
			if err != nil || procedure == api.OperatorServiceGetNodeProcedure {
				return response, err
			}
			if err := n.note(isWrite(procedure)); err != nil {
				return nil, apierror.Unavailable("node %d: %w", n.cfg.Node, err)
			}
			if procedure == api.OperatorServiceRevokeTokensProcedure {
				ctx, cancel := context.WithTimeout(ctx, shelvePatience)
				defer cancel()
				_ = n.revoked.Shelve(ctx)
			}
			return response, nil
		}
	}))
}

func isWrite(procedure string) bool {
	return mustFinish(procedure, nil) || procedure == api.LabServiceSubmitProcedure || procedure == api.LabServiceAddProgramProcedure
}

// keepNotes also notes what other nodes have confirmed, so that the notes of any one machine are enough.
func (n *node) keepNotes(ctx context.Context) {
	for failing := false; notify.Sleep(ctx, noteGap); {
		err := n.note(false)
		if err != nil && !failing {
			n.log.Error("this node answers no call until it can write its notes", "error", err)
		}
		if failing = err != nil; failing {
			n.outages.Failed(outage.Noting, err)
		}
	}
}

// keepShelved keeps the bucket's list of revoked tokens up to date. The probe of the bucket tells of an outage.
func (n *node) keepShelved(ctx context.Context) {
	for notify.Sleep(ctx, noteGap) {
		if n.record.Ready() && n.revoked.Shelve(ctx) != nil {
			notify.Sleep(ctx, 10*noteGap)
		}
	}
}

// keepBucketNote has the leader copy its note to the bucket. No answer waits for that.
func (n *node) keepBucketNote(ctx context.Context) {
	text := func() []byte {
		return n.record.replica.NoteText(n.progress() != n.readyAt, replica.Proofs{Latest: n.marks.Latest(), Replacing: n.marks.Replacing()})
	}
	for checked := false; n.notes.shelf != nil && notify.Sleep(ctx, noteGap); {
		if n.record.Ready() && n.record.Status().State == replica.Leader {
			if checked = checked || n.checkBucketNote(ctx) == nil; checked {
				_ = n.notes.shelf.Put(ctx, n.record.History(), text)
			}
			notify.Sleep(ctx, bucketNoteGap-noteGap)
		}
	}
}

// checkBucketNote heeds the mark in the note that this node is about to replace. That the note has passed the gate
// is not enough, since an earlier start without the bucket may have taken an old log beyond it.
func (n *node) checkBucketNote(ctx context.Context) error {
	if n.notes.unread {
		return n.readBucketLate(ctx)
	}
	if len(n.cfg.Lost) > len(n.cfg.Nodes)/2 { // the operator has given up what that shows
		return nil
	}
	return n.marks.Check(ctx, replica.ProofsIn(n.notes.shelved)[n.record.History()].Latest)
}

// readBucketLate makes up for a start without the bucket, before this node replaces the note there. By now the log has gone
// on, so only the note's mark can show that the disks were old. Those of other restored histories may be a rehearsal's.
func (n *node) readBucketLate(ctx context.Context) error {
	wanted := func(history string) bool { return history == n.record.History() || !replica.WasRestored(history) }
	texts, err := n.notes.shelf.All(ctx, wanted)
	if err != nil { // if the bucket is up, and a note still cannot be read, that must not keep a new one out for ever
		if _, err := n.notes.shelf.All(ctx, func(string) bool { return false }); err != nil {
			return err
		}
		texts, _ = n.notes.shelf.All(ctx, wanted)
	}
	for _, proofs := range replica.ProofsIn(texts) {
		if err := n.marks.Check(ctx, proofs.Latest); err != nil {
			return err
		}
	}
	return nil
}

// watchBucket has the leader look in the bucket for a restored cluster that has taken this one's place. A majority that was
// out of reach during the restore may reach none of its nodes.
func (n *node) watchBucket(ctx context.Context) {
	for n.notes.shelf != nil && notify.Sleep(ctx, noteGap) {
		if n.record.Ready() && n.record.Status().State == replica.Leader {
			// The probe of the bucket tells of an outage.
			texts, _ := n.notes.shelf.All(ctx, func(history string) bool { return replica.WasRestored(history) && history != n.record.History() })
			for _, proofs := range replica.ProofsIn(texts) {
				n.marks.CheckReplaced(ctx, proofs.Replacing)
			}
			notify.Sleep(ctx, bucketWatchGap-noteGap)
		}
	}
}

// revokeAgain is how a restored ledger learns of the revocations that came after its backup.
func (n *node) revokeAgain(dataDir string) func(context.Context, [][]byte) (func(replica.Writer), error) {
	return func(ctx context.Context, lists [][]byte) (func(replica.Writer), error) {
		origin, err := os.ReadFile(filepath.Join(dataDir, restoredFromFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		list, err := n.revoked.Gather(ctx, string(origin), lists)
		return func(w replica.Writer) {
			if ids := list.Amend(w); ids != nil {
				n.log.Warn("ended again the tokens that were revoked after the backup", "ids", ids)
			}
		}, err
	}
}
