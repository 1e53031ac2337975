package trace

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/program/ocean"
)

type fileTape struct{ *os.File }

func (t fileTape) Size() int64 {
	info, _ := t.Stat()
	return info.Size()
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
					if err == nil {
						_, err = Honest(ocean.Program{}).Run(b.Context(), job, fileTape{file}, nil)
					}
					if err != nil {
						b.Error(err)
						return
					}
					tapeBytes := fileTape{file}.Size()
					file.Close()
					os.Remove(file.Name())
					samples <- sample{float64(time.Since(began)-bare) / float64(bare), float64(tapeBytes)}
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
