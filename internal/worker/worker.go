// Package worker is a machine that runs attempts for a cluster.
//
// Every decision is made by package workerside. This package carries them out, with a
// goroutine for each piece of work, a trace store for traces, and one stream to one
// node. Events reach the planner under a single lock, and nothing that holds the
// lock waits for the network or the disk.
//
// A worker's directory holds:
//
//	lock          keeps a second worker out
//	identity.pem  its key and certificate, which the join token can replace
//	nodes         the cluster's addresses, as it last heard them
//	status.json   what it is doing and has done, and paused, what its owner wants (controls.go)
//	traces/       one file for each attempt whose job is still open, finished or not
//	inputs/       a cache of large inputs, of programs, and of the starts of legs
//	waiting.lock  is held while it waits for one of these:
//	twinstep-*    the cluster's version of this program, if the owner follows that (follow.go)
//
// Any of it may be lost at any time. That costs work, and never brings blame.
package worker

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	blobpiece "github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/quota"
	"github.com/twinstep/twinstep/internal/worker/cache"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrRefused means that the cluster will not have this worker, and that asking
// again will not help.
var ErrRefused = errors.New("the cluster refused this worker")

// ErrReplaced is the [ErrRefused] of a worker whose name another has enrolled under.
// If it enrolled again, the two would evict each other for ever.
var ErrReplaced = fmt.Errorf("%w: another worker has just enrolled under its name", ErrRefused)

// Config describes a worker.
type Config struct {
	Token identity.Token
	// Without a Name, it takes its host's, and adds some digits that its key makes unique.
	Name, Dir string
	// Slots is how many attempts it runs at once. Zero means one for each core.
	Slots int
	// It takes only the jobs that keep it within these limits. Zero means none.
	MemoryBytes, DiskBytes uint64
	// DiskIsAmple says that there is room beyond DiskBytes, for files that wait to be reused.
	DiskIsAmple bool
	// A worker that lives in a node asks Room before each write, and reads the node's blobs InPlace. Both are nil for others.
	Room    quota.Budget
	InPlace func(context.Context, *pb.Content) (*os.File, error)
	// It returns by the Deadline, and asks for no run that would outlast that. It also
	// returns once it has held no attempt for IdleExit. Zero means never.
	Deadline time.Time
	IdleExit time.Duration
	// Cache is the URL of its site's cache, or empty.
	Cache string
	// Programs says which builds it runs of the programs that are not built in.
	Programs sandbox.Config
	// Closing Drain makes it give back what it has not started, save the rest and go on with it,
	// stay a little for questions, and return. It does so within Grace, unless that is zero.
	Drain <-chan struct{}
	Grace time.Duration
	// Evicted is like Drain, and brings the time that the machine has left.
	Evicted <-chan time.Duration
	// SharedDir, if set, is where the machines of its owner leave checkpoints for each other (shared.go).
	SharedDir string
	// Controls are nil unless a person looks after this worker through its directory.
	Controls *Controls

	Log    *slog.Logger                       // nil: silent
	Prover func(program.Program) trace.Prover // nil: trace.Honest
	Wrap   func(Link) Link                    // nil: none
}

// A Link is one stream to one node. Send and Receive each have one caller at a
// time. Close is called once, at any moment, and must interrupt both.
type Link interface {
	Send(*pb.Report) error
	Receive() (*pb.Orders, error)
	Close() error
}

// An Uplink is a worker's way to the cluster. The worker retries after any error
// but an [ErrRefused] from a dial or a link.
type Uplink interface {
	// Dial opens a stream to the next node. ctx lasts as long as the stream. A crowded node takes the urgent ones first.
	Dial(ctx context.Context, urgent bool) (Link, error)
	// Upload gives a blob to the node that was dialled last.
	Upload(ctx context.Context, c *pb.Content, data io.ReaderAt) error
	// Deliver is Upload for an output, which may go straight to the bucket. With a list, it leaves out the pieces that the node has.
	Deliver(ctx context.Context, c *pb.Content, list blobpiece.List, data io.ReaderAt) error
	// Find says where a blob's pieces are to be had.
	Find(ctx context.Context, c *pb.Content) (transfer.Fetch, error)
}

