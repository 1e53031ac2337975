package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Profile returns one of a node's Go profiles: "profile" (of the processor) or
// "trace" over the given time, or "heap", "goroutine" and the like with a time of
// zero. It needs an operator's token, and no leader. Nodes are counted from 1.
func (c *Client) Profile(ctx context.Context, node int, name string, over time.Duration) ([]byte, error) {
	if node < 1 || node > len(c.nodes) {
		return nil, &failure{ErrInvalid, fmt.Sprintf("there is no node %d in a cluster of %d", node, len(c.nodes))}
	}
	n := c.nodes[node-1]
	address := n.url + "/debug/pprof/" + url.PathEscape(name)
	if over > 0 {
		address += fmt.Sprint("?seconds=", int(over.Seconds()))
	}
	ctx, cancel := context.WithTimeout(ctx, over+minTryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.web.Do(request)
	if err != nil {
		return nil, &failure{ErrUnavailable, fmt.Sprintf("%s: %v", n.address, cause(err))}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxMessageBytes))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", n.address, err)
	case response.StatusCode == http.StatusUnauthorized:
		return nil, &failure{ErrDenied, "the cluster refused the token: " + strings.TrimSpace(string(data))}
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200s", n.address, strings.TrimSpace(string(data)))
	}
	return data, nil
}
