package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/duplex"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	blobpiece "github.com/twinstep/twinstep/internal/storage/piece"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

const (
	// A paused node accepts connections and says nothing, so the first wait is
	// short. It doubles once every node has run it out: then they are just busy.
	firstDialTimeout = time.Second
	maxDialTimeout   = 16 * time.Second
	// An enrolment also waits for the log.
	enrolTimeoutFactor = 4

	maxOrdersBytes  = 64 << 20
	blobIdleTimeout = 30 * time.Second
)

var (
	errTurnedAway = errors.New("the node broke off the handshake, as it does when too many are connecting")
	errInTheWay   = errors.New("if that goes on, a proxy or firewall may be in the way: have it pass this address through")
)

// A dialer is the [Uplink] of a worker with a token. One goroutine dials and
// receives, and it alone touches the fields that are not atomic.
type dialer struct {
	cfg         Config
	credentials *credentials

	mark *keptMark
	tls  *tls.Config   // with the certificate, and its latest session; nil until it is needed
	pace time.Duration // as a node last gave it

	*addressBook
	dials     int
	timeouts  int // dials that ran out of time since one succeeded
	strangers int // nodes in a row that were of another cluster
	// It has had a certificate of this cluster, so its token is right, and a stranger is only an outage.
	enrolled bool
	// The nodes that had another version when they last answered.
	otherVersion map[string]bool

	blobs     atomic.Pointer[blobRoute]
	shortcuts *transfer.Shortcuts
}

// A blobRoute leads to the current node on connections of its own, so that
// reports never queue behind a large state.
type blobRoute struct {
	url    string
	client *http.Client
}

func newDialer(cfg Config, credentials *credentials) *dialer {
	shortcuts := transfer.NewShortcuts(cfg.Cache, func(way string, why error) { cfg.Log.Warn("doing without "+way+" for a while", "error", why) })
	return &dialer{cfg: cfg, shortcuts: shortcuts, credentials: credentials, mark: loadMark(cfg.Dir), addressBook: loadAddressBook(cfg), otherVersion: map[string]bool{}}
}

func (d *dialer) Dial(ctx context.Context, urgent bool) (Link, error) {
	node := d.nodes[d.dials%len(d.nodes)]
	d.dials++
	d.enrolled = d.enrolled || d.credentials.certificate != nil
	link, err := d.dial(ctx, node, urgent)

	if d.strangers++; !errors.Is(err, identity.ErrWrongCluster) || errors.Is(err, identity.ErrIntercepted) {
		d.strangers = 0
	}
	switch {
	case err == nil:
		d.timeouts = 0
		return link, nil
	case d.strangers >= len(d.nodes) && !d.enrolled:
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, errTurnedAway):
		d.timeouts++
	}
	return nil, fmt.Errorf("%s: %w", node, err)
}

func (d *dialer) dial(ctx context.Context, node string, urgent bool) (Link, error) {
	if d.credentials.certificate == nil {
		if err := d.enrol(ctx, node, urgent); err != nil {
			return nil, err
		}
	}
	if d.tls == nil {
		d.tls = identity.WorkerTLS(d.cfg.Token.Pin, d.credentials.forTLS())
	}
	conn, err := d.connect(ctx, d.tls, node, urgent)
	if err != nil {
		if errors.Is(err, errInTheWay) {
			d.tls = nil // or else a flipped bit has spoilt the session
		}
		return nil, err
	}
	if err := d.checkNode(ctx, conn, node); err != nil {
		conn.Close()
		return nil, err
	}
	d.close()
	const lanes = 4 // a node allows a worker 16 connections
	d.blobs.Store(&blobRoute{"https://" + node, &http.Client{Transport: transfer.WithLanes(newTransport(d.tls), lanes)}})

	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(identity.VersionHeader, identity.Version())
	call.RequestHeader().Set(identity.CommitmentHeader, format.Rules.Version)
	call.RequestHeader().Set(identity.KnownNodesHeader, d.told)
	call.RequestHeader().Set(identity.MarkHeader, d.mark.latest)
	stream, err := fleetAt(node, duplex.Client{RoundTripper: conn}).Attend(ctx)
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &nodeLink{d, node, conn, stream}, nil
}