// Run enrols if need be, and works until ctx ends or it has drained, when it
// returns nil. It outlasts any outage of the cluster.
func Run(ctx context.Context, cfg Config) error {
	cfg.setDefaults()
	if len(cfg.Token.Nodes) == 0 {
		return errors.New("the token names no coordinator")
	}
	unlock, err := claimDir(cfg)
	if err != nil {
		return err
	}
	defer unlock()
	credentials := loadCredentials(cfg)
	if err := identity.CheckName("worker", credentials.name); err != nil {
		return err
	}
	cfg.Name = credentials.name
	cfg.Log.Info("worker started", "name", credentials.name, "version", identity.Version(), "slots", cfg.Slots,
		"memory", describeLimit(cfg.MemoryBytes), "disk", describeLimit(cfg.DiskBytes), "time_limit", describeDeadline(cfg.Deadline))
	up := newDialer(cfg, credentials)
	defer up.close()
	return work(ctx, cfg, credentials.key, up)
}

// RunOn is [Run] for a worker that the cluster already knows by key, and that
// has its own way to reach it. It uses no token.
func RunOn(ctx context.Context, cfg Config, key ed25519.PrivateKey, up Uplink) error {
	cfg.setDefaults()
	unlock, err := lockDir(cfg)
	if err != nil {
		return err
	}
	defer unlock()
	return work(ctx, cfg, key, up)
}

