package rollback

import (
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A world is one history, and a node of it that has caught up.
type world struct {
	*Judge
	t        *testing.T
	cfg      config.Config
	dir      string
	history  string
	store    ledgertest.Store
	sources  [][]byte
	replaced []string
}

func (w *world) View(f func(*ledger.Ledger, ledger.Reader)) { f(nil, w.store) }
func (w *world) Ready() bool                                { return true }
func (w *world) Status() replica.Status                     { return replica.Status{} }
func (w *world) History() string                            { return w.history }
func (w *world) Sources() ([][]byte, error)                 { return w.sources, nil }
func (w *world) CatchUp(context.Context) error              { return nil }

func (w *world) HasReplaced(history string) (bool, error) {
	return slices.Contains(w.replaced, history), nil
}

func (w *world) ProposeNow(_ context.Context, commands ...*ledgerpb.Command) error {
	apply(w.store, commands...)
	return nil
}

func found(t *testing.T, nodes int) *world {
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	w := &world{t: t, cfg: config.Config{Node: 1, Nodes: make([]string, nodes), CA: ca}, dir: t.TempDir(), history: "A", store: ledgertest.Store{}}
	w.start()
	return w.write()
}

func (w *world) start(lost ...int) (err error) {
	w.cfg.Lost = lost
	if w.Judge, err = NewJudge(&w.cfg, w.dir, w, slog.New(slog.DiscardHandler)); err != nil {
		w.t.Fatal(err)
	}
	return w.Begin(w.t.Context())
}

func (w *world) startLost() error { return w.start([]int{1, 2, 3}[:len(w.cfg.Nodes)]...) }

func (w *world) write() *world {
	pin := &ledgerpb.Command_Pin{Pin: &ledgerpb.Pin{Node: 1}}
	apply(w.store, &ledgerpb.Command{Asked: &pb.HistoryEntry{Token: "t", Subject: w.history}, Kind: pin})
	return w
}

// restore takes a backup, and restores it on a clock that is so far ahead, on machines that have notes of some histories.
func (w *world) restore(history string, ahead time.Duration, noted ...string) *world {
	var m backup.Manifest
	w.Describe(&m)
	m.Commands = ledger.ReadProgress(w.store).Asked
	source := m.Point()
	source.Epoch = max(time.Now().Add(ahead).UnixMilli(), m.Epoch+1)
	next := &world{
		t: w.t, cfg: w.cfg, dir: w.t.TempDir(), history: "0" + history, store: maps.Clone(w.store),
		sources: append(slices.Clone(w.sources), source.Text()), replaced: slices.Concat(w.replaced, noted),
	}
	next.start()
	return next
}

// stopsFor leaves the node as it was.
func (w *world) stopsFor(signed string) bool {
	twin := *w
	twin.dir = w.t.TempDir()
	twin.start()
	twin.era = w.era
	return errors.Is(twin.Check(w.t.Context(), signed), ErrBehind)
}

func eachSize(t *testing.T, test func(a *world)) {
	for _, nodes := range []int{1, 3} {
		test(found(t, nodes))
	}
}

func TestAWriteInAnyHistoryButAnAncestorStopsTheNodeWhateverTheClocks(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, ahead := range [][3]time.Duration{{0, 0, 0}, {year, 0, -year}, {-year, year, 0}, {0, -year, year}} {
		eachSize(t, func(a *world) {
			child, sibling := a.restore("child", ahead[0]).write(), a.restore("sibling", ahead[1]).write()
			grandchild := child.restore("grandchild", ahead[2]).write()
			ancestors := map[*world][]*world{a: nil, child: {a}, sibling: {a}, grandchild: {a, child}}
			for w := range ancestors {
				w.write() // after every backup
			}
			for w := range ancestors {
				for other := range ancestors {
					if want := w != other && !slices.Contains(ancestors[w], other); w.stopsFor(other.Milestone()) != want {
						t.Errorf("with clocks %v, %s stops for %s: %v", ahead, w.history, other.history, !want)
					}
				}
			}
		})
	}
}

func TestOneStartWithLostOverrulesARivalFromAFastClockAndThenStopsThat(t *testing.T) {
	eachSize(t, func(a *world) {
		first := a.restore("first", time.Hour).write()
		second := a.restore("second", 0, first.history).write()
		for _, turn := range [][2]*world{{second, first}, {first, second}, {a, first}} {
			chosen, rival := turn[0], turn[1]
			proof := rival.Milestone()
			if chosen.Check(t.Context(), proof) == nil || chosen.start() == nil {
				t.Fatalf("%s does not stop for %s, now and at the next start", chosen.history, rival.history)
			}
			if err := errors.Join(chosen.startLost(), chosen.start(), chosen.Check(t.Context(), proof)); err != nil {
				t.Fatalf("%s was chosen over %s: %v", chosen.history, rival.history, err)
			}
		}
	})
}

func TestARestoreThatHasConfirmedNothingStopsOnlyTheNodesThatMeetIt(t *testing.T) {
	eachSize(t, func(a *world) {
		unused := a.restore("unused", 0)
		if unused.Milestone() != "" || a.stopsFor(unused.MilestoneForRivals()) {
			t.Error("it displaces its callers' milestones, or cannot be taken back")
		}
		unused.Meet(a.MilestoneForRivals())
		a.Meet(unused.MilestoneForRivals())
		if !errors.Is(a.Err(), ErrRival) || unused.Err() != nil || a.start() != nil {
			t.Errorf("the old node has %v, and the restored one %v", a.Err(), unused.Err())
		}
	})
}

func TestALoneCopyFromBeforeAStartWithLostStopsForTheWritesSince(t *testing.T) {
	a := found(t, 1)
	image := *a
	image.dir, image.store = t.TempDir(), maps.Clone(a.store)
	image.start()
	before := image.write().Milestone()
	if a.startLost(); a.stopsFor(before) || !image.stopsFor(a.write().Milestone()) {
		t.Error("the wrong one stops")
	}
}

// The texts are as the last release signed them.
func TestTheMilestonesOfEarlierReleasesKeepTheirMeaning(t *testing.T) {
	a := found(t, 3)
	restored := a.restore("B", 0)
	restored.sources = [][]byte{[]byte(`{"history":"A","statements":0,"commands":1,"seats":["0123456789ab"]}`)}
	restored.start()
	const at = `"BeganMs":1,"At":{"Asked":9,"Statements":2},"Digest":"AA==","First":"00"`
	for text, stops := range map[string][2]bool{
		`{"History":"A","FirstMs":1,` + at + `}`:                                  {true, false},
		`{"History":"earlier","FirstMs":1,` + at + `}`:                            {true, false},
		`{"History":"onEmptyDisks","FirstMs":9000000000000,` + at + `}`:           {false, false},
		`{"History":"0trial","FirstMs":9000000000000,` + at + `}`:                 {false, false},
		`{"History":"0real","FirstMs":9000000000000,"Replaces":["a"],` + at + `}`: {true, false},
		`{"History":"0B","FirstMs":1,"Replaces":["a"],` + at + `}`:                {true, true},
	} {
		signed := "s.11." + base64.RawURLEncoding.EncodeToString(append(mac(a.key, []byte(text)), text...))
		if got := [2]bool{a.stopsFor(signed), restored.stopsFor(signed)}; got != stops {
			t.Errorf("%s stops the founded and the restored ledger: %v", text, got)
		}
	}
	if restored.stopsFor(a.write().Milestone()) || !a.stopsFor(restored.write().Milestone()) {
		t.Error("after the upgrade of both, the wrong one stops")
	}
}

func TestAnOperatorNeedsAMilestoneOnlyOnceTheLedgerHasHadOneToGive(t *testing.T) {
	w := found(t, 3)
	for _, upgraded := range []bool{false, true, false} {
		if w.must(w.SetUnmarked(upgraded), w.start()); w.IsWitness("") != upgraded {
			t.Errorf("just upgraded: %v, but an operator without a milestone counts: %v", upgraded, !upgraded)
		}
	}
	restored := w.restore("B", 0)
	image := *restored
	image.dir, image.store = t.TempDir(), maps.Clone(restored.store)
	if w.must(image.start()); !image.IsWitness("") {
		t.Error("no operator can speak for a restored ledger before its first write")
	}
	if later := restored.write().Milestone(); image.IsWitness(later) || restored.IsWitness("") || !restored.IsWitness(later) {
		t.Error("after a write, only its milestone must count, and only where that write is")
	}
}

func TestALoneImageFromBeforeARestoresFirstStartStopsForTheWritesSince(t *testing.T) {
	live := found(t, 1).restore("B", 0)
	image := *live
	image.dir, image.store = t.TempDir(), maps.Clone(live.store)
	seen := live.write().Milestone()
	if image.start(); !image.stopsFor(seen) {
		t.Error("it goes on")
	}
	if image.startLost(); image.stopsFor(seen) {
		t.Error("it stops though the operator has given those writes up")
	}
	if live.dir = t.TempDir(); live.start() != nil || live.stopsFor(seen) {
		t.Error("a whole ledger stops because it has lost the name of its era")
	}
}

// A busyLedger lets a reader in only once so many are waiting, as a real one lets in all that have waited for an entry.
type busyLedger struct {
	*world
	waiting *sync.WaitGroup
}

func (l busyLedger) View(f func(*ledger.Ledger, ledger.Reader)) {
	l.waiting.Done()
	l.waiting.Wait()
	l.world.View(f)
}

// If one caller kept the others out meanwhile, this would never end.
func TestCallersWaitForABusyLedgerTogether(t *testing.T) {
	w, waiting := found(t, 3), new(sync.WaitGroup)
	w.Judge.ledger = busyLedger{w, waiting}
	var callers sync.WaitGroup
	waiting.Add(4)
	for range 2 {
		callers.Go(func() { w.Milestone() })
		callers.Go(func() { w.Describe(new(backup.Manifest)) })
	}
	callers.Wait()
}
