package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// Every worker holds a program's build in memory, with the files that its trial read. What would not fit there is stored: it
// is in a pack of chunks, the program's software, which stays on the disk. So is all that lies below one of [Tree.Roots], where
// a directory's contents are the entries of its names, as JSON. A job reads only what it asks for.
//
// The tree names all of that by digest. So a job gets the same answers whoever has supplied the chunks, and one that is
// missing is the trouble of that machine, which its store reports.

// These bound the JSON of one directory, and that of all which one run remembers.
const maxListingBytes, maxRememberedBytes = 16 << 20, 32 << 20

// maxStored bounds the files and directories of a program's software that differ from each other.
const maxStored = 1 << 21

// A shelf is where one run finds what is stored.
type shelf struct {
	chunks          chunk.Store
	listings        map[chunk.Ref]map[string]*Entry
	rememberedBytes uint64
}

// contents is for a file that travels, or a directory that is stored.
func (e *Entry) contents() chunk.Ref {
	if e.Stored == nil {
		return refOf(bytes.NewReader(e.Data))
	}
	return chunk.Ref{Size: e.Size, Root: chunk.Digest(e.Stored)}
}

// listing returns the entries in a directory that is stored.
func (s *shelf) listing(dir *Entry) (entries map[string]*Entry, err error) {
	if entries = s.listings[dir.contents()]; entries != nil {
		return entries, nil
	}
	text, err := chunk.LoadBytes(s.chunks, dir.contents(), maxListingBytes)
	if err != nil {
		return nil, err
	}
	isSound := json.Unmarshal(text, &entries) == nil && entries != nil && len(entries) <= maxNames
	for name, e := range entries {
		isSound = isSound && isName(name) && e.isSound() && e.Sent == (e.Kind == File && e.Stored != nil) && e.Names == nil && e.OddNames == nil
	}
	if !isSound {
		return nil, errors.New("a directory of its software makes no sense")
	}
	if s.rememberedBytes += dir.Size; s.listings == nil || s.rememberedBytes > maxRememberedBytes {
		s.listings, s.rememberedBytes = map[chunk.Ref]map[string]*Entry{}, dir.Size
	}
	s.listings[dir.contents()] = entries
	return entries, nil
}

// storedIn returns the entries of the directory at a path, or nil if that is not stored.
func (t *Tree) storedIn(name string) (map[string]*Entry, error) {
	if len(t.Roots) == 0 || t.shelf == nil || !path.IsAbs(name) {
		return nil, nil
	}
	dir := t.Roots[name]
	if dir == nil && name != "/" {
		siblings, err := t.storedIn(path.Dir(name))
		if dir = siblings[path.Base(name)]; err != nil {
			return nil, err
		}
	}
	if dir == nil || dir.Kind != Directory || dir.Stored == nil {
		return nil, nil
	}
	return t.shelf.listing(dir)
}

// At returns what the tree has for a path, or nil. Unlike [Tree.Find], it neither asks the lab's machine nor concludes that a path is missing.
func (t *Tree) At(name string) *Entry {
	e := t.Entries[name]
	if e == nil || e.Kind == File && !e.Sent { // the trial has only looked at it
		// A store keeps its own first error, and a node refuses software that makes no sense.
		if siblings, _ := t.storedIn(path.Dir(name)); siblings[path.Base(name)] != nil {
			return siblings[path.Base(name)]
		}
	}
	return e
}

// Send returns the entry of a file whose contents travel. In a trial it makes them travel.
func (t *Tree) Send(name string) (*Entry, error) {
	switch e := t.At(name); {
	case e != nil && e.Sent:
		return e, nil
	case e != nil && e.Unreadable:
		return nil, Obstacle(Forbidden)
	case e != nil && e.Kind == File && t.recorder != nil:
		return e, t.recorder.send(name)
	}
	return nil, Unasked(name)
}

// ReadAt reads from a file that [Tree.Find] has found. It returns less than all of p only at the file's end.
func (t *Tree) ReadAt(name string, p []byte, offset uint64) (int, error) {
	e, err := t.Send(name)
	if err != nil || offset >= e.Size {
		return 0, err
	}
	switch p = p[:min(uint64(len(p)), e.Size-offset)]; {
	case e.Stored == nil:
		return copy(p, e.Data[min(offset, uint64(len(e.Data))):]), nil
	case t.recorder != nil:
		file, err := os.Open(t.recorder.HostPath(name))
		if err != nil {
			return 0, err
		}
		defer file.Close()
		return file.ReadAt(p, int64(offset))
	case t.shelf == nil:
		return 0, chunk.ErrMissing
	}
	return chunk.Open(t.shelf.chunks, e.contents()).ReadAt(p, int64(offset))
}

// InBuild returns, in order, the paths of the files that travel and are not stored.
func (t *Tree) InBuild() []string {
	return slices.DeleteFunc(t.Sent(), func(name string) bool { return t.Entries[name].Stored != nil })
}

// CheckStored reads all that is stored, from a pack of this size. Workers could not tell a pack that lacks a chunk from a bad disk of their own.
func (t *Tree) CheckStored(chunks chunk.Store, packBytes uint64) error {
	var due []*Entry
	seen := map[string]bool{}
	add := func(entries map[string]*Entry) {
		for _, e := range entries {
			if key := fmt.Sprint(e.Kind, e.Size, string(e.Stored)); e.Stored != nil && !seen[key] {
				due, seen[key] = append(due, e), true
			}
		}
	}
	add(t.Roots)
	for add(t.Entries); len(due) > 0; due = due[1:] {
		e := due[0]
		if len(seen) > maxStored {
			return fmt.Errorf("its software has more than %d files and directories", maxStored)
		} else if e.Size > packBytes { // a small pack can name one chunk without end
			return errors.New("its software is smaller than the files that it is said to hold")
		}
		packBytes -= e.Size
		if e.Kind == Directory {
			entries, err := (&shelf{chunks: chunks}).listing(e)
			if add(entries); err != nil {
				return err
			}
		} else if _, err := io.Copy(io.Discard, io.NewSectionReader(chunk.Open(chunks, e.contents()), 0, int64(e.Size))); err != nil {
			return err
		}
	}
	return nil
}
