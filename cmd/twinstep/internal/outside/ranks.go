package outside

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// Ranks run side by side outside the jail, and in a fixed order in it. This file tells what that alone can change.

// maxSortedBytes bounds the files that are read whole.
const maxSortedBytes = 256 << 20

// IsOrderOfLines reports whether a text has the same lines after two runs, in any order, but for what the experiments account for.
// It leaves sorted copies beside the folders.
func IsOrderOfLines(dirs [2]string, d Difference, experiments ...Experiment) (bool, error) {
	for _, side := range d.Sides {
		if side.Missing || side.Binary || side.Size > maxSortedBytes {
			return false, nil
		}
	}
	pairs := append([]Experiment{dirs}, experiments...)
	for i, pair := range pairs {
		for side, dir := range pair {
			pairs[i][side] = dir + ".sorted"
			if err := sortLines(filepath.Join(pairs[i][side], d.Name), filepath.Join(dir, d.Name)); err != nil {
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

// Renumber is for ranks that each take the first free name for a directory, as MITgcm's do. If a file of the second run has the same
// name as one of the first, but for a number in its directory, it moves the file there. It returns how many it has moved.
func Renumber(dirs [2]string) (moved int, err error) {
	root, err := os.OpenRoot(dirs[1]) // the run may have left links
	if err != nil {
		return 0, err
	}
	defer root.Close()
	_, differences, err := Compare(dirs, nil)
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
			moved, err = moved+1, errors.Join(err, root.MkdirAll(filepath.Dir(to[0]), 0o777), root.Rename(from[0], to[0]))
		}
	}
	return moved, err
}
