package whole

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Name sets the build's function, which may be named as in the source.
func (b *Build) Name(function string, memoryBytes uint64) error {
	img, err := image.Load(b.Files, memoryBytes)
	if err != nil || function == "" {
		return err
	}
	if b.Function, err = symbolOf(img, function); err != nil {
		return err
	}
	_, _, err = b.layOut(memoryBytes, "")
	return err
}

// functions yields those of the executable, and then those of its libraries.
func functions(img *image.Image) iter.Seq[image.Symbol] {
	objects := []*image.Object{img.Executable}
	for _, name := range slices.Sorted(maps.Keys(img.Libraries)) {
		if !strings.HasPrefix(path.Base(name), "libc.so") { // which has a "step" and an "advance" of its own
			objects = append(objects, img.Libraries[name])
		}
	}
	return func(yield func(image.Symbol) bool) {
		for _, o := range objects {
			for s := range o.Symbols() {
				if s.Function && !yield(s) {
					return
				}
			}
		}
	}
}

// symbolOf finds the symbol that a compiler has given a function. Fortran's are in
// lower case, with an underscore or their module's name. C++ encodes the whole
// declaration. Internal procedures and optimised copies get suffixes such as ".isra.0".
func symbolOf(img *image.Image, function string) (string, error) {
	name, lower := regexp.QuoteMeta(function), regexp.QuoteMeta(strings.ToLower(function))
	decorated := regexp.MustCompile(fmt.Sprintf(`^(%s|%s_?|\w+_(MOD|mp)_%[2]s_?)`+suffixes+"$", name, lower))
	isCPlusPlus := cPlusPlusMatcher(function)
	var global, local []string
	for s := range functions(img) {
		if len(global)+len(local) > 0 && !img.Executable.Holds(s.Addr, 1) {
			break // a namesake in a library is no rival to one in the executable
		}
		switch {
		case !decorated.Match(s.Name) && !isCPlusPlus(s.Name):
		case s.Local:
			local = append(local, string(s.Name))
		default:
			global = append(global, string(s.Name))
		}
	}
	found := global
	if len(found) == 0 { // a static libgfortran has a local "advance" of its own
		found = local
	}
	if slices.Contains(found, function) {
		return function, nil
	}
	slices.Sort(found)
	found = slices.Compact(found)
	switch len(found) {
	case 0:
		return "", fmt.Errorf("the executable has no function %s: the compiler may have inlined it, or the executable is stripped; `nm` lists those that it has", function)
	case 1:
		return found[0], nil
	}
	for i, symbol := range found {
		if written := image.Demangle([]byte(symbol), true); written != symbol {
			found[i] = fmt.Sprintf("'%s' or %s", written, symbol)
		}
	}
	return "", fmt.Errorf("%s could be any of these, so name one: %s", function, strings.Join(found, "; "))
}

// suffixes are those of a whole copy of a function. Its parts, such as ".cold", are not called each time.
const suffixes = `(\.(\d+|isra|constprop|lto_priv))*`

var (
	wholeCPlusPlusFunction = regexp.MustCompile(`^_Z[^TG][\w$]*` + suffixes + "$") // T and G begin thunks and tables
	innermostTemplate      = regexp.MustCompile(`<[^<>]*>`)
	// constFirst matches "const T", which a demangler writes as "T const".
	constFirst = regexp.MustCompile(`\bconst\s+((?:(?:unsigned|signed|long|short)\s+)*[\w:]+(?:<[^()]*>)?)`)
	unwritten  = strings.NewReplacer("(anonymous namespace)::", "", "[abi:cxx11]", "", "__cxx11::", "", " ", "")
)

// cPlusPlusMatcher returns a test of whether a symbol is that of a C++ function. Its name may leave
// out its outer namespaces and classes, the arguments of its templates, and its parameters.
func cPlusPlusMatcher(function string) func(symbol []byte) bool {
	wanted := unwritten.Replace(constFirst.ReplaceAllString(function, "$1 const"))
	wantedName, _, _ := strings.Cut(wanted, "(")
	// Most symbols need not be demangled, because a mangled one holds the last identifier as it is.
	identifier := wantedName[:strings.IndexByte(wantedName+"<", '<')]
	identifier = strings.TrimPrefix(identifier[strings.LastIndexByte(identifier, ':')+1:], "~")
	if strings.HasPrefix(identifier, "operator") {
		identifier = ""
	}
	return func(symbol []byte) bool {
		if !bytes.Contains(symbol, []byte(identifier)) || !wholeCPlusPlusFunction.Match(symbol) {
			return false
		}
		name, declaration := unwritten.Replace(image.Demangle(symbol, false)), unwritten.Replace(image.Demangle(symbol, true))
		_, parameters, _ := strings.Cut(declaration, name)
		for _, name := range []string{name, withoutTemplates(name)} {
			for _, form := range []string{name, name + parameters, name + strings.TrimSuffix(parameters, "const")} {
				if before, ok := strings.CutSuffix("::"+form, wanted); ok && (before == "" || strings.HasSuffix(before, "::")) {
					return true
				}
			}
		}
		return false
	}
}

func withoutTemplates(name string) string {
	for innermostTemplate.MatchString(name) {
		name = innermostTemplate.ReplaceAllString(name, "")
	}
	return name
}
