package oci

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/opencontainers/umoci/oci/casext/blobcompress"
	"github.com/opencontainers/umoci/oci/casext/mediatype"
	"github.com/opencontainers/umoci/oci/layer"
	"github.com/opencontainers/umoci/pkg/hardening"
)

var errBadWhiteout = errors.New("it would delete a folder that holds it, which no sound image does")

// applyLayer unpacks a layer over those in root. Once it is decompressed, it must have the digest want.
func (a archive) applyLayer(root string, part v1.Descriptor, want digest.Digest) error {
	_, suffix := mediatype.SplitMediaTypeSuffix(part.MediaType)
	compression := blobcompress.GetAlgorithm(suffix)
	if compression == nil {
		return fmt.Errorf("it has a layer of the unknown type %q", part.MediaType)
	}
	blob, err := a.GetBlob(context.Background(), part.Digest)
	if err != nil {
		return err
	}
	checked := &hardening.VerifiedReadCloser{Reader: blob, ExpectedDigest: part.Digest, ExpectedSize: part.Size}
	plain, err := compression.Decompress(checked)
	if err != nil {
		return err
	}
	got := digest.SHA256.Digester()
	if err := errors.Join(applyEntries(root, io.TeeReader(plain, got.Hash())), plain.Close()); err != nil {
		return err
	} else if got.Digest() != want {
		return fmt.Errorf("its layer %s is not the one that its configuration names", part.Digest)
	}
	return checked.Close()
}

// applyEntries reads a tar file to its very end. umoci keeps every name and link inside root, but not what a whiteout names.
func applyEntries(root string, file io.Reader) error {
	extractor := layer.NewTarExtractor(&layer.UnpackOptions{OnDiskFormat: layer.DirRootfs{MapOptions: layer.MapOptions{
		Rootless:    true,
		UIDMappings: []specs.LinuxIDMapping{{HostID: uint32(os.Geteuid()), Size: 1}},
		GIDMappings: []specs.LinuxIDMapping{{HostID: uint32(os.Getegid()), Size: 1}},
	}}})
	for entries := tar.NewReader(file); ; {
		header, err := entries.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, file)
			return err
		} else if err != nil {
			return err
		}
		name := header.Name
		if base := path.Base(path.Clean(name)); base == ".wh.." || base == ".wh..." {
			err = errBadWhiteout
		} else {
			err = extractor.UnpackEntry(root, header, entries)
		}
		if err != nil {
			return fmt.Errorf("its entry %q: %w", name, err)
		}
	}
}
