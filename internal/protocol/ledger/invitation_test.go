package ledger_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// invite returns the id of a new invitation to a party of ten slots.
func (y *yard) invite(party, secret string, uses uint32, expiresMs int64) string {
	digest := sha256.Sum256([]byte(secret))
	y.do(&ledgerpb.SetInvited{Party: party, Slots: 10})
	y.do(&pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_INVITATION, Holder: party, MaxUses: uses, ExpiresMs: expiresMs})
	return y.Token(digest[:]).GetId()
}

// exchange presents an invitation with a volunteer's own secret, and returns its token or why it has none.
func (y *yard) exchange(invitation, secret string) (*pb.Token, error) {
	digest := sha256.Sum256([]byte(secret))
	c := &ledgerpb.Volunteer{Invitation: invitation, SecretDigest: digest[:]}
	err := y.MayVolunteer(c, y.NowMs)
	y.do(c)
	return y.Token(digest[:]), err
}

// volunteer seats a player, whose key is its secret.
func (y *yard) volunteer(invitation, secret, name string, p Player) *ledger.Worker {
	y.t.Helper()
	own, err := y.exchange(invitation, secret)
	if err != nil {
		y.t.Fatal(err)
	}
	y.Seat(own.Holder, name, p)
	return y.enrol(own.Holder, name, secret, own.Id)
}

func (y *yard) wantRefusal(invitation, secret string, want error) {
	y.t.Helper()
	uses := y.TokenByID(invitation).GetUses()
	if _, err := y.exchange(invitation, secret); !errors.Is(err, want) || y.TokenByID(invitation).GetUses() != uses {
		y.t.Fatalf("%s got %v, want %v and no use of the invitation", secret, err, want)
	}
}

func TestVolunteersWithOneNameAreDifferentOwnersAndChangeNoWeight(t *testing.T) {
	y := newYard(t)
	invitation := y.invite("home", "invitation", 0, 0)
	ada, eve := y.volunteer(invitation, "ada", "laptop", truthful), y.volunteer(invitation, "eve", "laptop", liar)
	if ada.Owner == eve.Owner || string(ada.Key) != "ada" || eve.Party() != "home" {
		t.Fatalf("they are %v and %v", ada.Worker, eve.Worker)
	}
	y.finish(y.start(y.join("north", "n", truthful), eve))
	y.want(eve, "convicted")
	y.want(ada, "")
	y.do(&ledgerpb.SetOwner{Name: ada.Owner, Slots: new(uint32(500)), Suspended: new(true)})
	y.wantWeight("home", 10, "with every volunteer barred")
}

func TestAnInvitationExpiresAndIsUsedUp(t *testing.T) {
	y := newYard(t)
	invitation := y.invite("home", "invitation", 2, y.NowMs+1000)
	ada := y.volunteer(invitation, "ada", "a", truthful)
	y.wantRefusal(invitation, "ada", nil) // a repeated request is no second use
	y.volunteer(invitation, "bob", "b", truthful)
	y.wantRefusal(invitation, "cy", roster.ErrUsedUp)
	y.wantRefusal(invitation, "bob", nil)

	brief := y.invite("home", "brief", 0, y.NowMs+1000)
	y.NowMs += 1000
	y.wantRefusal(brief, "cy", roster.ErrRevoked)
	y.want(ada, "")
	if y.enrol(ada.Owner, "a", "new disk", ada.Token); string(ada.Key) != "new disk" {
		t.Fatal("a volunteer's own token ended with the invitation")
	}
	for i := range 20 {
		y.enrol(ada.Owner, fmt.Sprint("more", i), fmt.Sprint("key", i), ada.Token)
	}
	if workers := y.Owner(ada.Owner).Workers; workers != 16 {
		t.Errorf("one use of the invitation brought %d workers", workers)
	}
}

