package oci

import (
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/opencontainers/image-spec/specs-go/v1"
)

func TestThePlainestVariantThatAnArchiveHasIsTaken(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var pulled, absent maker
	variant := func(m *maker, name, text string) v1.Descriptor {
		image := m.image("amd64", tarOf("a="+text))
		image.Platform = &v1.Platform{OS: "linux", Architecture: "amd64", Variant: name}
		return image
	}
	for i, listed := range [][]v1.Descriptor{
		{variant(&pulled, "", "right"), variant(&absent, "v2", "absent")},
		{variant(&absent, "", "absent"), variant(&pulled, "v2", "right")},
		{variant(&pulled, "v2", "wrong"), variant(&pulled, "", "right")},
	} {
		image, err := unpackBytes(t, pulled.archive(listed...))
		if got, _ := os.ReadFile(filepath.Join(image.Dir, "a")); err != nil || string(got) != "right" {
			t.Errorf("archive %d gives %q, %v", i, got, err)
		}
	}
}

func TestAnIndexThatIsListedManyTimesIsReadOnce(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var m maker
	part := m.image("amd64", tarOf("a=1"))
	for range 60 {
		part = m.add(v1.MediaTypeImageIndex, v1.Index{Manifests: []v1.Descriptor{part, part}})
	}
	if _, err := unpackBytes(t, m.archive(part)); err != nil {
		t.Error(err)
	}
}
