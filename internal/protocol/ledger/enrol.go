package ledger

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
)

// DefaultMaxWorkers is how many workers an owner may enrol, unless the
// operator says otherwise.
const DefaultMaxWorkers = 50_000

// Why a worker may not enrol.
var (
	ErrRevoked   = errors.New("the token has been revoked")
	ErrSuspended = errors.New("the owner is suspended, and may enrol no new worker")
	ErrOwnerFull = errors.New("the owner has as many workers as the operator allows")
	ErrNameTaken = errors.New("the name belongs to a worker with another key and another token; use that token, or another name")
)

// Token returns the record of the token with this secret, or nil. The token may
// have expired or been revoked.
func (l *Ledger) Token(secretDigest []byte) *pb.Token {
	if token := l.tokens[tokenID(secretDigest)]; bytes.Equal(token.GetSecretDigest(), secretDigest) {
		return token
	}
	return nil
}

// TokenByID returns a token's record, or nil.
func (l *Ledger) TokenByID(id string) *pb.Token { return l.tokens[id] }

// Expired reports whether a token has outlived its lifetime.
func Expired(token *pb.Token, nowMs int64) bool {
	return token.ExpiresMs != 0 && nowMs >= token.ExpiresMs
}

// CutOff reports whether the token that a worker enrolled with is revoked.
// Expiry cuts nobody off: it only closes the door to more workers.
func (l *Ledger) CutOff(w *Worker) bool { return l.tokens[w.Token].GetRevoked() }

func tokenID(secretDigest []byte) string {
	return hex.EncodeToString(secretDigest[:min(8, len(secretDigest))])
}

func (t *tx) addToken(c *pb.Token) {
	token := &pb.Token{
		Id: tokenID(c.SecretDigest), SecretDigest: c.SecretDigest, Role: c.Role, Holder: c.Holder, Lab: c.Lab,
		CreatedMs: t.nowMs, ExpiresMs: c.ExpiresMs,
	}
	if t.tokens[token.Id] != nil {
		return
	}
	t.tokens[token.Id] = token
	put(t.store, tokens.key().name(token.Id), token)
	if token.Role == pb.Role_ROLE_JOIN {
		t.register(token.Holder)
	}
}

func (t *tx) revokeTokens(c *ledgerpb.RevokeTokens) {
	var chosen []*pb.Token
	operable := false // afterwards, and for ever
	for _, token := range t.tokens {
		switch {
		case token.Revoked:
		case token.Id == c.Id, token.Role == pb.Role_ROLE_JOIN && token.Holder == c.Owner:
			chosen = append(chosen, token)
		case token.Role == pb.Role_ROLE_OPERATOR && token.ExpiresMs == 0:
			operable = true
		}
	}
	slices.SortFunc(chosen, func(a, b *pb.Token) int { return cmp.Compare(a.Id, b.Id) })
	revoked := map[string]bool{}
	for _, token := range chosen {
		if token.Role != pb.Role_ROLE_OPERATOR || operable {
			token.Revoked, revoked[token.Id] = true, true
			put(t.store, tokens.key().name(token.Id), token)
		}
	}
	for _, w := range t.workers {
		if revoked[w.Token] {
			t.review(w)
		}
	}
}

// MayEnrol returns why an enrolment would be refused, or nil.
func (l *Ledger) MayEnrol(c *ledgerpb.Enrol, nowMs int64) error {
	owner, w := l.owners[c.Owner], l.WorkerNamed(c.Owner, c.Name)
	switch {
	case l.tokens[c.Token].GetRevoked():
		return ErrRevoked
	case w == nil && owner.GetSuspended():
		return ErrSuspended
	case !l.Fits(c.Owner, w):
		return ErrOwnerFull
	case w == nil, w.Token == c.Token, bytes.Equal(w.Key, c.Key):
		return nil
	}
	// So a stolen token reaches only the workers that enrolled with it.
	if first := l.tokens[w.Token]; first != nil && !first.Revoked && !Expired(first, nowMs) {
		return ErrNameTaken
	}
	return nil
}

// enrol registers a worker. One that is known keeps its whole record, so a
// wiped disk washes nothing.
func (t *tx) enrol(c *ledgerpb.Enrol) {
	if t.MayEnrol(c, t.nowMs) != nil {
		return
	}
	w := t.WorkerNamed(c.Owner, c.Name)
	if w == nil {
		owner := t.register(c.Owner)
		owner.Workers++
		t.counters.Worker++
		w = t.addWorker(&ledgerpb.Worker{
			Id: t.counters.Worker, Name: c.Name, Owner: c.Owner, EnrolledMs: t.nowMs,
			Trusted: c.Owner == Referee, Newcomer: c.Owner != Referee && t.recentlyConvicted(owner),
		})
	}
	t.readmit(w)
	// The coordinators' own pool has a new key at each start, and no token to steal.
	rekeyed := !bytes.Equal(w.Key, c.Key) && c.Owner != Referee
	w.Key, w.Token, w.Platforms = c.Key, c.Token, c.Platforms
	if rekeyed {
		t.disown(w)
		t.inherit(w)
	}
	t.review(w)
}

// disown keeps a new key from speaking for the old one's attempts. Otherwise a
// thief with the join token could sign a bad proof for an honest root, which
// would frame its worker and clear the way for a false one. The roots stand.
func (t *tx) disown(w *Worker) {
	t.untrust(w)
	for _, h := range slices.Clone(w.Held) {
		switch {
		case h.State == Granted:
			h.Error = "the worker changed its key"
			t.takeBack(h, cancelled)
			t.suspectOfOutage(h.Attempt, reputation.ForGivingBack)
		case questioned(h.Attempt):
			t.fallSilent(h)
		default:
			h.Silent = true
		}
	}
}

// inherit joins the holds on a name and on its new key. A name that no verdict
// is about is only quarantined.
func (t *tx) inherit(w *Worker) {
	if id, ok := t.store.Get(heldKeys.key().bytes(w.Key)); ok && len(w.Key) > 0 && !detained(w) {
		if detained(t.Worker(decodeID(id))) {
			w.Hold = pb.Hold_HOLD_QUARANTINED
		}
	} else if detained(w) {
		t.detain(w, w.Hold)
	}
}
