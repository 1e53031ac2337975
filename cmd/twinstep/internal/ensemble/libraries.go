package ensemble

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// To install any library rewrites the loader's cache, which nearly every job reads. That must not cost a night.
// A job that looks a library up there goes on to ask for a path of that name, whether it has found one or not. So only those names count.

const loadersCache = "/etc/ld.so.cache"

// librariesAsked returns what the cache says of each name that a job may look up. It returns nil if a job may learn more of it than that.
func (e *execution) librariesAsked() map[string]string {
	r, asked := e.Recorder, map[string]string{}
	if cache := r.Entries[loadersCache]; cache == nil || !cache.Sent {
		return nil
	}
	all := cachedLibraries(r.HostPath(loadersCache))
	for path, entry := range r.Entries {
		name := filepath.Base(path)
		isLastResort := path == "/usr/lib" || path == "/usr/lib64" // its listing answers for names that have no entry
		if all == nil || strings.HasPrefix(name, "ldconfig") && entry.Sent || isLastResort && (entry.Names != nil || r.DigestCovers(path)) {
			return nil
		} else if strings.Contains(name, ".so") {
			asked[name] = all[name]
		}
	}
	return asked
}

// otherLibrary returns a name of which the cache now says something else, or "".
func (e *execution) otherLibrary(asked map[string]string) string {
	if len(asked) == 0 {
		return ""
	}
	all := cachedLibraries(e.Recorder.HostPath(loadersCache))
	for name, then := range asked {
		if all[name] != then {
			return name
		}
	}
	return ""
}

// cachedLibraries returns a cache's entries by their names. It returns nil unless that has the layout which glibc has written since 2.32.
func cachedLibraries(path string) map[string]string {
	var head struct {
		Magic [20]byte
		Count uint32
		_     [24]byte
	}
	var entry struct {
		Flags, Name, Path, _ uint32
		Hardware             uint64
	}
	data, _ := os.ReadFile(path)
	r := bytes.NewReader(data)
	if binary.Read(r, binary.LittleEndian, &head) != nil || string(head.Magic[:]) != "glibc-ld.so.cache1.1" {
		return nil
	}
	textAt := func(offset uint32) string {
		text, _, _ := bytes.Cut(data[min(uint64(offset), uint64(len(data))):], []byte{0})
		return string(text)
	}
	all := map[string]string{}
	for range head.Count {
		if binary.Read(r, binary.LittleEndian, &entry) != nil {
			return nil
		}
		all[textAt(entry.Name)] += fmt.Sprintf("%x %x %q;", entry.Flags, entry.Hardware, textAt(entry.Path))
	}
	return all
}
