package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/blob"
	"github.com/twinstep/twinstep/internal/content"
	"github.com/twinstep/twinstep/internal/desk"
	"github.com/twinstep/twinstep/internal/identity"
	"github.com/twinstep/twinstep/internal/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	maxInputBytes = 4 << 30
	// An answer opens no more states than this.
	statesPerAnswer = 4
)

func (n *node) openBlobs(client *http.Client) (err error) {
	if n.store, err = blob.Open(filepath.Join(n.dir, blobsDir)); err != nil {
		return err
	}
	var others []string
	for i := range n.cfg.Nodes {
		if i+1 != n.cfg.Node {
			others = append(others, n.cfg.url(i+1))
		}
	}
	n.blobs = blob.NewCluster(n.store, others, client, n.log)
	if n.cfg.Bucket == nil {
		return nil
	}
	bucket, err := n.cfg.openBucket()
	n.blobs.UseBucket(bucket)
	return err
}

// blobHandler serves blobs. A node is told only what this one holds, or two
// that lacked a blob would ask each other for ever.
func (n *node) blobHandler() http.Handler {
	forNodes := blob.Handler(n.store, func(r *http.Request, _ blob.Digest, _ bool, _ int64) (string, error) {
		peer, _ := identity.PeerOf(r.TLS)
		return fmt.Sprint("node ", peer.Node), nil
	}, nil)
	forOthers := blob.Handler(n.store, n.authorizeBlob, func(ctx context.Context, d blob.Digest) error {
		var named *pb.Content
		n.view(func(_ *ledger.Ledger, r ledger.Reader) { named = ledger.ReadBlob(r, d[:]) })
		if named == nil {
			return blob.ErrMissing
		}
		return n.blobs.Fetch(ctx, d, int64(named.Size))
	})
	forOthers.Progress = func(uploader string, _ blob.Digest, _ int64) {
		if id, err := strconv.ParseUint(uploader, 10, 32); err == nil {
			if a := n.attendees.find(uint32(id)); a != nil {
				a.uploading.Store(true)
				a.wake()
			}
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peer, ok := identity.PeerOf(r.TLS); ok && !peer.IsWorker() {
			recogniseNode(r.Context(), peer.Node)
			forNodes.ServeHTTP(w, r)
		} else {
			forOthers.ServeHTTP(w, r)
		}
	})
}

func (n *node) authorizeBlob(r *http.Request, d blob.Digest, upload bool, size int64) (uploader string, err error) {
	if peer, ok := identity.PeerOf(r.TLS); ok {
		uploader, err = n.authorizeWorkerBlob(r.Context(), peer, d, upload, size)
	} else {
		uploader, err = n.authorizeLabBlob(r, d, upload, size)
	}
	if connect.CodeOf(err) == connect.CodeUnavailable {
		err = errors.Join(blob.ErrUnavailable, err)
	}
	return uploader, err
}

func (n *node) authorizeLabBlob(r *http.Request, d blob.Digest, upload bool, size int64) (string, error) {
	rule := mayRead
	if upload {
		rule = maySubmit
	}
	if size > maxInputBytes {
		return "", fmt.Errorf("an input has at most %d bytes", int64(maxInputBytes))
	}
	c, err := n.admit(r, rule)
	if err == nil && upload && !n.tokenAccount(c.token.Id).mayUpload(d, size, time.Now(), n.names) {
		return "", errors.New("this token has uploaded too much that no job uses")
	}
	return "token " + c.token.GetId(), err
}

// authorizeWorkerBlob lets a worker read only the inputs and programs of its own
// attempts and tests,
// and write only the states that it has been asked for.
func (n *node) authorizeWorkerBlob(ctx context.Context, peer identity.Peer, d blob.Digest, upload bool, size int64) (string, error) {
	if err := n.catchUp(ctx); err != nil {
		return "", err
	}
	var worker uint32
	var owed []question
	var isInput bool
	n.view(func(l *ledger.Ledger, _ ledger.Reader) {
		w := l.WorkerNamed(peer.Owner, peer.Name)
		if !enrolled(l, w, peer.Key) {
			return
		}
		worker = w.Id
		isInput = l.MayWork(w) && slices.ContainsFunc(n.admission.current(), func(t desk.Test) bool {
			return bytes.Equal(t.Probe.Spec.Input.Sha256, d[:])
		})
		if a := n.attendees.find(worker); a != nil && bytes.Equal(a.probe.Load().GetSpec().GetProgram(), d[:]) {
			isInput = true
		}
		for _, h := range w.Held {
			isInput = isInput || bytes.Equal(h.Job.Spec.Input.Sha256, d[:]) || bytes.Equal(h.Job.Spec.Program, d[:])
			if stateBytes := int64(h.Job.Spec.StateBytes); ledger.Awaited(h.Attempt) && stateBytes > content.MaxInlineBytes {
				owed = append(owed, question{h.Id, h.Serial, stateBytes})
			}
		}
	})
	if worker == 0 {
		return "", errEnrolAgain
	}
	recogniseWorker(ctx, worker)
	switch account := n.workerAccount(worker); {
	case account.effort.Wait(ctx) != nil:
		return "", unavailable("this worker is asking too much of node %d", n.cfg.Node)
	case !upload && !isInput:
		return "", errors.New("that is no input of yours")
	case upload && n.attendees.find(worker) == nil:
		return "", unavailable("upload to the node that you attend")
	case upload && !account.mayUpload(d, size, owed):
		return "", errors.New("no such state was asked for")
	}
	return strconv.Itoa(int(worker)), nil
}

// read returns content that the ledger names.
func (n *node) read(ctx context.Context, c *pb.Content) ([]byte, error) {
	if !content.IsBlob(c) {
		return c.GetInline(), nil
	}
	f, err := n.blobs.Open(ctx, content.Digest(c), int64(c.Size))
	return readAll(f, c, err)
}

// readUpload returns a blob that a worker or a client has sent to this node.
func (n *node) readUpload(c *pb.Content) ([]byte, error) {
	f, err := n.store.Open(content.Digest(c))
	return readAll(f, c, err)
}

func readAll(f *os.File, c *pb.Content, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || uint64(info.Size()) != c.Size {
		return nil, errors.Join(blob.ErrMismatch, err)
	}
	data := make([]byte, c.Size)
	_, err = io.ReadFull(f, data)
	return data, err
}

func (n *node) write(c *pb.Content, data []byte) error {
	return n.store.Put(content.Digest(c), int64(c.Size), bytes.NewReader(data))
}

// spread returns once c, if it is a blob, is durable on a majority or in the bucket.
func (n *node) spread(ctx context.Context, c *pb.Content) error {
	if !content.IsBlob(c) {
		return nil
	}
	return n.blobs.Spread(ctx, content.Digest(c), int64(c.Size))
}

// names reports whether any record names a blob.
func (n *node) names(d blob.Digest) (named bool) {
	n.view(func(_ *ledger.Ledger, r ledger.Reader) { named = ledger.ReadBlob(r, d[:]) != nil })
	return named
}
