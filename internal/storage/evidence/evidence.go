// Package evidence writes and verifies evidence files, which prove a fault with no
// cluster at hand.
package evidence

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An evidence file is a few lines for people, and then blocks of base64: the
// CA's certificate, the [pb.Evidence], and each blob that it names: the
// program unless it is built in, the input, the states, and the chunks that the step
// touched. An executable's input files are not among them. A smaller file has
// those in place of the states and the chunks, or has no blobs: see [pb.Carries].
const (
	evidenceTitle = "twinstep evidence, format " // and the version, which ends the first line

	caBlock     = "CERTIFICATE"
	answerBlock = "SIGNED ANSWER"
	blobBlock   = "BLOB"

	maxRecordBytes  = 1 << 20 // of the first two blocks
	maxPaddingBytes = 64      // of white space after the last
)

// A Proof is what an evidence file has been found to prove.
type Proof struct {
	// The cluster that vouches for the names. Anyone can make a CA, so they are
	// worth only as much as the reader's trust in this one.
	CA            identity.Pin
	Owner, Worker string
	Task          *pb.Task
	Ruling        *pb.Ruling
}

// Write writes e as a file. The disk has the blobs that e names.
// The file has the version that e was signed under, so the release of that time can check it too.
func Write(w io.Writer, e *pb.Evidence, caDER []byte, disk pack.Disk) error {
	worker, pin, err := identity.CheckWorker(caDER, e.GetWorkerCertificate())
	if err != nil {
		return err
	}
	record, err := encodeEvidence(e)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	spec, q := e.GetTask().GetSpec(), e.GetAsk().GetQuestion()
	fmt.Fprintf(out, "%s%s\nCheck it with: twinstep verify FILE\n\n", evidenceTitle, cmp.Or(e.GetFormat(), format.Evidence.Version))
	fmt.Fprintf(out, "cluster  %s\nowner    %s\nworker   %s\nattempt  %d\n", pin, worker.Owner, worker.Name, e.GetTask().GetAttempt())
	fmt.Fprintf(out, "program  %x\ninput    %x\nsteps    %d\n", spec.GetProgram(), spec.GetInput().GetSha256(), trace.WholeRun(spec).GetSteps())
	if leg := spec.GetLeg(); leg != nil {
		fmt.Fprintf(out, "leg      %d, after step %d\n", leg.Number, leg.After)
	}
	if note := notes[e.GetCarries()]; note != "" {
		fmt.Fprintf(out, "state    %s\n", note)
	}
	fmt.Fprintf(out, "root     %x\nabout    states %d to %d\n\n", e.GetAsk().GetRoot(), trace.InWholeRun(spec, q.GetFirstState()), trace.InWholeRun(spec, q.GetLastState()))
	writeBlock(out, caBlock, bytes.NewReader(caDER))
	writeBlock(out, answerBlock, bytes.NewReader(record))
	for _, c := range BlobsOf(e) {
		if err := copyBlob(c, disk, func(data io.Reader) error { return writeBlock(out, blobBlock, data) }); err != nil {
			return fmt.Errorf("blob %x: %w", c.GetSha256(), err)
		}
	}
	return out.Flush()
}

var notes = map[pb.Carries]string{
	pb.Carries_CARRIES_INPUTS:  "is rebuilt from the program and the inputs in this file",
	pb.Carries_CARRIES_NOTHING: "is rebuilt from the program and the inputs, which are not in this file",
}

// copyBlob has use read all of a blob, and then checks what it has read.
func copyBlob(c *pb.Content, disk pack.Disk, use func(io.Reader) error) error {
	data, err := pack.Bytes(disk, c)
	if err != nil {
		return err
	}
	digest := sha256.New()
	if err := use(io.TeeReader(data, digest)); err != nil {
		return err
	}
	if n, _ := data.Seek(0, io.SeekCurrent); !content.Valid(c) || n != data.Size() || !bytes.Equal(digest.Sum(nil), c.Sha256) {
		return errors.New("its bytes do not match its digest")
	}
	return nil
}

// encodeEvidence leaves out unknown fields. A worker can send any, and no
// signature covers them.
func encodeEvidence(e *pb.Evidence) ([]byte, error) {
	record, err := proto.Marshal(e)
	if err != nil {
		return nil, err
	}
	known, err := decodeEvidence(record)
	if err != nil {
		return nil, err
	}
	known.Format = "" // the title has it
	return proto.MarshalOptions{Deterministic: true}.Marshal(known)
}

