package replica

import (
	"context"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// engine is one run of Raft. Installing a snapshot ends it and starts another.
type engine struct {
	*raft.Raft
	ctx    context.Context
	cancel context.CancelFunc
	inbox  chan raft.RPC
	groups groups
}

// Raft knows nodes by number alone, so their addresses are free to change.
func raftID(node int) string { return strconv.Itoa(node) }

func nodeOf(id raft.ServerID) int {
	node, _ := strconv.Atoi(string(id)) // the empty id, for no node, gives 0
	return node
}

// startRaft needs r.installing to be held.
func (r *Replica) startRaft() {
	e := &engine{inbox: make(chan raft.RPC)}
	e.ctx, e.cancel = context.WithCancel(r.ctx)
	config := &raft.Config{
		ProtocolVersion:    raft.ProtocolVersionMax,
		LocalID:            raft.ServerID(raftID(r.cfg.Node)),
		HeartbeatTimeout:   r.tuning.silence,
		LeaderLeaseTimeout: r.tuning.silence,
		ElectionTimeout:    r.tuning.silence * 3 / 2, // room for two slow fsyncs in a row
		CommitTimeout:      r.tuning.silence / 2,     // only a fallback for sendCommits
		MaxAppendEntries:   maxBatchProposals,
		BatchApplyCh:       true,
		NoLegacyTelemetry:  true,
		Logger:             hclog.New(&hclog.LoggerOptions{Level: hclog.Warn, Output: raftChatter{r}, DisableTime: true}),

		SnapshotInterval:         time.Hour,
		SnapshotThreshold:        math.MaxUint64,
		NoSnapshotRestoreOnStart: true,
	}
	var err error
	if e.Raft, err = raft.NewRaft(config, fsm{r}, r.disk.Log, r.disk.Log, snapshots{r}, transport{r, e}); err != nil {
		e.cancel()
		r.fail(err)
		return
	}
	e.RegisterObserver(raft.NewObserver(nil, false, func(*raft.Observation) bool {
		r.observed.Notify()
		return false
	}))
	r.engine.Store(e)
	r.observed.Notify()
}

func (r *Replica) stopRaft() {
	if e := r.engine.Swap(nil); e != nil {
		e.cancel()
		_ = e.Shutdown().Error() // it only waits
		r.observed.Notify()
	}
}

// raftChatter demotes Raft's warnings, which repeat for as long as a node is down.
type raftChatter struct{ *Replica }

func (c raftChatter) Write(line []byte) (int, error) {
	c.cfg.Log.Debug("raft: " + strings.TrimSpace(string(line)))
	return len(line), nil
}

func (e *engine) leads(term uint64) bool {
	return e.CurrentTerm() == term && e.State() == raft.Leader && e.CurrentTerm() == term
}

// deliver passes a message to Raft's main loop and waits for the response.
func (e *engine) deliver(message any) (any, error) {
	responses := make(chan raft.RPCResponse, 1)
	select {
	case e.inbox <- raft.RPC{Command: message, RespChan: responses}:
	case <-e.ctx.Done():
		return nil, errRecovering
	}
	select {
	case response := <-responses:
		return response.Response, response.Error
	case <-e.ctx.Done():
		return nil, context.Cause(e.ctx)
	}
}

func deliverFor[Response any](e *engine, message any) (*Response, error) {
	response, err := e.deliver(message)
	if err != nil {
		return nil, err
	}
	return response.(*Response), nil
}

func (r *Replica) raftHeader() raft.RPCHeader {
	id := []byte(raftID(r.cfg.Node))
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: id, Addr: id}
}
