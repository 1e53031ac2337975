package client

import (
	"context"
	"encoding/hex"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The pause between two looks for new outputs is this many times as long as the list took, within
// these limits. So the lists of a large batch cost a node about a hundredth of a core.
const gapsPerList, leastListGap, longestListGap = 100, time.Second, 5 * time.Minute

// DownloadAfter calls wait, and then is [Client.Download]. If wait fails, it yields only that error.
//
// While it waits, it fetches the large outputs that have been accepted. A night's outputs can take
// an hour to download, and this way only the last few are left when it ends. An accepted output may
// yet get an alarm, so they stay in a hidden folder in dir until the wait is over.
func (c *Client) DownloadAfter(ctx context.Context, batch, dir string, wait func(context.Context) error) iter.Seq2[*pb.JobResult, error] {
	return c.DownloadTo(ctx, batch, &Folder{Path: dir}, wait)
}

// DownloadTo is [Client.DownloadAfter] into a [Folder].
func (c *Client) DownloadTo(ctx context.Context, batch string, to *Folder, wait func(context.Context) error) iter.Seq2[*pb.JobResult, error] {
	return func(yield func(*pb.JobResult, error) bool) {
		to.Path = hostpath.Clean(to.Path)
		h, isCutOff := c.newHoard(to.Path), false
		defer func() { h.release(isCutOff || ctx.Err() != nil) }()
		pass := func(r *pb.JobResult, err error) bool {
			isCutOff = errors.Is(err, ErrUnavailable)
			return yield(r, err)
		}

		var fetching sync.WaitGroup
		waiting, stop := context.WithCancel(ctx)
		fetching.Go(func() { h.fetchEarly(waiting, batch, to) })
		err := wait(ctx)
		stop()
		fetching.Wait()
		if err != nil {
			pass(nil, err)
			return
		}
		h.meter = c.newMeter("downloading")
		c.download(ctx, batch, to, h)(pass)
	}
}

// A hoard is the hidden folder of one download. An output appears there, under its digest, only when it is whole and has been checked.
type hoard struct {
	saver
	open    func() error // makes the folder, or takes over that of a download that was killed
	release func(keep bool)
	stamps  sync.Map // by their paths, of the outputs that this process has put there
}

func (c *Client) newHoard(dir string) *hoard {
	const name = "download"
	h := &hoard{saver: saver{Client: c}, release: func(bool) {}}
	h.open = sync.OnceValue(func() error {
		drafts, release, err := workspace.Open(dir, name)
		if err == nil {
			h.drafts, h.release = drafts, release
		}
		return err
	})
	if _, err := os.Stat(dir); err == nil {
		_ = h.open() // so that what a killed download left goes, even if this one has nothing to fetch
	}
	return h
}

func (h *hoard) pathOf(r *pb.Result) string {
	return filepath.Join(h.drafts, hex.EncodeToString(r.Output.GetSha256()))
}

// has reads the output again. It may have lain there all night, within reach of whatever tidies the lab's disk.
func (h *hoard) has(r *pb.Result) bool {
	stamp, isOurs := h.stamps.Load(h.pathOf(r))
	return (!isOurs || stamp == digests.StampOf(h.pathOf(r))) && holds(h.pathOf(r), r)
}

// deliver is [saver.saveOutput] for an output that may be in the hoard.
func (h *hoard) deliver(ctx context.Context, r *pb.Result, path string, makeRoom func() error) error {
	if err := h.open(); err != nil {
		return err
	}
	if content.IsBlob(r.Output) && h.has(r) && makeRoom() == nil && os.Rename(h.pathOf(r), path) == nil {
		h.meter.add(blobBytes(r), 0)
		return nil
	}
	return h.saveOutput(ctx, r, path, makeRoom)
}

// fetchEarly hoards outputs until ctx ends. It tries each only once, and ignores
// errors: the download that follows fetches what is missing, and reports any that last.
func (h *hoard) fetchEarly(ctx context.Context, batch string, to *Folder) {
	tried := map[string]bool{}
	for gap := leastListGap; notify.Sleep(ctx, gap); {
		began := time.Now()
		var fresh []*pb.JobResult
		for r, err := range h.Results(ctx, batch) {
			if err == nil && HasOutput(r) && content.IsBlob(r.Result.Output) && !tried[string(r.Result.Output.Sha256)] {
				fresh, tried[string(r.Result.Output.Sha256)] = append(fresh, r), true
			}
		}
		if gap = min(max(leastListGap, gapsPerList*time.Since(began)), longestListGap); len(fresh) == 0 || h.open() != nil {
			continue
		}
		saveAll(ctx, fresh, h.drafts, func(ctx context.Context, r *pb.JobResult) error {
			if to.skips(r) || holds(filepath.Join(to.Path, r.Name), r.Result) {
				return nil
			}
			if path := h.pathOf(r.Result); h.has(r.Result) || h.saveOutput(ctx, r.Result, path, func() error { return os.RemoveAll(path) }) == nil {
				h.stamps.Store(path, digests.StampOf(path))
			}
			return nil
		})
		gap -= time.Since(began) // a link that is the bottleneck must not rest
	}
}
