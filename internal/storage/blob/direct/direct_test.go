package direct

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

const small, twoParts = 2 << 20, leastPartBytes + 1000

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// bothWays runs a test with the store's own check, and with a node that reads.
func bothWays(t *testing.T, test func(*testing.T, *rig)) {
	for name, read := range map[string]bool{"hashed by the store": false, "read by the node": true} {
		t.Run(name, func(t *testing.T) { test(t, newRigOn(t, s3.Config{URL: *realStore, ReadUploads: read}, "")) })
	}
}

var expected = flag.String("abilities", "true true true false false", "what a probe of -store must find: reads, writes, hashes, versioned, locked")

func TestAProbeFindsWhatAStoreCannotBeTrustedWith(t *testing.T) {
	describe := func(r *rig) string {
		a := r.Abilities()
		if t.Log(a.Lack); a.Writes && r.count("") > 0 || a.Hashes != (a.Lack == "") {
			t.Errorf("the probe has left %d objects, and says %q", r.count(""), a.Lack)
		}
		return fmt.Sprint(a.Reads, a.Writes, a.Hashes, a.Versioned, a.Locked)
	}
	if got := describe(newRig(t)); got != *expected {
		t.Errorf("the store has the abilities %s", got)
	}
	for flaw, want := range map[string]string{
		"no signatures":    "false false false false false",
		"unsigned headers": "true false false false false",
		"locked":           "true false false false true",
		"no hashes":        "true true false false false",
		"wrong hashes":     "true true false false false",
	} {
		if got := describe(newRigOn(t, s3.Config{}, flaw)); got != want {
			t.Errorf("a store with %s has the abilities %s", flaw, got)
		}
	}
	if describe(newRigOn(t, s3.Config{NoSignedURLs: true}, "")) != "false false false false false" {
		t.Error("the switch does nothing")
	}
}

func TestAnOutageChangesNoAbility(t *testing.T) {
	r := newRig(t)
	before := r.Abilities()
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if isSigned(request, request.Method) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			store.ServeHTTP(w, request)
		}
	})
	if err := r.probe(t.Context()); err == nil || r.Abilities() != before {
		t.Errorf("it found %+v: %v", r.Abilities(), err)
	}
}

func TestAnyStoreTakesABlobAndGivesItBackDirectly(t *testing.T) {
	r := newRig(t)
	s := r.stored(twoParts)
	r.start()
	r.crossed.Store(0)
	if check(t, r.caller("worker", "").fetch(s)); r.crossed.Load() > 0 || r.count("") != 1 {
		t.Errorf("%d bytes crossed the node, and there are %d objects", r.crossed.Load(), r.count(""))
	}
}

func TestNoByteOfAnUploadCrossesTheNodeUnlessItHasToCheck(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		s := r.stored(twoParts)
		if read := r.readByNode.Load(); r.crossed.Load() > 0 || r.cfg.ReadUploads && read != s.size || !r.cfg.ReadUploads && read > 0 {
			t.Errorf("the node was sent %d bytes, and read %d", r.crossed.Load(), read)
		}
	})
}

func TestOtherBytesAreNeitherKeptNorTakenForProofOfHavingABlob(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		unnamed := newSample(small)
		check(t, r.caller("lab", "").send(t.Context(), unnamed))
		fresh := newSample(small)
		for _, s := range []sample{fresh, unnamed, r.stored(small)} {
			before := r.count("")
			s.data = make([]byte, s.size)
			if err := r.caller("cheat", "").send(t.Context(), s); err == nil || !r.MustSend("cheat", s.digest) || r.count("") != before {
				t.Errorf("it has added %d objects: %v", r.count("")-before, err)
			}
		}
		if r.accept(fresh) == nil {
			t.Error("a blob that nobody has sent was accepted")
		}
	})
}

func TestAWriteThatIsRepeatedChangesNothingAndBringsNothingBack(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		var signed atomic.Value
		r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
			if isSigned(request, http.MethodPut) {
				signed.Store("http://" + request.Host + request.RequestURI)
			}
			store.ServeHTTP(w, request)
		})
		s := newSample(small)
		repeat := func(objects int) {
			t.Helper()
			if got := status(http.MethodPut, signed.Load().(string), make([]byte, s.size), nil); got == http.StatusOK || r.count("") != objects {
				t.Errorf("the store answered %d, and has %d objects", got, r.count(""))
			}
		}
		check(t, r.caller("worker", "").send(t.Context(), s))
		repeat(1)
		check(t, r.accept(s))
		repeat(1)
		check(t, r.caller("lab", "").fetch(s), r.bucket.Delete(t.Context(), must(r.locate(t.Context(), s.digest)).Key))
		repeat(0)
	})
}

