// Package coordinator wires the pure packages to the world, as one node.
//
// Every node keeps a replica of the ledger (machine.go), serves the lab and the
// operator (lab.go, submit.go, operator.go), keeps every caller within its rights
// and bounds (auth.go, limits.go), attends to the workers that dial it
// (attend.go), referees their answers (examine.go), and runs a few trusted
// replays (replay.go). What it learns goes to the log through its outbox. The
// leader also runs the dispatcher (lead.go), which is the only work that is not
// spread over all nodes.
package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/blob"
	"github.com/twinstep/twinstep/internal/host"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/limit"
	"github.com/twinstep/twinstep/internal/replica"
	"github.com/twinstep/twinstep/internal/trace"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

type node struct {
	cfg *Config
	dir string
	log *slog.Logger

	logWrites prometheus.Histogram

	replica *replica.Replica
	ledger  *ledger.Ledger // reach it through view
	ready   atomic.Bool    // it has caught up since it started, blobs included
	adrift  atomic.Bool    // it has been out of touch with the log for longer than an election

	store      *blob.Store
	blobs      *blob.Cluster
	blobsFreed bell
	peers      []ledgerpbconnect.PeerServiceClient // by node, from 1

	attendees roster
	shares    shares
	outbox    *outbox
	pulses    *pulses
	lead      leadership
	admission admission
	bench     bench
	host      *host.Host

	// What callers have in hand: see limits.go.
	submits              chan struct{} // a place for each submission being read
	submitters, requests limit.Quota[string]
	streams              limit.Quota[uint32]
	workerAccounts       accounts[uint32, workerAccount]
	tokenAccounts        accounts[string, tokenAccount]
}

// Run runs a node until ctx ends or its disk fails. The data directory may be
// intact, old or empty.
func Run(ctx context.Context, cfg *Config, dataDir string, log *slog.Logger) error {
	if err := refuseHalfRestored(dataDir); err != nil {
		return err
	}
	apiTLS, peerServerTLS, peerClientTLS, err := cfg.CA.NodeTLS(cfg.Node, cfg.Nodes...)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", cfg.listenAddress())
	if err != nil {
		return err
	}
	defer listener.Close()

	n := &node{
		cfg: cfg, dir: dataDir, log: log, logWrites: newLogWrites(),
		outbox: newOutbox(), pulses: newPulses(), lead: newLeadership(), admission: newAdmission(), bench: newBench(), blobsFreed: newBell(),
		submits: make(chan struct{}, submitsAtOnce), host: host.New(cfg.Programs, trace.Honest),
	}
	defer n.host.Close()
	peerClient := newPeerClient(peerClientTLS)
	defer peerClient.CloseIdleConnections()
	if err := n.openBlobs(peerClient); err != nil {
		return err
	}
	for i := range cfg.Nodes {
		n.peers = append(n.peers, ledgerpbconnect.NewPeerServiceClient(peerClient, cfg.url(i+1), noCompression))
	}
	n.replica, err = replica.Open(replica.Config{
		Cluster: cfg.CA.Pin().String(), Node: cfg.Node, Peers: cfg.replicaAddresses(), Dir: filepath.Join(dataDir, ledgerDir),
		ServerTLS: peerServerTLS, ClientTLS: peerClientTLS, Log: log, Override: cfg.Lost,
	}, (*machine)(n))
	if err != nil {
		return err
	}
	log.Info("coordinator started", "node", cfg.Node, "address", cfg.Nodes[cfg.Node-1])

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.serve(ctx, listener, apiTLS) })
	group.Go(func() error { return n.blobs.Run(ctx) })
	group.Go(func() error { return n.runReplays(ctx) })
	group.Go(func() error { return n.watch(ctx) })
	for _, loop := range []func(context.Context){n.keepChronicle, n.tellReadiness, n.drainOutbox, n.relayPulses, n.dispatch, n.setTests, n.takeStock} {
		group.Go(func() error { loop(ctx); return nil })
	}
	// After a failure, closing only repeats it.
	if err := cmp.Or(group.Wait(), n.replica.Close()); err != nil {
		return fmt.Errorf("node %d has stopped: %w", cfg.Node, err)
	}
	return nil
}

// Compression costs more than it saves on hashes and floats.
var noCompression = connect.WithAcceptCompression("gzip", nil, nil)

func newPeerClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, ForceAttemptHTTP2: true, TLSHandshakeTimeout: 5 * time.Second,
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 3 * time.Second},
	}}
}

