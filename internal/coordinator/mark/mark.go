// Package mark lets nodes learn from their callers that all of their disks are old or empty.
//
// While one node has a sound disk, it tells the others what theirs lack. Otherwise only clients and workers know.
// So a node gives each a mark: its signed word on how far its ledger has come. They send the latest back,
// and a node that is shown a mark which its ledger does not bear out stops until the operator decides.
// Only a node can make a mark, so a caller can stop one only with true proof of a loss.
package mark

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrBehind is why a node stops, and does not start again, once it has seen proof of a loss.
var ErrBehind = errors.New("this node's disk lacks what the cluster has confirmed")

const eraFile = "era"

// An era is the life of one lone node's ledger. A restore or --lost begins another,
// since the operator has then given up whatever the earlier ones confirmed.
type era struct {
	ID      string
	BeganMs int64
	// Founded is set if it began on an empty disk, without the operator's word.
	Founded bool

	// Behind describes the proof of a loss, if there has been one, and ProofMs is the time in it.
	Behind  string `json:",omitempty"`
	ProofMs int64  `json:",omitempty"`
}

// A claim is what a mark says.
type claim struct {
	Era     string `json:",omitempty"`
	BeganMs int64
	At      ledger.Progress `json:",omitzero"`
	Digest  []byte          `json:",omitempty"`

	// A cluster of several nodes goes by these. It has no era, and its BeganMs is when this node started.
	History   string `json:",omitempty"`
	Overrides uint64 `json:",omitempty"`
	FirstMs   int64  `json:",omitempty"`
	// First is a digest of the address of node 1, where a copy from before the cluster grew would take itself for the whole.
	First string `json:",omitempty"`
	// Replaces has the [backup.Seat] of each history whose address this one has taken. It is empty until this one has something new.
	Replaces []string `json:",omitempty"`
}

// A Ledger is the node's own copy.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	Ready() bool
	Status() replica.Status
	History() string
	CatchUp(context.Context) error
	// Replayed returns once the ledger has all that is on the node's disk.
	Replayed(context.Context) error
	ProposeNow(context.Context, ...*ledgerpb.Command) error
}

// A Keeper makes and checks one node's marks. It is safe for concurrent use.
type Keeper struct {
	cfg    *config.Config
	ledger Ledger
	key    []byte
	path   string

	lastGivenUp     func() *pb.HistoryEntry // see [Keeper.NoteGivenUp]
	doubted, proven sync.Once               // each writes doubtFile

	mu         sync.Mutex
	era        era
	at         ledger.Progress
	overrides  uint64
	latest     string // the mark for those two
	restoredAt ledger.Progress
	replaced   []string // see [claim.Replaces]
}

// Open reads the era of a data directory, or begins one. With empty, the directory has no ledger yet.
func Open(cfg *config.Config, dataDir string, empty bool, l Ledger) (k *Keeper, err error) {
	k = &Keeper{cfg: cfg, ledger: l, path: filepath.Join(dataDir, eraFile)}
	k.lastGivenUp = sync.OnceValue(k.findGivenUp)
	if k.key, err = cfg.CA.MarkKey(); err != nil {
		return nil, err
	}
	nowMs := time.Now().UnixMilli()
	if !k.lone() {
		k.era.BeganMs = nowMs
		return k, nil
	}
	text, err := os.ReadFile(k.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if json.Unmarshal(text, &k.era) == nil && len(cfg.Lost) == 0 {
		return k, k.Err()
	}
	// It begins after the proof that it overrules, even if some clock was wrong.
	k.era = era{ID: rand.Text()[:16], BeganMs: max(nowMs, k.era.ProofMs+1), Founded: empty && len(cfg.Lost) == 0}
	return k, k.save()
}

func (k *Keeper) lone() bool { return len(k.cfg.Nodes) == 1 }

func (k *Keeper) save() error {
	text, err := json.Marshal(k.era)
	return errors.Join(err, durable.Replace(k.path, text, 0o600), durable.SyncDir(filepath.Dir(k.path)))
}

// Err is an [ErrBehind] once the node has seen proof of a loss, and nil until then.
func (k *Keeper) Err() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.era.Behind == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrBehind, k.era.Behind)
}

