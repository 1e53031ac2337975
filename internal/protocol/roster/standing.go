package roster

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Standing says what a worker may do, and why.
type Standing struct {
	State string
	// Reason is one word. It is empty for an active worker.
	Reason string
}

// The three states of a standing.
const (
	// Active workers get work, and their word counts.
	Active = "active"
	// Limited workers get less work or none, and their word counts.
	Limited = "limited"
	// Barred workers get no work, and their word counts in favour of no root.
	Barred = "barred"
)

// Standing returns a worker's standing. Of several reasons it gives the gravest.
func (m *Member) Standing() Standing {
	switch reason := m.whyBarred(); {
	case reason != "":
		return Standing{Barred, reason}
	case m.Removed:
		return Standing{Limited, "removed"}
	case m.Hold == pb.Hold_HOLD_DRAINED:
		return Standing{Limited, "drained"}
	case m.Doubted():
		return Standing{Limited, "doubted"}
	case !m.Trusted && m.roster.Party(m.Party()).Weight() == 0:
		return Standing{Limited, "no-weight"}
	case m.Drifting() && !m.hasDiffered():
		return Standing{Limited, "cannot-run"}
	case m.Drifting():
		return Standing{Limited, "drift"}
	case m.Suspect():
		return Standing{Limited, "timeouts"}
	}
	return Standing{State: Active}
}

func (m *Member) whyBarred() string {
	switch {
	case m.Hold == pb.Hold_HOLD_CONVICTED:
		return "convicted"
	case m.Hold == pb.Hold_HOLD_QUARANTINED:
		return "quarantined"
	case m.owner.Suspended:
		return "suspended"
	case m.Revoked():
		return "revoked"
	}
	return ""
}

// Barred reports whether that is the worker's state.
func (m *Member) Barred() bool { return m.whyBarred() != "" }

// Doubted reports whether a worker's owner has vouched for a wrong result that a drift may explain. It still works.
func (m *Member) Doubted() bool { return Accused(m.owner) && !m.owner.Suspended }

// Accused reports whether an owner is suspended or doubted, and has vouched for a wrong result. Only the operator ends that.
func Accused(owner *ledgerpb.Owner) bool {
	return owner.GetWrongResults() > 0 && (owner.Suspended || owner.SparedAt > 0)
}

// Revoked reports whether the token that a worker enrolled with is revoked.
func (m *Member) Revoked() bool {
	if m.token != nil { // the scheduler asks this of every worker, again and again
		return m.roster.TokenRevoked(m.token)
	}
	return m.roster.TokenRevoked(m.roster.tokens[m.Token])
}

// Suspect reports whether a worker has earned enough suspicion to get less work.
func (m *Member) Suspect() bool { return m.SuspicionMilli >= reputation.Suspect }

// ConvictedUnderAnyName reports whether a worker is convicted, or is quarantined as the same machine as one that is.
func (m *Member) ConvictedUnderAnyName() bool {
	convicted := func(other *Member) bool {
		// The keys that were noted at the holds stay, whatever key either name has taken since.
		return other.Hold == pb.Hold_HOLD_CONVICTED && (m.resembles(other) || len(m.HeldKey) > 0 && bytes.Equal(m.HeldKey, other.HeldKey))
	}
	return m.Hold == pb.Hold_HOLD_CONVICTED || m.Hold == pb.Hold_HOLD_QUARANTINED && slices.ContainsFunc(m.roster.marked, convicted)
}

func (m *Member) detained() bool {
	return m.Hold == pb.Hold_HOLD_CONVICTED || m.Hold == pb.Hold_HOLD_QUARANTINED
}

// TakeAction does to a worker what the operator has asked for.
func (e Editor) TakeAction(c *ledgerpb.TakeAction) {
	m := e.Member(c.Worker)
	if m == nil {
		return
	}
	switch c.Action {
	case pb.Action_ACTION_DRAIN:
		// A milder hold never replaces a graver one.
		m.Hold = cmp.Or(m.Hold, pb.Hold_HOLD_DRAINED)
	case pb.Action_ACTION_QUARANTINE:
		e.detain(m, pb.Hold_HOLD_QUARANTINED)
	case pb.Action_ACTION_REINSTATE:
		if m.Faults == c.Faults {
			e.pardon(m)
		}
	case pb.Action_ACTION_TRUST:
		m.Trusted = m.Trusted || bytes.Equal(m.Key, c.Key) && !m.Barred() && !m.Doubted()
	case pb.Action_ACTION_UNTRUST:
		m.Trusted = m.Owner == Referee // the coordinators' own pool has no other owner
	}
	e.review(m)
}

// Convict records a fault verdict on a worker.
func (e Editor) Convict(m *Member) {
	m.Faults++
	e.Changed(m.Worker)
	if m.Hold != pb.Hold_HOLD_CONVICTED {
		e.detain(m, pb.Hold_HOLD_CONVICTED)
		e.review(m)
	}
}

// Distrust takes the operator's trust from the workers of a doubted owner. It may really have colluded, and a trusted worker overrules others.
func (e Editor) Distrust(owner *ledgerpb.Owner) {
	for _, m := range e.byOwner[owner.Name] {
		if m.Trusted {
			m.Trusted = false
			e.review(m)
		}
	}
}

// detain convicts or quarantines a worker. It notes the key, so that the hold follows
// that key under whatever name it turns up.
func (e Editor) detain(m *Member, hold pb.Hold) {
	if m.Hold != pb.Hold_HOLD_CONVICTED {
		m.Hold = hold
	}
	m.Trusted = m.Owner == Referee
	if len(m.HeldKey) == 0 && len(m.Key) > 0 {
		m.HeldKey, e.marked = m.Key, append(e.marked, m)
	}
	for _, other := range m.OtherNames() {
		if other.detained() {
			continue
		}
		if other.Owner == m.Owner {
			e.detain(other, pb.Hold_HOLD_QUARANTINED)
		} else { // no worker may lower another party's weight
			other.Hold, other.Trusted = pb.Hold_HOLD_QUARANTINED, false
		}
		e.review(other)
	}
	if !slices.ContainsFunc(e.byOwner[m.Owner], func(other *Member) bool { return !other.detained() }) {
		e.withdraw(m.owner, true)
	}
}

// pardon gives a worker a fresh start. Its faults and its drift stay on record.
func (e Editor) pardon(m *Member) {
	// Reinstating a worker that was only drained must not restore an owner's weight, which the operator may have
	// withdrawn.
	if m.detained() {
		e.withdraw(m.owner, false)
	}
	m.Hold, m.SuspicionMilli, m.HeldKey = pb.Hold_HOLD_UNSPECIFIED, 0, nil
	e.marked = slices.DeleteFunc(e.marked, func(other *Member) bool { return other == m })
}
