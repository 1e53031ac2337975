package kernel

import (
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Each variable that the lab has withheld (see package home) has two pages at the top of the heap.
// Its name and the equals sign end the first, so that its value would begin the second.

// copying says how far Python or bash has got with its copy of the environment.
type copying uint8

const (
	notCopied copying = iota
	bashIsCopying
	copied

	// openMPIsCopying is added to one of those. See openmp.go.
	openMPIsCopying copying = 4
)

func (p *Process) withheldPages() image.Span {
	size := 2 * image.PageBytes * uint64(len(p.fs.Home.Withheld))
	return image.Span{Addr: p.mm.image.Heap.End() - size, Size: size}
}

// valueAddr returns the address of the forbidden page of the withheld variable with this index.
func (p *Process) valueAddr(index int) uint64 {
	return p.withheldPages().Addr + uint64(2*index+1)*image.PageBytes
}

// sortOutWithheld takes the variables of a new process. It returns those that are as they seem, and the indices of the decoy and of each that is a [home.Marker].
func (p *Process) sortOutWithheld(variables []string) (plain []string, indices []int) {
	isLeft := map[string]bool{}
	for _, variable := range variables {
		isLeft[variable] = true
	}
	for i, name := range p.fs.Home.Withheld {
		if isDecoy := i == 0; isDecoy || isLeft[home.Marker(name)] && !home.IsFunction(name) {
			indices, isLeft[home.Marker(name)] = append(indices, i), false
		}
	}
	return slices.DeleteFunc(slices.Clone(variables), func(variable string) bool { return !isLeft[variable] }), indices
}

// placeWithheld returns an address for each of those. It must be the first to take memory from the heap.
func (p *Process) placeWithheld(indices []int) (addrs []uint64, err error) {
	if len(indices) == 0 {
		return nil, nil
	} else if _, err := p.mm.allocate(p.withheldPages().Size); err != nil {
		return nil, err
	}
	for _, i := range indices {
		name := p.fs.Home.Withheld[i]
		addr := p.valueAddr(i) - uint64(len(name)+1)
		p.mm.put(addr, []byte(name+"="))
		p.mm.mprotect(p.valueAddr(i), image.PageBytes, 0)
		addrs = append(addrs, addr)
	}
	if len(addrs) == 1 && len(p.fs.Home.Withheld) > 1 { // its parent has unset them all
		return nil, nil
	}
	return addrs, nil
}

// Intel's runtime and MKL have a getenv of their own, for the time before the C library has its variables. It opens /proc/self/environ
// through the C library's syscall, which leaves its return address on top of the stack. Both look for only one variable there.
const intelsGetenv, intelsVariable = "_libc_getenv_from_proc in ", "INTEL_ISA_DISABLE"

// openEnviron is for /proc/self/environ, which lacks the withheld variables. Nothing shows which of them a program misses there, so it has read them all.
func (p *Process) openEnviron() error {
	var has []string
	for i, name := range p.fs.Home.Withheld {
		if i > 0 && overlaps(p.mm.Closed, image.Span{Addr: p.valueAddr(i), Size: 1}) {
			has = append(has, name)
		}
	}
	at := p.mm.word(p.mm.memory.Registers().Rsp)
	if len(has) == 0 {
		return nil
	} else if p.mm.image.Heap.Holds(at, 1) && p.fs.Home.AwaitLayout() {
		return nil
	}
	read := p.fs.Home.Withheld[0]
	if strings.Contains(p.mm.image.Function(at), intelsGetenv) {
		if read = intelsVariable; !slices.Contains(has, read) {
			return nil
		}
	} else if p.fs.Home.HidesWithheld() {
		return nil
	}
	if err := p.fs.Home.ReadWithheld(read); err != nil {
		return failure("%v", err)
	}
	return nil
}

// firstVariables returns those with which a job begins.
func (p *Process) firstVariables() []string {
	variables := Variables(p.fs.Home)
	for _, name := range p.fs.Home.Withheld {
		variables = append(variables, home.Marker(name))
	}
	return variables
}

// markerAt is for an address in the environment that a process hands on. If a withheld variable is there, it returns what stands for that.
func (p *Process) markerAt(addr uint64) (marker string, ok bool) {
	if !p.withheldPages().Holds(addr, 1) {
		return "", false
	}
	i := int((addr - p.withheldPages().Addr) / (2 * image.PageBytes))
	name := p.fs.Home.Withheld[i]
	return home.Marker(name), addr+uint64(len(name)+1) == p.valueAddr(i)
}

// ReadsVariable reports whether an address that the program is about to read is in such a value. If it
// returns no error all the same, this is a trial, which may go on.
func (p *Process) ReadsVariable(addr uint64) (bool, error) {
	pages := p.withheldPages()
	page := (addr - pages.Addr) / image.PageBytes
	if !pages.Holds(addr, 1) || page%2 == 0 || !overlaps(p.mm.Closed, image.Span{Addr: addr, Size: 1}) {
		return false, nil
	}
	if isDecoy := page == 1; isDecoy && p.Copying == notCopied && isBash(p.mm.image.Path) {
		return true, p.openForBash()
	} else if isDecoy && (p.Copying == notCopied && p.fs.Home.HidesFromPython(p.mm.image.Path) || p.fs.Home.HidesWithheld()) {
		p.showNames(false)
	} else if isDecoy && p.isOpenMPCopying() {
		p.Copying |= openMPIsCopying
		p.showNames(false)
	} else if err := p.fs.Home.ReadWithheld(p.fs.Home.Withheld[page/2]); err != nil {
		return true, failure("%v", err)
	}
	return true, p.mm.mprotect(addr&^(image.PageBytes-1), image.PageBytes, mayWritePage)
}

// showNames can make an empty string of each variable after the decoy, which comes first. Python passes over those.
func (p *Process) showNames(shown bool) {
	for i, name := range p.fs.Home.Withheld[1:] {
		first := name[0]
		if !shown {
			first = 0
		}
		p.mm.put(p.valueAddr(i+1)-uint64(len(name)+1), first)
	}
}

// withholdAgain undoes that, and closes the decoy's page.
func (p *Process) withholdAgain() error {
	p.showNames(true)
	return p.mm.mprotect(p.valueAddr(0), image.PageBytes, 0)
}

// answerPython takes what follows [home.PythonAsks].
func (p *Process) answerPython(name string) error {
	if name == "" && p.Copying == notCopied && len(p.fs.Home.Withheld) > 0 && p.fs.Home.PythonHasCopied(p.mm.image.Path) {
		p.Copying = copied
		return p.withholdAgain()
	}
	if name == home.PythonAll {
		if err := p.fs.Home.ReadAllInPython(); err != nil {
			return failure("%v", err)
		}
	}
	prefix, hasPrefix := strings.CutPrefix(name, home.PythonAll)
	for _, withheld := range p.fs.Home.Withheld {
		if withheld != name && !(hasPrefix && prefix != "" && strings.HasPrefix(withheld, prefix)) {
			continue
		} else if err := p.fs.Home.ReadWithheld(withheld); err != nil {
			return failure("%v", err)
		}
	}
	return noSuchFile
}
