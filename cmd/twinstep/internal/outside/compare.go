package outside

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A Difference is a file that is not the same after two runs.
type Difference struct {
	Name  string
	Sides [2]Side
	// Count is how many bytes differ, among those that both sides have.
	Count int64
	// The first byte that differs is at Offset, which counts from 0, in Line, which counts from 1.
	Offset, Line int64
}

// A Side is the file as one run has left it.
type Side struct {
	Missing bool
	Size    int64
	// Text is the part of the line around the first difference. Binary says that there is no text there.
	Text   string
	Binary bool
}

// Compare looks at every kept file that either of two runs has written, and returns how many
// there are and how they differ.
func Compare(dirs [2]string, keep home.Keep) (files int, differences []Difference, err error) {
	var names []string
	for _, dir := range dirs {
		written, err := writtenIn(dir)
		if err != nil {
			return 0, nil, err
		}
		names = append(names, written...)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !keep.Keeps(name) || name == folder.RecordName }) // the last is the jail's own
	slices.Sort(names)
	names = slices.Compact(names)
	for _, name := range names {
		d, err := compareFile(dirs, name)
		if err != nil {
			return 0, nil, err
		}
		if a, b := d.Sides[0], d.Sides[1]; d.Count > 0 || a.Size != b.Size || a.Missing != b.Missing {
			differences = append(differences, d)
		}
	}
	return len(names), differences, nil
}

// writtenIn returns the files at or below a path that a run has written, by their names from there.
func writtenIn(top string) (names []string, err error) {
	err = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && !info.ModTime().Equal(untouched) {
			name, _ := filepath.Rel(top, path)
			names = append(names, filepath.ToSlash(name))
		}
		return err
	})
	return names, err
}

// openLeft opens what a run has left. A named pipe reads as an empty file, which is what it is in a job's output.
func openLeft(dir, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(dir, name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

func compareFile(dirs [2]string, name string) (d Difference, err error) {
	d = Difference{Name: name, Line: 1}
	var files [2]*os.File
	for i, dir := range dirs {
		if files[i], err = openLeft(dir, name); errors.Is(err, fs.ErrNotExist) {
			d.Sides[i].Missing = true
			return d, nil
		} else if err != nil {
			return d, err
		}
		defer files[i].Close()
		info, err := files[i].Stat()
		if err != nil {
			return d, err
		}
		d.Sides[i].Size = info.Size()
	}
	left, right := bufio.NewReader(files[0]), bufio.NewReader(files[1])
	for range min(d.Sides[0].Size, d.Sides[1].Size) {
		l, leftErr := left.ReadByte()
		r, rightErr := right.ReadByte()
		switch {
		case leftErr != nil || rightErr != nil:
			return d, errors.Join(leftErr, rightErr)
		case l != r:
			d.Count++
		case d.Count > 0:
		case l == '\n':
			d.Offset, d.Line = d.Offset+1, d.Line+1
		default:
			d.Offset++
		}
	}
	for i, file := range files {
		d.Sides[i].quote(file, d.Offset)
	}
	return d, nil
}

func (s *Side) quote(file io.ReaderAt, offset int64) {
	const around = 60 // bytes on each side
	from, window := max(0, offset-around), make([]byte, 2*around)
	n, _ := file.ReadAt(window, from)
	before, after := window[:min(int(offset-from), n)], window[min(int(offset-from), n):n]
	after, _, _ = bytes.Cut(after, []byte("\n"))
	line := slices.Concat(before[bytes.LastIndexByte(before, '\n')+1:], after)
	// The window may have cut a character in two at each end.
	text := bytes.ToValidUTF8(line, nil)
	s.Text, s.Binary = string(text), len(line)-len(text) > 2*(utf8.UTFMax-1) || bytes.ContainsFunc(window[:n], isControl)
}

func isControl(r rune) bool { return r < '\t' || r > '\r' && r < ' ' }

// Describe returns some lines for a person, who knows the two runs as having been in these places.
func (d Difference) Describe(places [2]string) []string {
	a, b := d.Sides[0], d.Sides[1]
	switch {
	case a.Missing:
		return []string{fmt.Sprintf("%s was written only %s.", d.Name, places[1])}
	case b.Missing:
		return []string{fmt.Sprintf("%s was written only %s.", d.Name, places[0])}
	}
	extent := fmt.Sprintf("in %d of its %d bytes", d.Count, a.Size)
	if a.Size != b.Size {
		extent = fmt.Sprintf("and has %d bytes %s but %d %s", a.Size, places[0], b.Size, places[1])
	}
	if a.Binary || b.Binary {
		return []string{fmt.Sprintf("%s differs from offset %d on, %s.", d.Name, d.Offset, extent)}
	}
	width := max(len(places[0]), len(places[1]))
	return []string{
		fmt.Sprintf("%s differs from line %d on, %s:", d.Name, d.Line, extent),
		fmt.Sprintf("  %*s: %s", width, places[0], a.Text),
		fmt.Sprintf("  %*s: %s", width, places[1], b.Text),
	}
}
