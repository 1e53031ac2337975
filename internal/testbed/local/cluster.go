// Package local runs a real cluster on one machine, and hurts it on request.
//
// Coordinators and workers are child processes of a twinstep binary, with real
// sockets on loopback and real disks in one directory:
//
//	config/            what `twinstep init` wrote
//	NAME/data/         a process's disk
//	NAME/old/          a copy of it, to roll back to
//	NAME/stdout        a worker's confessions, over all its lives
//	NAME/stderr        its log
//
// On Linux and Windows the children die with their parent, however that ends.
// Elsewhere only [Cluster.Stop] ends them.
package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	pollInterval = 25 * time.Millisecond
)

// A Cluster is some coordinators, and the workers that were added to them. It is
// safe for concurrent use.
type Cluster struct {
	Coordinators []*Process // node 1 first
	Token        string     // the operator's
	Client       *client.Client

	binary, dir string

	mu      sync.Mutex
	workers []*Process
	joins   map[string]string // join tokens, by owner
}

// Start runs so many coordinators from binary, with their files in dir, and
// returns once all have caught up. Each node's configuration passes through edits.
func Start(ctx context.Context, binary, dir string, nodes int, edits ...func(*config.Config)) (_ *Cluster, err error) {
	addresses, err := FreeAddresses(nodes)
	if err != nil {
		return nil, err
	}
	config := filepath.Join(dir, "config")
	setUp := exec.CommandContext(ctx, binary, "init", config, "--nodes", strings.Join(addresses, ","))
	if output, err := setUp.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("twinstep init: %w: %s", err, output)
	}
	token, err := os.ReadFile(filepath.Join(config, "admin.token"))
	if err != nil {
		return nil, err
	}
	c := &Cluster{Token: strings.TrimSpace(string(token)), binary: binary, dir: dir, joins: map[string]string{}}
	if c.Client, err = client.New(c.Token); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	for range nodes {
		p := c.AddCoordinator()
		if err := c.Reconfigure(p, edits...); err != nil {
			return nil, err
		}
		if err := p.Start(); err != nil {
			return nil, err
		}
	}
	if _, err := c.Healthy(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// AddCoordinator describes the next node, whose configuration must be in config/
// by the time that it is started.
func (c *Cluster) AddCoordinator() *Process {
	name := "node-" + strconv.Itoa(len(c.Coordinators)+1)
	p := c.process(name, "", "coordinator", "--config", filepath.Join(c.dir, "config", name+".conf"))
	c.Coordinators = append(c.Coordinators, p)
	return p
}

// Reconfigure passes a node's configuration through edits, for its next start.
func (c *Cluster) Reconfigure(node *Process, edits ...func(*config.Config)) error {
	return editConfig(filepath.Join(c.dir, "config", node.Name+".conf"), edits)
}

func editConfig(path string, edits []func(*config.Config)) error {
	cfg, err := config.Load(path)
	if err != nil {
		return err
	}
	for _, edit := range edits {
		edit(cfg)
	}
	text, err := json.MarshalIndent(cfg, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func (c *Cluster) process(name, token string, args ...string) *Process {
	return Command(c.binary, filepath.Join(c.dir, name), token, args...)
}

// A Worker describes a machine to add.
type Worker struct {
	Name, Owner string
	Slots       int      // zero means one
	Misbehave   string   // as for --misbehave
	MemoryBytes uint64   // as for --memory
	Flags       []string // any others
}

// ownerSlots is the least size that an owner is registered with. So owners weigh the same, and have room for more workers.
const ownerSlots = 32

// AddWorker registers the worker's owner if need be, and starts it. It does not
// wait for it to enrol: see [Cluster.Enrolled].
func (c *Cluster) AddWorker(ctx context.Context, w Worker) (*Process, error) {
	c.mu.Lock()
	token := c.joins[w.Owner]
	c.mu.Unlock()
	if token == "" {
		var err error
		if token, err = c.Client.AddOwner(ctx, client.Owner{Name: w.Owner, Slots: new(uint32(max(w.Slots, ownerSlots)))}); err != nil {
			return nil, err
		}
	}
	p := c.process(w.Name, token, "worker", "--name", w.Name, "--slots", strconv.Itoa(max(w.Slots, 1)),
		"--nice", "0", "--misbehave", w.Misbehave, "--memory", fmt.Sprint(w.MemoryBytes))
	p.args = append(p.args, w.Flags...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.joins[w.Owner] = token
	c.workers = append(c.workers, p)
	return p, p.Start()
}

// Workers returns the workers, in the order that they were added.
func (c *Cluster) Workers() []*Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.workers)
}

// Stop kills every process, and waits for each to be gone. The files stay.
func (c *Cluster) Stop() {
	for _, p := range append(c.Workers(), c.Coordinators...) {
		p.Kill()
	}
	c.Client.Close()
}

// Check reports the processes that have exited without being told to, and the coordinators that have forgotten a job.
func (c *Cluster) Check() error {
	var crashes []error
	for _, p := range append(c.Workers(), c.Coordinators...) {
		crashes = append(crashes, p.Crash())
	}
	for _, p := range c.Coordinators {
		if line := p.logged(schedule.ForgottenJob); line != "" {
			crashes = append(crashes, fmt.Errorf("%s logged: %s", p.Name, line))
		}
	}
	return errors.Join(crashes...)
}

// Until polls until done says so. It gives up if a process crashes, or after a
// couple of minutes (see [Lenient]); what says what it was waiting for.
func (c *Cluster) Until(ctx context.Context, what string, done func() (bool, error)) error {
	for began := time.Now(); ; {
		if ok, err := done(); ok || err != nil {
			return errors.Join(err, c.Check())
		}
		if err := c.Check(); err != nil {
			return err
		}
		if time.Since(began) > maxWait() {
			return fmt.Errorf("waited %v in vain for %s", maxWait(), what)
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Leader waits for a node to lead, and returns it.
func (c *Cluster) Leader(ctx context.Context) (*Process, error) {
	return c.leaderWith(ctx, "a leader", 0)
}

// Healthy waits until one node leads and all others have caught up, and returns
// the leader.
func (c *Cluster) Healthy(ctx context.Context) (*Process, error) {
	return c.leaderWith(ctx, "every node to catch up", len(c.Coordinators)-1)
}

func (c *Cluster) leaderWith(ctx context.Context, what string, minFollowers int) (leader *Process, err error) {
	err = c.Until(ctx, what, func() (bool, error) {
		var term uint64
		followers := 0
		leader = nil
		for i, n := range c.Client.Nodes(ctx) {
			switch state := n.Status.GetState(); {
			case state == pb.NodeState_NODE_STATE_FOLLOWER:
				followers++
			// A deposed leader may not know it yet.
			case state == pb.NodeState_NODE_STATE_LEADER && n.Status.Term >= term:
				leader, term = c.Coordinators[i], n.Status.Term
			}
		}
		return leader != nil && followers >= minFollowers, nil
	})
	return leader, err
}

// AllowReplays drains or reinstates the nodes' own slots. On a busy machine, a trusted replay rightly takes the place of a
// worker that is late. So a test allows none while it needs a job to be run by certain workers.
func (c *Cluster) AllowReplays(ctx context.Context, allow bool) error {
	action := pb.Action_ACTION_DRAIN
	if allow {
		action = pb.Action_ACTION_REINSTATE
	}
	done := 0
	return c.Until(ctx, "the nodes' own slots to enrol", func() (bool, error) {
		if _, err := c.Client.TakeAction(ctx, config.PoolName(done+1), action); err == nil {
			done++
		}
		return done == len(c.Coordinators), nil
	})
}

// Enrolled waits until every worker that was added, and has not been killed, has enrolled and connected.
func (c *Cluster) Enrolled(ctx context.Context) error {
	return c.Until(ctx, "every worker to enrol", func() (bool, error) {
		online := map[string]bool{}
		for w, err := range c.Client.Workers(ctx) {
			if err != nil {
				return false, err
			}
			online[w.Worker.GetName()] = w.State != "offline"
		}
		return !slices.ContainsFunc(c.Workers(), func(p *Process) bool { return p.ID() != 0 && !online[p.Name] }), nil
	})
}
