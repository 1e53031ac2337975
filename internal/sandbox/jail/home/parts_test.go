package home

import (
	"fmt"
	"testing"
	"testing/fstest"
)

func TestPartsCountTheUsableProcessorsOfTwoSockets(t *testing.T) {
	system := fstest.MapFS{}
	for n := range 8 {
		dir, socket := fmt.Sprintf("cpu%d/", n), n%4/2
		system[dir+"topology/thread_siblings_list"] = &fstest.MapFile{Data: fmt.Append(nil, n%4, ",", n%4+4)}
		system[dir+"topology/physical_package_id"] = &fstest.MapFile{Data: fmt.Append(nil, socket)}
		system[fmt.Sprint(dir, "node", socket)] = &fstest.MapFile{}
	}
	parts := PartsOf(system, []int{0, 1, 2, 4, 5})
	if got := fmt.Sprint(parts, parts.Size(0, 4), parts.Size(0, 5), parts.Size(3, 0), parts.Size(3, 2), parts.Size(5, 0)); got != "[[2 2 1] [5] [4 1] [4 1]] 1 0 4 0 0" {
		t.Error(got)
	}
}
