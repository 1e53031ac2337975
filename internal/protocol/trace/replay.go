package trace

import (
	"bytes"
	"errors"

	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errCannotReproduce = errors.New("the replay differs from the trace")

// A replay rebuilds the states of a finished trace, going forward only. It steps
// with the sums on the trace file, so it need not add in the same order again.
type replay struct {
	*reader
	tick     ticker
	instance program.Instance
	at       uint64 // the instance's state

	// As they stand in the answer, and so as they will be checked against the root.
	leaves map[uint64]Leaf
	marks  Marks
}

// rebuild returns the states and the digests that an answer must give.
func (p *replay) rebuild(prog program.Program, job Job, sh *shape) (states, digests [][]byte, err error) {
	// This is all that most deliveries open, and it takes no instance.
	if len(sh.opened) == 1 && !sh.wantsDigests() && p.isCheckpoint(p.stretchOf(sh.opened[0])) {
		state := make([]byte, p.stateBytes)
		p.readInto(state, p.checkpointAt(p.stretchOf(sh.opened[0])))
		return [][]byte{state}, nil, p.err
	}
	if p.instance, err = Start(prog, job); err != nil {
		return nil, nil, err
	}
	defer p.instance.Close()
	if sh.wantsDigests() {
		return p.testify(sh)
	}
	for _, s := range sh.opened {
		if err := p.seekEnd(p.stretchOf(s)); err != nil {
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

// seekEnd brings the instance to the last state of a stretch, by way of the last
// checkpoint before it.
func (p *replay) seekEnd(target uint64) error {
	if n := p.checkpointsBefore(target + 1); n > 0 {
		if checkpoint := p.first + (n-1)*p.every; p.states(checkpoint).Last > p.at {
			if err := p.instance.Restore(p.checkpoint(p.traceFile, checkpoint)); err != nil {
				return err
			}
			p.at = p.states(checkpoint).Last
		}
	}
	for p.at < p.states(target).Last && p.err == nil {
		marks, _ := p.stretch(p.stretchOf(p.at + 1))
		first := p.at + 1
		program.Expect(p.instance, program.Plan{Steps: marks.states.Last - p.at, Sums: func(step uint64) []byte {
			_, sums := marks.Of(first + step)
			return sums
		}})
		for p.at < marks.states.Last {
			if err := p.step(marks); err != nil {
				return err
			}
		}
	}
	return p.err
}

func (p *replay) step(marks Marks) error {
	p.at++
	if err := p.tick.before(p.at); err != nil {
		return err
	}
	_, sums := marks.Of(p.at)
	_, err := p.instance.StepWith(sums)
	return err
}

// isAtEndOf reports whether the instance holds the state that ends this stretch.
func (p *replay) isAtEndOf(stretch uint64) bool {
	digest, err := Digest(p.instance)
	return err == nil && digest == p.leaves[stretch].Last
}

// testify returns states and digests from inside the question's stretch. No
// digest of theirs is under the root, so the worker must make sure for itself
// that they are its trace's before it signs them: it replays the whole stretch,
// from the digest at one end to the digest at the other.
func (p *replay) testify(sh *shape) (states, digests [][]byte, err error) {
	stretch := sh.stretch()
	if stretch > 0 {
		if err := p.seekEnd(stretch - 1); err != nil {
			return nil, nil, err
		}
		if !p.isAtEndOf(stretch - 1) {
			return nil, nil, errCannotReproduce
		}
	}
	for s := p.marks.states.First; s <= p.marks.states.Last; s++ {
		if s > 0 {
			if len(sh.opened) > 0 && sh.opened[0] == s-1 {
				if states, err = p.appendState(states); err != nil {
					return nil, nil, err
				}
			}
			if err := p.step(p.marks); err != nil {
				return nil, nil, err
			}
		}
		if fingerprint, _ := p.marks.Of(s); !bytes.Equal(fingerprint, p.AppendFingerprint(nil, p.instance.Fingerprint())) {
			// A flip, and this is its step. What came before it still stands.
			if sh.kind == pb.QuestionKind_QUESTION_KIND_STEP && s >= sh.about.First {
				return states, digests, nil
			}
			return nil, nil, errCannotReproduce
		}
		if sh.about.contains(Span{s, s}) {
			digest, err := Digest(p.instance)
			if err != nil {
				return nil, nil, err
			}
			digests = append(digests, digest[:])
		}
	}
	if !p.isAtEndOf(stretch) {
		// A flip that no fingerprint caught. It could be anywhere in the stretch.
		return nil, nil, errCannotReproduce
	}
	return states, digests, nil
}
