package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	blobpiece "github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errTraceGone = errors.New("its trace is gone")

// upload sends the blobs of an answer. Its trace, and the spool with its chunks, may each be nil.
func (w *worker) upload(ctx context.Context, a workerside.Upload, from *tracestore.Trace, disk *spool.Spool) ending {
	var err error
	for i, c := range a.States {
		if err == nil && content.IsBlob(c) {
			err = w.up.Upload(ctx, c, metered{bytes.NewReader(a.Bytes[i]), w})
		}
	}
	for _, c := range a.Packs {
		switch {
		case err != nil:
		case c == a.Output:
			err = w.deliver(ctx, a, from)
		default:
			err = w.uploadChunks(ctx, c, disk)
		}
	}
	if errors.Is(err, chunk.ErrMissing) && ctx.Err() == nil {
		none := w.unavailable(a.Ask, err)
		w.finishAnswer(a.Task, a.Ask, none)
		return func(time.Time) { w.planner.Spoiled(a.ID, none) }
	}
	if err != nil && ctx.Err() == nil {
		w.cfg.Log.Warn("cannot upload a state; will try again", "error", err)
	}
	return func(now time.Time) {
		if !errors.Is(err, transfer.ErrRemoteDisk) {
			w.planner.Uploaded(now, a.ID, err == nil)
		} else if w.planner.NoRoomFor(now, a.ID) {
			w.freeSpool(a.Trace)
		}
	}
}

func (w *worker) uploadChunks(ctx context.Context, c *pb.Content, disk *spool.Spool) error {
	if disk == nil {
		return errTraceGone
	}
	data, err := disk.Open(c)
	if err != nil {
		return err
	}
	return w.up.Upload(ctx, c, metered{data, w})
}

// deliver sends an output straight from its trace. If this machine no longer has it whole, the error wraps [chunk.ErrMissing].
func (w *worker) deliver(ctx context.Context, a workerside.Upload, from *tracestore.Trace) error {
	if from == nil {
		return errTraceGone
	}
	inputs := w.spool(ctx)
	defer inputs.Close()
	data, release, err := w.openOutput(from, inputs)
	if err != nil {
		return fmt.Errorf("%w: %w", chunk.ErrMissing, err)
	}
	defer release()
	cutter := blobpiece.ByContent()
	if a.EndsLeg {
		if _, err := transfer.Copy(cutter, io.NewSectionReader(data, 0, data.Size())); err != nil {
			return err
		}
	}
	return w.up.Deliver(ctx, a.Output, cutter.List(), metered{data, w})
}

func (w *worker) openOutput(from *tracestore.Trace, inputs pack.Disk) (_ *io.SectionReader, release func() error, _ error) {
	traceFile, err := w.traceStore.Read(from)
	if err != nil {
		return nil, nil, err
	}
	data, err := trace.OpenOutput(from.Task.Spec, inputs, traceFile)
	if err != nil {
		traceFile.Close()
	}
	return data, traceFile.Close, err
}
