package kernel

import (
	"cmp"
	"encoding/binary"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file describes files and directories.

func (p *Process) describe(f *openFile, to uint64, byName bool) error {
	s, err := p.fs.statOf(f.inFolder(), byName)
	if err != nil {
		return err
	}
	return p.mm.put(to, s)
}

func (fs *fileSystem) statOf(f *openFile, byName bool) (stat, error) {
	// Libraries size their buffers by the block size, and every call costs a stop.
	const blockBytes, sectorBytes = 16 * image.PageBytes, 512
	const filesDevice = uint64(kinds) + 1
	size, err := fs.size(f)
	if err != nil {
		return stat{}, err
	}
	if f.Kind == regular { // a write through a mapping dates it too
		if err := fs.storeMapped(string(f.Name), 0, maxOffset); err != nil {
			return stat{}, err
		}
	}
	changed, accessed := fs.shownDates(f, byName)
	s := stat{
		Accessed: accessed, Modified: changed, Changed: fs.timeOfStatus(f, changed),
		Device: uint64(f.Kind) + 1, Inode: 1, Links: 1, Mode: regularMode | 0o644, User: fs.user(), Group: fs.group(),
		Size: size, BlockSize: blockBytes, Blocks: (size + sectorBytes - 1) / sectorBytes,
	}
	if f.Kind == directory || f.Kind == library || f.Kind == regular && !fs.isStream(string(f.Name)) {
		s.Device, s.Inode = filesDevice, fs.inodeOf(string(f.Name))
	} else if len(f.Name) > 0 {
		s.Inode = inodeAt(string(f.Name))
	}
	switch f.Kind {
	case regular:
		if s.Mode = regularMode | fs.permissionsOf(f); isUnlinked(string(f.Name)) {
			s.Links = 0
		} else if links, id, err := fs.Files.AsLinked(string(f.Name)); err != nil {
			return s, err
		} else {
			s.Links, s.Inode = links, cmp.Or(id, s.Inode)
		}
		if fs.isFifo(f) {
			s.Mode, s.BlockSize = pipeMode|s.Mode&permissions, wholeWriteBytes
		}
	case directory:
		if s.Mode = directoryMode | fs.permissionsOf(f); fs.isScratchTop(string(f.Name)) {
			s.Mode = directoryMode | 0o1777
		} else if isRemoved(string(f.Name)) {
			s.Links = 0
		} else if string(f.Name) == ownDescriptors {
			s.Mode = directoryMode | 0o500
		} else if home.Within("/proc", string(f.Name)) {
			s.Mode = directoryMode | readOnlyDirectoryMode
		}
	case null, zeroDevice, randomDevice:
		s.Mode = characterMode | 0o666
	case standardInput:
		if fs.Home.InputIsPipe(fs.Stdin) {
			s.Mode, s.Size, s.Blocks = pipeMode|0o600, 0, 0
		} else if len(fs.Stdin) == 0 && fs.Home.Waiting.IsDevice {
			s.Mode = characterMode | 0o666
		}
	case pipeEnd:
		s.Mode, s.Inode, s.BlockSize = pipeMode|0o600, f.pipeInode(), wholeWriteBytes
	case socketEnd:
		s.Mode, s.Inode = socketMode|0o777, f.pipeInode()
	case library:
		e := fs.Home.At(string(f.Name))
		s.Links = max(e.Links, 1)
		if e.IsPipe {
			s.Mode = pipeMode | usualFileMode
		} else {
			s.Mode = regularMode | fs.permissionsOf(f)
		}
	}
	target, err := fs.targetOf(f)
	if target != "" {
		s.Mode, s.Size = linkMode|0o777, uint64(len(target))
	}
	return s, err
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

func (fc *fsContext) statx(from, addr, to, flags uint64) error {
	const allThatStatHas = 0x7ff
	var s stat
	if err := cmp.Or(fc.stat(from, addr, to, flags), fc.process.mm.get(to, &s)); err != nil {
		return err
	}
	return fc.process.mm.put(to, statx{
		Mask: allThatStatHas, BlockSize: uint32(s.BlockSize), Links: uint32(s.Links), User: s.User, Group: s.Group, Mode: s.Mode,
		Inode: s.Inode, Size: s.Size, Blocks: s.Blocks, Accessed: s.Accessed, Changed: s.Changed, Modified: s.Modified, MinorDevice: uint32(s.Device),
	})
}

// list is getdents64. The offset of a directory counts entries.
func (p *Process) list(f *openFile, addr, size uint64) (uint64, error) {
	const isPipe, isDirectory, isRegular, isLink = 1, 4, 8, 10
	if f.Kind != directory {
		return 0, notDirectory
	} else if isRemoved(string(f.Name)) {
		return 0, noSuchFile
	}
	view, err := p.mm.writable(addr, size)
	if err != nil || f.AtEnd {
		return 0, err
	}
	names, kinds, err := p.paths.contentsOf(string(f.Name))
	if err != nil {
		return 0, err
	}
	if err := p.fs.noteRead(f); err != nil {
		return 0, err
	}
	if f.Listed != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name <= string(f.Listed) })
	} else {
		names = append([]string{".", ".."}, names...)
		names = names[min(f.Offset, uint64(len(names))):]
	}
	var entries []byte
	f.AtEnd = true
	for _, name := range names {
		const headerBytes = 19 // an inode, the next offset, a length and a type
		entry := make([]byte, (headerBytes+len(name)+8)&^7)
		if len(entries)+len(entry) > len(view) {
			f.AtEnd = false
			break
		}
		inside := path.Join(string(f.Name), name)
		switch entry[18] = isDirectory; kinds[name] {
		case home.Link:
			entry[18] = isLink
		case home.Directory:
			if p.fs.isLinkAtHome(inside) {
				entry[18] = isLink
			}
		case home.File:
			if entry[18] = isRegular; p.fs.isFifo(&openFile{Kind: regular, Name: []byte(inside)}) {
				entry[18] = isPipe
			}
			if e := p.fs.Home.At(inside); e != nil && e.IsPipe {
				if own, _ := p.fs.own(inside); own == nil {
					entry[18] = isPipe
				}
			}
		}
		f.Offset = min(f.Offset+1, maxOffset)
		binary.LittleEndian.PutUint64(entry, p.fs.inodeOf(inside))
		binary.LittleEndian.PutUint64(entry[8:], f.Offset)
		binary.LittleEndian.PutUint16(entry[16:], uint16(len(entry)))
		copy(entry[headerBytes:], name)
		if entries = append(entries, entry...); name != "." && name != ".." {
			f.Listed = []byte(name)
		}
	}
	if len(entries) == 0 && len(names) > 0 {
		return 0, invalid
	}
	return uint64(copy(view, entries)), nil
}
