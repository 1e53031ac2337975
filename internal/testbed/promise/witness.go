package promise

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/storage/evidence"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelProofs = 16

// A Witness keeps a record. It is safe for concurrent use.
type Witness struct {
	// Examiner checks evidence. If it is nil, all evidence must be about the ocean model.
	Examiner evidence.Examiner

	looking sync.Mutex         // looks that overlapped could not be put in order
	latest  *client.Checkpoint // guarded by looking

	mu     sync.Mutex
	record Record
}

// Record returns the record so far. Nobody may use the witness while it is read.
func (w *Witness) Record() *Record { return &w.record }

// Fork returns a witness that has seen all that this one has, and goes on by itself. It
// is for a cluster that will be restored from a backup which is about to be taken.
// Nobody may use the witness meanwhile.
func (w *Witness) Fork() *Witness {
	fork := &Witness{Examiner: w.Examiner, latest: w.latest, record: Record{Checkpoints: slices.Clone(w.record.Checkpoints)}}
	for _, b := range w.record.Batches {
		twin := *b
		twin.Looks = slices.Clone(b.Looks)
		fork.record.Batches = append(fork.record.Batches, &twin)
	}
	return fork
}

// Confess notes what a worker says that it has done.
func (w *Witness) Confess(worker string, m cheat.Misdeed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.record.Confessions == nil {
		w.record.Confessions = map[string][]cheat.Misdeed{}
	}
	w.record.Confessions[worker] = append(w.record.Confessions[worker], m)
}

// Confessed reports whether a worker has owned up to cheating in an attempt.
func (w *Witness) Confessed(worker string, attempt uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.record.Confessions[worker], func(m cheat.Misdeed) bool { return m.Attempt == fmt.Sprint(attempt) })
}

// Submit sends a batch. It returns the batch's record even if that fails.
func (w *Witness) Submit(ctx context.Context, c *client.Client, name string, jobs []Job) (*Batch, error) {
	sent := make([]client.Job, len(jobs))
	for i, job := range jobs {
		sent[i] = client.Job{Name: job.Name, Program: "ocean", Steps: job.Steps, Input: []byte(job.Input), RunTime: job.RunTime}
		if e := job.Executable; e != nil {
			sent[i].Program, sent[i].Args, sent[i].Files = e.Program, e.Args, e.Files
		}
	}
	_, err := c.Submit(ctx, name, sent, nil)
	b := &Batch{Name: name, Jobs: jobs, Confirmed: err == nil}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record.Batches = append(w.record.Batches, b)
	return b, err
}

// Look reads a batch's results and verdicts, and then a checkpoint. What fails is not recorded.
func (w *Witness) Look(ctx context.Context, c *client.Client, b *Batch) error {
	w.looking.Lock()
	defer w.looking.Unlock()
	look := Look{AtMs: time.Now().UnixMilli()}
	err := look.read(ctx, c, b.Name)
	if look.Absent = errors.Is(err, client.ErrNotFound); err != nil && !look.Absent {
		return err
	}
	b.Looks = append(b.Looks, look)
	if err := w.takeCheckpoint(ctx, c); !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return nil
}

func (l *Look) read(ctx context.Context, c *client.Client, batch string) error {
	for r, err := range c.Results(ctx, batch) {
		if err != nil {
			return err
		}
		output, _ := content.OfResult(r.Result)
		l.Results = append(l.Results, Result{
			Job: r.Name, Outcome: word(r.Result.GetOutcome(), "OUTCOME_"), Reason: r.Result.GetReason(),
			SHA256: hex.EncodeToString(output), Owners: strings.Join(r.Result.GetOwners(), ","),
			StartedMs: r.StartedMs, EndedMs: r.Result.GetEndedMs(),
		})
	}
	for v, err := range c.Verdicts(ctx, batch) {
		if err != nil {
			return err
		}
		l.Verdicts = append(l.Verdicts, Verdict{
			ID: v.Id, Job: v.Job, Attempt: v.Attempt, Worker: v.Worker, Kind: kindOf(v.Ruling), Step: v.Ruling.GetStep(), Rounds: v.Rounds,
		})
	}
	return nil
}

// Collect takes a batch that is over home: one more look, every output unless they were dropped,
// some receipts, and the evidence for every fault.
func (w *Witness) Collect(ctx context.Context, c *client.Client, b *Batch) error {
	if err := w.Look(ctx, c, b); err != nil || b.Last().Absent {
		return err
	}
	if !b.Dropped {
		if err := b.download(c.Outputs(ctx, b.Name)); err != nil {
			return err
		}
	}
	b.Proofs = map[uint64]Proof{}
	if err := w.takeReceipts(ctx, c, b); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelProofs)
	for _, v := range b.Last().Verdicts {
		if v.Kind == drift {
			continue
		}
		group.Go(func() error {
			proof, err := w.prove(ctx, c, v.ID)
			w.mu.Lock()
			defer w.mu.Unlock()
			b.Proofs[v.ID] = proof
			return err
		})
	}
	return group.Wait()
}

func (b *Batch) download(outputs iter.Seq2[client.Output, error]) error {
	b.Downloads = map[string]string{}
	for output, err := range outputs {
		switch {
		case onlyRecalled(err):
		case err != nil:
			return err
		case output.Files != nil:
			b.Downloads[output.Job] = FolderDigest(output.Files)
		default:
			b.Downloads[output.Job] = digest(output.Data)
		}
	}
	return nil
}

// onlyRecalled reports whether a download has ended with nothing worse than the news of a recall, which a cheat's
// conviction can begin at any moment. Every output has arrived by then, and [Check] compares each with a replay.
func onlyRecalled(err error) bool {
	e, ok := errors.AsType[*client.IncompleteError](err)
	return ok && *e == client.IncompleteError{Jobs: e.Jobs, Recalled: e.Recalled, Blocked: e.Blocked}
}

func (w *Witness) prove(ctx context.Context, c *client.Client, verdict uint64) (Proof, error) {
	var file bytes.Buffer
	if err := c.WriteEvidence(ctx, &file, verdict); err != nil {
		return Proof{Error: err.Error()}, fmt.Errorf("the evidence for verdict %d: %w", verdict, err)
	}
	examiner := w.Examiner
	if examiner == nil {
		examiner = referee.By(ocean.Program{})
	}
	proof, err := evidence.Verify(ctx, &file, examiner)
	if err != nil {
		return Proof{Error: err.Error()}, ctx.Err()
	}
	return Proof{Worker: proof.Worker, Kind: kindOf(proof.Ruling), Step: proof.Ruling.GetStep()}, nil
}

func kindOf(r *pb.Ruling) string { return word(r.GetKind(), "VERDICT_KIND_") }

func word(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", "-")
}

// FolderDigest returns the digest of what sha256sum prints for some files, sorted by name.
func FolderDigest(files map[string][]byte) string {
	var listing []byte
	for _, name := range slices.Sorted(maps.Keys(files)) {
		listing = fmt.Appendf(listing, "%s  %s\n", digest(files[name]), name)
	}
	return digest(listing)
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}