func TestAnUploadThatTheStoreHasSpoiledOrLostIsNotAccepted(t *testing.T) {
	r := newRig(t)
	for name, harm := range map[string]func(blob.Object) error{
		"lost": func(o blob.Object) error { return r.bucket.Delete(t.Context(), o.Key) },
		"spoiled": func(o blob.Object) error {
			return r.bucket.Put(t.Context(), o.Key, o.Size, bytes.NewReader(make([]byte, o.Size)))
		},
	} {
		s, worker := newSample(small), r.caller("worker", "")
		check(t, worker.send(t.Context(), s))
		o, _ := r.Arrived(s.digest)
		if check(t, harm(o)); r.accept(s) == nil || r.count(fmt.Sprintf("%x", s.digest)) > 0 {
			t.Errorf("an upload that was %s has been accepted", name)
		}
		check(t, worker.send(t.Context(), s), r.accept(s), worker.fetch(s))
	}
}

// sendFirstPart is a sender that is killed in an upload.
func (r *rig) sendFirstPart(name string, s sample) {
	ctx, kill := context.WithCancel(r.t.Context())
	defer kill()
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		switch request.URL.Query().Get("partNumber") {
		case "1":
			defer kill()
		case "2":
			<-ctx.Done()
			panic(http.ErrAbortHandler)
		}
		store.ServeHTTP(w, request)
	})
	if r.caller(name, "").send(ctx, s) == nil {
		r.t.Fatal("it was not killed")
	}
}

func TestAnUploadGoesOnAfterTheSenderAndTheNodeWereKilled(t *testing.T) {
	r, s := newRig(t), newSample(twoParts)
	r.sendFirstPart("worker", s)
	r.intercept.Store(nil)
	r.start()
	var sent atomic.Int64
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if isSigned(request, http.MethodPut) {
			sent.Add(request.ContentLength)
		}
		store.ServeHTTP(w, request)
	})
	if check(t, r.caller("another", "").send(t.Context(), s)); sent.Swap(0) != s.size {
		t.Error("a sender was credited with another's part")
	}
	if check(t, r.caller("worker", "").send(t.Context(), s), r.accept(s)); sent.Load() != s.size-leastPartBytes {
		t.Errorf("it sent %d bytes", sent.Load())
	}
}

func TestWhatIsSentInVainIsDeletedAndNothingElse(t *testing.T) {
	r := newRig(t)
	kept := r.stored(small)
	litter := func() {
		check(t, r.caller("worker", "").send(t.Context(), newSample(small)))
		r.sendFirstPart("worker", newSample(twoParts))
		r.intercept.Store(nil)
		r.tend(t.Context(), time.Now())
		if r.sweep(t.Context(), incomingAge); r.count(s3.Incoming) != 2 {
			t.Fatalf("%d of 2 young uploads are left", r.count(s3.Incoming))
		}
	}
	litter()
	if r.tend(t.Context(), time.Now().Add(abandonedAge+time.Minute)); r.count(s3.Incoming) > 0 || len(r.intakes) > 0 {
		t.Error("the node has kept what a worker abandoned")
	}
	litter()
	r.start()
	if r.sweep(t.Context(), -time.Minute); r.count(s3.Incoming) > 0 {
		t.Error("a restart has left uploads for good")
	}
	check(t, r.caller("lab", "").fetch(kept))
}

func TestALabsFirstFileIsKeptForAsLongAsItSendsOthers(t *testing.T) {
	r, first := newRig(t), newSample(small)
	r.store.OriginOf = func(name string) blob.Origin { return blob.Origin{Party: name, Submitter: true} }
	lab := r.caller("lab", "")
	check(t, lab.send(t.Context(), first), lab.send(t.Context(), newSample(small)))
	r.intakes[first.digest][0].touched = time.Now().Add(-2 * submissionAge)
	if r.tend(t.Context(), time.Now()); r.count(s3.Incoming) != 2 {
		t.Error("it was deleted")
	}
	if r.tend(t.Context(), time.Now().Add(submissionAge)); r.count(s3.Incoming) != 0 {
		t.Error("they are kept for ever")
	}
}

func TestWhoeverCannotUseTheBucketGoesThroughTheNode(t *testing.T) {
	long.Test(t)
	for name, fault := range map[string]interceptor{
		"hangs up": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"refuses":  func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) },
		"forgets":  func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { io.Copy(io.Discard, r.Body) },
		"flips bits": func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Method == http.MethodPut {
				r.Body = io.NopCloser(bytes.NewReader(make([]byte, must(io.Copy(io.Discard, r.Body)))))
			}
			store.ServeHTTP(spoiled{w}, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
				if !isSigned(request, request.Method) {
					store.ServeHTTP(w, request)
				} else if fault(w, request, store); request.Header.Get("Authorization") != "" {
					t.Error("the bucket was sent the caller's credentials")
				}
			})
			s := r.stored(twoParts)
			check(t, r.caller("with a list", "").fetch(s))
			misbehaving := r.intercept.Swap(nil)
			r.start()
			r.intercept.Store(misbehaving)
			check(t, r.caller("with none", "").fetch(s))
		})
	}
}

