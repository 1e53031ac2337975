package builtin

import (
	"crypto/sha256"
	"testing"
)

// Ledgers and evidence files hold this digest.
func TestOceanKeepsItsDigest(t *testing.T) {
	digest, _ := ByName("ocean")
	if want := sha256.Sum256([]byte("twinstep built-in program ocean, edition 1")); string(digest) != string(want[:]) {
		t.Fatalf("the digest is %x", digest)
	}
	if name, _ := Name(digest); name != "ocean" {
		t.Errorf("the digest names %q", name)
	}
	if p, ok := ByDigest(digest); !ok || p == nil {
		t.Error("the digest finds no program")
	}
}

func TestStrangersAreNotFound(t *testing.T) {
	_, byName := ByName("Ocean")
	_, byDigest := ByDigest(nil)
	if byName || byDigest {
		t.Errorf("found by name: %v, by digest: %v", byName, byDigest)
	}
}
