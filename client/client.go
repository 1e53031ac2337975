// Package client submits batches to a twinstep cluster and reads what became of
// them.
//
// A token is all that it needs: the token names the coordinators, pins the
// cluster's CA and holds the secret. Every call is safe to repeat, so the client
// rides through a failover by itself. It moves on from a node that is down,
// paused, cut off or behind, and stays with the one that answered. Every output is
// checked against its digest before the caller sees it.
//
// The records are the API's own messages, from the proto/twinstep/v1 package.
package client

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// DefaultTimeout outlasts a restart of every coordinator.
const DefaultTimeout = time.Minute

const (
	connectTimeout  = 3 * time.Second
	pingAfter       = time.Second
	pingTimeout     = 4 * time.Second
	lanes           = 64
	maxMessageBytes = 256 << 20
)

// A Client talks to one cluster. It is safe for concurrent use, but its fields
// must not change during a call.
type Client struct {
	// Timeout is how long a call goes on trying while no node can serve it.
	Timeout time.Duration

	// Delayed, if set, is told once by each call that has been trying for a
	// couple of seconds.
	Delayed func(why error)

	// Warned, if set, is told when a call has succeeded but needs attention, such as a revocation that the bucket has not taken.
	Warned func(warning string)

	// Moved, if set, is told very often how far a submission's files, or a download, have come. It must not block.
	Moved func(Transfer)

	// BeforeSaving, if set, is called between each answer that names outputs and the saving of those. Its error ends the download.
	BeforeSaving func(context.Context) error
	// MayShareSeconds spares a download the wait that gives each file of an output a second of its own. That ends 10 s after the submission at the latest.
	MayShareSeconds bool

	token     identity.Token
	transport *transfer.Lanes
	shortcuts *transfer.Shortcuts
	nodes     []*node
	preferred atomic.Int32  // the index of the node that answered last
	turn      atomic.Uint32 // counts the calls that any node may serve
	submitted sync.Map      // the batches that it has made, by name

	// From the nodes that have served its calls.
	mu         sync.Mutex
	commitment string
	addresses  []string
	mark       string
}

// New returns a client for the cluster that issued token. It connects on first use.
func New(token string) (*Client, error) {
	t, err := identity.ParseToken(token)
	if err != nil {
		return nil, &failure{ErrInvalid, err.Error()}
	}
	c := &Client{Timeout: DefaultTimeout, token: t, addresses: t.Nodes, shortcuts: transfer.NewShortcuts("", nil)}
	c.transport = transfer.WithLanes(transfer.Proxied(&http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     identity.ClientTLS(t.Pin, nil),
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		ForceAttemptHTTP2:   true,
		// A write is not sent until a node asks for it.
		ExpectContinueTimeout: math.MaxInt64,
		// A paused node's kernel keeps its connections open. Only pings tell.
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout, WriteByteTimeout: pingTimeout},
	}), lanes)
	for _, address := range t.Nodes {
		c.nodes = append(c.nodes, c.nodeAt(address))
	}
	// Otherwise node 1 would serve everyone, and its silence delay everyone.
	c.preferred.Store(rand.Int32N(int32(len(c.nodes))))
	return c, nil
}

// WithToken returns a client that reaches the same nodes with another token of the same
// cluster. It ignores the addresses in that token, so the token may come from anyone.
func (c *Client) WithToken(token string) (*Client, error) {
	t, err := identity.ParseToken(token)
	if err != nil {
		return nil, &failure{ErrInvalid, err.Error()}
	}
	if t.Pin != c.token.Pin {
		return nil, &failure{ErrDenied, "the token is for another cluster"}
	}
	t.Nodes = c.token.Nodes
	return New(t.String())
}

// Close drops the client's connections.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.shortcuts.Close()
}

// CheckVersion returns an error unless this program computes the same states and roots as the
// node that served the latest call. Otherwise a run here says nothing about the cluster's results.
func (c *Client) CheckVersion() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return format.Rules.Check("the cluster", c.commitment)
}

// HasHeard reports whether any node has answered this client, if only to refuse.
func (c *Client) HasHeard() bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.header.Load() != nil })
}

// Addresses returns the cluster's addresses, as a node last told them or as the token has
// them. A cluster never shrinks, so a shorter list never replaces a longer one.
func (c *Client) Addresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.addresses
}

// Mark returns the cluster's signed word on how far it had come at the latest answer, or "". The client sends
// it with each request. If every disk is older than that, the nodes stop, and confirm nothing more.
func (c *Client) Mark() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mark
}

// KeepMark gives the client a [Client.Mark] that was stored, so that it also covers earlier runs of a program.
func (c *Client) KeepMark(mark string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mark = identity.LaterMark(c.mark, mark)
}

// learn takes in the header of the response that ended a call. There is none if the call sent no request.
func (c *Client) learn(from *node) {
	header := from.header.Load()
	if header == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commitment = header.Get(identity.CommitmentHeader)
	told := identity.ParseNodes(header.Get(identity.NodesHeader))
	if len(told) >= len(c.addresses) {
		c.addresses = told
	}
}

// A node is one coordinator.
type node struct {
	address    string
	url        string
	web        *http.Client
	passedOver atomic.Int64 // the Unix time of the latest call that began here, and that another node served
	*bearer
	twinstepv1connect.LabServiceClient
	twinstepv1connect.OperatorServiceClient
	twinstepv1connect.OverviewServiceClient
}

func (c *Client) nodeAt(address string) *node {
	b := &bearer{client: c, authorization: "Bearer " + c.token.Secret.String()}
	web := &http.Client{Transport: b}
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), // states and digests do not shrink
		connect.WithReadMaxBytes(maxMessageBytes),
	)
	url := "https://" + address
	return &node{
		address: address, url: url, web: web, bearer: b,
		LabServiceClient:      twinstepv1connect.NewLabServiceClient(web, url, options),
		OperatorServiceClient: twinstepv1connect.NewOperatorServiceClient(web, url, options),
		OverviewServiceClient: twinstepv1connect.NewOverviewServiceClient(web, url, options),
	}
}

// bearer sends requests with the token's secret, and keeps what the node says of itself.
type bearer struct {
	client        *Client
	authorization string
	header        atomic.Pointer[http.Header] // of the latest response
}

func (b *bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", b.authorization)
	if mark := b.client.Mark(); mark != "" {
		r.Header.Set(identity.MarkHeader, mark)
	}
	response, err := b.client.transport.RoundTrip(r)
	if err == nil {
		b.client.KeepMark(response.Header.Get(identity.MarkHeader))
		header := response.Header.Clone()
		b.header.Store(&header)
	}
	return response, err
}
