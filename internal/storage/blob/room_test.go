package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A small disk has room for 16 units, of which 4 are the reserve.
const unit = 10_000

// shrink puts a store on a small disk. An uploader is its own party, a submitter if it is a lab, and a node if it has no name.
func shrink(s *Store) (freeUnits func() int64) {
	s.OriginOf = func(uploader string) Origin { return Origin{uploader, strings.HasPrefix(uploader, "lab")} }
	s.room.measure = func() (free, total int64) {
		free = 16 * unit
		filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				free -= info.Size()
			}
			return nil
		})
		return free, 16 * unit
	}
	return func() int64 { free, _ := s.room.measure(); return free / unit }
}

func send(s *Store, uploader string, b sample) error {
	_, err := s.receive(context.Background(), uploadKey{uploader, b.digest, b.size}, 0, b.reader())
	return err
}

// flood uploads 40 units, or fewer if one is refused, and returns those that were taken.
func flood(t *testing.T, s *Store, uploader string, firstSeed byte) (taken []sample) {
	t.Helper()
	for seed := firstSeed; len(taken) < 40; seed++ {
		b := newSample(seed, unit)
		if err := send(s, uploader, b); err != nil {
			wantError(t, err, ErrFull)
			return taken
		}
		taken = append(taken, b)
	}
	return taken
}

func held(s *Store, samples []sample) (n int) {
	for _, b := range samples {
		if holds(s, b) {
			n++
		}
	}
	return n
}

func alone(s *Store) *Cluster { return NewCluster(s, nil, nil, slog.New(slog.DiscardHandler)) }

func TestNoBlobTakesTheLedgersReserve(t *testing.T) {
	for uploader, wantFree := range map[string]int64{"eve": 4, "lab": 4, "": 2} {
		s := newStore(t)
		free := shrink(s)
		if taken := flood(t, s, uploader, 1); free() != wantFree || uploader != "eve" && held(s, taken) != len(taken) {
			t.Errorf("%q has left %d units free, and %d of its %d uploads", uploader, free(), held(s, taken), len(taken))
		}
	}
}

func TestWhoeverFillsTheDiskKeepsNobodyElseOut(t *testing.T) {
	s := newStore(t)
	shrink(s)
	junk := flood(t, s, "eve", 1)
	honest := flood(t, s, "ada", 50)
	flood(t, s, "eve", 100)
	if len(honest) < 5 || held(s, honest) < 5 {
		t.Errorf("ada could upload %d units of 12, and kept %d", len(honest), held(s, honest))
	}
	if named := flood(t, s, "", 150); len(named) != 14 || held(s, junk) != 0 {
		t.Errorf("the nodes could store %d units of 14", len(named))
	}
}

func TestAnUploadThatIsNeverFinishedIsEvictedAndNeverAcknowledged(t *testing.T) {
	for _, sent := range []int64{11 * unit, 12 * unit} {
		s, junk := newStore(t), newSample(1, 12*unit)
		shrink(s)
		var honest error
		// With every byte sent, it waits just before its commit.
		slow := io.MultiReader(bytes.NewReader(junk.data[:sent]), readerFunc(func([]byte) (int, error) {
			honest = send(s, "ada", newSample(2, 3*unit))
			return 0, io.EOF
		}), bytes.NewReader(junk.data[sent:]))
		if _, err := s.receive(t.Context(), uploadKey{"eve", junk.digest, junk.size}, 0, slow); honest != nil || !errors.Is(err, errEvicted) || s.Has(junk.digest) {
			t.Errorf("after %d bytes: ada got %v, and eve %v", sent, honest, err)
		}
	}
}

func TestAWorkerThatFilledTheDiskLongAgoCanUploadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		shrink(s)
		must(t, send(s, "ada", newSample(1, 8*unit)))
		wantError(t, send(s, "ada", newSample(2, 8*unit)), errNoRoom) // one answer may need both
		time.Sleep(staleAfter + time.Second)
		must(t, send(s, "ada", newSample(2, 8*unit)))
	})
}

