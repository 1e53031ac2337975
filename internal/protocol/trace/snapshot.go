package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A snapshot is one blob with all that it takes to go on from a state. It is a pack (package pack):
//
//	the number of the state (8 bytes)
//	a seal on the rest, which only its maker has any use for
//	the two digests of each leaf so far
//	the marks that follow the last of those leaves, if any
//	the state
//	the chunks that the state names, without those of the job's inputs, and their index
//
// One that ends where a [Prefix] does is proved by that prefix: the leaves must give its hashes, the last leaf has the
// digest of the state, and the state has those of its chunks. So it does not matter who hands such a snapshot over.
// Any other is good only on the machine that made it. See journal/snapshots.md.
type snapshot struct {
	at    uint64
	seal  Hash
	tree  growth
	marks []byte
	state *io.SectionReader
	// digest is that of the state.
	digest Hash
}

const (
	snapshotHeadBytes = 8 + sha256.Size
	// This many take 32 MiB, and cover 268 million steps. A run that is lost after more is made again from its start.
	maxSnapshotLeaves = 1 << 19
)

// ErrSnapshot marks a snapshot that a run cannot go on from. That says nothing of the job.
var ErrSnapshot = errors.New("the snapshot is of no use")

// MaxSnapshotBytes bounds the snapshot of state s of a job.
func MaxSnapshotBytes(spec *pb.Spec, s uint64) uint64 {
	g, ok := LayoutOf(spec)
	if !ok {
		return 0
	}
	const marksAndIndexBytes = 8 << 10
	return snapshotHeadBytes + min(g.StretchesUpTo(s), maxSnapshotLeaves)*leafBytes + g.stateBytes + g.chunkBytes(1) + marksAndIndexBytes
}

