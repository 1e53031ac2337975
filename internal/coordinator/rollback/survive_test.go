package rollback

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/offdisk"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A pail is a bucket in memory. Only its reads may be concurrent.
type pail struct {
	objects                     map[string][]byte
	down, unreadable, forgetful bool
}

var errSlowDown = errors.New("503 SlowDown")

func (p *pail) shelf(prefix string) *shelf {
	if p == nil {
		return nil
	}
	return &shelf{prefix: prefix, bucket: p, turn: make(chan struct{}, 1)}
}

func (p *pail) Put(_ context.Context, key string, size int64, data io.ReaderAt) (err error) {
	if p.down {
		return errSlowDown
	}
	if !p.forgetful {
		p.objects[key], err = io.ReadAll(io.NewSectionReader(data, 0, size))
	}
	return err
}

func (p *pail) Get(_ context.Context, key string, _ int64) (io.ReadCloser, error) {
	if p.down || p.unreadable {
		return nil, errSlowDown
	}
	return io.NopCloser(bytes.NewReader(p.objects[key])), nil
}

func (p *pail) List(_ context.Context, prefix string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(p.objects)) {
			if strings.HasPrefix(key, prefix) && !yield(blob.Object{Key: key}, nil) {
				return
			}
		}
	}
}

func (p *pail) Delete(_ context.Context, key string) error {
	delete(p.objects, key)
	return nil
}

// A machine outlives its disks.
type machine struct {
	*Revocations
	reached map[string]uint64
	down    bool
}

// An estate is a cluster's machines and bucket, through any number of restores.
type estate struct {
	*world
	machines []*machine
	bucket   *pail
	user     List
	backups  []*world
	story    []string

	revoked []string // the ids whose revocation was confirmed
}

func (e *estate) newMachine() *machine {
	notes := &Notebook{Notes: offdisk.Find(offdisk.Node{}), shelf: e.bucket.shelf("note.")}
	return &machine{reached: map[string]uint64{}, Revocations: &Revocations{
		cfg: &e.cfg, dir: e.dir, ledger: e.world, notes: notes, shelf: e.bucket.shelf("revoked."), log: slog.New(slog.DiscardHandler),
	}}
}

// note reports whether a node would now confirm a revocation.
func (e *estate) note() bool {
	shelved := e.bucket == nil
	for _, m := range e.machines {
		if !m.down {
			m.Changed()
			shelved = errors.Join(m.Save(), m.Shelve(e.t.Context())) == nil
			m.reached[e.history] = ledger.ReadProgress(e.store).Asked
		}
	}
	if e.bucket != nil && !e.bucket.down {
		e.bucket.objects["note."+e.history] = nil
	}
	return shelved
}

func (w *world) tokens(keep func(*pb.Token) bool) (tokens []*pb.Token) {
	for _, t := range ledger.ReadTokens(w.store, nil) {
		if keep(t) {
			tokens = append(tokens, t)
		}
	}
	return tokens
}

func works(t *pb.Token) bool    { return t != nil && !t.Revoked && !t.Lapsed }
func operates(t *pb.Token) bool { return works(t) && t.Role == pb.Role_ROLE_OPERATOR }

func (e *estate) fail(format string, args ...any) {
	e.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(e.story, "\n"))
}

// restoreFrom replaces the machines for which isLost says so, and checks the tokens that are left.
func (e *estate) restoreFrom(backup *world, isLost func() bool) {
	before, index := ledger.Load(e.store), ledger.ReadProgress(backup.store).Asked
	e.world = backup.restore(fmt.Sprint(len(e.story)), time.Duration(len(e.story))*time.Hour)
	text, _ := e.user.Format(e.cfg.CA.Pin())
	err := errors.Join(os.WriteFile(filepath.Join(e.dir, OriginFile), []byte(backup.history), 0o600), os.WriteFile(filepath.Join(e.dir, UsersListFile), text, 0o600))
	var memories []replica.Memory
	allRanIt := true
	for i, m := range e.machines {
		if isLost() {
			m = e.newMachine()
			e.machines[i], e.story = m, append(e.story, fmt.Sprint("  on a new machine ", i))
		}
		m.ledger, m.dir, m.lineage, m.down = e.world, e.dir, lineage{}, false
		allRanIt = allRanIt && m.reached[backup.history] >= index
		memories = append(memories, replica.Memory{Reached: m.reached, Nodes: map[string]int{backup.history: len(e.machines)}, Kept: m.Text()})
	}
	first := e.machines[0]
	if first.cfg.Lost = nil; e.bucket != nil && e.bucket.down {
		first.cfg.Lost = []int{1}
	}
	amendment, amendErr := first.Amend(e.t.Context(), index, memories)
	if err := errors.Join(err, amendErr); err != nil {
		e.fail("%v", err)
	}
	amendment.Change(e.store)

	after, saved, operators := ledger.Load(e.store), ledger.Load(backup.store), e.tokens(operates)
	for _, id := range e.revoked {
		if works(after.TokenByID(id)) {
			e.fail("the revoked token %s works", id)
		}
	}
	if len(operators) == 0 {
		e.fail("no operator is left")
	}
	for _, t := range e.tokens(works) {
		printed, _ := first.readOperator()
		if digest := printed.Secret.Digest(); bytes.Equal(t.SecretDigest, digest[:]) {
			if len(operators) > 1 {
				e.fail("the printed token works without need")
			}
		} else if !works(saved.TokenByID(t.Id)) && !works(before.TokenByID(t.Id)) {
			e.fail("the token %s works, though it did neither in the backup nor just now", t.Id)
		}
	}
	for _, t := range backup.tokens(works) {
		if allRanIt && after.TokenByID(t.Id).Lapsed {
			e.fail("the token %s has lapsed, though every machine is left", t.Id)
		}
	}
}

