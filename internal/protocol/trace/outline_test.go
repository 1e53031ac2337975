package trace

import (
	"slices"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestSectionsAreFewShortSubtreesThatCoverTheTrace(t *testing.T) {
	lengths := []uint64{200_000, 4_000_000, MaxSteps}
	for steps := range uint64(1200) {
		lengths = append(lengths, steps)
	}
	for _, steps := range lengths {
		g, _ := LayoutOf(&pb.Spec{Steps: steps, Layout: &pb.Layout{StretchStates: 2}})
		tree, sections, next := Span{0, g.stretches() - 1}, g.sections(), uint64(0)
		for _, section := range sections {
			if section.First != next || !tree.hasSubtree(section) || section.Len() > max(1, min(section.First, tree.Len()/32)) {
				t.Fatalf("%d steps have the sections %v", steps, sections)
			}
			next = section.Last + 1
		}
		if next != g.stretches() || len(sections) > 2*maxEvenSections {
			t.Fatalf("%d steps have the sections %v", steps, sections)
		}
	}
}

func TestAnOutlineFitsItsRootAndNoAlteredOneDoes(t *testing.T) {
	for _, steps := range []uint64{0, 1, 100, 5000, 40_000} {
		r := newRun(t, oceanJob(2, steps))
		spec := r.job.Task.Spec
		outline, err := ReadOutline(spec, r.traceFile, r.root)
		if err != nil || !outline.Fits(spec, r.root) {
			t.Fatalf("%d steps: %v", steps, err)
		}
		altered := []Outline{nil, outline[32:], slices.Concat(outline, outline[:32]), slices.Concat(outline, Outline{0})}
		for i := range outline {
			altered = append(altered, slices.Clone(outline))
			altered[len(altered)-1][i] ^= 1
		}
		for _, o := range altered {
			if o.Fits(spec, r.root) {
				t.Fatalf("%d steps: %x fits as well as %x", steps, o, outline)
			}
		}
	}
}

// BenchmarkOutline is what a node spends on each commitment of the night, beside its signature.
func BenchmarkOutline(b *testing.B) {
	r := newRun(b, oceanJob(2, 200_000))
	spec := r.job.Task.Spec
	outline, _ := ReadOutline(spec, r.traceFile, r.root)
	for b.Loop() {
		outline.Fits(spec, r.root)
	}
	var longest uint64
	for _, section := range layoutOf(r.job).Sections() {
		longest = max(longest, section.Len())
	}
	b.ReportMetric(float64(len(outline)), "outline-bytes")
	b.ReportMetric(float64(longest), "steps-in-a-section")
}
