package trace

import (
	"bufio"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/program/ocean"
)

// A fileTape is written once and never read.
type fileTape struct {
	Tape
	out  *bufio.Writer
	size int64
}

func (t *fileTape) Size() int64 { return t.size }

func (t *fileTape) Write(p []byte) (int, error) {
	t.size += int64(len(p))
	return t.out.Write(p)
}

// BenchmarkCommitment times the bare model and a committed run onto a real file
// by turns, and reports the median of their ratios. With -cpu N it does so on N
// cores at once.
func BenchmarkCommitment(b *testing.B) {
	for _, size := range []struct{ grid, steps int }{{16, 200_000}, {64, 16_000}, {256, 2_000}, {1024, 512}} {
		b.Run(fmt.Sprintf("%dx%d", size.grid, size.grid), func(b *testing.B) {
			job, dir := oceanJob(size.grid, uint64(size.steps)), b.TempDir()
			type sample struct{ ratio, tapeBytes float64 }
			samples := make(chan sample, b.N)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					began := time.Now()
					m, _ := ocean.Program{}.Start(job.Input)
					for range size.steps {
						m.Step()
					}
					bare := time.Since(began)

					file, err := os.CreateTemp(dir, "tape")
					tape := &fileTape{out: bufio.NewWriterSize(file, 64<<10)}
					if err == nil {
						_, err = Honest(ocean.Program{}).Run(b.Context(), job, tape, nil)
					}
					if err != nil {
						b.Error(err)
						return
					}
					tape.out.Flush()
					file.Close()
					os.Remove(file.Name())
					samples <- sample{float64(time.Since(began)-bare) / float64(bare), float64(tape.size)}
				}
			})
			close(samples)
			var ratios []float64
			for s := range samples {
				ratios = append(ratios, s.ratio)
				b.ReportMetric(s.tapeBytes, "tape-bytes")
			}
			slices.Sort(ratios)
			b.ReportMetric(ratios[len(ratios)/2], "x-bare")
		})
	}
}
