package trace

import (
	"bytes"
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errCannotReproduce = errors.New("steps that it took again gave other states: look for a static or a SAVE that is outside the program's state")

// A replay rebuilds the states of a finished trace, going forward only. It steps
// with the sums on the trace file, so it need not add in the same order again.
type replay struct {
	*reader
	tick     ticker
	instance *Machine

	// As they stand in the answer, and so as they will be checked against the root.
	leaves map[uint64]Leaf
	marks  Marks
}

// rebuild returns the states and the digests that an answer must give.
func (p *replay) rebuild(prog program.Program, job Job, sh *shape) (states, digests [][]byte, err error) {
	// Most deliveries open only the end or a checkpoint, and that takes no instance.
	switch single := len(sh.opened) == 1 && !sh.wantsDigests(); {
	case single && p.endedBy(sh.opened[0]):
		return [][]byte{p.padding.state}, nil, nil
	case single && p.hasCheckpoint(p.stretchOf(sh.opened[0])):
		state := make([]byte, p.stateBytes)
		p.readInto(state, p.checkpointAt(p.stretchOf(sh.opened[0])))
		return [][]byte{state}, nil, p.err
	}
	if p.instance, err = Start(prog, job); err != nil {
		return nil, nil, err
	}
	defer p.instance.Close()
	if sh.wantsDigests() {
		return p.testify(prog, job, sh)
	}
	for _, s := range sh.opened {
		if err := p.seek(s); err != nil {
			return nil, nil, err
		}
		if states, err = p.appendState(states); err != nil {
			return nil, nil, err
		}
	}
	return states, nil, nil
}

func (p *replay) appendState(states [][]byte) ([][]byte, error) {
	state, err := p.instance.Save(true)
	return append(states, bytes.Clone(state)), err
}

// stateAt returns the bytes of one state.
func (p *replay) stateAt(prog program.Program, job Job, s uint64) (state []byte, err error) {
	if p.instance, err = Start(prog, job); err != nil {
		return nil, err
	}
	defer p.instance.Close()
	if err := p.seek(s); err != nil {
		return nil, err
	}
	state, err = p.instance.Save(true)
	return bytes.Clone(state), err
}

// seek brings the instance to state s, by way of the last checkpoint up to it.
func (p *replay) seek(s uint64) error {
	m := p.instance
	if p.endedBy(s) {
		return m.Restore(s, p.padding.state)
	}
	if checkpoint, ok := p.checkpointBefore(p.stretchOf(s + 1)); ok && p.states(checkpoint).Last > m.at {
		if err := p.restore(m, p.traceFile, checkpoint); err != nil {
			return err
		}
	}
	for m.at < s && p.err == nil {
		marks, _ := p.stretch(p.stretchOf(m.at + 1))
		first, last := m.at+1, min(marks.states.Last, s)
		plan := program.Plan{Steps: last - m.at}
		if !p.inherits(first) {
			plan.Sums = func(step uint64) []byte {
				_, sums := marks.Of(first + step)
				return sums
			}
		}
		m.Expect(plan)
		for m.at < last {
			if err := p.step(marks); err != nil {
				return err
			}
		}
	}
	return p.err
}

func (p *replay) step(marks Marks) error {
	s := p.instance.at + 1
	if err := p.tick.before(s); err != nil {
		return err
	}
	if p.endedBy(s) {
		return p.seek(s)
	}
	if p.inherits(s) {
		return p.instance.Step()
	}
	_, sums := marks.Of(s)
	_, err := p.instance.StepWith(sums)
	return err
}

// inherits reports whether another machine took step s.
func (l fileLayout) inherits(s uint64) bool { return l.inherited > 0 && l.stretchOf(s) < l.inherited }

// isAtEndOf reports whether the instance holds the state that ends this stretch.
func (p *replay) isAtEndOf(stretch uint64) bool {
	digest, err := p.instance.Digest()
	return err == nil && digest == p.leaves[stretch].Last
}

// testify returns states and digests from inside the question's stretch. The root does not cover their digests, so
// the worker must make sure that they belong to its trace before it signs them. It replays the whole stretch, from
// the digest at one end to the digest at the other.
func (p *replay) testify(prog program.Program, job Job, sh *shape) (states, digests [][]byte, err error) {
	stretch := sh.stretch()
	if err := p.seek(max(p.marks.states.First, 1) - 1); err != nil {
		return nil, nil, err
	}
	if stretch > 0 && !p.isAtEndOf(stretch-1) {
		return nil, nil, errCannotReproduce
	}
	// An executable's step that does not come out as committed is owned up to only after checkLeadUp.
	hasLeadUp := sh.chunked && sh.kind == pb.QuestionKind_QUESTION_KIND_STEP && sh.about.First > max(p.marks.states.First, 1)
	var start []byte
	if hasLeadUp && stretch > 0 {
		if start, err = p.instance.Save(true); err != nil {
			return nil, nil, err
		}
		start = bytes.Clone(start) // the instance may go on in those very bytes
	}
	for s := p.marks.states.First; s <= p.marks.states.Last; s++ {
		if s > 0 {
			if len(sh.opened) > 0 && sh.opened[0] == s-1 {
				if states, err = p.appendState(states); err != nil {
					return nil, nil, err
				}
			}
			if hasLeadUp && s == sh.about.First && p.endedBy(s) && !p.endedBy(s-1) {
				var same bool
				if same, err = p.retakeEnd(); err == nil && !same {
					err = p.checkLeadUp(prog, job, start, s-1, states[0])
				}
			} else {
				err = p.step(p.marks)
			}
			if err != nil {
				return nil, nil, err
			}
		}
		if fingerprint, _ := p.marks.Of(s); !bytes.Equal(fingerprint, p.AppendFingerprint(nil, p.instance.Fingerprint())) {
			// The run had a bit flip in this step. The states before it are still right.
			if sh.kind == pb.QuestionKind_QUESTION_KIND_STEP && s >= sh.about.First {
				if hasLeadUp && s == sh.about.First {
					err = p.checkLeadUp(prog, job, start, s-1, states[0])
				}
				return states, digests, err
			}
			return nil, nil, errCannotReproduce
		}
		if sh.about.contains(Span{s, s}) {
			digest, err := p.instance.Digest()
			if err != nil {
				return nil, nil, err
			}
			digests = append(digests, digest[:])
		}
	}
	if !p.isAtEndOf(stretch) {
		// The run had a bit flip that no fingerprint caught. It could be anywhere in the stretch.
		return nil, nil, errCannotReproduce
	}
	return states, digests, nil
}

// retakeEnd is step for the one that ended the run, which that would only read from the file. It reports whether it ends so again.
func (p *replay) retakeEnd() (same bool, err error) {
	m := p.instance
	if err := m.Step(); err != nil {
		return false, err
	}
	same = bytes.Equal(m.endState, p.padding.state)
	return same, p.seek(m.at)
}

// checkLeadUp makes sure that an executable's run was in this state s too, before its worker owns up to a wrong step from it.
// Only fingerprints say so, and a hostile program can hide a random draw from those. So the steps from the start of the
// stretch, whose digest is under the root, are taken in a checking translation. That start is nil in the first stretch.
func (p *replay) checkLeadUp(prog program.Program, job Job, start []byte, s uint64, state []byte) error {
	p.instance.Close() // it takes no more steps, and a worker may have memory for only one
	job.Checking = true
	m, err := Start(prog, job)
	if err != nil {
		return err
	}
	defer m.Close()
	if start != nil {
		err = m.Restore(p.marks.states.First-1, start)
	}
	for err == nil && m.at < s {
		err = errors.Join(m.Step(), p.tick.ctx.Err())
	}
	if err != nil {
		return err
	}
	checked, err := m.Save(false)
	if err == nil && !bytes.Equal(checked, state) {
		return errCannotReproduce
	}
	return err
}