// Latest returns a mark that covers all that this node has applied, or "" while it is catching up.
func (k *Keeper) Latest() string {
	if !k.ledger.Ready() {
		return ""
	}
	// This is read first. A mark must not claim entries for a time after the operator gave them up.
	overrides := k.ledger.Status().Overrides
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		at := ledger.ReadProgress(r)
		if k.latest != "" && at == k.at && overrides == k.overrides {
			return
		}
		c, series := claim{Era: k.era.ID, BeganMs: k.era.BeganMs, At: at, Digest: ledger.ReadDigestAt(r, at)}, k.era.ID
		if c.History, c.Overrides, c.FirstMs = k.ledger.History(), overrides, ledger.ReadFirstMs(r); !k.lone() {
			c.First = k.first()
			series = fmt.Sprintf("%.8s-%d", c.History, overrides)
		}
		if k.replaced != nil && ledger.ConfirmedSince(r, k.restoredAt) { // until then a restore can be taken back
			c.Replaces = k.replaced
		}
		// A ledger that has confirmed nothing may be on the wrong disks, and its mark would displace the proof.
		if at == (ledger.Progress{}) {
			return
		}
		k.at, k.overrides, k.latest = at, overrides, k.sign(series, at.Asked+uint64(at.Statements), c)
	})
	return k.latest
}

func (k *Keeper) first() string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(k.cfg.Nodes[0]))) }

// Check returns an error unless the node may serve the holder of a mark. What is no mark of this cluster is ignored.
func (k *Keeper) Check(ctx context.Context, mark string) error {
	c, signed := k.open(mark)
	if err := k.Err(); err != nil || !signed {
		return err
	}
	if !k.lone() {
		return k.checkInCluster(ctx, c)
	}
	if err := k.ledger.Replayed(ctx); err != nil {
		return err
	}
	k.mu.Lock()
	if why := k.refutedBy(c); why != "" && k.era.Behind == "" {
		k.era.Behind, k.era.ProofMs = why, c.BeganMs
		_ = k.save() // if that fails, callers prove it again at the next start
	}
	k.mu.Unlock()
	return k.Err()
}

// refutedBy says what a claim shows the disk to lack, or returns "".
//
// The mark of a later lone era proves nothing. It may be from a start on the wrong
// directory, or from the rehearsal of a restore, and neither may stop the true node. But see [Keeper.isReplaced].
func (k *Keeper) refutedBy(c claim) (why string) {
	switch {
	case c.Era == k.era.ID:
		k.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
			if !bytes.Equal(ledger.ReadDigestAt(r, c.At), c.Digest) {
				why = fmt.Sprintf("it is an old copy, without all of the %d commands and %d outcomes that a caller has seen", c.At.Asked, c.At.Statements)
			}
		})
	case k.era.Founded && c.BeganMs < k.era.BeganMs:
		why = "it was empty when the node started on it, but a caller has seen an earlier ledger"
	case c.First == k.first() && c.BeganMs > k.era.BeganMs:
		why = "it is a copy from before the cluster grew"
	case c.BeganMs > k.era.BeganMs && k.isReplaced(c):
		why = whyReplaced
	}
	return why
}

func (k *Keeper) sign(series string, number uint64, c claim) string {
	text, _ := json.Marshal(c) // it has only plain fields
	return identity.FormatMark(series, number, base64.RawURLEncoding.EncodeToString(append(k.mac(text), text...)))
}

func (k *Keeper) open(mark string) (c claim, signed bool) {
	data, err := base64.RawURLEncoding.DecodeString(mark[strings.LastIndex(mark, ".")+1:])
	if err != nil || len(data) < sha256.Size {
		return c, false
	}
	mac, text := data[:sha256.Size], data[sha256.Size:]
	signed = hmac.Equal(mac, k.mac(text)) && json.Unmarshal(text, &c) == nil
	return c, signed
}

// HistoryOf returns the history that a mark names, or "". It does not check the signature.
func HistoryOf(mark string) string {
	var c claim
	if data, err := base64.RawURLEncoding.DecodeString(mark[strings.LastIndex(mark, ".")+1:]); err == nil && len(data) > sha256.Size {
		_ = json.Unmarshal(data[sha256.Size:], &c)
	}
	return c.History
}

func (k *Keeper) mac(text []byte) []byte {
	mac := hmac.New(sha256.New, k.key)
	mac.Write(text)
	return mac.Sum(nil)
}
