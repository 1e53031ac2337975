package worker

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// credentials are a worker's key and, once it has enrolled, its certificate.
type credentials struct {
	wasSaved   bool // by a worker, though perhaps for another enrolment
	path, name string
	// enrolment tells one token and name from another: a certificate from
	// before either changed would speak for the wrong owner, name or cluster.
	enrolment   string
	key         ed25519.PrivateKey
	certificate []byte // DER, or nil
	// own becomes the volunteer's own join token, if the worker was given an invitation.
	own identity.Token
}

const (
	enrolmentHeader = "Enrolment"
	// OwnTokenFile is where in its directory a volunteer's worker keeps the volunteer's own join token.
	OwnTokenFile = "owner.token"
)

// loadCredentials returns what is on disk, or a new key if that is not whole.
func loadCredentials(cfg Config) *credentials {
	c := &credentials{path: filepath.Join(cfg.Dir, "identity.pem"), own: loadOwnToken(cfg)}
	data, _ := os.ReadFile(c.path)
	c.wasSaved = bytes.Contains(data, []byte(enrolmentHeader))
	pair, _ := tls.X509KeyPair(data, data)
	var saved bool
	if c.key, saved = pair.PrivateKey.(ed25519.PrivateKey); !saved {
		_, c.key, _ = ed25519.GenerateKey(nil) // never fails
	}
	host, _ := os.Hostname()
	c.name = cmp.Or(cfg.Name, defaultName(host, c.key))
	secret := cfg.Token.Secret.Digest()
	enrolment := sha256.Sum256(slices.Concat(cfg.Token.Pin[:], secret[:], []byte(c.name)))
	c.enrolment = hex.EncodeToString(enrolment[:])
	// The header covers the certificate too. A node answers a damaged one by
	// breaking off the handshake, which looks like any other outage.
	if block, _ := pem.Decode(data); saved && block.Headers[enrolmentHeader] == c.stamp(pair.Certificate[0]) {
		c.certificate = pair.Certificate[0]
	}
	return c
}

// loadOwnToken returns the token that an earlier invitation to this cluster was exchanged
// for, or one with a new secret.
func loadOwnToken(cfg Config) identity.Token {
	own := cfg.Token
	own.Secret = identity.NewSecret()
	text, _ := os.ReadFile(filepath.Join(cfg.Dir, OwnTokenFile))
	if saved, err := identity.ParseToken(string(text)); err == nil && saved.Pin == own.Pin {
		own.Secret = saved.Secret
	}
	return own
}

// defaultName stays the same for as long as the worker's directory and its host do.
func defaultName(host string, key ed25519.PrivateKey) string {
	host, _, _ = strings.Cut(host, ".")
	if identity.CheckName("worker", host) != nil {
		host = "worker"
	}
	return fmt.Sprintf("%.64s-%.4x", host, key.Public())
}

func (c *credentials) stamp(certificate []byte) string {
	sum := sha256.Sum256(slices.Concat([]byte(c.enrolment), certificate))
	return hex.EncodeToString(sum[:16])
}

// save replaces the file atomically. If a crash loses the rename, the worker
// enrols again.
func (c *credentials) save() error {
	keyDER, err := x509.MarshalPKCS8PrivateKey(c.key)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	pem.Encode(&text, &pem.Block{Type: "PRIVATE KEY", Headers: map[string]string{enrolmentHeader: c.stamp(c.certificate)}, Bytes: keyDER})
	pem.Encode(&text, &pem.Block{Type: "CERTIFICATE", Bytes: c.certificate})
	return keepSecret(c.path, text.Bytes())
}

// keepSecret writes a file that a power cut must not take back. Without its key, a worker cannot answer for any of its roots.
func keepSecret(path string, data []byte) error {
	if err := durable.Replace(path, data, 0o600); err != nil {
		return err
	}
	return durable.SyncDirIfAble(filepath.Dir(path))
}

func (c *credentials) forTLS() *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{c.certificate}, PrivateKey: c.key}
}