func TestNoEndedTokenWorksAfterAnyOrderOfRevocationsBackupsRestoresAndOutages(t *testing.T) {
	for seed := range uint64(60) {
		r, nodes := rand.New(rand.NewPCG(seed, 0)), 1+2*int(seed%3)
		e := &estate{world: found(t, nodes)}
		if seed%2 == 0 {
			e.bucket = &pail{objects: map[string][]byte{}}
		}
		e.cfg.Nodes = slices.Repeat([]string{"node:7400"}, nodes)
		e.cfg.AdminDigest = fmt.Sprintf("%x", sha256.Sum256(nil))
		apply(e.store, addToken(e.cfg.Admin()))
		for range nodes {
			e.machines = append(e.machines, e.newMachine())
		}
		tell := func(words ...any) { e.story = append(e.story, strings.TrimSpace(fmt.Sprintln(words...))) }
		tell("seed", seed)
		for step := range 80 {
			switch e.write(); r.IntN(12) {
			case 0, 1, 2, 3:
				digest := sha256.Sum256([]byte{byte(step)})
				role := []pb.Role{pb.Role_ROLE_OPERATOR, pb.Role_ROLE_OPERATOR, pb.Role_ROLE_READER, pb.Role_ROLE_JOIN}[r.IntN(4)]
				apply(e.store, addToken(&pb.Token{SecretDigest: digest[:], Role: role, Holder: "ada"}))
				tell("create", role, fmt.Sprintf("%.8x", digest))
			case 4, 5, 6:
				working := e.tokens(works)
				id := working[r.IntN(len(working))].Id
				apply(e.store, &ledgerpb.Command{Kind: &ledgerpb.Command_RevokeTokens{RevokeTokens: &ledgerpb.RevokeTokens{Id: id}}})
				confirmed := e.note() && ledger.Load(e.store).TokenByID(id).Revoked
				if tell("revoke", id, "confirmed:", confirmed); confirmed {
					e.revoked = append(e.revoked, id)
				}
				if confirmed && r.IntN(2) == 0 {
					e.user = e.user.Then(NewList(e.readChoices().epoch, e.tokens(func(*pb.Token) bool { return true })...))
				}
			case 7:
				backup := *e.world
				backup.store = maps.Clone(e.store)
				tell("backup", len(e.backups))
				e.backups = append(e.backups, &backup)
			case 8, 9:
				down := r.Perm(nodes)[:r.IntN(nodes/2+1)]
				for i, m := range e.machines {
					m.down = slices.Contains(down, i)
				}
				tell("down:", down)
			case 10:
				if e.bucket != nil {
					e.bucket.down = !e.bucket.down
					tell("bucket down:", e.bucket.down)
				}
			case 11:
				if len(e.backups) > 0 {
					i, losses := r.IntN(len(e.backups)), r.IntN(4)
					tell("restore", i)
					e.restoreFrom(e.backups[i], func() bool { return r.IntN(3) < losses })
				}
			}
			e.note()
		}
	}
}

func TestANoteThatCannotBeReadIsNeitherPassedOverNorReplaced(t *testing.T) {
	current, bucket := found(t, 3), &pail{objects: map[string][]byte{}}
	image := *current
	image.dir, image.store = t.TempDir(), maps.Clone(current.store)
	image.start()
	shelve := func(w *world) error {
		return (&Notebook{shelf: bucket.shelf("note.")}).Shelve(t.Context(), w.Judge, func() []byte { return []byte(`{"History":"A"}`) })
	}
	if err := shelve(current.write()); err != nil {
		t.Fatal(err)
	}
	bucket.unreadable = true
	if err := shelve(&image); !errors.Is(err, errSlowDown) {
		t.Errorf("while the bucket only lists: %v", err)
	}
	bucket.unreadable = false
	if err := shelve(&image); !errors.Is(err, ErrBehind) {
		t.Errorf("once it is well: %v", err)
	}
}

func TestNoWriteIsConfirmedOnANoteThatTheBucketHasNotKept(t *testing.T) {
	w, bucket := found(t, 3), &pail{objects: map[string][]byte{}}
	notes := &Notebook{shelf: bucket.shelf("note."), answers: bucket.shelf("note.")}
	for _, bucket.forgetful = range []bool{true, false, true, false} {
		if err := notes.Fence(t.Context(), w.write().Judge); (err != nil) != bucket.forgetful {
			t.Errorf("with a bucket that forgets (%v): %v", bucket.forgetful, err)
		}
	}
}
