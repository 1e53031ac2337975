package outside

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
)

// An Experiment has the folders of two runs that were alike but for one cause. Whatever differs
// between them depends on that cause.
type Experiment struct {
	Runs [2]string
	// WordsOnly is for a cause that only changes figures in a text. It then accounts for no block, no file's name, and no line with other words than its own.
	WordsOnly bool
}

// Between returns the experiment that has these two runs.
func Between(first, second string) Experiment { return Experiment{Runs: [2]string{first, second}} }

// OfWords is [Between] for one that accounts only for words.
func OfWords(first, second string) Experiment {
	return Experiment{Runs: [2]string{first, second}, WordsOnly: true}
}

// Remaining returns those differences between two runs that the experiments do not account for.
// Each then shows its first such place.
//
// An experiment accounts only for the words that it has changed, or in a binary file for the blocks.
// So a time on one line cannot hide a result on another line, or on the same one.
func Remaining(dirs [2]string, differences []Difference, experiments ...Experiment) (remaining []Difference, err error) {
	renamed := 0
	for _, d := range differences {
		remains, err := d.seek(append([]Experiment{{Runs: dirs}}, experiments...))
		if err != nil {
			return nil, err
		}
		if remains {
			remaining = append(remaining, d)
		} else if d.Sides[1].Missing {
			renamed++
		}
	}
	// A file that is named after today's date has a name in the second run that no experiment has given it.
	return slices.DeleteFunc(remaining, func(d Difference) bool {
		if d.Sides[0].Missing {
			renamed--
		}
		return d.Sides[0].Missing && renamed >= 0
	}), nil
}

// seek moves d to the first place at which only the first pair of runs differ, and reports whether there is one.
func (d *Difference) seek(pairs []Experiment) (found bool, err error) {
	files := make([][2]*bufio.Reader, len(pairs))
	for i, pair := range pairs {
		var missing [2]bool
		for side, dir := range pair.Runs {
			file, err := openLeft(dir, d.Name)
			if missing[side] = errors.Is(err, fs.ErrNotExist); missing[side] {
				files[i][side] = bufio.NewReader(bytes.NewReader(nil))
				continue
			} else if err != nil {
				return false, err
			}
			defer file.Close()
			files[i][side] = bufio.NewReader(file)
		}
		if i > 0 && !pair.WordsOnly && missing[0] != missing[1] { // even its name depends on the cause
			return false, nil
		}
	}
	if a, b := d.Sides[0], d.Sides[1]; a.Missing || b.Missing {
		return true, nil
	}
	binary := d.Sides[0].Binary || d.Sides[1].Binary
	pieces := make([][2][]byte, len(pairs))
	for line, offset := int64(1), int64(0); ; line, offset = line+1, offset+int64(len(pieces[0][0])) {
		for i := range files {
			for side, file := range files[i] {
				if pieces[i][side], err = nextPiece(file, binary); err != nil {
					return false, err
				}
			}
		}
		if len(pieces[0][0])+len(pieces[0][1]) == 0 {
			return false, nil
		}
		if !bytes.Equal(pieces[0][0], pieces[0][1]) && !accountedFor(pieces[0], pieces[1:], pairs[1:], binary) {
			d.Line, d.Offset = line, offset
			at := 0
			for at < min(len(pieces[0][0]), len(pieces[0][1])) && pieces[0][0][at] == pieces[0][1][at] {
				at++
			}
			for side, piece := range pieces[0] {
				d.Sides[side].quote(bytes.NewReader(piece), int64(at))
				d.Sides[side].Binary = binary
			}
			return true, nil
		}
	}
}

// nextPiece returns a line, or a block of a binary file. It is empty at the end of the file.
func nextPiece(file *bufio.Reader, binary bool) (piece []byte, err error) {
	const blockBytes = 16 // a date has bytes that two clocks share, but not so many in a row
	if binary {
		piece, err = file.Peek(blockBytes)
		file.Discard(len(piece))
	} else {
		piece, err = file.ReadBytes('\n')
	}
	if err == io.EOF {
		err = nil
	}
	return piece, err
}

// accountedFor reports whether each word that differs between two pieces also differs in some experiment.
func accountedFor(pieces [2][]byte, inExperiments [][2][]byte, experiments []Experiment, binary bool) bool {
	changed, aligned := changedWords(pieces)
	for i, e := range inExperiments {
		if bytes.Equal(e[0], e[1]) {
			continue
		}
		theirs, theirsAligned := changedWords(e)
		if experiments[i].WordsOnly {
			if _, isSameLine := changedWords([2][]byte{pieces[0], e[0]}); binary || !aligned || !theirsAligned || !isSameLine {
				continue
			}
		}
		maps.DeleteFunc(changed, func(word int, _ bool) bool { return theirs[word] })
		// Without the same number of words on both sides, we cannot tell which is which.
		if len(changed) == 0 || binary || !aligned || !theirsAligned {
			return true
		}
	}
	return false
}

func changedWords(lines [2][]byte) (changed map[int]bool, aligned bool) {
	changed = map[int]bool{}
	a, b := bytes.FieldsFunc(lines[0], isSeparator), bytes.FieldsFunc(lines[1], isSeparator)
	for i := range min(len(a), len(b)) {
		if !bytes.Equal(a[i], b[i]) {
			changed[i] = true
		}
	}
	return changed, len(a) == len(b)
}

func isSeparator(r rune) bool { return r <= ' ' || r == ',' || r == ';' }
