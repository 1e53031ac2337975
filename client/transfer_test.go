package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func large(fill byte) []byte { return bytes.Repeat([]byte{fill}, content.MaxInlineBytes+1) }

func fileWith(t *testing.T, data []byte) string {
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEachDistinctLargeInputIsUploadedOnce(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	jobs := []Job{
		{InputFile: fileWith(t, large(1))}, {InputFile: fileWith(t, large(1))}, {Input: large(1)},
		{Input: large(2)}, {InputFile: fileWith(t, large(3)[1:])},
	}
	if _, err := c.Submit(t.Context(), "b", jobs, nil); err != nil || nodes[0].puts.Load() != 2 {
		t.Errorf("got %v after %d uploads, want 2", err, nodes[0].puts.Load())
	}
}

func TestFilesThatJobsShareAreUploadedOnceHoweverSmall(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	atlas, namelist := fileWith(t, large(1)), fileWith(t, large(2)[:20_000])
	// Sent with each job, the namelist would take them over the limit on a request.
	jobs := make([]Job, 10_000)
	for i := range jobs {
		jobs[i].Files = []File{{Path: filepath.Dir(atlas)}, {Name: "data", Path: namelist}, {Name: "seed", Data: fmt.Append(nil, i)}}
	}
	if _, err := c.Submit(t.Context(), "b", jobs, nil); err != nil || nodes[0].puts.Load() != 2 {
		t.Errorf("got %v after %d uploads, want 2", err, nodes[0].puts.Load())
	}
}

func TestInputsFollowTheSubmissionToAnotherNode(t *testing.T) {
	c, nodes := fakeCluster(t, 2)
	nodes[0].refuse = always(connect.CodeUnavailable, "no leader")
	if _, err := c.Submit(t.Context(), "b", []Job{{Input: large(1)}}, nil); err != nil || nodes[1].calls.Load() != 1 {
		t.Errorf("got %v after %d calls to the second node", err, nodes[1].calls.Load())
	}
}

func TestAnInputThatTheNodeLostIsUploadedAgain(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	n := nodes[0]
	n.refuse = func(context.Context) error {
		if n.calls.Load() == 1 {
			return blob.NewCluster(n.store, nil, nil, slog.New(slog.DiscardHandler)).Sweep(context.Background(), func(blob.Digest) bool { return false }, time.Now().Add(time.Hour))
		}
		return nil
	}
	if _, err := c.Submit(t.Context(), "b", []Job{{Input: large(1)}}, nil); err != nil || n.puts.Load() != 2 {
		t.Errorf("got %v after %d uploads, want 2", err, n.puts.Load())
	}
}

func TestARefusedJobIsNamedByItsPosition(t *testing.T) {
	c, _ := fakeCluster(t, 1)
	full := fileWith(t, large(1)[1:])
	tooMuch := make([]Job, batchfile.MaxRequestBytes/content.MaxInlineBytes)
	for i := range tooMuch {
		tooMuch[i].InputFile = full
	}
	for name, test := range map[string]struct {
		jobs []Job
		want int
	}{
		"by the cluster": {[]Job{{}, {}, {Program: "unknown"}}, 2},
		"missing input":  {[]Job{{}, {InputFile: full + ".gone"}}, 1},
		"directory":      {[]Job{{InputFile: t.TempDir()}}, 0},
		"oversized":      {tooMuch, len(tooMuch) - 1},
	} {
		_, err := c.Submit(t.Context(), "b", test.jobs, nil)
		if refused, ok := errors.AsType[*JobError](err); !ok || refused.Index != test.want || !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v, want job %d refused", name, err, test.want)
		}
	}
}

// download returns the files that a download leaves in its directory.
func download(t testing.TB, c *Client, dir string) (map[string]string, error) {
	var failed error
	for _, err := range c.Download(t.Context(), "b", dir) {
		failed = err
	}
	files := map[string]string{}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		data, _ := os.ReadFile(filepath.Join(dir, entry.Name()))
		files[entry.Name()] = string(data)
	}
	delete(files, workspace.RecordName)
	return files, failed
}

func TestEveryAcceptedOutputOfEveryPageArrives(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].results = []*pb.JobResult{{Name: "lost", Result: &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED}}}
	want := map[string]string{"a": "1", "b": "", "c": string(large(1)), "d": "4", "e": string(large(2))}
	for name, output := range want {
		nodes[0].accept(t, name, []byte(output))
	}
	got, err := download(t, c, filepath.Join(t.TempDir(), "new", "dir"))
	if missing, ok := errors.AsType[*IncompleteError](err); !ok || *missing != (IncompleteError{Jobs: 6, NotAccepted: 1}) || !maps.Equal(got, want) {
		t.Errorf("saved %d files of %d: %v", len(got), len(want), err)
	}
	got = map[string]string{}
	for output, err := range c.Outputs(t.Context(), "b") {
		if err != nil {
			t.Fatal(err)
		}
		got[output.Job] = string(output.Data)
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %d outputs of %d", len(got), len(want))
	}
}

