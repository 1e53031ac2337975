package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Amend applies commands to a restored ledger that no node runs on yet.
func Amend(w Writer, commands []*ledgerpb.Command, nowMs int64, seed [32]byte) {
	if commands != nil {
		Load(w).Apply(w, Entry{NowMs: nowMs, Seed: seed, Proposal: &ledgerpb.Proposal{Commands: commands}})
	}
}

// ToRevokeAgain returns the commands that give a ledger the revocations that it has lost. It learns
// them from later records of the tokens, which were kept outside the ledger.
func (l *Ledger) ToRevokeAgain(later []*pb.Token) (commands []*ledgerpb.Command) {
	add := func(t *pb.Token) {
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_AddToken{AddToken: t}})
	}
	revoke := func(action string, c *ledgerpb.RevokeTokens) {
		entry := &pb.HistoryEntry{Holder: "restore", Action: action, Subject: c.Id}
		commands = append(commands, &ledgerpb.Command{Asked: entry, Kind: &ledgerpb.Command_RevokeTokens{RevokeTokens: c}})
	}
	// Only a token's own revocation counts, since another invitation lifts that of its invitation.
	// The first operator token is valid without a record, so it is ended even if the ledger lacks it.
	revived := func(t *pb.Token) bool {
		own := l.TokenByID(t.Id)
		return t.Revoked && !own.GetRevoked() && (own != nil || t.Role == pb.Role_ROLE_OPERATOR && t.Holder == "admin")
	}
	// The tokens that took an operator's place may be newer than the backup, and without them nobody could get in.
	if slices.ContainsFunc(later, func(t *pb.Token) bool { return t.Role == pb.Role_ROLE_OPERATOR && revived(t) }) {
		for _, t := range later {
			if t.Role == pb.Role_ROLE_OPERATOR && (!t.Revoked || revived(t)) {
				add(t)
			}
		}
	}
	for _, t := range later {
		if own := l.TokenByID(t.Id); revived(t) {
			revoke("revoke tokens", &ledgerpb.RevokeTokens{Id: t.Id})
		} else if own == nil && t.Revoked && t.Invitation != "" {
			add(t) // a volunteer draws its own secret, and would bring the same one again
		} else if own.GetRole() == pb.Role_ROLE_INVITATION && !own.Revoked && t.ExpiresMs != own.ExpiresMs && t.ExpiresMs != 0 && own.ExpiresMs != roster.ClosedMs {
			revoke("close invitation", &ledgerpb.RevokeTokens{Id: t.Id, KeepVolunteers: true})
		}
	}
	return commands
}
