package rollback

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func loneEstateWithBucket(t *testing.T) *estate {
	e := &estate{world: found(t, 1), bucket: &pail{objects: map[string][]byte{}}}
	e.cfg.Nodes, e.cfg.AdminDigest = []string{"node:7400"}, fmt.Sprintf("%x", sha256.Sum256(nil))
	e.machines = []*machine{e.newMachine()}
	return e
}

// addOperator returns the id. The first operator's secret is "".
func (e *estate) addOperator(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	apply(e.store, addToken(&pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_OPERATOR, Holder: "ada"}))
	return fmt.Sprintf("%.8x", digest)
}

func (e *estate) revoke(id string) {
	apply(e.store, &ledgerpb.Command{Kind: &ledgerpb.Command_RevokeTokens{RevokeTokens: &ledgerpb.RevokeTokens{Id: id}}})
	if !e.note() || e.takes(id) {
		e.fail("the revocation has failed")
	}
}

func (e *estate) takes(id string) bool { return works(ledger.Load(e.store).TokenByID(id)) }

func TestARestoreThatWasTakenBackDoesNotHideLaterOperators(t *testing.T) {
	e := loneEstateWithBucket(t)
	e.must(e.confirm(e.greet(e.bucket)))
	first := e.addOperator("")
	e.revoke(e.addOperator("leaver"))
	live, backup := e.world, *e.world
	backup.store = maps.Clone(e.store)
	restore := func() {
		e.story = append(e.story, "restore")
		e.restoreFrom(&backup, func() bool { return true })
	}
	e.note()
	own := e.machines[0]
	restore()
	e.greet(e.bucket)
	e.note()

	e.world, e.machines[0] = live, own
	e.must(e.confirm(e.greet(e.bucket)))
	next := e.addOperator("next")
	e.revoke(first)
	restore()
	if !e.takes(next) || e.takes(first) {
		e.fail("the new operator works: %v; the revoked one: %v", e.takes(next), e.takes(first))
	}
}

// A loadedWorld gives its views a ledger.
type loadedWorld struct{ *world }

func (w loadedWorld) View(f func(*ledger.Ledger, ledger.Reader)) { f(ledger.Load(w.store), w.store) }

func TestListsThatALostMajorityCouldNotReadAreOwedThroughRestarts(t *testing.T) {
	e := loneEstateWithBucket(t)
	e.addOperator("")
	leaver := e.addOperator("leaver")
	survivor := maps.Clone(e.store)
	e.revoke(leaver)
	e.store, e.bucket.down = survivor, true
	start := func() *Revocations {
		m := e.newMachine()
		k, err := OpenRevocations(m.cfg, m.dir, m.notes, loadedWorld{e.world}, m.log)
		e.must(err)
		k.shelf = m.shelf
		return k
	}
	e.must(start().RevokeAgain(t.Context()))
	k := start()
	if k.Settle(t.Context()) == nil || !k.Owed() {
		t.Error("nothing is owed, though the bucket is still down")
	}
	e.bucket.down = false
	if e.must(k.Settle(t.Context())); e.takes(leaver) || start().Owed() {
		t.Errorf("the revoked token works: %v; the lists are owed: %v", e.takes(leaver), start().Owed())
	}
}

func TestAStartWithLostEndsTheTokensThatAnotherLedgerRevoked(t *testing.T) {
	e := loneEstateWithBucket(t)
	first, leaver := e.addOperator(""), e.addOperator("leaver")
	image := maps.Clone(e.store)
	e.history = "0restored"
	e.revoke(leaver)
	e.store, e.history = image, "A"
	m := e.newMachine()
	k, err := OpenRevocations(m.cfg, m.dir, m.notes, loadedWorld{e.world}, m.log)
	e.must(err)
	k.shelf = m.shelf
	if e.must(k.RevokeAgain(t.Context())); e.takes(leaver) || !e.takes(first) {
		t.Errorf("the revoked token works: %v; the other: %v", e.takes(leaver), e.takes(first))
	}
}

func TestAnEmptiedBucketGetsTheListBeforeANote(t *testing.T) {
	e := loneEstateWithBucket(t)
	notes := e.greet(e.bucket)
	e.machines[0].precede(notes)
	e.addOperator("")
	leaver := e.addOperator("leaver")
	e.revoke(leaver)
	clear(e.bucket.objects)
	e.must(e.confirm(notes))
	if m, err := e.newMachine().readBucket(t.Context()); err != nil || !m.list.Token(leaver).GetRevoked() {
		t.Errorf("the bucket has notes of %v, but not the revocation: %v", m.histories, err)
	}
}

func TestNoFlippedBitMakesAnotherSoundList(t *testing.T) {
	e := loneEstateWithBucket(t)
	e.addOperator("")
	leaver := e.addOperator("leaver")
	e.revoke(leaver)
	m := e.machines[0]
	for bit := range 8 * len(m.Text()) {
		text, list := slices.Clone(m.Text()), List{}
		text[bit/8] ^= 1 << (bit % 8)
		if m.addText(&list, text) && (!list.Token(leaver).GetRevoked() || list.rank != m.list.rank) {
			t.Fatalf("this passes for sound: %s", text)
		}
	}
}

