package identity

import (
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

var testToken = Token{Nodes: []string{"lab.example:7400", "[::1]:7410", "10.0.0.3:7420"}, Pin: Pin{1, 2, 3}, Secret: Secret{4, 5, 6}}

func TestATokenIsOneWordThatRoundTrips(t *testing.T) {
	word := testToken.String()
	if !regexp.MustCompile(`^twinstep1_[a-z2-7]+$`).MatchString(word) {
		t.Errorf("%q is not a safe word", word)
	}
	if got, err := ParseToken(" " + word + "\r\n"); err != nil || !reflect.DeepEqual(got, testToken) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestADamagedTokenIsRefusedWithoutBeingQuoted(t *testing.T) {
	word := testToken.String()
	for i := range word {
		damaged := []string{word[:i], word[:i] + word[i+1:]}
		for _, typo := range "az7A-" {
			if byte(typo) != word[i] {
				damaged = append(damaged, word[:i]+string(typo)+word[i+1:])
			}
		}
		for _, s := range damaged {
			if _, err := ParseToken(s); err == nil || strings.Contains(err.Error(), word[70:80]) {
				t.Fatalf("%q: %v", s, err)
			}
		}
	}
}

func TestNamesAreSafeEverywhere(t *testing.T) {
	for _, name := range []string{"a", "0", "_", "Night-2.b_3", strings.Repeat("x", MaxNameBytes)} {
		if err := CheckName("batch", name); err != nil {
			t.Error(err)
		}
	}
	for _, name := range []string{"", ".", "..", "-rf", "a/b", `a\b`, "a b", "a\x00", "\x1b[2J", "é", "\xff", strings.Repeat("x", MaxNameBytes+1)} {
		if CheckName("batch", name) == nil {
			t.Errorf("%q passed", name)
		}
	}
}

// Whatever a decoder accepts has exactly one spelling.
func FuzzWords(f *testing.F) {
	for _, word := range []string{testToken.String(), NewSecret().String(), testToken.Pin.String(), "night-1"} {
		f.Add(word)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if token, err := ParseToken(s); err == nil && token.String() != strings.TrimSpace(s) {
			t.Errorf("token %q", s)
		}
		if secret, err := ParseSecret(s); err == nil && secret.String() != s {
			t.Errorf("secret %q", s)
		}
		if pin, err := ParsePin(s); err == nil && pin.String() != strings.ToLower(s) {
			t.Errorf("pin %q", s)
		}
		if CheckName("batch", s) == nil && (filepath.Base(s) != s || s == "..") {
			t.Errorf("name %q", s)
		}
	})
}

func TestSecretsAndPinsRoundTrip(t *testing.T) {
	secret := NewSecret()
	if got, err := ParseSecret(secret.String()); err != nil || got != secret || secret == NewSecret() || secret.Digest() == secret {
		t.Errorf("secret: %v", err)
	}
	if got, err := ParsePin(testToken.Pin.String()); err != nil || got != testToken.Pin {
		t.Errorf("pin: %v", err)
	}
}
