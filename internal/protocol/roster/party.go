package roster

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Party is a group of owners that count as one voice. An owner is a party by itself,
// under its own name, unless the operator says otherwise. The volunteers who join by an
// invitation are in an invited party.
type Party struct {
	*ledgerpb.Party
	owners map[string]bool
	place  int
}

// Place returns the party's index in [Roster.Parties]. A new party can change that.
func (p *Party) Place() int { return p.place }

// Weight returns the party's share in every draw, in slots.
//
// The colluders' odds rest on the weights, so only the operator's commands raise one.
// A worker can lower the weight of its own party, by being proven wrong, and can change
// no other. Nothing that a volunteer does changes the weight of an invited party.
func (p *Party) Weight() uint32 { return p.Slots }

// InDoubt reports whether the results in which the party goes first are recalled. Package
// trust has the reasons.
func (p *Party) InDoubt() bool { return p.Invited || p.Doubt > 0 }

// Party returns a party, or nil. The referee is not a party.
func (r *Roster) Party(name string) *Party { return r.partyNamed[name] }

// PartyOf returns the party that an owner is in, or nil.
func (r *Roster) PartyOf(owner string) *Party { return r.Party(r.owners[owner].GetParty()) }

// Parties returns every party, sorted by name. One whose owners have all moved away
// stays, with no weight.
func (r *Roster) Parties() []*Party { return r.parties }

// Invited reports whether there is an invited party of this name.
func (r *Roster) Invited(party string) bool {
	p := r.Party(party)
	return p != nil && p.Invited
}

// Independent reports whether two parties may check each other. The referee is
// independent of every party. Anybody can volunteer under any number of names and with
// any invitation, so all invited parties together may be one person.
func (r *Roster) Independent(a, b string) bool { return a != b && !(r.Invited(a) && r.Invited(b)) }

// MayStart reports whether a party may be given the first attempt of a job. Volunteers
// only check: what they started would need two runs by other parties in place of one.
func (r *Roster) MayStart(party string) bool {
	p := r.Party(party)
	return p == nil || !p.Invited && p.Weight() > 0
}

// AnyMember reports whether a worker of one of a party's owners passes a test. They are
// tested in no fixed order.
func (r *Roster) AnyMember(p *Party, test func(*Member) bool) bool {
	for owner := range p.owners {
		if slices.ContainsFunc(r.byOwner[owner], test) {
			return true
		}
	}
	return false
}

// Owner returns an owner, or nil.
func (r *Roster) Owner(name string) *ledgerpb.Owner { return r.owners[name] }

// Owners yields every owner, in no fixed order.
func (r *Roster) Owners() iter.Seq[*ledgerpb.Owner] { return maps.Values(r.owners) }

func (r *Roster) addParty(record *ledgerpb.Party) {
	p := &Party{Party: record, owners: map[string]bool{}}
	at, _ := slices.BinarySearchFunc(r.parties, p.Name, func(p *Party, name string) int { return cmp.Compare(p.Name, name) })
	r.parties, r.partyNamed[p.Name] = slices.Insert(r.parties, at, p), p
	for ; at < len(r.parties); at++ {
		r.parties[at].place = at
	}
}

// SetInvited declares the weight of an invited party, which may be new.
func (e Editor) SetInvited(c *ledgerpb.SetInvited) {
	if e.Party(c.Party) == nil && c.Party != Referee {
		e.addParty(&ledgerpb.Party{Name: c.Party, Invited: true})
	}
	if p := e.Party(c.Party); e.Invited(c.Party) {
		p.Slots = c.Slots
		e.Changed(p.Party)
	}
}

// SetOwner changes what the command sets. An owner that is new needs a party.
func (e Editor) SetOwner(c *ledgerpb.SetOwner) {
	if e.owners[c.Name] == nil && c.GetParty() == "" || c.Name == Referee || c.GetParty() == Referee {
		return
	}
	owner := e.register(c.Name, c.GetParty())
	e.changeOwner(owner, func() {
		owner.Party = cmp.Or(c.GetParty(), owner.Party)
		if c.MaxWorkers != nil {
			owner.MaxWorkers = *c.MaxWorkers
		}
		if c.Interchangeable != nil {
			owner.Interchangeable = *c.Interchangeable
		}
		owner.Interchangeable = owner.Interchangeable && !e.Invited(owner.Party)
		if c.Slots != nil {
			owner.Slots, owner.Withdrawn = cmp.Or(*c.Slots, owner.Slots), *c.Slots == 0
		}
		if c.Suspended != nil {
			if owner.Suspended = *c.Suspended; !owner.Suspended {
				owner.SparedAt, owner.SearchedForMs = 0, nil
			}
		}
	})
	if p := e.Party(owner.Party); c.Suspended != nil && !owner.Suspended {
		p.Doubt, p.DoubtHorizon = 0, 0 // the operator has decided
		e.Changed(p.Party)
	}
	e.review(e.byOwner[owner.Name]...)
}

// register returns an owner. If it is new, it joins the party.
func (e Editor) register(name, party string) *ledgerpb.Owner {
	if e.owners[name] == nil {
		owner := &ledgerpb.Owner{Name: name}
		e.owners[name] = owner
		e.changeOwner(owner, func() { owner.Party = party })
	}
	return e.owners[name]
}

// withdraw takes an owner out of its party's weight, or brings it back. It is withdrawn
// when its last machine is convicted or quarantined, or its last join token is revoked.
// A new machine does not bring it back, because then a worker could raise a weight.
func (e Editor) withdraw(owner *ledgerpb.Owner, withdrawn bool) {
	e.changeOwner(owner, func() { owner.Withdrawn = withdrawn })
}

// changeOwner makes a change to an owner, and keeps the weights of the parties true to it.
func (e Editor) changeOwner(owner *ledgerpb.Owner, change func()) {
	if p := e.Party(owner.Party); p != nil {
		if delete(p.owners, owner.Name); !p.Invited {
			p.Slots -= weightOf(owner)
			e.Changed(p.Party)
		}
	}
	change()
	e.Changed(owner)
	if e.Party(owner.Party) == nil && owner.Party != Referee {
		e.addParty(&ledgerpb.Party{Name: owner.Party})
	}
	if p := e.Party(owner.Party); p != nil {
		if p.owners[owner.Name] = true; !p.Invited {
			p.Slots += weightOf(owner)
			e.Changed(p.Party)
		}
	}
}

// weightOf returns what an owner adds to the weight of a party that is not invited.
func weightOf(owner *ledgerpb.Owner) uint32 {
	if owner.Suspended || owner.Withdrawn {
		return 0
	}
	return max(owner.Slots, 1)
}
