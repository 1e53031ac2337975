package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Bounds on what goes into the record of one job, and so into each of its tasks.
const (
	maxArgsBytes        = 16 << 10
	maxInlineMountBytes = 4 * content.MaxInlineBytes
)

// maxCopiedBytes bounds the small outputs that one submission copies into its jobs, and so into the log.
const maxCopiedBytes = 2 << 30

// A fileChecker checks the arguments and input files of one submission's jobs.
type fileChecker struct {
	lab          labs.Lab // of the batch
	checkUpload  func(*pb.Content) error
	ledger       Ledger
	glance, disk func() *spool.Spool
	// The batch exists, so the submission will only be compared with it. Its inputs may be gone.
	repeat bool
	whole  map[packRoot]bool // the packs that have been read through

	// newestNs is the time of the newest input so far, which may be after nowNs.
	nowNs, newestNs int64
	copies          copies
	copiedBytes     uint64
	gathered        int
	// sourceSecond is the last in which the clock of a job begins that the jobs so far are built on. leastSecond is what follows from that for the batch's.
	sourceSecond, leastSecond int64
}

// A packRoot is all that a caller says of a pack, so that no part of it goes unchecked.
type packRoot struct {
	pack, root string
	size       uint64
}

func (s Lab) newFileChecker(ctx context.Context, batch string) *fileChecker {
	return &fileChecker{
		lab: labs.Of(batch), checkUpload: func(c *pb.Content) error { return s.checkUpload(ctx, c) },
		ledger: s.Ledger, disk: func() *spool.Spool { return s.Blobs.Spool(ctx) }, glance: func() *spool.Spool { return s.Blobs.Glance(ctx) },
		repeat: readBatch(s.Ledger, batch) != nil, whole: map[packRoot]bool{}, copies: copies{}, nowNs: time.Now().UnixNano(),
	}
}

// give adds a job's arguments and files to its spec.
func (c *fileChecker) give(spec *pb.Spec, job *pb.NewJob) error {
	args := strings.Join(slices.Concat(job.Args, job.Variables), " ")
	switch {
	case len(job.Args)+len(job.Variables)+len(job.Files) > 0 && program.KindOf(spec) == program.StepFunction:
		return fmt.Errorf("%s is a step function, which takes an input but no arguments or files", job.Program)
	case len(args) > maxArgsBytes || strings.ContainsRune(args, 0):
		return fmt.Errorf("its arguments are over %d bytes, or have a zero byte", maxArgsBytes)
	case slices.ContainsFunc(job.Variables, func(v string) bool { return strings.Index(v, "=") < 1 }):
		return errors.New("each of its variables must be NAME=VALUE")
	case len(job.Files) > folder.MaxEntries:
		return fmt.Errorf("it lists over %d inputs", folder.MaxEntries)
	}
	var copiedBytes uint64
	for _, m := range job.Files {
		if err := c.check(m, len(job.Files) > folder.MaxMounts); err != nil {
			return err
		}
		if isLeftOut(m) && !c.repeat {
			copiedBytes += m.Pack.Size
		}
	}
	if fitInTask(job.Files) {
		c.copiedBytes += copiedBytes
	} else if err := c.checkGathering(job.Files); err != nil {
		return err
	}
	if err := c.checkCopied(job); err != nil {
		return err
	}
	if c.copiedBytes > maxCopiedBytes {
		return fmt.Errorf("the jobs up to this one use over %d GiB of small outputs, each of which is copied into its job: split the batch", maxCopiedBytes>>30)
	}
	c.dateInputs(job.Files)
	spec.Args, spec.Variables, spec.Files = job.Args, job.Variables, job.Files
	return nil
}

// check does not open an output that willBeGathered, since that opens it anyway.
func (c *fileChecker) check(m *pb.Mount, willBeGathered bool) (err error) {
	for _, name := range []string{m.Name, m.From} {
		if name != "." && !folder.ValidName(name) {
			return fmt.Errorf(`%.80q cannot be the name of an input: write it like "data" or "forcing/wind.bin"`, name)
		}
	}
	m.AlarmsLeftOut = 0 // it is no part of a spec
	if m.OutputOf != "" {
		c.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { err = c.fillFromOutput(r, m) })
		defer c.copies.leaveOut(m, func(r ledger.Reader) []byte {
			if _, source := ledger.ReadSource(r, m); source != nil {
				return ledger.ReadOutput(r, source)
			}
			return nil
		})
	}
	if err != nil || c.repeat && m.Pack != nil || willBeGathered && m.OutputOf != "" {
		return err
	}
	if !content.Valid(m.Pack) || len(m.Root) != sha256.Size {
		return fmt.Errorf("the pack of %s is malformed", m.Name)
	}
	key := packRoot{string(m.Pack.Sha256), string(m.Root), m.Pack.Size}
	if m.OutputOf == "" && !c.whole[key] {
		if err := c.checkUpload(m.Pack); err != nil {
			return err
		}
	}
	if c.whole[key] && m.From == "." {
		return nil
	}
	err = c.read(func(disk *spool.Spool) error { return c.checkPack(disk, m, key) })
	if errors.Is(err, folder.ErrNotExist) {
		return fmt.Errorf("%s has no file %s", cmp.Or(m.OutputOf, "the pack of "+m.Name), m.From)
	}
	if m.OutputOf != "" && errors.Is(err, blob.ErrLost) {
		return fmt.Errorf("the output of %s is lost; wait for its batch, which computes it again", m.OutputOf)
	}
	return err
}