func TestRevokingAnInvitationBarsItsVolunteersUntilTheyComeWithAnother(t *testing.T) {
	y := newYard(t)
	leaked, closed := y.invite("home", "leaked", 0, 0), y.invite("home", "closed", 0, 0)
	ada, bob, eve := y.volunteer(leaked, "ada", "a", truthful), y.volunteer(closed, "bob", "b", truthful), y.volunteer(leaked, "eve", "e", truthful)
	agreed := y.commit(y.start(y.join("north", "n", truthful), ada))
	y.do(&ledgerpb.RevokeTokens{Id: closed, KeepVolunteers: true})
	y.do(&ledgerpb.RevokeTokens{Owner: eve.Owner})
	y.do(&ledgerpb.RevokeTokens{Id: leaked})
	y.want(ada, "revoked")
	y.want(bob, "")
	y.wantRefusal(leaked, "cy", roster.ErrRevoked)
	y.wantRefusal(closed, "cy", roster.ErrRevoked)
	if y.finish(agreed).Result != nil || y.enrol(ada.Owner, "second", "key", ada.Token) != nil {
		t.Fatal("its word still counts, or its token still enrols")
	}

	fresh := y.invite("home", "fresh", 0, 0)
	y.wantRefusal(fresh, "eve", roster.ErrRevoked)
	y.wantRefusal(y.invite("club", "other party", 0, 0), "ada", roster.ErrOtherParty)
	if y.exchange(fresh, "ada"); y.finish(agreed).Result == nil {
		t.Fatal("its word does not count again")
	}
}

func TestAnInvitationGivesNoWayIntoARegisteredPartyOrOwner(t *testing.T) {
	y := newYard(t)
	north := y.join("north", "n", truthful)
	if y.invite("north", "invitation to north", 0, 0) != "" || y.Party("north").Invited {
		t.Fatal("a registered party took an invitation")
	}
	invitation := y.invite("home", "invitation", 0, 0)
	y.wantRefusal(north.Token, "eve", roster.ErrRevoked)
	y.wantRefusal(invitation, "north", roster.ErrOtherParty) // the secret of north's join token
	y.wantRefusal(invitation, "invitation", roster.ErrOtherParty)

	// A secret whose digest begins as a volunteer's does gives neither its token nor its name.
	victim, _ := y.exchange(invitation, "ada")
	for _, shared := range []int{6, 8} {
		forged := &ledgerpb.Volunteer{Invitation: invitation, SecretDigest: append(victim.SecretDigest[:shared:shared], make([]byte, 32-shared)...)}
		if y.do(forged); y.MayVolunteer(forged, y.NowMs) == nil || y.Token(forged.SecretDigest) != nil {
			t.Errorf("%d bytes of the digest were enough", shared)
		}
	}
}

func TestAConvictedVolunteerKeepsNeitherItsAccountNorItsKey(t *testing.T) {
	y := newYard(t)
	invitation := y.invite("home", "invitation", 0, 0)
	eve := y.volunteer(invitation, "eve", "laptop", liar)
	y.finish(y.start(y.join("north", "n", truthful), eve))
	if y.exchange(invitation, "eve"); y.enrol(eve.Owner, "second", "another key", eve.Token) != nil {
		t.Error("it added a worker to its account")
	}
	y.want(y.volunteer(invitation, "wiped disk", "laptop", truthful), "") // or a stranger could bar a name
	own, _ := y.exchange(invitation, "new secret")
	y.want(y.enrol(own.Holder, "renamed", "eve", own.Id), "quarantined")
	y.want(y.join("south", "laptop", truthful), "")
}

func TestOneBadVolunteerLeavesTheOthersResultsAlone(t *testing.T) {
	m := newMill(t, 20)
	invitation := m.invite("home", "invitation", 0, 0)
	good := m.volunteer(invitation, "good", "good", truthful)
	for i := range 4 {
		m.check(good, 2)
		m.check(m.volunteer(invitation, fmt.Sprint("bad", i), fmt.Sprint("bad", i), colluder), 1)
	}
	m.wantRecalls(0, "after four volunteers have lied")

	// Even a wrong result that was accepted brings back only its registered party's.
	wrong := m.finish(m.begin(m.join("cloud", "c", colluder)), m.volunteer(invitation, "accomplice", "accomplice", colluder))
	m.work(m.WorkerNamed("cloud", "c"), 1)
	if m.finish(m.Job(ledger.IDOf(wrong)), m.south); !m.WorkerNamed("cloud", "c").Doubted() {
		t.Fatal(Describe(wrong))
	}
	m.wantRecalls(1, "after a volunteer has helped a liar")
	m.want(good, "")
}

