package rollback

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// One rule says which tokens survive a restore, or a start with --lost:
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

// afterLoss is the holder of the operator's token that is made when a start with --lost ends every other. Lists keep operators,
// so that record shows that some revocations from before it are in no list, though the machines' notes may reach further back.
const afterLoss = "after-lost-majority"

// lossesSince returns the records of such tokens that a restored ledger has never had.
func (l List) lossesSince(restored *ledger.Ledger) []*pb.Token {
	return slices.DeleteFunc(l.sorted(), func(t *pb.Token) bool {
		return t.Role != pb.Role_ROLE_OPERATOR || t.Holder != afterLoss || restored.Token(t.SecretDigest) != nil
	})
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

// Recall adds another machine's list to those that [Revocations.RevokeAgain] applies. That node may be slower, or die first.
func (k *Revocations) Recall(list []byte) { k.addText(&k.atStart, list) }

// Forget records that a majority of the machines are gone with their disks and their lists. A later loss has a higher term.
func (k *Revocations) Forget(term uint64) error {
	if term <= k.Forgotten() {
		return nil
	}
	err := errors.Join(durable.Replace(filepath.Join(k.dir, forgotFile), strconv.AppendUint(nil, term, 10), 0o600), durable.SyncDir(k.dir))
	if err == nil {
		k.forgot.Store(term)
	}
	return err
}

func (k *Revocations) readForgotten() error {
	text, err := k.readIfThere(forgotFile)
	if text != nil {
		term, _ := strconv.ParseUint(string(text), 10, 64) // if it is damaged, any ending will do
		k.forgot.Store(max(term, 1))
	}
	return err
}

// Forgotten is the term of [Revocations.Forget], until the bucket's lists have been applied, or every token has ended. That outlasts a restart.
func (k *Revocations) Forgotten() uint64 { return k.forgot.Load() }

// Forgot reports whether there is such a term.
func (k *Revocations) Forgot() bool { return k.Forgotten() != 0 }

// endEveryToken ends them once for each loss, however many nodes call it. Each of those gets the same new operator's token.
func (k *Revocations) endEveryToken(ctx context.Context) error {
	occasion, err := k.agreeOnOccasion(ctx)
	if err != nil {
		return err
	}
	secret, err := k.cfg.CA.OperatorSecret(occasion)
	if err != nil {
		return err
	}
	var logged, revoked bool
	digest := secret.Digest()
	k.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		logged, revoked = l.Token(digest[:]) != nil, l.Token(digest[:]).GetRevoked()
	})
	if revoked { // this node comes late, and the operator has moved on
		return nil
	}
	operator, err := k.writeOperator(secret)
	if err != nil {
		return err
	}
	if operator.Holder = afterLoss; !logged {
		if err := k.ledger.ProposeNow(ctx, k.toEndAllBut(operator)...); err != nil {
			return err
		}
	}
	k.warnOfEndingAll()
	return nil
}

// agreeOnOccasion returns the first name that any node has logged for this loss, or for a later one.
// It is random, since a copy of this disk could come to the same term again.
func (k *Revocations) agreeOnOccasion(ctx context.Context) (first string, _ error) {
	if err := k.ledger.ProposeNow(ctx, lostEntry(k.cfg.Node, forgot, fmt.Sprintf("%d %s", k.Forgotten(), rand.Text()))); err != nil {
		return "", err
	}
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		for _, e := range ledger.ReadHistory(r, nil) {
			number, _, _ := strings.Cut(e.Subject, " ")
			if term, _ := strconv.ParseUint(number, 10, 64); e.Action == forgot && term >= k.Forgotten() {
				first = e.Subject
				break
			}
		}
	})
	if first == "" {
		return "", errors.New("the history lacks what this node has just logged")
	}
	return first, nil
}

// toEndAllBut adds the first operator token too. That is valid without a record, so it needs one to be revoked.
func (k *Revocations) toEndAllBut(operator *pb.Token) []*ledgerpb.Command {
	return []*ledgerpb.Command{addToken(operator), addToken(k.cfg.Admin()), endTokens(operator.SecretDigest)}
}

func (k *Revocations) warnOfEndingAll() {
	k.log.Warn("too few lists of revoked tokens have survived, so every token has ended; run `twinstep owner readmit` with the new operator's",
		"token_file", k.operatorPath())
}
