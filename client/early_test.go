package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestOutputsAreFetchedDuringTheWaitAndNamedOnlyAfterIt(t *testing.T) {
	long.Test(t)
	errGaveUp := errors.New("the wait failed")
	for name, waitErr := range map[string]error{"to the end": nil, "in vain": errGaveUp, "called off": errGaveUp} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, nodes := fakeCluster(t, 1)
			node, dir := nodes[0], t.TempDir()
			node.accept(t, "right", large(1))
			node.accept(t, "wrong", large(2))
			blobs, fetches := node.blobs, new(atomic.Int32)
			node.blobs = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				fetches.Add(1)
				blobs.ServeHTTP(w, r)
			})
			ctx, callOff := context.WithCancelCause(t.Context())
			defer callOff(nil)
			wait := func(context.Context) error {
				if name == "called off" {
					defer callOff(errGaveUp)
				}
				for fetched := []string{}; len(fetched) < 2; time.Sleep(10 * time.Millisecond) {
					fetched, _ = filepath.Glob(filepath.Join(dir, ".partial-*", "outputs", "[a-z]*"))
				}
				if entries, _ := os.ReadDir(dir); len(entries) != 1 {
					t.Errorf("during the wait, the folder holds %v", entries)
				}
				node.mu.Lock()
				defer node.mu.Unlock()
				node.results[1].Alarm = true
				return waitErr
			}
			var last error
			for _, last = range c.DownloadAfter(ctx, "b", dir, wait) {
			}
			if fetches.Load() != 2 {
				t.Errorf("two outputs took %d fetches", fetches.Load())
			}
			entries, _ := os.ReadDir(dir)
			if waitErr != nil {
				if !errors.Is(last, errGaveUp) || len(entries) > 0 {
					t.Errorf("got %v, and the folder holds %v", last, entries)
				}
				return
			}
			saved, _ := os.ReadFile(filepath.Join(dir, "right"))
			if missing, _ := errors.AsType[*IncompleteError](last); missing == nil || missing.Alarmed != 1 || len(entries) != 1 || !bytes.Equal(saved, large(1)) {
				t.Errorf("got %v, and the folder holds %v", last, entries)
			}
		})
	}
}

// Each job's name says what happens to it between its early fetch and the end of the wait.
func TestTheLastPassTrustsNothingThatWasFetchedEarly(t *testing.T) {
	for _, isHidden := range []bool{true, false} {
		for _, areFolders := range []bool{true, false} {
			t.Run(fmt.Sprintf("hidden=%v,folders=%v", isHidden, areFolders), func(t *testing.T) {
				t.Parallel()
				c, nodes := fakeCluster(t, 1)
				n, to := nodes[0], &Folder{Path: t.TempDir(), Hidden: isHidden}
				accept, file, early := n.accept, "", filepath.Join(to.Path, ".partial-*", "outputs")
				if areFolders {
					accept, file = n.acceptFiles, "result"
				}
				if isHidden {
					early = to.Path
				}
				for _, name := range []string{"alarmed", "recalled", "rotten", "removed", "restored", "late", "untouched", "unrepeated"} {
					accept(t, name, []byte(name))
				}
				late := n.results[5].Result
				n.results[5].Result = nil
				accept(t, "restored", []byte("another"))
				another := n.results[8].Result
				n.results = n.results[:8]

				var untouched os.FileInfo
				wait := func(context.Context) (err error) {
					fetched := func(name string) string {
						for ; ; time.Sleep(10 * time.Millisecond) {
							if found, _ := filepath.Glob(filepath.Join(early, name)); found != nil {
								return filepath.Join(found[0], file)
							}
						}
					}
					fetched("alarmed")
					fetched("restored")
					fetched("unrepeated")
					if untouched, err = os.Stat(fetched("untouched")); err != nil {
						return err
					}
					rotten, err := os.Stat(fetched("rotten"))
					if err != nil {
						return err
					}
					err = errors.Join(os.WriteFile(fetched("rotten"), []byte("ROTTEN"), 0), os.Chtimes(fetched("rotten"), time.Time{}, rotten.ModTime()), os.Remove(fetched("removed")))
					n.mu.Lock()
					defer n.mu.Unlock()
					n.results[0].Alarm, n.results[1].Recalled, n.results[4].Result, n.results[5].Result = true, true, another, late
					n.results[7].Recalled, n.results[7].RecallBlocked, n.results[7].ReplayDiffered = true, true, true
					return err
				}
				var last error
				for _, last = range c.DownloadTo(t.Context(), "b", to, wait) {
				}
				if missing, _ := errors.AsType[*IncompleteError](last); missing == nil || *missing != (IncompleteError{Jobs: 8, Alarmed: 1, Recalled: 1, Unrepeated: 1}) {
					t.Errorf("it ended with %v", last)
				}
				got := map[string]string{}
				entries, _ := os.ReadDir(to.Path)
				for _, e := range entries {
					data, _ := os.ReadFile(filepath.Join(to.Path, e.Name(), file))
					got[e.Name()] = string(data)
				}
				delete(got, workspace.RecordName)
				want := map[string]string{"recalled": "recalled", "rotten": "rotten", "removed": "removed", "restored": "another", "late": "late", "untouched": "untouched"}
				if !maps.Equal(got, want) {
					t.Errorf("the folder holds %v", got)
				}
				if now, _ := os.Stat(filepath.Join(to.Path, "untouched", file)); !os.SameFile(untouched, now) {
					t.Error("an output was fetched twice")
				}
				record, _ := saved.Read(to.Path)
				for name, data := range want {
					digest := hex.EncodeToString(content.Of([]byte(data)).Sha256)
					if areFolders && (record[name].Files[file] != digest || to.FilesOf(name)[file] != digest) {
						t.Errorf("of %s, the record has %v, and the folder %v", name, record[name], to.FilesOf(name))
					}
				}
			})
		}
	}
}

func TestADownloadLeavesWhatAnotherHasSavedMeanwhile(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	node, dir := nodes[0], t.TempDir()
	node.accept(t, "job", large(1))
	blobs := node.blobs
	var fetches atomic.Int32
	node.blobs = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fetches.Add(1) == 2 {
			t.Error("it fetched the output again, though that was in the folder")
		}
		os.WriteFile(filepath.Join(dir, "job"), large(1), 0o666)
		blobs.ServeHTTP(w, r)
	})
	for _, err := range c.Download(t.Context(), "b", dir) {
		if err != nil {
			t.Error(err)
		}
	}
	if entries, _ := os.ReadDir(dir); len(entries) != 1 || entries[0].Name() != "job" {
		t.Errorf("the folder holds %v", entries)
	}
}

// The command tidies the record once it has the folder's lock, and an early save may add its lines just then.
func TestTheLastPassRecordsAnOutputWhoseEarlyLineIsLost(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].acceptFiles(t, "a", []byte("a"))
	to := &Folder{Path: t.TempDir(), Hidden: true}
	isRecorded := func() bool {
		record, _ := saved.Read(to.Path)
		return record["a"].Files != nil
	}
	wait := func(context.Context) error {
		for !isRecorded() {
			time.Sleep(10 * time.Millisecond)
		}
		return os.Remove(filepath.Join(to.Path, workspace.RecordName))
	}
	for _, err := range c.DownloadTo(t.Context(), "b", to, wait) {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !isRecorded() {
		t.Error("the folder does not say where its output is from")
	}
}
