package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

// ErrWrongCluster means that a server is not a node of the pinned cluster.
// Trying that server again will not help.
var ErrWrongCluster = errors.New("the server is not a coordinator of the cluster that issued this token")

// ErrIntercepted is the [ErrWrongCluster] of a server that is no coordinator of any cluster.
var ErrIntercepted = fmt.Errorf("%w, or of any other. A proxy or firewall that opens TLS may be in the way: have it pass this address through", ErrWrongCluster)

const caNamePrefix = "twinstep cluster "

// Only browsers and the like read a node certificate's dates, and Apple's
// refuse one that lasts more than 825 days.
const (
	nodeBackdating = 30 * 24 * time.Hour
	// NodeLifetime counts from the node's start.
	NodeLifetime = 790 * 24 * time.Hour
)

// anyNodeName is in every node's certificate, for a proxy that checks one name for all its servers (deploy/nginx).
const anyNodeName = "node.twinstep.invalid"

// NodeTLS makes a fresh key and certificate for a node, counted from 1, and
// returns the three ways it uses them:
//
//   - api serves workers and clients. A client certificate is optional, but
//     must be from this CA if given.
//   - peerServer serves other nodes, and nobody else.
//   - peerClient dials other nodes.
//
// The hosts (names or addresses, with or without a port) matter only to
// programs that trust the CA in the ordinary way, such as curl.
func (ca *CA) NodeTLS(node int, hosts ...string) (api, peerServer, peerClient *tls.Config, err error) {
	cert, err := ca.certifyNode(node, hosts)
	if err != nil {
		return nil, nil, nil, err
	}
	// Naming the CA stops a browser from offering its user's other certificates.
	issuers := x509.NewCertPool()
	issuers.AddCert(ca.cert)

	// crypto/tls checks that the client holds its certificate's key. The
	// certificate is checked here, since crypto/tls would consult the clock.
	api = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*cert},
		NextProtos:   []string{"h2", "http/1.1"},
		ClientAuth:   tls.RequestClientCert,
		ClientCAs:    issuers,
		VerifyConnection: func(cs tls.ConnectionState) error {
			if len(cs.PeerCertificates) == 0 || cs.DidResume { // no ticket is issued before this check has passed
				return nil
			}
			_, err := certified(ca.cert, cs.PeerCertificates[0])
			return err
		},
	}
	peerServer = &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{*cert},
		ClientAuth:   tls.RequireAnyClientCert,
		VerifyConnection: func(cs tls.ConnectionState) error {
			return checkNode(ca.cert, cs.PeerCertificates[0])
		},
	}
	return api, peerServer, ClientTLS(ca.Pin(), cert), ca.shareTickets(api)
}

func (ca *CA) certifyNode(node int, hosts []string) (*tls.Certificate, error) {
	if node < 1 {
		return nil, fmt.Errorf("nodes are counted from 1, not %d", node)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{OrganizationalUnit: []string{roleNode}, CommonName: nodeNamePrefix + strconv.Itoa(node)},
		NotBefore:             now.Add(-nodeBackdating),
		NotAfter:              now.Add(NodeLifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
		DNSNames:              []string{anyNodeName},
	}
	for _, host := range hosts {
		if bare, _, err := net.SplitHostPort(host); err == nil {
			host = bare
		}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, err := ca.issue(template, key.Public())
	if err != nil {
		return nil, err
	}
	// The CA rides along, because a client knows only its pin.
	return &tls.Certificate{Certificate: [][]byte{leaf.Raw, ca.cert.Raw}, PrivateKey: key, Leaf: leaf}, nil
}

// ClientTLS returns a configuration that trusts the nodes of the pinned cluster
// and nobody else, whatever their host names and whatever the time. A worker
// passes its certificate; other clients pass nil.
func ClientTLS(pin Pin, cert *tls.Certificate) *tls.Config {
	config := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // replaced by VerifyConnection
		VerifyConnection: func(cs tls.ConnectionState) error {
			if cs.DidResume {
				return nil // no session is kept before this check has passed
			}
			chain := cs.PeerCertificates
			if issuer := chain[0].Issuer; !strings.HasPrefix(issuer.CommonName, caNamePrefix) {
				return fmt.Errorf("%w (its certificate is from %q)", ErrIntercepted, issuer)
			}
			if len(chain) != 2 || pinOf(chain[1]) != pin {
				return ErrWrongCluster
			}
			if err := checkNode(chain[1], chain[0]); err != nil {
				return fmt.Errorf("%w: %w", ErrWrongCluster, err)
			}
			return nil
		},
	}
	if cert != nil {
		// With Certificates instead, a certificate from another CA would be
		// left out silently, and the worker would wonder why it is a stranger.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }
	}
	return config
}

func checkNode(ca, cert *x509.Certificate) error {
	peer, err := certified(ca, cert)
	if err == nil && peer.IsWorker() {
		return errors.New("the certificate is a worker's, not a node's")
	}
	return err
}
