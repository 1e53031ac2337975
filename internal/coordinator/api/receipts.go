package api

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/receipt"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A node signs only the log in its own ledger, which holds nothing but committed
// entries. So all the checkpoints of all the nodes are of one history.

const (
	maxEarlierSizes = 8

	// One part of a batch's receipt ends at any of these bounds, so that a node makes it in a fraction of a second.
	// It has to read every file that it lists.
	partJobs, partReadBytes, partOutputFiles = 256, 64 << 20, 10_000
	// One job can have gigabytes of names. A part leaves out any source whose lines would take it past this.
	partListedBytes, digestBytes, sumBytes = 32 << 20, 64, 11
)

// A draft is a part of a receipt, with the programs and packs whose files it has yet to list.
type draft struct {
	entries []receipt.Entry
	cover   receipt.Cover

	sources          []source
	seen             map[string]bool // by key
	readBytes, files uint64
	listedBytes      int
}

// A source is a program, or else a pack with this root. The statements know it by its key.
type source struct {
	key  []byte
	blob *pb.Content
	root []byte
	// shared is false for an output, which is only one job's.
	shared bool
	job    string // the first that has it
}

func sourcesOf(r ledger.Reader, job *ledgerpb.Job) (sources []source) {
	if program := content.OfProgram(job.Spec); program != nil {
		sources = append(sources, source{program.Sha256, program, nil, true, job.Name})
	}
	for _, m := range job.Spec.Files {
		sources = append(sources, source{m.Root, m.Pack, m.Root, true, job.Name})
	}
	if files := job.Result.GetFiles(); files != nil {
		job.Result.Output.Inline = ledger.ReadOutput(r, job)
		sources = append(sources, source{files.Sha256, job.Result.Output, files.Root, false, job.Name})
	}
	return sources
}

func (d *draft) add(r ledger.Reader, b *ledgerpb.Batch, job *ledgerpb.Job, recalled bool) error {
	statement, index := ledger.ReadStatement(r, b, job)
	if statement == nil {
		return apierror.Precondition("job %q has not ended, so it has no receipt yet", job.Name)
	}
	d.entries, d.cover.Next = append(d.entries, receipt.Entry{Statement: statement, Index: index}), job.Index+1
	if statement.Unstarted != nil {
		d.cover.Next = b.Jobs
		return nil
	}
	if recalled {
		d.cover.Recalled = append(d.cover.Recalled, job.Name)
	}
	if report := job.Result.GetFiles().GetAsked(); len(report) > 0 {
		d.cover.Asked[job.Name] = report
	}
	d.files += uint64(job.Result.GetFiles().GetCount())
	for _, s := range sourcesOf(r, job) {
		kept := len(s.blob.Inline) > 0 || content.IsBlob(s.blob) && ledger.ReadBlob(r, s.blob.Sha256) != nil
		if kept && !d.seen[string(s.key)] {
			d.sources, d.seen[string(s.key)], d.readBytes = append(d.sources, s), true, d.readBytes+s.blob.Size
		}
	}
	return nil
}

// addPage adds the next jobs of a batch, and returns where the next part starts.
func (d *draft) addPage(r ledger.Reader, b *ledgerpb.Batch, page []byte) (next []byte, err error) {
	recalls := report.NewRecalls(r).In(b)
	for at, job := range ledger.ReadJobs(r, b, page) {
		if d.cover.Next == b.Jobs {
			break
		}
		if len(d.entries) == partJobs || d.readBytes >= partReadBytes || d.files >= partOutputFiles {
			return at, nil
		}
		if d.entries == nil && job.Index > 0 {
			// Neighbours mostly share their program and their large inputs, and an earlier part has listed those.
			d.cover.First = job.Index
			for _, s := range sourcesOf(r, ledger.ReadJob(r, ledger.JobID{Batch: b.Id, Index: job.Index - 1})) {
				d.seen[string(s.key)] = true
			}
		}
		if err := d.add(r, b, job, recalls.Of(job) != report.Free); err != nil {
			return nil, err
		}
	}
	if d.entries == nil {
		return nil, apierror.Invalid("the batch has no such page")
	}
	return nil, nil
}

