package rollback

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// ErrBehind is why a node stops, now and at each later start, once it has seen proof of a loss.
var ErrBehind = errors.New("this node's disk lacks what the cluster has confirmed")

// ErrRival is why a node stops for a restored one that has confirmed nothing yet. It does not hold at the next start, so that restore can be taken back.
var ErrRival = errors.New("another node has been restored from a backup: it runs another ledger than this node, and both must not confirm writes")

// ErrOvertaken is an [ErrRival] that does hold at the next start. A restore begins by stopping every node, so one
// that has gone on running is out of the operator's hands. Its next start may be automatic, and must take nothing back.
var ErrOvertaken = fmt.Errorf("%w; this node was still running then, so a start does not take that restore back", ErrRival)

const (
	eraFile = "era"
	// doubtFile has a milestone that the ledger did not bear out. The cure may be another node's disk, so each start judges it again.
	doubtFile = "doubt"
	// overtakenFile has the claim of a restore that was made while this node ran. See [ErrOvertaken].
	overtakenFile = "overtaken"
	// See [Judge.SetUnmarked].
	unmarkedFile = "no-milestones"
)

// An era is the life of a lone node's ledger between two starts with --lost. Its log does not count those.
type era struct {
	ID      string
	BeganMs int64
	// Unchosen says that it began only because the directory had none, as after a restore. So it has given nothing up.
	Unchosen bool `json:",omitempty"`
	// Behind is where earlier releases described the proof of a loss, and ProofMs is the time in that.
	Behind  string `json:",omitempty"`
	ProofMs int64  `json:",omitempty"`
}

// A Ledger is the node's own copy.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	Ready() bool
	Status() replica.Status
	History() string
	Sources() ([][]byte, error)
	HasReplaced(history string) (bool, error)
	CatchUp(context.Context) error
	ProposeNow(context.Context, ...*ledgerpb.Command) error
}

// A Judge makes and checks one node's milestones. It is safe for concurrent use.
type Judge struct {
	cfg    *config.Config
	ledger Ledger
	log    *slog.Logger
	key    []byte
	dir    string
	era    era
	doubt  milestone // from an earlier start, or zero

	overtakenBy     milestone // likewise
	overtaken       sync.Once // writes overtakenFile
	unmarked        flag
	doubted, proven sync.Once // each writes doubtFile

	// Every request takes mu, so nobody may wait for the ledger while holding it. See [Judge.view].
	mu      sync.Mutex
	lineage lineage
	latest  milestone
	signed  string // the same
	err     error
}

// NewJudge reads what earlier starts have left in a data directory.
func NewJudge(cfg *config.Config, dataDir string, l Ledger, log *slog.Logger) (j *Judge, err error) {
	j = &Judge{cfg: cfg, ledger: l, log: log, dir: dataDir, era: era{BeganMs: time.Now().UnixMilli()}}
	if j.key, err = cfg.CA.MarkKey(); err != nil {
		return nil, err
	}
	if err := errors.Join(j.load(doubtFile, &j.doubt), j.load(overtakenFile, &j.overtakenBy), j.unmarked.open(dataDir, unmarkedFile)); err != nil || !j.lone() {
		return j, err
	}
	var last era
	switch err := j.load(eraFile, &last); {
	case err != nil:
		return nil, err
	case last.ID == "" || len(cfg.Lost) > 0:
		// It begins after the proof that it overrules, even if some clock was wrong.
		j.era = era{ID: rand.Text()[:16], BeganMs: max(j.era.BeganMs, last.ProofMs+1, j.doubt.BeganMs+1), Unchosen: len(cfg.Lost) == 0}
		return j, j.store(eraFile, j.era)
	case last.Behind != "":
		return nil, fmt.Errorf("%w: %s", ErrBehind, last.Behind)
	}
	j.era = last
	return j, nil
}

// view runs f with the ledger and the judge's lock, which it takes in that order. The other way round, a busy
// ledger would let one caller in between two entries, and all other requests would stand in line behind those.
func (j *Judge) view(f func(ledger.Reader)) {
	j.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		j.mu.Lock()
		defer j.mu.Unlock()
		f(r)
	})
}

func (j *Judge) lone() bool { return len(j.cfg.Nodes) == 1 }

