package whole

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The first line names the jail for which a build was made. Every later jail must run it too.
var firstLine = bundle.ExecutablePrefix + format.Jail.Version + "\n"

const maxEvery = 1 << 32

const maxManifestBytes = 16 << 20

// A Build is an executable with all that it takes to run it in steps.
type Build struct {
	image.Files
	// Function is the symbol of the function that makes one of the model's time steps,
	// and Every is how many calls of it make one of our steps.
	Function string
	Every    uint64
	// Pace makes the steps if there is no Function.
	Pace Pace
	// Files are made from Home. Without one, the build is a static executable that finds nothing outside its folder.
	Home *home.Tree

	// lacksUname is set if it was made for a jail that had no processes, and cannotGenerate for one that refused generated code.
	lacksUname, cannotGenerate bool
}

const firstJailWithProcesses, firstJailWithRecords, firstJailWithGeneratedCode = 9, 11, 12

// The manifest is the second line of a build's file. The files of its Home follow it in order of name, or else the executable.
type manifest struct {
	Function   string     `json:"function"`
	Every      uint64     `json:"every"`
	Pace       Pace       `json:"pace,omitzero"`
	Executable uint64     `json:"executable_bytes"`
	Home       *home.Tree `json:"home,omitzero"`
}

// Pack returns the build as one file.
func (b *Build) Pack() []byte {
	m := manifest{Function: b.Function, Every: b.Every, Pace: b.Pace, Home: b.Home}
	parts := [][]byte{[]byte(firstLine), nil, {'\n'}}
	if b.Home != nil {
		for _, name := range b.Home.InBuild() {
			parts = append(parts, b.Home.Entries[name].Data)
		}
	} else {
		m.Executable, parts = uint64(len(b.Executable)), append(parts, b.Executable)
	}
	parts[1], _ = json.Marshal(m)
	return slices.Concat(parts...)
}

// Unpack reads a build's file. The build shares its bytes.
func Unpack(file []byte) (*Build, error) {
	line, rest, _ := bytes.Cut(file, []byte{'\n'})
	jail, _ := bytes.CutPrefix(line, []byte(bundle.ExecutablePrefix))
	made, err := format.Jail.Read("the executable", string(jail))
	if err != nil || !bundle.IsExecutable(file) {
		return nil, errors.New("the executable was added by another version of twinstep")
	}
	line, rest, _ = bytes.Cut(rest, []byte{'\n'})
	var m manifest
	ok := len(line) < maxManifestBytes && json.Unmarshal(line, &m) == nil
	take := func(n uint64) (part []byte) {
		if ok = ok && n <= uint64(len(rest)); ok {
			part, rest = rest[:n:n], rest[n:]
		}
		return part
	}
	b := &Build{Files: image.Files{Executable: take(m.Executable)}, Function: m.Function, Every: m.Every, Pace: m.Pace, lacksUname: made.Jail < firstJailWithProcesses}
	b.cannotGenerate = made.Jail < firstJailWithGeneratedCode
	if b.Home = m.Home; ok && b.Home != nil {
		b.Home.HasNoRecords = made.Jail < firstJailWithRecords
		if err := b.Home.Check(); err != nil {
			return nil, err
		}
		for _, name := range b.Home.InBuild() {
			b.Home.Entries[name].Data = take(b.Home.Entries[name].Size)
		}
	}
	if !ok || len(rest) > 0 {
		return nil, errors.New("the executable's build is malformed")
	}
	if b.hasStoredCode() {
		return b, nil
	}
	return b, b.FindCode()
}

// hasStoredCode reports whether only a job's chunks can give the files of its first image.
func (b *Build) hasStoredCode() bool {
	return b.Home != nil && b.Home.StoredCodeBytes(b.Home.Executable) > 0
}

// FindCode sets the files of a build that has a Home.
func (b *Build) FindCode() (err error) {
	if b.Home != nil {
		b.Files, err = b.Home.CodeOf(b.Home.Executable, math.MaxUint64)
	}
	return err
}

// allowGenerated is an edit for [image.Load].
func (b *Build) allowGenerated(img *image.Image) error {
	if b.cannotGenerate {
		return nil
	}
	return img.AllowGenerated()
}

// layOut returns the build's image, which counts the calls of its function, and the
// address at which it stops between steps.
func (b *Build) layOut(memoryBytes uint64, experiment image.Experiment) (*image.Image, uint64, error) {
	if b.Function == "" {
		img, err := image.Load(b.Files, memoryBytes, experiment.Apply, b.allowGenerated, b.Pace.meter)
		return img, 0, err
	}
	if b.Every < 1 || b.Every > maxEvery {
		return nil, 0, fmt.Errorf("one step is from 1 to %d calls of the function", uint64(maxEvery))
	}
	var afterTrap uint64
	img, err := image.Load(b.Files, memoryBytes, experiment.Apply, b.allowGenerated, func(img *image.Image) (err error) {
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
