package fleet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// AuthorizeBlob lets a worker read only the inputs and programs of its own
// attempts, offers and tests, and write only the states and packs that it has been asked for.
func (f *Fleet) AuthorizeBlob(ctx context.Context, peer identity.Peer, d blob.Digest, upload bool, size int64) (string, error) {
	if err := f.ledger.CatchUp(ctx); err != nil {
		return "", err
	}
	var worker uint32
	var party string
	var isInput bool
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		w := l.WorkerNamed(peer.Owner, peer.Name)
		if !enrolled(l, w, peer.Key) || w.Lapsed() {
			return
		}
		worker, party = w.Id, w.Party()
		if a := f.attendees.find(worker); a != nil {
			isInput = isInputOf(&pb.Task{Spec: a.probe.Load().GetSpec()}, d)
		}
		for _, shared := range l.Stages(w) {
			isInput = isInput || isInputOf(&pb.Task{Spec: shared}, d)
		}
		for _, offer := range f.latestOffers().For(l, w) {
			isInput = isInput || isInputOf(&pb.Task{Spec: offer.Shared}, d)
		}
		for _, h := range w.Held {
			isInput = isInput || isInputOf(h.Task(), d) || isHintFor(h, d)
		}
	})
	if worker == 0 {
		return "", errEnrolAgain
	}
	recogniseWorker(ctx, worker, party)
	a := f.attendees.find(worker)
	switch account := f.account(worker); {
	case account.effort.Wait(ctx) != nil:
		return "", apierror.Unavailable("this worker is asking too much of node %d", f.cfg.Node)
	case !upload && !isInput:
		return "", errors.New("that is no input of yours")
	case upload && a == nil:
		return "", apierror.Unavailable("upload to the node that you attend")
	case upload && !f.mayUpload(worker, d, size):
		return "", errors.New("no such state was asked for")
	case upload:
		a.conversation.Uplink.Begin(string(d[:]), size, time.Now())
	}
	return strconv.Itoa(int(worker)), nil
}

// mayUpload holds the ledger still until the account has seen the worker's questions.
// An older list, coming late, would make it forget an upload that is still needed.
func (f *Fleet) mayUpload(worker uint32, d blob.Digest, size int64) (may bool) {
	wanted := f.WantsHint == nil || f.WantsHint(size)
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		var owed []question
		for _, h := range l.Worker(worker).Held {
			q := question{h.Id, h.Serial, int64(h.Job.Spec.StateBytes), int64(trace.MaxPackBytes(h.Job.Spec))}
			switch h.Question.GetKind() {
			case pb.QuestionKind_QUESTION_KIND_STATE:
				q.stateBytes, q.packBytes = 0, int64(trace.MaxSnapshotBytes(h.Job.Spec, h.Question.LastState))
			case pb.QuestionKind_QUESTION_KIND_STEP, pb.QuestionKind_QUESTION_KIND_PART:
				q.stateBytes, q.packBytes = 0, int64(h.Question.Part.GetSize())
			}
			if game.Awaited(h.Attempt) && q.creditBytes() > 0 {
				owed, wanted = append(owed, q), true
			} else if game.WantsHint(h.Job, h.Attempt) {
				owed = append(owed, nextHintOf(h))
			}
		}
		may = wanted && f.account(worker).mayUpload(d, size, owed)
	})
	return may
}

// isInputOf reports whether a blob is a job's program, one of its inputs, or the snapshot that a finish starts from.
func isInputOf(task *pb.Task, d blob.Digest) bool {
	return bytes.Equal(task.Spec.GetProgram(), d[:]) ||
		slices.ContainsFunc(content.TaskBlobs(task), func(c *pb.Content) bool { return bytes.Equal(c.Sha256, d[:]) })
}

// Barred returns an error unless a worker is still enrolled, as far as this node knows.
func (f *Fleet) Barred(peer identity.Peer) (err error) {
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if !enrolled(l, l.WorkerNamed(peer.Owner, peer.Name), peer.Key) {
			err = errEnrolAgain
		}
	})
	return err
}

// Uploading takes an upload's progress as a sign of life, if AuthorizeBlob named the uploader.
func (f *Fleet) Uploading(uploader string, d blob.Digest, receivedBytes int64) {
	if id, isWorker := workerOf(uploader); isWorker {
		if a := f.attendees.find(id); a != nil {
			a.conversation.Uplink.Arrived(string(d[:]), receivedBytes, time.Now())
			a.uploading.Store(true)
			a.wake()
		}
	}
}

// An owner may read the blobs in the evidence against its worker, and a digest is no
// secret. So an answer may name only blobs whose every byte the worker has sent, even
// if this node had them already.

// MustSend reports whether an uploader is a worker that has yet to show that it has a blob's bytes.
func (f *Fleet) MustSend(uploader string, d blob.Digest) bool {
	id, isWorker := workerOf(uploader)
	return isWorker && !f.account(id).hasSent(d) && !f.startsFrom(id, d)
}

// startsFrom reports whether a blob is the start of a leg that a worker holds. It may read that, so it need not send the pieces that the leg has left alone.
func (f *Fleet) startsFrom(worker uint32, d blob.Digest) (starts bool) {
	f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		starts = slices.ContainsFunc(l.Worker(worker).Held, func(h ledger.Held) bool { return bytes.Equal(game.RunSpec(h.Job).Leg.GetStart().GetSha256(), d[:]) })
	})
	return starts
}

// HasSent notes that an upload is complete.
func (f *Fleet) HasSent(uploader string, d blob.Digest) {
	if id, isWorker := workerOf(uploader); isWorker {
		f.account(id).noteSent(d)
		if a := f.attendees.find(id); a != nil {
			a.conversation.Uplink.Ended(string(d[:]), time.Now())
		}
	}
}

// OriginOf returns the party of an uploader that is a worker.
func (f *Fleet) OriginOf(uploader string) (origin blob.Origin) {
	if id, isWorker := workerOf(uploader); isWorker {
		f.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { origin.Party = l.Worker(id).Party() })
	}
	return origin
}

func workerOf(uploader string) (id uint32, isWorker bool) {
	n, err := strconv.ParseUint(uploader, 10, 32)
	return uint32(n), err == nil
}

// hasSentBlobsOf reports whether the worker has uploaded every blob that its answer names, unless that is to come later.
func (a *attendee) hasSentBlobsOf(answer nodeside.Answer) bool {
	if a.peer.Owner == game.Referee { // the node's own pool writes straight to the store
		return true
	}
	return referee.Defers(answer.Ask.GetQuestion(), answer.Answer) || !slices.ContainsFunc(content.AnswerBlobs(answer.Answer), func(c *pb.Content) bool {
		return !content.Valid(c) || !a.account.hasSent(content.Digest(c))
	})
}
