// Scenes plays one load on a simulated cluster, for the test in the folder above. That builds it with coverage
// counters, and it leaves the counts of each part of the scene in a folder of that part's name.
//
//	scenes                       lists the scenes
//	scenes SCENE SCALE FOLDER    plays one
package main

import (
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime/coverage"
	"slices"
	"strconv"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/sim"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 4 {
		for _, name := range slices.Sorted(maps.Keys(scenes)) {
			fmt.Println(name)
		}
		return
	}
	scale, err := strconv.Atoi(os.Args[2])
	if err != nil || scenes[os.Args[1]] == nil {
		log.Fatal("usage: scenes [SCENE SCALE FOLDER]")
	}
	s := &stage{Night: sim.New(1), many: smallestMany * scale, folder: os.Args[3]}
	s.EntryPerCommand = true
	scenes[os.Args[1]](s)
}

// smallestMany times a worker's slots is more than the few hundred jobs at which some searches stop.
const smallestMany = 20

// A stage is a night whose work is counted.
type stage struct {
	*sim.Night
	many   int // the number of everything that there can be many of
	folder string
}

// count plays a part of the scene.
func (s *stage) count(part string, play func()) {
	folder := filepath.Join(s.folder, part)
	if err := cmp.Or(os.MkdirAll(folder, 0o755), coverage.ClearCounters()); err != nil {
		log.Fatal(err)
	}
	play()
	if err := cmp.Or(coverage.WriteCountersDir(folder), coverage.WriteMetaDir(folder), s.Err()); err != nil {
		log.Fatalf("%s: %v", part, err)
	}
}

// countFor counts what begin does, and the time that follows.
func (s *stage) countFor(part string, d time.Duration, begin func()) {
	s.count(part, func() {
		begin()
		s.Pass(d)
	})
}

// expect stops a scene that has not come to the load which it is about. Its counts would pass, and show nothing.
func (s *stage) expect(what string, count, least int) {
	if count < least {
		log.Fatalf("the scene has %d %s, and needs %d", count, what, least)
	}
}
