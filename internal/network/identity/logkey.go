package identity

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
)

// roleLog is not a [Peer]: its certificate opens no connection.
const roleLog = "receipt log"

// LogKey returns the key that signs the receipt log's checkpoints, and a certificate
// for it in DER. The key is derived from the CA's, so every node has the same one, and
// there is no other secret to keep.
func (ca *CA) LogKey() (key ed25519.PrivateKey, der []byte, err error) {
	secret, err := ca.key.Bytes()
	if err != nil {
		return nil, nil, err
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "twinstep receipt log 1", ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	key = ed25519.NewKeyFromSeed(seed)
	cert, err := ca.issue(&x509.Certificate{
		Subject:               pkix.Name{OrganizationalUnit: []string{roleLog}, CommonName: "twinstep receipt log"},
		NotBefore:             always,
		NotAfter:              forever,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageCodeSigning},
		BasicConstraintsValid: true,
	}, key.Public())
	if err != nil {
		return nil, nil, err
	}
	return key, cert.Raw, nil
}

// CheckLog is [CheckWorker] for the certificate of the receipt log's key.
func CheckLog(caDER, logDER []byte) (ed25519.PublicKey, Pin, error) {
	ca, err := parseCA(caDER)
	if err != nil {
		return nil, Pin{}, err
	}
	cert, err := parseCanonical(logDER)
	if err == nil {
		err = cert.CheckSignatureFrom(ca)
	}
	if err != nil {
		return nil, Pin{}, fmt.Errorf("the log's certificate: %w", err)
	}
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || !slices.Equal(cert.Subject.OrganizationalUnit, []string{roleLog}) {
		return nil, Pin{}, errors.New("the certificate is not the receipt log's")
	}
	return key, pinOf(ca), nil
}
