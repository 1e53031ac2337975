// Package crowd runs many real workers in one process. Each has its own key,
// TLS connection and directory, so the cluster cannot tell them from machines.
package crowd

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	"github.com/twinstep/twinstep/internal/worker"
)

// A Member is one worker.
type Member struct {
	Name, Owner string
	Token       string                        // if empty, the owner is registered and given one
	Misbehave   string                        // as for --misbehave
	Wrap        func(worker.Link) worker.Link // may be nil
	Slots       int                           // zero means one
	MemoryBytes uint64                        // as for --memory
	// Prover, if set, takes the place of Misbehave and of the crowd's pace.
	Prover func(program.Program) trace.Prover
}

// A Crowd is some workers, and where they live.
type Crowd struct {
	Members []Member
	Dir     string
	// Pace, if set, is how long the honest members sleep in each step of a run.
	Pace time.Duration
	// Arrival, if set, is the time over which the members start, one after another.
	Arrival time.Duration
	// Confess hears of each misdeed, and of each paced run.
	Confess func(worker string, m cheat.Misdeed)
	Log     *slog.Logger // nil: silent
}

// Run registers the owners and their sizes through an operator's client, and runs the workers
// until ctx ends or one of them fails.
func (c Crowd) Run(ctx context.Context, operator *client.Client) error {
	tokens := map[string]identity.Token{}
	slots := map[string]uint32{}
	for _, m := range c.Members {
		slots[m.Owner] += uint32(max(m.Slots, 1))
	}
	var configs []worker.Config
	for _, m := range c.Members {
		if _, known := tokens[m.Owner]; !known {
			token, err := m.register(ctx, operator, slots[m.Owner])
			if err != nil {
				return err
			}
			tokens[m.Owner] = token
		}
		config, err := c.configure(m, tokens[m.Owner])
		if err != nil {
			return err
		}
		configs = append(configs, config)
	}

	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var workers sync.WaitGroup
	for i, config := range configs {
		workers.Go(func() {
			if cheat.Sleep(running, c.Arrival/time.Duration(len(configs))*time.Duration(i)) != nil {
				return
			}
			if err := worker.Run(running, config); err != nil {
				stop(fmt.Errorf("worker %s: %w", config.Name, err))
			}
		})
	}
	workers.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// register returns the member's token. If it has none, that registers its owner with so many slots.
func (m Member) register(ctx context.Context, operator *client.Client, slots uint32) (identity.Token, error) {
	if m.Token != "" {
		return identity.ParseToken(m.Token)
	}
	text, err := operator.AddOwner(ctx, client.Owner{Name: m.Owner, Slots: &slots})
	if err != nil {
		return identity.Token{}, err
	}
	return identity.ParseToken(text)
}

func (c Crowd) configure(m Member, token identity.Token) (worker.Config, error) {
	config := worker.Config{Token: token, Name: m.Name, Dir: filepath.Join(c.Dir, m.Name), Slots: max(m.Slots, 1), MemoryBytes: m.MemoryBytes, Wrap: m.Wrap, Prover: m.Prover}
	if c.Log != nil {
		config.Log = c.Log.With("worker", m.Name)
	}
	if m.Prover != nil {
		return config, nil
	}
	confess := func(misdeed cheat.Misdeed) { c.Confess(m.Name, misdeed) }
	if m.Misbehave == "" {
		if c.Pace > 0 {
			config.Prover = Paced(c.Pace, nil, confess)
		}
		return config, nil
	}
	plan, err := cheat.Parse(m.Misbehave)
	config.Prover = func(p program.Program) trace.Prover { return plan.Prover(p, confess, cheat.Sleep) }
	return config, err
}

// ownerInTurn gives one owner 35% of a fleet, the next 20%, and the last 5%.
var ownerInTurn = []int{1, 2, 3, 1, 4, 2, 1, 5, 3, 1, 2, 6, 1, 4, 7, 1, 2, 3, 1, 8}

// Honest returns so many honest workers, named prefix-1 and up, and shared
// unevenly among eight owners.
func Honest(prefix string, n int) []Member {
	members := make([]Member, n)
	for i := range members {
		members[i] = Member{Name: fmt.Sprint(prefix, "-", i+1), Owner: fmt.Sprint("drill-", ownerInTurn[i%len(ownerInTurn)])}
	}
	return members
}

// OwnerOf numbers the owner of one of so many workers. Every owner has a worker, and the others are
// shared unevenly: the first of 1,000 owners has 3% of them.
func OwnerOf(worker, workers, owners int) int {
	if worker < owners {
		return worker
	}
	return int(float64(owners) * math.Pow(float64(worker-owners)/float64(workers-owners), 2))
}
