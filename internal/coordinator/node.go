// Package coordinator puts one node together.
//
// At its centre is the record: this node's copy of the ledger, and its way into
// the log (record.go). The parts around it are packages of their own. Each declares
// what it needs of the others, and they meet only here.
//
//	auth      who may call what, and how much
//	api       what the lab and the operator ask
//	fleet     the workers that dial this node, and its own pool for trusted replays
//	verifier  the referee: judging answers, setting admission tests
//	blobsync  the blobs that the ledger names
//	leader    the scheduler, which runs only on the leader
//	outage    what this node cannot do just now, through no fault of a worker
//	rollback  how nodes learn that all of their disks are old, and how a revocation outlives a restore
//	monitor   metrics, health checks and the event log
//	timekeeper  where its workers' time goes
//
// Requests reach them through serve.go. They propose commands, and statemachine.go tells
// them what each committed entry has changed.
package coordinator

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/fleet"
	"github.com/twinstep/twinstep/internal/coordinator/leader"
	"github.com/twinstep/twinstep/internal/coordinator/monitor"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/coordinator/timekeeper"
	"github.com/twinstep/twinstep/internal/coordinator/verifier"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/storage/replica/peer"
)

// What a node's directory holds.
const (
	ledgerDir  = "ledger"
	blobsDir   = "blobs"
	replaysDir = "replays"
	// While this file is there, the rest must not pass for a node's disk.
	restoringFile = "restoring"
)

type node struct {
	cfg    *config.Config
	log    *slog.Logger
	record *record

	outages outage.Tracker
	readyAt ledger.Progress // set before the record is ready
	noted   atomic.Uint64   // the index of the log that the list of revoked tokens covers

	bucketRead, witnessed, overdue atomic.Bool // see opening.go

	guard    *auth.Guard
	judge    *rollback.Judge
	notes    *rollback.Notebook
	revoked  *rollback.Revocations
	issuer   *receipt.Issuer
	fleet    *fleet.Fleet
	verifier *verifier.Verifier
	blobSync *blobsync.Syncer
	leader   *leader.Leadership
	monitor  *monitor.Monitor

	timekeeper *timekeeper.Keeper
}

// assemble leaves the record without its replica, which calls on the other parts as it opens.
func assemble(ctx context.Context, cfg *config.Config, dataDir string, programs *sandbox.Sandbox, peers *http.Client, log *slog.Logger) (_ *node, err error) {
	n := &node{cfg: cfg, log: log, record: &record{node: cfg.Node, logWrites: monitor.NewLogWrites()}}
	if n.blobSync, err = blobsync.Open(filepath.Join(dataDir, blobsDir), cfg, n.record, peers, &n.outages, log); err != nil {
		return nil, err
	}
	if n.blobSync.Gate().Secret, err = cfg.CA.GateKey(); err != nil {
		return nil, err
	}
	if n.judge, err = rollback.NewJudge(cfg, dataDir, n.record, log); err != nil {
		return nil, err
	}
	if n.notes, err = rollback.OpenNotebook(ctx, cfg, dataDir, log); err != nil {
		return nil, err
	}
	if n.revoked, err = rollback.OpenRevocations(cfg, dataDir, n.notes, n.record, log); err != nil {
		return nil, err
	}
	if n.issuer, err = receipt.NewIssuer(cfg.CA); err != nil {
		return nil, err
	}
	n.guard = auth.NewGuard(openRecord{n.record, n.whyClosed}, cfg.AdminDigest)
	n.verifier = verifier.New(programs, n.blobSync, n.record, &n.outages, log)
	n.timekeeper = timekeeper.New(cfg.Node, len(cfg.Nodes), n.record)
	sharing := sharingRecord{n.record, n.timekeeper.TakeSheets}
	n.fleet = fleet.New(cfg, sharing, n.verifier, n.timekeeper, &n.outages, log)
	n.fleet.Milestone, n.fleet.WantsHint, n.fleet.AwaitsRevocations = n.judge.Milestone, n.blobSync.WantsHint, n.revoked.Awaited
	n.guard.IsLoose = n.blobSync.IsLoose
	n.blobSync.ChargeUploads(func(uploader string) blob.Origin { return cmp.Or(auth.OriginOf(uploader), n.fleet.OriginOf(uploader)) })
	n.leader = leader.New(cfg, sharing, n.fleet, peers, log)
	n.monitor = &monitor.Monitor{Config: cfg, DataDir: dataDir, Log: log, Ledger: n.record, Blobs: n.blobSync, Fleet: n.fleet, Leader: n.leader, Outages: &n.outages, WhyClosed: n.whyClosed, SlotSeconds: n.timekeeper.Totals}
	return n, nil
}

