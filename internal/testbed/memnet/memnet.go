// Package memnet is a network in memory. A goroutine that waits for it lets the fake clock of testing/synctest go on,
// which one that waits for a real socket does not.
package memnet

import (
	"bytes"
	"context"
	"net"
	"sync"
	"syscall"
)

// A Network has its own addresses. The zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	ports     int
}

// backlog is how many connections may wait to be accepted.
const backlog = 1024

// Listen takes an address that the network has never had.
func (n *Network) Listen() net.Listener {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ports++; n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	l := &listener{n, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.ports}, make(chan net.Conn, backlog)}
	n.listeners[l.address.String()] = l
	return l
}

// Dial is like [net.Dialer.DialContext]. It never waits.
func (n *Network) Dial(_ context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "memory", Err: syscall.ECONNREFUSED}
	}
	caller, callersWire := net.Pipe()
	callee, calleesWire := net.Pipe()
	go carry(calleesWire, callersWire)
	go carry(callersWire, calleesWire)
	l.waiting <- callee
	return caller, nil
}

// carry lets a sender run ahead of its receiver by a bounded amount, as TCP does. A bare pipe would not.
func carry(to, from net.Conn) {
	const packets, packetBytes = 64, 16 << 10
	inFlight := make(chan []byte, packets)
	go func() {
		defer close(inFlight)
		for buffer := make([]byte, packetBytes); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			inFlight <- bytes.Clone(buffer[:n])
		}
	}()
	for packet := range inFlight {
		to.Write(packet) // if the receiver has gone, the other direction closes the sender's end
	}
	to.Close()
}

type listener struct {
	network *Network
	address net.Addr
	waiting chan net.Conn
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if conn, open := <-l.waiting; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.address.String()] == nil {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.address.String())
	close(l.waiting)
	for conn := range l.waiting {
		conn.Close()
	}
	return nil
}
