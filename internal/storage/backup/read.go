package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/format"
)

// ErrDamaged means that a file is not a whole and intact backup.
var ErrDamaged = errors.New("the backup is damaged or cut short")

// Check reads a whole backup, and keeps none of it. It needs to know only the backup's layout, so it also takes one that this version could not restore.
func Check(r io.Reader) (Manifest, error) {
	f, err := open(r)
	if err != nil {
		return Manifest{}, err
	}
	return f.read(func(io.Reader) error { return nil }, func([sha256.Size]byte, int64, io.Reader) error { return nil })
}

// Read passes a backup's image to ledger, and then each blob to blob. Unless it
// returns nil, whatever they were given must be thrown away.
func Read(r io.Reader, ledger func(io.Reader) error, blob func(digest [sha256.Size]byte, size int64, data io.Reader) error) (Manifest, error) {
	f, err := open(r)
	if err == nil {
		_, err = format.Data.Read("this backup", f.format)
	}
	if err != nil {
		return Manifest{}, err
	}
	return f.read(ledger, blob)
}

// ReadEarly is [Read] for the backup of a build from before the first release, which begins with the ledger.
func ReadEarly(r io.Reader, ledger func(io.Reader) error, blob func(digest [sha256.Size]byte, size int64, data io.Reader) error) error {
	f := &files{archive: tar.NewReader(r)}
	if f.next(); f.under(formatName) {
		return errors.New("it is not from before the first release: restore it")
	} else if !f.under(ledgerPrefix) {
		return f.explain(ErrDamaged)
	}
	_, err := f.read(ledger, blob)
	return err
}

func (f *files) read(ledger func(io.Reader) error, blob func([sha256.Size]byte, int64, io.Reader) error) (Manifest, error) {
	var found Contents
	sum, size, err := f.pass(parts{f}, ledger)
	if err != nil {
		return Manifest{}, f.explain(err)
	}
	found.LedgerSHA256, found.LedgerBytes = sum, size

	for ; f.under(blobPrefix); f.next() {
		name := strings.TrimPrefix(f.header.Name, blobPrefix)
		digest, err := hex.DecodeString(name)
		if err != nil || len(digest) != sha256.Size {
			return Manifest{}, fmt.Errorf("%w: %q is no blob", ErrDamaged, f.header.Name)
		}
		sum, size, err := f.pass(f, func(data io.Reader) error { return blob([sha256.Size]byte(digest), f.header.Size, data) })
		if err != nil {
			return Manifest{}, f.explain(err)
		}
		if sum != name {
			return Manifest{}, fmt.Errorf("%w: the blob %s does not match its name", ErrDamaged, name)
		}
		found.Blobs++
		found.BlobBytes += size
	}

	seal := f.small(sealName)
	f.next()
	text := f.small(manifestName)
	m := Manifest{Format: f.format}
	if !bytes.Equal(seal, sealOf(text)) || json.Unmarshal(text, &m) != nil || m.Contents != found {
		return Manifest{}, f.explain(fmt.Errorf("%w: it does not end with a manifest of what it holds", ErrDamaged))
	}
	return m, nil
}

// Describe returns a backup's manifest, without reading or checking the rest.
func Describe(r io.ReadSeeker) (Manifest, error) {
	f, err := open(r)
	if err != nil {
		return Manifest{}, err
	}
	for f.err == nil && !f.under(manifestName) {
		f.next()
	}
	m := Manifest{Format: f.format}
	if json.Unmarshal(f.small(manifestName), &m) != nil {
		return Manifest{}, f.explain(ErrDamaged)
	}
	return m, nil
}

// open checks a backup's layout, and moves on to the file after that.
func open(r io.Reader) (*files, error) {
	f := &files{archive: tar.NewReader(r)}
	if f.next(); f.under(ledgerPrefix) {
		return nil, fmt.Errorf("%w; `twinstep salvage` saves its results and outputs", format.Data.Check("this backup", ""))
	} else if !f.under(formatName) {
		return nil, f.explain(ErrDamaged)
	}
	if f.format = string(f.small(formatName)); f.err != nil || !hasKnownLayout(f.format) {
		return nil, f.explain(format.Data.Check("this backup", f.format))
	}
	f.next()
	return f, nil
}

// hasKnownLayout reports whether a version of the data has a layout that this program reads, whatever the formats in it.
func hasKnownLayout(version string) bool {
	first, _, _ := strings.Cut(version, ".")
	layout, err := strconv.Atoi(first)
	return err == nil && format.Releases[0].Data <= layout && layout <= format.Current.Data
}

// pass lets use read as much of r as it likes, and returns the digest and size of all of r, which reads from f.
func (f *files) pass(r io.Reader, use func(io.Reader) error) (digest string, size int64, err error) {
	sum, before := sha256.New(), f.readBytes
	if err := use(io.TeeReader(r, sum)); err != nil {
		return "", 0, err
	}
	_, err = io.Copy(sum, r)
	return hex.EncodeToString(sum.Sum(nil)), f.readBytes - before, err
}

// files reads the current file of an archive, and remembers why it cannot go on.
type files struct {
	archive   *tar.Reader
	header    *tar.Header
	format    string
	readBytes int64 // of all its files
	err       error
}

func (f *files) next() {
	if f.err == nil {
		f.header, f.err = f.archive.Next()
	}
}

// small returns what can be read of the current file, if it has that name.
func (f *files) small(name string) []byte {
	if !f.under(name) {
		return nil
	}
	data, _ := io.ReadAll(io.LimitReader(f, maxManifestBytes)) // f remembers the error
	return data
}

func (f *files) under(prefix string) bool {
	return f.err == nil && strings.HasPrefix(f.header.Name, prefix)
}

func (f *files) Read(p []byte) (int, error) {
	n, err := f.archive.Read(p)
	f.readBytes += int64(n)
	if err != nil && err != io.EOF {
		f.err = err
	}
	return n, err
}

// explain returns the archive's own trouble, if it has any, since err follows from it.
func (f *files) explain(err error) error {
	switch f.err {
	case nil:
		return err
	case io.EOF, io.ErrUnexpectedEOF, tar.ErrHeader:
		return ErrDamaged
	}
	return f.err
}

// parts reads the ledger's parts as one.
type parts struct{ *files }

func (p parts) Read(b []byte) (int, error) {
	for p.under(ledgerPrefix) {
		if n, err := p.files.Read(b); err != io.EOF {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		p.next()
	}
	return 0, io.EOF
}
