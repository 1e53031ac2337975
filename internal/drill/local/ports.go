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

// drawn holds the blocks that this process has drawn. One may look free only
// because its node has yet to start, or is down on purpose.
var drawn sync.Map

// FreeAddresses returns loopback addresses for so many nodes, each with its port
// and the nine after it free just now.
func FreeAddresses(nodes int) ([]string, error) {
	var addresses []string
	for range maxDraws {
		if len(addresses) == nodes {
			return addresses, nil
		}
		port := firstPort + portsPerNode*rand.IntN((lastPort-firstPort)/portsPerNode)
		if _, again := drawn.LoadOrStore(port, true); !again && blockIsFree(port) {
			addresses = append(addresses, loopback(port))
		}
	}
	return nil, errors.New("found no free ports on 127.0.0.1")
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func blockIsFree(first int) bool {
	for i := range portsPerNode {
		listener, err := net.Listen("tcp", loopback(first+i))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
