package sandbox

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

func spent(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// BenchmarkCommittedRun times a committed run of the ocean model against the same
// C with nothing around it, by turns.
func BenchmarkCommittedRun(b *testing.B) {
	const input, steps = "nx=16 ny=16 seed=1 wind=100", 200_000
	bare := compile(b, oceanSource)
	for name, builds := range map[string]map[string][]byte{"native": {bundle.Native: executableOf(b, oceanSource)}, "wasm": {bundle.Wasm: wasmOf("ocean")}} {
		b.Run(name, func(b *testing.B) {
			l := newLab(b, builds)
			machine := l.machine()
			job := l.job(machine, input, steps)
			var ratios []float64
			for b.Loop() {
				alone := spent(func() { must(0, exec.Command(bare, input, fmt.Sprint(steps)).Run()) })
				committed := spent(func() { l.run(machine, job) })
				ratios = append(ratios, committed.Seconds()/alone.Seconds())
			}
			slices.Sort(ratios)
			b.ReportMetric(ratios[len(ratios)/2], "x-bare")
		})
	}
}

// BenchmarkOperation is the price of the process boundary: a size, a run of one step, and the
// referee's check of one of the night's deliveries.
func BenchmarkOperation(b *testing.B) {
	for name, builds := range map[string]map[string][]byte{"native": {bundle.Native: executableOf(b, oceanSource)}, "wasm": {bundle.Wasm: wasmOf("ocean")}} {
		l := newLab(b, builds)
		instance := l.machine()
		job := l.job(instance, "nx=16 ny=16 seed=1 wind=100", 1)
		night := l.run(instance, l.job(instance, string(job.Input), 200_000))
		delivery := night.answer(referee.Delivery(night.job.Task.Spec, night.job.Task.Spec.Steps, false, 0))
		for operation, do := range map[string]func(){
			"size":     func() { must(instance.StateSizes(b.Context(), job.Input)) },
			"delivery": func() { instance.Examine(b.Context(), delivery) },
			"run":      func() { l.run(instance, job) },
		} {
			b.Run(name+"/"+operation, func(b *testing.B) {
				for b.Loop() {
					do()
				}
			})
		}
	}
}