// read leaves packs in the bucket if it can. After a failure it tries with copies on this node, since the bucket or a damaged copy may be at fault.
func (c *fileChecker) read(use func(*spool.Spool) error) (err error) {
	for _, open := range []func() *spool.Spool{c.glance, c.disk} {
		disk := open()
		err = use(disk)
		disk.Report(err)
		if disk.Close(); err == nil || errors.Is(err, folder.ErrNotExist) {
			break
		}
	}
	return err
}

func (c *fileChecker) checkPack(disk *spool.Spool, m *pb.Mount, key packRoot) error {
	// A worker that found a chunk missing could not tell that from its own disk's fault.
	if m.OutputOf == "" && !c.whole[key] {
		if err := pack.CheckWhole(disk, m); err != nil {
			return fmt.Errorf("the pack of %s: %w", m.Name, err)
		}
		newestNs, err := pack.Newest(disk, m)
		if err != nil {
			return fmt.Errorf("the pack of %s: %w", m.Name, err)
		}
		c.whole[key] = true
		c.noteInput(newestNs)
	}
	if m.From == "." {
		return nil
	}
	return pack.CheckMount(disk, m)
}

func (c *fileChecker) checkCopied(job *pb.NewJob) (err error) {
	const maxCopied = 1024
	if len(job.Copied) > maxCopied {
		return fmt.Errorf("it has copies of over %d outputs", maxCopied)
	}
	for _, m := range job.Copied {
		m.ChangedNs = 0 // see isGathered
		isFile := indexOfCopy(job.Files, m) >= 0 && (m.From == "." || folder.ValidName(m.From))
		if m.Pack != nil || !isFile && len(m.Name)+len(m.Root)+len(m.From) > 0 {
			return errors.New("an item of copied has only an output_of, or else also a from, and the name and root of one uploaded file")
		}
		if c.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { _, _, err = c.findSource(r, m, !isFile) }); err != nil {
			return err
		}
	}
	return nil
}

// indexOfCopy finds the uploaded file that an item of copied is about.
func indexOfCopy(files []*pb.Mount, copied *pb.Mount) int {
	return slices.IndexFunc(files, func(m *pb.Mount) bool { return ledger.IsCopy(m, copied) })
}

// findSource returns the job that a mount names, if anything may be built on it. It adds the lab to that name.
func (c *fileChecker) findSource(r ledger.Reader, m *pb.Mount, mayBeBatch bool) (b *ledgerpb.Batch, job *ledgerpb.Job, err error) {
	batch, name, _ := strings.Cut(m.OutputOf, "/")
	m.OutputOf = c.lab.FullName(batch) + "/" + name
	switch b, job = ledger.ReadSource(r, m); {
	case mayBeBatch && ledger.IsWholeBatch(m) && b != nil && c.lab.Reaches(b.Name):
	case job == nil || !c.lab.Reaches(b.Name):
		err = fmt.Errorf("there is no job %.80q: write it as BATCH/JOB", m.OutputOf)
	case job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED:
		err = fmt.Errorf("%s has no output, because it has not been accepted", m.OutputOf)
	case job.Result.Files == nil:
		err = fmt.Errorf("the output of %s is a state, and has no files", m.OutputOf)
	}
	if err == nil && !c.repeat && !ledger.MayBuildOn(r, m) {
		err = fmt.Errorf("the output of %s has an alarm, so nothing may be built on it", m.OutputOf)
	}
	c.sourceSecond = max(c.sourceSecond, int64(job.GetSpec().GetSubmitted())+int64(uint32(job.GetSpec().GetSeed())))
	return b, job, err
}

func (c *fileChecker) fillFromOutput(r ledger.Reader, m *pb.Mount) error {
	b, job, err := c.findSource(r, m, false)
	if err != nil {
		return err
	} else if !c.repeat && b.DroppedMs != 0 {
		return fmt.Errorf("the output of %s has been dropped", m.OutputOf)
	}
	m.Pack, m.Root, m.ChangedNs = job.Result.Output, job.Result.Files.Root, timeOfOutput(m, job)
	c.dateAfter(job)
	c.noteInput(m.ChangedNs + int64(job.Result.Files.Count)*int64(time.Second))
	m.Pack.Inline = ledger.ReadOutput(r, job)
	return nil
}
