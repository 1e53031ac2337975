package store

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// An image travels, to a node or into a backup, as this line, then each key and
// value in order behind its 4-byte length, then an empty key and the SHA-256 of
// all before it. It does not depend on Pebble's file formats.
const imageMagic = "twinstep state 1\n"

const (
	maxFieldBytes = 256 << 20
	tableBytes    = 64 << 20
)

// Image is the state at one moment. Taking one copies nothing, and neither
// later entries nor an installed snapshot change it.
type Image struct {
	Reader
	Applied Position

	state    *State
	snapshot *pebble.Snapshot
}

// Image captures the state. The disk does not close before the image does.
func (s *State) Image() (*Image, error) {
	snapshot := s.db.NewSnapshot()
	applied, err := readApplied(snapshot)
	if err != nil {
		return nil, s.disk.fail(errors.Join(err, snapshot.Close()))
	}
	s.images.Add(1)
	return &Image{Reader{s.disk, snapshot}, applied, s, snapshot}, nil
}

// Close releases the image.
func (m *Image) Close() error {
	defer m.state.images.Done()
	return m.snapshot.Close()
}

// Stream writes the image in the form that Stage reads.
func (m *Image) Stream(ctx context.Context, w io.Writer) error {
	keys, err := m.snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	sum := sha256.New()
	out := bufio.NewWriterSize(io.MultiWriter(w, sum), 256<<10)
	field := func(b []byte) error {
		out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(b))))
		_, err := out.Write(b) // bufio repeats its first error
		return err
	}
	out.WriteString(imageMagic)
	for keys.First(); keys.Valid() && err == nil; keys.Next() {
		value, readErr := keys.ValueAndErr()
		err = errors.Join(readErr, field(keys.Key()), field(value), ctx.Err())
	}
	if err = errors.Join(err, keys.Close()); err != nil {
		return err
	}
	if err := errors.Join(field(nil), out.Flush()); err != nil {
		return err
	}
	_, err = w.Write(sum.Sum(nil))
	return err
}

// Staged is an image that has arrived whole and waits in tables beside the
// state. There can be one at a time.
type Staged struct {
	Applied Position

	state  *State
	paths  []string
	table  *sstable.Writer
	bounds []byte // where the current table's share of the key space begins
}

func (s *State) stagingDir() string { return s.disk.fs.PathJoin(s.disk.dir, "incoming") }

// Stage reads one image from r, and no more.
func (s *State) Stage(r io.Reader) (*Staged, error) {
	if err := s.disk.fs.MkdirAll(s.stagingDir(), 0o700); err != nil {
		return nil, s.disk.fail(err)
	}
	staged := &Staged{state: s, bounds: []byte{0}}
	if err := staged.read(r); err != nil {
		staged.Discard()
		return nil, fmt.Errorf("read the state's image: %w", err)
	}
	return staged, nil
}

func (g *Staged) read(r io.Reader) error {
	sum := sha256.New()
	in := io.TeeReader(r, sum)
	magic := make([]byte, len(imageMagic))
	if _, err := io.ReadFull(in, magic); err != nil || string(magic) != imageMagic {
		return errors.Join(errors.New("not an image of twinstep's state"), err)
	}
	var key, previous, value []byte
	for {
		var err error
		if key, err = readField(in, key); err != nil {
			return err
		} else if len(key) == 0 {
			break
		}
		if value, err = readField(in, value); err != nil {
			return err
		}
		if bytes.Compare(key, previous) <= 0 || key[0] == 0 || key[0] >= machineEnd[0] {
			return errBadImage
		}
		if string(key) == appliedKey {
			if _, err := binary.Decode(value, binary.BigEndian, &g.Applied); err != nil {
				return errBadImage
			}
		}
		if err := g.add(key, value); err != nil {
			return g.state.disk.fail(err)
		}
		key, previous = previous, key
	}
	want := make([]byte, sha256.Size)
	if _, err := io.ReadFull(r, want); err != nil {
		return errCutShort(err)
	} else if !bytes.Equal(want, sum.Sum(nil)) || g.table == nil {
		return errBadImage
	}
	if err := g.finishTable(machineEnd); err != nil {
		return g.state.disk.fail(err)
	}
	return nil
}

var errBadImage = errors.New("it is damaged")

func errCutShort(err error) error { return fmt.Errorf("it is cut short: %w", err) }

func readField(r io.Reader, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], 4)[:4]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, errCutShort(err)
	}
	size := binary.BigEndian.Uint32(buffer)
	if size > maxFieldBytes {
		return nil, errBadImage
	}
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(r, buffer); err != nil {
		return nil, errCutShort(err)
	}
	return buffer, nil
}

func (g *Staged) add(key, value []byte) error {
	if g.table != nil && g.table.Raw().EstimatedSize() >= tableBytes {
		if err := g.finishTable(bytes.Clone(key)); err != nil {
			return err
		}
	}
	if g.table == nil {
		s := g.state
		path := s.disk.fs.PathJoin(s.stagingDir(), fmt.Sprintf("%06d.sst", len(g.paths)))
		file, err := s.disk.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		g.paths = append(g.paths, path)
		g.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	}
	return g.table.Set(key, value)
}

// finishTable adds a deletion of all older keys in the table's share of the key
// space. The shares leave no gaps, so installing the tables replaces everything.
func (g *Staged) finishTable(end []byte) error {
	err := errors.Join(g.table.DeleteRange(g.bounds, end), g.table.Close())
	g.table, g.bounds = nil, end
	return err
}

// Install replaces the state, durably and in one step: a crash leaves either
// the old state or the new. Nothing may update the state meanwhile.
func (g *Staged) Install() error {
	s := g.state
	if g.Applied.Index < s.Applied().Index {
		return s.disk.fail(errDiverged)
	}
	// With no write-ahead log, only tables that bypass the memtable are durable.
	if err := s.Flush(); err != nil {
		return err
	}
	if err := s.disk.Guard(func() error { return s.db.Ingest(context.Background(), g.paths) }); err != nil {
		return s.disk.fail(err)
	}
	applied := g.Applied
	s.applied.Store(&applied)
	return s.disk.Guard(func() error { return s.disk.Log.Align(applied) })
}

// Discard frees what is left of the staged tables. The next start tries again
// if it cannot.
func (g *Staged) Discard() {
	if g.table != nil {
		_ = g.table.Close()
	}
	_ = g.state.disk.fs.RemoveAll(g.state.stagingDir())
}
