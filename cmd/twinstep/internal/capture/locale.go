package capture

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// The locale's name stays at home, as any other value does. The jail has two of its own, C and C.UTF-8, and a job gets the one
// that has the lab's encoding. For each part in which the lab's locale may differ from those, the variable of that part is withheld.
// Python and Fortran ask only for the encoding, so they run in any locale of UTF-8.

// localeParts are those that can change a result.
var localeParts = []string{"LC_COLLATE", "LC_CTYPE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"}

// localeFrom returns the variable that decides a part, given the variables that the lab has named, and whether it is one of those.
func localeFrom(part string, named []string) (name, value string, isNamed bool) {
	for _, name := range []string{"LC_ALL", part, "LANG"} {
		value, isNamed := os.Getenv(name), false
		for _, variable := range named {
			if given, ok := strings.CutPrefix(variable, name+"="); ok {
				value, isNamed = given, true
			}
		}
		if value != "" {
			return name, value, isNamed
		}
	}
	return "", "C", true
}

// locale returns whether a job is to get C.UTF-8, and the parts that it may not ask for.
func locale(named []string) (isUTF8 bool, withheld []string) {
	// A named LANG would decide whatever part is left out.
	hasLang := slices.ContainsFunc(named, func(v string) bool { return strings.HasPrefix(v, "LANG=") && !isPlainLocale(v[len("LANG="):]) })
	for _, part := range localeParts {
		_, value, isNamed := localeFrom(part, named)
		if isNamed {
			continue
		}
		encoding := encodingOf(value)
		if part == "LC_CTYPE" && encoding == "UTF-8" {
			isUTF8 = true
		} else if hasLang || !isPlainLocale(value) && encoding != ascii {
			withheld = append(withheld, part)
		}
	}
	return isUTF8, withheld
}

func isPlainLocale(name string) bool {
	language, _, _ := strings.Cut(name, ".")
	return language == "C" || language == "POSIX"
}

// ascii is the encoding of the locale C, which is also what a program gets for one that is not installed.
const ascii = "ANSI_X3.4-1968"

// encodingOf goes by the name only if the system cannot be asked.
func encodingOf(locale string) string {
	ask := exec.Command("locale", "charmap")
	ask.Env = append(os.Environ(), "LC_ALL="+locale)
	answer, _ := ask.Output()
	_, suffix, _ := strings.Cut(strings.ToUpper(locale), ".")
	return cmp.Or(strings.TrimSpace(string(answer)), strings.Replace(suffix, "UTF8", "UTF-8", 1))
}