func decodeEvidence(record []byte) (*pb.Evidence, error) {
	e := new(pb.Evidence)
	return e, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(record, e)
}

// BlobsOf returns the blobs that go into the file of a piece of evidence.
func BlobsOf(e *pb.Evidence) []*pb.Content {
	if e.GetCarries() == pb.Carries_CARRIES_NOTHING {
		return nil
	}
	return blobsToCheck(e)
}

// blobsToCheck returns those that it takes to check some evidence, whether or not its file has them.
func blobsToCheck(e *pb.Evidence) (all []*pb.Content) {
	switch spec := e.GetTask().GetSpec(); {
	case e.GetChunks() == nil && e.GetCommitment() == nil && trace.IsRetake(spec, e.GetAsk(), e.GetAnswer()):
	case e.GetCarries() == pb.Carries_CARRIES_UNSPECIFIED:
		all = slices.Concat([]*pb.Content{content.OfProgram(spec), spec.GetInput()}, e.GetAnswer().GetStates(), []*pb.Content{e.GetChunks()})
	default:
		all = content.Blobs(trace.WholeRun(spec))
	}
	return slices.DeleteFunc(all, func(c *pb.Content) bool { return !content.IsBlob(c) })
}

// An Examiner judges the signed answer in a file. Package referee has them.
type Examiner interface {
	Reexamine(ctx context.Context, e *pb.Evidence, disk pack.Disk) (*pb.Ruling, error)
}

// Verify returns what an evidence file proves, or an error unless that
// is a fault. It believes nothing in the file: it checks the signatures, and
// examines the answer afresh.
func Verify(ctx context.Context, r io.Reader, examiner Examiner) (*Proof, error) {
	file, err := Open(r, nil)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Verify(ctx, examiner)
}

// ErrLacksBlob means that a file does not carry its program and inputs, and that one of them is not at hand.
var ErrLacksBlob = errors.New("it leaves out the job's program and inputs")

// Open reads a file and checks its signatures, but runs nothing. find opens the blobs that the file leaves out, and may be nil.
func Open(r io.Reader, find func(*pb.Content) (*os.File, error)) (*File, error) {
	disk := spool.New("", find)
	f, err := readEvidence(r, disk)
	if err != nil {
		disk.Close()
		return nil, err
	}
	f.disk = disk
	return f, nil
}

// Close frees the disk that the file's blobs have taken.
func (f *File) Close() { f.disk.Close() }

// StepsToRebuild returns how many steps [File.Verify] takes in order to get the state that the file leaves out.
func (f *File) StepsToRebuild() uint64 {
	if f.evidence.Carries == pb.Carries_CARRIES_UNSPECIFIED {
		return 0
	}
	return trace.InWholeRun(f.evidence.Task.GetSpec(), max(f.evidence.Ask.GetQuestion().GetFirstState(), 1)-1)
}

// Verify is the rest of the function of that name.
func (f *File) Verify(ctx context.Context, examiner Examiner) (*Proof, error) {
	e := f.evidence
	if err := checkRules(f.version, e.Task); err != nil {
		return nil, fmt.Errorf("%s/%s signed this answer, but %w", f.worker.Owner, f.worker.Name, err)
	}
	if e.Carries == pb.Carries_CARRIES_NOTHING {
		for _, c := range blobsToCheck(e) {
			if err := copyBlob(c, f.disk, func(data io.Reader) error { _, err := io.Copy(io.Discard, data); return err }); err != nil {
				return nil, fmt.Errorf("%w, and the blob %x of %d bytes is not at hand: %w", ErrLacksBlob, c.Sha256, c.Size, err)
			}
		}
	}
	ruling, err := examiner.Reexamine(ctx, e, f.disk)
	if err != nil {
		return nil, err
	}
	ruling.Step = trace.InWholeRun(e.Task.Spec, ruling.Step)
	return &Proof{CA: f.CA, Owner: f.worker.Owner, Worker: f.worker.Name, Task: e.Task, Ruling: ruling}, nil
}