func (s Lab) GetReceipt(ctx context.Context, req *pb.GetReceiptRequest) (*pb.GetReceiptResponse, error) {
	release, err := s.Guard.TurnForReceipt(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var resp pb.GetReceiptResponse
	var proofs *receipt.Proofs
	d := draft{seen: map[string]bool{}}
	err = browseBatch(ctx, s.Ledger, req.Batch, func(r ledger.Reader, b *ledgerpb.Batch) (err error) {
		d.cover = receipt.Cover{
			Batch: b.Name, Jobs: b.Jobs, Digest: b.Digest, OneJob: req.Job != "", Issued: time.Now().UTC().Format(time.RFC3339),
			Files: map[string]receipt.Listing{}, Executables: map[string]receipt.Listing{}, Commands: map[string][]string{},
			Others: map[string]map[string]string{}, Runnable: map[string][]string{}, Asked: map[string]statement.Hex{}, Sessions: map[string][]string{},
			Listed: map[string][]uint32{},
		}
		if req.Job == "" {
			resp.NextPage, err = d.addPage(r, b, req.Page)
		} else if job := ledger.ReadJobNamed(r, b, req.Job); job == nil {
			err = apierror.NotFound("batch %q has no job %q", req.Batch, req.Job)
		} else {
			d.cover.First = job.Index
			err = d.add(r, b, job, report.NewRecalls(r).In(b).Of(job) != report.Free)
		}
		if err == nil {
			size, hashes := ledger.ReadLog(r)
			proofs, err = s.Issuer.Prove(d.entries, size, hashes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, from := range d.sources {
		// A receipt is still worth having without the files of a blob that is lost, if it says so.
		if files, err := s.Referee.List(ctx, from.blob, from.root, from.shared); err == nil {
			d.list(hex.EncodeToString(from.key), files)
		} else if errors.Is(err, blob.ErrLost) {
			d.cover.Lost = slices.Compact(append(d.cover.Lost, from.job))
		} else {
			return nil, apierror.Unavailable("cannot list the files of a job: %w", err)
		}
	}
	resp.Receipt, resp.Recalled = string(s.Issuer.Receipt(proofs, d.cover)), d.cover.Recalled != nil
	return &resp, nil
}

// list puts the plain SHA-256 of each of a source's files on the cover, if there is room for them all.
func (d *draft) list(key string, files []sandbox.File) {
	listedBytes := d.listedBytes
	for _, f := range files {
		listedBytes += digestBytes + len(f.Name) + len(f.Other) + sumBytes*len(f.Listed)
	}
	if listedBytes > partListedBytes {
		return
	}
	d.listedBytes, d.cover.Files[key] = listedBytes, receipt.Listing{}
	for _, f := range files {
		if f.Other != "" {
			if d.cover.Others[key] == nil {
				d.cover.Others[key] = map[string]string{}
			}
			if d.cover.Others[key][f.Name] = f.Other; f.Listed != nil {
				d.cover.Listed[key+"/"+f.Name] = f.Listed
			}
			continue
		}
		if f.Runnable {
			d.cover.Runnable[key] = append(d.cover.Runnable[key], f.Name)
		}
		onto := d.cover.Files
		if f.Executable {
			onto = d.cover.Executables
		}
		if f.Command != nil {
			d.cover.Commands[key], d.cover.Sessions[key] = f.Command, f.Session
		}
		onto[key] = onto[key].With(f.Name, f.SHA256[:])
	}
}

func (s Lab) GetCheckpoint(_ context.Context, req *pb.GetCheckpointRequest) (resp *pb.GetCheckpointResponse, err error) {
	if len(req.EarlierSizes) > maxEarlierSizes {
		return nil, apierror.Invalid("a request may have at most %d earlier sizes", maxEarlierSizes)
	}
	err = s.Ledger.Browse(func(r ledger.Reader) (err error) {
		size, hashes := ledger.ReadLog(r)
		resp, err = s.Issuer.Checkpoint(size, hashes, req.EarlierSizes...)
		return err
	})
	return resp, err
}
