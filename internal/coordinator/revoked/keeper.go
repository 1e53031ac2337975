package revoked

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/shelf"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/offdisk"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	retryGap = time.Second
	// A start with --lost goes on without a bucket that takes longer.
	bucketPatience = 20 * time.Second
)

// A Ledger is the node's own copy.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	History() string
	ProposeNow(context.Context, ...*ledgerpb.Command) error
}

// A Keeper keeps one node's list. It is safe for concurrent use.
type Keeper struct {
	cfg    *config.Config
	ledger Ledger
	notes  *offdisk.Notes
	shelf  *shelf.Shelf // a list for each address of each history; nil without a bucket
	log    *slog.Logger

	changes atomic.Uint64 // counts what may have changed the ledger's tokens

	mu    sync.Mutex
	list  List
	text  []byte // the list as it is on the disk
	saved uint64 // the changes that it covers
}

// Open joins the node's lists from all its folders. A damaged one is begun again from the ledger.
func Open(cfg *config.Config, notes *offdisk.Notes, l Ledger, log *slog.Logger) (k *Keeper, err error) {
	k = &Keeper{cfg: cfg, ledger: l, notes: notes, log: log, list: List{}}
	texts, err := notes.ReadFiles(Suffix)
	if err != nil {
		return nil, err
	}
	for _, text := range texts {
		k.addText(k.list, text)
	}
	if len(k.list) > 0 {
		if k.text, err = k.list.Format(cfg.CA.Pin()); err != nil {
			return nil, err
		}
		_ = notes.WriteFile(Suffix, k.text) // a folder may lack some of it, and the list may not change for months
	}
	if cfg.Bucket != nil {
		k.shelf, err = shelf.Open(cfg, "revoked.")
	}
	return k, err
}

func (k *Keeper) addText(to List, text []byte) {
	if pin, tokens, err := Parse(text); err == nil && pin == k.cfg.CA.Pin().String() {
		to.Add(tokens...)
	} else if len(text) > 0 {
		k.log.Error("a list of revoked tokens is damaged, and is left out", "error", err)
	}
}

// Text returns the node's list, for another node's [Keeper.Gather].
func (k *Keeper) Text() []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.text
}

// Changed says that the ledger has been loaded, or that its tokens may have changed.
func (k *Keeper) Changed() { k.changes.Add(1) }

// Concerns reports whether a command may change what a list holds.
func Concerns(c *ledgerpb.Command) bool {
	return c.GetRevokeTokens() != nil || isListed(c.GetAddToken())
}

// isListed takes in invitations, which can be closed, and operators, who may have to replace a revoked one.
func isListed(t *pb.Token) bool {
	return t.GetRevoked() || t.GetRole() == pb.Role_ROLE_OPERATOR || t.GetRole() == pb.Role_ROLE_INVITATION
}

// Save returns once the node's list covers its ledger, which must have caught up.
func (k *Keeper) Save() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	changes := k.changes.Load()
	if changes == k.saved {
		return nil
	}
	// What has ended stays listed. An operator who is valid only in another ledger does not.
	list := maps.Clone(k.list)
	maps.DeleteFunc(list, func(_ string, t *pb.Token) bool { return t.Role == pb.Role_ROLE_OPERATOR && !t.Revoked })
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		for _, t := range ledger.ReadTokens(r, nil) {
			if isListed(t) {
				list.Add(t)
			}
		}
	})
	if list.endsAny() {
		text, err := list.Format(k.cfg.CA.Pin())
		if err == nil && !bytes.Equal(bytes.TrimSpace(text), bytes.TrimSpace(k.text)) {
			err = k.notes.WriteFile(Suffix, text)
		}
		if err != nil {
			return fmt.Errorf("cannot note the revoked tokens: %w", err)
		}
		k.text = text
	}
	k.list, k.saved = list, changes
	return nil
}

func (l List) endsAny() bool {
	for _, t := range l {
		if t.Revoked || t.Role == pb.Role_ROLE_INVITATION && t.ExpiresMs != 0 {
			return true
		}
	}
	return false
}

// Shelve copies the saved list to the bucket, if there is one, and it lacks that.
func (k *Keeper) Shelve(ctx context.Context) error {
	if k.shelf == nil {
		return nil
	}
	return k.shelf.Put(ctx, k.ledger.History()+"."+tag(k.cfg.Nodes[k.cfg.Node-1]), k.Text)
}

func tag(address string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(address))) }

// isOwn tells this cluster's lists in the bucket from those of a rehearsal, which has another history and other addresses.
// The backup's history is origin. If that is unknown, it is taken for one that began with no restore.
func (k *Keeper) isOwn(name, origin string) bool {
	history, writer, _ := strings.Cut(name, ".")
	if history == origin || origin == "" && !replica.WasRestored(history) ||
		slices.ContainsFunc(k.cfg.Nodes, func(address string) bool { return tag(address) == writer }) {
		return true
	}
	k.log.Warn("the bucket lists revoked tokens of another ledger at other addresses, which are left out", "their_history", history)
	return false
}

// Gather joins the nodes' lists and the bucket's. It waits for the bucket, unless the operator has given data up.
func (k *Keeper) Gather(ctx context.Context, origin string, texts [][]byte) (List, error) {
	for warned := false; k.shelf != nil; warned = true {
		shelved, err := k.shelf.All(ctx, func(name string) bool { return k.isOwn(name, origin) })
		if err == nil || len(k.cfg.Lost) > 0 {
			texts = append(texts, shelved...)
			break
		}
		if !warned {
			k.log.Warn("waiting for the bucket, which may list tokens that were revoked after the backup; --lost goes on without it", "error", err)
		}
		if !notify.Sleep(ctx, retryGap) {
			return nil, context.Cause(ctx)
		}
	}
	list := List{}
	for _, text := range texts {
		k.addText(list, text)
	}
	return list, nil
}

// RevokeAgain ends, through the log, the tokens that this node's list, or one of this history in the bucket, shows as ended.
// It is for a ledger that has given up writes.
func (k *Keeper) RevokeAgain(ctx context.Context) error {
	k.mu.Lock()
	list := maps.Clone(k.list)
	k.mu.Unlock()
	if k.shelf != nil {
		reading, cancel := context.WithTimeout(ctx, bucketPatience)
		defer cancel()
		texts, err := k.shelf.All(reading, func(name string) bool { return strings.HasPrefix(name, k.ledger.History()+".") })
		if err != nil {
			k.log.Warn("cannot read the bucket's lists of revoked tokens; revoke again those that only the lost nodes knew of", "error", err)
		}
		for _, text := range texts {
			k.addText(list, text)
		}
	}
	tokens := list.Sorted()
	var commands []*ledgerpb.Command
	k.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { commands = l.ToRevokeAgain(tokens) })
	if commands == nil {
		return nil
	}
	return k.ledger.ProposeNow(ctx, commands...)
}
