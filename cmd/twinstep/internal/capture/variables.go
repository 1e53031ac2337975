package capture

import (
	"bytes"
	"debug/elf"
	"fmt"
	"iter"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// The jail sees a job read a variable that has stayed at home, unless the program copies them all (see package home).
// But the program mostly holds the name somewhere, whichever member gets to use it, and can then be refused before it is sent.

// sessionVariables are set for every user, and most installed software mentions them.
const sessionVariables = `^(HOME|(OLD)?PWD|PATH|SHELL|SHLVL|TERM|COLORTERM|USER|LOGNAME|HOSTNAME|LANG(UAGE)?|LC_\w+|TMPDIR|DISPLAY|EDITOR|PAGER|MAIL|XDG_\w+|SSH_\w+)$`

// harmlessVariables are read by installed software, and say nothing that a job could use. It has one core of the jail's own kind,
// and no network or terminal. The rest are about speed, buffers and reports of errors.
const harmlessVariables = `^(\w+_(NUM|MAX)_THREADS|(G?OMP|KMP|MKL|OPENBLAS|GOTO|BLIS|NPY|NUMPY|NVPL|CUDA|MALLOC|LD)_\w+|GLIBC_TUNABLES|` +
	`(?i:(\w+_)?(https?|ftp|socks\d?|rsync|grpc|all|no)_proxy)|SSL_CERT_\w+|\w+_CA_(BUNDLE|CERTS)|OPENSSL_\w+|HDF5_USE_FILE_LOCKING|` +
	`(NO|FORCE)_COLOR|COLUMNS|LINES|TERMINFO\w*|MPLBACKEND|VIRTUAL_ENV|CONDA_\w+|` +
	`PYTHON(UNBUFFERED|FAULTHANDLER|STARTUP|WARNINGS|NOUSERSITE|PYCACHEPREFIX|BREAKPOINT)|GFORTRAN_UNBUFFERED_\w+|RUST_(LIB_)?BACKTRACE)$`

// harmfulVariables look like those, and change results.
var harmfulVariables = []string{"LD_PRELOAD", "NPY_PROMOTION_STATE"}

func IsHarmless(name string) bool {
	return regexp.MustCompile(harmlessVariables).MatchString(name) && !slices.Contains(harmfulVariables, name)
}

// standsForSession is true of a variable that libraries read when one of the session's is missing, as it is in a job.
// The value tells it from a model's own setting of that name.
func standsForSession(name string) bool {
	switch value := os.Getenv(name); name {
	case "TMP", "TEMP":
		info, err := os.Stat(value)
		return strings.HasPrefix(value, "/") && err == nil && info.IsDir()
	case "USERNAME":
		return value == os.Getenv("USER")
	}
	return name == "WAYLAND_DISPLAY"
}

// stayingHere has the names of the variables that are set here, and that a job does not get. It says which are set for every user.
func stayingHere(tree *home.Tree) (isCommon map[string]bool) {
	isSession, isName := regexp.MustCompile(sessionVariables), regexp.MustCompile(`^[\w.-]*[A-Za-z][\w.-]*$`)
	isCommon, jails := map[string]bool{}, kernel.Variables(tree)
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		isNamed := slices.ContainsFunc(tree.Variables, func(v string) bool { return strings.HasPrefix(v, name+"=") })
		if !isNamed && !slices.Contains(jails, variable) && name != cli.TokenVariable && name != "PWD" && isName.MatchString(name) {
			isCommon[name] = isSession.MatchString(name)
		}
	}
	return isCommon
}

// personalVariables are those of the session from which a model may make a path. Installed software reads them too, and does without.
var personalVariables = []string{"HOSTNAME", "LOGNAME", "OLDPWD", "USER", "XDG_CONFIG_HOME", "XDG_DATA_HOME"}

