package kernel

import (
	"cmp"
	"slices"
)

// Libraries do without these calls on an older Linux, but a program that makes one itself may not. So they are made of the older ones.

// copyBetween answers sendfile and copy_file_range. An offset is at an address, or is the open file's own if that is null.
func (k *Kernel) copyBetween(call string, source, sourceAt, target, targetAt, count uint64) (done uint64, err error) {
	const pieceBytes, mostBytes = 1 << 20, 0x7fff_f000
	from, err := k.file(source)
	to, toErr := k.file(target)
	switch {
	case err != nil || toErr != nil:
		return 0, cmp.Or(err, toErr)
	case from.Flags&accessModes == writeOnly || to.Flags&accessModes == readOnly:
		return 0, badDescriptor
	case call == "copy_file_range" && from.Kind == directory:
		return 0, isDirectory
	case call == "copy_file_range" && (!from.isFile() || !to.isFile()):
		return 0, invalid
	case call == "sendfile" && !from.isPipe() && to.isPipe():
		return 0, unanswered("sendfile, to a pipe or a socket")
	case from.isPipe() || to.isPipe() || from.Kind == directory, to.Flags&appendOnly != 0 && call == "sendfile":
		return 0, invalid
	case to.Flags&appendOnly != 0:
		return 0, badDescriptor
	}
	offsets, addrs := [2]*uint64{&from.Offset, &to.Offset}, [2]uint64{sourceAt, targetAt}
	for i, addr := range addrs {
		if addr != 0 {
			offsets[i] = new(uint64)
			err = cmp.Or(err, k.get(addr, offsets[i]))
		}
	}
	if count = min(count, mostBytes); err != nil || max(*offsets[0], *offsets[1]) > maxOffset-count {
		return 0, cmp.Or[error](err, invalid)
	}
	size, err := k.size(from)
	if size > 0 { // or a file that is copied to its own end would never end
		count = min(count, size-min(size, *offsets[0]))
	} else { // a device
		count = min(count, pieceBytes)
	}
	if call == "copy_file_range" && from.Kind == to.Kind && slices.Equal(from.Name, to.Name) && max(*offsets[0], *offsets[1])-min(*offsets[0], *offsets[1]) < count {
		return 0, invalid // the two ranges overlap
	}
	piece := make([]byte, min(count, pieceBytes))
	for n := uint64(1); done < count && n > 0 && err == nil; done += n {
		if n, err = k.readAt(from, piece[:min(count-done, pieceBytes)], *offsets[0]); err == nil {
			err = k.writeAt(to, piece[:n], offsets[1])
		}
		*offsets[0], *offsets[1] = min(*offsets[0]+n, maxOffset), min(*offsets[1]+n, maxOffset)
	}
	return done, cmp.Or(err, k.putIfAsked(sourceAt, *offsets[0]), k.putIfAsked(targetAt, *offsets[1]))
}

// fallocate can only make a file longer, as some file systems can.
func (k *Kernel) fallocate(f *openFile, mode uint32, offset, length uint64) error {
	switch {
	case int64(offset) < 0 || int64(length) <= 0:
		return invalid
	case f.Flags&accessModes == readOnly:
		return badDescriptor
	case mode != 0 || f.Kind != regular && f.Kind != library:
		return notSupported
	}
	size, err := k.size(f)
	if err != nil || offset+length <= size {
		return err
	}
	if err := k.mayWrite(f, offset+length); err != nil {
		return err
	}
	return k.resize(string(f.Name), offset+length)
}

func (f *openFile) isFile() bool {
	return f.Kind == regular || f.Kind == library || f.Kind == standardInput
}

// A statx is Linux's struct of that name.
type statx struct {
	Mask, BlockSize                   uint32
	_                                 uint64
	Links, User, Group, Mode          uint32
	Inode, Size, Blocks, _            uint64
	Accessed, Born, Changed, Modified timespec
	_, _, _, MinorDevice              uint32
	_                                 [14]uint64
}

func (k *Kernel) statx(from, addr, to uint64, follow bool) error {
	const allThatStatHas = 0x7ff
	var s stat
	if err := cmp.Or(k.stat(from, addr, to, follow), k.get(to, &s)); err != nil {
		return err
	}
	return k.put(to, statx{
		Mask: allThatStatHas, BlockSize: uint32(s.BlockSize), Links: uint32(s.Links), User: s.User, Group: s.Group, Mode: s.Mode,
		Inode: s.Inode, Size: s.Size, Blocks: s.Blocks, Accessed: s.Accessed, Changed: s.Changed, Modified: s.Modified, MinorDevice: uint32(s.Device),
	})
}

func (k *Kernel) renameWithFlags(from, addr, toFrom, toAddr uint64, flags uint32) error {
	const noReplace = 1
	if flags > noReplace {
		return unanswered("renameat2(%#x)", flags)
	}
	if flags == noReplace {
		if _, err := k.lookUp(toFrom, toAddr, keepLink); err != noSuchFile {
			return cmp.Or[error](err, exists)
		}
	}
	return k.rename(from, addr, toFrom, toAddr)
}
