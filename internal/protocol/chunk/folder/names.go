package folder

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	maxNameBytes    = 1024
	maxElementBytes = 255
)

// ValidName reports whether a name can be that of an input or an output. It is a
// clean path below the top of the folder, which sha256sum prints as it is.
func ValidName(name string) bool {
	if len(name) > maxNameBytes || !utf8.ValidString(name) {
		return false
	}
	for element := range strings.SplitSeq(name, "/") {
		if element == "" || element == "." || element == ".." || len(element) > maxElementBytes {
			return false
		}
	}
	return !strings.ContainsFunc(name, func(r rune) bool { return r == '\\' || unicode.IsControl(r) })
}

func isScratch(name string) bool { return strings.HasPrefix(name, "/") }

func usableName(name string) bool { return ValidName(strings.TrimPrefix(name, "/")) }

// rebase returns what name is called when the directory or file from is called to.
// It returns false if name is neither from nor inside it.
func rebase(name, from, to string) (string, bool) {
	switch {
	case name == from:
		return to, true
	case from == ".":
		return join(to, name), true
	}
	rest, ok := strings.CutPrefix(name, from+"/")
	return join(to, rest), ok
}

// join is [path.Join] for names that are already clean, which it need not read.
func join(dir, name string) string {
	if dir == "." {
		return name
	}
	return dir + "/" + name
}