// Unreadable returns those that a job may not read. It has its own values of some, and does without most of the session's.
func (c *capturing) Unreadable() []string {
	const longestName = 255
	names := slices.Clone(c.localeWithheld)
	for name, common := range stayingHere(c.Recorder.Tree) {
		isJails := slices.ContainsFunc(kernel.Environment, func(v string) bool { return strings.HasPrefix(v, name+"=") })
		if (!common || slices.Contains(personalVariables, name)) && !isJails && !standsForSession(name) && len(name) <= longestName {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func IsEmptyVariable(name string) bool {
	value, isSet := os.LookupEnv(name)
	return isSet && value == ""
}

// OwnHolds returns those of some words that are anywhere in the lab's own files or in what a job is given.
func (c *Check) OwnHolds(words []string) (held []string) {
	words = slices.Clone(words)
	search := func(_ string, _ uint64, text []byte) error {
		words = slices.DeleteFunc(words, func(word string) bool {
			if !bytes.Contains(text, []byte(word)) {
				return false
			}
			held = append(held, word)
			return true
		})
		return nil
	}
	c.eachGiven(search)
	for _, path := range c.Recorder.Sent() {
		if home.IsLabsOwn(path) && !c.Recorder.IsWatchedPython(path) {
			search(path, 0, c.Recorder.Entries[path].Data)
		}
	}
	return held
}

// watchPersonal follows a trial. It lets a job read those that only installed software can be asking for.
func (c *Check) watchPersonal() {
	r, held := c.Recorder, c.OwnHolds(personalVariables)
	r.Withheld = slices.DeleteFunc(r.Withheld, func(name string) bool {
		return slices.Contains(personalVariables, name) && !slices.Contains(held, name)
	})
}

// WithheldVariables returns the names of those that are set here, that a job does not get, and that its files or arguments mention.
// The second list has those that the lab's own files mention, and that are not set for every user. They are likely to be settings.
func (c *Check) WithheldVariables() (all, settings []string) {
	tree, isCommon := c.Recorder.Tree, stayingHere(c.Recorder.Tree)
	found := map[string]bool{}
	searchOwn := func(_ string, _ uint64, text []byte) error {
		for name, common := range isCommon {
			if !slices.Contains(settings, name) && (mentions(text, name, common) || !common && mentionsPart(text, name)) {
				// A name in small letters is often a plain word, or a part of a path. So it counts only as a whole string.
				if found[name] = true; !common && os.Getenv(name) != "" && (name == strings.ToUpper(name) || HasString(text, name)) {
					settings = append(settings, name)
				}
			}
		}
		return nil
	}
	c.eachGiven(searchOwn)
	for _, path := range tree.Sent() {
		data := tree.Entries[path].Data
		if home.IsLabsOwn(path) && !tree.IsWatchedPython(path) {
			searchOwn(path, 0, data)
			continue
		}
		// Installed software is large, so it is read only once.
		for word := range capitals(data) {
			if common, stays := isCommon[string(word)]; stays && !common {
				found[string(word)] = true
			}
		}
	}
	// What the trial has read may matter to a later member, whether the model has read it or installed software.
	held := c.OwnHolds(personalVariables)
	for _, name := range c.Recorder.ReadVariables {
		if slices.Contains(personalVariables, name) && !slices.Contains(held, name) {
			continue
		} else if slices.Contains(localeParts, name) {
			name, _, _ = localeFrom(name, tree.Variables)
		}
		if found[name] = true; !slices.Contains(settings, name) && !IsHarmless(name) {
			settings = append(settings, name)
		}
	}
	slices.Sort(settings)
	return slices.Sorted(maps.Keys(found)), settings
}

// RefuseWithheldSettings sends no value that the lab has not named, and runs no job that may silently miss one.
func (c *Check) RefuseWithheldSettings() error {
	if len(c.WithheldSettings) == 0 {
		return nil
	}
	return cli.Exit(fmt.Errorf("it reads these variables, or its files or arguments mention them. They are set here and would not travel: %s", strings.Join(c.WithheldSettings, ", ")), cli.ExitBadInput,
		fmt.Sprintf("Give `--env %s` if workers may read its value. If the model does not need it, put `env -u %[1]s` before twinstep.", c.WithheldSettings[0]))
}

// mentionsPart looks for a name that is built at run time, as PACIFIC_DRAG is from "_DRAG". The part must have an underscore
// where it is joined. In binary data, such a part would be there by chance.
func mentionsPart(text []byte, name string) bool {
	isData := bytes.IndexByte(text, 0) >= 0 && !bytes.HasPrefix(text, []byte(elf.ELFMAG))
	for i := range len(name) {
		for _, part := range []string{name[:i+1], name[i:]} {
			if name[i] == '_' && len(part) >= LeastTelling && (!isData && HasString(text, part) || HasPythonString(text, part)) {
				return true
			}
		}
	}
	return false
}

// HasString reports whether a text has a word with a quote, a zero byte or a part of a format on each side.
func HasString(text []byte, word string) bool {
	for at := 0; ; at++ {
		found := bytes.Index(text[at:], []byte(word))
		if found < 0 {
			return false
		}
		at += found
		before, after := text[:at], text[at+len(word):]
		if len(before) > 0 && len(after) > 0 && strings.IndexByte("\"'\x00%{$", after[0]) >= 0 &&
			(strings.IndexByte("\"'\x00}", before[at-1]) >= 0 || bytes.HasSuffix(before, []byte("%s"))) {
			return true
		}
	}
}

// HasPythonString reports whether a file is a compiled module of Python's, and has this whole string. Its kind and its length come before it.
func HasPythonString(file []byte, word string) bool {
	const afterVersion, plain, interned, referenced = "\r\n", 'z', 'Z', 0x80
	return len(file) > 2 && bytes.HasPrefix(file[2:], []byte(afterVersion)) &&
		slices.ContainsFunc([]byte{plain, interned, plain | referenced, interned | referenced}, func(kind byte) bool {
			return bytes.Contains(file, append([]byte{kind, byte(len(word))}, word...))
		})
}

func isCapital(b byte) bool { return b >= 'A' && b <= 'Z' || b >= '0' && b <= '9' || b == '_' }

// leastTelling is the length from which a name is unlikely to be in a binary file by chance.
const LeastTelling = 5

// capitals yields the words of a text that could be such names.
func capitals(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start, i := 0, 0; i <= len(text); i++ {
			if i < len(text) && isCapital(text[i]) {
				continue
			}
			if i-start >= LeastTelling && !yield(text[start:i]) {
				return
			}
			start = i + 1
		}
	}
}

// mentions looks for the name of a variable in one of the lab's own files. A long one need not be a word of its own, because Fortran's strings
// touch each other, and it need not have its last digits, because a member may add its number. A common one must be there exactly.
func mentions(text []byte, name string, isCommon bool) bool {
	if stem := strings.TrimRight(name, "0123456789"); len(stem) >= LeastTelling && !isCommon {
		return bytes.Count(text, []byte(stem)) > bytes.Count(text, []byte("GLIBC_"+stem)) // which a static executable has
	}
	if HasPythonString(text, name) {
		return true
	}
	isBinary := bytes.IndexByte(text, 0) >= 0
	for at := 0; ; at++ {
		found := bytes.Index(text[at:], []byte(name))
		if found < 0 {
			return false
		}
		at += found
		before, after := text[:at], text[at+len(name):]
		isWord := (len(before) == 0 || !isCapital(before[at-1])) && (len(after) == 0 || !isCapital(after[0]))
		// Any few letters are somewhere in a large binary file, so there they must be a whole string of C.
		const leastRare = 4
		if isWord && (!isBinary || len(name) >= leastRare || bytes.HasSuffix(before, []byte{0}) && bytes.HasPrefix(after, []byte{0})) {
			return true
		}
	}
}
