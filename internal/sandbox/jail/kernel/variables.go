package kernel

import (
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Each variable that the lab has withheld (see package home) has two pages at the top of the heap.
// Its name and the equals sign end the first, so that its value would begin the second.

func (p *Process) withheldPages() image.Span {
	size := 2 * image.PageBytes * uint64(len(p.fs.Home.Withheld))
	return image.Span{Addr: p.mm.image.Heap.End() - size, Size: size}
}

// placeWithheld returns the address of each. It must be the first to take memory from the heap.
func (p *Process) placeWithheld() (addrs []uint64, err error) {
	if len(p.fs.Home.Withheld) == 0 {
		return nil, nil
	}
	value, err := p.mm.allocate(p.withheldPages().Size)
	if err != nil {
		return nil, err
	}
	value += image.PageBytes
	for _, name := range p.fs.Home.Withheld {
		addr := value - uint64(len(name)+1)
		p.mm.put(addr, []byte(name+"="))
		p.mm.mprotect(value, image.PageBytes, 0)
		addrs, value = append(addrs, addr), value+2*image.PageBytes
	}
	return addrs, nil
}

// ReadsVariable reports whether an address that the program is about to read is in such a value. If it
// returns no error all the same, this is a trial, which may go on.
func (p *Process) ReadsVariable(addr uint64) (bool, error) {
	pages := p.withheldPages()
	page := (addr - pages.Addr) / image.PageBytes
	if !pages.Holds(addr, 1) || page%2 == 0 || !overlaps(p.mm.Closed, image.Span{Addr: addr, Size: 1}) {
		return false, nil
	}
	if isDecoy := page == 1; isDecoy && (p.fs.Home.Python && !p.PythonHasCopied || p.fs.Home.HidesWithheld()) {
		p.showNames(false)
	} else if err := p.fs.Home.ReadWithheld(p.fs.Home.Withheld[page/2]); err != nil {
		return true, failure("%v", err)
	}
	return true, p.mm.mprotect(addr&^(image.PageBytes-1), image.PageBytes, mayWritePage)
}

// showNames can make an empty string of each variable after the decoy, which comes first. Python passes over those.
func (p *Process) showNames(shown bool) {
	for i, name := range p.fs.Home.Withheld[1:] {
		value := p.withheldPages().Addr + uint64(2*i+3)*image.PageBytes
		first := name[0]
		if !shown {
			first = 0
		}
		p.mm.put(value-uint64(len(name)+1), first)
	}
}

// answerPython takes what follows [home.PythonAsks].
func (p *Process) answerPython(name string) error {
	if name == "" && p.fs.Home.Python && !p.PythonHasCopied && len(p.fs.Home.Withheld) > 0 {
		p.PythonHasCopied = true
		p.fs.Home.PythonHasCopied()
		p.showNames(true)
		return p.mm.mprotect(p.withheldPages().Addr+image.PageBytes, image.PageBytes, 0)
	}
	if name == home.PythonAll {
		if err := p.fs.Home.ReadAllInPython(); err != nil {
			return failure("%v", err)
		}
	}
	if slices.Contains(p.fs.Home.Withheld, name) {
		if err := p.fs.Home.ReadWithheld(name); err != nil {
			return failure("%v", err)
		}
	}
	return noSuchFile
}
