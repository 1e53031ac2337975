package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

const (
	noteGap = time.Second
	// A revocation must not wait for a bucket that is down, so after this it is copied there in the background.
	shelvePatience = 2 * time.Second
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
			if revocation, ok := response.Any().(*pb.RevokeTokensResponse); ok {
				ctx, cancel := context.WithTimeout(ctx, shelvePatience)
				defer cancel()
				// The list is for a restore, and the milestone for old images of the machines.
				if err := errors.Join(n.revoked.Shelve(ctx), n.notes.ShelveMilestone(ctx, n.judge)); err != nil {
					revocation.Warning = fmt.Sprintf("the bucket has not taken the revocation, so a restore on new machines could undo it; "+
						"make a backup now, or wait until `twinstep cluster status` shows no trouble with the bucket: %v", err)
					n.outages.Failed(outage.Shelving, err)
				}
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
		n.outages.Watch(ctx, outage.Shelving, 0, func() error { return n.notes.Shelve(ctx, n.judge, n.record.replica.NoteText) })
	})
}

// watchBucket leaves it to the probe of the bucket to tell of an outage.
func (n *node) watchBucket(ctx context.Context) {
	n.whileLeadingWithBucket(ctx, bucketWatchGap, func() { n.notes.WatchOthers(ctx, n.judge) })
}

func (n *node) whileLeadingWithBucket(ctx context.Context, gap time.Duration, do func()) {
	for n.cfg.Bucket != nil && notify.Sleep(ctx, noteGap) {
		if n.record.Ready() && n.record.Status().State == replica.Leader {
			do()
			notify.Sleep(ctx, gap-noteGap)
		}
	}
}
