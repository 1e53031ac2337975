package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The machines of an interchangeable owner share a folder. Each run leaves snapshots there, and its heir goes on from one.
//
//	twinstep-JOB/PREFIX.ATTEMPT    the microseconds that the run had taken (8 bytes), and the snapshot
//
// JOB and PREFIX are digests. Two batches may have the same job, so a run removes only its own files, and those of the attempt that it inherits.
// Nothing in the folder is trusted: the heir's run checks a snapshot against the prefix that
// the cluster has logged. The folder may also be full, gone or hung, so no run waits for it for long.

const (
	// An heir starts from step 0 if the folder gives it nothing for this long.
	sharedPatience = 10 * time.Second
	// A run that is called off may have an heir on its way, so its snapshots stay for this long.
	heirsTime = 10 * time.Minute
	// Those of a machine that was lost and had no heir stay for this long.
	orphanAge = 24 * time.Hour
)

var estateName = regexp.MustCompile(`^twinstep-[0-9a-f]{64}$`)

// An estate is what one job's runs have left in the shared folder.
type estate struct {
	dir  string
	task *pb.Task

	mu               sync.Mutex // held during each change
	previous, latest string     // the files that this run has written or inherited last
	over             bool
}

// estateOf returns nil unless the worker has a shared folder, and the task could have an heir.
func (w *worker) estateOf(task *pb.Task) *estate {
	if w.cfg.SharedDir == "" || task.Finish != nil {
		return nil
	}
	job, _ := proto.MarshalOptions{Deterministic: true}.Marshal(task.Spec) // it has just been decoded
	return &estate{dir: filepath.Join(w.cfg.SharedDir, fmt.Sprintf("twinstep-%x", sha256.Sum256(job))), task: task}
}

func (e *estate) path(p trace.Prefix) string {
	return filepath.Join(e.dir, fmt.Sprintf("%x.%d", p.Digest(), e.task.Attempt))
}

// find returns the path of a snapshot, whichever attempt has left it.
func (e *estate) find(entries []fs.DirEntry, p trace.Prefix) string {
	digest, found := hex.EncodeToString(p.Digest()), ""
	for _, entry := range entries {
		if name := entry.Name(); found == "" && strings.HasPrefix(name, digest) || name == fmt.Sprint(digest, ".", e.task.Inherits.GetAttempt()) {
			found = filepath.Join(e.dir, name)
		}
	}
	return cmp.Or(found, e.path(p))
}

// removeOwn removes the files of this run and of the one before it, but for some.
func (e *estate) removeOwn(spared ...string) {
	entries, _ := os.ReadDir(e.dir)
	for _, entry := range entries {
		path, by := filepath.Join(e.dir, entry.Name()), filepath.Ext(entry.Name())
		if (by == fmt.Sprint(".", e.task.Attempt) || by == fmt.Sprint(".", e.task.Inherits.GetAttempt())) && !slices.Contains(spared, path) {
			os.Remove(path)
		}
	}
}

// add copies a snapshot in. It spares the one before, since the machine may be lost before the leader has this prefix.
func (e *estate) add(p trace.Prefix, ran time.Duration, snapshot io.ReaderAt) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over {
		return nil
	}
	if err := os.Mkdir(e.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	f, err := os.CreateTemp(e.dir, fmt.Sprint("part-*.", e.task.Attempt))
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	// These fail if another user has made the estate, or the file system has no modes.
	mode := modeWithin(filepath.Dir(e.dir))
	os.Chmod(e.dir, mode)
	f.Chmod(mode & 0o666)
	if err = binary.Write(f, binary.BigEndian, ran.Microseconds()); err == nil {
		_, err = io.Copy(f, io.NewSectionReader(snapshot, 0, math.MaxInt64))
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), e.path(p))
	}
	if err != nil {
		return err
	}
	e.removeOwn(e.path(p), e.latest)
	e.previous, e.latest = e.latest, e.path(p)
	return nil
}

