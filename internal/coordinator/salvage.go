package coordinator

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/backup"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Salvaged job has ended under a build from before the first release. See [ledger.ReadEarlyResults] for its fields.
type Salvaged struct {
	Batch *ledgerpb.Batch
	*ledgerpb.Job
	// Open returns its output, which it has checked against the result.
	Open func() (io.ReadCloser, error)
}

// Salvage visits the jobs that have ended in such a build's node directory or backup, and leaves that as it is. It works in scratch, an empty directory.
// No cluster can go on from that ledger: journal/stored-data.md says why.
func Salvage(source, scratch string, visit func(Salvaged) error) error {
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	blobs, copied := filepath.Join(source, blobsDir), filepath.Join(scratch, ledgerDir)
	if info.IsDir() {
		err = os.CopyFS(copied, os.DirFS(filepath.Join(source, ledgerDir)))
	} else {
		blobs = filepath.Join(scratch, blobsDir)
		err = unpackEarly(source, copied, blobs)
	}
	if err != nil {
		return err
	}
	return replica.ReadEarly(copied, info.IsDir(), func(r replica.Reader) error {
		for b, job := range ledger.ReadEarlyResults(r) {
			if err := visit(Salvaged{b, job, func() (io.ReadCloser, error) { return openEarlyOutput(r, blobs, job) }}); err != nil {
				return err
			}
		}
		return nil
	})
}

func unpackEarly(path, dir, blobs string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	store, err := blob.Open(blobs)
	if err != nil {
		return err
	}
	return backup.ReadEarly(bufio.NewReader(file), func(image io.Reader) error { return replica.Restore(dir, 0, image) }, store.Put)
}

func openEarlyOutput(r ledger.Reader, blobs string, job *ledgerpb.Job) (io.ReadCloser, error) {
	want := job.Result.Output
	check := func(output io.ReadSeeker) error {
		digest := sha256.New()
		if _, err := io.Copy(digest, output); err != nil || !bytes.Equal(digest.Sum(nil), want.GetSha256()) {
			return cmp.Or(err, errors.New("its output is damaged"))
		}
		_, err := output.Seek(0, io.SeekStart)
		return err
	}
	if !content.IsBlob(want) {
		inline := bytes.NewReader(ledger.ReadOutput(r, job))
		return io.NopCloser(inline), check(inline)
	}
	file, err := os.Open(filepath.Join(blobs, fmt.Sprintf("%.1x", want.Sha256), fmt.Sprintf("%x", want.Sha256)))
	if err != nil {
		return nil, err
	}
	if err := check(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