// checkNode asks a node for its format before the worker offers it any slots. An
// early build would not refuse the worker, but grant it work and then time it out.
//
// One machine may have come back on an old image. So another version is the cluster's only if its node
// serves, or if most nodes have one: those may be waiting for a worker that follows them.
func (d *dialer) checkNode(ctx context.Context, conn http.RoundTripper, node string) error {
	ctx, cancel := context.WithTimeout(ctx, d.timeout())
	defer cancel()
	head := func(path string) (*http.Response, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+node+path, nil)
		if err != nil {
			return nil, err
		}
		response, err := conn.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		return response, response.Body.Close()
	}
	response, err := head("/livez")
	if err != nil {
		return err
	}
	mismatch := format.Rules.Check("the coordinator", response.Header.Get(identity.CommitmentHeader))
	if mismatch == nil {
		delete(d.otherVersion, node)
		return nil
	}
	if d.otherVersion[node] = true; 2*len(d.otherVersion) <= len(d.nodes) {
		if response, err = head("/readyz"); err != nil || response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("this node serves nothing: %v", mismatch)
		}
	}
	return fmt.Errorf("%w: %w", ErrRefused, mismatch)
}

func (d *dialer) enrol(ctx context.Context, node string, urgent bool) error {
	conn, err := d.connect(ctx, identity.ClientTLS(d.cfg.Token.Pin, nil), node, urgent)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, enrolTimeoutFactor*d.timeout())
	defer cancel()
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+d.cfg.Token.Secret.String())
	call.RequestHeader().Set(identity.MarkHeader, d.mark.latest)
	key, signature := identity.SignEnrolment(d.credentials.key, d.cfg.Token.Secret, d.credentials.name)
	request := &pb.EnrolRequest{Name: d.credentials.name, Key: key, Signature: signature, OwnSecret: d.credentials.own.Secret[:]}
	response, err := fleetAt(node, conn).Enrol(ctx, request)
	if err != nil {
		switch connect.CodeOf(err) {
		case connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeAlreadyExists:
			return fmt.Errorf("%w: %w", ErrRefused, err)
		}
		return err
	}
	d.credentials.certificate, d.tls = response.Certificate, nil
	d.cfg.Log.Info("enrolled", "name", d.credentials.name, "owner", response.Owner)
	if response.Invited {
		d.keepOwnToken()
	}
	if err := d.credentials.save(); err != nil {
		d.cfg.Log.Warn("cannot save the worker's key, so it will enrol again at its next start", "error", err)
	}
	return nil
}

func (d *dialer) keepOwnToken() {
	path := filepath.Join(d.cfg.Dir, OwnTokenFile)
	if err := keepSecret(path, []byte(d.credentials.own.String()+"\n")); err != nil {
		d.cfg.Log.Warn("cannot save your own token, so your account will be lost with this directory", "error", err)
		return
	}
	d.cfg.Log.Info("you have joined as a volunteer; keep a copy of your own token, which reads your account and adds machines to it", "file", path)
}

func newTransport(config *tls.Config) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return transfer.Proxied(&http.Transport{
		TLSClientConfig:     config.Clone(),
		TLSHandshakeTimeout: maxDialTimeout,
		Protocols:           protocols,
		DisableCompression:  true,
		IdleConnTimeout:     blobIdleTimeout,
		// A transfer that stalls on a dead connection must not be retried on it.
		HTTP2: &http.HTTP2Config{SendPingTimeout: blobIdleTimeout},
	})
}

