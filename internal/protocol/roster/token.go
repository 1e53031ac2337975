package roster

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Token returns the record of the token with this secret, or nil. The token may
// have expired or been revoked.
func (r *Roster) Token(secretDigest []byte) *pb.Token {
	if token := r.tokens[tokenID(secretDigest)]; bytes.Equal(token.GetSecretDigest(), secretDigest) {
		return token
	}
	return nil
}

// TokenByID returns a token's record, or nil.
func (r *Roster) TokenByID(id string) *pb.Token { return r.tokens[id] }

// ClosedMs is the expiry of an invitation that has been closed. It has passed on any clock.
const ClosedMs = 1

// Expired reports whether a token has outlived its lifetime. The workers that enrolled with it go on working, but
// no new one can enrol.
func Expired(token *pb.Token, nowMs int64) bool {
	return token.ExpiresMs != 0 && nowMs >= token.ExpiresMs
}

// TokenRevoked reports whether a token, or the invitation that it was exchanged for, is revoked.
func (r *Roster) TokenRevoked(token *pb.Token) bool {
	return token.GetRevoked() || token.GetInvitation() != "" && r.tokens[token.Invitation].GetRevoked()
}

func tokenID(secretDigest []byte) string {
	return hex.EncodeToString(secretDigest[:min(8, len(secretDigest))])
}

// AddToken records a token. A join token registers its owner, or brings back one that was withdrawn.
// A volunteer's revoked token has no owner, and only keeps that secret from joining.
func (e Editor) AddToken(c *pb.Token) {
	token := &pb.Token{
		Id: tokenID(c.SecretDigest), SecretDigest: c.SecretDigest, Role: c.Role, Holder: c.Holder, Lab: c.Lab,
		CreatedMs: e.NowMs, ExpiresMs: c.ExpiresMs, MaxUses: c.MaxUses,
	}
	if e.tokens[token.Id] != nil || token.Role == pb.Role_ROLE_INVITATION && !e.Invited(token.Holder) {
		return
	}
	if c.Revoked && c.Invitation != "" {
		token.Revoked, token.Invitation = true, c.Invitation
	}
	e.tokens[token.Id] = token
	e.Changed(token)
	if token.Role == pb.Role_ROLE_JOIN && !token.Revoked {
		e.withdraw(e.register(token.Holder, token.Holder), false)
	}
}

// RevokeTokens bars the workers that enrolled with the tokens. It never revokes the last
// operator token that does not expire.
func (e Editor) RevokeTokens(c *ledgerpb.RevokeTokens) {
	var chosen []*pb.Token
	operable := false
	for _, token := range e.tokens {
		switch {
		case token.Revoked:
		case token.Id == c.Id, token.Role == pb.Role_ROLE_JOIN && token.Holder == c.Owner:
			chosen = append(chosen, token)
		case token.Role == pb.Role_ROLE_OPERATOR && token.ExpiresMs == 0:
			operable = true
		}
	}
	slices.SortFunc(chosen, func(a, b *pb.Token) int { return cmp.Compare(a.Id, b.Id) })
	for _, token := range chosen {
		switch {
		case c.KeepVolunteers && token.Role == pb.Role_ROLE_INVITATION:
			token.ExpiresMs = ClosedMs
			e.Changed(token)
		case !c.KeepVolunteers && (operable || token.Role != pb.Role_ROLE_OPERATOR):
			e.revoke(token)
		}
	}
}

func (e Editor) revoke(token *pb.Token) {
	token.Revoked = true
	e.Changed(token)
	if token.Role == pb.Role_ROLE_JOIN && !e.hasJoinToken(token.Holder) {
		e.withdraw(e.owners[token.Holder], true)
	}
	for _, m := range e.members {
		if m.Token == token.Id || e.tokens[m.Token].GetInvitation() == token.Id {
			e.review(m)
		}
	}
}

// hasJoinToken reports whether an owner has a join token that is not revoked.
func (r *Roster) hasJoinToken(owner string) bool {
	for _, token := range r.tokens {
		if token.Role == pb.Role_ROLE_JOIN && token.Holder == owner && !token.Revoked {
			return true
		}
	}
	return false
}
