package worker

import (
	"io"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
)

// The output of an executable's leg is the start of the next. That leg is granted only once this one has closed, and its
// trace has been freed. So the cache gets a second name for the trace's file, and keeps that while it has room to spare.
// Nothing is copied unless this worker is given the next leg. See journal/each-byte-once.md.

// keepForNextLeg is only a shortcut, so it reports no error.
func (w *worker) keepForNextLeg(t *tracestore.Trace) {
	spec := t.Task.Spec
	if !trace.MayGoOn(spec) || program.KindOf(spec) != program.Executable {
		return
	}
	traceFile, err := w.traceStore.Read(t)
	if err != nil {
		return
	}
	defer traceFile.Close()
	if said, err := trace.ReadOutput(spec, traceFile); err == nil && len(said.PausedState) > 0 && content.IsBlob(said.Output) && content.Valid(said.Output) {
		w.inputs.KeepMaker(said.Output, w.traceStore.Lend(t))
	}
}

// copyOutput writes the output of the trace in a file. It downloads nothing.
func (w *worker) copyOutput(to io.Writer, path string) error {
	t, traceFile, err := tracestore.ReadLent(path)
	if err != nil {
		return err
	}
	defer traceFile.Close()
	inputs := spool.New(w.cfg.Dir, w.inputs.OpenUnchecked)
	defer inputs.Close()
	output, err := trace.OpenOutput(t.Task.Spec, inputs, traceFile)
	if err == nil {
		_, err = transfer.Copy(to, output)
	}
	return err
}
