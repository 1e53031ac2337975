package trace

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
)

// BenchmarkCommitment reports the median cost of a committed run onto a real
// file, as a multiple of the bare model's. With -cpu N it keeps N cores busy.
func BenchmarkCommitment(b *testing.B) {
	for _, size := range []struct {
		grid  int
		steps uint64
	}{{16, 200_000}, {64, 16_000}, {256, 2_000}, {1024, 512}} {
		b.Run(fmt.Sprintf("%dx%d", size.grid, size.grid), func(b *testing.B) {
			job, dir := oceanJob(size.grid, size.steps), b.TempDir()
			results := make(chan float64, b.N)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					ratio, err := raceTheBareModel(b, job, dir)
					if err != nil {
						b.Error(err)
					}
					results <- ratio
				}
			})
			close(results)
			var ratios []float64
			for ratio := range results {
				ratios = append(ratios, ratio)
			}
			slices.Sort(ratios)
			b.ReportMetric(ratios[len(ratios)/2], "x-bare")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// raceTheBareModel lets the bare model catch up at each report of progress.
// Taking turns every few milliseconds, both meet the same noise.
func raceTheBareModel(b *testing.B, job Job, dir string) (ratio float64, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := threadTime()
	m, err := ocean.Program{}.Start(program.Job{Input: job.Input})
	if err != nil {
		return 0, err
	}
	bare, taken := threadTime()-began, uint64(0)
	catchUp := func(step uint64) {
		began := threadTime()
		for ; taken < step; taken++ {
			m.Step()
		}
		bare += threadTime() - began
	}

	file, err := os.CreateTemp(dir, "trace file")
	if err != nil {
		return 0, err
	}
	traceFile := &diskFile{out: bufio.NewWriterSize(file, 64<<10)}
	_, err = Honest(ocean.Program{}).Run(b.Context(), job, traceFile, catchUp)
	traceFile.out.Flush()
	file.Close()
	os.Remove(file.Name())
	catchUp(job.Task.Spec.Steps)
	return float64(threadTime()-began-bare) / float64(bare), err
}

// threadTime returns the processor time of this thread, the kernel's included.
func threadTime() time.Duration {
	var now unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// A diskFile is written once and never read.
type diskFile struct {
	File
	out *bufio.Writer
}

func (t *diskFile) Size() int64                 { return 0 }
func (t *diskFile) Write(p []byte) (int, error) { return t.out.Write(p) }
