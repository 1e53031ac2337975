package home

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
)

// Parts say how many usable processors are in each core, last cache, memory node and package of the lab's machine, in that order.
// An mpirun binds its ranks to those, and a rank's libraries then start as many threads.
type Parts [4][]uint16

// Core is the first kind of part.
const Core = 1

// PartsOf looks these processors up in /sys/devices/system/cpu. Where that says nothing, each is a core, and all share the other parts.
func PartsOf(system fs.FS, processors []int) (parts Parts) {
	var seen [len(parts)][]string
	for _, n := range processors {
		dir := fmt.Sprintf("cpu%d/", n)
		read := func(name string) string {
			text, _ := fs.ReadFile(system, dir+name)
			return string(text)
		}
		names := [len(parts)]string{read("topology/thread_siblings_list"), read("cache/index3/shared_cpu_list"), "", read("topology/physical_package_id")}
		if names[0] == "" {
			names[0] = dir
		}
		if nodes, _ := fs.Glob(system, dir+"node[0-9]*"); len(nodes) > 0 {
			names[2] = path.Base(nodes[0])
		}
		for kind, name := range names {
			if !slices.Contains(seen[kind], name) {
				seen[kind], parts[kind] = append(seen[kind], name), append(parts[kind], 0)
			}
			parts[kind][slices.Index(seen[kind], name)]++
		}
	}
	return parts
}

// Size takes a kind that is counted from 1, or 0 for a single processor. It returns 0 for a part that is not there.
func (p Parts) Size(kind, index uint64) uint64 {
	if kind == 0 {
		var processors uint64
		for _, n := range p[0] {
			processors += uint64(n)
		}
		return min(processors-min(index, processors), 1)
	} else if kind > uint64(len(p)) || index >= uint64(len(p[kind-1])) {
		return 0
	}
	return uint64(p[kind-1][index])
}

func (p Parts) areSound() bool {
	return !slices.ContainsFunc(p[:], func(sizes []uint16) bool { return len(sizes) > MaxCores })
}
