package client

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/mask"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/digests"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// A fake is one node, with real TLS and a real blob store, but no ledger.
type fake struct {
	twinstepv1connect.UnimplementedLabServiceHandler
	twinstepv1connect.UnimplementedOperatorServiceHandler
	twinstepv1connect.UnimplementedOverviewServiceHandler

	server *httptest.Server
	store  *blob.Store
	calls  atomic.Int32 // of the lab's API
	puts   atomic.Int32 // that carry bytes
	paused atomic.Bool
	thaw   chan struct{}
	mu     sync.Mutex // for changing results during calls

	// Set these before the first call.
	admit    func(ctx context.Context)       // runs before each request is read
	refuse   func(ctx context.Context) error // runs before each call of the lab's API
	results  []*pb.JobResult
	batch    *pb.Batch
	leg      *pb.Result
	parked   []string
	pageSize int
	audited  []string
	blobs    http.Handler
}

func newCA(t testing.TB) *identity.CA {
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	return ca
}

// fakeCluster returns a client that tries the first node first.
func fakeCluster(t testing.TB, size int) (*Client, []*fake) {
	ca := newCA(t)
	var nodes []*fake
	for range size {
		nodes = append(nodes, newFake(t, ca))
	}
	return clientOf(t, ca, nodes...), nodes
}

func clientOf(t testing.TB, ca *identity.CA, nodes ...*fake) *Client {
	token := identity.Token{Pin: ca.Pin(), Secret: identity.NewSecret()}
	for _, n := range nodes {
		token.Nodes = append(token.Nodes, n.server.Listener.Addr().String())
	}
	c, err := New(token.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.preferred.Store(0)
	return c
}

func newFake(t testing.TB, ca *identity.CA) *fake {
	store, err := blob.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	f := &fake{store: store, pageSize: 2, thaw: make(chan struct{}), refuse: func(context.Context) error { return nil }}
	f.admit = func(context.Context) {}
	f.blobs = blob.Handler(store, func(r *http.Request, _ blob.Digest, upload bool, _ int64) (string, error) {
		if r.Header.Get("Authorization") == "" {
			return "", errors.New("no token")
		}
		if upload && r.ContentLength > 0 {
			f.puts.Add(1)
		}
		return "lab", nil
	}, nil)
	mux := http.NewServeMux()
	mux.Handle(twinstepv1connect.NewLabServiceHandler(f))
	mux.Handle(twinstepv1connect.NewOperatorServiceHandler(f))
	mux.Handle(twinstepv1connect.NewOverviewServiceHandler(f))
	mux.HandleFunc(transfer.PathPrefix, func(w http.ResponseWriter, r *http.Request) { f.blobs.ServeHTTP(w, r) })

	var config *tls.Config
	if config, _, _, err = ca.NodeTLS(1); err != nil {
		t.Fatal(err)
	}
	f.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.admit(r.Context())
		mux.ServeHTTP(w, r)
	}))
	f.server.Listener = pausableListener{f.server.Listener, f}
	f.server.TLS, f.server.EnableHTTP2 = config, true
	f.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	f.server.StartTLS()
	t.Cleanup(func() {
		close(f.thaw)
		f.server.CloseClientConnections()
		f.server.Close()
	})
	return f
}

// A paused fake accepts connections and bytes, as a stopped process's kernel
// does, but sends nothing.
type pausableListener struct {
	net.Listener
	f *fake
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.f}, err
}

type pausableConn struct {
	net.Conn
	f *fake
}

func (c pausableConn) Write(b []byte) (int, error) {
	if c.f.paused.Load() {
		<-c.f.thaw
	}
	return c.Conn.Write(b)
}

func always(code connect.Code, message string) func(context.Context) error {
	return func(context.Context) error { return connect.NewError(code, errors.New(message)) }
}

func (f *fake) enter(ctx context.Context) error {
	f.calls.Add(1)
	return f.refuse(ctx)
}

func (f *fake) GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	return &pb.GetNodeResponse{State: pb.NodeState_NODE_STATE_FOLLOWER}, nil
}

