package rollback

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	retryGap = time.Second
	// A start with --lost goes on without a bucket that takes longer.
	bucketPatience = 20 * time.Second

	owedFile, awaitedFile, forgotFile = "lists-owed", "lists-awaited", "lists-lost"
)

// Revocations keeps one node's [List]. It is safe for concurrent use.
type Revocations struct {
	cfg    *config.Config
	dir    string
	ledger Ledger
	notes  *Notebook
	shelf  *shelf // nil without a bucket
	log    *slog.Logger

	changes atomic.Uint64 // counts what may have changed the ledger's tokens
	changed notify.Notifier
	atStart List
	owed    flag          // the ledger has given up writes, and has not had the bucket's lists since
	awaited flag          // see [Revocations.SetAwaited]
	forgot  atomic.Uint64 // see [Revocations.Forget]

	mu      sync.Mutex
	lineage lineage
	list    List
	text    []byte // the list as it is on the disk
	saved   uint64 // the changes that it covers
}

// OpenRevocations joins the node's lists from all its folders. A damaged one is begun again from the ledger.
func OpenRevocations(cfg *config.Config, dataDir string, notes *Notebook, l Ledger, log *slog.Logger) (k *Revocations, err error) {
	k = &Revocations{cfg: cfg, dir: dataDir, ledger: l, notes: notes, log: log, changed: notify.New()}
	texts, err := notes.ReadFiles(ListSuffix)
	if err := errors.Join(err, k.owed.open(dataDir, owedFile), k.awaited.open(dataDir, awaitedFile), k.readForgotten()); err != nil {
		return nil, err
	}
	for _, text := range texts {
		if !k.addText(&k.list, text) {
			k.text = text // so that a restore does not take this machine for one that saw no revocation
		}
	}
	if k.atStart = k.list; len(k.list.tokens) > 0 {
		if k.text, err = k.list.Format(cfg.CA.Pin()); err != nil {
			return nil, err
		}
		// A folder may lack some of it, and the list may not change for months.
		if err := notes.WriteFile(ListSuffix, k.text); err != nil {
			log.Error("cannot note the revoked tokens", "error", err)
		}
	}
	if k.shelf, err = openShelf(cfg, "revoked."); k.shelf != nil {
		k.precede(notes)
	}
	return k, err
}

// precede puts the list back before each note, if the bucket has lost it. A restore takes a bucket that has a note for one that has the lists.
func (k *Revocations) precede(notes *Notebook) {
	putBack := func(ctx context.Context) error {
		if err := k.shelf.recheck(ctx); err != nil {
			return err
		}
		return k.Shelve(ctx)
	}
	notes.shelf.first, notes.answers.first = putBack, putBack
}

// addText takes no operators from the list of a restore that was taken back, though its epoch is above the live ledger's.
func (k *Revocations) addText(to *List, text []byte, takenBack ...int64) (sound bool) {
	pin, list, err := ParseList(text)
	if slices.Contains(takenBack, list.rank-1) {
		list.rank = 0
	}
	if sound = len(text) == 0 || err == nil && pin == k.cfg.CA.Pin().String(); sound {
		*to = Join(*to, list)
	} else {
		k.log.Error("a list of revoked tokens is damaged, and is left out", "error", err)
	}
	return sound
}

// Text returns the node's list, for another node's [Revocations.Amend].
func (k *Revocations) Text() []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.text
}

// Changed says that the ledger has been loaded, or that its tokens may have changed.
func (k *Revocations) Changed() {
	k.changes.Add(1)
	k.changed.Notify()
}

// AwaitChange is for the one loop that saves the list. It waits for at most d, and reports whether ctx is still live.
func (k *Revocations) AwaitChange(ctx context.Context, d time.Duration) bool {
	return k.changed.Wait(ctx, d)
}

// ChangesTokens reports whether a command may change what a list holds. A pin may be a new epoch, or a backup that the notes must reach.
func ChangesTokens(c *ledgerpb.Command) bool {
	return c.GetRevokeTokens() != nil || isListed(c.GetAddToken()) || c.GetPin() != nil
}

// isListed takes in invitations, which can be closed, and operators, who may have to replace a revoked one.
func isListed(t *pb.Token) bool {
	return t.GetRevoked() || t.GetRole() == pb.Role_ROLE_OPERATOR || t.GetRole() == pb.Role_ROLE_INVITATION
}