func TestOnlyWhoeverMayReadANamedBlobLearnsItsPlaces(t *testing.T) {
	r := newRig(t)
	s := r.stored(small)
	if p := r.caller("", "").places(s); p != (transfer.Places{}) {
		t.Errorf("a stranger got %+v", p)
	}
	if r.caller("", "").send(t.Context(), newSample(small)) == nil || r.count(s3.Incoming) > 0 {
		t.Error("a stranger has begun an upload")
	}
	signed := r.caller("worker", "").places(s).Bucket
	if status(http.MethodGet, signed, nil, nil) != http.StatusOK || status(http.MethodPut, signed, []byte("x"), nil) != http.StatusForbidden {
		t.Error("the URL is not for reading alone")
	}
	if r.named.Clear(); r.caller("worker", "").places(s).Bucket != "" {
		t.Error("a blob that was dropped is still signed for")
	}
}

func TestASenderWhoKeepsSendingOtherBytesRunsOutOfURLs(t *testing.T) {
	r, s := newRig(t), newSample(transfer.LeastShortcutBytes)
	var writes atomic.Int64
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if isSigned(request, http.MethodPut) {
			writes.Add(1)
		}
		store.ServeHTTP(w, request)
	})
	for range 2 * spareURLs {
		r.caller("cheat", "").send(t.Context(), sample{make([]byte, s.size), s.digest, s.size})
	}
	if n := writes.Swap(0); n == 0 || n > spareURLs {
		t.Errorf("it has written %d times", n)
	}
	if check(t, r.caller("honest", "").send(t.Context(), s), r.caller("cheat", "").send(t.Context(), s)); writes.Load() != 1 {
		t.Errorf("the two have written %d times", writes.Load())
	}
}

func TestAPartyThatLeavesMuchUnusedMustGoThroughTheNode(t *testing.T) {
	r := newRig(t)
	r.store.OriginOf = func(name string) blob.Origin { return blob.Origin{Party: name[:1]} }
	for _, name := range []string{"a1", "a2"} {
		must(r.advance(t.Context(), sending{name, blob.Digest{1}, maxWasteBytes / 2}))
	}
	r.tend(t.Context(), time.Now().Add(2*idleAge))
	if check(t, r.caller("b1", "").send(t.Context(), newSample(small))); r.crossed.Load() > 0 {
		t.Error("another party pays for it")
	}
	if check(t, r.caller("a3", "").send(t.Context(), newSample(small))); r.crossed.Load() < small {
		t.Error("a new name gets round the limit")
	}
}

// A token's own account counts each digest once, and not at all if a job names it.
func TestALabCannotFillTheBucketUnderOneDigest(t *testing.T) {
	r := newRig(t)
	r.store.OriginOf = func(name string) blob.Origin { return blob.Origin{Party: name, Submitter: true} }
	for i := range int64(8) {
		if r.advance(t.Context(), sending{"lab", blob.Digest{1}, maxWasteBytes/4 + i}); i == 5 {
			r.tend(t.Context(), time.Now())
		}
	}
	if n := r.count(s3.Incoming); n != 4 {
		t.Errorf("it has begun %d uploads, each of a quarter of its limit", n)
	}
}

func TestAReaderHoldsALiveURLOnlyForSoLong(t *testing.T) {
	var b budget
	began, granted := time.Now(), 0
	charge := func(caller string, after time.Duration) bool {
		return b.charge(account{caller: caller}, 4, 30*time.Second, began.Add(after)) == nil
	}
	for second := range time.Duration(3600) {
		if charge("greedy", second*time.Second) {
			granted++
		}
	}
	if granted != 4*30 || !charge("another", time.Hour) || !charge("greedy", budgetPeriod+time.Second) {
		t.Errorf("it was given URLs for %d s", granted)
	}
}

func TestANamedBlobIsNotSentOrCopiedAgainUnlessItIsLost(t *testing.T) {
	r := newRig(t)
	s, lab := r.stored(small), r.caller("lab", "")
	if check(t, lab.send(t.Context(), s), r.accept(s)); r.count("") != 1 || r.readByNode.Load() > 0 {
		t.Errorf("there are %d objects, and the node has read %d bytes", r.count(""), r.readByNode.Load())
	}
	check(t, r.bucket.Put(t.Context(), must(r.locate(t.Context(), s.digest)).Key, s.size, bytes.NewReader(make([]byte, s.size))))
	if r.lost.Store(s.digest, true); r.accept(s) == nil {
		t.Error("a rotten object was believed")
	}
	check(t, lab.send(t.Context(), s), r.accept(s), lab.fetch(s))
}

