package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Folder is where the outputs of jobs are saved, each under its job's name. A download deletes nothing
// there. If something else has a job's name, that is moved into a hidden folder.
type Folder struct {
	Path string
	// Skip, if set, picks the jobs whose names are left as they are. Several goroutines call it at once, after the wait.
	Skip func(*pb.JobResult) bool
	// Hidden says that nobody else knows of the folder, and that the caller will rename it once the download has ended.
	// Outputs are then put under their names during the wait, and what turns out to be no output is deleted.
	Hidden bool

	// Stale counts the files and folders that have been moved into StaleDir.
	Stale    int
	StaleDir string
	moving   sync.Mutex
	moved    sync.Map // where each name has gone
	copies   sync.Map // by their names, the outputs that have been saved and synced
}

// A localCopy is an output as it was when it was checked against its digest.
type localCopy struct {
	stamp digests.Stamp
	files digests.Files // if it is a folder
}

// copyAt reads what is at a path, and reports whether that is exactly this output.
func copyAt(path string, r *pb.Result) (c localCopy, ok bool) {
	survey := digests.SurveyOf(path) // first, so that the stamp does not cover a change that the reading has missed
	if c.stamp = survey.Stamp(); r.Files == nil {
		return c, survey.IsFile(r.Output.GetSize(), r.Output.GetSha256())
	}
	files, err := survey.Files()
	if err != nil || files.Listing() != hex.EncodeToString(r.Files.Sha256) {
		return c, false
	}
	c.files = files
	return c, true
}

func (f *Folder) copyOf(name string) (localCopy, bool) {
	c, ok := f.copies.Load(name)
	if !ok {
		return localCopy{}, false
	}
	return c.(localCopy), true
}

// FilesOf returns the SHA-256, in hex, of each file of an executable's output, as a download has checked them. It is nil if that has not saved or found the output.
func (f *Folder) FilesOf(name string) map[string]string {
	c, _ := f.copyOf(name)
	return c.files
}

func (f *Folder) skips(r *pb.JobResult) bool { return f.Skip != nil && f.Skip(r) }

// MoveAside frees a name in the folder.
func (f *Folder) MoveAside(name string) (err error) {
	path := filepath.Join(f.Path, name)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if f.Hidden {
		return os.RemoveAll(path)
	}
	f.moving.Lock()
	defer f.moving.Unlock()
	// A rename would replace a file that was moved earlier under the same name.
	if _, taken := os.Lstat(filepath.Join(f.StaleDir, name)); f.StaleDir == "" || taken == nil {
		if f.StaleDir, err = os.MkdirTemp(f.Path, workspace.StalePrefix); err != nil {
			return err
		}
	}
	f.Stale++
	f.moved.Store(name, filepath.Join(f.StaleDir, name))
	return os.Rename(path, filepath.Join(f.StaleDir, name))
}

// BringBackAdded returns to an output's folder all that was moved aside with it and has a name that the output lacks.
// It does so only if what was moved aside is the rest of that output, whose files have these digests in hex.
func (f *Folder) BringBackAdded(name string, files map[string]string) error {
	aside, wasMoved := f.moved.Load(name)
	if !wasMoved || !digests.Files(files).RemainIn(aside.(string)) {
		return nil
	}
	return filepath.WalkDir(aside.(string), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		back := filepath.Join(f.Path, name, strings.TrimPrefix(path, aside.(string)))
		there, err := os.Lstat(back)
		if errors.Is(err, fs.ErrNotExist) {
			err = os.Rename(path, back)
		}
		if err == nil && entry.IsDir() && (there == nil || !there.IsDir()) {
			return fs.SkipDir
		}
		return err
	})
}

// makeRoomFor frees a job's name, unless its output has that by now.
func (f *Folder) makeRoomFor(r *pb.JobResult) error {
	path := filepath.Join(f.Path, r.Name)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if !f.Hidden && holds(path, r.Result) {
		return &fs.PathError{Op: "save", Path: path, Err: fs.ErrExist} // any other kind would be blamed on the node, and tried again
	}
	return f.MoveAside(r.Name)
}

// HasChanged reports whether something has changed or removed an output since it was saved.
func (f *Folder) HasChanged() bool {
	var names []string
	for name := range f.copies.Range {
		names = append(names, name.(string))
	}
	changed, _ := sift(context.Background(), names, parallelSaves, func(_ context.Context, name string) (bool, error) {
		c, _ := f.copyOf(name)
		return c.stamp == digests.SurveyOf(filepath.Join(f.Path, name)).Stamp(), nil
	})
	return len(changed) > 0
}

// holds reports whether a path has exactly this output, and nothing else.
func holds(path string, r *pb.Result) bool {
	_, ok := copyAt(path, r)
	return ok
}

// removeIfEmpty makes room for a folder, or else refuses to.
func removeIfEmpty(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir() && os.Remove(path) == nil {
		return nil
	}
	return &fs.PathError{Op: "save", Path: path, Err: fmt.Errorf("%w, and is not an empty folder", fs.ErrExist)}
}
