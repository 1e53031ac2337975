package outside

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// Ranks run side by side outside the jail, and in a fixed order in it. This file tells what that alone can change,
// and what the real MPI adds.

// IsSmallText reports whether the file is a text on both sides, and can be read whole.
func (d Difference) IsSmallText() bool {
	const mostBytes = 256 << 20
	return !slices.ContainsFunc(d.Sides[:], func(s Side) bool { return s.Missing || s.Binary || s.Size > mostBytes })
}

// IsOrderOfLines reports whether a text has the same lines after two runs, in any order, but for what the experiments account for.
// It leaves sorted copies beside the folders.
func IsOrderOfLines(dirs [2]string, d Difference, experiments ...Experiment) (bool, error) {
	if !d.IsSmallText() {
		return false, nil
	}
	pairs := append([]Experiment{{Runs: dirs}}, experiments...)
	for i, pair := range pairs {
		for side, dir := range pair.Runs {
			pairs[i].Runs[side] = dir + ".sorted"
			if err := sortLines(filepath.Join(pairs[i].Runs[side], d.Name), filepath.Join(dir, d.Name)); err != nil {
				return false, err
			}
		}
	}
	differs, err := d.seek(pairs)
	return !differs, err
}

func sortLines(to, from string) error {
	text, err := os.ReadFile(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lines := slices.SortedFunc(bytes.Lines(text), bytes.Compare)
	return errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o777), os.WriteFile(to, bytes.Join(lines, nil), 0o666))
}

var number = regexp.MustCompile(`\d+`)

// Pattern puts a star in the place of each number in a name.
func Pattern(name string) string { return number.ReplaceAllString(name, "*") }

// Tidy takes out of the second run's folder what its ranks have raced for, and what its MPI has printed.
// It returns how many files it has moved, and how many it has changed.
func Tidy(dirs [2]string) (moved, changed int, err error) {
	second, err := os.OpenRoot(dirs[1]) // the run may have left links
	if err != nil {
		return 0, 0, err
	}
	defer second.Close()
	_, differences, err := Compare(dirs, home.Keep{})
	moved, moveErr := renumber(second, differences)
	changed, changeErr := dropWarnings(dirs[0], second, differences)
	return moved, changed, errors.Join(err, moveErr, changeErr)
}

// renumber is for ranks that each take the first free name for a directory, as MITgcm's do. If a file of the second run has the same
// name as one of the first, but for a number in its directory, it moves the file there.
func renumber(second *os.Root, differences []Difference) (moved int, err error) {
	lacking := map[[2]string][2][]string{} // by the pattern of a directory and the name in it, the paths that each side lacks
	for _, d := range differences {
		key := [2]string{Pattern(filepath.Dir(d.Name)), filepath.Base(d.Name)}
		for i, side := range d.Sides {
			if paths := lacking[key]; side.Missing {
				paths[i] = append(paths[i], d.Name)
				lacking[key] = paths
			}
		}
	}
	for _, paths := range lacking {
		if from, to := paths[0], paths[1]; len(from) == 1 && len(to) == 1 {
			moved, err = moved+1, errors.Join(err, second.MkdirAll(filepath.Dir(to[0]), 0o777), second.Rename(from[0], to[0]))
		}
	}
	return moved, err
}

// warningOfMPI matches MPICH's warning about datatypes that were not freed, and Open MPI's lines and boxes about the machine.
var warningOfMPI = regexp.MustCompile(`(?m)^(\[WARNING\] yaksa: .*|\[[\w.-]+(:\d{5,}\] |\]\[\[\d+,\d+\],\d+\]).*|-{74}\n(?s:.*?)\n-{74})\n`)

// dropWarnings takes those out of the second run's texts, unless the first run has their like.
func dropWarnings(first string, second *os.Root, differences []Difference) (changed int, err error) {
	for _, d := range differences {
		if !d.IsSmallText() {
			continue
		}
		own, _ := os.ReadFile(filepath.Join(first, d.Name))
		if text, _ := second.ReadFile(d.Name); warningOfMPI.Match(text) && !warningOfMPI.Match(own) {
			changed, err = changed+1, errors.Join(err, second.Remove(d.Name), second.WriteFile(d.Name, warningOfMPI.ReplaceAll(text, nil), 0o666))
		}
	}
	return changed, err
}
