//go:build unix

// Command compare times three Raft log stores on the coordinator's loads.
package main

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	wal "github.com/hashicorp/raft-wal"
	"go.etcd.io/bbolt"

	"github.com/twinstep/twinstep/internal/replica/store"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func open(engine, dir string) (log raft.LogStore, dropBefore func(uint64), close func() error) {
	dropBefore = func(index uint64) { check(log.DeleteRange(must(log.FirstIndex()), index-1)) }
	switch engine {
	case "boltdb":
		options := &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType}
		s := must(raftboltdb.New(raftboltdb.Options{Path: dir + "/log", BoltOptions: options}))
		return s, dropBefore, s.Close
	case "raft-wal":
		s := must(wal.Open(dir, wal.WithLogger(hclog.NewNullLogger())))
		return s, dropBefore, s.Close
	}
	d := must(store.Open(vfs.Default, dir, slog.Default()))
	return d.Log, d.Log.DropBefore, d.Close
}

func cpu() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func main() {
	for _, load := range []struct{ entryBytes, perAppend, appends int }{{10 << 10, 1, 2000}, {200, 128, 800}, {1 << 20, 1, 400}} {
		for range 3 {
			for _, engine := range []string{"boltdb", "raft-wal", "pebble"} {
				dir := must(os.MkdirTemp("", "compare"))
				log, dropBefore, close := open(engine, dir)
				data := make([]byte, load.entryBytes)
				rand.Read(data)
				window, index := uint64(min(32<<10, (64<<20)/load.entryBytes)), uint64(0)
				started, spent := time.Now(), cpu()
				for range load.appends {
					var entries []*raft.Log
					for range load.perAppend {
						index++
						entries = append(entries, &raft.Log{Index: index, Term: 1, Data: data, AppendedAt: time.Now()})
					}
					check(log.StoreLogs(entries))
					for _, entry := range entries { // a follower reads each entry back, to apply it
						check(log.GetLog(entry.Index, new(raft.Log)))
					}
					if index%window == 0 && index > window {
						dropBefore(index - window)
					}
				}
				elapsed, spent := time.Since(started), cpu()-spent
				var diskBytes int64
				filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
					if err == nil {
						diskBytes += info.Size()
					}
					return nil
				})
				fmt.Printf("%7d B x %3d  %-8s %8.0f entries/s %8.1f µs CPU/entry %4d MB on disk\n", load.entryBytes, load.perAppend, engine,
					float64(index)/elapsed.Seconds(), float64(spent.Microseconds())/float64(index), diskBytes>>20)
				check(close())
				check(os.RemoveAll(dir))
			}
		}
	}
}
