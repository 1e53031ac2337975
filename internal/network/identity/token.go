package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"slices"
	"strings"
)

// Lower-case base32 needs no quoting in a shell, a URL or YAML, and a double
// click selects all of it.
var wordEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// decodeWord refuses what base32 lets pass: line breaks, and spare bits at the end.
func decodeWord(s string) ([]byte, bool) {
	b, err := wordEncoding.DecodeString(s)
	return b, err == nil && wordEncoding.EncodeToString(b) == s
}

// A Secret is what a token's holder proves itself with. Requests carry it as
// "Authorization: Bearer " followed by its String.
type Secret [32]byte

// NewSecret returns a random secret.
func NewSecret() Secret {
	var s Secret
	rand.Read(s[:]) // never fails
	return s
}

// String returns the secret as one word.
func (s Secret) String() string { return wordEncoding.EncodeToString(s[:]) }

// ParseSecret is the inverse of [Secret.String].
func ParseSecret(word string) (Secret, error) {
	b, ok := decodeWord(word)
	if !ok || len(b) != len(Secret{}) {
		return Secret{}, errors.New("malformed secret")
	}
	return Secret(b), nil
}

// Digest is what the ledger stores, so that a backup opens no door. A secret
// is random, not a password, so a fast hash is enough.
func (s Secret) Digest() [32]byte { return sha256.Sum256(s[:]) }

// A Token is all that is needed to connect to a cluster. What its holder may
// do there is in the ledger, under the secret's digest.
type Token struct {
	Nodes  []string // host:port
	Pin    Pin
	Secret Secret
}

const (
	tokenPrefix   = "twinstep1_" // the digit is the format's version
	maxTokenBytes = 8 << 10
)

// String returns the token as one word: a prefix that secret scanners can look
// for, then the pin, the secret, the nodes and a checksum.
func (t Token) String() string {
	b := slices.Concat(t.Pin[:], t.Secret[:], []byte(strings.Join(t.Nodes, ",")))
	return tokenPrefix + wordEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// ParseToken is the inverse of [Token.String]; it ignores surrounding space.
// Its errors never quote s, which may be a nearly whole secret.
func ParseToken(s string) (Token, error) {
	s = strings.TrimSpace(s)
	if s == "" {
		return Token{}, errors.New("the token is empty")
	}
	word, ok := strings.CutPrefix(s, tokenPrefix)
	if !ok || len(s) > maxTokenBytes {
		return Token{}, fmt.Errorf("not a token: a token is one word that starts with %q, as in the file admin.token or the output of `twinstep owner add`", tokenPrefix)
	}
	const pinEnd, secretEnd = len(Pin{}), len(Pin{}) + len(Secret{})
	b, ok := decodeWord(word)
	end := len(b) - crc32.Size
	if !ok || end < secretEnd || binary.BigEndian.Uint32(b[end:]) != crc32.ChecksumIEEE(b[:end]) {
		return Token{}, errors.New("the token is cut short or mistyped: copy it again, whole and on one line")
	}
	t := Token{
		Nodes:  strings.Split(string(b[secretEnd:end]), ","),
		Pin:    Pin(b[:pinEnd]),
		Secret: Secret(b[pinEnd:secretEnd]),
	}
	for _, node := range t.Nodes {
		if _, _, err := net.SplitHostPort(node); err != nil {
			return Token{}, fmt.Errorf("the token names the coordinator %.80q, which is not HOST:PORT", node)
		}
	}
	return t, nil
}
