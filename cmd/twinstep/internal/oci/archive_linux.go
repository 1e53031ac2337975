package oci

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/opencontainers/umoci/oci/cas"
	"github.com/opencontainers/umoci/oci/casext"
)

var errNotOCI = errors.New("it is not a whole, uncompressed OCI archive: make one with `podman save --format oci-archive`, or with `docker save` from version 25 on")

// An archive is read where it is. Of a [cas.Engine], unpacking calls only GetBlob.
type archive struct {
	cas.Engine
	files map[string]*io.SectionReader
}

func readArchive(file *os.File) (archive, error) {
	a := archive{files: map[string]*io.SectionReader{}}
	for entries := tar.NewReader(file); ; {
		header, err := entries.Next()
		if err == io.EOF && a.files[v1.ImageIndexFile] != nil {
			return a, nil
		} else if err != nil {
			return a, errNotOCI
		}
		at, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			return a, err
		}
		a.files[path.Clean(header.Name)] = io.NewSectionReader(file, at, header.Size)
	}
}

func (a archive) GetBlob(_ context.Context, name digest.Digest) (io.ReadCloser, error) {
	blob := a.files[path.Join(v1.ImageBlobsDir, strings.Replace(string(name), ":", "/", 1))]
	if blob == nil || name.Validate() != nil {
		return nil, fmt.Errorf("it lacks its part %q", name)
	}
	return io.NopCloser(io.NewSectionReader(blob, 0, blob.Size())), nil
}

// Docker has its own names for the same formats.
var fromDocker = strings.NewReplacer(
	"application/vnd.docker.distribution.manifest.list.v2+json", v1.MediaTypeImageIndex,
	"application/vnd.docker.distribution.manifest.v2+json", v1.MediaTypeImageManifest,
	"application/vnd.docker.container.image.v1+json", v1.MediaTypeImageConfig,
	"application/vnd.docker.image.rootfs.diff.tar.gzip", v1.MediaTypeImageLayerGzip,
	"application/vnd.docker.image.rootfs.diff.tar", v1.MediaTypeImageLayer,
)

// parse checks a part against its digest, and decodes it.
func (a archive) parse(part v1.Descriptor) (any, error) {
	part.MediaType = fromDocker.Replace(part.MediaType)
	blob, err := casext.NewEngine(a).FromDescriptor(context.Background(), part)
	if err != nil {
		return nil, err
	}
	return blob.Data, blob.Close()
}

type packedImage struct {
	manifest v1.Manifest
	config   v1.Image
}

// onlyImage returns the archive's image for the jail's platform.
func (a archive) onlyImage() (packedImage, error) {
	var index v1.Index
	if json.NewDecoder(a.files[v1.ImageIndexFile]).Decode(&index) != nil {
		return packedImage{}, errNotOCI
	}
	found := map[digest.Digest]packedImage{}
	if err := a.findImages(index, found, map[digest.Digest]bool{}); err != nil {
		return packedImage{}, err
	} else if len(found) > 1 {
		return packedImage{}, fmt.Errorf("it has %d images: save only one", len(found))
	}
	for _, image := range found {
		return image, nil
	}
	return packedImage{}, errors.New("it has no image for linux/amd64: build or pull that with `--platform linux/amd64`")
}

func fits(p v1.Platform) bool { return p.OS == "linux" && p.Architecture == "amd64" }

// candidates returns the entries of an index that may lead to an image for the jail. An index may list several variants
// of amd64, and an archive need not have them all. Of those that it has, the one that asks least of a processor counts.
func (a archive) candidates(index v1.Index) []v1.Descriptor {
	var variants []string
	for _, listed := range index.Manifests {
		if _, err := a.GetBlob(context.Background(), listed.Digest); err == nil && listed.Platform != nil && fits(*listed.Platform) {
			variants = append(variants, listed.Platform.Variant)
		}
	}
	slices.Sort(variants)
	return slices.DeleteFunc(index.Manifests, func(listed v1.Descriptor) bool {
		p := listed.Platform
		return p != nil && (!fits(*p) || len(variants) > 0 && p.Variant != variants[0])
	})
}

func (a archive) findImages(index v1.Index, found map[digest.Digest]packedImage, seen map[digest.Digest]bool) error {
	for _, listed := range a.candidates(index) {
		if seen[listed.Digest] {
			continue
		}
		seen[listed.Digest] = true
		part, err := a.parse(listed)
		switch part := part.(type) {
		case v1.Index:
			err = a.findImages(part, found, seen)
		case v1.Manifest:
			part.Config.MediaType = fromDocker.Replace(part.Config.MediaType)
			for i := range part.Layers {
				part.Layers[i].MediaType = fromDocker.Replace(part.Layers[i].MediaType)
			}
			var parsed any
			parsed, err = a.parse(part.Config)
			if config, ok := parsed.(v1.Image); ok && fits(config.Platform) && len(config.RootFS.DiffIDs) == len(part.Layers) {
				found[part.Config.Digest] = packedImage{part, config}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
