package whole

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The version changes whenever the jail would give a build different states, because
// two versions of twinstep must never run the same build and disagree.
var firstLine = bundle.ExecutablePrefix + format.Commitment.Version + "\n"

const maxEvery = 1 << 32

// A Build is an executable with all that it takes to run it in steps.
type Build struct {
	image.Files
	// Function is the symbol of the function that makes one of the model's time steps,
	// and Every is how many calls of it make one of our steps.
	Function string
	Every    uint64
	// Pace makes the steps if there is no Function.
	Pace Pace
}

// The manifest is the second line of a build's file. The executable follows it, and
// then the libraries in order of name.
type manifest struct {
	Function   string            `json:"function"`
	Every      uint64            `json:"every"`
	Pace       Pace              `json:"pace,omitzero"`
	Executable uint64            `json:"executable_bytes"`
	Libraries  map[string]uint64 `json:"library_bytes"`
}

// Pack returns the build as one file.
func (b *Build) Pack() []byte {
	m := manifest{b.Function, b.Every, b.Pace, uint64(len(b.Executable)), map[string]uint64{}}
	parts := [][]byte{[]byte(firstLine), nil, {'\n'}, b.Executable}
	for _, name := range slices.Sorted(maps.Keys(b.Libraries)) {
		m.Libraries[name] = uint64(len(b.Libraries[name]))
		parts = append(parts, b.Libraries[name])
	}
	parts[1], _ = json.Marshal(m)
	return slices.Concat(parts...)
}

// Unpack reads a build's file. The build shares its bytes.
func Unpack(file []byte) (*Build, error) {
	rest, ok := bytes.CutPrefix(file, []byte(firstLine))
	if !ok {
		return nil, errors.New("the executable was added by another version of twinstep")
	}
	line, rest, _ := bytes.Cut(rest, []byte{'\n'})
	var m manifest
	ok = len(line) < 1<<20 && json.Unmarshal(line, &m) == nil
	take := func(n uint64) (part []byte) {
		if ok = ok && n <= uint64(len(rest)); ok {
			part, rest = rest[:n:n], rest[n:]
		}
		return part
	}
	b := &Build{image.Files{Executable: take(m.Executable), Libraries: map[string][]byte{}}, m.Function, m.Every, m.Pace}
	for _, name := range slices.Sorted(maps.Keys(m.Libraries)) {
		b.Libraries[name] = take(m.Libraries[name])
	}
	if !ok || len(rest) > 0 {
		return nil, errors.New("the executable's build is malformed")
	}
	return b, nil
}

// layOut returns the build's image, which counts the calls of its function, and the
// address at which it stops between steps.
func (b *Build) layOut(memoryBytes uint64, experiment image.Experiment) (*image.Image, uint64, error) {
	if b.Function == "" {
		img, err := image.Load(b.Files, memoryBytes, experiment.Apply, b.Pace.meter)
		return img, 0, err
	}
	if b.Every < 1 || b.Every > maxEvery {
		return nil, 0, fmt.Errorf("one step is from 1 to %d calls of the function", uint64(maxEvery))
	}
	var afterTrap uint64
	img, err := image.Load(b.Files, memoryBytes, experiment.Apply, func(img *image.Image) (err error) {
		for s := range functions(img) {
			if string(s.Name) == b.Function {
				if afterTrap, err = img.CountCalls(s.Span); err != nil {
					return fmt.Errorf("%s: %w", b.Function, err)
				}
				return nil
			}
		}
		return fmt.Errorf("it has no function %.100q", b.Function)
	})
	return img, afterTrap, err
}