// Run runs a node until ctx ends or its disk fails. The data directory may be
// intact, old or empty.
func Run(ctx context.Context, cfg *config.Config, dataDir string, log *slog.Logger) error {
	if err := refuseHalfRestored(dataDir); err != nil {
		return err
	}
	if err := replica.CheckFormat(filepath.Join(dataDir, ledgerDir)); err != nil {
		return err
	}
	apiTLS, peerServerTLS, peerClientTLS, err := cfg.CA.NodeTLS(cfg.Node, cfg.Nodes...)
	if err != nil {
		return err
	}
	replicaConfig := replica.Config{
		Cluster: cfg.CA.Pin().String(), Node: cfg.Node, Peers: cfg.ReplicaAddresses(), Moves: cfg.Moves, Dir: filepath.Join(dataDir, ledgerDir),
		ServerTLS: peerServerTLS, ClientTLS: peerClientTLS, Log: log, Override: cfg.Lost, NoMachine: cfg.NoMachine, StateVersion: ledger.StateVersion,
		OnDamage: cfg.OnDamage, OnFailedView: cfg.OnFailedView, Founded: time.Now().After(cfg.FoundBy), HasBucket: cfg.Bucket != nil, Convert: convertLedger,
		FixedSeed: cfg.FixedSeed,
	}
	if err := whileUpgrading(ctx, cfg, apiTLS, log, replicaConfig.AwaitUpgrade); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	listener, err := peer.Listen(cfg.Nodes[cfg.Node-1])
	if err != nil {
		return err
	}
	defer listener.Close()

	cfg.Programs.Steps = new(atomic.Uint64)
	cfg.Programs.Report(log)
	programs := sandbox.New(cfg.Programs, trace.Honest)
	defer programs.Close()
	peerClient := newPeerClient(peerClientTLS)
	defer peerClient.CloseIdleConnections()
	n, err := assemble(ctx, cfg, dataDir, programs, peerClient, log)
	if err != nil {
		return err
	}
	n.monitor.CertificateEnds = time.Now().Add(identity.NodeLifetime)
	replicaConfig.SeenOverrides, replicaConfig.Notebook, replicaConfig.Watch = n.judge.SeenOverrides(), n.notes, peerWatch{n.judge, n.record}
	replicaConfig.Kept, replicaConfig.KeptUpTo, replicaConfig.AmendRestored = n.revoked.Text(), n.noted.Load, n.revoked.Amend
	replicaConfig.Sealed, replicaConfig.Convert, replicaConfig.Forgetting = n.notes.Sealed(), n.upgrade, n.revoked
	n.record.replica, err = replica.Open(replicaConfig, (*stateMachine)(n))
	if err != nil {
		return err
	}
	log.Info("coordinator started", "node", cfg.Node, "address", cfg.Nodes[cfg.Node-1])

	apiTLS.GetConfigForClient = n.fleet.AwaitHandshake
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.serve(ctx, listener, apiTLS) })
	group.Go(func() error { return n.blobSync.Run(ctx) })
	group.Go(func() error { return n.fleet.RunReplays(ctx, filepath.Join(dataDir, replaysDir), n.blobSync) })
	group.Go(func() error { return n.watch(ctx) })
	for _, loop := range []func(context.Context){
		n.fleet.DrainOutbox, n.fleet.GiveTurns, n.fleet.PaceHandshakes, n.leader.Dispatch, n.leader.ExpireWorkers, n.blobSync.TakeInventory, n.blobSync.TendPins, n.blobSync.ProbeBucket,
		n.blobSync.Gate().Run,
		n.leader.PruneDropped, n.leader.KeepChronicle, n.blobSync.ReportLosses, n.blobSync.Settle, n.monitor.LogEvents, n.monitor.TellReadiness,
		n.openToUsers, n.greetBucket, n.timekeeper.Count, n.timekeeper.Log,
		func(ctx context.Context) { n.timekeeper.NoteHoldups(ctx, n.leader.Holdups) },
		func(ctx context.Context) { n.outages.Run(ctx, log) },
		n.leader.RelayHeartbeats, n.keepNotes, n.keepShelved, n.keepBucketNote, n.watchBucket,
		func(ctx context.Context) { n.leader.TimeBatches(ctx, n.verifier.Time) },
		func(ctx context.Context) { n.verifier.SetTests(ctx, n.fleet.WakeAll) },
	} {
		group.Go(func() error { loop(ctx); return nil })
	}
	// After a failure, closing only repeats it.
	if err := cmp.Or(group.Wait(), n.record.replica.Close()); err != nil {
		return fmt.Errorf("node %d has stopped: %w", cfg.Node, err)
	}
	return nil
}

