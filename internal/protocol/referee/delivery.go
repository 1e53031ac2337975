package referee

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A delivery gets a job's output from an attempt whose root is agreed.
//
// If one of those who agree is honest, the root is that of the true trace. So it is enough
// to prove the output against the root. An executable's last state names its
// output, and the worker hands over that state and the output. The referee does not read the output:
// the store checks its bytes against that name.
//
// Two honest machines can both be wrong if they drift alike, which only re-running can
// show. A step function can drift, so the referee re-runs its first and its last stretch,
// and computes the output itself. An executable cannot, unless the jail has a flaw. A sample
// of deliveries has one more stretch re-run, and for an executable that watches for such a flaw.

// SampleOneIn returns how many deliveries of jobs like this, whose root has this many steps,
// there are for each that is sampled. See journal/delivery.md.
func SampleOneIn(spec *pb.Spec, steps uint64) int {
	// Sampling an executable means transferring all its memory, so it is rare. If one stretch is a large part of
	// the run, it is rarer still, so that the referee re-runs about one step in executablesSteps. Colluders gain
	// nothing by claiming a short run: each of its stretches is then likelier to be re-run, not less.
	const stepFunctions, executables, executablesSteps = 16, 100, 1000
	g, ok := trace.LayoutOf(spec)
	if !ok || program.KindOf(spec) == program.StepFunction {
		return stepFunctions
	}
	return max(executables, executablesSteps/int(g.StretchesUpTo(steps)))
}

// Delivery returns the question that gets a job's output from an attempt whose root has this
// many steps. If sample is set, it also calls for a stretch of those that is chosen by draw.
func Delivery(spec *pb.Spec, steps uint64, sample bool, draw uint64) *pb.Question {
	g, ok := trace.LayoutOf(spec)
	if !ok {
		return &pb.Question{}
	}
	all := trace.Span{First: 0, Last: steps}
	switch {
	case program.KindOf(spec) == program.Executable && sample:
		return question(delivery, all, g.Draw(all, draw))
	case program.KindOf(spec) == program.Executable:
		return question(delivery, all)
	}
	var reruns []trace.Span
	beginning, ending := g.Stretch(0), g.Ending()
	if ending.First > 0 {
		reruns = append(reruns, beginning)
	}
	if sample && ending.First > beginning.Last+1 {
		reruns = append(reruns, g.Draw(trace.Span{First: beginning.Last + 1, Last: ending.First - 1}, draw))
	}
	return question(delivery, all, append(reruns, ending)...)
}

// MayMiss reports whether a delivery can pass although its trace first goes wrong in these steps.
func MayMiss(spec *pb.Spec, steps *pb.Steps) bool {
	g, _ := trace.LayoutOf(spec)
	return program.KindOf(spec) == program.Executable || steps.Last > g.Stretch(0).Last && steps.First < g.Ending().First
}

// deliverState returns the finding that gives a step function's output, from a machine at
// the last state. One that has failed leaves nothing.
func (h *hearing) deliverState(m *trace.Machine) (f *pb.Finding, output []byte, err error) {
	if end := m.End(); end != nil {
		return &pb.Finding{FailedStep: &end.Step}, nil, nil
	}
	last, err := m.Save(false)
	output = bytes.Clone(last)
	return &pb.Finding{Output: content.Of(output), OutputPath: h.disclosed.PathToEnd()}, output, err
}

// deliverFiles returns the finding that gives an executable's output, which it has even if it failed.
//
// If the files are not those that the last state names, the answer counts as silence and not as a fault: an honest
// worker's memory or disk can spoil a pack after the run, and that says nothing of its root.
func (h *hearing) deliverFiles() (*pb.Finding, error) {
	output, said, report := h.Answer.Output, h.Answer.Files, h.Answer.Asked
	last := h.disclosed.States[h.disclosed.Layout.States().Last]
	end, ended := h.disclosed.Layout.ParseEnd(last)
	if !ended || output == nil || trace.NameOfOutput(output, said, report) != end.Output || !end.Names(h.Answer) {
		return &pb.Finding{Unavailable: true}, nil
	}
	// Colluders choose their last state, and must not get into the ledger what no run could leave.
	if len(said.Root) != len(chunk.Digest{}) || len(said.Sha256) != len(chunk.Digest{}) || said.Count > folder.MaxEntries || said.Size > min(output.Size, h.Job.Task.Spec.Bundle.DiskBytes) ||
		len(report) > folder.MaxReportBytes {
		return &pb.Finding{Unavailable: true}, nil
	}
	files := &pb.Files{Root: said.Root, Sha256: said.Sha256, Count: said.Count, Size: said.Size, MountsRead: end.MountsRead(), Asked: report}
	f := &pb.Finding{Output: output, Files: files, LastState: last, PausedState: h.Answer.PausedState, OutputPath: h.disclosed.PathToEnd()}
	if end.Failed {
		f.FailedStep = &end.Step
	}
	return f, nil
}
