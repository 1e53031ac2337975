// Package spool is where packs (package pack) meet the disk. A [Spool] gives one operation the packs
// that it reads, and temporary files for those that it writes. An [Input] makes a pack of the lab's own files.
package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/quota"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Spool is a [pack.Disk]. It is safe for concurrent use.
type Spool struct {
	// View, if it is set before use, is asked for each blob first, and may return nil.
	View func(*pb.Content) Blob
	// Room, if it is set before use, is asked before each write.
	Room quota.Budget
	// Suspect, if it is set before use, is how [Spool.Report] has a copy checked. It returns whether that was given up.
	Suspect func(*pb.Content) bool

	dir  string
	find func(*pb.Content) (*os.File, error)

	mu     sync.Mutex
	blobs  map[string]io.ReaderAt // by digest
	found  []*pb.Content          // the blobs that others wrote
	files  []io.Closer
	named  []string // temporary files that could not be removed while they were open
	closed bool
}

// A Blob is one that is open for reading.
type Blob = piece.Blob

// New returns a spool whose temporary files are in dir, or in the system's folder
// for those if dir is empty. find opens the blobs that others wrote, and may be nil.
func New(dir string, find func(*pb.Content) (*os.File, error)) *Spool {
	return &Spool{dir: dir, find: find, blobs: map[string]io.ReaderAt{}}
}

// Open implements [pack.Disk].
func (s *Spool) Open(c *pb.Content) (io.ReaderAt, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.blobs[string(c.Sha256)]; f != nil {
		return f, nil
	}
	if s.find == nil || s.closed {
		return nil, fmt.Errorf("the blob %x is not at hand", c.Sha256)
	}
	var f Blob
	if s.View != nil {
		f = s.View(c)
	}
	if f == nil {
		var err error
		if f, err = s.find(c); err != nil {
			return nil, err
		}
	}
	s.blobs[string(c.Sha256)], s.files = f, append(s.files, f)
	s.found = append(s.found, c)
	return f, nil
}

// Report takes the error of reading packs. If a chunk was missing, any blob that has been opened may be
// damaged, so each is checked. It returns whether a new spool may do better.
func (s *Spool) Report(err error) (tryAgain bool) {
	if s.Suspect == nil || !errors.Is(err, chunk.ErrMissing) {
		return false
	}
	s.mu.Lock()
	found := s.found
	s.found = nil
	s.mu.Unlock()
	for _, c := range found {
		tryAgain = s.Suspect(c) || tryAgain
	}
	return tryAgain
}

// Mount adds one of the lab's files or directories, for a job that runs with no cluster. See [Input.Mount].
func (s *Spool) Mount(name, local string) (*pb.Mount, error) { return s.MountWithout(name, local, "") }

// MountWithout leaves a directory out, as [InputWithout] does.
func (s *Spool) MountWithout(name, local, without string) (*pb.Mount, error) {
	p, err := rememberedInput(local, without)
	if err != nil {
		return nil, err
	}
	m := p.Mount(name)
	if m.Name != "." && !folder.ValidName(m.Name) {
		return nil, fmt.Errorf("%q cannot be the name of an input", m.Name)
	}
	s.Add(p)
	return m, nil
}

// Add lets it open a pack of the lab's files.
func (s *Spool) Add(p *Input) { s.Lend(p.Content, p) }

// Lend lets it open a blob that the caller keeps readable.
func (s *Spool) Lend(c *pb.Content, blob io.ReaderAt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blobs[string(c.Sha256)] = blob
}

// Draft implements [pack.Disk]. Where the system allows, the file has no name, so
// not even a crash can leave it behind.
func (s *Spool) Draft() (pack.Draft, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, err := os.CreateTemp(s.dir, ".pack-")
	if err != nil {
		return nil, err
	}
	if s.files = append(s.files, f); os.Remove(f.Name()) != nil {
		s.named = append(s.named, f.Name())
	}
	return draft{quota.File{File: f, Budget: s.Room}, s}, nil
}

type draft struct {
	quota.File
	spool *Spool
}

func (d draft) Keep(c *pb.Content) error {
	d.spool.Lend(c, d.File)
	return nil
}

// Close frees all its files.
func (s *Spool) Close() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	for _, name := range s.named {
		err = errors.Join(err, os.Remove(name))
	}
	s.files, s.named, s.closed = nil, nil, true
	clear(s.blobs)
	return err
}
