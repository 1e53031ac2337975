package oci

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/apex/log"
	"github.com/gofrs/flock"
	"github.com/opencontainers/umoci/pkg/fseval"
	"golang.org/x/sys/unix"
)

// Unpack returns the image in an archive. It does the work only if the cache lacks that image, or some of it.
func Unpack(path string) (Image, error) {
	file, err := os.Open(path)
	if err != nil {
		return Image{}, err
	}
	defer file.Close()
	a, err := readArchive(file)
	if err != nil {
		return Image{}, err
	}
	packed, err := a.onlyImage()
	if err != nil {
		return Image{}, err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return Image{}, err
	}
	// The configuration has the digests of all layers. Other users must not reach a file that is set-user-ID.
	dir := filepath.Join(cache, "twinstep", "images", packed.manifest.Config.Digest.Encoded())
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Image{}, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return Image{}, fmt.Errorf("%w: set XDG_CACHE_HOME to a folder on a local disk", err)
	}
	defer lock.Close()

	image, seal := Image{filepath.Join(dir, "root"), packed.config.Config.Env}, filepath.Join(dir, "seal")
	if sealed, err := os.ReadFile(seal); err == nil && bytes.Equal(sealed, inventory(image.Dir)) {
		return image, nil
	} else if err := a.unpack(packed, image.Dir); err != nil {
		return Image{}, err
	}
	return image, os.WriteFile(seal, inventory(image.Dir), 0o600)
}

func (a archive) unpack(image packedImage, dir string) error {
	log.SetLevel(log.ErrorLevel) // its warnings are of owners and attributes, which a job cannot see
	if err := errors.Join(fseval.Rootless.RemoveAll(dir), os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	// Few images give their root a time, and it must not depend on the day of unpacking.
	if err := os.Chtimes(dir, time.Unix(0, 0), time.Unix(0, 0)); err != nil {
		return err
	}
	for i, part := range image.manifest.Layers {
		if err := a.applyLayer(dir, part, image.config.RootFS.DiffIDs[i]); err != nil {
			return errors.Join(err, fseval.Rootless.RemoveAll(dir))
		}
	}
	// After a power cut, the seal must not stand for files that never reached the disk.
	top, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer top.Close()
	return unix.Syncfs(int(top.Fd()))
}

// inventory changes when a file is edited, or is taken by whatever cleans out old caches.
func inventory(dir string) []byte {
	hash := sha256.New()
	filepath.Walk(dir, func(path string, info fs.FileInfo, _ error) error {
		if info != nil {
			fmt.Fprintf(hash, "%q %d %d %d\n", path[len(dir):], info.Mode(), info.Size(), info.ModTime().UnixNano())
		}
		return nil
	})
	return hash.Sum(nil)
}
