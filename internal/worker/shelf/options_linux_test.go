package shelf

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// BenchmarkOptions compares the places that a tape could go. Four tapes are
// alive at a time, as when jobs close a few runs after they finish.
func BenchmarkOptions(b *testing.B) {
	const alive = 4
	piece := make([]byte, 64<<10)
	toFile := func(b *testing.B, name string, size int) {
		f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			b.Fatal(err)
		}
		for at := 0; at < size; at += len(piece) {
			if _, err := f.WriteAt(piece[:min(len(piece), size-at)], int64(at)); err != nil {
				b.Fatal(err)
			}
		}
		f.Close()
	}
	for _, size := range []int{24 << 10, 5 << 20} {
		run := func(name string, write func(b *testing.B, dir string, i int)) {
			b.Run(fmt.Sprintf("%s/%dKiB", name, size>>10), func(b *testing.B) {
				dir, before := b.TempDir(), cpuTime()
				for i := 0; b.Loop(); i++ {
					write(b, dir, i)
				}
				b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-us/op")
			})
		}
		run("plain", func(b *testing.B, dir string, i int) {
			toFile(b, filepath.Join(dir, strconv.Itoa(i)), size)
			os.Remove(filepath.Join(dir, strconv.Itoa(i-alive)))
		})
		run("reused", func(b *testing.B, dir string, i int) {
			toFile(b, filepath.Join(dir, strconv.Itoa(i%alive)), size)
		})
		var tapes [alive][]byte
		toMemory := func(i int, tape []byte) {
			for len(tape) < size {
				tape = append(tape, piece[:min(len(piece), size-len(tape))]...)
			}
			tapes[i%alive] = tape
		}
		run("fresh", func(_ *testing.B, _ string, i int) { toMemory(i, make([]byte, 0, size)) })
		run("pooled", func(_ *testing.B, _ string, i int) { toMemory(i, tapes[i%alive][:0]) })
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
