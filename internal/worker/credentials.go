package worker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
)

// credentials are a worker's key and, once it has enrolled, its certificate.
type credentials struct {
	path string
	// enrolment tells one token and name from another: a certificate from
	// before either changed would speak for the wrong owner, name or cluster.
	enrolment   string
	key         ed25519.PrivateKey
	certificate []byte // DER, or nil
}

const enrolmentHeader = "Enrolment"

// loadCredentials returns what is on disk, or a new key if that is not whole.
func loadCredentials(cfg Config) *credentials {
	secret := cfg.Token.Secret.Digest()
	enrolment := sha256.Sum256(slices.Concat(cfg.Token.Pin[:], secret[:], []byte(cfg.Name)))
	c := &credentials{path: filepath.Join(cfg.Dir, "identity.pem"), enrolment: hex.EncodeToString(enrolment[:])}
	if !c.read() {
		_, c.key, _ = ed25519.GenerateKey(nil) // never fails
	}
	return c
}

func (c *credentials) read() bool {
	data, _ := os.ReadFile(c.path)
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return false
	}
	key, ok := pair.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return false
	}
	c.key = key
	// The header covers the certificate too. A node answers a damaged one by
	// breaking off the handshake, which looks like any other outage.
	if block, _ := pem.Decode(data); block.Headers[enrolmentHeader] == c.stamp(pair.Certificate[0]) {
		c.certificate = pair.Certificate[0]
	}
	return true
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

	draft := c.path + ".new"
	f, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = text.WriteTo(f)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		os.Remove(draft)
		return err
	}
	return os.Rename(draft, c.path)
}

func (c *credentials) forTLS() *tls.Certificate {
	return &tls.Certificate{Certificate: [][]byte{c.certificate}, PrivateKey: c.key}
}
