package roster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// defaultMaxWorkers is how many workers an owner may enrol, unless the operator says otherwise.
const defaultMaxWorkers = 50_000

// Removal frees a worker's place, but every node keeps its record. So an owner may use only this many
// names besides those of its places. There are so many volunteers that each gets few.
const spareNames, spareNamesPerVolunteer = 250_000, 2 * workersPerVolunteer

// A worker can take a new key at will, so its record keeps only so many.
const maxFormerKeys = 8

// Why a worker may not enrol.
var (
	ErrRevoked   = errors.New("the token has been revoked")
	ErrSuspended = errors.New("the owner is suspended, and may enrol no new worker")
	ErrConvicted = errors.New("every worker of this volunteer is convicted or quarantined, so it may enrol no new one")
	ErrOwnerFull = errors.New("the owner has as many workers as the operator allows")
	ErrNamesUsed = errors.New("the owner has enrolled as many names as a node keeps; use an earlier name, or ask the operator to raise the owner's --workers")
	ErrNameTaken = errors.New("the name belongs to a worker with another key and another token; use that token, or another name")
)

// A Member is an enrolled worker.
type Member struct {
	*ledgerpb.Worker
	owner  *ledgerpb.Owner
	roster *Roster
	token  *pb.Token // that it enrolled with, if the roster had it then
}

// A worker's name is unique only within its owner, so no owner can take a name that another needs.
type memberName struct{ owner, name string }

// Party returns the name of the party whose word the worker's attempts are.
func (m *Member) Party() string {
	if m.Trusted {
		return Referee
	}
	return m.owner.Party
}

// Member returns a worker by its id, or nil.
func (r *Roster) Member(id uint32) *Member {
	if id == 0 || int(id) > len(r.members) {
		return nil
	}
	return r.members[id-1]
}

// WorkerID returns the id of an owner's worker, or zero.
func (r *Roster) WorkerID(owner, name string) uint32 {
	if m := r.byName[memberName{owner, name}]; m != nil {
		return m.Id
	}
	return 0
}

func (r *Roster) addMember(record *ledgerpb.Worker) *Member {
	m := &Member{record, r.owners[record.Owner], r, r.tokens[record.Token]}
	r.members = append(r.members, m)
	r.byName[memberName{m.Owner, m.Name}] = m
	r.byOwner[m.Owner] = append(r.byOwner[m.Owner], m)
	m.listKeys()
	if len(m.HeldKey) > 0 {
		r.marked = append(r.marked, m)
	}
	return m
}

// MayEnrol returns why an enrolment would be refused, or nil.
func (r *Roster) MayEnrol(c *ledgerpb.Enrol, nowMs int64) error {
	owner, m := r.owners[c.Owner], r.byName[memberName{c.Owner, c.Name}]
	switch {
	case r.TokenRevoked(r.tokens[c.Token]):
		return ErrRevoked
	case m == nil && owner.GetSuspended():
		return ErrSuspended
	case m == nil && owner.GetWithdrawn() && r.Invited(owner.Party):
		return ErrConvicted
	case m == nil && !hasRoom(owner), m != nil && !m.HasPlace():
		return ErrOwnerFull
	case m == nil && len(r.byOwner[c.Owner]) >= r.maxNames(owner):
		return ErrNamesUsed
	case m == nil, m.Token == c.Token, bytes.Equal(m.Key, c.Key):
		return nil
	}
	// So a stolen token reaches only the workers that enrolled with it.
	if first := r.tokens[m.Token]; first != nil && !r.TokenRevoked(first) && !first.Lapsed && !Expired(first, nowMs) {
		return fmt.Errorf("%w. If that token is lost, the operator can free its names with `twinstep token revoke %s`", ErrNameTaken, m.Token)
	}
	return nil
}

