package peer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"
)

const (
	maxConns         = 1024
	handshakeTimeout = 5 * time.Second
	acceptPause      = 50 * time.Millisecond
)

// Server answers the other nodes.
type Server[Request, Reply any] struct {
	TLS *tls.Config
	// Handle answers one request. It reads body only if the request has one,
	// and closes it only to hang up.
	Handle func(request *Request, body io.ReadCloser) *Reply
	// HungUp is told the last request on each connection that ends.
	HungUp func(last *Request)
}

// Listen opens the port of address: on all interfaces, so that the address may
// be that of a NAT or a load balancer, unless it is a loopback address.
func Listen(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

// Serve answers calls until ctx ends, and returns once every handler has.
func (s *Server[Request, Reply]) Serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var conns sync.WaitGroup
	defer conns.Wait()
	room := make(chan struct{}, maxConns)
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			select { // out of file descriptors, perhaps
			case <-time.After(acceptPause):
			case <-ctx.Done():
			}
			continue
		}
		select {
		case room <- struct{}{}:
			conns.Go(func() {
				s.serve(ctx, socket)
				<-room
			})
		default:
			socket.Close()
		}
	}
}

func (s *Server[Request, Reply]) serve(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	secure := tls.Server(socket, s.TLS)
	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if secure.Handshake() != nil {
		return
	}
	socket.SetDeadline(time.Time{})
	conn := newConn(socket, secure)
	var last *Request
	for {
		request := new(Request)
		if conn.decoder.Decode(request) != nil {
			break
		}
		last = request
		if conn.encoder.Encode(s.Handle(request, stream{conn})) != nil {
			break
		}
	}
	if last != nil {
		s.HungUp(last)
	}
}
