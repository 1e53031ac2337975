package trace

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/program"
)

const tapeBufferBytes = 64 << 10

func (h honest) Run(ctx context.Context, job Job, tape Tape, progress func(step uint64)) ([]byte, error) {
	if tape.Size() != 0 {
		return nil, errors.New("the tape is not empty")
	}
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	defer m.Close()

	sumsBytes := len(m.Sums())
	l := newLayout(job.Task.Spec, sumsBytes)
	out := bufio.NewWriterSize(tape, tapeBufferBytes)
	out.WriteByte(byte(sumsBytes)) // out remembers a failure, and returns it from the next write
	pace := pacer{ctx: ctx, progress: progress}
	var tree frontier
	digests := newDigester(int(l.stateBytes))
	record := make([]byte, 0, StretchStates*l.leafBytes)
	for stretch := range l.stretches {
		record = record[:0]
		states := l.states(stretch)
		for s := states.First; s <= states.Last; s++ {
			if err := pace.before(s); err != nil {
				return nil, err
			}
			sums, err := advance(m, s, sumsBytes)
			if err != nil {
				return nil, err
			}
			record = append(append(record, make([]byte, sha256.Size)...), sums...)
			digests.add(s, m.State(), record[len(record)-int(l.leafBytes):])
		}
		digests.flush()
		record = tree.add(subtreeHash(record, l.leafBytes), record)
		if _, err = out.Write(record); err == nil && l.isCheckpoint(stretch) {
			_, err = out.Write(m.State())
		}
		if err != nil {
			return nil, fmt.Errorf("writing the tape: %w", err)
		}
	}
	if err := out.Flush(); err != nil {
		return nil, fmt.Errorf("writing the tape: %w", err)
	}
	root := tree.root()
	return root[:], nil
}

// advance brings m to state s from the one before, and returns the step's sums.
func advance(m program.Machine, s uint64, sumsBytes int) ([]byte, error) {
	if s == 0 {
		return make([]byte, sumsBytes), nil
	}
	if err := m.Step(); err != nil {
		return nil, fmt.Errorf("%w at step %d: %w", ErrProgram, s, err)
	}
	sums := m.Sums()
	if len(sums) != sumsBytes {
		return nil, fmt.Errorf("%w at step %d: its sums went from %d bytes to %d", ErrProgram, s, sumsBytes, len(sums))
	}
	return sums, nil
}

// subtreeHash returns the hash of the tree over leaves laid end to end.
func subtreeHash(leaves []byte, leafBytes uint64) Hash {
	all := Span{0, uint64(len(leaves))/leafBytes - 1}
	return fold(all, func(Span) bool { return true }, func(s Span) Hash {
		return leafHash(leaves[s.First*leafBytes:][:leafBytes])
	})
}

// A pacer looks up from the work every few milliseconds, be a step a
// microsecond or a minute. The clock decides only when; no result depends on it.
type pacer struct {
	ctx      context.Context
	progress func(step uint64) // may be nil

	next, stride uint64
	resumed      time.Time
}

const (
	paceInterval = 4 * time.Millisecond
	maxStride    = 1 << 20
)

// before is called before state s is made. It returns an error once ctx has ended.
func (p *pacer) before(s uint64) error {
	if s < p.next {
		return nil
	}
	return p.lookUp(s)
}

func (p *pacer) lookUp(s uint64) error {
	if elapsed := time.Since(p.resumed); elapsed < paceInterval/2 {
		p.stride = min(2*p.stride, maxStride)
	} else {
		p.stride = max(p.stride*uint64(paceInterval)/uint64(elapsed), 1)
		if p.progress != nil && s > 0 {
			p.progress(s - 1)
		}
	}
	p.next, p.resumed = s+p.stride, time.Now()
	return p.ctx.Err()
}
