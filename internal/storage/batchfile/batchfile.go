// Package batchfile reads the file that a lab submits: one job per line, in JSON.
//
//	{"name": "m00001", "program": "ocean", "steps": 200000, "input": "nx=16 ny=16 seed=7 wind=100"}
//	{"name": "m00002", "program": "gyre", "steps": 720, "args": ["-q"], "files": ["common", {"output_of": "mon/m00002"}]}
//
// It also reads a [Table], and writes out the patterns of a [Sweep].
// It is strict, because a mistyped field that is ignored costs a night. Every
// complaint is an [Error], with the file and the line.
package batchfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/textfile"
)

const (
	// MaxJobs is the most jobs in one batch.
	MaxJobs = 1_000_000
	// MaxRequestBytes bounds the encoded request that submits a batch. Inputs
	// that travel as blobs do not count.
	MaxRequestBytes = 128 << 20

	maxLineBytes = 16 << 20
	maxFileBytes = 1 << 30
)

// A Job is one line of a batch file.
type Job struct {
	Line    int // counted from 1
	Name    string
	Program string
	Steps   uint64 // zero if the line has none, as an executable's need not
	Input   []byte
	// InputFile, if set, is a path that can be opened from the working directory.
	InputFile string

	// RunTime is zero unless the line says how long a run takes.
	RunTime time.Duration

	Args []string
	// The paths among them can be opened from the working directory too.
	Files []File
	Leg   Leg
	// Row is set by a sweep that could not check that the rows of its table are still in their places.
	Row Row
	// Cells is what [Cells.Carrier] has made.
	Cells string
	// After is the batch that `sweep --after` has named.
	After string
}

// An Error is a fault in a batch file.
type Error struct {
	File string
	Line int // 0 if it is about the whole file
	Err  error
}

