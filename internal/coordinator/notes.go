package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

const (
	noteGap = time.Second
	// After these times without the bucket, a write fails and says why, and a read is answered.
	fencePatience, coverPatience = 20 * time.Second, 2 * time.Second
	// Providers charge for each object that is stored, and for each listing.
	bucketNoteGap  = 5 * time.Second
	bucketWatchGap = 10 * time.Second
)

func (n *node) progress() (at ledger.Progress) {
	n.record.View(func(_ *ledger.Ledger, r ledger.Reader) { at = ledger.ReadProgress(r) })
	return at
}

// note puts what this node has applied in its notes. wrote says that a caller is about to be told of a write.
func (n *node) note(wrote bool) error {
	// The list goes first, since a restore trusts it as far as the note reaches. It does not wait for the node's blobs, since revocations wait for it.
	ready, status := n.record.Ready(), n.record.Status()
	if !ready && status.State == replica.Recovering {
		return nil
	}
	var err error
	if wrote {
		err = n.revoked.Save()
	} else {
		err = n.revoked.SaveUnlessOnTrial(n.judge)
	}
	if err == nil && ready { // until then it has shown nobody anything
		changed := wrote || n.progress() != n.readyAt
		if err = n.record.replica.Note(changed); err == nil && changed {
			err = n.judge.SetUnmarked(false)
		}
	}
	if err == nil {
		n.noted.Store(status.Applied)
	}
	return err
}

// awaitMostNotes returns once a majority of the machines have noted all that this node has applied.
func (n *node) awaitMostNotes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	return n.record.replica.AwaitKept(ctx, n.record.Status().Applied)
}

// shelve has the bucket take the node's list, and then a note. A restore takes a bucket that has a note for one that has the lists.
func (n *node) shelve(ctx context.Context, patience time.Duration, note func(context.Context, *rollback.Judge) error) error {
	return n.outages.Watch(ctx, outage.Shelving, 0, func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := n.revoked.Shelve(ctx); err != nil {
			return err
		}
		return note(ctx, n.judge)
	})
}

// confirm returns once all that the answer to a call shows would be missed on old disks.
func (n *node) confirm(ctx context.Context, procedure string) error {
	if err := n.note(isWrite(procedure)); err != nil {
		return err
	}
	what := "write"
	switch procedure {
	case api.OperatorServiceEndBackupProcedure:
		_ = n.awaitMostNotes(ctx) // or else a restore straight after a crash ends every token
	case api.OperatorServiceRevokeTokensProcedure:
		what = "revocation"
		if err := n.awaitMostNotes(ctx); err != nil {
			return fmt.Errorf("most nodes have not noted the revocation, so a restore could undo it; repeat it: %w", err)
		}
	}
	switch {
	case n.cfg.Bucket == nil, procedure == api.FleetServiceEnrolProcedure:
	case isWrite(procedure) && n.revoked.Owed():
		return fmt.Errorf("the bucket's lists of revoked tokens have not been read since the start with --lost, so the %s is in effect but not confirmed; repeat it when the bucket is back", what)
	case isWrite(procedure):
		if err := n.shelve(ctx, fencePatience, n.notes.Fence); err != nil {
			return cmp.Or(n.judge.Err(), fmt.Errorf("the bucket has not taken the %s, so it is in effect but not confirmed; repeat it when the bucket is back: %w", what, err))
		}
	case !n.outages.Any(outage.Shelving): // outcomes can be computed again, so reads go on without the bucket
		_ = n.shelve(ctx, coverPatience, n.notes.Cover)
	}
	return nil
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
			if err := n.confirm(ctx, procedure); err != nil {
				return nil, apierror.Unavailable("node %d: %w", n.cfg.Node, err)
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
	for failing := false; n.revoked.AwaitChange(ctx, noteGap); {
		err := n.note(false)
		if err != nil && !failing {
			n.log.Error("this node answers no call until it can write its notes", "error", err)
		}
		if failing = err != nil; failing {
			n.outages.Failed(outage.Noting, err)
		}
	}
	if n.record.replica.Err() == nil { // a node is often stopped just after a backup, and its notes must reach that
		if err := n.note(false); err != nil {
			n.log.Error("cannot write the last notes", "error", err)
		}
	}
}

// keepShelved keeps the bucket's list of revoked tokens up to date.
func (n *node) keepShelved(ctx context.Context) {
	for n.cfg.Bucket != nil && notify.Sleep(ctx, noteGap) {
		if n.record.Ready() && n.outages.Watch(ctx, outage.Shelving, 0, func() error { return n.revoked.Shelve(ctx) }) != nil {
			notify.Sleep(ctx, bucketNoteGap)
		}
	}
}

// keepBucketNote has the leader copy its note to the bucket. No answer waits for that.
func (n *node) keepBucketNote(ctx context.Context) {
	n.whileLeadingWithBucket(ctx, bucketNoteGap, func() {
		n.shelve(ctx, time.Minute, func(ctx context.Context, j *rollback.Judge) error {
			return n.notes.Shelve(ctx, j, n.record.replica.NoteText)
		})
	})
}

// watchBucket leaves it to the probe of the bucket to tell of an outage.
func (n *node) watchBucket(ctx context.Context) {
	n.whileLeadingWithBucket(ctx, bucketWatchGap, func() { n.notes.Watch(ctx, n.judge) })
}

func (n *node) whileLeadingWithBucket(ctx context.Context, gap time.Duration, do func()) {
	for n.cfg.Bucket != nil && notify.Sleep(ctx, noteGap) {
		if n.record.Ready() && n.record.Status().State == replica.Leader {
			do()
			notify.Sleep(ctx, gap-noteGap)
		}
	}
}
