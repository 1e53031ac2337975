package roster_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A play makes random changes to a roster, among so few names that they often meet.
type play struct {
	roster.Editor
	rand   *rand.Rand
	stored map[string]proto.Message // by kind and key
	tokens []string                 // ids
}

func newPlay(seed uint64) *play {
	p := &play{rand: rand.New(rand.NewPCG(seed, 0)), stored: map[string]proto.Message{}}
	p.Editor = roster.Editor{Roster: p.reload(), Review: func(uint32) {}}
	return p
}

// step stores the records that a change has named, as they are when it is over.
func (p *play) step(change func()) {
	var changed []proto.Message
	p.Changed = func(record proto.Message) { changed = append(changed, record) }
	change()
	for _, record := range changed {
		var key string
		switch r := record.(type) {
		case *pb.Token:
			key = r.Id
		case *ledgerpb.Worker:
			key = fmt.Sprintf("%04d", r.Id)
		case interface{ GetName() string }:
			key = r.GetName()
		}
		p.stored[fmt.Sprintf("%T %s", record, key)] = proto.Clone(record)
	}
}

func records[T any](p *play) roster.Records[T] {
	return func(yield func([]byte, *T) bool) {
		for _, key := range slices.Sorted(maps.Keys(p.stored)) {
			if record, ok := any(proto.Clone(p.stored[key])).(*T); ok && !yield(nil, record) {
				return
			}
		}
	}
}

func (p *play) reload() *roster.Roster {
	return roster.Load(records[pb.Token](p), records[ledgerpb.Party](p), records[ledgerpb.Owner](p), records[ledgerpb.Worker](p))
}

func (p *play) pick(words ...string) string { return words[p.rand.IntN(len(words))] }

func (p *play) digest(among int) []byte {
	digest := sha256.Sum256(fmt.Append(nil, p.rand.IntN(among)))
	return digest[:]
}

func (p *play) anyToken() *pb.Token { return p.TokenByID(p.pick(append(p.tokens, "")...)) }

func (p *play) anyMember() *roster.Member { return p.Member(1 + p.rand.Uint32N(12)) }

func (p *play) remember(digest []byte) {
	if token := p.Token(digest); token != nil {
		p.tokens = append(p.tokens, token.Id)
	}
}

func (p *play) operate() {
	owner, party := p.pick("ada", "bob", "cy", p.anyToken().GetHolder()), p.pick("ada", "campus", "home", "club")
	if owner == "" {
		return
	}
	switch digest := p.digest(1 << 30); p.rand.IntN(8) {
	case 0:
		p.AddToken(&pb.Token{SecretDigest: digest, Role: pb.Role_ROLE_JOIN, Holder: owner})
		p.remember(digest)
	case 1:
		party = p.pick("home", "club")
		p.SetInvited(&ledgerpb.SetInvited{Party: party, Slots: p.rand.Uint32N(9)})
		p.AddToken(&pb.Token{SecretDigest: digest, Role: pb.Role_ROLE_INVITATION, Holder: party, MaxUses: 3})
		p.remember(digest)
	case 2:
		p.SetOwner(&ledgerpb.SetOwner{Name: owner, Party: &party})
	case 3:
		p.SetOwner(&ledgerpb.SetOwner{Name: owner, Slots: new(p.rand.Uint32N(9))})
	case 4:
		p.SetOwner(&ledgerpb.SetOwner{Name: owner, Suspended: new(p.rand.IntN(3) == 0)})
	case 5:
		p.RevokeTokens(&ledgerpb.RevokeTokens{Id: p.anyToken().GetId(), KeepVolunteers: p.rand.IntN(2) == 0})
	default:
		if m := p.anyMember(); m != nil {
			p.TakeAction(&ledgerpb.TakeAction{Worker: m.Id, Action: pb.Action(p.rand.IntN(len(pb.Action_name))), Faults: m.Faults, Key: m.Key})
		}
	}
}

// misbehave does something that a worker can bring about, and returns that worker's party.
func (p *play) misbehave() (party string) {
	token, m := p.anyToken(), p.anyMember()
	switch choice := p.rand.IntN(6); {
	case choice < 3 && token.GetRole() == pb.Role_ROLE_INVITATION:
		digest := p.digest(6)
		p.Volunteer(&ledgerpb.Volunteer{Invitation: token.Id, SecretDigest: digest})
		p.remember(digest)
	case choice < 3 && token != nil:
		p.Enrol(&ledgerpb.Enrol{Owner: token.Holder, Name: p.pick("pc", "laptop", "box"), Key: p.digest(9), Token: token.Id})
		return p.Owner(token.Holder).Party
	case m == nil:
	case choice == 3:
		p.Convict(m)
		return p.Owner(m.Owner).Party
	case choice == 4:
		p.Remove(&ledgerpb.Remove{Workers: []uint32{m.Id}})
	default:
		p.Arrive(&ledgerpb.Arrive{Worker: m.Id})
	}
	return ""
}

