package rollback

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Before a node confirms a write, it stores its milestone in the bucket, and then judges every note there. So of two ledgers
// that have parted, the one that stores its note later sees the other's, and stops before it confirms anything. That holds for
// an old image, for a copy that runs beside the cluster, and for a majority that has missed a restore. It needs no
// clock, but the store must list and give an object as soon as it has taken it. See journal/no-timer-says-current.md.

var errGarbled = errors.New("the bucket gives other bytes for the objects note.* than it was given")

// A sighting is what the bucket had when this run first read it.
type sighting struct {
	names []string
	known bool // it had a sound note of this history
	// A start in spite of a claim is how the operator takes a restore back. These are their epochs, by history.
	claims map[string]int64
	// unechoed has those of them that no note of this ledger records yet, by history.
	unechoed map[string]string
}

// Cover returns once the bucket has a note of all that this node has applied.
func (b *Notebook) Cover(ctx context.Context, j *Judge) error {
	if err := b.answers.inTurn(ctx, func() error { return b.cover(ctx, j) }); err != nil {
		return err
	}
	return b.echoClaims(ctx, j)
}

// echoClaims repeats, in notes of this ledger, the claims in spite of which it was started. A later start that cannot read
// the bucket learns from them that it is not from before the restore. Unlike TookBack, an echo stops no ledger that the claim would not.
func (b *Notebook) echoClaims(ctx context.Context, j *Judge) error {
	first := b.first.Load()
	if first == nil || b.echoed.Load() {
		return nil
	}
	for history, claim := range first.unechoed {
		text, _ := json.Marshal(bucketNote{History: j.ledger.History(), Claim: claim}) // it has only plain fields
		aside := &shelf{prefix: b.answers.prefix, bucket: b.answers.bucket, key: b.answers.key, first: b.answers.first}
		if err := aside.store(ctx, ownPrefix(j)+history+"."+rand.Text(), text); err != nil {
			return err
		}
	}
	b.echoed.Store(true)
	return nil
}

func (b *Notebook) cover(ctx context.Context, j *Judge) error {
	n, s := bucketNote{History: j.ledger.History()}, b.answers
	switch signed, wrote := j.sign(); {
	case signed == "":
		return nil
	case wrote:
		if err := b.watchIfClaimed(ctx, j); err != nil {
			return err
		}
		n.Proofs.Latest = signed
	default:
		n.Claim = signed
		b.claimed.Store(true)
	}
	if b.wrote {
		n.TookBack = b.first.Load().claims
	}
	text, _ := json.Marshal(n) // it has only plain fields
	// A key has one writer, and is given up at its first failure: that put may arrive late, or the store may replace nothing.
	if s.name != "" && !s.failed && s.store(ctx, s.name, text) == nil {
		return nil
	}
	return s.store(ctx, ownPrefix(j)+rand.Text(), text)
}

func ownPrefix(j *Judge) string { return fmt.Sprintf("%s.%d.", j.ledger.History(), j.cfg.Node) }

// Fence returns nil if the node may confirm the writes that it had applied before the call.
func (b *Notebook) Fence(ctx context.Context, j *Judge) error {
	before := b.fencesBegun.Load()
	return b.answers.inTurn(ctx, func() error {
		if b.fencePassed > before { // so callers share a round
			return nil
		}
		round := b.fencesBegun.Add(1)
		if b.fencePassed == 0 { // the first write's note may stop another ledger, so a node that has already lost must store none
			if err := b.Watch(ctx, j); err != nil {
				return err
			}
		}
		b.wrote = true
		err := b.coverAndWatch(ctx, j)
		if err == nil {
			b.fencePassed = round
			b.tidying.Do(func() { b.tidy(ctx, j) })
		} else if b.fencePassed == 0 && len(b.first.Load().claims) > 0 {
			b.wrote = false // it has confirmed nothing, so it has taken no restore back
			_ = b.cover(ctx, j)
		}
		return err
	})
}

func (b *Notebook) coverAndWatch(ctx context.Context, j *Judge) error {
	if err := b.cover(ctx, j); err != nil {
		return err
	}
	texts, err := b.watch(ctx, j)
	if s := b.answers; err == nil && !bytes.Equal(texts[s.name], s.stored) {
		s.stored, err = nil, errGarbled
	}
	return err
}

// watchIfClaimed comes before a milestone is stored. A restored ledger's first would stop the one that has taken the restore back.
func (b *Notebook) watchIfClaimed(ctx context.Context, j *Judge) error {
	if !b.claimed.Load() || j.Milestone() == "" {
		return nil
	}
	err := b.Watch(ctx, j)
	if err == nil {
		b.claimed.Store(false)
	}
	return err
}

