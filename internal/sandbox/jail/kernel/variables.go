package kernel

import (
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Each variable that the lab has withheld (see package home) has two pages at the top of the heap.
// Its name and the equals sign end the first, so that its value would begin the second.

func (k *Kernel) withheldPages() image.Span {
	size := 2 * image.PageBytes * uint64(len(k.Home.Withheld))
	return image.Span{Addr: k.image.Heap.End() - size, Size: size}
}

// placeWithheld returns the address of each. It must be the first to take memory from the heap.
func (k *Kernel) placeWithheld() (addrs []uint64, err error) {
	if len(k.Home.Withheld) == 0 {
		return nil, nil
	}
	value, err := k.allocate(k.withheldPages().Size)
	if err != nil {
		return nil, err
	}
	value += image.PageBytes
	for _, name := range k.Home.Withheld {
		addr := value - uint64(len(name)+1)
		k.put(addr, []byte(name+"="))
		k.mprotect(value, image.PageBytes, 0)
		addrs, value = append(addrs, addr), value+2*image.PageBytes
	}
	return addrs, nil
}

// ReadsVariable reports whether an address that the program is about to read is in such a value. If it
// returns no error all the same, this is a trial, which may go on.
func (k *Kernel) ReadsVariable(addr uint64) (bool, error) {
	pages := k.withheldPages()
	page := (addr - pages.Addr) / image.PageBytes
	if !pages.Holds(addr, 1) || page%2 == 0 || !overlaps(k.Closed, image.Span{Addr: addr, Size: 1}) {
		return false, nil
	}
	if isDecoy := page == 1; isDecoy && k.Home.Python && !k.PythonHasCopied {
		k.showNames(false)
	} else if err := k.Home.ReadWithheld(k.Home.Withheld[page/2]); err != nil {
		return true, failure("%v", err)
	}
	return true, k.mprotect(addr&^(image.PageBytes-1), image.PageBytes, mayWritePage)
}

// showNames can make an empty string of each variable after the decoy, which comes first. Python passes over those.
func (k *Kernel) showNames(shown bool) {
	for i, name := range k.Home.Withheld[1:] {
		value := k.withheldPages().Addr + uint64(2*i+3)*image.PageBytes
		first := name[0]
		if !shown {
			first = 0
		}
		k.put(value-uint64(len(name)+1), first)
	}
}

// answerPython takes what follows [home.PythonAsks].
func (k *Kernel) answerPython(name string) error {
	if name == "" && k.Home.Python && !k.PythonHasCopied && len(k.Home.Withheld) > 0 {
		k.PythonHasCopied = true
		k.Home.PythonHasCopied()
		k.showNames(true)
		return k.mprotect(k.withheldPages().Addr+image.PageBytes, image.PageBytes, 0)
	}
	if name == home.PythonAll {
		if err := k.Home.ReadAllInPython(); err != nil {
			return failure("%v", err)
		}
	}
	if slices.Contains(k.Home.Withheld, name) {
		if err := k.Home.ReadWithheld(name); err != nil {
			return failure("%v", err)
		}
	}
	return noSuchFile
}