func newPeerClient(tlsConfig *tls.Config) *http.Client {
	const lanes = 64
	return &http.Client{Transport: transfer.WithLanes(&http.Transport{
		TLSClientConfig: tlsConfig, ForceAttemptHTTP2: true, TLSHandshakeTimeout: 5 * time.Second,
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		HTTP2:       &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 3 * time.Second},
	}, lanes)}
}

// watch follows the replica's health. A node that cannot keep up with the log sends
// its workers elsewhere, rather than leave them with orders that go stale.
func (n *node) watch(ctx context.Context) error {
	// A blob that only a silent node may have must not keep the others from serving the rest.
	const blobTimeout = time.Minute
	// An election, or a moment on a slow disk, is no reason to move ten thousand workers.
	const outOfTouchTimeout = 2 * time.Second
	const interval = 100 * time.Millisecond
	missing, fetchedAt, touchedAt := 0, time.Now(), time.Now()
	for notify.Sleep(ctx, notify.UntilBeat(interval)) {
		if err := cmp.Or(n.record.replica.Err(), n.judge.Err()); err != nil {
			return err
		}
		status := n.record.Status()
		if status.InTouch {
			touchedAt = time.Now()
		}
		n.record.adrift.Store(time.Since(touchedAt) > outOfTouchTimeout)
		if time.Since(touchedAt) > outOfTouchTimeout+n.fleet.Pace() {
			n.fleet.Evacuate(interval)
		}
		if n.record.Ready() {
			continue
		}
		if now := n.blobSync.Missing(); now != missing || status.State == replica.Recovering {
			missing, fetchedAt = now, time.Now()
		}
		if status.State != replica.Recovering && (!n.blobSync.Fetching() || time.Since(fetchedAt) > blobTimeout) {
			if n.begin(ctx) == nil { // otherwise the node stops, or tries again
				n.log.Info("ready to serve", "applied", status.Applied, "missing_blobs", missing)
				n.record.ready.Store(true)
			}
		}
	}
	return nil
}

// begin is the last step of a start, once the node has caught up.
func (n *node) begin(ctx context.Context) error {
	if n.cfg.LostMajority() || n.revoked.Forgot() {
		// Perhaps only the bucket has a revocation now. A restore has seen to that already, and naming every node gives the bucket up.
		if err := n.revoked.SetAwaited(!n.cfg.LostAll() && !n.judge.OnTrial()); err != nil {
			return err
		}
	}
	if len(n.cfg.Lost) > 0 || n.revoked.Forgot() {
		if err := n.revoked.RevokeAgain(ctx); err != nil {
			return err
		}
	}
	givenUp := ""
	if n.cfg.LostMajority() {
		givenUp = n.record.History()
	}
	if err := n.judge.Begin(ctx, n.notes.Shelved(givenUp)...); err != nil {
		return err
	}
	n.revoked.DropUnusedOperator()
	if n.revoked.SaveUnlessOnTrial(n.judge) == nil { // if either fails, so does each answer
		_ = n.record.replica.Note(false)
	}
	n.readyAt = n.progress()
	return nil
}
