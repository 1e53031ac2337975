package image

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ianlancetaylor/demangle"
)

// Locate names an address of code for a person: by its function, if that is known.
func (img *Image) Locate(addr uint64) string {
	addr = cmp.Or(img.originals[addr], addr)
	o := img.objectAt(addr)
	if o == nil {
		return fmt.Sprintf("%#x", addr)
	}
	if s, ok := o.functionAt(addr); ok {
		return fmt.Sprintf("%s+%#x in %s", printable(Demangle(s.Name, false)), addr-s.Addr, printable(o.Name))
	}
	return fmt.Sprintf("%#x in %s", addr-o.Base, printable(o.Name))
}

// Function is like [Image.Locate], but gives no offset. It is empty for an address in no file.
func (img *Image) Function(addr uint64) string {
	addr = cmp.Or(img.originals[addr], addr)
	o := img.objectAt(addr)
	if o == nil {
		return ""
	}
	if s, ok := o.functionAt(addr); ok {
		return printable(Demangle(s.Name, false)) + " in " + printable(o.Name)
	}
	return printable(o.Name)
}

// IsInOpenMP reports whether code is that of GNU's library for OpenMP, as a file of its own or linked into another.
func (img *Image) IsInOpenMP(addr uint64) bool {
	name := img.Function(addr)
	return strings.Contains(name, "libgomp") || strings.HasPrefix(name, "gomp_")
}

func (o *Object) functionAt(addr uint64) (Symbol, bool) {
	for s := range o.Symbols() {
		if s.Function && s.Holds(addr, 1) {
			return s, true
		}
	}
	return Symbol{}, false
}

// Demangle returns a C++ symbol as it is written in the source. It leaves any other as it is.
func Demangle(symbol []byte, withParameters bool) string {
	const mostBytesLog2 = 12 // a short symbol can stand for a name of any length
	options := []demangle.Option{demangle.MaxLength(mostBytesLog2), demangle.NoClones, demangle.NoRust}
	if !withParameters {
		options = append(options, demangle.NoParams)
	}
	return demangle.Filter(string(symbol), options...)
}

// printable makes a stranger's name fit for a terminal.
func printable(name string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}, fmt.Sprintf("%.100s", name))
}
