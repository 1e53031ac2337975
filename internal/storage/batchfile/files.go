package batchfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A File is one item of a job's "files". It is written as a path, or as an object
// with one of "path", "text" and "output_of".
type File struct {
	Name     string  `json:"name,omitempty"`
	Path     string  `json:"path,omitempty"`
	Text     *string `json:"text,omitempty"`
	OutputOf string  `json:"output_of,omitempty"`
	From     string  `json:"from,omitempty"`
}

// ParseFile reads a file as a flag gives it: PATH, or NAME=PATH.
func ParseFile(flag string) File {
	for _, separator := range []string{"\x00", "="} {
		if name, path, named := strings.Cut(flag, separator); named {
			return File{Name: name, Path: path}
		}
	}
	return File{Path: flag}
}

// FileFlag returns what [ParseFile] reads as this name and path, even if the name has a "=". No path has a zero byte.
func FileFlag(name, path string) string { return name + "\x00" + path }

// WithInherited adds to the files that a job is given those that it takes from an earlier job's output. Of two with one name, the later
// counts. So what --file gives comes last, but for a directory that has or holds a name which --take has asked for.
func WithInherited(given []File, outputOf string, taken []string) []File {
	if len(taken) == 0 {
		return append([]File{{OutputOf: outputOf}}, given...)
	}
	var takes, before, after []File
	for _, flag := range taken {
		f := ParseFile(flag)
		takes = append(takes, File{Name: cmp.Or(f.Name, f.Path), OutputOf: outputOf, From: f.Path})
	}
	for _, f := range given {
		info, err := os.Stat(f.Path)
		name, isDir := f.Name, err == nil && info.IsDir()
		if name == "" && !isDir {
			name = filepath.Base(f.Path)
		}
		holdsTaken := isDir && slices.ContainsFunc(takes, func(take File) bool { return isAtOrBelow(take.Name, name) })
		if !holdsTaken && slices.ContainsFunc(takes, func(take File) bool { return isAtOrBelow(name, take.Name) }) {
			after = append(after, f)
		} else {
			before = append(before, f)
		}
	}
	return slices.Concat(before, takes, after)
}

func isAtOrBelow(name, dir string) bool {
	return path.Clean(dir) == "." || strings.HasPrefix(path.Clean(name)+"/", path.Clean(dir)+"/")
}

// cutValue returns the valid JSON value that s starts with.
func cutValue(s string) (value, rest string) {
	var raw json.RawMessage
	json.NewDecoder(strings.NewReader(s)).Decode(&raw) // valid, so it cannot fail
	return s[:len(raw)], s[len(raw):]
}

func parseArgs(list string) (args []string, err error) {
	var orNull []*string // a null would leave a string empty
	if json.Unmarshal([]byte(list), &args) != nil || strings.Contains(list, "null") && json.Unmarshal([]byte(list), &orNull) == nil && slices.Contains(orNull, nil) {
		return nil, errors.New(`"args" must be a list of strings`)
	}
	return args, nil
}

func parseFiles(list string) ([]File, error) {
	var items []json.RawMessage
	if json.Unmarshal([]byte(list), &items) != nil {
		return nil, errors.New(`"files" must be a list, such as ["common", {"name": "data", "path": "m1/data"}]`)
	}
	files := make([]File, len(items))
	for i, item := range items {
		if err := files[i].parse(string(item)); err != nil {
			return nil, fmt.Errorf(`item %d of "files": %w`, i+1, err)
		}
	}
	return files, nil
}

func (f *File) parse(item string) error {
	in := json.NewDecoder(strings.NewReader(item))
	in.DisallowUnknownFields()
	if item[0] == '"' {
		f.Path, _ = cutString(item)
	} else if err := in.Decode(f); err != nil {
		return errors.New("it must be a path, or an object of strings with name, and path or text or output_of and from")
	} else if key := repeatedKey(item); key != "" {
		return fmt.Errorf("the field %q appears twice", key)
	}
	sources := 0
	for _, given := range []bool{f.Path != "", f.Text != nil, f.OutputOf != ""} {
		if given {
			sources++
		}
	}
	switch {
	case sources != 1:
		return errors.New(`it needs exactly one of "path", "text" and "output_of"`)
	case f.Text != nil && f.Name == "":
		return errors.New(`a "text" needs a "name"`)
	case f.From != "" && f.OutputOf == "":
		return errors.New(`"from" goes with "output_of"`)
	}
	return nil
}

// repeatedKey is for a valid object that has been decoded into a struct, where a field replaces an earlier one of its name, in any case.
func repeatedKey(object string) string {
	const punctuation = " \t\r\n,:{"
	var seen []string
	for rest := strings.TrimLeft(object, punctuation); rest[0] == '"'; rest = strings.TrimLeft(rest, punctuation) {
		key, after := cutString(rest)
		if slices.ContainsFunc(seen, func(earlier string) bool { return strings.EqualFold(earlier, key) }) {
			return key
		}
		seen = append(seen, key)
		_, rest = cutValue(strings.TrimLeft(after, punctuation))
	}
	return ""
}
