// Package peer carries calls between the nodes of one cluster over mutual TLS.
//
// A connection carries one call at a time, so a heartbeat never queues behind a
// large append, and giving up on a call is just closing its connection. A call
// is a gob-encoded request, optionally followed by a raw stream, and a reply.
package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	dialTimeout  = 2 * time.Second
	stallTimeout = time.Minute // a stream that makes no progress for this long is dead
	maxIdleConns = 32
)

// ErrNotSent marks a failed call that certainly did not reach the other node.
var ErrNotSent = errors.New("not sent")

type conn struct {
	socket  net.Conn // closing this, and not the TLS layer, never blocks
	secure  net.Conn
	in      *bufio.Reader
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newConn(socket, secure net.Conn) *conn {
	in := bufio.NewReader(secure)
	return &conn{socket, secure, in, gob.NewEncoder(secure), gob.NewDecoder(in)}
}

// stream is the raw bytes after a request. It may take any time while it moves.
type stream struct{ *conn }

func (s stream) Read(p []byte) (int, error) {
	if s.in.Buffered() >= len(p) {
		return s.in.Read(p)
	}
	s.socket.SetReadDeadline(time.Now().Add(stallTimeout))
	defer s.socket.SetReadDeadline(time.Time{})
	return s.in.Read(p)
}

func (s stream) Close() error { return s.socket.Close() }

func (s stream) Write(p []byte) (int, error) {
	s.socket.SetWriteDeadline(time.Now().Add(stallTimeout))
	defer s.socket.SetWriteDeadline(time.Time{})
	return s.secure.Write(p)
}

// Client calls one other node.
type Client[Request, Reply any] struct {
	address string
	tls     *tls.Config
	dial    Dial

	mu   sync.Mutex
	idle []*conn
}

// Dial opens a connection, as [net.Dialer.DialContext] does.
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// NewClient returns a client that dials when it needs to.
func NewClient[Request, Reply any](address string, config *tls.Config, dial Dial) *Client[Request, Reply] {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return &Client[Request, Reply]{address: address, tls: config, dial: dial}
}

// Call sends request, then whatever body writes if it is not nil, and waits for
// the reply until ctx ends.
func (c *Client[Request, Reply]) Call(ctx context.Context, request *Request, body func(io.Writer) error) (*Reply, error) {
	conn, err := c.take(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	keep := context.AfterFunc(ctx, func() { conn.socket.Close() })
	reply := new(Reply)
	err = conn.encoder.Encode(request)
	if err == nil && body != nil {
		err = body(stream{conn})
	}
	if err == nil {
		err = conn.decoder.Decode(reply)
	}
	// A stream that was refused may not have been read to its end.
	if keep() && err == nil && body == nil {
		c.put(conn)
		return reply, nil
	}
	conn.socket.Close()
	if err != nil {
		c.CloseIdle() // whatever broke this connection has probably broken them too
		return nil, errors.Join(ctx.Err(), err)
	}
	return reply, nil
}

func (c *Client[Request, Reply]) take(ctx context.Context) (*conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c.mu.Lock()
	if n := len(c.idle); n > 0 {
		conn := c.idle[n-1]
		c.idle = c.idle[:n-1]
		c.mu.Unlock()
		return conn, nil
	}
	c.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return c.connect(ctx)
}

// Greet only makes a handshake.
func (c *Client[Request, Reply]) Greet(ctx context.Context) error {
	conn, err := c.connect(ctx)
	if err == nil {
		conn.secure.Close()
	}
	return err
}

func (c *Client[Request, Reply]) connect(ctx context.Context) (*conn, error) {
	socket, err := c.dial(ctx, "tcp", c.address)
	if err != nil {
		return nil, err
	}
	secure := tls.Client(socket, c.tls)
	if err := secure.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return newConn(socket, secure), nil
}

func (c *Client[Request, Reply]) put(conn *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == maxIdleConns {
		conn.socket.Close()
		return
	}
	c.idle = append(c.idle, conn)
}

// CloseIdle closes the connections that carry no call.
func (c *Client[Request, Reply]) CloseIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.idle {
		conn.socket.Close()
	}
	c.idle = nil
}