func (n *node) serve(ctx context.Context, listener net.Listener, config *tls.Config) error {
	mux := http.NewServeMux()
	small := limit.Messages(maxRequestBytes, maxRequestNested)
	handle := func(path string, h http.Handler) { mux.Handle(path, slowest.Requests(h)) }
	labPath, labHandler := twinstepv1connect.NewLabServiceHandler(lab{n}, small)
	handle(labPath, labHandler)
	handle(twinstepv1connect.NewOperatorServiceHandler(operator{n}, small))
	handle(twinstepv1connect.NewOverviewServiceHandler(overview{n}, small))
	handle(twinstepv1connect.NewFleetServiceHandler(fleet{n}, small))
	_, submit := twinstepv1connect.NewLabServiceHandler(lab{n}, limit.Messages(maxSubmitBytes, maxSubmitNested))
	mux.Handle(twinstepv1connect.LabServiceSubmitProcedure, n.inTurn(slowest.Requests(submit)))
	mux.Handle(twinstepv1connect.LabServiceAddProgramProcedure, n.inTurn(slowest.Requests(labHandler)))
	mux.Handle(twinstepv1connect.LabServiceRetryProcedure, n.inTurn(slowest.Requests(labHandler)))
	mux.Handle(twinstepv1connect.LabServiceAuditProcedure, n.inTurn(slowest.Requests(labHandler)))
	_, attend := twinstepv1connect.NewFleetServiceHandler(fleet{n}, limit.Messages(maxReportBytes, maxReportNested))
	mux.Handle(twinstepv1connect.FleetServiceAttendProcedure, attend)
	mux.Handle(ledgerpbconnect.NewPeerServiceHandler(peer{n}, limit.Messages(maxRelayBytes, maxRelayNested)))

	outer := http.NewServeMux()
	outer.Handle("/", slowest.Responses(n.guard(mux)))
	outer.Handle(blob.PathPrefix, slowest.Responses(n.blobHandler()))
	outer.Handle(profilePrefix, n.profiles())
	outer.Handle("GET /metrics", slowest.Responses(n.metrics()))
	n.handleHealth(outer)

	var requests inFlight
	server := &http.Server{
		Handler: requests.track(outer), TLSConfig: config, ConnContext: limit.ConnContext,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 64, MaxReadFrameSize: 16 << 10,
			SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second,
		},
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	defer requests.wait() // the replica must outlive them
	defer context.AfterFunc(ctx, func() { server.Close() })()
	door := &limit.Door{Listener: listener, MaxStrangers: maxStrangers, StrangerStay: strangerStay}
	if err := server.ServeTLS(door, "", ""); !errors.Is(err, http.ErrServerClosed) {
		server.Close()
		return err
	}
	return nil
}

// watch follows the replica's health. A node that cannot reach the log sends
// its workers elsewhere, rather than leave them with orders that go stale.
func (n *node) watch(ctx context.Context) error {
	// A blob that only a silent node may have must not keep the others from serving the rest.
	const blobPatience = time.Minute
	// An election is no reason to move ten thousand workers.
	const outOfTouchPatience = 2 * time.Second
	missing, fetchedAt, touchedAt := 0, time.Now(), time.Now()
	for sleep(ctx, 100*time.Millisecond) {
		if err := n.replica.Err(); err != nil {
			return err
		}
		status := n.replica.Status()
		if status.InTouch {
			touchedAt = time.Now()
		}
		if n.adrift.Store(time.Since(touchedAt) > outOfTouchPatience); n.adrift.Load() {
			n.attendees.each(func(a *attendee) { a.dismiss() })
		}
		if n.ready.Load() {
			continue
		}
		if now := n.blobs.Missing(); now != missing || status.State == replica.Recovering {
			missing, fetchedAt = now, time.Now()
		}
		if status.State != replica.Recovering && (!n.blobs.Fetching() || time.Since(fetchedAt) > blobPatience) {
			n.log.Info("ready to serve", "applied", status.Applied, "missing_blobs", missing)
			n.ready.Store(true)
		}
	}
	return nil
}

// view runs f on the ledger as this node has it, which may lag behind the log.
func (n *node) view(f func(*ledger.Ledger, ledger.Reader)) {
	n.replica.View(func(r replica.Reader) { f(n.ledger, r) })
}

// browse runs f on a snapshot of the ledger's store, for as long as it takes.
func (n *node) browse(f func(ledger.Reader) error) error {
	return n.replica.Browse(func(r replica.Reader) error { return f(r) })
}