func TestARestoreListsTheTokensThatItEndedOnlyOnceItHasWritten(t *testing.T) {
	e := loneEstateWithBucket(t)
	e.bucket = nil
	first := e.addOperator("")
	e.restoreFrom(e.write(), func() bool { return true })
	m := e.machines[0]
	m.Changed()
	for _, wrote := range []bool{false, true} {
		if e.must(m.SaveUnlessOnTrial(e.Judge)); m.list.Token(first).GetRevoked() != wrote {
			t.Errorf("after a write (%v), the list is %q", wrote, m.Text())
		}
		e.write()
	}
}

func TestAListThatTheBucketRefusesToGiveIsStoredAnew(t *testing.T) {
	bucket := &pail{objects: map[string][]byte{}, unreadable: true}
	s := bucket.shelf("revoked.")
	for _, name := range []string{"first", "second"} {
		if err := s.recheck(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := s.put(t.Context(), func() (string, []byte) { return name, []byte("list") }); err != nil || bucket.objects["revoked."+name] == nil {
			t.Fatalf("the %s was not stored: %v", name, err)
		}
	}
}

func TestAnEarlierReleasesRestoreThatEndedEveryTokenCountsOnlyIfItHasWritten(t *testing.T) {
	for _, wrote := range []bool{false, true} {
		e := loneEstateWithBucket(t)
		e.history = "0restored"
		text, err := NewList(-1, &pb.Token{Id: "lab", Revoked: true}, &pb.Token{Id: "new", Role: pb.Role_ROLE_OPERATOR, Holder: "restore"}).Format(e.cfg.CA.Pin())
		e.must(err, e.bucket.shelf("revoked.").put(t.Context(), func() (string, []byte) { return e.history + ".1.list", text }))
		if notes := e.greet(e.bucket); wrote {
			e.must(e.confirm(notes))
		}
		if m, err := e.newMachine().readBucket(t.Context()); err != nil || !m.whole || m.list.Token("lab").GetRevoked() != wrote {
			t.Errorf("after a write (%v), the bucket gives %+v: %v", wrote, m, err)
		}
	}
}

func TestARestoreAfterAStartWithLostEndsEveryTokenAgainUnlessItsBackupIsLater(t *testing.T) {
	t.Run("with no bucket", func(t *testing.T) { restoreAfterALoss(t, false) })
	t.Run("with a bucket that came later", func(t *testing.T) { restoreAfterALoss(t, true) })
}

func restoreAfterALoss(t *testing.T, hasNewBucket bool) {
	e := loneEstateWithBucket(t)
	e.bucket = nil
	e.machines = []*machine{e.newMachine()}
	e.addOperator("")
	digest := sha256.Sum256([]byte("leaver")) // whose revocation only the lost machines had
	apply(e.store, addToken(&pb.Token{SecretDigest: digest[:], Role: pb.Role_ROLE_JOIN, Holder: "mallory"}))
	leaver := fmt.Sprintf("%.8x", digest)
	save := func() *world {
		e.write()
		e.note()
		backup := *e.world
		backup.store = maps.Clone(e.store)
		return &backup
	}
	// The machine counts as one of a majority, but what the estate checks of such a restore does not hold here.
	restore := func(backup *world) {
		m := e.machines[0]
		e.story = append(e.story, "restore")
		e.world = backup.restore(fmt.Sprint(len(e.story)), time.Duration(len(e.story))*time.Hour)
		m.ledger, m.dir, m.lineage = loadedWorld{e.world}, e.dir, lineage{}
		e.must(os.WriteFile(filepath.Join(e.dir, OriginFile), []byte(backup.history), 0o600))
		memory := replica.Memory{Reached: m.reached, Nodes: map[string]int{backup.history: 1}, Kept: m.Text()}
		amendment, err := m.Amend(t.Context(), ledger.ReadProgress(backup.store).Asked, []replica.Memory{memory})
		e.must(err)
		amendment.Change(e.store)
	}
	early := save()
	survivor := e.machines[0]
	survivor.ledger = loadedWorld{e.world}
	e.must(survivor.Forget(1))
	e.must(survivor.RevokeAgain(t.Context()))
	newcomer := e.addOperator("newcomer")
	late := save()

	if restore(late); e.takes(leaver) || !e.takes(newcomer) {
		e.fail("the ended token works: %v; the later one: %v", e.takes(leaver), e.takes(newcomer))
	}
	for range 2 {
		save()
		if hasNewBucket {
			bucket := &pail{objects: map[string][]byte{"note." + early.history: nil}}
			survivor.shelf, survivor.notes.shelf = bucket.shelf("revoked."), bucket.shelf("note.")
		}
		if restore(early); e.takes(leaver) || len(e.tokens(operates)) != 1 {
			e.fail("the ended token works: %v; the operators are %v", e.takes(leaver), e.tokens(operates))
		}
	}
}
