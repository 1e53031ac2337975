package outside

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// maxSortedBytes bounds the files that are read whole.
const maxSortedBytes = 256 << 20

// IsOrderOfLines reports whether a text has the same lines after two runs, in any order, but for what the experiments account for.
// Ranks that print side by side have no order outside the jail. It leaves sorted copies beside the folders.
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
