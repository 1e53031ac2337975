package replica

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

var errRecovering = fmt.Errorf("%w: this node is recovering", errRefused)

// A proposal that a stalled link has held up may arrive when its proposer has long given up, and undo what
// was done since. If the proposer is still waiting, it sends it again.
const staleAfter = 15 * time.Second

var errStale = fmt.Errorf("%w: the proposal has been on its way for too long", errRefused)

// now is the time since 1970. It never steps, whatever is done to the machine's clock.
func (r *Replica) now() time.Duration {
	return time.Duration(r.started.UnixNano()) + time.Since(r.started)
}

func (r *Replica) noteClock(q *request) {
	for _, l := range r.links {
		if l.node == q.From {
			l.heard.Store(int64(q.Sent))
		}
	}
}

// handle answers another node.
func (r *Replica) handle(q *request, body io.ReadCloser) *reply {
	answer, err := r.answerUnlessReplaced(q, func() (reply, error) { return r.answer(q, body) })
	if errors.Is(err, errRefused) {
		answer = reply{Refused: err.Error(), Seats: answer.Seats}
	} else if err != nil {
		answer = reply{Failed: err.Error(), Seats: answer.Seats}
	}
	answer.Milestone, answer.Rival = r.meetCaller(q)
	return &answer
}

func (r *Replica) answer(q *request, body io.ReadCloser) (a reply, err error) {
	e := r.engine.Load()
	switch {
	case q.To != r.cfg.Node:
		err = fmt.Errorf("%w: this is node %d, not node %d", errRefused, r.cfg.Node, q.To)
	case q.Nodes != len(r.cfg.Peers):
		a.Report, err = r.answerOtherSize(q)
	case q.Report:
		a.Report = r.report()
	case e == nil:
		err = errRecovering
	case q.History != r.disk.Log.Identity().History:
		err = fmt.Errorf("%w: this node holds another cluster's data", errRefused)
	case q.WriteTime && !r.floor.Load().admitsPreVote(r.disk.Log.Last()):
		err = errRecovering // however fast, it could not take over
	case q.WriteTime:
		a.WriteTime = r.tellWriteTime()
	case q.Barrier:
		a.Position, err = r.barrier(r.ctx)
	case q.ReadIndex:
		a.Position, err = r.confirmLead()
	case q.Propose != nil && r.now()-q.Heard > staleAfter:
		err = errStale
	case q.Propose != nil:
		a.Outcomes, err = r.commit(r.ctx, q.Propose, q.Urgent)
	case q.Append != nil:
		r.noteClock(q)
		a.Append, err = r.receiveAppend(e, q.Append)
	case q.PreVote != nil:
		a.PreVote, err = r.receivePreVote(e, q.PreVote)
	case q.Vote != nil:
		a.Vote, err = r.receiveVote(e, q.Vote)
	case q.Snapshot != nil:
		a.Snapshot, err = r.receiveSnapshot(q.Snapshot.Term, body)
	default:
		err = fmt.Errorf("%w: unknown request", errRefused)
	}
	return a, err
}

func (r *Replica) receivePreVote(e *engine, q *raft.RequestPreVoteRequest) (*raft.RequestPreVoteResponse, error) {
	candidate := store.Position{Term: q.LastLogTerm, Index: q.LastLogIndex}
	if !r.floor.Load().admitsPreVote(candidate) {
		return &raft.RequestPreVoteResponse{Term: e.CurrentTerm()}, nil
	}
	// Raft refuses for as long as it believes in the old leader, and may take two
	// more silences to look. A pre-vote binds nobody, so it can be given here.
	if r.leaderIsSilent() && q.Term > e.CurrentTerm() && candidate.Reaches(r.disk.Log.Last()) {
		return &raft.RequestPreVoteResponse{Term: q.Term, Granted: true}, nil
	}
	return deliverFor[raft.RequestPreVoteResponse](e, q)
}

func (r *Replica) receiveVote(e *engine, q *raft.RequestVoteRequest) (*raft.RequestVoteResponse, error) {
	if !r.floor.Load().admitsVote(q.Term, store.Position{Term: q.LastLogTerm, Index: q.LastLogIndex}) {
		return &raft.RequestVoteResponse{Term: e.CurrentTerm()}, nil
	}
	// All that this flag does is to lift that same refusal.
	q.LeadershipTransfer = q.LeadershipTransfer || r.leaderIsSilent()
	return deliverFor[raft.RequestVoteResponse](e, q)
}

func (r *Replica) receiveAppend(e *engine, q *raft.AppendEntriesRequest) (*raft.AppendEntriesResponse, error) {
	if q.Term >= e.CurrentTerm() {
		r.contact.at.Store(new(time.Now()))
		r.contact.hungUp.Store(false)
		if q.LeaderCommitIndex > 0 {
			r.contact.commit.Store(q.LeaderCommitIndex)
		}
	}
	if leadership := r.leadership.Load(); isHeartbeat(q) && leadership.leader == nodeOf(raft.ServerID(q.ID)) && leadership.term == q.Term && e.CurrentTerm() == q.Term {
		// This heartbeat is no news, so answer it without waiting for the main loop:
		// a slow fsync there must not cost the leader its place. The answer promises
		// nothing, since reads do not rest on heartbeats.
		select {
		case e.inbox <- raft.RPC{Command: q, RespChan: make(chan raft.RPCResponse, 1)}:
		default: // it is busy with an append, which counts as contact too
		}
		return &raft.AppendEntriesResponse{Term: q.Term, Success: true}, nil
	}
	// The library would commit up to the end of this node's log, though only the
	// part up to the end of this request is known to match the leader's.
	q.LeaderCommitIndex = min(q.LeaderCommitIndex, endOf(q).Index)
	response, err := deliverFor[raft.AppendEntriesResponse](e, q)
	if err == nil && !response.Success && q.PrevLogEntry <= response.LastLog {
		// The logs conflict. Send the leader straight back to where they must
		// agree, or it would search one entry at a time.
		response.LastLog = max(e.CommitIndex(), e.AppliedIndex())
	}
	return response, err
}
