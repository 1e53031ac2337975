package secret

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// All that a job is given passes these checks, whichever command or client submits it. A trial makes them too, so that it fails early.

// RefuseWords checks all of a job but its files.
func RefuseWords(args, variables []string, input []byte) error {
	for _, variable := range variables {
		name, _, _ := strings.Cut(variable, "=")
		if err := refusal(name, Variable(variable)); err != nil {
			return err
		}
	}
	return refusal("what the job is given", cmp.Or(inWords(strings.Join(args, " ")), inData(input)))
}

// RefusePath checks every name on the way to a file, since a link is only another name.
func RefusePath(path string) error {
	for _, name := range hostpath.Names(path) {
		if err := refusal(name, In(name, nil)); err != nil {
			return err
		}
	}
	return nil
}

// Refuse checks the contents of what is named.
func Refuse(name string, contents io.Reader) error {
	why, err := InAll(contents)
	return cmp.Or(refusal(name, why), err)
}

func refusal(what, why string) error {
	if why == "" {
		return nil
	}
	return fmt.Errorf("%s %s, and every worker could read it", what, why)
}
