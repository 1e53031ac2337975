package release

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/note"
)

func newKey() (note.Signer, note.Verifier) {
	private, public, _ := note.GenerateKey(rand.Reader, "lab")
	signer, _ := note.NewSigner(private)
	verifier, _ := note.NewVerifier(public)
	return signer, verifier
}

func TestOnlyTheOperatorsPresentReleaseIsInstalled(t *testing.T) {
	const binary = "a program"
	signer, key := newKey()
	thief, _ := newKey()
	f, now := Follower{key, "v1.2.0", "10"}, time.Now()
	good := Release{Platform: Platform, Version: "v1.3.0", Rules: "11", Expires: now.Add(time.Hour)}
	open := func(signer note.Signer, edit func(*Release)) (Release, error) {
		r := good
		edit(&r)
		signed, err := r.Sign([]byte(binary), signer)
		if err != nil {
			t.Fatal(err)
		}
		return f.Open(signed, "11", now)
	}
	for name, edit := range map[string]func(*Release){
		"another platform": func(r *Release) { r.Platform = "plan9-386" },
		"other rules":      func(r *Release) { r.Rules = "10" },
		"expired":          func(r *Release) { r.Expires = now },
		"older":            func(r *Release) { r.Version = "v1.1.9" },
		"no version":       func(r *Release) { r.Version = "(devel)" },
	} {
		if _, err := open(signer, edit); err == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
	if _, err := open(thief, func(*Release) {}); err == nil {
		t.Error("another key was taken")
	}
	r, err := open(signer, func(*Release) {})
	if err != nil {
		t.Fatal(err)
	}

	dir := t.TempDir()
	path := filepath.Join(dir, "twinstep")
	for _, wrong := range []string{"", "a progran", binary + "!"} {
		err := r.Install(path, strings.NewReader(wrong))
		if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
			t.Errorf("%q gave %v, and left %v", wrong, err, left)
		}
	}
	if err := r.Install(path, strings.NewReader(binary)); err != nil || !r.IsAt(path) {
		t.Fatalf("the true binary: %v", err)
	}
	if os.WriteFile(path, []byte(binary+"!"), 0o700); r.IsAt(path) {
		t.Error("a file that has changed since is believed")
	}
}

func TestABuildWithNoVersionFollowsToNoOlderRules(t *testing.T) {
	signer, key := newKey()
	f, now := Follower{key, "(devel)", "10.12"}, time.Now()
	for rules, want := range map[string]bool{"7": false, "9.13": false, "10.9": false, "10.13": true, "11.12": true} {
		signed, err := Release{Platform: Platform, Version: "(devel)", Rules: rules, Expires: now.Add(time.Hour)}.Sign(nil, signer)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.Open(signed, rules, now); (err == nil) != want {
			t.Errorf("the rules %s gave %v", rules, err)
		}
	}
}
