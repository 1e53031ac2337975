package client

import (
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// DownloadAfter calls wait, and then is [Client.Download]. If wait fails, it yields only that error.
//
// While it waits, it fetches and syncs the outputs that have been accepted, so that only the last few are left when it
// ends. An accepted output may yet get an alarm, so they stay in a hidden folder in dir until the wait is over.
func (c *Client) DownloadAfter(ctx context.Context, batch, dir string, wait func(context.Context) error) iter.Seq2[*pb.JobResult, error] {
	return c.DownloadTo(ctx, batch, &Folder{Path: dir}, wait)
}

// DownloadTo is [Client.DownloadAfter] into a [Folder].
func (c *Client) DownloadTo(ctx context.Context, batch string, to *Folder, wait func(context.Context) error) iter.Seq2[*pb.JobResult, error] {
	return func(yield func(*pb.JobResult, error) bool) {
		to.Path = hostpath.Clean(to.Path)
		_, absent := os.Stat(to.Path)
		h, isCutOff, waited := c.newHoard(to), false, false
		defer func() {
			// A download that was only interrupted keeps its hoard for the next. One that its caller ends for a cause does not.
			cause := context.Cause(ctx)
			isInterrupted := errors.Is(cause, context.Canceled) || errors.Is(cause, context.DeadlineExceeded)
			if h.release(isCutOff || isInterrupted); absent != nil && !waited {
				os.Remove(to.Path) // if that was made only for the hoard, and is empty now
			}
		}()
		pass := func(r *pb.JobResult, err error) bool {
			isCutOff = errors.Is(err, ErrUnavailable)
			return yield(r, err)
		}

		var fetching sync.WaitGroup
		waiting, stop := context.WithCancel(ctx)
		fetching.Go(func() { h.follow(waiting, batch, to) })
		err := wait(ctx)
		stop()
		fetching.Wait()
		if waited = err == nil; !waited {
			pass(nil, err)
			return
		}
		h.meter = c.newMeter("downloading")
		c.download(ctx, batch, to, h)(pass)
	}
}

// A hoard is what one download has fetched while it waited. The last pass trusts none of that: it lists the batch again, and
// reads each output again. It is spared only the fetching, the writing and the syncing.
type hoard struct {
	saver
	open    func() error // makes the folder of drafts, or takes over that of a download that was killed
	release func(keep bool)
	// early is in the folder of drafts, unless the download's own folder is hidden.
	early      Folder
	hasFetched bool
}

func (c *Client) newHoard(to *Folder) *hoard {
	h := &hoard{saver: saver{Client: c}, release: func(bool) {}, early: Folder{Path: to.Path, Hidden: true}}
	h.open = sync.OnceValue(func() error {
		drafts, release, err := workspace.Open(to.Path, "download")
		if err != nil {
			return err
		}
		if h.drafts, h.release = drafts, release; !to.Hidden {
			h.early.Path = filepath.Join(drafts, "outputs")
		}
		return nil
	})
	if _, err := os.Stat(to.Path); err == nil {
		_ = h.open() // so that what a killed download left goes, even if this one has nothing to fetch
	}
	return h
}

// inspect reads an early output again. It may have lain there all night, within reach of whatever tidies the lab's disk.
// One that a killed download has left may have been neither dated nor synced.
func (h *hoard) inspect(ctx context.Context, b *pb.Batch, r *pb.JobResult) (c localCopy, isSynced, ok bool) {
	path := filepath.Join(h.early.Path, r.Name)
	c, ok = copyAt(path, r.Result)
	if before, isOurs := h.early.copyOf(r.Name); isOurs || !ok {
		return c, true, ok && c.stamp == before.stamp
	}
	h.date(ctx, b, r.Result, path)
	c.stamp = digests.SurveyOf(path).Stamp()
	return c, false, true
}

// Each look names the jobs that are running, so the more of those there are, the longer is the pause. It shrinks as the batch ends.
const leastGap, gapPerJob = 200 * time.Millisecond, 20 * time.Microsecond

// follow saves a batch's outputs in the early folder as they are accepted. It ignores errors: the last pass
// fetches what is missing, and reports any that last.
func (h *hoard) follow(ctx context.Context, batch string, to *Folder) {
	var running []uint32
	var started, ended uint32
	isSaved := savedEarlier(to)
	for began := time.Now(); notify.Sleep(ctx, leastGap+gapPerJob*time.Duration(len(running))-time.Since(began)); {
		began = time.Now() // a link that is the bottleneck must not rest
		b, err := h.Batch(ctx, batch)
		if err != nil || Ended(b) == ended {
			continue
		}
		for ; started < b.Started; started++ {
			running = append(running, started)
		}
		seen := map[uint32]bool{}
		for jobs, err := range h.resultsAt(ctx, batch, running) {
			if err != nil || checkNames(jobs) != nil {
				break
			}
			for _, r := range jobs {
				seen[r.Index] = true
			}
			ended = Ended(b)
			if jobs = slices.DeleteFunc(jobs, isSaved); len(jobs) > 0 && h.open() == nil {
				h.hasFetched = true
				_ = h.early.save(ctx, b, jobs, h)
			}
		}
		running = slices.DeleteFunc(slices.Clone(running), func(index uint32) bool { return seen[index] })
	}
}

// savedEarlier returns what tells the jobs that need not be fetched early: they have no output, or the folder has had it already.
func savedEarlier(to *Folder) func(*pb.JobResult) bool {
	record := sync.OnceValue(func() map[string]saved.Output {
		record, _ := saved.Read(to.Path)
		return record
	})
	return func(r *pb.JobResult) bool {
		switch {
		case !HasOutput(r) || to.Hidden:
			return !HasOutput(r)
		case r.Result.Files != nil && record()[r.Name].Files != nil:
			return record()[r.Name].Files.Listing() == hex.EncodeToString(r.Result.Files.Sha256)
		}
		return holds(filepath.Join(to.Path, r.Name), r.Result)
	}
}
