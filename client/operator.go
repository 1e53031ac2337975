package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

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

// Nodes asks every coordinator at once, once, and waits only a moment. If the cluster
// has grown since the token was made, or a silent node has moved, it then asks at the new addresses too.
func (c *Client) Nodes(ctx context.Context) []Node {
	nodes, listed := askNodes(ctx, c.nodes, 1)
	for i, address := range listed[:min(len(nodes), len(listed))] {
		if nodes[i].Err != nil && nodes[i].Address != address {
			if moved, _ := askNodes(ctx, []*node{c.nodeAt(address)}, i+1); moved[0].Err == nil {
				nodes[i] = moved[0]
			}
		}
	}
	var added []*node
	for _, address := range listed[min(len(nodes), len(listed)):] {
		added = append(added, c.nodeAt(address))
	}
	more, _ := askNodes(ctx, added, len(nodes)+1)
	return append(nodes, more...)
}

// askNodes also returns the longest list of addresses that any of them gave.
func askNodes(ctx context.Context, asked []*node, firstNumber int) (nodes []Node, listed []string) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	nodes = make([]Node, len(asked))
	lists := make([][]string, len(asked))
	var asking sync.WaitGroup
	for i, n := range asked {
		asking.Go(func() {
			ctx, info := connect.NewClientContext(ctx)
			status, err := n.GetNode(ctx, &pb.GetNodeRequest{})
			if told := statusIn(err); told != nil {
				status, err = told, nil
			} else if refused := final(err); refused != nil {
				err = refused
			} else if err != nil && ctx.Err() != nil {
				err = errNoAnswer
			}
			nodes[i] = Node{Number: firstNumber + i, Address: n.address, Status: status, Err: cause(err)}
			lists[i] = identity.ParseNodes(info.ResponseHeader().Get(identity.NodesHeader))
		})
	}
	asking.Wait()
	for _, list := range lists {
		if len(list) > len(listed) {
			listed = list
		}
	}
	return nodes, listed
}

const readyPath = "/readyz"

// RefreshToken returns the client's own token, with the addresses that the cluster has now.
func (c *Client) RefreshToken(ctx context.Context) (string, error) {
	return call(ctx, c, shape{}, func(ctx context.Context, n *node) (string, error) {
		// A node that is not ready may be one with an old configuration.
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+readyPath, nil)
		if err != nil {
			return "", err
		}
		response, err := n.web.Do(request)
		if err != nil {
			return "", err
		}
		response.Body.Close()
		token := c.token
		token.Nodes = identity.ParseNodes(response.Header.Get(identity.NodesHeader))
		if response.StatusCode != http.StatusOK || token.Nodes == nil {
			return "", errors.New("it is not ready")
		}
		return token.String(), nil
	})
}

// CreateToken returns a new token for this cluster, which never expires if
// lifetime is zero. For a join token, see [Client.AddOwner].
//
// The secret is drawn here. The cluster learns only its digest. If the call was cut off, the token is
// returned with the error, since the cluster may have it. It then counts as the operator's token that must remain.
func (c *Client) CreateToken(ctx context.Context, role pb.Role, holder string, lifetime time.Duration) (string, error) {
	return c.CreateLabToken(ctx, "", role, holder, lifetime)
}

// CreateLabToken is [Client.CreateToken] for a submitter or a reader that reaches
// only one lab's batches and programs.
func (c *Client) CreateLabToken(ctx context.Context, lab string, role pb.Role, holder string, lifetime time.Duration) (string, error) {
	return c.createToken(ctx, &pb.CreateTokenRequest{Role: role, Holder: holder, Lab: lab}, lifetime)
}

// An Owner is one who has machines.
type Owner struct {
	Name string
	// Party is the one to put it in. If that is "", a new owner is a party by itself, and a known one stays where it is.
	Party string
	// Slots is how many jobs its machines run at once, and so its weight. It may be nil if the owner is known.
	Slots *uint32
	// Lifetime is how long its workers may enrol with this token. Zero is for ever.
	Lifetime time.Duration
	// Interchangeable lets any of its machines take over a run that another has lost. One honest worker then no longer
	// ensures a right result, unless the whole owner is honest. If it is nil, a known owner stays as it is.
	Interchangeable *bool
}

// AddOwner registers an owner if it is new, and returns a join token for its workers.
func (c *Client) AddOwner(ctx context.Context, o Owner) (string, error) {
	return c.createToken(ctx, &pb.CreateTokenRequest{Role: pb.Role_ROLE_JOIN, Holder: o.Name, Party: o.Party, Slots: o.Slots, Interchangeable: o.Interchangeable}, o.Lifetime)
}

// An Invitation lets volunteers join a party.
type Invitation struct {
	Party string
	// Slots is the party's weight. It may be nil if the party exists.
	Slots *uint32
	// Uses is how many volunteers may join. Zero is for 50,000.
	Uses uint32
	// Lifetime is how long they may join for. Zero is for ever.
	Lifetime time.Duration
}

// Invite returns one token that many volunteers can give to their workers.
func (c *Client) Invite(ctx context.Context, i Invitation) (string, error) {
	return c.createToken(ctx, &pb.CreateTokenRequest{Role: pb.Role_ROLE_INVITATION, Holder: i.Party, Slots: i.Slots, MaxUses: i.Uses}, i.Lifetime)
}

func (c *Client) createToken(ctx context.Context, request *pb.CreateTokenRequest, lifetime time.Duration) (string, error) {
	token := c.token
	token.Secret = identity.NewSecret()
	digest := token.Secret.Digest()
	request.SecretDigest, request.ExpiresAfterMs = digest[:], lifetime.Milliseconds()
	_, err := write(ctx, c, (*node).CreateToken, request)
	if err != nil && !errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		return "", err
	}
	// The caller's token may be from before a growth or a move. If it shares no address with the cluster, it goes through a tunnel.
	if told := c.Addresses(); slices.ContainsFunc(told, func(address string) bool { return slices.Contains(token.Nodes, address) }) {
		token.Nodes = told
	}
	return token.String(), err
}

// Workers yields every enrolled worker that has not been removed.
func (c *Client) Workers(ctx context.Context) iter.Seq2[*pb.WorkerStatus, error] {
	return c.workers(ctx, false)
}

// AllWorkers yields the removed ones too.
func (c *Client) AllWorkers(ctx context.Context) iter.Seq2[*pb.WorkerStatus, error] {
	return c.workers(ctx, true)
}

func (c *Client) workers(ctx context.Context, includeRemoved bool) iter.Seq2[*pb.WorkerStatus, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.WorkerStatus, []byte, error) {
		r, err := read(ctx, c, (*node).ListWorkers, &pb.ListWorkersRequest{Page: page, IncludeRemoved: includeRemoved})
		return r.GetWorkers(), r.GetNextPage(), err
	}))
}

// statusIn returns what a node that serves nothing yet has said of itself in its refusal, or nil.
func statusIn(err error) *pb.GetNodeResponse {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value()
			if status, ok := value.(*pb.GetNodeResponse); ok {
				return status
			}
		}
	}
	return nil
}