// connect waits for the worker's turn at a node.
func (d *dialer) connect(ctx context.Context, config *tls.Config, node string, urgent bool) (*http.ClientConn, error) {
	transport := newTransport(config)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.TLSClientConfig.NextProtos = []string{identity.ProtoIdleWorker, "http/1.1"}
	if urgent {
		transport.TLSClientConfig.NextProtos[0] = identity.ProtoBusyWorker
	}
	ctx, cancel := context.WithTimeout(ctx, d.timeout())
	defer cancel()
	conn, err := transport.NewClientConn(ctx, "https", node)
	return conn, explainHandshake(err)
}

// explainHandshake says who is likely to have broken a handshake off.
func explainHandshake(err error) error {
	const internalError = tls.AlertError(80) // crypto/tls has no exported type for an alert that it has received
	op, _ := errors.AsType[*net.OpError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err)
	switch alert := op != nil && op.Op == "remote error"; {
	case alert && op.Err.Error() == internalError.Error():
		return fmt.Errorf("%w (%w)", errTurnedAway, err)
	case alert || notTLS || errors.Is(err, io.EOF) || op != nil && op.Op == "read":
		return fmt.Errorf("%w; %w", err, errInTheWay)
	}
	return err
}

func fleetAt(node string, conn http.RoundTripper) twinstepv1connect.FleetServiceClient {
	return twinstepv1connect.NewFleetServiceClient(&http.Client{Transport: conn}, "https://"+node,
		connect.WithReadMaxBytes(maxOrdersBytes),
		connect.WithAcceptCompression("gzip", nil, nil), // orders are small, and mostly hashes
	)
}

func (d *dialer) timeout() time.Duration {
	return min(firstDialTimeout<<min(d.timeouts/len(d.nodes), 8)+d.pace, maxDialTimeout)
}

func (d *dialer) close() {
	d.shortcuts.Close()
	if route := d.blobs.Load(); route != nil {
		route.client.CloseIdleConnections()
	}
}

// Upload and Find follow orders, so there has been a dial before them.

func (d *dialer) remote(c *pb.Content) transfer.Remote {
	route := d.blobs.Load()
	return d.shortcuts.Remote(route.client, route.url, content.Digest(c))
}

func (d *dialer) Upload(ctx context.Context, c *pb.Content, data io.ReaderAt) error {
	return d.remote(c).Upload(ctx, int64(c.Size), nil, data)
}

func (d *dialer) Deliver(ctx context.Context, c *pb.Content, list blobpiece.List, data io.ReaderAt) error {
	return d.remote(c).Deposit(ctx, int64(c.Size), list, data)
}

func (d *dialer) Find(ctx context.Context, c *pb.Content) (transfer.Fetch, error) {
	return d.remote(c).Fetch(ctx, int64(c.Size))
}

type nodeLink struct {
	dialer *dialer
	node   string
	conn   io.Closer
	stream *connect.BidiStreamForClientSimple[pb.Report, pb.Orders]
}

func (l *nodeLink) Send(r *pb.Report) error { return l.stream.Send(r) }

func (l *nodeLink) Receive() (*pb.Orders, error) {
	orders, err := l.stream.Receive()
	if err == nil {
		l.dialer.learn(l.stream.ResponseHeader().Get(identity.NodesHeader))
		l.dialer.mark.learn(orders.Mark)
		if orders.Seq > 0 {
			l.dialer.pace = time.Duration(orders.PaceMs) * time.Millisecond
		}
		return orders, nil
	}
	l.dialer.mark.save()
	switch connect.CodeOf(err) {
	case connect.CodeUnauthenticated:
		l.dialer.credentials.certificate = nil // the log has another key, or none
	case connect.CodeAlreadyExists:
		return nil, ErrReplaced
	case connect.CodePermissionDenied:
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return nil, fmt.Errorf("%s: %w", l.node, err)
}

func (l *nodeLink) Close() error {
	return errors.Join(l.conn.Close(), l.stream.CloseRequest())
}
