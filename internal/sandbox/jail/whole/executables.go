package whole

import (
	"errors"
	"fmt"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// An executable is one that has been laid out. That follows from the build alone, so no state depends on whether it was at hand.
type executable struct {
	image *image.Image
	jail  *jail.Program
}

// executables are those that a program's jobs have run, other than its first.
type executables struct {
	sync.Mutex
	byPath map[string]executable
	sweeps *image.Sweeps
	// codeBytes is what their copies take. All are forgotten when that passes a job's memory.
	codeBytes uint64
}

func newExecutables(sweeps *image.Sweeps) *executables {
	return &executables{byPath: map[string]executable{}, sweeps: sweeps}
}

// executable takes the tree as a job has it. With mustRead, it reads the code even if it has it, so that the job notes those chunks.
func (p *Program) executable(tree *home.Tree, path string, mustRead bool) (e executable, err error) {
	if path == p.image.Path {
		return executable{p.image, p.jail}, nil
	} else if tree == nil {
		return e, home.Unasked(path)
	}
	others := p.others
	others.Lock()
	defer others.Unlock()
	e, isKnown := others.byPath[path]
	if isKnown && !mustRead {
		return e, nil
	}
	files, err := tree.CodeOf(path, p.image.MemoryBytes)
	if err != nil || isKnown {
		return e, err
	}
	edits := []func(*image.Image) error{p.image.Experiment.Apply, p.build.allowGenerated}
	if files.Sweeps = others.sweeps; p.image.IsPaced {
		edits = append(edits, Pace{Meters: p.build.Pace.Others[path], Writers: p.build.Pace.Writers}.meter)
	}
	if e.image, err = image.Load(files, p.image.MemoryBytes, edits...); err == nil {
		e.jail, err = jail.New(e.image)
	}
	if err != nil && !errors.Is(err, program.ErrUnfit) {
		return e, &jail.Failure{Reason: fmt.Sprintf("it ran %.100q, which the jail cannot load: %v", path, err)}
	} else if err != nil {
		return e, err
	}
	if others.codeBytes > max(p.image.MemoryBytes, leastCodeBytes) {
		others.byPath, others.codeBytes = map[string]executable{}, 0
	}
	for _, s := range e.image.Code {
		others.codeBytes += s.Size
	}
	others.byPath[path] = e
	return e, nil
}

// leastCodeBytes is room for a hundred of the system's small tools.
const leastCodeBytes = 256 << 20

// close frees the copies of their code.
func (all *executables) close() {
	for _, e := range all.byPath {
		e.jail.Close()
	}
}
