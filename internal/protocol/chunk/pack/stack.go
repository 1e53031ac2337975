package pack

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Sources gives each chunk from the first of them that has it.
type Sources []chunk.Source

// Get implements [chunk.Source].
func (sources Sources) Get(d chunk.Digest) ([]byte, error) {
	for _, s := range sources {
		if data, err := s.Get(d); !errors.Is(err, chunk.ErrMissing) {
			return data, err
		}
	}
	return nil, missing(d)
}

// Inputs returns the chunks of a job's input files, and of its program's software.
func Inputs(disk Disk, spec *pb.Spec) (inputs Sources, err error) {
	for c := range content.Packs(spec) {
		r, err := Open(disk, c)
		if err != nil {
			return nil, fmt.Errorf("the input %.6x: %w", c.GetSha256(), err)
		}
		inputs = append(inputs, r)
	}
	return inputs, nil
}

// A Recorder is a [chunk.Source] that keeps a copy of each chunk that it gives.
type Recorder struct {
	From chunk.Source
	Into chunk.Store
}

// Get implements [chunk.Source].
func (r Recorder) Get(d chunk.Digest) ([]byte, error) {
	data, err := r.From.Get(d)
	if err != nil {
		return nil, err
	}
	return data, r.Into.Put(d, data)
}

// A Notebook is a [chunk.Source] that notes which chunks it gives, and copies none of them.
type Notebook struct {
	From  chunk.Source
	given []chunk.Digest // in the order of their first use
	seen  map[chunk.Digest]bool
}

// Get implements [chunk.Source].
func (n *Notebook) Get(d chunk.Digest) ([]byte, error) {
	if n.seen == nil {
		n.seen = map[chunk.Digest]bool{}
	}
	if !n.seen[d] {
		n.given, n.seen[d] = append(n.given, d), true
	}
	return n.From.Get(d)
}

// Pack returns a pack of the chunks that n has given. It writes nothing if that is the
// same as likely, which the disk has already.
func (n *Notebook) Pack(disk Disk, likely *pb.Content) (*pb.Content, error) {
	if c, err := n.write(Discard); err != nil || proto.Equal(c, likely) {
		return c, err
	}
	return n.write(disk)
}

func (n *Notebook) write(disk Disk) (*pb.Content, error) {
	w := NewWriter(disk)
	for _, d := range n.given {
		if _, err := (Recorder{n.From, w}).Get(d); err != nil {
			return nil, err
		}
	}
	return w.Finish()
}

// A program reads a file in pieces much smaller than a chunk, and often several
// files in turn, so this many chunks are remembered.
const recentChunks = 64

// A Stack is the [chunk.Store] of an instance: new chunks go on top, and old ones
// may also come from below.
type Stack struct {
	top    chunk.Store
	all    Sources
	recent [recentChunks]struct {
		digest chunk.Digest
		data   []byte
	}
	err error
	// OnPut, unless it is nil, is told of each chunk that is put.
	OnPut func(chunk.Digest)
}

// NewStack returns a stack that looks for a chunk in the order given.
func NewStack(top chunk.Store, below ...chunk.Source) *Stack {
	return &Stack{top: top, all: append(Sources{top}, below...)}
}

// Get implements [chunk.Source]. A chunk that is not at hand is no failure of the
// program, so its errors wrap [program.ErrUnfit].
func (s *Stack) Get(d chunk.Digest) ([]byte, error) {
	slot := &s.recent[d[0]%recentChunks]
	if slot.data != nil && slot.digest == d {
		return slot.data, nil
	}
	data, err := s.all.Get(d)
	if err != nil {
		s.err = cmp.Or(s.err, err)
		return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err)
	}
	slot.digest, slot.data = d, data
	return data, nil
}

// Put implements [chunk.Store].
func (s *Stack) Put(d chunk.Digest, data []byte) error {
	if s.OnPut != nil {
		s.OnPut(d)
	}
	err := s.top.Put(d, data)
	s.err = cmp.Or(s.err, err)
	return err
}

// Err returns the first error of any call. Nothing that the instance has done since can be relied on.
func (s *Stack) Err() error { return s.err }
