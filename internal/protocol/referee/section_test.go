package referee

import (
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

func TestOneSectionRefutesTheWrongRootWhicheverSideIsTheWitness(t *testing.T) {
	job := laidOut(oceanJob(2, 1000), 4, 4) // sections of 1, 1, 2 and then 4 stretches
	spec, truth := job.Task.Spec, commit(honest, job)
	layout, _ := trace.LayoutOf(spec)
	ours := must(trace.ReadOutline(spec, &truth.traceFile, truth.root))
	for seed := range 40 {
		for _, kind := range []string{"lie:", "lazy:", "flip:", "reorder:", "lie:step=0,", "lie:step=1000,"} {
			liar := commit(misbehaving("%sseed=%d", kind, seed), job)
			if bytes.Equal(liar.root, truth.root) {
				continue
			}
			theirs := must(trace.ReadOutline(spec, &liar.traceFile, liar.root))
			i := ours.Shared(theirs)
			for _, witness := range []*side{truth, liar} {
				f := examine(witness.answer(Section(layout.Sections()[i])))
				if !bytes.Equal(f.Summary, ours.Section(i)) || f.Ruling != nil {
					t.Fatalf("%s with seed %d, in section %d: %v", kind, seed, i, f)
				}
			}
		}
	}
}