// A refusal would start an outage, during which the worker's attempts do not time out.
func TestAWorkersJunkGivesWayToItsOwnNextUpload(t *testing.T) {
	s := newStore(t)
	shrink(s)
	if taken := flood(t, s, "eve", 1); len(taken) != 40 || held(s, taken[28:]) != 12 {
		t.Errorf("%d uploads of 40 were taken", len(taken))
	}
}

func TestACopyThatTheClusterCountsOnIsNeverEvicted(t *testing.T) {
	long.Test(t)
	b := newSample(1, unit)
	upload := func(c *Cluster) { must(t, send(c.store, "eve", b)) }
	for how, countOn := range map[string]func(*Cluster){
		"spread from here": func(c *Cluster) { upload(c); must(t, c.Spread(t.Context(), b.digest, b.size)) },
		"pushed by a node": func(c *Cluster) { upload(c); must(t, send(c.store, "", b)) },
		"offered by a node": func(c *Cluster) {
			upload(c)
			_, err := c.store.resume(t.Context(), uploadKey{"", b.digest, b.size}, false)
			must(t, err)
		},
		"pushed before the upload": func(c *Cluster) { must(t, send(c.store, "", b)); upload(c) },
		"named after the upload":   func(c *Cluster) { upload(c); c.Want(b.digest) },
		"named before the upload":  func(c *Cluster) { c.store.Named = func(d Digest) bool { return d == b.digest }; upload(c) },
	} {
		c := alone(newStore(t))
		shrink(c.store)
		countOn(c)
		flood(t, c.store, "eve", 10)
		if flood(t, c.store, "", 50); !holds(c.store, b) {
			t.Errorf("a copy that was %s is gone", how)
		}
	}
}

func TestANodeWithNoRoomForANamedBlobStopsOnlyIfNoneIsToCome(t *testing.T) {
	long.Test(t)
	b := newSample(100, unit)
	inCluster(t, 2, func(t *testing.T, m []*member) {
		m[1].put(t, b)
		c := NewCluster(newStore(t), m[0].peers, m[0].client, m[0].log)
		shrink(c.store)
		flood(t, c.store, "", 1)
		var hope atomic.Bool
		hope.Store(true)
		c.Tidy = func(context.Context) bool { return hope.Load() }
		c.Want(b.digest)
		stopped := make(chan error, 1)
		go func() { stopped <- c.Run(t.Context()) }()
		if time.Sleep(10 * time.Minute); len(stopped) > 0 {
			t.Fatalf("it has stopped, though a sweep will make room: %v", <-stopped)
		}
		hope.Store(false)
		wantError(t, <-stopped, ErrFull)
	})
}

func TestANodeWithNoRoomStaysWhileAnotherHasNoneOrIsDown(t *testing.T) {
	long.Test(t)
	b := newSample(100, unit)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		m[2].put(t, b)
		stopped := make(chan error, 2)
		var full []*Cluster
		for _, member := range m[:2] {
			c := NewCluster(newStore(t), member.peers, member.client, member.log)
			shrink(c.store)
			flood(t, c.store, "", 1)
			member.handler.store, full = c.store, append(full, c)
		}
		for _, c := range full {
			c.Want(b.digest)
			go func() { stopped <- c.Run(t.Context()) }()
		}
		if time.Sleep(10 * time.Minute); len(stopped) > 0 {
			t.Fatalf("%d of three nodes have stopped", len(stopped))
		}
		m[1].down.Store(true)
		full[1].Forget(b.digest)
		if time.Sleep(10 * time.Minute); len(stopped) > 0 {
			t.Fatal("a node has stopped while another is down")
		}
		m[1].down.Store(false)
		wantError(t, <-stopped, ErrFull)
	})
}

// A memoryBucket dates its objects by a clock that is behind by so much.
type memoryBucket struct {
	behind  time.Duration
	mu      sync.Mutex
	objects map[string]memoryObject
	spoils  bool // what it is given
}

