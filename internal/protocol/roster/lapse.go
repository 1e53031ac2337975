package roster

import (
	"bytes"
	"maps"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// EndTokens leaves one token valid. Those of owners only lapse, since new ones would have to be taken to every machine.
func (e Editor) EndTokens(c *ledgerpb.EndTokens) {
	for _, id := range slices.Sorted(maps.Keys(e.tokens)) {
		switch token := e.tokens[id]; {
		case token.Revoked, token.Lapsed, bytes.Equal(token.SecretDigest, c.KeptDigest):
		case token.Role == pb.Role_ROLE_JOIN, token.Role == pb.Role_ROLE_INVITATION:
			token.Lapsed = true
			e.Changed(token)
		default:
			token.Revoked = true
			e.Changed(token)
		}
	}
}

// Readmit ends a lapse, and never a revocation.
func (e Editor) Readmit(c *ledgerpb.Readmit) {
	for _, id := range slices.Sorted(maps.Keys(e.tokens)) {
		token := e.tokens[id]
		named := func(name string) bool { return e.IsTokenOf(token, name) }
		if token.Lapsed && (len(c.Names) == 0 || slices.ContainsFunc(c.Names, named)) {
			token.Lapsed = false
			e.Changed(token)
		}
	}
}

// IsTokenOf reports whether a token enrols the workers of an owner or of a party.
func (r *Roster) IsTokenOf(token *pb.Token, name string) bool {
	switch token.Role {
	case pb.Role_ROLE_INVITATION:
		return token.Holder == name
	case pb.Role_ROLE_JOIN:
		return token.Holder == name || name != "" && r.owners[token.Holder].GetParty() == name
	}
	return false
}

// Lapsed reports whether a worker must wait until its owner is readmitted.
func (m *Member) Lapsed() bool { return m.roster.tokens[m.Token].GetLapsed() }
