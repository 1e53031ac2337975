package identity

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/labs"
)

// MaxNameBytes bounds the name of an owner, a worker, a batch or a program.
const MaxNameBytes = 128

// CheckName refuses a name that would be unsafe as a file name, an argument or
// a word on a terminal. kind says what is being named, for the error.
func CheckName(kind, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("the %s name is empty", kind)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the %s name %.20q... has %d bytes; the limit is %d", kind, name, len(name), MaxNameBytes)
	case name[0] == '.' || name[0] == '-':
		return fmt.Errorf("the %s name %q must not start with %q", kind, name, name[0])
	}
	for _, r := range name {
		switch {
		case 'a' <= r && r <= 'z', 'A' <= r && r <= 'Z', '0' <= r && r <= '9', r == '.', r == '_', r == '-':
		default:
			return fmt.Errorf("the %s name %q contains %q; use only letters, digits, '.', '_' and '-'", kind, name, r)
		}
	}
	return nil
}

// CheckFullName is [CheckName] for a batch or a program, whose name may start with its lab's.
func CheckFullName(kind, name string) error {
	if lab := labs.Of(name); lab != labs.All {
		if err := CheckName("lab", string(lab)); err != nil {
			return err
		}
	}
	return CheckName(kind, labs.Short(name))
}
