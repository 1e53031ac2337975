package rollback

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	// OperatorFile has the token that becomes an operator's if the first start has to end every other that lasts. Otherwise it is deleted.
	OperatorFile = "operator.token"
	// UsersListFile has the [List] of the user who made the restore.
	UsersListFile = "user" + ListSuffix
)

// Origin returns the text of an [OriginFile].
func Origin(m backup.Manifest) []byte {
	unused := len(m.RestoredFrom) > 0 && m.RestoredFrom[0].Commands == m.Commands && m.RestoredFrom[0].Statements == m.Statements
	return fmt.Appendf(nil, "%s\n%s\n%t", m.History, m.CA, unused)
}

// Amend is how a restored ledger learns which histories it replaces, and which tokens survive (survive.go).
// All end under another CA, as in a rehearsal, whose configuration has an operator.
func (k *Revocations) Amend(ctx context.Context, backupIndex uint64, memories []replica.Memory) (a replica.Amendment, _ error) {
	text, err := k.readIfThere(OriginFile)
	usersList, listErr := k.readIfThere(UsersListFile)
	if err := errors.Join(err, listErr); err != nil {
		return a, err
	}
	origin, rest, _ := strings.Cut(string(text), "\n")
	pin, unused, _ := strings.Cut(rest, "\n")
	if unused == "true" { // the notes name such a history, but have no index of it
		backupIndex = 0
	}
	bucket, err := k.recallBucket(ctx)
	if err != nil {
		return a, err
	}
	a.Replaces = slices.Clone(bucket.histories)
	list := bucket.list
	k.addText(&list, usersList, bucket.takenBack...)
	var sound []replica.Memory
	for _, m := range memories {
		if k.addText(&list, m.Kept, bucket.takenBack...) {
			sound = append(sound, m)
		}
		a.Replaces = slices.AppendSeq(a.Replaces, maps.Keys(m.Reached))
	}

	operator, rehearsal := k.cfg.Admin(), pin != "" && pin != k.cfg.CA.Pin().String()
	if !rehearsal {
		operator, err = k.newOperator()
	}
	a.Change = func(w replica.Writer) {
		view := func(f func(*ledger.Ledger, ledger.Reader)) { f(ledger.Load(w), w) }
		write := func(commands ...*ledgerpb.Command) error { apply(w, commands...); return nil }
		losses := list.lossesSince(ledger.Load(w))
		complete := len(losses) == 0 && (bucket.hasAllOf(origin) || areMajority(sound, origin, backupIndex))
		if ids, _ := k.endAgain(list, view, write, func() (*pb.Token, error) { return operator, nil }); ids != nil {
			k.log.Warn("ended again the tokens that were revoked after the backup", "ids", ids)
		}
		if rehearsal {
			apply(w, endTokens(operator.SecretDigest))
		} else if !complete {
			for _, t := range losses { // so that they end, and stay listed for the next restore
				apply(w, addToken(t))
			}
			apply(w, k.toEndAllBut(operator)...)
			k.warnOfEndingAll()
		}
	}
	return a, err
}

func (k *Revocations) readIfThere(name string) ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(k.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// A bucketMemory is what a restore finds in the bucket.
type bucketMemory struct {
	list      List
	whole     bool     // every list could be read
	histories []string // that have stored anything
	takenBack []int64  // the epochs of the restores that were taken back
}

// hasAllOf reports whether the lists must have every revocation that a history has confirmed.
func (m bucketMemory) hasAllOf(history string) bool {
	return m.whole && slices.Contains(m.histories, history)
}

// recallBucket waits for the bucket, unless the operator has given data up.
func (k *Revocations) recallBucket(ctx context.Context) (m bucketMemory, _ error) {
	for warned := false; k.shelf != nil; warned = true {
		m, err := k.readBucket(ctx)
		if err == nil || len(k.cfg.Lost) > 0 {
			return m, nil
		}
		if !warned {
			k.log.Warn("waiting for the bucket, which may list tokens that were revoked after the backup; --lost goes on without it", "error", err)
		}
		if !notify.Sleep(ctx, retryGap) {
			return m, context.Cause(ctx)
		}
	}
	return m, nil
}

// readBucket joins the lists of every history. With an error, it returns what it could read.
func (k *Revocations) readBucket(ctx context.Context) (m bucketMemory, _ error) {
	notes, notesErr := k.notes.shelf.all(ctx)
	lists, err := k.shelf.all(ctx)
	err = errors.Join(err, notesErr)
	for _, n := range parseBucketNotes(signedOnes(notes)) {
		m.takenBack = slices.AppendSeq(m.takenBack, maps.Values(n.TookBack))
	}
	m.whole = err == nil
	for name, text := range lists {
		if !isOfUnusedRestore(historyOf(name), text, notes) {
			m.whole = text != nil && k.addText(&m.list, text, m.takenBack...) && m.whole
		}
	}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(notes)), maps.Keys(lists)) {
		m.histories = append(m.histories, historyOf(name))
	}
	return m, err
}

// isOfUnusedRestore reports whether a list is one that [Revocations.SaveUnlessOnTrial] would have held back, as earlier releases did
// not: its restore has ended every token, and has confirmed nothing. Every confirmed revocation has left a milestone among the notes.
func isOfUnusedRestore(history string, text []byte, notes map[string][]byte) bool {
	for name, note := range notes {
		if historyOf(name) == history {
			if n := parseBucketNotes([][]byte{note}); n == nil || n[0].Proofs.Latest != "" {
				return false
			}
		}
	}
	_, list, err := ParseList(text)
	return err == nil && list.rank == 0 && replica.WasRestored(history) && slices.ContainsFunc(list.sorted(), func(t *pb.Token) bool {
		return t.Role == pb.Role_ROLE_OPERATOR && t.Holder == "restore" && !t.Revoked
	})
}

func (k *Revocations) operatorPath() string { return filepath.Join(k.dir, OperatorFile) }

// newOperator returns the record of the token in the [OperatorFile], and gives that token the addresses that the cluster has now.
func (k *Revocations) newOperator() (*pb.Token, error) {
	token, err := k.readOperator()
	if err != nil {
		token.Secret = identity.NewSecret()
	}
	return k.writeOperator(token.Secret)
}

func (k *Revocations) writeOperator(secret identity.Secret) (*pb.Token, error) {
	token, digest := identity.Token{Secret: secret, Pin: k.cfg.CA.Pin(), Nodes: k.cfg.Nodes}, secret.Digest()
	return &pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_OPERATOR, Holder: "restore"},
		errors.Join(durable.Replace(k.operatorPath(), []byte(token.String()+"\n"), 0o600), durable.SyncDir(k.dir))
}

func (k *Revocations) readOperator() (identity.Token, error) {
	text, _ := os.ReadFile(k.operatorPath()) // no text is no token
	return identity.ParseToken(string(text))
}

// DropUnusedOperator is for a node that has caught up.
func (k *Revocations) DropUnusedOperator() {
	token, err := k.readOperator()
	digest := token.Secret.Digest()
	k.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		if err == nil && l.Token(digest[:]) == nil {
			_ = os.Remove(k.operatorPath()) // it opens nothing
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
