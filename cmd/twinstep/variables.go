package main

import (
	"bytes"
	"debug/elf"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A program reads a variable from its own memory, with no system call. So the jail cannot see a job ask for one that
// has stayed at home, as it can with a file. But the program must hold the name somewhere, whichever member gets to use it.

// sessionVariables are set for every user, and most installed software mentions them.
const sessionVariables = `^(HOME|(OLD)?PWD|PATH|SHELL|SHLVL|TERM|COLORTERM|USER|LOGNAME|HOSTNAME|LANG(UAGE)?|LC_\w+|TMPDIR|DISPLAY|EDITOR|PAGER|MAIL|XDG_\w+|SSH_\w+)$`

// withheldVariables returns the names of those that are set here, that a job does not get, and that its files or arguments mention.
func (c *executableCheck) withheldVariables() (names []string) {
	// Installed software is large, so only its words in capitals are kept.
	var own [][]byte
	tree, installed := c.recorder.Tree, map[string]bool{}
	for _, path := range tree.Sent() {
		if data := tree.Entries[path].Data; home.Package(path) != "" || home.Within("/usr", path) || home.Within("/etc", path) {
			addCapitals(installed, data)
		} else {
			own = append(own, data)
		}
	}
	c.eachGiven(func(_ string, _ uint64, start []byte) error {
		own = append(own, start)
		return nil
	})
	isSession, isName, jails := regexp.MustCompile(sessionVariables), regexp.MustCompile(`^_*[A-Za-z]\w*$`), kernel.Variables(tree)
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		isNamed := slices.ContainsFunc(tree.Variables, func(v string) bool { return strings.HasPrefix(v, name+"=") })
		if isNamed || slices.Contains(jails, variable) || name == cli.TokenVariable || !isName.MatchString(name) {
			continue
		}
		isCommon := isSession.MatchString(name)
		if slices.ContainsFunc(own, func(text []byte) bool { return mentions(text, name, isCommon) }) || !isCommon && installed[name] {
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func isCapital(b byte) bool { return b >= 'A' && b <= 'Z' || b >= '0' && b <= '9' || b == '_' }

// leastTelling is the length from which a name is unlikely to be in a binary file by chance.
const leastTelling = 5

// addCapitals adds the words of a text that could be such names.
func addCapitals(words map[string]bool, text []byte) {
	for start, i := 0, 0; i <= len(text); i++ {
		if i == len(text) || !isCapital(text[i]) {
			if i-start >= leastTelling {
				words[string(text[start:i])] = true
			}
			start = i + 1
		}
	}
}

// mentions looks for the name of a variable in one of the lab's own files. A long one need not be a word of its own, because Fortran's strings
// touch each other, and it need not have its last digits, because a member may add its number. A common one must be there exactly.
func mentions(text []byte, name string, isCommon bool) bool {
	if stem := strings.TrimRight(name, "0123456789"); len(stem) >= leastTelling && !isCommon {
		return bytes.Contains(text, []byte(stem))
	}
	isBinary := bytes.HasPrefix(text, []byte(elf.ELFMAG))
	for at := 0; ; at++ {
		found := bytes.Index(text[at:], []byte(name))
		if found < 0 {
			return false
		}
		at += found
		before, after := text[:at], text[at+len(name):]
		isWord := (len(before) == 0 || !isCapital(before[at-1])) && (len(after) == 0 || !isCapital(after[0]))
		// One or two letters are all over machine code, so there they must be a whole string of C.
		const leastRare = 3
		if isWord && (!isBinary || len(name) >= leastRare || bytes.HasSuffix(before, []byte{0}) && bytes.HasPrefix(after, []byte{0})) {
			return true
		}
	}
}
