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

	// unrepeated says that the step in question did not come out as committed. retaken is as in a [pb.Statement].
	unrepeated bool
	retaken    []byte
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

func (p *replay) fitsMark(m *Machine) bool {
	fingerprint, _ := p.marks.Of(m.at)
	return bytes.Equal(fingerprint, p.AppendFingerprint(nil, m.Fingerprint()))
}

// isAt is for a step that has come out as committed in the middle of a run, and has now been taken as the referee will take it,
// on a fresh instance. If that gives another state, the program or the jail is to blame, and the worker must not sign.
func (p *replay) isAt(m *Machine, claimed Hash) error {
	same := p.fitsMark(m)
	digest, err := m.Digest()
	if err == nil && (!same || digest != claimed) {
		return errCannotReproduce
	}
	return err
}

// testify returns states and digests from inside the question's stretch. The root does not cover their digests, so
// the worker must make sure that they belong to its trace before it signs them. It replays the whole stretch, from
// the digest at one end to the digest at the other.
//
// For one step of an executable it stops there. That answer is judged by that step alone, which [honest.gather] takes as the
// referee will. And the referee blames nobody for a step that may have two results. So no later step could show a risk in signing.
// That does not hold for state 0, which no second instance makes again.
func (p *replay) testify(prog program.Program, job Job, sh *shape) (states, digests [][]byte, err error) {
	stretch := sh.stretch()
	if err := p.seek(max(p.marks.states.First, 1) - 1); err != nil {
		return nil, nil, err
	}
	if stretch > 0 && !p.isAtEndOf(stretch-1) {
		return nil, nil, errCannotReproduce
	}
	isChecked := sh.chunked && sh.kind == pb.QuestionKind_QUESTION_KIND_STEP // see [replay.checkOwnStep]
	var start, before []byte
	if isChecked && stretch > 0 {
		if start, err = p.instance.Save(true); err != nil {
			return nil, nil, err
		}
		start = bytes.Clone(start) // the instance may go on in those very bytes
	}
	for s := p.marks.states.First; s <= p.marks.states.Last; s++ {
		if s > 0 && len(sh.opened) > 0 && sh.opened[0] == s-1 {
			if before = start; before == nil || s > p.marks.states.First {
				if before, err = p.instance.Save(true); err != nil {
					return nil, nil, err
				}
			}
			before = bytes.Clone(before)
			states = append(states, before)
		}
		switch {
		case s == 0:
		case isChecked && s == sh.about.First && p.endedBy(s) && !p.endedBy(s-1):
			err = p.retakeEnd(prog, job, start, before)
		default:
			err = p.step(p.marks)
		}
		if err != nil {
			return nil, nil, err
		}
		if !p.fitsMark(p.instance) {
			// The run had a bit flip in this step. The states before it are still right.
			if sh.kind == pb.QuestionKind_QUESTION_KIND_STEP && s >= sh.about.First {
				if p.unrepeated = p.unrepeated || s == sh.about.First; isChecked && s == sh.about.First {
					p.retaken, err = p.checkOwnStep(prog, job, start, before)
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
			if digests = append(digests, digest[:]); isChecked && s > 0 && s < p.marks.states.Last {
				return states, digests, nil
			}
		}
	}
	if !p.isAtEndOf(stretch) {
		// The run had a bit flip that no fingerprint caught. It could be anywhere in the stretch.
		return nil, nil, errCannotReproduce
	}
	return states, digests, nil
}

// retakeEnd is step for the one that ended the run, which that would only read from the file. If it ends otherwise now, but has
// committed to a failure or no mark shows the difference, the worker stands by the end on the file, and the referee decides.
func (p *replay) retakeEnd(prog program.Program, job Job, start, before []byte) error {
	m := p.instance
	if err := m.Step(); err != nil || bytes.Equal(m.endState, p.padding.state) || !p.end.Failed && !p.fitsMark(m) {
		return err
	}
	p.unrepeated = true
	_, err := p.checkOwnStep(prog, job, start, before)
	return errors.Join(err, p.seek(m.at))
}
