package replica

import "context"

// A majority that was out of reach during a restore may come back, and then two histories could confirm writes. So nodes of
// different histories show each other their milestones. What follows from one is for their [Watch] to say.

// A Watch is the part of a node that judges other histories, and decides when users are served. No method may block.
type Watch interface {
	// MilestoneForRivals is "" until the node has caught up.
	MilestoneForRivals() string
	// Meet takes the milestone of a running node of another history.
	Meet(milestone string)
	Serving() bool
}

// meetCaller hears a caller of another history, and returns the milestone to answer with.
func (r *Replica) meetCaller(q *request) (milestone string, rival bool) {
	if own := r.History(); r.cfg.Watch == nil || own == "" || q.History == "" || q.History == own {
		return "", false
	}
	milestone = r.milestoneUnlessStopped()
	r.meetUnlessStopped(q.Milestone)
	return milestone, true
}

// PeerServes reports whether another node of this history serves users.
func (r *Replica) PeerServes(ctx context.Context) bool {
	return r.someReport(ctx, 1, func(peer report) bool { return peer.Serving })
}

// someReport reports whether so many other nodes of this history say something.
func (r *Replica) someReport(ctx context.Context, needed int, says func(report) bool) bool {
	return r.holdsForSome(ctx, needed, func(ctx context.Context, l *link) bool {
		answer, err := l.report.do(ctx)
		return err == nil && answer.Report.History == r.History() && says(answer.Report)
	})
}

// meetUnlessStopped is needed because the watch reads the ledger, and an answer can arrive after [Replica.Close] has closed that.
func (r *Replica) meetUnlessStopped(milestone string) {
	r.meeting.RLock()
	defer r.meeting.RUnlock()
	if !r.meetsNobody {
		r.cfg.Watch.Meet(milestone)
	}
}

func (r *Replica) milestoneUnlessStopped() string {
	r.meeting.RLock()
	defer r.meeting.RUnlock()
	if r.meetsNobody {
		return ""
	}
	return r.cfg.Watch.MilestoneForRivals()
}