// Save returns once the node's list covers its ledger, which must have caught up.
func (k *Revocations) Save() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if changes := k.changes.Load(); changes != k.saved {
		if err := k.save(); err != nil {
			return fmt.Errorf("cannot note the revoked tokens: %w", err)
		}
		k.saved = changes
	}
	return nil
}

// SaveUnlessOnTrial lists nothing of a restore that can still be taken back, since that may have ended tokens that nobody revoked.
func (k *Revocations) SaveUnlessOnTrial(j *Judge) error {
	if j.OnTrial() {
		return nil
	}
	return k.Save()
}

func (k *Revocations) save() error {
	if err := k.lineage.readRestores(k.ledger); err != nil {
		return err
	}
	var tokens []*pb.Token
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		k.lineage.readChoices(r)
		for _, t := range ledger.ReadTokens(r, nil) {
			if isListed(t) {
				tokens = append(tokens, t)
			}
		}
	})
	list := k.list.Then(NewList(k.lineage.epoch, tokens...))
	if list.endsAny() {
		text, err := list.Format(k.cfg.CA.Pin())
		if err == nil && !bytes.Equal(bytes.TrimSpace(text), bytes.TrimSpace(k.text)) {
			err = k.notes.WriteFile(ListSuffix, text)
		}
		if err != nil {
			return err
		}
		k.text = text
	}
	k.list = list
	return nil
}

// Shelve copies the saved list to the bucket, if there is one, and it lacks that. Each version has
// a key of its own, since a bucket may refuse to replace an object.
func (k *Revocations) Shelve(ctx context.Context) error {
	if k.shelf == nil {
		return nil
	}
	return k.shelf.put(ctx, func() (string, []byte) {
		text := k.Text()
		return fmt.Sprintf("%s.%d.%s", k.ledger.History(), k.cfg.Node, rand.Text()), text
	})
}

// RevokeAgain ends, through the log, the tokens that a machine's list, or one in the bucket, shows as ended.
// It is for a ledger that has given up writes. Lists that it cannot read are left to [Revocations.Settle].
func (k *Revocations) RevokeAgain(ctx context.Context) error {
	if err := k.owed.set(k.shelf != nil); err != nil {
		return err
	}
	endsAll := k.Forgot()
	unread, err := k.revokeListed(ctx)
	if unread != nil && !k.Awaited() && !endsAll {
		k.log.Warn("cannot read the bucket's lists of revoked tokens; until it is back, those that only the lost nodes knew of work, so revoke them again", "error", unread)
	}
	return err
}

// Owed reports whether the bucket may list revocations that the ledger has forgotten. That outlasts a restart.
func (k *Revocations) Owed() bool { return k.owed.isSet() }

// SetAwaited records whether users wait while lists are owed. It comes before [Revocations.RevokeAgain].
func (k *Revocations) SetAwaited(is bool) error { return k.awaited.set(is && k.shelf != nil) }

// Awaited reports whether users must wait for the bucket's lists. That outlasts a restart.
func (k *Revocations) Awaited() bool { return k.shelf != nil && k.awaited.isSet() && k.Owed() }

// Settle returns nil once nothing is [Revocations.Owed].
func (k *Revocations) Settle(ctx context.Context) error {
	if !k.Owed() {
		return nil
	}
	return errors.Join(k.revokeListed(ctx))
}

func (k *Revocations) revokeListed(ctx context.Context) (unread, _ error) {
	list, complete := k.atStart, false
	if k.shelf != nil {
		reading, cancel := context.WithTimeout(ctx, bucketPatience)
		defer cancel()
		bucket, err := k.readBucket(reading)
		list, unread = Join(list, bucket.list), err
		complete = bucket.hasAllOf(k.ledger.History())
	}
	awaited := unread != nil && k.Awaited()
	if k.Forgot() && !complete && !awaited {
		if err := k.endEveryToken(ctx); err != nil {
			return unread, err
		}
	}
	write := func(commands ...*ledgerpb.Command) error { return k.ledger.ProposeNow(ctx, commands...) }
	_, err := k.endAgain(list, k.ledger.View, write, func() (*pb.Token, error) {
		_ = os.Remove(k.operatorPath()) // if it is there, its token is among the revoked
		return k.newOperator()
	})
	if err == nil && !awaited && k.Forgot() {
		if err = errors.Join(os.RemoveAll(filepath.Join(k.dir, forgotFile)), durable.SyncDir(k.dir)); err == nil {
			k.forgot.Store(0)
		}
	}
	if unread != nil || err != nil {
		return unread, err
	}
	return nil, errors.Join(k.awaited.set(false), k.owed.set(false))
}
