package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"path"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// When bash starts, it copies each variable twice: its value, for $NAME, and all of NAME=VALUE, for its children. So while it
// does that, each withheld variable is a [home.Marker]. Afterwards, every pointer to a copy of such a value is made to point at the
// forbidden page again. To expand the variable in any way then reads that page. A child gets the marker, and from that a page of its own.
//
// If another bash keeps no such pointer, it counts as any program that copies its environment. See journal/variables-in-shells.md.

func isBash(executable string) bool { return path.Base(executable) == "bash" }

func (p *Process) openForBash() (err error) {
	p.Copying = bashIsCopying
	for i, name := range p.fs.Home.Withheld {
		if value := (image.Span{Addr: p.valueAddr(i), Size: image.PageBytes}); overlaps(p.mm.Closed, value) {
			err = cmp.Or(err, p.mm.mprotect(value.Addr, value.Size, mayWritePage), p.mm.put(value.Addr, []byte(home.MarkerPrefix+name)))
		}
	}
	return err
}

// settleVariables comes before each call. While bash or OpenMP copies, it asks only for memory.
func (p *Process) settleVariables(call string) error {
	if call == "brk" || call == "mmap" {
		return nil
	} else if p.Copying&openMPIsCopying != 0 && call != "mprotect" && call != "munmap" { // as malloc does in a new thread
		return p.showAfterOpenMP()
	} else if p.Copying != bashIsCopying {
		return nil
	}
	p.Copying, p.mm.forbidden = copied, nil
	pages := map[string]uint64{} // of the variables that it was given, by name
	for i, name := range p.fs.Home.Withheld {
		if page, ok := p.mm.memory.Memory(p.valueAddr(i), image.PageBytes); ok && page[0] != 0 {
			pages[name] = p.valueAddr(i)
			clear(page)
		}
	}
	found := p.redirectMarkers(pages)
	for _, name := range p.fs.Home.Withheld {
		if pages[name] == 0 {
			continue
		} else if !found[name] {
			if err := p.fs.Home.ReadWithheld(p.fs.Home.Withheld[0]); err != nil {
				return failure("%v", err)
			}
		}
		// A script that sets or unsets the variable frees its value. To glibc, these two words say that it must unmap both pages.
		const headBytes, isMapped = 16, 2
		head := [2]uint64{image.PageBytes - headBytes, image.PageBytes + headBytes | isMapped}
		if err := cmp.Or(p.mm.put(pages[name]-headBytes, head), p.mm.mprotect(pages[name], image.PageBytes, 0)); err != nil {
			return err
		}
	}
	return nil
}

// redirectMarkers goes through the start of the heap, and returns the names of the variables to whose values it has found a pointer.
func (p *Process) redirectMarkers(pages map[string]uint64) (found map[string]bool) {
	const wordBytes, mostBytes, longestName = 8, 16 << 20, 256
	start := p.mm.image.Heap.Addr
	heap, _ := p.mm.memory.Memory(start, min(p.mm.Break-start, mostBytes))
	found = map[string]bool{}
	for word := heap; len(word) >= wordBytes; word = word[wordBytes:] {
		offset := binary.LittleEndian.Uint64(word) - start
		if offset >= uint64(len(heap)) {
			continue
		} else if rest, isMarker := bytes.CutPrefix(heap[offset:], []byte(home.MarkerPrefix)); isMarker {
			if name, _, _ := bytes.Cut(rest[:min(len(rest), longestName)], []byte{0}); pages[string(name)] != 0 {
				binary.LittleEndian.PutUint64(word, pages[string(name)])
				found[string(name)] = true
			}
		}
	}
	return found
}
