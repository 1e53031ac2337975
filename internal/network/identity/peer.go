package identity

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// A certificate's role is its subject's organizational unit, which only the CA writes.
const (
	roleNode   = "node"
	roleWorker = "worker"

	// The space keeps TLS clients from mistaking a node's common name for a host.
	nodeNamePrefix = "twinstep node "
)

// A Peer is the holder of a certificate: a node or a worker.
type Peer struct {
	Node        int // counted from 1; 0 for a worker
	Owner, Name string
	Key         ed25519.PublicKey // nil for a node
	Certificate []byte            // DER
}

// IsWorker reports whether p is a worker.
func (p Peer) IsWorker() bool { return p.Key != nil }

// PeerOf returns who is at the other end of a connection, or false if they
// showed no certificate. The connection must come from one of this package's
// configurations: it is their handshake that checks the certificate.
func PeerOf(cs *tls.ConnectionState) (Peer, bool) {
	if cs == nil || len(cs.PeerCertificates) == 0 {
		return Peer{}, false
	}
	peer, err := holder(cs.PeerCertificates[0])
	return peer, err == nil
}

// CheckWorker checks, offline and whatever the date, that the CA in caDER
// certified the worker in workerDER. It returns the worker and the CA's pin;
// whether that CA is the right one is for the caller to say. No byte of either
// certificate can be changed without the CA's key.
func CheckWorker(caDER, workerDER []byte) (Peer, Pin, error) {
	ca, err := parseCA(caDER)
	if err != nil {
		return Peer{}, Pin{}, err
	}
	cert, err := parseCanonical(workerDER)
	if err != nil {
		return Peer{}, Pin{}, fmt.Errorf("the worker's certificate: %w", err)
	}
	peer, err := certified(ca, cert)
	if err != nil {
		return Peer{}, Pin{}, err
	}
	if !peer.IsWorker() {
		return Peer{}, Pin{}, errors.New("the certificate is a node's, not a worker's")
	}
	return peer, pinOf(ca), nil
}

// certified returns the holder of cert if ca's key signed it.
func certified(ca, cert *x509.Certificate) (Peer, error) {
	if err := cert.CheckSignatureFrom(ca); err != nil {
		return Peer{}, fmt.Errorf("the certificate is not from this cluster's CA: %w", err)
	}
	return holder(cert)
}

// holder reads whom cert names, without checking who says so.
func holder(cert *x509.Certificate) (Peer, error) {
	subject := &cert.Subject
	if len(subject.OrganizationalUnit) == 1 {
		switch subject.OrganizationalUnit[0] {
		case roleNode:
			if node, err := strconv.Atoi(strings.TrimPrefix(subject.CommonName, nodeNamePrefix)); err == nil && node >= 1 {
				return Peer{Node: node, Certificate: cert.Raw}, nil
			}
		case roleWorker:
			if key, ok := cert.PublicKey.(ed25519.PublicKey); ok && len(subject.Organization) == 1 {
				return Peer{Owner: subject.Organization[0], Name: subject.CommonName, Key: key, Certificate: cert.Raw}, nil
			}
		}
	}
	return Peer{}, errors.New("the certificate names neither a node nor a worker")
}

func parseCA(der []byte) (*x509.Certificate, error) {
	ca, err := parseCanonical(der)
	if err == nil {
		err = ca.CheckSignatureFrom(ca)
	}
	if err != nil {
		return nil, fmt.Errorf("the CA's certificate: %w", err)
	}
	if key, ok := ca.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() {
		return nil, errors.New("the CA's key is not ECDSA P-256")
	}
	return ca, nil
}

func parseCanonical(der []byte) (*x509.Certificate, error) {
	want, err := canonical(der)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(der, want) {
		return nil, errors.New("it is not encoded as it was issued")
	}
	return x509.ParseCertificate(der)
}

// canonical returns the one encoding of a certificate that this package issues.
// Others verify too, and anyone can make them: (r, -s) is as good an ECDSA
// signature as (r, s), and crypto/x509 ignores whatever follows the signature.
func canonical(der []byte) ([]byte, error) {
	var cert struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
	}
	var sig struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(der, &cert); err != nil {
		return nil, errors.New("it is not a certificate")
	}
	if _, err := asn1.Unmarshal(cert.Signature.Bytes, &sig); err != nil {
		return nil, errors.New("its signature is not ECDSA")
	}
	if negated := new(big.Int).Sub(elliptic.P256().Params().N, sig.S); negated.Cmp(sig.S) < 0 {
		sig.S = negated
	}
	encoded, err := asn1.Marshal(sig)
	if err != nil {
		return nil, err
	}
	cert.Signature = asn1.BitString{Bytes: encoded, BitLength: 8 * len(encoded)}
	return asn1.Marshal(cert)
}

// checkWorkerKey refuses the Ed25519 keys of small order. Anyone can sign for
// one, so a cheat who enrolled with it could disown all evidence against it.
// X25519 detects exactly these points, once mapped to its curve (RFC 7748, 4.1).
func checkWorkerKey(key ed25519.PublicKey) error {
	if len(key) != ed25519.PublicKeySize {
		return fmt.Errorf("a worker's key has %d bytes, not %d", ed25519.PublicKeySize, len(key))
	}
	errWeak := errors.New("the worker's key is one that anyone can sign for")
	one := big.NewInt(1)
	p := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))

	bigEndian := slices.Clone(key)
	slices.Reverse(bigEndian)
	bigEndian[0] &= 0x7f // the sign of x
	y := new(big.Int).SetBytes(bigEndian)

	u := new(big.Int).Sub(one, y) // u = (1+y) / (1-y)
	if u.ModInverse(u.Mod(u, p), p) == nil {
		return errWeak
	}
	littleEndian := u.Mul(u, y.Add(y, one)).Mod(u, p).FillBytes(make([]byte, 32))
	slices.Reverse(littleEndian)

	point, err := ecdh.X25519().NewPublicKey(littleEndian)
	if err != nil {
		return err
	}
	anyScalar, err := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	if err != nil {
		return err
	}
	if _, err := anyScalar.ECDH(point); err != nil {
		return errWeak
	}
	return nil
}