func TestFreshNamesBringNoFreshGambles(t *testing.T) {
	m := newMill(t, 10)
	invitation, accomplice := m.invite("home", "invitation", 0, 0), m.join("cloud", "c", colluder)
	if m.MayStart("home") {
		t.Error("volunteers may start jobs")
	}
	// The ledger does not rely on that. A volunteer's root also comes first if a pawn throws its own away.
	first := m.begin(m.volunteer(invitation, "first", "first", colluder))
	thrown := m.finish(m.begin(m.join("pawn", "p", Player{Kind: Throw})), m.volunteer(invitation, "second", "second", colluder))
	for _, job := range []*ledgerpb.Job{first, thrown} {
		if m.finish(job, accomplice); !game.Recalled(job) {
			t.Error(Describe(job))
		}
	}
}

func TestAProvenColludersResultsWithFreshVolunteersTakeMoreThanOneRecheck(t *testing.T) {
	m := newMill(t, 10)
	invitation, liar := m.invite("home", "invitation", 0, 0), m.join("cloud", "c", colluder)
	caught := m.finish(m.begin(liar), m.volunteer(invitation, "one", "one", colluder))
	other := m.finish(m.begin(liar), m.volunteer(invitation, "two", "two", colluder))
	m.work(liar, 1)
	m.finish(m.Job(ledger.IDOf(caught)), m.south)
	other = m.finish(m.Job(ledger.IDOf(other)), m.join("launderer", "l", colluder))
	if other.Recall == pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(other))
	}
}

func TestAnInvitationThatWasClosedWhileTheClockWasAheadStaysClosed(t *testing.T) {
	y := newYard(t)
	closed := y.invite("home", "closed", 0, 0)
	y.NowMs += 3600_000
	y.do(&ledgerpb.RevokeTokens{Id: closed, KeepVolunteers: true})
	if !roster.Expired(y.TokenByID(closed), y.NowMs-3600_000) {
		t.Error("it is open again once the clock is right")
	}
}

func TestARestoreClosesAnInvitationAgainEvenIfItsClockIsPastTheExpiry(t *testing.T) {
	y := newYard(t)
	id := y.invite("home", "closed", 0, y.NowMs+1800_000)
	y.NowMs += 3600_000
	if y.ToRevokeAgain([]*pb.Token{{Id: id, ExpiresMs: roster.ClosedMs}}) == nil {
		t.Error("it is open again once the clock is right")
	}
}

func TestARestoreRevokesAVolunteerAgainThoughItsInvitationIsRevokedToo(t *testing.T) {
	y := newYard(t)
	first := y.invite("home", "first", 0, 0)
	own, _ := y.exchange(first, "eve")
	y.do(&ledgerpb.RevokeTokens{Id: first})
	y.Do(y.ToRevokeAgain([]*pb.Token{{Id: own.Id, Invitation: first, Revoked: true}})...)
	if token, _ := y.exchange(y.invite("home", "second", 0, 0), "eve"); !y.TokenRevoked(token) {
		t.Error("a new invitation has brought the revoked token back")
	}
}

func TestAPartyIsReadmittedWithItsVolunteersButForThoseThatAreRevoked(t *testing.T) {
	y := newYard(t)
	home, away := y.invite("home", "home", 0, 0), y.invite("away", "away", 0, 0)
	ada, _ := y.exchange(home, "ada")
	eve, _ := y.exchange(home, "eve")
	bob, _ := y.exchange(away, "bob")
	y.do(&ledgerpb.EndTokens{})
	y.do(&ledgerpb.RevokeTokens{Id: eve.Id})
	y.do(&ledgerpb.Readmit{Names: []string{"home"}})
	for id, want := range map[string]bool{home: true, ada.Id: true, eve.Id: false, away: false, bob.Id: false} {
		if token := y.TokenByID(id); (token.Lapsed || token.Revoked) == want {
			t.Errorf("the token is {%v}", token)
		}
	}
}
