// Package backup is the format of a cluster's backup: a tar file that can be
// written and checked as a stream, with no cluster and no room to spare.
//
//	format             the version of [format.Data]; first, so that nothing else is read by the wrong rules
//	ledger/000001 ...  the ledger's image, in parts, since its size is not known ahead
//	blobs/DIGEST ...   every blob that this very image names
//	manifest.sha256    the manifest's digest, as sha256sum prints it
//	manifest.json      last, so that a file that is cut short has none
//
// It holds no key and no secret, but it does hold every input and output.
package backup

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/format"
)

const (
	formatName   = "format"
	ledgerPrefix = "ledger/"
	blobPrefix   = "blobs/"
	sealName     = "manifest.sha256"
	manifestName = "manifest.json"

	partBytes        = 4 << 20
	maxManifestBytes = 64 << 10
)

// A Manifest describes a backup.
type Manifest struct {
	// Format is the version of [format.Data] that the backup has. The file says that before the manifest.
	Format string `json:"-"`
	// CA is the pin of the cluster's CA.
	CA string `json:"ca"`
	// History names the ledger, which a restore gives a new name. Earlier versions left it out.
	History string `json:"history,omitempty"`
	// Epoch rises whenever the operator restores the ledger, or chooses it over others. Earlier versions left it out.
	Epoch int64 `json:"epoch,omitempty"`
	// ChosenIn is the epoch of the last start with --lost. Earlier versions left it out.
	ChosenIn int64 `json:"chosen_in,omitempty"`
	// Nodes has the cluster's addresses. Earlier versions left it out.
	Nodes []string `json:"nodes,omitempty"`
	// RestoredFrom has the backups that this ledger has been restored from. Earlier versions left it out.
	RestoredFrom []Point `json:"restored_from,omitempty"`
	// Number is what the ledger calls this backup, in the drops that came during it. Earlier versions left it out.
	Number uint64 `json:"number,omitempty,string"`
	// Taken is a moment before the image. What was confirmed by then is in it.
	Taken time.Time `json:"taken"`
	// Statements is the size of the receipt log, which grows with every outcome.
	Statements int64 `json:"statements"`
	// Commands counts what people have asked for, such as submissions. Earlier versions left it out.
	Commands uint64 `json:"commands,omitempty"`
	// States has the ledger's present state, and then the one that it had at the counts of the backup that this one was
	// to replace. Earlier versions left it out.
	States []State `json:"states,omitempty"`
	// DroppedBatches counts the batches whose outputs had been dropped, apart from those whose drops waited for this backup.
	DroppedBatches int `json:"dropped_batches,omitempty"`
	// LostBlobs counts the blobs that the ledger names, but no node had.
	LostBlobs int `json:"lost_blobs"`
	Contents
}

// Contents sums up the files before the manifest.
type Contents struct {
	LedgerSHA256 string `json:"ledger_sha256"`
	LedgerBytes  int64  `json:"ledger_bytes"`
	Blobs        int    `json:"blobs"`
	BlobBytes    int64  `json:"blob_bytes"`
}

// A Writer takes the ledger's image through Write, and then the blobs.
type Writer struct {
	archive  *tar.Writer
	contents Contents
	sum      hash.Hash
	part     []byte
	parts    int
}

// NewWriter returns a writer of a backup to w.
func NewWriter(to io.Writer) (*Writer, error) {
	w := &Writer{archive: tar.NewWriter(to), sum: sha256.New()}
	return w, w.file(formatName, []byte(format.Data.Version))
}

// Write adds to the ledger's image.
func (w *Writer) Write(p []byte) (int, error) {
	w.sum.Write(p)
	w.contents.LedgerBytes += int64(len(p))
	if w.part = append(w.part, p...); len(w.part) >= partBytes {
		return len(p), w.flush()
	}
	return len(p), nil
}

func (w *Writer) flush() error {
	if len(w.part) == 0 {
		return nil
	}
	w.parts++
	err := w.file(fmt.Sprintf("%s%06d", ledgerPrefix, w.parts), w.part)
	w.part = w.part[:0]
	return err
}

// Blob adds a blob. It fails if the bytes do not match the digest, as when a copy rots while it is read.
func (w *Writer) Blob(digest [sha256.Size]byte, size int64, data io.Reader) error {
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.begin(blobPrefix+hex.EncodeToString(digest[:]), size); err != nil {
		return err
	}
	w.contents.Blobs++
	w.contents.BlobBytes += size
	sum := sha256.New()
	_, err := io.CopyN(io.MultiWriter(w.archive, sum), data, size)
	if err == nil && [sha256.Size]byte(sum.Sum(nil)) != digest {
		return fmt.Errorf("the blob %x does not match its digest", digest)
	}
	return err
}

// Finish ends the backup with m, whose contents it fills in.
func (w *Writer) Finish(m Manifest) error {
	if err := w.flush(); err != nil {
		return err
	}
	m.Contents = w.contents
	m.LedgerSHA256 = hex.EncodeToString(w.sum.Sum(nil))
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if err := w.file(sealName, sealOf(text)); err != nil {
		return err
	}
	if err := w.file(manifestName, text); err != nil {
		return err
	}
	return w.archive.Close()
}

// sealOf protects what only the manifest says, such as the date and the lost blobs.
func sealOf(manifest []byte) []byte {
	return fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(manifest), manifestName)
}

func (w *Writer) begin(name string, size int64) error {
	return w.archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600})
}

func (w *Writer) file(name string, data []byte) error {
	if err := w.begin(name, int64(len(data))); err != nil {
		return err
	}
	_, err := w.archive.Write(data)
	return err
}