// Enrol registers a worker, and reports whether it has a new key. One that is known keeps
// its whole record, so a machine that enrols again with an empty disk keeps its conviction.
func (e Editor) Enrol(c *ledgerpb.Enrol) (rekeyed bool) {
	if e.MayEnrol(c, e.NowMs) != nil {
		return false
	}
	m := e.byName[memberName{c.Owner, c.Name}]
	if m == nil {
		e.register(c.Owner, c.Owner)
		m = e.addMember(&ledgerpb.Worker{
			Id: uint32(len(e.members) + 1), Name: c.Name, Owner: c.Owner, EnrolledMs: e.NowMs, Trusted: c.Owner == Referee,
			Removed: true, // until the next line gives it a place
		})
	}
	e.setRemoved(m, false)
	// The coordinators' own pool has a new key at each start, and no token to steal.
	rekeyed = !bytes.Equal(m.Key, c.Key) && c.Owner != Referee
	m.unlistKeys()
	if rekeyed && len(m.Key) > 0 {
		m.FormerKeys = append(m.FormerKeys[max(0, len(m.FormerKeys)+1-maxFormerKeys):], m.Key)
	}
	m.Key, m.Token, m.Platforms = c.Key, c.Token, c.Platforms
	m.token = e.tokens[c.Token]
	m.listKeys()
	if rekeyed {
		m.Trusted = false // the operator trusted the old key
		m.KeyChanges++
	}
	// No verdict is about this worker, so it is quarantined and not convicted.
	if rekeyed && !m.detained() && slices.ContainsFunc(e.marked, m.resembles) {
		m.Hold = pb.Hold_HOLD_QUARANTINED
	}
	e.review(m)
	return rekeyed
}

// resembles reports whether m is probably a machine that is convicted or quarantined as
// another worker. A machine is known by its key alone. Anybody can take
// a name, and so could have it barred for others.
func (m *Member) resembles(other *Member) bool {
	return bytes.Equal(m.Key, other.HeldKey) || bytes.Equal(m.Key, other.Key)
}

// Removing a worker only frees its place under its owner's limit, and takes it off
// the lists. Its record stays: verdicts still name it, what it has committed still
// counts, and if it returns it has its standing again, a conviction too.

// Expires reports whether a worker is removed automatically once it has been offline for a while. Only the operator
// removes a trusted worker. A convicted or quarantined one keeps its place under its owner's limit, or the owner
// could replace it with a worker of a new name.
func (m *Member) Expires() bool { return !m.Removed && !m.Trusted && !m.detained() }

// HasPlace reports whether a worker has a place under its owner's limit, or can get one.
func (m *Member) HasPlace() bool { return !m.Removed || hasRoom(m.owner) }

func hasRoom(owner *ledgerpb.Owner) bool {
	return owner.GetWorkers() < cmp.Or(owner.GetMaxWorkers(), defaultMaxWorkers)
}

func (r *Roster) maxNames(owner *ledgerpb.Owner) int {
	places := int(cmp.Or(owner.GetMaxWorkers(), defaultMaxWorkers))
	if r.Invited(owner.GetParty()) {
		return places + spareNamesPerVolunteer
	}
	return places + spareNames
}

// Remove frees the places of workers that are gone.
func (e Editor) Remove(c *ledgerpb.Remove) {
	for _, id := range c.Workers {
		if m := e.Member(id); m != nil && m.Owner != Referee {
			e.setRemoved(m, true)
		}
	}
}

// Arrive records a worker's version, and undoes its removal if there was one.
func (e Editor) Arrive(c *ledgerpb.Arrive) {
	if m := e.Member(c.Worker); m != nil && m.HasPlace() {
		m.Version = c.Version
		e.Changed(m.Worker)
		e.setRemoved(m, false)
	}
}

func (e Editor) setRemoved(m *Member, removed bool) {
	if m.Removed == removed {
		return
	}
	if m.Removed = removed; removed {
		m.owner.Workers--
	} else {
		m.owner.Workers++
	}
	e.Changed(m.owner)
	e.review(m)
}
