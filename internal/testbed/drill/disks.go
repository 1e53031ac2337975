package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// States of 49 KB are too large for the log, so outputs and evidence are blobs.
const blobSide, blobSteps = 64, 200

// Disks plays the case in which plain Raft loses a confirmed write, on three
// nodes. B is down; A and C commit; both die; A returns with an old disk, and
// with B makes a majority that knows nothing of the write. They must wait for C.
// Then it is played again, with A's disk empty. At the end, all are stopped cleanly, and go on from their disks.
type Disks struct {
	Jobs int
	// Wait is how long A and B are given to go wrong.
	Wait time.Duration
}

func (d Disks) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	if _, err := r.hire(ctx, crowd.Honest("honest", 3)); err != nil {
		return err
	}
	if err := d.lose(ctx, r, "old", (*local.Process).RollBack); err != nil {
		return fmt.Errorf("with an old disk: %w", err)
	}
	if err := d.lose(ctx, r, "empty", (*local.Process).Wipe); err != nil {
		return fmt.Errorf("with an empty disk: %w", err)
	}
	return d.goOnFromState(ctx, r)
}

// goOnFromState has the nodes load a ledger. One that is killed applies so small a ledger again from
// the Raft log, but one that is stopped saves it. The receipt log must grow from where it was.
func (d Disks) goOnFromState(ctx context.Context, r *rehearsal) error {
	for _, node := range r.cluster.Coordinators {
		if err := node.Stop(); err != nil {
			return err
		}
	}
	if err := startAll(r.cluster.Coordinators...); err != nil {
		return err
	}
	if _, err := r.cluster.Healthy(ctx); err != nil {
		return err
	}
	// The log doubles, so its new hashes rest on all of its old edge.
	b, err := r.witness.Submit(ctx, r.client, "saved-disk", newJobs(4*d.Jobs, allOfSize(disputedSide, blobSteps)))
	if err == nil {
		err = r.awaitEnd(ctx, b)
	}
	if err != nil {
		return err
	}
	r.Say("All were stopped, and confirmed %d more results on the ledgers that they had saved.", len(b.Jobs))
	return r.witness.Collect(ctx, r.client, b)
}

func (d Disks) lose(ctx context.Context, r *rehearsal, kind string, spoil func(*local.Process) error) error {
	order := rand.Perm(len(r.cluster.Coordinators))
	a, b, c := r.cluster.Coordinators[order[0]], r.cluster.Coordinators[order[1]], r.cluster.Coordinators[order[2]]
	if err := a.CopyDisk(); err != nil {
		return err
	}
	b.Kill()
	batch, err := d.write(ctx, r, kind)
	if err != nil {
		return err
	}
	r.Say("With %s down, %s and %s confirmed %d results and %d verdicts.", b.Name, a.Name, c.Name, len(batch.Last().Results), len(batch.Last().Verdicts))

	c.Kill()
	if err := errors.Join(spoil(a), startAll(a, b)); err != nil {
		return err
	}
	if err := d.tempt(ctx, r, batch, order[2]+1); err != nil {
		return err
	}
	r.Say("Both died. %s returned with an %s disk, and with %s waited %v for %s, serving nothing.", a.Name, kind, b.Name, d.Wait, c.Name)

	began := time.Now()
	if err := c.Start(); err != nil {
		return err
	}
	if _, err := r.cluster.Healthy(ctx); err != nil {
		return err
	}
	took := time.Since(began)
	// Now that the others say that they have caught up, the only disk that had
	// it all must no longer be needed.
	if err := c.Wipe(); err != nil {
		return err
	}
	if err := r.witness.Collect(ctx, r.client, batch); err != nil {
		return err
	}
	r.Say("%s returned, and all had caught up in %.1f s. With its disk then wiped, the other two served every output and all evidence.", c.Name, took.Seconds())
	if err := c.Start(); err != nil {
		return err
	}
	_, err = r.cluster.Healthy(ctx)
	return err
}

// write runs a batch to its end, with a liar who leaves evidence.
func (d Disks) write(ctx context.Context, r *rehearsal, name string) (*promise.Batch, error) {
	if _, err := r.hire(ctx, []crowd.Member{{Name: name + "-liar", Owner: "liars", Misbehave: "lie"}}); err != nil {
		return nil, err
	}
	b, err := r.witness.Submit(ctx, r.client, name+"-disk", newJobs(d.Jobs, allOfSize(blobSide, blobSteps)))
	if err != nil {
		return nil, err
	}
	if err := r.awaitEnd(ctx, b); err != nil {
		return nil, err
	}
	return b, r.witness.Look(ctx, r.client, b)
}

// tempt keeps asking the two nodes to serve, and requires that they only say
// whom they wait for.
func (d Disks) tempt(ctx context.Context, r *rehearsal, b *promise.Batch, absent int) error {
	err := r.until(ctx, fmt.Sprint("both nodes to say that they wait for node ", absent), func() (left int, err error) {
		for _, n := range r.client.Nodes(ctx) {
			if state := n.Status.GetState(); state == pb.NodeState_NODE_STATE_LEADER || state == pb.NodeState_NODE_STATE_FOLLOWER {
				return 0, fmt.Errorf("node %d did not wait for node %d: %v", n.Number, absent, n.Status)
			}
			if n.Number != absent && !slices.Equal(n.Status.GetWaitingFor(), []uint32{uint32(absent)}) {
				left++
			}
		}
		return left, nil
	})
	if err != nil {
		return err
	}
	impatient, err := client.New(r.Token)
	if err != nil {
		return err
	}
	defer impatient.Close()
	impatient.Timeout = d.Wait / 2
	readErr := r.witness.Look(ctx, impatient, b)
	_, writeErr := impatient.CreateToken(ctx, pb.Role_ROLE_READER, "temptation", 0)
	if !errors.Is(readErr, client.ErrUnavailable) || !errors.Is(writeErr, client.ErrUnavailable) {
		return fmt.Errorf("the nodes served without node %d: a read gave %v, and a write %v", absent, readErr, writeErr)
	}
	return nil
}
