package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/local"
)

const (
	betweenNodeFaults   = time.Second
	betweenWorkerFaults = 700 * time.Millisecond
	pauseTime           = 2 * time.Second
)

// A fault hits one process, and leaves it running.
type fault struct {
	name string
	hit  func(*local.Process) error
}

// processFaults are those that nodes and workers have in common.
var processFaults = []fault{
	{"killed", func(p *local.Process) error {
		p.Kill()
		return errors.Join(p.CopyDisk(), p.Start()) // for a later rollback
	}},
	{"paused", func(p *local.Process) error { return p.Pause(pauseTime) }},
	{"wiped", func(p *local.Process) error { return errors.Join(p.Wipe(), p.Start()) }},
	{"rolled back", func(p *local.Process) error { return errors.Join(p.RollBack(), p.Start()) }},
}

// hurtNodes plays each kind of fault once in every round. It waits for every node to catch up
// before the next, because the promises allow only a minority of the disks to be bad at once.
func (s *season) hurtNodes(ctx context.Context, r *rand.Rand, rounds int) (count int, err error) {
	nodes := s.cluster.Coordinators
	faults := append([]fault{
		{"killed with all the others", func(*local.Process) error { killAll(nodes...); return startAll(nodes...) }},
		{"lost with all the others, and restored", func(*local.Process) error { return s.backUpAndRestore(ctx) }},
		// Damage goes unnoticed until a blob is read, so it always hits the same node.
		{"left alone while the last node's blobs rot", func(*local.Process) error { return rot(nodes[len(nodes)-1], "blobs/??/*") }},
	}, processFaults...)
	if err := copyDisks(nodes); err != nil {
		return 0, err
	}
	for range rounds {
		for _, i := range r.Perm(len(faults)) {
			if err := sleep(ctx, betweenNodeFaults); err != nil {
				return count, err
			}
			target, err := s.cluster.Healthy(ctx)
			if err != nil {
				return count, err
			}
			if other := r.IntN(2 * len(nodes)); other < len(nodes) { // and otherwise the leader
				target = nodes[other]
			}
			if err := faults[i].hit(target); err != nil {
				return count, fmt.Errorf("when %s was %s: %w", target.Name, faults[i].name, err)
			}
			count++
		}
	}
	_, err = s.cluster.Healthy(ctx)
	return count, err
}

// backUpAndRestore keeps the labs from seeing what the restore forgets. The workers work on.
func (s *season) backUpAndRestore(ctx context.Context) error {
	s.labsStill.Lock()
	defer s.labsStill.Unlock()
	if _, err := s.client.Backup(ctx, s.backupPath()); err != nil {
		return err
	}
	if err := s.restore(ctx); err != nil {
		return err
	}
	return copyDisks(s.cluster.Coordinators) // a copy from before a restore can never join again
}

// hurtWorkers goes on until ctx ends.
func (s *season) hurtWorkers(ctx context.Context, r *rand.Rand) (count int, err error) {
	faults := append([]fault{
		{"given rotten traces", func(p *local.Process) error { return rot(p, "traces/*") }},
		{"given rotten inputs", func(p *local.Process) error { return rot(p, "inputs/*") }},
	}, processFaults...)
	if err := copyDisks(s.honest); err != nil {
		return 0, err
	}
	for {
		for _, i := range r.Perm(len(faults)) {
			if sleep(ctx, betweenWorkerFaults) != nil {
				return count, nil
			}
			target := s.honest[r.IntN(len(s.honest))]
			if err := faults[i].hit(target); err != nil {
				return count, fmt.Errorf("when %s was %s: %w", target.Name, faults[i].name, err)
			}
			count++
		}
	}
}

func copyDisks(processes []*local.Process) (err error) {
	for _, p := range processes {
		err = errors.Join(err, p.CopyDisk())
	}
	return err
}

// rot flips a bit in each file that matches, under the running process. A file may vanish meanwhile.
func rot(p *local.Process, pattern string) error {
	paths, err := filepath.Glob(filepath.Join(p.Disk(), pattern))
	for _, path := range paths {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		if info, err := f.Stat(); err == nil && info.Size() > 0 {
			b, at := []byte{0}, rand.N(info.Size())
			f.ReadAt(b, at)
			f.WriteAt([]byte{b[0] ^ 1}, at)
		}
		f.Close()
	}
	return err
}
