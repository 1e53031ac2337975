package outputs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// To a workflow engine, a folder that is there is a finished step. So a new one is filled under another name, and gets its own only once it is whole.

// tagOf tells a batch from all others, also from one that has had its name before a restore.
func tagOf(b *pb.Batch) string {
	return fmt.Sprintf("%x-%d", sha256.Sum256([]byte(b.Name)), b.SubmittedMs)
}

// Incomplete returns where a batch that is not whole leaves the outputs that were meant for the new folder dir.
func Incomplete(dir string, b *pb.Batch) string {
	return fmt.Sprintf("%s%s%.4x", filepath.Clean(dir), workspace.IncompleteMark, sha256.Sum256([]byte(tagOf(b))))
}

// OpenDraft returns the folder in which to collect a batch's outputs for dir. That is dir itself if it exists.
func OpenDraft(dir string, b *pb.Batch) (draft string, release func(keep bool), err error) {
	for _, draft := range []string{dir, Incomplete(dir, b)} {
		if exists(draft) {
			return draft, func(bool) {}, nil
		}
	}
	// It is named after dir, so that the same command goes on with it after a kill.
	hidden, release, err := workspace.Open(filepath.Dir(filepath.Clean(dir)), fmt.Sprintf("%.8x", sha256.Sum256([]byte(filepath.Base(dir)))))
	return filepath.Join(hidden, tagOf(b)), release, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// Publish gives a draft the name dir. If another command has made that folder meanwhile, it moves each output in.
func Publish(ctx context.Context, draft, dir string) error {
	if draft == dir {
		return nil
	} else if err := os.Rename(draft, dir); err == nil || !exists(dir) {
		return cmp.Or(err, durable.SyncTrees(dir))
	}
	unlock, err := AwaitFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer unlock()
	entries, err := os.ReadDir(draft)
	if err != nil {
		return err
	}
	record, err := saved.Read(draft)
	if err != nil {
		return err
	}
	begun := slices.Collect(maps.Values(record))
	for i := range begun {
		begun[i].Files = nil
	}
	if err := saved.Add(dir, begun...); err != nil {
		return err
	}
	to := &client.Folder{Path: dir}
	defer NoteMoved(to)
	for _, entry := range entries {
		if name := entry.Name(); name == workspace.RecordName || name == workspace.LockName {
			continue
		} else if err := to.MoveAside(name); err != nil {
			return err
		} else if err := os.Rename(filepath.Join(draft, name), filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return cmp.Or(saved.Add(dir, slices.Collect(maps.Values(record))...), durable.SyncTrees(dir), os.RemoveAll(draft))
}

// TakeUpIncomplete is for a download that has been asked for whatever there is. If dir does not exist, it makes that
// of the [Incomplete] folder of the batch, or of one that the batch retries. A retry's outputs belong beside the others.
func TakeUpIncomplete(ctx context.Context, c *client.Client, batch, dir string) error {
	if exists(dir) {
		return nil
	}
	beside, _ := os.ReadDir(filepath.Dir(filepath.Clean(dir)))
	if !slices.ContainsFunc(beside, func(e os.DirEntry) bool { return strings.Contains(e.Name(), workspace.IncompleteMark) }) {
		return nil
	}
	byID := map[uint32]*pb.Batch{}
	for b, err := range c.Batches(ctx) {
		if err != nil {
			return err
		}
		byID[b.Id] = b
	}
	b, err := c.Batch(ctx, batch)
	for ; b != nil; b = byID[b.RetryOf] {
		if left := Incomplete(dir, b); exists(left) {
			terminal.Note("Going on with %s, which becomes %s.", left, dir)
			in := &client.Folder{Path: left}
			if err := c.MoveAlarmedAside(ctx, b, in); errors.As(err, new(*client.IncompleteError)) {
				terminal.Note("Warning: in %s, %v. They are moved aside, so %s lacks them until you save their retry there.", b.Name, err, dir)
			} else if err != nil {
				return err
			}
			return Publish(ctx, left, dir)
		}
	}
	return err
}