// modeWithin returns that of an estate in a shared folder. A snapshot has the lab's data, so only those may read it who
// could also delete it: the worker's user, and whoever else may write to the folder, unless that is sticky, like /tmp.
func modeWithin(shared string) fs.FileMode {
	info, err := os.Stat(shared)
	if err != nil || info.Mode()&fs.ModeSticky != 0 {
		return 0o700
	}
	writers := info.Mode() & 0o022
	return 0o700 | writers<<1 | writers | writers>>1 | info.Mode()&fs.ModeSetgid
}

// remove is for a run that has its root.
func (e *estate) remove() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.over = true
	e.removeOwn()
	os.Remove(e.dir)
}

// removeUnlessClaimed is for a run that was called off. It leaves the estate to an heir that has added to it.
func (e *estate) removeUnlessClaimed() {
	e.mu.Lock()
	defer e.mu.Unlock()
	os.Remove(e.previous)
	os.Remove(e.latest)
	os.Remove(e.dir)
}

// A bequest is a snapshot that an heir has copied from the shared folder.
type bequest struct {
	sections int
	ran      time.Duration
}

// take copies out the snapshot of the longest prefix that has at most so many of the inherited sections.
func (e *estate) take(ctx context.Context, sections int, into io.Writer) (bequest, error) {
	var b bequest
	moved, ended := notify.New(), make(chan error, 1)
	go func() {
		var err error
		b, err = e.copyOut(sections, into, moved)
		ended <- err
	}()
	for {
		select {
		case <-moved:
		case err := <-ended:
			return b, err
		case <-time.After(sharedPatience):
			return bequest{}, fmt.Errorf("%s has not answered for %v", e.dir, sharedPatience)
		case <-ctx.Done():
			return bequest{}, ctx.Err()
		}
	}
}

func (e *estate) copyOut(sections int, into io.Writer, moved notify.Notifier) (bequest, error) {
	entries, _ := os.ReadDir(e.dir)
	for ; sections > 0; sections-- {
		p := trace.Origin(e.task).Cut(sections)
		f, err := os.Open(e.find(entries, p))
		if moved.Notify(); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return bequest{}, err
		}
		defer f.Close()
		const pieceBytes, longestRunUs = 1 << 20, 1 << 45 // a year
		var us uint64
		binary.Read(f, binary.BigEndian, &us) // if that is missing, so is the snapshot
		for rest := io.LimitReader(f, int64(trace.MaxSnapshotBytes(e.task.Spec, p.LastState(e.task.Spec)))); err == nil; moved.Notify() {
			_, err = io.CopyN(into, rest, pieceBytes)
		}
		if err != io.EOF {
			return bequest{}, err
		}
		e.mu.Lock()
		e.latest = cmp.Or(e.latest, f.Name())
		e.mu.Unlock()
		return bequest{sections, time.Duration(min(us, longestRunUs)) * time.Microsecond}, nil
	}
	return bequest{}, errors.New("the shared folder has none")
}

// sweepShared removes the estates that nobody has claimed, until the worker quits. It leaves all other files alone.
func (w *worker) sweepShared() {
	for going := true; going; going = notify.Sleep(w.ctx, time.Hour) {
		// Every machine of a large fleet does this, so each looks at only a sample.
		const sample = 256
		now, _ := dateIn(w.cfg.SharedDir)
		entries, _ := os.ReadDir(w.cfg.SharedDir)
		rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
		for _, entry := range entries[:min(len(entries), sample)] {
			if !estateName.MatchString(entry.Name()) {
				continue
			}
			if info, err := entry.Info(); err == nil && now.Sub(info.ModTime()) >= orphanAge {
				os.RemoveAll(filepath.Join(w.cfg.SharedDir, entry.Name()))
			}
		}
	}
}

// CheckShared returns an error unless a worker can write to this shared folder.
func CheckShared(dir string) error {
	_, err := dateIn(dir)
	return err
}

// dateIn returns the date that a folder's file system gives to a new entry, or zero. This machine's clock may be days from that.
func dateIn(dir string) (time.Time, error) {
	probe, err := os.MkdirTemp(dir, "probe-")
	if err != nil {
		return time.Time{}, err
	}
	info, err := os.Stat(probe)
	if err = errors.Join(err, os.Remove(probe)); err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
