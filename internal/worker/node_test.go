package worker_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/duplex"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// A cluster is scripted nodes on real sockets, for one worker. Each node gives
// whatever orders the test last set, and passes on the reports that it gets.
type cluster struct {
	t       testing.TB
	ca      *identity.CA
	token   identity.Token
	blobs   []*blob.Store // by node
	reports chan *pb.Report
	header  http.Header // of every response; set it before a worker starts
	// The nodes that have another version, and what each says at /readyz. Likewise.
	otherVersion map[int]int

	mu         sync.Mutex
	orders     *pb.Orders
	changed    chan struct{}
	key        ed25519.PublicKey
	enrolments int
	streams    int
	attended   int          // the node that the worker came to last
	deaf       map[int]bool // nodes that hear and say nothing
	refusal    error        // of every Attend
}

func newCluster(t testing.TB, nodes int) *cluster {
	c := &cluster{
		t: t, ca: must(identity.NewCA()), reports: make(chan *pb.Report, 4096),
		orders: &pb.Orders{}, changed: make(chan struct{}), deaf: map[int]bool{},
		header: http.Header{identity.CommitmentHeader: {format.Rules.Version}},
	}
	c.token = identity.Token{Pin: c.ca.Pin(), Secret: identity.NewSecret()}
	for i := range nodes {
		store := must(blob.Open(t.TempDir()))
		mux := http.NewServeMux()
		mux.Handle(twinstepv1connect.NewFleetServiceHandler(node{c, i}))
		mux.Handle(transfer.PathPrefix, blob.Handler(store, func(r *http.Request, _ blob.Digest, _ bool, _ int64) (string, error) {
			if _, ok := identity.PeerOf(r.TLS); !ok {
				return "", errors.New("no certificate")
			}
			return "worker", nil
		}, nil))
		api, _, _, err := c.ca.NodeTLS(i + 1)
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{TLSConfig: api, ErrorLog: log.New(io.Discard, "", 0)}
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			maps.Copy(w.Header(), c.header)
			if other := c.otherVersion[i]; other != 0 && r.Method == http.MethodHead {
				w.Header().Set(identity.CommitmentHeader, "1.1")
				if r.URL.Path == "/readyz" {
					w.WriteHeader(other)
				}
				return
			}
			mux.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), requestKey{}, r)))
		})
		server.Handler = duplex.Handler(twinstepv1connect.FleetServiceAttendProcedure, server.Handler)
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		c.token.Nodes, c.blobs = append(c.token.Nodes, listener.Addr().String()), append(c.blobs, store)
	}
	return c
}

type requestKey struct{}

type node struct {
	*cluster
	index int
}

func (n node) Enrol(ctx context.Context, r *pb.EnrolRequest) (*pb.EnrolResponse, error) {
	if ctx.Value(requestKey{}).(*http.Request).Header.Get("Authorization") != "Bearer "+n.token.Secret.String() {
		return nil, connect.NewError(connect.CodeUnauthenticated, errors.New("unknown token"))
	}
	n.edit(func() { n.key, n.enrolments = r.Key, n.enrolments+1 })
	certificate, err := n.ca.CertifyWorker("owner", r.Name, r.Key)
	return &pb.EnrolResponse{Certificate: certificate, Owner: "owner"}, err
}