// ListBatches counts the results. If there are none, it ends one more job of three at each call.
func (f *fake) ListBatches(ctx context.Context, r *pb.ListBatchesRequest) (*pb.ListBatchesResponse, error) {
	f.mu.Lock()
	batch := f.batch
	f.mu.Unlock()
	if batch != nil {
		return &pb.ListBatchesResponse{Batches: []*pb.Batch{batch}}, nil
	}
	if err := f.enter(ctx); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.results) == 0 {
		return &pb.ListBatchesResponse{Batches: []*pb.Batch{{Name: r.Batch, Jobs: 3, Accepted: uint32(f.calls.Load())}}}, nil
	}
	batch = &pb.Batch{Name: r.Batch, Jobs: uint32(len(f.results)), Started: uint32(len(f.results))}
	for _, job := range f.results {
		for count, counts := range map[*uint32]bool{
			&batch.Accepted: accepted(job), &batch.Unresolved: job.Result != nil && !accepted(job), &batch.Alarms: job.Alarm,
			&batch.OpenRecalls: job.Recalled && !job.RecallBlocked, &batch.BlockedRecalls: job.RecallBlocked, &batch.LostOutputs: job.Lost,
		} {
			if counts {
				*count++
			}
		}
	}
	return &pb.ListBatchesResponse{Batches: []*pb.Batch{batch}}, nil
}

func (f *fake) Submit(ctx context.Context, r *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	if err := f.enter(ctx); err != nil {
		return nil, err
	}
	for i, job := range r.Jobs {
		if c := job.GetInputBlob(); c != nil && !f.store.Has(content.Digest(c)) {
			return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("a blob is missing"))
		}
		if job.Program == "unknown" {
			err := connect.NewError(connect.CodeInvalidArgument, errors.New("refused"))
			detail, _ := connect.NewErrorDetail(&pb.RefusedJob{Index: uint32(i), Reason: "no such program"})
			err.AddDetail(detail)
			return nil, err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.batch != nil {
		return &pb.SubmitResponse{Batch: f.batch}, nil
	}
	return &pb.SubmitResponse{Batch: &pb.Batch{Name: r.Batch, Jobs: uint32(len(r.Jobs))}}, nil
}

func (f *fake) ListResults(ctx context.Context, r *pb.ListResultsRequest) (*pb.ListResultsResponse, error) {
	if err := f.enter(ctx); err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var resp pb.ListResultsResponse
	from, _ := strconv.Atoi(string(r.Page))
	indexes := mask.Indexes(r.MaskFrom, r.Mask)
	for i, job := range f.results {
		if _, isNamed := slices.BinarySearch(indexes, uint32(i)); i < from || r.Mask != nil && !isNamed || job.Result == nil && !r.Unended {
			continue
		} else if len(resp.Results) == f.pageSize {
			resp.NextPage = fmt.Append(nil, i)
			break
		}
		job = proto.CloneOf(job)
		if job.Index = uint32(i); !r.Outputs && job.Result.GetOutput() != nil {
			job.Result.Output.Inline = nil
		}
		resp.Results = append(resp.Results, job)
	}
	return &resp, nil
}

func (f *fake) GetJob(context.Context, *pb.GetJobRequest) (*pb.GetJobResponse, error) {
	return &pb.GetJobResponse{Job: &pb.Job{Result: f.leg}}, nil
}

func (f *fake) ListWaits(context.Context, *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error) {
	return &pb.ListWaitsResponse{Parked: f.parked}, nil
}

// accept adds an accepted job with this output.
func (f *fake) accept(t testing.TB, name string, output []byte) {
	c := content.Of(output)
	if content.IsBlob(c) {
		if err := f.store.Put(content.Digest(c), int64(c.Size), bytes.NewReader(output)); err != nil {
			t.Fatal(err)
		}
	}
	f.results = append(f.results, &pb.JobResult{Name: name, Result: &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED, Output: c}})
}

// acceptFiles adds an accepted job of an executable that has written one file.
func (f *fake) acceptFiles(t testing.TB, name string, data []byte) {
	var output bytes.Buffer
	archive, files, size := tar.NewWriter(&output), digests.Files{}, len(data)
	for _, file := range []string{"result", "stderr", "stdout"} {
		files[file] = hex.EncodeToString(content.Of(data).Sha256)
		archive.WriteHeader(&tar.Header{Name: file, Size: int64(len(data)), Mode: 0o644})
		archive.Write(data)
		data = nil
	}
	archive.Close()
	f.accept(t, name, output.Bytes())
	listing, _ := hex.DecodeString(files.Listing())
	f.results[len(f.results)-1].Result.Files = &pb.Files{Sha256: listing, Count: 3, Size: uint64(size)}
}

func (f *fake) Audit(_ context.Context, r *pb.AuditRequest) (*pb.AuditResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.audited = append(f.audited, r.Job)
	return &pb.AuditResponse{}, nil
}