func (e *Error) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %v", e.File, e.Err)
	}
	return fmt.Sprintf("%s:%d: %v", e.File, e.Line, e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

// Read returns the jobs in r, or the first fault. path names r in errors, and
// is what the paths in it are relative to.
func Read(r io.Reader, path string) ([]Job, error) {
	if IsTable(path) {
		table, err := ReadTable(r, path)
		if err != nil {
			return nil, err
		}
		return table.jobs()
	}
	lines, unread := readLines(r, path)
	jobs, broken := make([]Job, len(lines)), make([]error, len(lines))
	parallel.Ranges(len(lines), 1024, func(from, to int) error {
		fields := map[string]string{}
		for i := from; i < to; i++ {
			if jobs[i], broken[i] = lines[i].parse(fields, path); broken[i] != nil {
				break
			}
		}
		return nil
	})
	names := make(jobNames, len(lines))
	for i, l := range lines {
		err := broken[i]
		if isDecoded := jobs[i].Line != 0; isDecoded {
			err = cmp.Or(names.add(jobs[i].Name, l.number), err)
		}
		if err != nil {
			return nil, &Error{path, l.number, err}
		}
	}
	if unread != nil {
		return nil, unread
	}
	return jobs, nil
}

// A line is one that is not blank.
type line struct {
	number int
	text   []byte
}

// readLines returns the lines before the first fault too, since an earlier one may be among them.
func readLines(r io.Reader, path string) (lines []line, _ error) {
	scanner := bufio.NewScanner(textfile.NewReader(r))
	scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	number, readBytes := 0, 0
	for scanner.Scan() {
		number++
		if readBytes += len(scanner.Bytes()) + 1; readBytes > maxFileBytes {
			return lines, &Error{path, number, fmt.Errorf("the file is over %d MiB: split it into several batches", maxFileBytes>>20)}
		}
		// Files that were joined may each have begun with a byte order mark.
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\uFEFF")))
		if len(text) == 0 {
			continue
		}
		if len(lines) == MaxJobs {
			return lines, &Error{path, number, fmt.Errorf("a batch holds at most %d jobs: split it into several", MaxJobs)}
		}
		if lines = append(lines, line{number, bytes.Clone(text)}); text[0] != '{' {
			return lines, nil // it will be refused, and a file of another kind need not be read to its end
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return lines, &Error{path, number + 1, fmt.Errorf(`the line is over %d MiB: put a large input in an "input_file"`, maxLineBytes>>20)}
	case err != nil:
		return lines, &Error{path, 0, err}
	case len(lines) == 0:
		return nil, &Error{path, 0, errors.New("the file has no jobs")}
	}
	return lines, nil
}

// parse uses fields as scratch space. If only the values are at fault, the job still has its line and its name.
func (l *line) parse(fields map[string]string, path string) (Job, error) {
	clear(fields)
	if err := decode(l.text, fields); err != nil {
		return Job{}, err
	}
	l.text = nil // or a large file would be in memory twice
	job, err := jobOf(fields, path, l.number)
	job.Line, job.Name = l.number, fields["name"]
	return job, err
}

// beside resolves a path that is written in a batch file.
func beside(batchFile, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	dir, _ := filepath.Split(batchFile)
	return hostpath.Join(dir, path)
}

// jobOf makes a job of the fields on one line of a file.
func jobOf(fields map[string]string, path string, line int) (job Job, err error) {
	job = Job{Line: line, Name: fields["name"], Program: fields["program"], Input: []byte(fields["input"]), After: fields["after"], Cells: fields["cells"], InputFile: beside(path, fields["input_file"])}
	_, hasInput := fields["input"]
	_, hasFile := fields["input_file"]
	switch {
	case job.Program == "":
		return Job{}, errors.New(`the job has no "program"`)
	case hasInput && hasFile:
		return Job{}, errors.New(`the job has both "input" and "input_file": keep one`)
	case !hasInput && job.InputFile == "" && fields["args"] == "" && fields["files"] == "":
		return Job{}, errors.New(`the job needs an "input" or an "input_file", or else "args" or "files"`)
	}
	if text := fields["leg"]; text != "" {
		if err := job.Leg.Set(text); err != nil {
			return Job{}, err
		}
	}
	if list, ok := fields["args"]; ok {
		if job.Args, err = parseArgs(list); err != nil {
			return Job{}, err
		}
	}
	if list, ok := fields["files"]; ok {
		if job.Files, err = parseFiles(list); err != nil {
			return Job{}, err
		}
		for i, f := range job.Files {
			job.Files[i].Path = beside(path, f.Path)
		}
	}
	if text, ok := fields["row"]; ok && json.Unmarshal([]byte(text), &job.Row) != nil {
		return Job{}, errors.New(`"row" is not as sweep has written it`)
	}
	if text, ok := fields["run_time"]; ok {
		if job.RunTime, err = ParseRunTime(text); err != nil {
			return Job{}, err
		}
	}
	if steps, ok := fields["steps"]; ok {
		if job.Steps, err = strconv.ParseUint(steps, 10, 64); err != nil || job.Steps < 1 {
			return Job{}, fmt.Errorf(`"steps" must be a whole number of at least 1, not %.30s`, steps)
		}
	}
	return job, nil
}

// ParseRunTime reads how long one job's run takes.
func ParseRunTime(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d < time.Millisecond {
		return 0, fmt.Errorf("the run time %.30q is not a length with its unit, such as 90s, 15m or 1.5h", text)
	}
	return d, nil
}

// decode fills in the fields of one line as text. Decoding into a struct would
// let a repeated field replace the first, and json.Decoder's tokens are slow.
func decode(text []byte, fields map[string]string) error {
	if !utf8.Valid(text) {
		return errors.New(`the line is not UTF-8: put a binary input in an "input_file"`)
	}
	if !json.Valid(text) {
		return fmt.Errorf("broken JSON (each job takes exactly one line): %w", json.Unmarshal(text, new(any)))
	}
	if hasHalfAPair(text) {
		return errors.New(`the line has half of a surrogate pair, as Python writes for a byte that is not UTF-8: give such text as a file, by its "path"`)
	}
	if text[0] != '{' {
		return errors.New(`each line must be one object, such as {"name": "a", "program": "ocean", "steps": 1000, "input": "..."}`)
	}
	// The line is valid JSON, so punctuation can be skipped unseen.
	const punctuation = " \t\r\n,:"
	for rest := string(text[1:]); ; {
		if rest = strings.TrimLeft(rest, punctuation); rest == "}" {
			return nil
		}
		var key string
		key, rest = cutString(rest)
		if _, seen := fields[key]; seen {
			return fmt.Errorf("the field %q appears twice", key)
		}
		rest = strings.TrimLeft(rest, punctuation)
		switch key {
		case "name", "program", "input", "input_file", "run_time", "leg", "after", "cells":
			if rest[0] != '"' {
				return fmt.Errorf("%q must be a string", key)
			}
			fields[key], rest = cutString(rest)
		case "args", "files", "row":
			fields[key], rest = cutValue(rest)
		case "steps":
			after := strings.TrimLeft(rest, "+-.0123456789eE")
			if after == rest {
				return errors.New(`"steps" must be a number, without quotes`)
			}
			fields[key], rest = rest[:len(rest)-len(after)], after
		default:
			return fmt.Errorf("unknown field %.40q: a job has name, program, steps, input or input_file, args, files and run_time", key)
		}
	}
}

// escapes matches each escape of JSON, and its group is one that stands for no character.
var escapes = regexp.MustCompile(`\\(?i:ud[89ab]..\\ud[c-f]|(ud[89a-f])|.)`)

// hasHalfAPair looks for what a decoder would silently replace by another character.
func hasHalfAPair(text []byte) bool {
	return (bytes.Contains(text, []byte(`\ud`)) || bytes.Contains(text, []byte(`\uD`))) &&
		slices.ContainsFunc(escapes.FindAllSubmatch(text, -1), func(groups [][]byte) bool { return groups[1] != nil })
}

// cutString decodes the valid JSON string that s starts with.
func cutString(s string) (value, rest string) {
	end, escaped := 1, false
	for ; s[end] != '"'; end++ {
		if s[end] == '\\' {
			escaped = true
			end++
		}
	}
	if !escaped {
		return s[1:end], s[end+1:]
	}
	var unescaped string
	json.Unmarshal([]byte(s[:end+1]), &unescaped) // valid, so it cannot fail
	return unescaped, s[end+1:]
}