type memoryObject struct {
	data   []byte
	stored time.Time
}

func inBucket(s *Store, behind time.Duration) (*Cluster, *memoryBucket) {
	c, b := alone(s), &memoryBucket{behind: behind, objects: map[string]memoryObject{}}
	c.UseBucket(b)
	return c, b
}

func (b *memoryBucket) Put(_ context.Context, key string, size int64, data io.ReaderAt) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	all, err := io.ReadAll(io.NewSectionReader(data, 0, size))
	if b.spoils {
		all[0]++
	}
	b.objects[key] = memoryObject{all, time.Now().Add(-b.behind).Round(0)}
	return err
}

func (b *memoryBucket) Get(_ context.Context, key string, offset int64) (io.ReadCloser, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if o, ok := b.objects[key]; ok {
		return io.NopCloser(bytes.NewReader(o.data[offset:])), nil
	}
	return nil, transfer.ErrMissing
}

func (b *memoryBucket) List(_ context.Context, prefix string) iter.Seq2[Object, error] {
	b.mu.Lock()
	defer b.mu.Unlock()
	objects := maps.Clone(b.objects)
	return func(yield func(Object, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(objects)) {
			if o := objects[key]; strings.HasPrefix(key, prefix) && !yield(Object{key, int64(len(o.data)), o.stored}, nil) {
				return
			}
		}
	}
}

func (b *memoryBucket) Delete(_ context.Context, key string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.objects, key)
	return nil
}

func TestANodeCanReadAllOfABucketThatIsLargerThanItsDisk(t *testing.T) {
	s := newStore(t)
	free := shrink(s)
	c, _ := inBucket(s, 0)
	s.Named = func(Digest) bool { return true }
	all := []sample{newSample(0, unit)}
	must(t, s.Put(all[0].digest, unit, all[0].reader())) // which the bucket has yet to be given
	for seed := range byte(40) {
		b := newSample(1+seed, unit)
		must(t, errors.Join(send(s, "ada", b), c.Spread(t.Context(), b.digest, b.size)))
		all = append(all, b)
	}
	for _, b := range all {
		f, err := c.Open(t.Context(), b.digest)
		must(t, err)
		f.Close()
	}
	if err := send(s, "ada", newSample(100, 10*unit)); err != nil || free() < 4 {
		t.Errorf("the next upload got %v, and left %d units", err, free())
	}
}

func TestASubmittersUploadsAreKeptWhileItGoesOnUploading(t *testing.T) {
	s, cutoff := newStore(t), time.Now().Add(-time.Hour)
	shrink(s)
	age := func(b sample) { must(t, os.Chtimes(s.path(b.digest), time.Time{}, cutoff.Add(-time.Hour))) }
	sweep := func() { must(t, alone(s).Sweep(t.Context(), func(Digest) bool { return false }, cutoff)) }
	first, last, other, old, fresh := newSample(1, unit), newSample(2, unit), newSample(3, unit), newSample(4, unit), newSample(5, unit)
	must(t, errors.Join(send(s, "lab", first), send(s, "lab", last), send(s, "lab 2", other), send(s, "eve", old), send(s, "eve", fresh)))
	age(first)
	age(other)
	age(old)
	if sweep(); !holds(s, first) || holds(s, other) || holds(s, old) {
		t.Errorf("kept: the lab's first file %v, a silent lab's %v, a worker's %v", holds(s, first), holds(s, other), holds(s, old))
	}
	age(last)
	if sweep(); held(s, []sample{first, last}) != 0 || s.IsLoose(first.digest) {
		t.Error("the uploads of a lab that has fallen silent are kept")
	}
}

