package image

// Places are addresses for the large stacks of threads, beside the heap. They are no part of [Image.MemoryBytes]:
// the kernel charges for what it gives of them. Most images have none.
type Places struct {
	Span
	EachBytes uint64
}

// PlacesFor returns some for as many stacks of about this size, or for as many as fit.
func PlacesFor(stacks int, stackBytes uint64) Places {
	const addr, mostBytes = heapAddr + 2*maxMemoryBytes, maxMemoryBytes // below checkingAddr
	const unit = 1 << 20                                                // which is also room for what a library adds, such as a guard
	each := (min(stackBytes, mostBytes)/unit + 2) * unit
	return Places{Span{addr, min(uint64(stacks), mostBytes/each) * each}, each}
}

// Count returns how many there are.
func (p Places) Count() int { return int(p.Size / max(p.EachBytes, 1)) }

// Top returns the first address past one.
func (p Places) Top(index int) uint64 { return p.Addr + uint64(index+1)*p.EachBytes }

// IndexOf returns that of the one which holds an address.
func (p Places) IndexOf(addr uint64) (index int, ok bool) {
	if !p.Holds(addr, 1) {
		return 0, false
	}
	return int((addr - p.Addr) / p.EachBytes), true
}
