package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	"github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

// After a start of all nodes, every machine may be an old image. So users wait until something speaks for the
// ledger: the bucket, the machines' seals, the fleet or the operator. Time alone never does, unless the operator
// has set one. It only gives more workers the chance to prove the ledger old. See journal/no-timer-says-current.md.

func (n *node) openToUsers(ctx context.Context) {
	const gap = 20 * time.Millisecond
	own, sealed := n.record.replica, n.notes.Sealed()
	for ready, toSeal := false, own.BeganUnused(); !ready; {
		ready = n.record.Ready()
		// Its blobs may take hours, and the next start finds a used disk. But it is only as current as the nodes that it has copied.
		if toSeal && n.record.Status().State != replica.Recovering && (own.FewMayBeImages(ctx) || own.PeerServes(ctx)) {
			toSeal = false
			n.notes.Seal()
		}
		if !ready && !notify.Sleep(ctx, gap) {
			return
		}
	}
	began, wait := time.Now(), n.cfg.StartWait()
	founding := n.readyAt == (ledger.Progress{}) && began.Before(n.cfg.FoundBy)
	if founding && own.BeganUnused() {
		wait = n.cfg.FoundingWait(began)
	}
	needsBucket := n.cfg.Bucket != nil && !(len(n.cfg.Lost) > 0 && own.BeganUnused())
	mayOpen := func() bool {
		if n.revoked.Awaited() {
			return false
		}
		if n.cfg.LostMajority() || own.PeerServes(ctx) {
			return true
		}
		some, all := n.workersPresent(ctx)
		switch {
		case !all && time.Since(began) < wait:
			return false
		case needsBucket && !n.bucketRead.Load():
			return sealed && own.FewMayBeImages(ctx)
		}
		return some || founding || n.witnessed.Load() || n.cfg.StartWaitMs > 0 || own.FewMayBeImages(ctx)
	}
	for !mayOpen() {
		if time.Since(began) > wait+time.Second && !n.overdue.Swap(true) {
			n.log.Warn(n.whyClosed())
		}
		if !notify.Sleep(ctx, min(gap+time.Since(began)/10, 5*gap)) {
			return
		}
	}
	n.notes.Seal()
	n.record.open.Store(true)
}

// whyClosed says what a node that has caught up waits for, before it serves users. It
// names --lost only once the wait that ends by itself is over, since that can give writes up.
func (n *node) whyClosed() string {
	everyNode := replica.EveryNode(len(n.cfg.Nodes))
	if n.revoked.Awaited() {
		return "waiting for the bucket, which may list revoked tokens that only the lost nodes knew of; " +
			"to go on without it, start every node once with --lost " + everyNode + ", which ends every token if most machines are new"
	}
	if !n.overdue.Load() {
		return fmt.Sprintf("waiting for the workers, for up to %v, since they may show that every machine is an old image", n.cfg.StartWait())
	}
	what := "the workers, or a command of an operator who has used the cluster before"
	if n.cfg.Bucket != nil && !n.bucketRead.Load() {
		what = "the bucket"
	}
	return fmt.Sprintf("waiting for %s, since every machine may be an old image; to go on without that, start every node once with --lost %s", what, everyNode)
}

// upgrade is [convertLedger] at a start. The first release gave nobody a milestone, so there the upgrade itself is the operator's word.
func (n *node) upgrade(from format.Numbers, update func(func(replica.Writer)) error) error {
	if from == format.Releases[0] {
		n.witnessed.Store(true)
		if err := n.judge.SetUnmarked(true); err != nil { // for the next start, if the power fails
			return err
		}
	}
	return convertLedger(from, update)
}

// greetBucket ends once the bucket's notes have been judged.
func (n *node) greetBucket(ctx context.Context) {
	for gap := time.Duration(0); n.cfg.Bucket != nil && notify.Sleep(ctx, gap); {
		if gap = 20 * time.Millisecond; !n.record.Ready() {
			continue
		}
		known, err := n.notes.Greet(ctx, n.judge)
		if err == nil {
			err = n.revoked.Settle(ctx)
		}
		if err == nil {
			n.witnessed.CompareAndSwap(false, known)
			n.bucketRead.Store(true)
			return
		}
		n.outages.Failed(outage.Shelving, err)
		gap = noteGap
	}
}

// hearWitness looks for an operator who knows the ledger. A worker that enrols for an owner who has had workers
// has no milestone, but counts too, since a fleet of containers loses its disks in a power cut.
func (n *node) hearWitness(r *http.Request) {
	if n.record.Open() || !n.record.Ready() {
		return
	}
	token, heard := n.guard.WorkingToken(r), false
	switch {
	case token.GetRole() == pb.Role_ROLE_OPERATOR:
		heard = n.judge.IsWitness(r.Header.Get(identity.MarkHeader))
	case token != nil && r.URL.Path == twinstepv1connect.FleetServiceEnrolProcedure:
		n.record.View(func(l *ledger.Ledger, _ ledger.Reader) {
			for id := uint32(1); !heard && l.Worker(id) != nil; id++ {
				heard = l.IsTokenOf(token, l.Worker(id).Party())
			}
		})
	}
	n.witnessed.CompareAndSwap(false, heard)
}

// workersPresent is false twice for a ledger that knows of none, since that may be from before they enrolled.
// A worker is present only once its milestone has passed.
func (n *node) workersPresent(ctx context.Context) (some, all bool) {
	present, _ := n.leader.Present(ctx) // without a leader, none is
	missing := false
	n.record.View(func(l *ledger.Ledger, _ ledger.Reader) {
		for id := uint32(1); l.Worker(id) != nil && !(some && missing); id++ {
			if w := l.Worker(id); w.Owner != game.Referee && !w.Removed && !w.Revoked() {
				_, here := present.GetSlots()[id]
				some, missing = some || here, missing || !here
			}
		}
	})
	return some, some && !missing
}