// tidy deletes the notes of this node's earlier runs, which its new one covers.
func (b *Notebook) tidy(ctx context.Context, j *Judge) {
	for _, name := range b.first.Load().names {
		if s := b.answers; s.name != "" && name != s.name && strings.HasPrefix(name, ownPrefix(j)) && s.bucket.Delete(ctx, s.prefix+name) != nil {
			return // they only take room
		}
	}
}

// Watch judges every note in the bucket.
func (b *Notebook) Watch(ctx context.Context, j *Judge) error {
	_, err := b.watch(ctx, j)
	return err
}

func (b *Notebook) watchOnce(ctx context.Context, j *Judge) error {
	if b.first.Load() != nil {
		return nil
	}
	return b.Watch(ctx, j)
}

func (b *Notebook) watch(ctx context.Context, j *Judge) (map[string][]byte, error) {
	texts, err := b.shelf.all(ctx)
	notes := parseBucketNotes(signedOnes(texts))
	if err == nil && len(texts) > 0 && len(notes) == 0 {
		// They may all be rotten, and then they are left out. They are read again, since a garbling may just have ended.
		if err = b.shelf.probe(ctx); err == nil {
			texts, err = b.shelf.all(ctx)
			notes = parseBucketNotes(signedOnes(texts))
		}
	}
	if err != nil {
		return texts, err
	}
	now := &sighting{names: slices.Collect(maps.Keys(texts)), claims: map[string]int64{}, unechoed: map[string]string{}}
	now.known = slices.ContainsFunc(now.names, func(name string) bool { return texts[name] != nil && historyOf(name) == j.ledger.History() })
	for _, n := range notes {
		if epoch, named := n.TookBack[j.ledger.History()]; named && j.readChoices().epoch <= epoch {
			j.stop(fmt.Errorf("%w: this restore was taken back, and the cluster has confirmed writes in another ledger since", ErrBehind))
		}
		if claim, ok := j.open(n.Claim); ok && claim.History != j.ledger.History() && !j.hasGivenUp(claim) {
			now.claims[claim.History] = max(now.claims[claim.History], claim.Epoch)
			switch echoed := wasEchoed(j, claim, notes); {
			case wasTakenBack(claim, notes), echoed && !b.shelvedAll:
			case claim.History == j.overtakenBy.History, b.shelvedAll && !b.startedInSpiteOf(j, claim):
				j.giveWayTo(claim)
			case !b.startedInSpiteOf(j, claim):
				j.meet(claim, ErrRival)
			case !echoed && claim.Epoch == now.claims[claim.History]:
				now.unechoed[claim.History] = n.Claim
			}
		}
		if err := j.Check(ctx, n.Proofs.Latest); err != nil {
			return texts, err
		}
	}
	b.first.CompareAndSwap(nil, now)
	return texts, nil
}

// startedInSpiteOf reports whether the start saw a claim. One that could not read the bucket may be from before the restore.
func (b *Notebook) startedInSpiteOf(j *Judge, claim milestone) bool {
	return slices.ContainsFunc(parseBucketNotes(b.shelved), func(n bucketNote) bool { return n.has(j, claim) })
}

func wasEchoed(j *Judge, claim milestone, notes []bucketNote) bool {
	return slices.ContainsFunc(notes, func(n bucketNote) bool { return n.History == j.ledger.History() && n.has(j, claim) })
}

func (n bucketNote) has(j *Judge, claim milestone) bool {
	seen, ok := j.open(n.Claim)
	return ok && seen.History == claim.History && seen.Epoch >= claim.Epoch
}

func wasTakenBack(claim milestone, notes []bucketNote) bool {
	return slices.ContainsFunc(notes, func(n bucketNote) bool {
		epoch, named := n.TookBack[claim.History]
		return named && claim.Epoch <= epoch
	})
}

// Greet is for a node that has just become ready. It judges the bucket's notes, and stakes the claim of a restored ledger.
// It reports whether the bucket knew this history, and so has shown that the ledger is current.
func (b *Notebook) Greet(ctx context.Context, j *Judge) (known bool, _ error) {
	if err := b.watchOnce(ctx, j); err != nil {
		return false, err
	}
	known = b.first.Load().known
	if j.Milestone() == "" {
		return known, b.Cover(ctx, j)
	}
	return known, nil
}
