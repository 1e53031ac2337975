package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

const (
	portsPerNode = 10
	// Below those that kernels give to outgoing connections, one of which could
	// otherwise take a node's port while it is down.
	firstPort, lastPort = 10_000, 32_000
	maxDraws            = 200
)

// A block may look free only because its node has yet to start, or is down on
// purpose. So whoever draws it listens on its last port, which no node uses yet,
// and claims keeps those listeners for the life of the process.
var claims sync.Map

// FreeAddresses returns loopback addresses for so many nodes, each with a block
// of ten ports that are free, and that no other caller on this machine will get.
func FreeAddresses(nodes int) ([]string, error) {
	var addresses []string
	for range maxDraws {
		if len(addresses) == nodes {
			return addresses, nil
		}
		port := firstPort + portsPerNode*rand.IntN((lastPort-firstPort)/portsPerNode)
		if claim(port) && blockIsFree(port) {
			addresses = append(addresses, loopback(port))
		}
	}
	return nil, errors.New("found no free ports on 127.0.0.1")
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func claim(first int) bool {
	listener, err := net.Listen("tcp", loopback(first+portsPerNode-1))
	if err == nil {
		claims.Store(first, listener)
	}
	return err == nil
}

func blockIsFree(first int) bool {
	for i := range portsPerNode - 1 {
		listener, err := net.Listen("tcp", loopback(first+i))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
