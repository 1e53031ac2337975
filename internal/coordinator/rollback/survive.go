package rollback

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// One rule says which tokens survive a restore:
//
//	A token survives only if no list ends it, and the lists that were read must have every revocation.
//
// A revocation is confirmed only once a majority of the machines have listed it, and the bucket too. So either the bucket's
// lists or those of a majority must have it. See journal/tokens-after-a-restore.md.

// areMajority reports whether the lists of some machines must have every revocation since a backup. A machine counts only if its
// notes reach that backup: one that was retired before it, or that came with a later restore, has no such list.
func areMajority(machines []replica.Memory, origin string, backupIndex uint64) bool {
	witnesses, nodes := 0, 0
	for _, m := range machines {
		if index, ran := m.Reached[origin]; ran && index >= backupIndex {
			witnesses++
		}
		nodes = max(nodes, m.Nodes[origin])
	}
	return witnesses > nodes/2
}

// endAgain ends the listed tokens in a ledger that has forgotten some of its past, and returns the ids of those that were valid.
// If an operator is among them, the list's operators take that place. If none of them lasts, spare is asked for one.
func (k *Revocations) endAgain(list List, view func(func(*ledger.Ledger, ledger.Reader)), write func(...*ledgerpb.Command) error, spare func() (*pb.Token, error)) (ids []string, _ error) {
	admin := k.cfg.Admin() // who needs a record to count as an operator
	admin.Id = fmt.Sprintf("%.8x", admin.SecretDigest)
	tokens := list.sorted()
	if list.Token(admin.Id) == nil {
		tokens = append(tokens, admin)
	}
	missing := func() (commands []*ledgerpb.Command) {
		view(func(l *ledger.Ledger, _ ledger.Reader) { commands = l.ToRevokeAgain(tokens) })
		return commands
	}
	commands := missing()
	if commands == nil {
		return nil, nil
	}
	for _, c := range commands {
		if c.GetRevokeTokens() != nil {
			ids = append(ids, c.GetRevokeTokens().Id)
		}
	}
	if err := write(commands...); err != nil {
		return nil, err
	}
	// The ledger refuses only to revoke its last lasting operator.
	if commands = missing(); commands == nil {
		return ids, nil
	}
	operator, err := spare()
	if err != nil {
		return nil, err
	}
	k.log.Warn("every lasting operator's token had been revoked, so there is a new one", "token_file", k.operatorPath())
	return ids, write(slices.Insert(commands, 0, addToken(operator))...)
}