func (n node) Attend(ctx context.Context, stream *connect.BidiStream[pb.Report, pb.Orders]) error {
	peer, _ := identity.PeerOf(ctx.Value(requestKey{}).(*http.Request).TLS)
	n.edit(func() { n.attended, n.streams = n.index, n.streams+1 })
	reports := make(chan *pb.Report)
	go func() {
		for r, err := stream.Receive(); err == nil; r, err = stream.Receive() {
			select {
			case reports <- r:
			case <-ctx.Done():
			}
		}
	}()
	var seq, heard uint64
	for {
		n.mu.Lock()
		o, changed, deaf, refusal, known := n.orders, n.changed, n.deaf[n.index], n.refusal, peer.Key.Equal(n.key)
		n.mu.Unlock()
		switch {
		case refusal != nil:
			return refusal
		case !known:
			return connect.NewError(connect.CodeUnauthenticated, errors.New("unknown key"))
		case !deaf:
			seq++
			stream.Send(&pb.Orders{
				Seq: seq, Heard: heard, Horizon: o.Horizon, Notice: o.Notice,
				Run: o.Run, Tasks: o.Tasks, Keep: o.Keep, Asks: o.Asks, Probes: o.Probes, Stagings: o.Stagings, Overtakes: o.Overtakes,
			})
		}
		select {
		case r := <-reports:
			if heard = r.Seq; !deaf {
				n.reports <- r
			}
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *cluster) edit(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

func read[T any](c *cluster, field *T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *field
}

func (c *cluster) order(o *pb.Orders) {
	c.edit(func() {
		o.Horizon = c.orders.Horizon
		for _, attempt := range o.Run {
			o.Horizon = max(o.Horizon, attempt+1)
		}
		c.orders = o
	})
}

// timeout only turns a hang into a failure.
const timeout = time.Minute

// await returns the first of a report's items that is about an attempt.
func await[T interface{ GetAttempt() uint64 }](c *cluster, attempt uint64, items func(*pb.Report) []T) (item T) {
	c.t.Helper()
	c.until(func(r *pb.Report) bool {
		i := slices.IndexFunc(items(r), func(item T) bool { return item.GetAttempt() == attempt })
		if i >= 0 {
			item = items(r)[i]
		}
		return i >= 0
	})
	return item
}

func (c *cluster) until(wanted func(*pb.Report) bool) {
	c.t.Helper()
	for expired := time.After(timeout); ; {
		select {
		case r := <-c.reports:
			if wanted(r) {
				return
			}
		case <-expired:
			c.t.Fatal("the report never came")
		}
	}
}

// commit orders a run, and returns its root once the signature has been checked.
func (c *cluster) commit(task *pb.Task) []byte {
	c.t.Helper()
	c.order(&pb.Orders{Run: []uint64{task.Attempt}, Tasks: []*pb.Task{task}})
	commitment := await(c, task.Attempt, (*pb.Report).GetCommitments)
	if !trace.CommitmentSigned(read(c, &c.key), task, commitment) {
		c.t.Fatal("the commitment is not signed")
	}
	return commitment.Root
}

// deliver asks for a run's output, and returns the referee's finding.
func (c *cluster) deliver(task *pb.Task, input, root []byte, serial uint32) *pb.Finding {
	c.t.Helper()
	ask := &pb.Ask{Attempt: task.Attempt, Serial: serial, Root: root, Question: referee.Delivery(task.Spec, task.Spec.Steps, false, 0)}
	c.order(&pb.Orders{Keep: []uint64{task.Attempt}, Tasks: []*pb.Task{task}, Asks: []*pb.Ask{ask}})
	var answer *pb.Answer
	for answer.GetSerial() != serial {
		answer = await(c, task.Attempt, (*pb.Report).GetAnswers)
	}
	if !trace.AnswerSigned(read(c, &c.key), task, ask, answer) {
		c.t.Fatal("the answer is not signed")
	}
	finding, _, err := referee.Examine(c.t.Context(), ocean.Program{}, referee.Case{
		Job: trace.Job{Task: task, Input: input}, Ask: ask, Answer: answer,
		Load: func(state *pb.Content) ([]byte, error) {
			f, err := c.blobs[read(c, &c.attended)].Open(content.Digest(state))
			if err != nil {
				return nil, err
			}
			defer f.Close()
			return io.ReadAll(f)
		},
	})
	if err != nil || finding.Ruling != nil || finding.FailedCheck != nil {
		c.t.Fatalf("the referee found %v: %v", finding, err)
	}
	return finding
}

// start runs a worker. stop ends it if it has not ended, and returns its error.
func (c *cluster) start(cfg worker.Config) (stop func() error, ended <-chan struct{}) {
	cfg.Token, cfg.Name, cfg.Slots = c.token, "w", 1
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	var err error
	go func() {
		defer close(done)
		err = worker.Run(ctx, cfg)
	}()
	stop = func() error {
		cancel()
		<-done
		return err
	}
	c.t.Cleanup(func() { stop() })
	return stop, done
}

func oceanTask(attempt uint64, side int, steps uint64) (*pb.Task, []byte) {
	input := fmt.Appendf(nil, "nx=%d ny=%d seed=%d wind=100", side, side, attempt)
	program, _ := builtin.ByName("ocean")
	stateBytes := must(ocean.Program{}.StateSize(input))
	return &pb.Task{Attempt: attempt, Spec: &pb.Spec{Program: program, Input: content.Of(input), Steps: steps, StateBytes: uint64(stateBytes)}}, input
}

func trueRoot(task *pb.Task, input []byte) []byte {
	return must(trace.Honest(ocean.Program{}).Run(context.Background(), trace.Job{Task: task, Input: input}, new(trace.MemoryFile), func(uint64) {}))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