// readSnapshot takes hostile bytes. It makes sure that a state which ends a stretch is the one in that stretch's leaf.
func readSnapshot(spec *pb.Spec, disk pack.Disk, c *pb.Content) (*snapshot, error) {
	g, ok := LayoutOf(spec)
	if !ok || !content.Valid(c) {
		return nil, fmt.Errorf("%w: its name is malformed", ErrSnapshot)
	}
	in, err := pack.Bytes(disk, c)
	if err != nil {
		return nil, fmt.Errorf("%w: opening a snapshot: %w", program.ErrUnfit, err)
	}
	var head [snapshotHeadBytes]byte
	_, err = io.ReadFull(in, head[:])
	s := &snapshot{at: binary.BigEndian.Uint64(head[:]), seal: Hash(head[8:]), tree: g.newGrowth()}
	if err != nil || s.at >= g.bound || g.stretchOf(s.at+1) > maxSnapshotLeaves || c.Size > MaxSnapshotBytes(spec, s.at) {
		return nil, fmt.Errorf("%w: it does not fit the job", ErrSnapshot)
	}
	stretches := g.stretchOf(s.at + 1)
	marked := s.at + 1 - g.statesBefore(stretches) // only in an executable, which has no sums
	body := make([]byte, stretches*leafBytes+marked*uint64(g.fingerprintBytes))
	state := sha256.New()
	if _, err = io.ReadFull(in, body); err == nil {
		_, err = io.CopyN(state, in, int64(g.stateBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: it is cut short", ErrSnapshot)
	}
	s.marks, s.digest = body[stretches*leafBytes:], Hash(state.Sum(nil))
	s.state = io.NewSectionReader(in, int64(len(head)+len(body)), int64(g.stateBytes))
	if last := s.tree.growAll(body[:stretches*leafBytes]); marked == 0 && last.Last != s.digest {
		return nil, fmt.Errorf("%w: its state is not that of its last leaf", ErrSnapshot)
	}
	return s, nil
}

// prefix returns the one that proves all of the snapshot, or nil if none can.
func (s *snapshot) prefix(spec *pb.Spec) Prefix {
	if s.tree.prefix.LastState(spec) != s.at {
		return nil
	}
	return s.tree.prefix
}

func (s *snapshot) sealFor(task *pb.Task) Hash {
	leaves := sha256.Sum256(s.tree.leaves)
	return sha256.Sum256(message("twinstep snapshot\n").task(format.Current.Commitment, task).numbers(s.at).bytes(leaves[:]).bytes(s.marks).bytes(s.digest[:]))
}

// CheckSnapshot checks the snapshot that answers a question of the kind STATE. It wraps [ErrSnapshot] if that is not
// the one at the end of the question's prefix. Only a run can tell whether it has all its chunks.
func CheckSnapshot(spec *pb.Spec, q *pb.Question, disk pack.Disk, c *pb.Content) error {
	s, err := readSnapshot(spec, disk, c)
	if err != nil {
		return err
	}
	if p := s.prefix(spec); p == nil || !bytes.Equal(p.Digest(), q.GetPrefixDigest()) {
		return fmt.Errorf("%w: it is of another prefix", ErrSnapshot)
	}
	return nil
}

// snapshot writes one of the machine's state to the job's disk. state is what the machine has just saved.
func (m *Machine) snapshot(tree growth, marks, state []byte) (*pb.Content, error) {
	s := snapshot{at: m.at, tree: tree, marks: marks, digest: sha256.Sum256(state)}
	w, seal := pack.NewWriter(m.job.Disk), s.sealFor(m.job.Task)
	for _, part := range [][]byte{binary.BigEndian.AppendUint64(nil, s.at), seal[:], tree.leaves, marks, state} {
		if _, err := w.Write(part); err != nil {
			return nil, err
		}
	}
	return m.endWithChunks(w)
}

// endWithChunks finishes a pack with the chunks of the machine's state.
func (m *Machine) endWithChunks(w *pack.Writer) (*pb.Content, error) {
	if m.files != nil {
		if err := m.copyFiles(m.job.Chunks, w); err != nil {
			return nil, err
		}
		// The instance may go back to the last state that it has kept, so it must find these chunks again.
		m.job.top.into, m.job.top.snapshot = w, w
		_, err := m.Save(true)
		if m.job.top.into = m.job.top.Store; err != nil {
			return nil, err
		}
	}
	return w.Finish()
}

// copyFiles copies the chunks of all the files that the job has written, except those that its inputs have.
func (m *Machine) copyFiles(from chunk.Source, into chunk.Store) error {
	state, err := m.files.Save(true)
	if err != nil {
		return err
	}
	files := folder.New(pack.NewStack(chunk.Map{}, m.job.inputs, pack.Recorder{From: from, Into: into}), nil, m.layout.diskBytes)
	return errors.Join(files.Restore(state), files.ReadOwn())
}

// load is adopt for the state of a snapshot.
func (m *Machine) load(s *snapshot, c *pb.Content) (state []byte, err error) {
	state = make([]byte, s.state.Size())
	if _, err = io.ReadFull(s.state, state); err != nil || sha256.Sum256(state) != s.digest {
		return nil, fmt.Errorf("%w: its state read differently the second time", ErrSnapshot)
	}
	return state, m.adopt(s.at, state, c)
}

// adopt brings a machine that has just started to a state, which may have been invented. The job's
// store gets the files. The other chunks stay in their pack.
func (m *Machine) adopt(s uint64, state []byte, chunks *pb.Content) (err error) {
	if m.files != nil {
		m.job.top.snapshot, err = pack.Open(m.job.Disk, chunks)
	}
	if err == nil {
		err = m.Restore(s, state)
	}
	if err == nil && m.files != nil {
		err = m.copyFiles(m.job.top.snapshot, m.job.Chunks)
	}
	if err != nil {
		return fmt.Errorf("%w: %v", ErrSnapshot, err)
	}
	if saved, err := m.Save(false); err != nil || !bytes.Equal(saved, state) {
		return fmt.Errorf("%w: its state changes when it is restored", ErrSnapshot)
	}
	return nil
}

// A topStore is where an instance puts its chunks.
type topStore struct {
	chunk.Store
	// into is that store, except while a snapshot is being written.
	into chunk.Store
	// snapshot is the latest that the instance has been saved to or restored from.
	snapshot chunk.Source
}

func (t *topStore) Put(d chunk.Digest, data []byte) error { return t.into.Put(d, data) }

func (t *topStore) Get(d chunk.Digest) ([]byte, error) {
	return pack.Sources{t.Store, t.snapshot}.Get(d)
}

// open rebuilds, from a finished trace, the snapshot that a question asks for.
func (h honest) open(ctx context.Context, job Job, q *pb.Question, r *reader) (*pb.Content, error) {
	tree := r.newGrowth()
	for stretch := range min(r.StretchesUpTo(q.LastState), maxSnapshotLeaves) {
		_, leaf := r.stretch(stretch)
		tree.grow(leaf, nil)
	}
	if r.endedBy(q.LastState) || !bytes.Equal(tree.prefix.Digest(), q.PrefixDigest) {
		return nil, errors.New("the trace has no such prefix")
	}
	job, err := r.forReplay(job)
	if err != nil {
		return nil, err
	}
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	if err := (&replay{reader: r, tick: ticker{ctx: ctx}, instance: m}).seek(q.LastState); err != nil {
		return nil, err
	}
	state, err := m.Save(false)
	if err != nil {
		return nil, err
	}
	return m.snapshot(tree, nil, state)
}
