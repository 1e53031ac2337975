package rollback

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A lineage says which other histories the operator has given up for this one. Proof that any other has confirmed a write stops the node.
//
// The epoch rises at each of two decisions, and each gives up only milestones of lower epochs:
//
//   - A restore gives up its ancestors, and the histories that the machines and the bucket had notes of at its first start.
//   - A start with --lost for a majority gives up all.
//
// So of two histories, at least one stops for the other. Two restores that know nothing of each other both stop, and the operator chooses.
type lineage struct {
	restores   []backup.Point
	restoredAt ledger.Progress
	epoch      int64
	chosenIn   int64            // the epoch of the last --lost
	gaveUp     *pb.HistoryEntry // the last --lost of a lone node, which names its era
	unread     []byte           // the page of the ledger's history at which to go on
}

// The actions in the ledger's history.
const (
	chose  = "choose this ledger"
	gaveUp = "give up lost data"
	forgot = "give up lists of tokens"
)

// NextEpoch returns an epoch above a known one. The clock makes it likely to be above the unknown ones too, which saves a needless stop.
func NextEpoch(known int64) int64 { return max(time.Now().UnixMilli(), known+1) }

func (j *Judge) readLineage() error {
	sources, err := j.ledger.Sources()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lineage.setRestores(sources)
	return err
}

func (l *lineage) readRestores(of Ledger) error {
	sources, err := of.Sources()
	l.setRestores(sources)
	return err
}

func (l *lineage) setRestores(sources [][]byte) {
	l.restores = backup.ParsePoints(sources)
	for i, p := range l.restores {
		if l.epoch = max(l.epoch, p.Epoch); i == 0 {
			l.restoredAt = ledger.Progress{Asked: p.Commands, Statements: p.Statements}
		}
	}
}

// readChoices takes in those that other nodes may have logged since the last call.
func (l *lineage) readChoices(r ledger.Reader) {
	for page, e := range ledger.ReadHistory(r, l.unread) {
		l.unread = slices.Clone(page)
		switch e.Action {
		case gaveUp:
			l.gaveUp = e
		case chose:
			epoch, _ := strconv.ParseInt(e.Subject, 10, 64) // as choose wrote it
			l.chosenIn, l.epoch = max(l.chosenIn, epoch), max(l.epoch, epoch)
		}
	}
}

func (j *Judge) readChoices() lineage {
	j.view(j.lineage.readChoices)
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.lineage
}

// OnTrial reports whether the ledger is a restored one that has confirmed nothing yet.
func (j *Judge) OnTrial() (is bool) {
	if !replica.WasRestored(j.ledger.History()) {
		return false
	}
	j.mu.Lock()
	wrote, hasRead := j.latest.Wrote, j.lineage.restores != nil
	j.mu.Unlock()
	if !wrote && (hasRead || j.readLineage() == nil) {
		j.view(func(r ledger.Reader) { is = !ledger.ConfirmedSince(r, j.lineage.restoredAt) })
	}
	return is
}

// choose logs that the operator has chosen this ledger, as it is, over those that some milestones show.
func (j *Judge) choose(ctx context.Context, over []milestone) error {
	epoch := j.readChoices().epoch
	for _, m := range over {
		epoch = max(epoch, m.Epoch)
	}
	commands := []*ledgerpb.Command{lostEntry(j.cfg.Node, chose, strconv.FormatInt(NextEpoch(epoch), 10))}
	if j.lone() { // nodes that join it later must know which of its milestones are void
		commands = append(commands, lostEntry(j.cfg.Node, gaveUp, j.era.ID))
	}
	return j.ledger.ProposeNow(ctx, commands...)
}

// lostEntry only adds to the history. That takes only commands that write something. A pin that ends at once does, and leaves nothing.
func lostEntry(node int, action, subject string) *ledgerpb.Command {
	return &ledgerpb.Command{
		Asked: &pb.HistoryEntry{Holder: "--lost", Action: action, Subject: subject},
		Kind:  &ledgerpb.Command_Pin{Pin: &ledgerpb.Pin{Node: uint32(node)}},
	}
}

// hasGivenUp is for the milestone of another history.
func (j *Judge) hasGivenUp(m milestone) bool {
	own := j.readChoices()
	if m.Epoch < own.chosenIn {
		return true
	}
	if m.Epoch != 0 && m.Epoch >= own.epoch { // earlier releases restored without epochs
		return false
	}
	replaced, err := j.ledger.HasReplaced(m.History) // it fails only if the node is stopping
	return replaced || err != nil || slices.ContainsFunc(own.restores, func(p backup.Point) bool {
		return p.History == m.History || p.History == "" && !replica.WasRestored(m.History) // the earliest backups name none
	})
}

// isOldProof reports whether a milestone of an earlier release shows a write in another history. Those could not
// tell a restore from a trial of one, and logged no choices. So it counts only against a ledger that the operator never chose.
func (j *Judge) isOldProof(m milestone) (proves bool) {
	if replica.WasRestored(j.ledger.History()) || j.ledger.Status().Overrides > 0 || j.readChoices().gaveUp != nil {
		return false
	}
	j.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		firstMs := ledger.ReadFirstMs(r)
		proves = m.Replaces != nil || m.FirstMs != 0 && (firstMs == 0 || m.FirstMs < firstMs)
	})
	return proves
}

// Describe says in a backup's manifest which ledger it is of.
func (j *Judge) Describe(m *backup.Manifest) {
	own := j.readChoices()
	m.History, m.Epoch, m.ChosenIn, m.RestoredFrom = j.ledger.History(), own.epoch, own.chosenIn, own.restores
}
