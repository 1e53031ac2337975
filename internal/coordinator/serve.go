package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/twinstep/twinstep/internal/coordinator/api"
	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/fleet"
	"github.com/twinstep/twinstep/internal/coordinator/monitor"
	"github.com/twinstep/twinstep/internal/network/duplex"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/network/release"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// Bounds on one message from each kind of caller: its bytes, and the messages in it.
const (
	maxSubmitBytes, maxSubmitNested   = api.MaxSubmitBytes, 2*batchfile.MaxJobs + 1
	maxReportBytes, maxReportNested   = 2 << 20, 8192
	maxRelayBytes, maxRelayNested     = 64 << 20, 32 << 20
	maxRequestBytes, maxRequestNested = 64 << 10, 16
	maxHealthBytes                    = 256
)

// A whole fleet may be shaking hands or enrolling at the same moment, and until
// then all are strangers.
const (
	maxStrangers = 32_768
	strangerStay = 30 * time.Second
)

var slowest = limit.MinRate{Grace: 30 * time.Second, BytesPerSecond: 16 << 10}

// routes returns all that a node serves on its port.
func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", n.guard.Procedures(n.procedures()))
	n.handleBlobs(mux)
	mux.HandleFunc("GET "+release.PathPrefix, n.fleet.ServeRelease)
	// Profiles take a leader, since a node that lags may not have heard that a token was revoked.
	mux.Handle(monitor.ProfilePrefix, n.guard.Page(auth.MayOperate, monitor.Profiles()))
	mux.Handle("GET /metrics", n.guard.Page(auth.MaySeeMetrics, n.monitor.Metrics(n.record.logWrites)))
	n.monitor.HandleHealth(mux)
	n.handleGRPCTools(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.record.replica.Outdated() { // a caller cannot tell an old list from a new one
			w.Header().Set(identity.NodesHeader, identity.FormatNodes(n.cfg.Nodes))
		}
		w.Header().Set(identity.CommitmentHeader, format.Rules.Version)
		if err := cmp.Or(n.checkMilestone(r), n.checkClusterSize(r)); err != nil {
			connect.NewErrorWriter().Write(w, r, err)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// checkClusterSize refuses a caller who knows that nodes have been added after those that this one lists.
//
// A copy of a lone node from before its cluster grew is a whole cluster by itself. If it cannot
// hear the other nodes, only its callers can tell it that what it confirms would be lost.
// Nobody's claim changes anything but the answer to that very request, so a false one gains nothing.
func (n *node) checkClusterSize(r *http.Request) error {
	known, own := identity.ParseNodes(r.Header.Get(identity.KnownNodesHeader)), n.cfg.Nodes
	if len(known) > len(own) && slices.Equal(known[:len(own)], own) {
		return apierror.Unavailable("the cluster has grown to %d nodes, but the configuration of node %d lists %d: "+
			"it has yet to be restarted with the new one, or is a copy from before", len(known), n.cfg.Node, len(own))
	}
	return nil
}

// handleGRPCTools adds the standard services that gRPC's tools look for. Health is
// as open as /readyz. Reflection holds a stream open, so it takes a token.
func (n *node) handleGRPCTools(mux *http.ServeMux) {
	healthPath, health := grpchealth.NewHandler(n.monitor, limit.Messages(maxHealthBytes, 0))
	mux.Handle(healthPath, slowest.Requests(health))

	reflector, small := grpcreflect.NewStaticReflector(monitor.Services...), limit.Messages(maxRequestBytes, maxRequestNested)
	handle := func(path string, h http.Handler) {
		mux.Handle(path, n.guard.Procedure(auth.MayMonitor, h))
	}
	handle(grpcreflect.NewHandlerV1(reflector, small))
	handle(grpcreflect.NewHandlerV1Alpha(reflector, small))
}

func (n *node) procedures() http.Handler {
	lab := api.Lab{Config: n.cfg, Ledger: callersRecord{n.record}, Leader: n.leader, Issuer: n.issuer, Blobs: n.blobSync, Referee: n.verifier, Guard: n.guard}
	lab.Memory = &limit.Large{MaxBytes: config.CallerMemoryBytes()}
	operator := api.Operator{Config: n.cfg, Log: n.log, Ledger: callersRecord{n.record}, Blobs: n.blobSync, Leader: n.leader, Node: n.monitor, Lineage: n.judge.Describe}
	overview := api.Overview{Ledger: callersRecord{n.record}, Leader: n.leader, Timekeeper: n.timekeeper}

	mux := http.NewServeMux()
	small := connect.WithHandlerOptions(limit.Messages(maxRequestBytes, maxRequestNested), n.noteAnswers(), n.giveMilestones(), n.finishCalls())
	handle := func(path string, h http.Handler) { mux.Handle(path, slowest.Requests(h)) }
	labPath, labHandler := twinstepv1connect.NewLabServiceHandler(lab, small)
	handle(labPath, labHandler)
	handle(twinstepv1connect.NewOperatorServiceHandler(operator, small))
	handle(twinstepv1connect.NewOverviewServiceHandler(overview, small))
	handle(twinstepv1connect.NewFleetServiceHandler(n.fleet, small))

	// These hold a whole batch or program in memory.
	options := connect.WithHandlerOptions(n.noteAnswers(), n.giveMilestones(), n.finishCalls())
	submit := lab.Memory.Messages(maxSubmitBytes, maxSubmitNested, func(bounds connect.HandlerOption) http.Handler {
		_, handler := twinstepv1connect.NewLabServiceHandler(lab, bounds, options)
		return handler
	})
	handleInTurn := func(path string, h http.Handler) { mux.Handle(path, n.guard.InTurn(slowest.Requests(h))) }
	handleInTurn(twinstepv1connect.LabServiceSubmitProcedure, submit)
	handleInTurn(twinstepv1connect.LabServiceAddProgramProcedure, labHandler)
	handleInTurn(twinstepv1connect.LabServiceRetryProcedure, labHandler)
	handleInTurn(twinstepv1connect.LabServiceAuditProcedure, labHandler)

	mux.Handle(twinstepv1connect.LabServiceGetReceiptProcedure, n.guard.FewAtOnce(slowest.Requests(labHandler)))

	_, attend := twinstepv1connect.NewFleetServiceHandler(n.fleet, limit.Messages(maxReportBytes, maxReportNested))
	mux.Handle(twinstepv1connect.FleetServiceAttendProcedure, attend)
	mux.Handle(ledgerpbconnect.NewPeerServiceHandler(n.leader.Service(), limit.Messages(maxRelayBytes, maxRelayNested)))
	return mux
}

func (n *node) handleBlobs(mux *http.ServeMux) {
	forNodes, forOthers := n.blobSync.ForNodes(), n.blobSync.ForOthers(n.authorizeBlob)
	forOthers.Progress, forOthers.Senders = n.fleet.Uploading, senders{n.guard, n.fleet}
	mux.Handle(transfer.PathPrefix+"{digest}"+transfer.PlacesSuffix, limit.Streamed(n.blobSync.Gate().Places(forOthers)))
	mux.Handle("GET "+transfer.CachedPrefix, limit.Streamed(n.blobSync.Gate().Cached(forOthers)))
	mux.Handle(transfer.PathPrefix, limit.Streamed(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if peer, ok := identity.PeerOf(r.TLS); ok && !peer.IsWorker() {
			auth.RecogniseNode(r.Context(), peer.Node)
			forNodes.ServeHTTP(w, r)
		} else {
			auth.CutOff(n.callerEnded, forOthers).ServeHTTP(w, r)
		}
	})))
}