func TestDamagedBytesAreNeverSaved(t *testing.T) {
	for name, output := range map[string][]byte{"inline": []byte("small"), "blob": large(1)} {
		c, nodes := fakeCluster(t, 1)
		nodes[0].accept(t, "a", output)
		nodes[0].blobs = serving(large(9))
		output[0] ^= 1
		if files, err := download(t, c, t.TempDir()); !errors.Is(err, ErrDamaged) || len(files) != 0 {
			t.Errorf("%s: got %v and %d files", name, err, len(files))
		}
		for _, err := range c.Outputs(t.Context(), "b") {
			if !errors.Is(err, ErrDamaged) {
				t.Errorf("%s: Outputs gave %v", name, err)
			}
		}
	}
}

func TestAnOutputThatLacksItsAcceptedFilesIsAudited(t *testing.T) {
	for name, output := range map[string][]byte{"inline": []byte("small"), "blob": large(1)} {
		c, nodes := fakeCluster(t, 1)
		nodes[0].accept(t, "a", output)
		nodes[0].results[0].Result.Files = &pb.Files{Sha256: []byte("of other files")}
		files, err := download(t, c, t.TempDir())
		nodes[0].mu.Lock()
		if !errors.Is(err, ErrDamaged) || len(files) != 0 || len(nodes[0].audited) != 1 || nodes[0].audited[0] != "a" {
			t.Errorf("%s: got %v and %d files, and audited %v", name, err, len(files), nodes[0].audited)
		}
		nodes[0].mu.Unlock()
	}
}

func serving(data []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	})
}

func TestADamagedOrMissingBlobIsFetchedElsewhere(t *testing.T) {
	c, nodes := fakeCluster(t, 3)
	nodes[2].accept(t, "a", large(1))
	nodes[0].results, nodes[1].results = nodes[2].results, nodes[2].results
	nodes[0].blobs = serving(large(9))
	if files, err := download(t, c, t.TempDir()); err != nil || !maps.Equal(files, map[string]string{"a": string(large(1))}) {
		t.Errorf("got %v and %d files", err, len(files))
	}
}

func TestAHostileNameCannotEscapeTheDirectory(t *testing.T) {
	c, nodes := fakeCluster(t, 1)
	nodes[0].accept(t, "../escaped", []byte("x"))
	parent := t.TempDir()
	_, err := download(t, c, filepath.Join(parent, "out"))
	if _, statErr := os.Stat(filepath.Join(parent, "escaped")); err == nil || statErr == nil {
		t.Errorf("got %v, and the file: %v", err, statErr)
	}
}

func TestARecallThatEndsInAnAlarmDuringADownloadIsNoticed(t *testing.T) {
	for _, saving := range []bool{true, false} {
		c, nodes := fakeCluster(t, 1)
		n, dir := nodes[0], t.TempDir()
		n.accept(t, "a", []byte("a"))
		n.results[0].Recalled = true
		alarm := func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.results[0].Recalled, n.results[0].Alarm = false, true
		}
		var last error
		if saving {
			for _, last = range c.Download(t.Context(), "mon", dir) {
				alarm()
			}
		} else {
			for _, last = range c.Outputs(t.Context(), "mon") {
				alarm()
			}
		}
		missing, _ := errors.AsType[*IncompleteError](last)
		if _, err := os.Stat(filepath.Join(dir, "a")); missing == nil || missing.Jobs != 1 || missing.Alarmed != 1 || missing.Recalled != 0 || err == nil {
			t.Errorf("saving: %v. It ended with %v, and the wrong output is there unless %v", saving, last, err)
		}
	}
}

func TestAnAlarmOrARecallDuringADownloadIsNoticed(t *testing.T) {
	for _, saving := range []bool{true, false} {
		c, nodes := fakeCluster(t, 1)
		n, dir := nodes[0], t.TempDir()
		n.accept(t, "a", []byte("a"))
		n.accept(t, "b", []byte("b"))
		doubt := func() {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.results[0].Recalled, n.results[1].Alarm = true, true
		}
		var last error
		if saving {
			for _, last = range c.Download(t.Context(), "mon", dir) {
				doubt()
			}
		} else {
			for _, last = range c.Outputs(t.Context(), "mon") {
				doubt()
			}
		}
		missing, _ := errors.AsType[*IncompleteError](last)
		if _, err := os.Stat(filepath.Join(dir, "b")); missing == nil || missing.Jobs != 2 || missing.Alarmed != 1 || missing.Recalled != 1 || err == nil {
			t.Errorf("saving: %v. It ended with %v, and the wrong output is there unless %v", saving, last, err)
		}
	}
}
