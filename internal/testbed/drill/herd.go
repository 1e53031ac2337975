package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

const herdSide, herdSteps = 4, 16

// Herd gives a large fleet a job for each worker, and has all runs end at the same moments. No stream may end,
// but those of a node that was killed. See journal/herd.md.
type Herd struct {
	Workers, Owners int
	// Arrival is the time over which the workers start.
	Arrival time.Duration
	// Run is the time between those moments.
	Run time.Duration
	// Idle, if set, is how long the fleet is watched with no batch at all.
	Idle time.Duration
	// KillLeader has the leader killed as the first results come, when most roots are still on their way.
	KillLeader bool
	// NodeCores, if set, gives each node so many cores of its own, and the workers the rest.
	NodeCores int
	// WorkersDir, if set, keeps the workers' files off the nodes' disk.
	WorkersDir string
}

// A herdHost is what one process of workers is told, in a file.
type herdHost struct {
	Tokens  map[string]string // by worker
	Arrival time.Duration
	// BellFile has a [crowd.Bell], by the time that there is a batch.
	BellFile string
}

// HostHerd runs the workers that a [Herd] has described in a file, and writes their [crowd.Event]s to events.
func HostHerd(ctx context.Context, file, dir string, events io.Writer, log *slog.Logger) error {
	var host herdHost
	if err := readJSON(file, &host); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	bell := sync.OnceValue(func() (b crowd.Bell) {
		if err := readJSON(host.BellFile, &b); err != nil {
			fail(err)
		}
		return b
	})
	workers := crowd.Crowd{Dir: dir, Arrival: host.Arrival, Log: log}
	for name, token := range host.Tokens {
		tell := crowd.Teller(name, events)
		workers.Members = append(workers.Members, crowd.Member{
			Name: name, Owner: token, Token: token,
			Wrap:   crowd.WatchStreams(tell),
			Prover: func(p program.Program) trace.Prover { return bell().Prover(p, tell) },
		})
	}
	return errors.Join(workers.Run(ctx, nil), context.Cause(ctx))
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

func writeJSON(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

func (h Herd) play(ctx context.Context, r *rehearsal) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	hostCores, err := h.shareCores(ctx, r)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(h.WorkersDir, "twinstep-herd-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	w := &herdWatch{rehearsal: r, workers: h.Workers}
	defer func() { killAll(w.hosts...) }()
	bellFile := filepath.Join(dir, "bell")
	if err := h.gather(ctx, w, dir, herdHost{Arrival: h.Arrival, BellFile: bellFile}, hostCores); err != nil {
		return err
	}

	began := time.Now()
	if h.Idle > 0 {
		return errors.Join(w.spend(ctx, "Idle", func() error { return sleep(ctx, h.Idle) }), w.checkStreams(began, time.Now()))
	}
	bell := crowd.Bell{First: began.Add(h.Run), Period: h.Run}
	if err := writeJSON(bellFile, bell); err != nil {
		return err
	}
	jobs := newJobs(h.Workers, allOfSize(herdSide, herdSteps))
	for i := range jobs {
		jobs[i].RunTime = h.Run
	}
	b, err := r.witness.Submit(ctx, r.client, "herd", jobs)
	if err != nil {
		return err
	}
	err = w.spend(ctx, "The batch", func() error { return h.follow(ctx, w, b, bell) })
	dropped := w.checkStreams(began, time.Now())
	r.Say("Runs that ended together, in each round: %v.", w.runsByRound(bell))
	if err != nil {
		return errors.Join(err, dropped)
	}
	if err := r.witness.Collect(ctx, r.client, b); err != nil {
		return err
	}
	if h.KillLeader && w.killedAt.IsZero() {
		return errors.New("the batch ended before its peak, so no leader was killed: try more workers")
	}
	w.tellOfPause(b.Last().Results)
	stories, err := r.stories(ctx, b)
	if err != nil {
		return err
	}
	attempts := 0
	for _, story := range stories {
		attempts += len(story.Job.Attempts)
	}
	d := damageTo(stories)
	r.Say("Attempts: %d for %d jobs. %d timed out, and %d left a question unanswered.", attempts, h.Workers, d.timedOut, d.unanswered)
	return dropped
}

// shareCores restarts the nodes on their own cores, and tells them how long a run takes. It returns the other cores.
func (h Herd) shareCores(ctx context.Context, r *rehearsal) ([]int, error) {
	cores := local.Cores()
	if h.NodeCores > 0 && len(cores) <= h.NodeCores*r.Nodes {
		return nil, fmt.Errorf("--node-cores %d takes Linux, and more than %d cores", h.NodeCores, h.NodeCores*r.Nodes)
	}
	for _, node := range r.cluster.Coordinators {
		node.Cores, cores = cores[:h.NodeCores], cores[h.NodeCores:]
	}
	return cores, r.rehearseRuns(ctx, h.Run)
}

func (h Herd) ownerOf(worker int) int { return crowd.OwnerOf(worker, h.Workers, h.Owners) }

func (h Herd) register(ctx context.Context, operator *client.Client) (tokens []string, err error) {
	slots, tokens := make([]uint32, h.Owners), make([]string, h.Owners)
	for i := range h.Workers {
		slots[h.ownerOf(i)]++
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelStories)
	for i := range tokens {
		group.Go(func() (err error) {
			tokens[i], err = operator.AddOwner(ctx, client.Owner{Name: fmt.Sprint("owner-", i+1), Slots: &slots[i]})
			return err
		})
	}
	return tokens, group.Wait()
}

// gather starts the workers, and waits until they have settled on their nodes.
func (h Herd) gather(ctx context.Context, w *herdWatch, dir string, host herdHost, cores []int) error {
	tokens, err := h.register(ctx, w.client)
	if err != nil {
		return err
	}
	return w.spend(ctx, "Enrolling", func() error {
		hosts := (h.Workers + workersPerHost - 1) / workersPerHost
		for i := range hosts {
			host.Tokens = map[string]string{}
			for worker := i; worker < h.Workers; worker += hosts {
				host.Tokens[fmt.Sprint("w", worker+1)] = tokens[h.ownerOf(worker)]
			}
			home := filepath.Join(dir, fmt.Sprint("host-", i+1))
			p := local.Command(w.Binary, home, "", "drill", "herd-host", home+".json")
			p.Cores, w.hosts = cores, append(w.hosts, p)
			if err := errors.Join(writeJSON(home+".json", host), p.Start()); err != nil {
				return err
			}
		}
		return w.awaitSettled(ctx)
	})
}

// follow waits for the batch to end, and kills the leader on the way if it is to.
func (h Herd) follow(ctx context.Context, w *herdWatch, b *promise.Batch, bell crowd.Bell) error {
	leader, err := w.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	// Most jobs are checked in the second round, since a checker is drawn only once the first run has ended.
	shares, peak, endedBefore := []int{10, 50, 90, 99}, bell.After(bell.First), 0
	return w.until(ctx, "the batch to end", func() (int, error) {
		now, err := w.client.Batch(ctx, b.Name)
		if err != nil {
			return 0, err
		}
		ended := int(client.Ended(now))
		for ; len(shares) > 0 && 100*ended >= shares[0]*h.Workers; shares = shares[1:] {
			rings := time.Since(bell.First) / bell.Period
			w.Say("%d%% of the jobs had ended %.1f s after the end of round %d of runs.", shares[0], (time.Since(bell.First) % bell.Period).Seconds(), rings+1)
		}
		switch {
		case !h.KillLeader || !w.killedAt.IsZero():
		case time.Now().Before(peak):
			if endedBefore = ended; time.Until(peak) < time.Second { // at the peak, asking would take too long
				leader, err = w.cluster.Leader(ctx)
			}
		case 100*(ended-endedBefore) >= h.Workers:
			err = w.kill(ctx, leader, b)
		}
		return h.Workers - ended, errors.Join(err, w.crashes())
	})
}