// load takes a damaged file for a missing one. Callers then show their milestones again.
func (j *Judge) load(name string, value any) error {
	text, err := os.ReadFile(filepath.Join(j.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	_ = json.Unmarshal(text, value)
	return err
}

func (j *Judge) store(name string, value any) error {
	text, err := json.Marshal(value)
	return errors.Join(err, durable.Replace(filepath.Join(j.dir, name), text, 0o600), durable.SyncDir(j.dir))
}

// Err is an [ErrBehind] or an [ErrRival] once the node must stop, and nil until then.
func (j *Judge) Err() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err
}

// SeenOverrides returns how often the operator had given data up, by the milestone that an earlier start has kept.
// Old disks may count fewer, and then --lost alone would not make that milestone void.
func (j *Judge) SeenOverrides() uint64 { return j.doubt.Overrides }

// Begin is for a node that has caught up, and is not ready yet. It judges the milestones that it is given, and the
// one that stopped an earlier start. Unless it fails with [Judge.Err], it may be called again.
func (j *Judge) Begin(ctx context.Context, milestones ...string) error {
	if err := j.readLineage(); err != nil {
		return err
	}
	var shown []milestone
	for _, signed := range milestones {
		if m, ok := j.open(signed); ok {
			shown = append(shown, m)
		}
	}
	if j.doubt.History != "" {
		shown = append(shown, j.doubt)
	}
	if j.cfg.LostMajority() {
		if err := j.choose(ctx, shown); err != nil {
			return err
		}
	}
	for _, m := range shown {
		if err := j.judge(m); err != nil {
			return err
		}
	}
	_ = os.Remove(filepath.Join(j.dir, doubtFile)) // if it stays, it is judged again
	return nil
}

// Check returns an error unless the node may serve the holder of a milestone. What is no milestone of this cluster is ignored.
func (j *Judge) Check(ctx context.Context, signed string) error {
	m, ok := j.open(signed)
	if err := j.Err(); err != nil || !ok || j.ledger.Ready() && j.lacks(m) == "" {
		return err
	}
	// This node may only lag. Once it has caught up, it has all that was committed when the milestone was made.
	if err := j.ledger.CatchUp(ctx); err != nil {
		if j.ledger.Ready() { // perhaps the others have just stopped for this very milestone
			j.doubted.Do(func() { j.keepDoubt(m) })
		}
		return err
	}
	return j.judge(m)
}

// IsWitness reports whether an operator who shows this speaks for the ledger. That takes a milestone which shows nothing that the
// ledger lacks. If the ledger has had none to give, an operator without one counts too. It stops no node.
func (j *Judge) IsWitness(signed string) bool {
	if !j.ledger.Ready() {
		return false
	}
	if m, ok := j.open(signed); ok {
		return j.lacks(m) == ""
	}
	return j.Milestone() == "" || j.unmarked.isSet()
}

// SetUnmarked records whether all of the ledger was written by a release that gave no milestones.
func (j *Judge) SetUnmarked(is bool) error { return j.unmarked.set(is) }

// Meet takes the milestone of a running node of another history. Unless that was given up, this node stops.
func (j *Judge) Meet(signed string) {
	if m, ok := j.open(signed); ok {
		j.meet(m, ErrRival)
	}
}

func (j *Judge) meet(m milestone, why error) {
	if j.ledger.Ready() && m.History != j.ledger.History() && !j.hasGivenUp(m) && j.judge(m) == nil {
		j.doubted.Do(func() { j.keepDoubt(m) }) // for its epoch, which --lost must pass
		j.stop(why)
	}
}

// giveWayTo takes the claim of a restore that was made while this node ran, in this start or an earlier one.
func (j *Judge) giveWayTo(claim milestone) {
	j.overtaken.Do(func() {
		if err := j.store(overtakenFile, claim); err != nil {
			j.log.Error("cannot store that the cluster was restored elsewhere, so the next start will take that restore back", "error", err)
		}
	})
	j.meet(claim, ErrOvertaken)
}

func (j *Judge) judge(m milestone) error {
	if why := j.lacks(m); why != "" {
		j.proven.Do(func() {
			j.doubted.Do(func() {}) // so that no mere doubt replaces the proof
			j.keepDoubt(m)
		})
		j.stop(fmt.Errorf("%w: %s", ErrBehind, why))
	}
	return j.Err()
}

func (j *Judge) stop(why error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err = cmp.Or(j.err, why)
}

func (j *Judge) keepDoubt(m milestone) {
	if err := j.store(doubtFile, m); err != nil {
		j.log.Error("cannot store the proof that this disk may be old, so the next start will not know of it", "error", err)
	}
}

// lacks says what a milestone shows the ledger to lack, or returns "".
func (j *Judge) lacks(m milestone) (why string) {
	it, copies, own := "it and the others are", "old copies", j.readChoices()
	if j.lone() {
		it, copies = "it is", "an old copy"
	}
	switch {
	case m.Era != "" && own.gaveUp != nil && own.gaveUp.Subject != m.Era && m.BeganMs <= own.gaveUp.AtMs && !j.lone():
		return "" // it is from before the cluster grew, and the operator gave that era up
	case m.History != j.ledger.History():
		return j.lacksHistory(m, it)
	case j.lone() && m.Era == "" && (m.Wrote && m.Epoch >= own.epoch || m.BeganMs > j.era.BeganMs): // earlier releases gave only the time
		return "it is a copy from before the cluster grew"
	case j.lone() && m.Era != j.era.ID && (m.Epoch < own.epoch || m.Epoch == own.epoch && !j.era.Unchosen),
		j.ledger.Status().Overrides > m.Overrides && !j.lone():
		return "" // the operator has given data up since
	}
	j.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		if !bytes.Equal(ledger.ReadDigestAt(r, m.At), m.Digest) {
			why = fmt.Sprintf("%s %s, without all of the %d commands and %d outcomes that have been shown", it, copies, m.At.Asked, m.At.Statements)
		}
	})
	return why
}

// lacksHistory is [Judge.lacks] for the milestone of another history.
func (j *Judge) lacksHistory(m milestone, it string) (why string) {
	switch {
	case !m.Wrote && !j.isOldProof(m), j.hasGivenUp(m):
		return ""
	case replica.WasRestored(m.History):
		return it + " from before a restore, or from another restore: the cluster has confirmed writes in another ledger"
	}
	return it + " without the writes that were confirmed in another ledger; one of the two ledgers began on empty disks"
}