func (cfg *Config) setDefaults() {
	if cfg.Slots <= 0 {
		cfg.Slots = runtime.GOMAXPROCS(0)
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Prover == nil {
		cfg.Prover = trace.Honest
	}
}

func lockDir(cfg Config) (unlock func(), err error) {
	lock := flock.New(filepath.Join(cfg.Dir, lockFile))
	var locked bool
	if err = os.MkdirAll(cfg.Dir, 0o700); err == nil {
		// [ReadStatus] holds the lock for a moment.
		const patience, retryAfter = 200 * time.Millisecond, 20 * time.Millisecond
		for waited := time.Duration(0); ; waited += retryAfter {
			if locked, err = lock.TryLock(); locked || err != nil || waited >= patience {
				break
			}
			time.Sleep(retryAfter)
		}
	}
	switch {
	case errors.Is(err, syscall.ENOSPC):
		// Had another worker been here, there would be no file to create.
		cfg.Log.Warn("the disk is full, so the directory is not locked", "dir", cfg.Dir)
	case errors.Is(err, errors.ErrUnsupported), errors.Is(err, syscall.ENOLCK):
		cfg.Log.Warn("this file system has no locks, so take care that no other worker uses the directory", "dir", cfg.Dir)
	case err != nil:
		return nil, fmt.Errorf("cannot use the worker's directory: %w", err)
	case !locked:
		return nil, fmt.Errorf("another worker is using %s: give each its own directory", cfg.Dir)
	}
	return func() { lock.Close() }, nil
}

type worker struct {
	cfg        Config
	key        ed25519.PrivateKey
	up         Uplink
	traceStore *tracestore.Store
	inputs     *cache.Cache
	host       *sandbox.Sandbox
	tails      sync.Map // the *printed.Tails of each running attempt, by its id

	ctx           context.Context
	quit          context.CancelFunc
	goroutines    sync.WaitGroup
	sentBytes     atomic.Uint64 // that the status has yet to count
	leaving       atomic.Bool   // as the planner last said
	uploadedBytes atomic.Uint64 // of blobs, in this life
	savingBytes   atomic.Uint64 // of the runs that are being saved, to be set aside

	mu      sync.Mutex
	planner *workerside.Planner
	alarm   *time.Timer
	stops   map[workerside.ID]context.CancelCauseFunc
	allowed map[workerside.ID]chan<- uint64 // for the work that waits for memory
	planned chan struct{}                   // closed by the next plan, for the runs that stand aside; or nil
	traces  map[workerside.ID]*tracestore.Trace
	spools  map[workerside.ID]answerBlobs // by trace
	pieces  map[pieceID]*piece
	stream  *stream // nil between nodes
	tally   tally
	heard   *pb.Orders        // the latest on that stream, or nil
	outage  error             // why the last stream ended
	left    workerside.Reason // empty unless it has drained
}

func work(ctx context.Context, cfg Config, key ed25519.PrivateKey, up Uplink) (err error) {
	noJail := cfg.Programs.NoJail()
	w := &worker{
		cfg: cfg, key: key, up: up,
		planner: workerside.New(workerside.Config{
			Slots: cfg.Slots, MemoryBytes: cfg.memoryForJobs(), DiskBytes: cfg.diskForJobs(),
			Platforms: cfg.Programs.Platforms(), Deadline: cfg.Deadline, IdleExit: cfg.IdleExit, HandsOver: cfg.SharedDir != "", Seed: rand.Uint64(),
			Nodes: len(cfg.Token.Nodes),
		}),
		host:    sandbox.New(cfg.Programs, cfg.Prover),
		stops:   make(map[workerside.ID]context.CancelCauseFunc),
		allowed: make(map[workerside.ID]chan<- uint64),
		traces:  make(map[workerside.ID]*tracestore.Trace),
		pieces:  make(map[pieceID]*piece),
		spools:  make(map[workerside.ID]answerBlobs),
	}
	w.inputs = cache.New(cache.Config{Dir: filepath.Join(cfg.Dir, inputsDir), Find: up.Find, InPlace: cfg.InPlace, Make: w.copyOutput, Needs: w.cacheNeeds, SpareBytes: cfg.diskForCache(), Log: cfg.Log})
	w.ctx, w.quit = context.WithCancel(ctx)
	w.alarm = time.AfterFunc(time.Hour, func() { w.tell(func(time.Time) {}) })

	var found []*tracestore.Trace
	w.traceStore, found = tracestore.Open(filepath.Join(cfg.Dir, tracesDir))
	if n := w.traceStore.Unreadable; n > 0 {
		cfg.Log.Info("deleted traces that were cut short, damaged, or written by another version of twinstep", "files", n)
	}
	w.traceStore.Frugal, w.traceStore.Room = cfg.DiskBytes != 0 && !cfg.DiskIsAmple || cfg.Room != nil, cfg.Room
	for _, t := range found {
		if t.Commitment == nil {
			w.traces[w.planner.Interrupted(t.Task, t.Progress)] = t
			continue
		}
		trace.SignCommitment(key, t.Task, t.Commitment) // the key may be new
		w.traces[w.planner.Found(t.Task, t.Commitment)] = t
	}
	if cfg.Drain != nil || cfg.Evicted != nil {
		w.goroutines.Go(w.awaitDrain)
	}
	if noJail != nil {
		w.goroutines.Go(w.awaitJail)
	}
	w.goroutines.Go(w.logTallies)
	if cfg.SharedDir != "" {
		go w.sweepShared() // nothing waits for it, since the folder may hang
	}
	if cfg.Controls != nil {
		c := newController(w)
		c.update(time.Now()) // before it asks for any work
		w.goroutines.Go(c.keepUpdating)
		defer func() { c.stop(err) }()
	}

	err = w.stayConnected()

	w.mu.Lock()
	w.quit() // under the lock, so that no goroutine starts after it
	w.alarm.Stop()
	w.mu.Unlock()
	w.goroutines.Wait()
	for id := range w.spools {
		w.freeSpool(id)
	}
	w.host.Close()
	w.traceStore.Close()
	if w.left != "" {
		cfg.Log.Info("the worker stops", "reason", w.left)
	}
	if w.tally != (tally{}) {
		w.tally.log(cfg.Log, "work done in all")
	}
	return err
}

func (w *worker) awaitJail() {
	if w.cfg.Programs.AwaitJail(w.ctx) {
		w.cfg.Log.Info("this machine can use the jail now")
		w.tell(func(time.Time) { w.planner.SetPlatforms(w.cfg.Programs.Platforms()) })
	}
}

// awaitDrain may hear both a notice and a signal. The earlier deadline holds.
func (w *worker) awaitDrain() {
	for drain := w.cfg.Drain; ; {
		grace := w.cfg.Grace
		select {
		case <-drain:
			drain = nil
		case grace = <-w.cfg.Evicted:
			w.cfg.Log.Info("the cloud is taking this machine back")
		case <-w.ctx.Done():
			return
		}
		w.cfg.Log.Info("draining: finishing the runs in hand if there is time, and taking no more", "grace", grace)
		w.tell(func(now time.Time) {
			if w.planner.Drain(); grace > 0 {
				w.planner.LeaveBy(now.Add(grace))
			}
		})
	}
}

// tell gives the planner an event, and sets going whatever follows from it.
func (w *worker) tell(event func(now time.Time)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() != nil {
		return
	}
	now := time.Now()
	w.planner.Moved(now, w.inputs.ReceivedBytes(), w.uploadedBytes.Load())
	event(now)
	actions, wake := w.planner.Next(now)
	w.leaving.Store(w.planner.Leaving())
	for _, action := range actions {
		w.do(action)
	}
	if w.planned != nil {
		close(w.planned)
		w.planned = nil
	}
	if wake.IsZero() {
		w.alarm.Stop()
	} else {
		w.alarm.Reset(wake.Sub(now))
	}
}

func (w *worker) do(action workerside.Action) {
	switch a := action.(type) {
	case workerside.Fetch:
		w.begin(a.ID, func(ctx context.Context) ending { return w.fetch(ctx, a) })
	case workerside.Stage:
		w.begin(a.ID, func(ctx context.Context) ending { return w.stage(ctx, a) })
	case workerside.Run:
		from := w.traces[a.Resume]
		delete(w.traces, a.Resume)
		w.begin(a.ID, func(ctx context.Context) ending { return w.run(ctx, a, from) })
	case workerside.Piece:
		w.beginPiece(a)
	case workerside.Probe:
		w.begin(a.ID, func(ctx context.Context) ending { return w.probe(ctx, a) })
	case workerside.Reply:
		from, blobs := w.traces[a.Trace], w.spools[a.Trace]
		w.begin(a.ID, func(ctx context.Context) ending { return w.reply(ctx, a, from, blobs) })
	case workerside.Upload:
		from, disk := w.traces[a.Trace], w.spools[a.Trace].Spool
		w.begin(a.ID, func(ctx context.Context) ending { return w.upload(ctx, a, from, disk) })
	case workerside.Stop:
		w.stops[a.ID](nil)
	case workerside.SetAside:
		w.stops[a.ID](errAside)
	case workerside.Allow:
		w.allowed[a.ID] <- a.Bytes
	case workerside.Free:
		if t := w.traces[a.Trace]; t != nil { // or it could not be kept when its run was set aside
			w.traceStore.Free(t)
		}
		delete(w.traces, a.Trace)
		w.freeSpool(a.Trace)
	case workerside.Send:
		w.send(a.Report)
	case workerside.Move:
		w.stream.end(errSilent)
	case workerside.Leave:
		w.left = a.Reason
		w.quit()
	}
}

func (w *worker) freeSpool(trace workerside.ID) {
	if disk, ok := w.spools[trace]; ok {
		disk.Close()
		delete(w.spools, trace)
	}
}

// An ending tells the planner how a piece of work went.
type ending func(now time.Time)

func (w *worker) begin(id workerside.ID, work func(context.Context) ending) {
	ctx, stop := context.WithCancelCause(w.ctx)
	w.stops[id], ctx = stop, w.withLease(ctx, id)
	w.goroutines.Go(func() {
		defer stop(nil)
		end := work(ctx)
		w.tell(func(now time.Time) {
			delete(w.stops, id)
			delete(w.allowed, id)
			end(now)
		})
	})
}
