package fleet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// AuthorizeBlob lets a worker read only the inputs and programs of its own
// attempts and tests, and write only the states and chunks that it has been asked for.
func (f *Fleet) AuthorizeBlob(ctx context.Context, peer identity.Peer, d blob.Digest, upload bool, size int64) (string, error) {
	if err := f.ledger.CatchUp(ctx); err != nil {
		return "", err
	}
	var worker uint32
	var owed []question
	var isInput bool
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		w := l.WorkerNamed(peer.Owner, peer.Name)
		if !enrolled(l, w, peer.Key) {
			return
		}
		worker = w.Id
		isInput = l.MayWork(w) && slices.ContainsFunc(f.referee.Tests(), func(t nodeside.Test) bool {
			return isInputOf(t.Probe.Spec, d)
		})
		if a := f.attendees.find(worker); a != nil && bytes.Equal(a.probe.Load().GetSpec().GetProgram(), d[:]) {
			isInput = true
		}
		for _, h := range w.Held {
			isInput = isInput || isInputOf(h.Job.Spec, d) || bytes.Equal(h.Job.Spec.Program, d[:])
			q := question{h.Id, h.Serial, int64(h.Job.Spec.StateBytes), int64(trace.MaxPackBytes(h.Job.Spec))}
			if ledger.Awaited(h.Attempt) && q.creditBytes() > 0 {
				owed = append(owed, q)
			}
		}
	})
	if worker == 0 {
		return "", errEnrolAgain
	}
	recogniseWorker(ctx, worker, peer.Owner)
	switch account := f.account(worker); {
	case account.effort.Wait(ctx) != nil:
		return "", apierror.Unavailable("this worker is asking too much of node %d", f.cfg.Node)
	case !upload && !isInput:
		return "", errors.New("that is no input of yours")
	case upload && f.attendees.find(worker) == nil:
		return "", apierror.Unavailable("upload to the node that you attend")
	case upload && !account.mayUpload(d, size, owed):
		return "", errors.New("no such state was asked for")
	}
	return strconv.Itoa(int(worker)), nil
}

func isInputOf(spec *pb.Spec, d blob.Digest) bool {
	return slices.ContainsFunc(content.InputBlobs(spec), func(c *pb.Content) bool { return bytes.Equal(c.Sha256, d[:]) })
}

// Uploading takes an upload's progress as a sign of life, if AuthorizeBlob named the uploader.
func (f *Fleet) Uploading(uploader string, _ blob.Digest, _ int64) {
	if id, err := strconv.ParseUint(uploader, 10, 32); err == nil {
		if a := f.attendees.find(uint32(id)); a != nil {
			a.uploading.Store(true)
			a.wake()
		}
	}
}