// senders passes news of uploads to the guard, which knows the tokens, and to the fleet, which knows the workers.
type senders struct {
	tokens  *auth.Guard
	workers *fleet.Fleet
}

func (s senders) MustSend(uploader string, d blob.Digest) bool {
	return s.tokens.MustSend(uploader, d) || s.workers.MustSend(uploader, d)
}

func (s senders) HasSent(uploader string, d blob.Digest) {
	s.tokens.HasSent(uploader, d)
	s.workers.HasSent(uploader, d)
}

func (n *node) authorizeBlob(r *http.Request, d blob.Digest, upload bool, size int64) (uploader string, err error) {
	if peer, ok := identity.PeerOf(r.TLS); ok {
		uploader, err = n.fleet.AuthorizeBlob(r.Context(), peer, d, upload, size)
	} else {
		uploader, err = n.guard.AuthorizeBlob(r, d, upload, size)
	}
	if connect.CodeOf(err) == connect.CodeUnavailable {
		err = errors.Join(transfer.ErrUnavailable, err)
	}
	return uploader, err
}

func (n *node) callerEnded(r *http.Request) error {
	if peer, ok := identity.PeerOf(r.TLS); ok {
		return n.fleet.Barred(peer)
	}
	return n.guard.Ended(r)
}

func (n *node) serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	var requests inFlight
	handler := duplex.Handler(twinstepv1connect.FleetServiceAttendProcedure, limit.Buffered(slowest.Responses(n.routes())))
	server := &http.Server{
		Handler: requests.track(logPanics(n.log, handler)), TLSConfig: tlsConfig,
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 64, MaxReadFrameSize: 16 << 10,
			SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second,
		},
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	limit.Watch(server)
	defer requests.wait() // the replica must outlive them
	defer context.AfterFunc(ctx, func() { server.Close() })()
	limiter := &limit.ConnLimiter{Listener: listener, MaxStrangers: maxStrangers, StrangerStay: strangerStay, MaxBytes: cmp.Or(n.cfg.CallerBytes, config.CallerMemoryBytes())}
	limiter.MaxConnections = n.fleet.MaxConnections()
	if err := server.ServeTLS(limiter, "", ""); !errors.Is(err, http.ErrServerClosed) {
		server.Close()
		return err
	}
	return nil
}

// logPanics reports a bug in a handler as an error. The server's own log is for debugging, since any stranger can fill that.
func logPanics(log *slog.Logger, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			if cause := recover(); cause != nil {
				if cause != http.ErrAbortHandler {
					log.Error("a request met a bug in twinstep; please report this", "panic", cause, "stack", string(debug.Stack()))
				}
				panic(http.ErrAbortHandler)
			}
		}()
		next.ServeHTTP(w, r)
	})
}

// inFlight lets a server wait for its handlers, which closing it does not.
type inFlight struct{ mu sync.RWMutex }

func (f *inFlight) track(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !f.mu.TryRLock() {
			panic(http.ErrAbortHandler) // a handler that only returns has answered 200
		}
		defer f.mu.RUnlock()
		next.ServeHTTP(w, r)
	})
}

// wait returns when the handlers have, and lets no more start.
func (f *inFlight) wait() { f.mu.Lock() }
