// Package tracestore keeps a worker's traces on disk until their jobs close.
//
// A freed trace's file is written over by a later run. Its pages are then
// still in the kernel's cache, so a trace file costs what a copy in memory would,
// yet outlives a killed process and adds nothing to its size.
//
// A short run's trace file is synced only when it is finished. After a power loss before that, it may hold any
// mix of old and new bytes, which is safe because every reply is checked against
// its root. A long run's is saved as it grows, so that the run can be resumed.
package tracestore

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/storage/quota"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Files wait to be reused within these bounds, and are deleted beyond them.
const (
	maxSpares     = 256
	maxSpareBytes = 256 << 20
	maxSpareAge   = 5 * time.Second
)

// A Store is a directory of traces. It is safe for concurrent use, and holds no
// file open between runs.
type Store struct {
	dir    string
	unlink func(path string) error
	// Frugal, if set before the first run, has files deleted as they are freed.
	// A file that is written over stays as large as the largest trace it has held.
	Frugal bool
	// Room, if set before the first run, is asked before a trace grows.
	Room quota.Budget
	// Unreadable counts the files that [Open] deleted.
	Unreadable int

	mu         sync.Mutex
	lastName   uint64
	spares     []spare // oldest first
	spareBytes int64
	sweeper    *time.Timer // nil unless there are spares
	removals   sync.WaitGroup
}

// A file is where a trace lies.
type file struct {
	name      uint64
	sizeBytes int64
	saved     bool // it has a bookmark
	listed    bool // the directory has been synced since it was created
	lent      bool // it may have a second name, so no other run may write over it
}

type spare struct {
	file
	since time.Time
}

// A Trace is a trace file at rest, and what it is the trace of.
type Trace struct {
	Task *pb.Task
	// Commitment is as it was given to [File.Seal], or nil if the run is unfinished.
	Commitment *pb.Commitment
	// Progress is the step and the time at which an unfinished run was last saved.
	Progress *pb.Progress

	file
	traceFileBytes int64
}

var ownName = regexp.MustCompile(`^(\d+(\` + bookmarkSuffix + `|\` + snapshotSuffix + `)?|(` + temporaryPrefix + `|\.pack-)\d+)$`)

// Open returns the trace store in dir and the traces on it, some of which may have
// been freed. It deletes its other files. A directory that cannot be read
// is as good as empty: if it cannot be written either, runs will say so.
func Open(dir string) (*Store, []*Trace) {
	s := &Store{dir: dir, unlink: os.Remove}
	entries, _ := os.ReadDir(dir)
	var traces []*Trace
	wanted := map[string]bool{}
	for _, entry := range entries {
		name, err := strconv.ParseUint(entry.Name(), 10, 32)
		if err != nil || entry.Name() != filepath.Base(s.path(name)) {
			continue
		}
		s.lastName = max(s.lastName, name)
		t, err := read(s.path(name))
		if err != nil {
			t, err = s.readUnfinished(name)
		}
		if err == nil {
			t.name = name
			traces = append(traces, t)
			wanted[entry.Name()], wanted[entry.Name()+bookmarkSuffix], wanted[entry.Name()+snapshotSuffix] = true, t.saved, t.saved
		}
	}
	for _, entry := range entries {
		if !wanted[entry.Name()] && entry.Type().IsRegular() && ownName.MatchString(entry.Name()) {
			s.Unreadable++
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	return s, traces
}

// Free gives up a trace. It does not wait for the disk.
func (s *Store) Free(t *Trace) { s.release(t.file) }

// Close deletes the files that hold no trace. No trace file may be open.
func (s *Store) Close() {
	s.sweep(0)
	s.removals.Wait()
}

func (s *Store) path(name uint64) string {
	return filepath.Join(s.dir, strconv.FormatUint(name, 10))
}

// take returns the file freed last, which is likeliest to be cached, or a new name.
func (s *Store) take() file {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.spares) - 1
	if last < 0 {
		s.lastName++
		return file{name: s.lastName}
	}
	f := s.spares[last].file
	s.spares = s.spares[:last]
	s.spareBytes -= f.sizeBytes
	return f
}

func (s *Store) release(f file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.saved || f.lent || s.Frugal || len(s.spares) >= maxSpares || s.spareBytes+f.sizeBytes > maxSpareBytes {
		s.remove(f)
		return
	}
	s.spares = append(s.spares, spare{f, time.Now()})
	s.spareBytes += f.sizeBytes
	s.planSweep()
}

// sweep deletes the spares that have waited for at least age.
func (s *Store) sweep(age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.spares) > 0 && time.Since(s.spares[0].since) >= age {
		s.remove(s.spares[0].file)
		s.spareBytes -= s.spares[0].sizeBytes
		s.spares = s.spares[1:]
	}
	if s.sweeper != nil {
		s.sweeper.Stop()
		s.sweeper = nil
	}
	s.planSweep()
}

func (s *Store) planSweep() {
	if s.sweeper == nil && len(s.spares) > 0 {
		s.sweeper = time.AfterFunc(maxSpareAge, func() { s.sweep(maxSpareAge) })
	}
}

// removing has a place for each deletion that is under way in this process. Each holds a thread for as long as the disk takes,
// a worker can be told to free thousands of traces at once, and Go ends a process that cannot have another thread.
var removing = make(chan struct{}, 8)

// remove deletes in the background. A file that stays is found by the next Open.
func (s *Store) remove(f file) {
	s.removals.Go(func() {
		removing <- struct{}{}
		defer func() { <-removing }()
		s.unlink(s.path(f.name))
		if f.saved {
			s.unlink(s.path(f.name) + bookmarkSuffix)
			s.unlink(s.path(f.name) + snapshotSuffix)
		}
	})
}