// checkRules returns an error unless this program would take a task's steps exactly as its worker had to.
func checkRules(signed format.Numbers, task *pb.Task) error {
	if signed.Commitment >= format.OwnJailSince {
		signed.Jail = int(task.GetJail())
	}
	judges := func(n format.Numbers) bool {
		if platform.NeedsJail(task.GetSpec()) {
			return n.Commitment == signed.Commitment && n.Jail == signed.Jail
		}
		return n.Tree == signed.Tree && n.Commitment >= signed.Commitment
	}
	if judges(format.Current) {
		return nil
	}
	for _, n := range slices.Backward(format.Releases) {
		if judges(n) {
			return fmt.Errorf("only %w can run its step again: check it with release %s", format.ErrOtherVersion, n.Release)
		}
	}
	return fmt.Errorf("only %w can run its step again: check it with a release whose jail has version %d", format.ErrOtherVersion, signed.Jail)
}

// A File is intact and signed. Whether it shows a fault is another matter.
type File struct {
	// CA is as in a [Proof].
	CA identity.Pin

	version  format.Numbers
	disk     *spool.Spool
	worker   identity.Peer
	evidence *pb.Evidence
}

// readEvidence puts the file's blobs on the disk.
func readEvidence(r io.Reader, disk pack.Disk) (*File, error) {
	read := sha256.New()
	// Editors add or remove a line break at the end. This one makes up for the last line's own.
	in := bufio.NewReader(io.TeeReader(io.MultiReader(r, strings.NewReader("\n")), read))
	title, _ := in.ReadSlice('\n')
	version, isEvidence := strings.CutPrefix(string(title), evidenceTitle)
	if !isEvidence {
		return nil, errors.New("this is not an evidence file")
	}
	version = strings.TrimSpace(version)
	numbers, err := format.Evidence.Read("this evidence", version)
	if err != nil {
		return nil, err
	}
	var ca, record bytes.Buffer
	if err := readBlock(in, caBlock, maxRecordBytes, &ca); err != nil {
		return nil, err
	}
	if err := readBlock(in, answerBlock, maxRecordBytes, &record); err != nil {
		return nil, err
	}
	caDER := ca.Bytes()
	e, err := decodeEvidence(record.Bytes())
	if err != nil {
		return nil, fmt.Errorf("the signed answer is damaged: %w", err)
	}
	e.Format = version
	f := &File{version: numbers, evidence: e}
	if f.worker, f.CA, err = identity.CheckWorker(caDER, e.WorkerCertificate); err != nil {
		return nil, err
	}
	if !trace.EvidenceSignedUnder(numbers, f.worker.Key, e) {
		return nil, errors.New("the worker did not sign this answer")
	}
	if !fitsItsForm(e) {
		return nil, errAltered
	}
	for _, c := range BlobsOf(e) {
		draft, err := disk.Draft()
		if err != nil {
			return nil, err
		}
		out := bufio.NewWriterSize(draft, 1<<16)
		if err := errors.Join(readBlock(in, blobBlock, c.Size, out), out.Flush(), draft.Keep(c)); err != nil {
			return nil, err
		}
	}
	padding, err := io.ReadAll(io.LimitReader(in, maxPaddingBytes+1))
	if err != nil || len(padding) > maxPaddingBytes || len(bytes.TrimSpace(padding)) > 0 {
		return nil, errors.Join(errors.New("the file goes on after its last block"), err)
	}

	// The signatures cover what the file means, and this covers how it is
	// spelled: the lines for people cannot be made to say something else.
	written := sha256.New()
	if err := Write(written, e, caDER, disk); err != nil {
		return nil, err
	}
	written.Write(padding)
	if !bytes.Equal(read.Sum(nil), written.Sum(nil)) {
		return nil, errAltered
	}
	return f, nil
}

var errAltered = errors.New("the file has been altered")

// fitsItsForm checks what no signature covers in evidence that leaves out its state: that it has no chunks, and has the bytes of its small inputs.
func fitsItsForm(e *pb.Evidence) bool {
	if e.Carries == pb.Carries_CARRIES_UNSPECIFIED {
		return true
	}
	for c := range content.Packs(trace.WholeRun(e.Task.GetSpec())) {
		if !content.Valid(c) {
			return false
		}
	}
	return notes[e.Carries] != "" && e.Chunks == nil
}
