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
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// DefaultTimeout outlasts a restart of every coordinator.
const DefaultTimeout = time.Minute

const (
	connectTimeout  = 3 * time.Second
	pingAfter       = time.Second
	pingTimeout     = 4 * time.Second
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

	token     identity.Token
	transport *http.Transport
	nodes     []*node
	preferred atomic.Int32 // the index of the node that answered last
}

// New returns a client for the cluster that issued token. It connects on first use.
func New(token string) (*Client, error) {
	t, err := identity.ParseToken(token)
	if err != nil {
		return nil, &failure{ErrInvalid, err.Error()}
	}
	c := &Client{Timeout: DefaultTimeout, token: t}
	c.transport = &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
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
	}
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
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// A node is one coordinator.
type node struct {
	address string
	url     string
	web     *http.Client
	twinstepv1connect.LabServiceClient
	twinstepv1connect.OperatorServiceClient
	twinstepv1connect.OverviewServiceClient
}

func (c *Client) nodeAt(address string) *node {
	web := &http.Client{Transport: bearer{c.transport, "Bearer " + c.token.Secret.String()}}
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), // states and digests do not shrink
		connect.WithReadMaxBytes(maxMessageBytes),
	)
	url := "https://" + address
	return &node{
		address: address, url: url, web: web,
		LabServiceClient:      twinstepv1connect.NewLabServiceClient(web, url, options),
		OperatorServiceClient: twinstepv1connect.NewOperatorServiceClient(web, url, options),
		OverviewServiceClient: twinstepv1connect.NewOverviewServiceClient(web, url, options),
	}
}

// bearer sends requests with the token's secret.
type bearer struct {
	transport     *http.Transport
	authorization string
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", b.authorization)
	return b.transport.RoundTrip(r)
}
