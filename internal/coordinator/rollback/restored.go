package rollback

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// What a restored directory holds.
const (
	// OriginFile has the history of the backup. Earlier releases wrote only that. The second line has the pin of its CA,
	// and the third says whether that history was a restored one in which nothing had happened yet.
	OriginFile = "restored-from"
	// OperatorFile has the token that becomes an operator's if the first start has to end another operator's. Otherwise it is deleted.
	OperatorFile = "operator.token"
)

// Origin returns the text of an [OriginFile].
func Origin(m backup.Manifest) []byte {
	unused := len(m.RestoredFrom) > 0 && m.RestoredFrom[0].Commands == m.Commands && m.RestoredFrom[0].Statements == m.Statements
	return fmt.Appendf(nil, "%s\n%s\n%t", m.History, m.CA, unused)
}

// Amend is how a restored ledger learns which histories it replaces, and which tokens were revoked after its backup.
//
// A list covers that time only if its machine's notes reach the backup, or it is the bucket's. If there is no such list, any
// token may have been revoked, so all end. They also end under another CA, as in a rehearsal, whose configuration has an operator.
func (k *Revocations) Amend(ctx context.Context, backupIndex uint64, memories []replica.Memory) (a replica.Amendment, _ error) {
	text, err := os.ReadFile(filepath.Join(k.dir, OriginFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return a, err
	}
	origin, rest, _ := strings.Cut(string(text), "\n")
	pin, unused, _ := strings.Cut(rest, "\n")
	if unused == "true" { // the notes name such a history, but have no index of it
		backupIndex = 0
	}
	shelved, err := k.recallBucket(ctx)
	if err != nil {
		return a, err
	}
	list, survives := List{}, false
	for _, m := range append(memories, shelved...) {
		sound := k.addText(list, m.Kept)
		for history, index := range m.Reached {
			survives = survives || sound && index >= backupIndex && (history == origin || origin == "")
			a.Replaces = append(a.Replaces, history)
		}
	}
	if pin != "" && pin != k.cfg.CA.Pin().String() {
		a.Change = func(w replica.Writer) {
			list.Amend(w)
			apply(w, endTokens(k.cfg.Admin().SecretDigest))
		}
		return a, nil
	}
	operator, err := k.newOperator()
	a.Change = func(w replica.Writer) {
		ids := list.Amend(w)
		if ids != nil {
			k.log.Warn("ended again the tokens that were revoked after the backup", "ids", ids)
		}
		l := ledger.Load(w)
		if !survives {
			// The first operator token is valid without a record, so it needs one to be revoked.
			apply(w, addToken(operator), addToken(k.cfg.Admin()), endTokens(operator.SecretDigest))
			k.log.Warn("no list of revoked tokens has survived, so every token has ended; run `twinstep owner readmit` with the new operator's",
				"token_file", filepath.Join(k.dir, OperatorFile))
		} else if slices.ContainsFunc(ids, func(id string) bool { return l.TokenByID(id).Role == pb.Role_ROLE_OPERATOR }) {
			apply(w, addToken(operator))
		}
	}
	return a, err
}

// recallBucket returns a memory for each note and each list there. It waits for the bucket, unless the operator has given data up.
func (k *Revocations) recallBucket(ctx context.Context) (memories []replica.Memory, _ error) {
	for warned := false; k.shelf != nil; warned = true {
		notes, notesErr := k.notes.shelf.all(ctx, everyName)
		lists, err := k.shelf.all(ctx, everyName)
		if err == nil && (notesErr == nil || warned) || len(k.cfg.Lost) > 0 {
			for name, text := range lists {
				notes[name] = nil
				memories = append(memories, replica.Memory{Kept: text})
			}
			if err != nil { // the list that matters may be among those that were not read
				break
			}
			for name := range notes {
				memories = append(memories, replica.Memory{Reached: map[string]uint64{historyOf(name): math.MaxUint64}})
			}
			break
		}
		if !warned {
			k.log.Warn("waiting for the bucket, which may list tokens that were revoked after the backup; --lost goes on without it", "error", errors.Join(err, notesErr))
		}
		if !notify.Sleep(ctx, retryGap) {
			return nil, context.Cause(ctx)
		}
	}
	return memories, nil
}

// newOperator returns the record of the token in the [OperatorFile], and gives that token the addresses that the cluster has now.
func (k *Revocations) newOperator() (*pb.Token, error) {
	token, err := k.readOperator()
	if err != nil {
		token.Secret = identity.NewSecret()
	}
	token.Pin, token.Nodes = k.cfg.CA.Pin(), k.cfg.Nodes
	digest := token.Secret.Digest()
	return &pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_OPERATOR, Holder: "restore"},
		errors.Join(durable.Replace(filepath.Join(k.dir, OperatorFile), []byte(token.String()+"\n"), 0o600), durable.SyncDir(k.dir))
}

func (k *Revocations) readOperator() (identity.Token, error) {
	text, _ := os.ReadFile(filepath.Join(k.dir, OperatorFile)) // no text is no token
	return identity.ParseToken(string(text))
}

// DropUnusedOperator is for a node that has caught up.
func (k *Revocations) DropUnusedOperator() {
	token, err := k.readOperator()
	digest := token.Secret.Digest()
	k.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if err == nil && l.Token(digest[:]) == nil {
			_ = os.Remove(filepath.Join(k.dir, OperatorFile)) // it opens nothing
		}
	})
}

func addToken(t *pb.Token) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_AddToken{AddToken: t}}
}

func endTokens(keptDigest []byte) *ledgerpb.Command {
	return &ledgerpb.Command{
		Asked: &pb.HistoryEntry{Holder: "restore", Action: "end tokens", Subject: "all"},
		Kind:  &ledgerpb.Command_EndTokens{EndTokens: &ledgerpb.EndTokens{KeptDigest: keptDigest}},
	}
}

func apply(w ledger.Writer, commands ...*ledgerpb.Command) {
	var seed [32]byte
	rand.Read(seed[:])
	ledger.Amend(w, commands, time.Now().UnixMilli(), seed)
}