func TestANewBlobIsNotSweptForItsOldDate(t *testing.T) {
	const age, leap = 2 * time.Hour, 5 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		b := newSample(1, unit)
		c, bucket := inBucket(newStore(t, b), leap)
		must(t, c.Spread(t.Context(), b.digest, b.size))
		sweep := func() {
			must(t, c.SweepBucket(t.Context(), func(Digest) bool { return false }, c.Cutoff(time.Now(), age)))
		}
		if sweep(); len(bucket.objects) != 1 {
			t.Error("it was swept before it could be named")
		}
		time.Sleep(age + 2*spellLength)
		if sweep(); len(bucket.objects) != 0 {
			t.Error("it is never swept")
		}
	})
}

func TestAScrubThatIsCutShortBeginsElsewhereNextTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var last sample
		s := newStore(t)
		for seed := range byte(8) {
			b := newSample(seed, 100)
			must(t, s.Put(b.digest, b.size, b.reader()))
			if bytes.Compare(b.digest[:], last.digest[:]) > 0 {
				last = b
			}
		}
		for d := range s.all(0) {
			must(t, os.WriteFile(s.path(d), nil, 0o600))
		}
		// Each run ends at its first blob. The last one's turn has a chance of at least 1 in 256.
		for run := 0; s.Has(last.digest); run++ {
			if run == 20_000 {
				t.Fatal("the last blob is never read")
			}
			ctx, stop := context.WithCancel(t.Context())
			c := alone(s)
			restore := func(d Digest) {
				if stop(); d != last.digest {
					must(t, os.Rename(s.path(d)+corruptSuffix, s.path(d)))
				}
			}
			s.onCorrupt.Store(&restore)
			c.scrub(ctx)
		}
	})
}

func TestUploadsGiveWayToALedgerThatGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		shrink(s)
		var ledger atomic.Int64
		withoutLedger := s.room.measure
		s.room.measure = func() (free, total int64) {
			free, total = withoutLedger()
			return free - ledger.Load(), total
		}
		flood(t, s, "lab", 0)
		go alone(s).Run(t.Context())
		for _, total := s.room.measure(); ledger.Load() < total/2; time.Sleep(time.Second) {
			ledger.Add(total / 20)
			if free, _ := s.room.measure(); free <= 0 {
				t.Fatalf("the disk is full, with %d%% of it for the ledger", 100*ledger.Load()/total)
			}
		}
	})
}

func TestABlobThatIsLargerThanTheDiskIsReadFromTheBucket(t *testing.T) {
	s, b := newStore(t), newSample(1, 100*unit)
	shrink(s)
	c, _ := inBucket(s, 0)
	s.Named = func(Digest) bool { return true }
	must(t, c.putNamed(t.Context(), b.digest, b.size, newSample(2, 100*unit).reader())) // a rotten copy
	must(t, c.putNamed(t.Context(), b.digest, b.size, b.reader()))
	if _, err := c.Open(t.Context(), b.digest); !errors.Is(err, ErrFull) {
		t.Fatal("it fits:", err)
	}
	data, err := c.Stream(t.Context(), b.digest)
	must(t, err)
	defer data.Close()
	if got, err := io.ReadAll(data); err != nil || sha256.Sum256(got) != b.digest {
		t.Errorf("it gave %d other bytes, and %v", len(got), err)
	}
}

func TestANodeWithNoRoomAndNoBucketReadsABlobFromAPeer(t *testing.T) {
	inCluster(t, 3, func(t *testing.T, m []*member) {
		b := newSample(1, 100*unit)
		m[2].put(t, b)
		c := NewCluster(newStore(t), m[0].peers, m[0].client, m[0].log)
		shrink(c.store)
		c.store.Named = func(Digest) bool { return true }
		if _, err := c.Open(t.Context(), b.digest); !errors.Is(err, ErrFull) {
			t.Fatal("it fits:", err)
		}
		data, err := c.Stream(t.Context(), b.digest)
		must(t, err)
		defer data.Close()
		if got, err := io.ReadAll(data); err != nil || sha256.Sum256(got) != b.digest {
			t.Errorf("it gave %d other bytes, and %v", len(got), err)
		}
	})
}
