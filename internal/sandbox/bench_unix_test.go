//go:build unix

package sandbox

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

// spent returns the processor time of f, in this process and in the children that it ends.
func spent(f func()) time.Duration {
	total := func() time.Duration {
		var children unix.Rusage
		unix.Getrusage(unix.RUSAGE_CHILDREN, &children)
		return processorTime() + time.Duration(children.Utime.Nano()+children.Stime.Nano())
	}
	before := total()
	f()
	return total() - before
}

// BenchmarkCommittedRun times a committed run of the ocean model against the same
// C with nothing around it, by turns. Each run starts a child and loads the program.
func BenchmarkCommittedRun(b *testing.B) {
	const input, steps = "nx=64 ny=64 seed=1 wind=100", 20_000
	bare := compile(b, oceanSource, "../../examples/testdata/bare.c")
	for name, builds := range map[string]map[string][]byte{"native": {here: library(b, oceanSource)}, "wasm": {bundle.Wasm: module("ocean")}} {
		b.Run(name, func(b *testing.B) {
			l := newLab(b, builds)
			job := l.job(l.machine(), input, steps)
			var ratios []float64
			for b.Loop() {
				alone := spent(func() { must(0, exec.Command(bare, input, fmt.Sprint(steps)).Run()) })
				committed := spent(func() {
					h := New(Config{Native: true}, trace.Honest)
					defer h.Close()
					l.run(must(h.Open(l.spec, l.load)), job)
				})
				ratios = append(ratios, committed.Seconds()/alone.Seconds())
			}
			slices.Sort(ratios)
			b.ReportMetric(ratios[len(ratios)/2], "x-bare")
		})
	}
}

// BenchmarkOperation is the price of the process boundary: a size, and a run of one step.
func BenchmarkOperation(b *testing.B) {
	for name, builds := range map[string]map[string][]byte{"native": {here: library(b, oceanSource)}, "wasm": {bundle.Wasm: module("ocean")}} {
		l := newLab(b, builds)
		instance := l.machine()
		job := l.job(instance, "nx=16 ny=16 seed=1 wind=100", 1)
		b.Run(name+"/size", func(b *testing.B) {
			for b.Loop() {
				must(instance.StateSize(b.Context(), job.Input))
			}
		})
		b.Run(name+"/run", func(b *testing.B) {
			for b.Loop() {
				l.run(instance, job)
			}
		})
	}
}
