package api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A model may rebuild a file only if another is newer. So every input has the real time at which it was made.
// But times are no part of what makes two submissions the same, since a script may write its inputs again.

// timeOfOutput is that of a mount of a job's output, unless it has one. The files are a second
// apart from then on, so that none is later than the job's end.
func timeOfOutput(m *pb.Mount, source *ledgerpb.Job) int64 {
	return cmp.Or(m.ChangedNs, endOf(source).Add(-time.Duration(source.Result.GetFiles().GetCount())*time.Second).UnixNano())
}

func endOf(job *ledgerpb.Job) time.Time { return time.UnixMilli(job.Result.GetEndedMs()) }

// isDirectory reports whether a mount is all of an uploaded pack, which has its files' times in it.
func isDirectory(m *pb.Mount) bool { return m.OutputOf == "" && m.From == "." }

// dateAfter makes the submission later than an output that it names, even by whole seconds, and whatever the nodes' clocks say.
func (c *fileChecker) dateAfter(source *ledgerpb.Job) {
	c.nowNs = max(c.nowNs, endOf(source).Add(time.Second).UnixNano())
}

// dateInputs gives a time to those inputs of a job that the submission itself makes.
func (c *fileChecker) dateInputs(files []*pb.Mount) {
	for _, m := range files {
		m.ChangedNs = cmp.Or(m.ChangedNs, c.nowNs)
		c.noteInput(m.ChangedNs)
	}
}

// noteInput has the jobs begin after an input whose time may come from a clock that is a little ahead of ours. One that is dated
// further ahead lies in the future at home too, and must not give the jobs a wrong date.
func (c *fileChecker) noteInput(changedNs int64) {
	const maxSkew = 15 * time.Minute
	if changedNs <= c.nowNs+int64(maxSkew) {
		c.newestNs = max(c.newestNs, changedNs)
	}
}

// beginAfterSources follows the check of the job with this index. It may have an earlier place in its batch than a job that it goes on from.
func (c *fileChecker) beginAfterSources(index int) {
	c.leastSecond = max(c.leastSecond, c.sourceSecond-int64(index))
}

// setClocks gives all the executables of a batch one second to count from. If each counted from its own newest
// input, two could begin in the same second, and a model that seeds itself from the clock would give copies.
func (c *fileChecker) setClocks(jobs []*ledgerpb.StagedJob, after uint32) {
	second := min(max(max(c.nowNs, c.newestNs)/int64(time.Second), c.leastSecond), math.MaxUint32)
	for _, job := range jobs {
		if program.KindOf(job.Spec) == program.Executable {
			job.Spec.Submitted = max(uint32(second), after)
		}
	}
}

// overlookTimes gives a new batch its timeless digest. If a submission differs from the
// batch of its name only by the times in its directories, or by twinstep's own records there, it gives it that batch's digest.
func (s Lab) overlookTimes(header *ledgerpb.Batch, jobs []*ledgerpb.StagedJob, files *fileChecker) (err error) {
	batch := readBatch(s.Ledger, header.Name)
	if batch != nil && bytes.Equal(batch.Digest, header.Digest) {
		return nil
	}
	header.TimelessDigest, err = files.timelessDigest(jobs)
	switch {
	case batch == nil && err != nil:
		return apierror.Unavailable("cannot read an input: %w", err)
	case batch == nil || header.TimelessDigest == nil:
		return nil // and it is refused as another batch, if there is one
	case !bytes.Equal(batch.TimelessDigest, header.TimelessDigest) && !files.lacksOnlyRecords(batch, jobs):
		return nil
	}
	header.Digest = batch.Digest
	return s.checkNoDirectoryIsLost(batch)
}

// timelessDigest returns nil if no job is given a directory.
func (c *fileChecker) timelessDigest(jobs []*ledgerpb.StagedJob) (digest []byte, err error) {
	roots := map[string][]byte{}
	for _, job := range jobs {
		for _, m := range job.Spec.Files {
			if isDirectory(m) && roots[string(m.Root)] == nil {
				if roots[string(m.Root)], err = c.withoutTimes(m); err != nil {
					return nil, err
				}
			}
		}
	}
	if len(roots) == 0 {
		return nil, nil
	}
	return digestOfJobs(jobs, func(m *pb.Mount) []byte {
		if isDirectory(m) {
			return roots[string(m.Root)]
		}
		return m.Root
	}), nil
}

// withoutTimes checks the mount again, since that is left out when a submission is repeated.
func (c *fileChecker) withoutTimes(m *pb.Mount) ([]byte, error) {
	if !content.Valid(m.Pack) || len(m.Root) != sha256.Size {
		return nil, apierror.Invalid("the pack of %s is malformed", m.Name)
	}
	if err := c.checkUpload(m.Pack); err != nil {
		return nil, err
	}
	return c.readWithoutTimes(m, nil)
}

func (c *fileChecker) readWithoutTimes(m *pb.Mount, passOver func(name string) bool) (root []byte, err error) {
	err = c.read(func(disk *spool.Spool) (err error) {
		root, err = pack.WithoutTimes(disk, m, passOver)
		return err
	})
	return root, err
}

// checkNoDirectoryIsLost is for a submission whose directories have other times than the batch's. Their packs
// then have other bytes, and so cannot bring a lost one back.
func (s Lab) checkNoDirectoryIsLost(batch *ledgerpb.Batch) error {
	return s.Ledger.Browse(func(r ledger.Reader) error {
		lost := map[string]bool{}
		for _, digest := range ledger.ReadLost(r) {
			lost[string(digest)] = true
		}
		if len(lost) == 0 || !ledger.Working(batch) {
			return nil
		}
		for _, job := range ledger.ReadJobs(r, batch, nil) {
			for _, m := range job.Spec.Files {
				if job.Result == nil && isDirectory(m) && lost[string(m.Pack.Sha256)] {
					return apierror.Exists("batch %q has lost a directory that %s is given, and these files have other times, so they cannot take its place: "+
						"copy them with their times (cp -a), or cancel the batch and submit it under a new name", batch.Name, job.Name)
				}
			}
		}
		return nil
	})
}
