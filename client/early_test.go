package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestOutputsAreFetchedDuringTheWaitAndNamedOnlyAfterIt(t *testing.T) {
	long.Test(t)
	errGaveUp := errors.New("the wait failed")
	for name, waitErr := range map[string]error{"to the end": nil, "in vain": errGaveUp} {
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
			wait := func(context.Context) error {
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
			for _, last = range c.DownloadAfter(t.Context(), "b", dir, wait) {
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
