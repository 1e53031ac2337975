package client

import (
	"context"
	"iter"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// TakeAction drains, quarantines, reinstates, trusts or untrusts a worker,
// given as owner/name or by a name that only one owner has.
func (c *Client) TakeAction(ctx context.Context, worker string, action pb.Action) (*pb.Worker, error) {
	r, err := write(ctx, c, (*node).TakeAction, &pb.TakeActionRequest{Worker: worker, Action: action})
	return r.GetWorker(), err
}

// RemoveWorker frees the place of a worker that is offline. It keeps its record.
func (c *Client) RemoveWorker(ctx context.Context, worker string) error {
	_, err := write(ctx, c, (*node).RemoveWorkers, &pb.RemoveWorkersRequest{Which: &pb.RemoveWorkersRequest_Worker{Worker: worker}})
	return err
}

// RemoveOffline removes the workers of an owner that would expire anyway, and counts them.
func (c *Client) RemoveOffline(ctx context.Context, owner string) (int, error) {
	r, err := write(ctx, c, (*node).RemoveWorkers, &pb.RemoveWorkersRequest{Which: &pb.RemoveWorkersRequest_Owner{Owner: owner}})
	return int(r.GetRemoved()), err
}

// Owners yields the standing of every owner.
func (c *Client) Owners(ctx context.Context) iter.Seq2[*pb.OwnerStatus, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.OwnerStatus, []byte, error) {
		r, err := read(ctx, c, (*node).ListOwners, &pb.ListOwnersRequest{Page: page})
		return r.GetOwners(), r.GetNextPage(), err
	}))
}

// Parties yields every party, with its weight.
func (c *Client) Parties(ctx context.Context) iter.Seq2[*pb.Party, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Party, []byte, error) {
		r, err := read(ctx, c, (*node).ListParties, &pb.ListPartiesRequest{Page: page})
		return r.GetParties(), r.GetNextPage(), err
	}))
}

// SuspendOwner takes all work from an owner's workers, and stops their word
// from counting, or lifts that.
func (c *Client) SuspendOwner(ctx context.Context, owner string, suspended bool) error {
	_, err := write(ctx, c, (*node).SetOwner, &pb.SetOwnerRequest{Name: owner, Suspended: &suspended})
	return err
}

// LimitOwner bounds the workers that an owner may enrol. Zero restores the default.
func (c *Client) LimitOwner(ctx context.Context, owner string, workers uint32) error {
	_, err := write(ctx, c, (*node).SetOwner, &pb.SetOwnerRequest{Name: owner, MaxWorkers: &workers})
	return err
}

// DeclareOwner says how many slots an owner adds to its party's weight. Zero takes it out.
func (c *Client) DeclareOwner(ctx context.Context, owner string, slots uint32) error {
	_, err := write(ctx, c, (*node).SetOwner, &pb.SetOwnerRequest{Name: owner, Slots: &slots})
	return err
}

// Tokens yields the record of every token. None holds a secret.
func (c *Client) Tokens(ctx context.Context) iter.Seq2[*pb.Token, error] {
	return each(pages(ctx, func(ctx context.Context, page []byte) ([]*pb.Token, []byte, error) {
		r, err := read(ctx, c, (*node).ListTokens, &pb.ListTokensRequest{Page: page})
		return r.GetTokens(), r.GetNextPage(), err
	}))
}

// RevokeToken revokes the token with that id, for good. Workers that enrolled
// with it are barred until they enrol with another.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	return c.revoke(ctx, &pb.RevokeTokensRequest{Which: &pb.RevokeTokensRequest_Id{Id: id}})
}

// CloseInvitation has the invitation with that id expire now. Unlike [Client.RevokeToken],
// it leaves the volunteers that have joined at work.
func (c *Client) CloseInvitation(ctx context.Context, id string) error {
	return c.revoke(ctx, &pb.RevokeTokensRequest{Which: &pb.RevokeTokensRequest_Id{Id: id}, KeepVolunteers: true})
}

// RevokeOwnerTokens revokes every join token that an owner has now.
func (c *Client) RevokeOwnerTokens(ctx context.Context, owner string) error {
	return c.revoke(ctx, &pb.RevokeTokensRequest{Which: &pb.RevokeTokensRequest_Owner{Owner: owner}})
}

func (c *Client) revoke(ctx context.Context, request *pb.RevokeTokensRequest) error {
	response, err := write(ctx, c, (*node).RevokeTokens, request)
	if warning := response.GetWarning(); warning != "" && c.Warned != nil {
		c.Warned(warning)
	}
	return err
}

// Readmit makes the tokens of some owners or parties work again, after a restore has let them lapse.
func (c *Client) Readmit(ctx context.Context, names ...string) error {
	_, err := write(ctx, c, (*node).Readmit, &pb.ReadmitRequest{Names: names})
	return err
}

// ReadmitAll is [Client.Readmit] for every owner and invitation.
func (c *Client) ReadmitAll(ctx context.Context) error {
	_, err := write(ctx, c, (*node).Readmit, &pb.ReadmitRequest{All: true})
	return err
}