func TestALabThatOffersABlobAgainMendsAnObjectWhoseRotNobodyHasSeen(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		s, lab := r.stored(small), r.caller("lab", "")
		check(t, r.bucket.Put(t.Context(), must(r.locate(t.Context(), s.digest)).Key, s.size, bytes.NewReader(make([]byte, s.size))))
		check(t, lab.send(t.Context(), s), r.accept(s), lab.fetch(s))
	})
}

func TestAViewReadsOnlyWhatIsAskedForAndListsANewBlob(t *testing.T) {
	r, s := newRig(t), newSample(leastViewBytes+12345)
	check(t, r.caller("lab", "").send(t.Context(), s))
	v, cutter := r.View(t.Context(), s.digest, s.size), piece.ByContent()
	cutter.Write(s.data)
	if half := must(io.ReadAll(io.NewSectionReader(v, s.size/2, s.size))); !bytes.Equal(half, s.data[s.size/2:]) {
		t.Error("it gave other bytes")
	}
	if check(t, v.Close(), r.accept(s)); !slices.Equal(r.store.List(s.digest), cutter.List()) || r.readByNode.Swap(0) != s.size {
		t.Error("it did not make the list in one reading")
	}

	r.start()
	got := make([]byte, 100)
	must(r.View(t.Context(), s.digest, s.size).ReadAt(got, 9*blockBytes-50))
	if !bytes.Equal(got, s.data[9*blockBytes-50:][:100]) || r.readByNode.Load() > 2*blockBytes || r.store.Has(s.digest) {
		t.Errorf("it read %d bytes for 100", r.readByNode.Load())
	}
}

func TestAnUploadCountsAgainstALabWhileItIsBeingOpened(t *testing.T) {
	r := newRig(t)
	r.store.OriginOf = func(name string) blob.Origin { return blob.Origin{Party: name, Submitter: true} }
	r.misbehave(func(w http.ResponseWriter, request *http.Request, store http.Handler) {
		if request.Method == http.MethodPost { // which begins an upload
			r.tend(t.Context(), time.Now())
		}
		store.ServeHTTP(w, request)
	})
	must(r.advance(t.Context(), sending{"lab", blob.Digest{1}, maxWasteBytes}))
	if _, err := r.advance(t.Context(), sending{"lab", blob.Digest{2}, small}); !errors.Is(err, errWasteful) {
		t.Errorf("an upload beyond the limit: %v", err)
	}
}

func TestASmallUploadIsCheckedWithNoCopyOnTheNode(t *testing.T) {
	r, s := newRig(t), newSample(leastViewBytes/4)
	check(t, r.caller("lab", "").send(t.Context(), s))
	if v := r.View(t.Context(), s.digest, s.size); v == nil || !bytes.Equal(must(io.ReadAll(io.NewSectionReader(v, 0, s.size))), s.data) || v.Close() != nil {
		t.Fatal("it cannot be read where it is")
	}
	if check(t, r.accept(s)); r.IsFar(s.digest, s.size) {
		t.Error("it would not be cached, though the ledger now names it")
	}
}

func TestAViewDoesNotKeepTheBytesOfAnObjectThatHasBeenReplaced(t *testing.T) {
	r, s := newRig(t), newSample(leastViewBytes)
	r.named.Store(s.digest, true)
	for _, data := range [][]byte{make([]byte, s.size), s.data} {
		var key string
		check(t, r.cluster.NewObject(t.Context(), s.digest, blob.Era{}, s.size, func(k string) error {
			key = k
			return r.bucket.Put(t.Context(), key, s.size, bytes.NewReader(data))
		}))
		r.located.Clear()
		got := make([]byte, 100)
		if must(r.View(t.Context(), s.digest, s.size).ReadAt(got, 0)); !bytes.Equal(got, data[:100]) {
			t.Error("it gave the bytes of the old object")
		}
		check(t, r.bucket.Delete(t.Context(), key))
	}
}

func TestWhatWasReadOfAnUploadIsNotReadAgainFromItsCopy(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		s := newSample(leastViewBytes)
		readAll := func() {
			t.Helper()
			if got := must(io.ReadAll(io.NewSectionReader(r.View(t.Context(), s.digest, s.size), 0, s.size))); !bytes.Equal(got, s.data) {
				t.Error("it gave other bytes")
			}
		}
		check(t, r.caller("lab", "").send(t.Context(), s))
		readAll()
		check(t, r.accept(s))
		r.readByNode.Store(0)
		if readAll(); r.readByNode.Load() > 0 {
			t.Errorf("it read %d bytes again", r.readByNode.Load())
		}
	})
}