func weights(r *roster.Roster) map[string]uint32 {
	byParty := map[string]uint32{}
	for _, p := range r.Parties() {
		byParty[p.Name] = p.Weight()
	}
	return byParty
}

func describe(r *roster.Roster, tokens []string) string {
	var b strings.Builder
	for _, p := range r.Parties() {
		fmt.Fprintln(&b, p.Party)
	}
	for _, id := range tokens {
		fmt.Fprintln(&b, r.TokenByID(id), r.Owner(r.TokenByID(id).Holder))
	}
	for id := uint32(1); r.Member(id) != nil; id++ {
		fmt.Fprintln(&b, r.Member(id).Worker, r.Member(id).Standing())
	}
	return b.String()
}

func TestNoWorkerRaisesAWeightOrLowersAnotherPartys(t *testing.T) {
	lowered := 0
	for seed := range uint64(300) {
		p := newPlay(seed)
		for range 100 {
			p.step(p.operate)
			before, actor := weights(p.Roster), ""
			p.step(func() { actor = p.misbehave() })
			sums := map[string]uint32{}
			for o := range p.Owners() {
				if !o.Suspended && !o.Withdrawn {
					sums[o.Party] += max(o.Slots, 1)
				}
			}
			for party, now := range weights(p.Roster) {
				switch {
				case !p.Invited(party) && now != sums[party]:
					t.Fatalf("seed %d: the weight of %s is %d, and its owners add up to %d", seed, party, now, sums[party])
				case now < before[party] && party == actor && !p.Invited(party):
					lowered++
				case now != before[party]:
					t.Fatalf("seed %d: a worker of %q changed the weight of %s from %d to %d", seed, actor, party, before[party], now)
				}
			}
		}
	}
	if lowered == 0 {
		t.Error("no conviction lowered a weight, so the test shows little")
	}
}

// Two plays make the same changes, and one of them is rebuilt from its records before each.
func TestARestartChangesNothing(t *testing.T) {
	for seed := range uint64(30) {
		steady, restarted := newPlay(seed), newPlay(seed)
		for range 60 {
			for _, p := range []*play{steady, restarted} {
				p.step(p.operate)
				p.step(func() { p.misbehave(); p.misbehave() })
			}
			restarted.Roster = restarted.reload()
			if got, want := describe(restarted.Roster, restarted.tokens), describe(steady.Roster, steady.tokens); got != want {
				t.Fatalf("seed %d: after a restart there is\n%s\nin place of\n%s", seed, got, want)
			}
		}
	}
}

func TestRemovalDoesNotLetAnOwnerEnrolNamesWithoutEnd(t *testing.T) {
	long.Test(t)
	p := newPlay(1)
	p.Changed = func(proto.Message) {}
	invitation, secret := sha256.Sum256([]byte("invitation")), sha256.Sum256([]byte("own"))
	p.SetInvited(&ledgerpb.SetInvited{Party: "home", Slots: 1})
	p.AddToken(&pb.Token{SecretDigest: invitation[:], Role: pb.Role_ROLE_INVITATION, Holder: "home"})
	p.Volunteer(&ledgerpb.Volunteer{Invitation: p.Token(invitation[:]).Id, SecretDigest: secret[:]})
	own := p.Token(secret[:])
	for owner, most := range map[string]int{own.Holder: 48, "north": 300_000} {
		enrolment := func(i int) *ledgerpb.Enrol {
			return &ledgerpb.Enrol{Owner: owner, Name: fmt.Sprint(i), Key: fmt.Append(nil, owner, i), Token: own.Id}
		}
		for i := range most {
			p.Enrol(enrolment(i))
			p.Remove(&ledgerpb.Remove{Workers: []uint32{p.WorkerID(owner, fmt.Sprint(i))}})
		}
		if p.WorkerID(owner, fmt.Sprint(most-1)) == 0 || p.MayEnrol(enrolment(most), 0) == nil || p.MayEnrol(enrolment(0), 0) != nil {
			t.Errorf("%s is not held to %d names, or an old one cannot return", owner, most)
		}
	}
}
