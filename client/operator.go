package client

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const nodeTimeout = 1500 * time.Millisecond

// A Node is one coordinator's view of itself.
type Node struct {
	Number  int // counted from 1
	Address string
	Status  *pb.GetNodeResponse // nil if it did not answer
	Err     error               // why not
}

// Nodes asks every coordinator at once, once, and waits only a moment.
func (c *Client) Nodes(ctx context.Context) []Node {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes := make([]Node, len(c.nodes))
	var asking sync.WaitGroup
	for i, n := range c.nodes {
		asking.Go(func() {
			status, err := n.GetNode(ctx, &pb.GetNodeRequest{})
			if refused := final(err); refused != nil {
				err = refused
			} else if err != nil && ctx.Err() != nil {
				err = errNoAnswer
			}
			nodes[i] = Node{Number: i + 1, Address: n.address, Status: status, Err: cause(err)}
		})
	}
	asking.Wait()
	return nodes
}

// CreateToken returns a new token for this cluster, which never expires if
// lifetime is zero. The holder of a join token is the owner that it enrols
// workers for, and is registered if new.
//
// The secret is drawn here. The cluster learns only its digest.
func (c *Client) CreateToken(ctx context.Context, role pb.Role, holder string, lifetime time.Duration) (string, error) {
	token := c.token
	token.Secret = identity.NewSecret()
	digest := token.Secret.Digest()
	request := &pb.CreateTokenRequest{SecretDigest: digest[:], Role: role, Holder: holder, ExpiresAfterMs: lifetime.Milliseconds()}
	if _, err := write(ctx, c, (*node).CreateToken, request); err != nil {
		return "", err
	}
	return token.String(), nil
}

// Workers yields every enrolled worker.
func (c *Client) Workers(ctx context.Context) iter.Seq2[*pb.WorkerStatus, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.WorkerStatus, []byte, error) {
		r, err := read(ctx, c, (*node).ListWorkers, &pb.ListWorkersRequest{Page: page})
		return r.GetWorkers(), r.GetNextPage(), err
	}))
}
