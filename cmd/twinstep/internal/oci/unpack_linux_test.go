package oci

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/opencontainers/go-digest"
	v1 "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

// tarOf takes "name=contents" for a file, and "name>target" for a link.
func tarOf(entries ...string) []byte {
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	for _, entry := range entries {
		if name, contents, isFile := strings.Cut(entry, "="); isFile {
			w.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(contents)), Uid: 7})
			w.Write([]byte(contents))
		} else {
			name, target, _ := strings.Cut(entry, ">")
			w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeSymlink, Linkname: target})
		}
	}
	w.Close()
	return packed.Bytes()
}

type maker struct{ blobs []string }

func (m *maker) add(mediaType string, part any) v1.Descriptor {
	data, isRaw := part.([]byte)
	if !isRaw {
		data, _ = json.Marshal(part)
	}
	name := digest.FromBytes(data)
	m.blobs = append(m.blobs, "blobs/sha256/"+name.Encoded()+"="+string(data))
	return v1.Descriptor{MediaType: mediaType, Digest: name, Size: int64(len(data))}
}

func (m *maker) image(processor string, layers ...[]byte) v1.Descriptor {
	config := v1.Image{Platform: v1.Platform{OS: "linux", Architecture: processor}, RootFS: v1.RootFS{Type: "layers"}, Config: v1.ImageConfig{Env: []string{"TIDE=neap"}}}
	var manifest v1.Manifest
	for _, layer := range layers {
		var small bytes.Buffer
		w := gzip.NewWriter(&small)
		w.Write(layer)
		w.Close()
		config.RootFS.DiffIDs = append(config.RootFS.DiffIDs, digest.FromBytes(layer))
		manifest.Layers = append(manifest.Layers, m.add("application/vnd.docker.image.rootfs.diff.tar.gzip", small.Bytes()))
	}
	manifest.Config = m.add(v1.MediaTypeImageConfig, config)
	return m.add(v1.MediaTypeImageManifest, manifest)
}

func (m *maker) archive(images ...v1.Descriptor) []byte {
	index, _ := json.Marshal(v1.Index{Manifests: []v1.Descriptor{m.add(v1.MediaTypeImageIndex, v1.Index{Manifests: images})}})
	return tarOf(append(m.blobs, "index.json="+string(index))...)
}

func unpackBytes(t *testing.T, archive []byte) (Image, error) {
	path := filepath.Join(t.TempDir(), "image.tar")
	if err := os.WriteFile(path, archive, 0o600); err != nil {
		t.Fatal(err)
	}
	return Unpack(path)
}

func TestLayersAreAppliedInOrderAndStayInside(t *testing.T) {
	long.Test(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var m maker
	outside := t.TempDir()
	archive := m.archive(m.image("arm64", tarOf("opt/kept=arm")), m.image("amd64",
		tarOf("opt/kept=1", "opt/changed=1", "opt/gone=1", "var/old=1", "out>"+outside),
		tarOf("opt/changed=2", "opt/.wh.gone=", "var/.wh..wh..opq=", "var/new=2", "out/through=2", strings.Repeat("../", 20)+outside+"/up=2")))
	for _, state := range []string{"new", "damaged"} {
		image, err := unpackBytes(t, archive)
		if err != nil || !slices.Equal(image.Variables, []string{"TIDE=neap"}) {
			t.Fatal(image, err)
		}
		for name, want := range map[string]string{"opt/kept": "1", "opt/changed": "2", "opt/gone": "", "var/old": "", "var/new": "2", outside + "/through": "2"} {
			if got, _ := os.ReadFile(filepath.Join(image.Dir, name)); string(got) != want {
				t.Errorf("with a %s cache, %s has %q, not %q", state, name, got, want)
			}
		}
		os.Remove(filepath.Join(image.Dir, "opt/kept"))
	}
	if escaped, _ := os.ReadDir(outside); len(escaped) > 0 {
		t.Errorf("the image has written %v outside its folder", escaped)
	}
}

func TestABadArchiveIsRefusedWithItsCause(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var m maker
	one := m.image("amd64", tarOf("a=1"))
	good := m.archive(one)
	flipped := bytes.Clone(good)
	flipped[512+4]++ // the date in the first layer's gzip header
	for _, c := range []struct {
		archive []byte
		want    string
	}{
		{[]byte("#!/usr/bin/env run-singularity\n"), "podman save"},
		{tarOf("manifest.json=[]"), "podman save"},
		{good[:len(good)/2], "not a whole"},
		{flipped, "digest mismatch"},
		{bytes.Replace(good, []byte("TIDE=neap"), []byte("TIDE=high"), 1), "digest mismatch"},
		{m.archive(m.image("arm64", tarOf("a=1"))), "--platform linux/amd64"},
		{m.archive(one, m.image("amd64", tarOf("a=2"))), "2 images"},
		{new(maker).archive(one), "lacks its part"},
	} {
		if _, err := unpackBytes(t, c.archive); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, not %q", err, c.want)
		}
	}
}

func TestAWhiteoutOfTheFolderAboveIsRefusedByName(t *testing.T) {
	for _, name := range []string{".wh...", "/.wh...", "../.wh...", ".wh.../.", ".wh.../x/..", "top/.wh...", "opt/.wh...", ".wh.."} {
		cache := t.TempDir()
		t.Setenv("XDG_CACHE_HOME", cache)
		var m maker
		_, err := unpackBytes(t, m.archive(m.image("amd64", tarOf("opt/a=1", "top>/"), tarOf(name+"="))))
		if !errors.Is(err, errBadWhiteout) || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", name, err)
		}
		if left, _ := filepath.Glob(filepath.Join(cache, "twinstep/images/*/*")); len(left) != 1 || filepath.Base(left[0]) != "lock" {
			t.Errorf("%s has left %v, and not just the lock", name, left)
		}
	}
}

func TestNoLinkLetsALayerTouchAFileOutside(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	outside := t.TempDir()
	if err := os.WriteFile(outside+"/ours", []byte("ours"), 0o600); err != nil {
		t.Fatal(err)
	}
	before, up := inventory(outside), strings.Repeat("../", 20)+outside
	for _, way := range []string{outside, up, "absolute", "relative", "missing/../relative"} {
		for _, entry := range []tar.Header{
			{Name: way + "/ours"},
			{Name: way + "/.wh.ours"},
			{Name: way + "/.wh..wh..opq"},
			{Name: way + "/ours/below"},
			{Name: way + "/ours", Typeflag: tar.TypeChar},
			{Name: way, Typeflag: tar.TypeDir, Mode: 0o777},
			{Name: "hard", Typeflag: tar.TypeLink, Linkname: way + "/ours"},
		} {
			var m maker
			var upper bytes.Buffer
			w := tar.NewWriter(&upper)
			if err := errors.Join(w.WriteHeader(&entry), w.Close()); err != nil {
				t.Fatal(err)
			}
			_, err := unpackBytes(t, m.archive(m.image("amd64", tarOf("absolute>"+outside, "relative>"+up), upper.Bytes())))
			if isHard := entry.Typeflag == tar.TypeLink; isHard != (err != nil) {
				t.Errorf("%s%s: %v", entry.Name, entry.Linkname, err)
			}
			if !bytes.Equal(inventory(outside), before) {
				t.Fatalf("%s has changed a folder outside", entry.Name)
			}
		}
	}
}
