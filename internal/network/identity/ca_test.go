package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/elliptic"
	"encoding/asn1"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"
	"testing"
)

func TestACASurvivesAConfigFile(t *testing.T) {
	c := newTestCluster(t)
	file, err := json.Marshal(struct{ CA *CA }{c.ca})
	if err != nil {
		t.Fatal(err)
	}
	var config struct{ CA *CA }
	if err := json.Unmarshal(file, &config); err != nil {
		t.Fatal(err)
	}
	api, _, _, err := config.CA.NodeTLS(1)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := handshake(t, api, ClientTLS(c.ca.Pin(), c.worker)); err != nil {
		t.Error(err)
	}
	mixed, _ := CA{cert: c.ca.cert, key: newTestCluster(t).ca.key}.MarshalText()
	if new(CA).UnmarshalText(mixed) == nil {
		t.Error("a certificate was accepted with another's key")
	}
}

func TestCheckWorkerNamesOnlyThisCAsWorkers(t *testing.T) {
	c, other := newTestCluster(t), newTestCluster(t)
	worker := c.worker.Certificate[0]
	peer, pin, err := CheckWorker(c.ca.Certificate(), worker)
	if err != nil || pin != c.ca.Pin() || peer.Owner != "alice" || peer.Name != "laptop" || !bytes.Equal(peer.Certificate, worker) {
		t.Errorf("%+v, %v, %v", peer, pin, err)
	}
	for name, pair := range map[string][2][]byte{
		"another CA":         {other.ca.Certificate(), worker},
		"a node":             {c.ca.Certificate(), c.api.Certificates[0].Certificate[0]},
		"the CA as a worker": {c.ca.Certificate(), c.ca.Certificate()},
		"a worker as the CA": {worker, worker},
	} {
		if _, _, err := CheckWorker(pair[0], pair[1]); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}

// disguises returns other encodings of a certificate, made without any key.
func disguises(der []byte) [][]byte {
	var cert struct {
		Signed, Algorithm asn1.RawValue
		Signature         asn1.BitString
		Extra             int `asn1:"optional"`
	}
	var sig struct{ R, S *big.Int }
	asn1.Unmarshal(der, &cert)
	asn1.Unmarshal(cert.Signature.Bytes, &sig)

	cert.Extra = 1
	padded, _ := asn1.Marshal(cert)
	cert.Extra = 0
	sig.S.Sub(elliptic.P256().Params().N, sig.S)
	cert.Signature.Bytes, _ = asn1.Marshal(sig)
	cert.Signature.BitLength = 8 * len(cert.Signature.Bytes)
	negated, _ := asn1.Marshal(cert)
	return [][]byte{padded, negated, append(slices.Clone(der), 0), der[:len(der)-1]}
}

func TestEveryByteOfBothCertificatesMatters(t *testing.T) {
	c := newTestCluster(t)
	for which, der := range [][]byte{c.ca.Certificate(), c.worker.Certificate[0]} {
		altered := disguises(der)
		for i := range der {
			for _, flip := range []byte{0x01, 0x80} {
				altered = append(altered, slices.Concat(der[:i], []byte{der[i] ^ flip}, der[i+1:]))
			}
		}
		for i, der := range altered {
			pair := [][]byte{c.ca.Certificate(), c.worker.Certificate[0]}
			pair[which] = der
			if _, _, err := CheckWorker(pair[0], pair[1]); err == nil {
				t.Errorf("certificate %d passed with alteration %d", which, i)
			}
		}
	}
}

func TestNoWorkerGetsAKeyThatAnyoneCanSignFor(t *testing.T) {
	c := newTestCluster(t)
	for _, key := range []string{
		"0100000000000000000000000000000000000000000000000000000000000000", // order 1
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // the same, not reduced
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // order 2
		"0000000000000000000000000000000000000000000000000000000000000080", // order 4
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", // order 8
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa", // order 8
	} {
		weak, _ := hex.DecodeString(key)
		// The danger is real: this signature needs no secret, and fits one message in eight or more.
		forged, fits := append([]byte{1}, make([]byte, 63)...), false
		for message := 0; message < 256 && !fits; message++ {
			fits = ed25519.Verify(weak, []byte{byte(message)}, forged)
		}
		if _, err := c.ca.CertifyWorker("alice", "laptop", weak); err == nil || !fits {
			t.Errorf("%s: forgeable %v, error %v", key, fits, err)
		}
	}
	if _, err := c.ca.CertifyWorker("alice", "laptop", []byte("short")); err == nil {
		t.Error("a short key was certified")
	}
}

func FuzzCheckWorker(f *testing.F) {
	c := newTestCluster(f)
	f.Add(c.ca.Certificate(), c.worker.Certificate[0])
	f.Fuzz(func(t *testing.T, caDER, workerDER []byte) {
		// Each fuzzing process has a CA of its own, so the seed may be another's.
		peer, _, err := CheckWorker(caDER, workerDER)
		if err == nil && (peer.Owner != "alice" || peer.Name != "laptop" || len(peer.Key) != ed25519.PublicKeySize) {
			t.Errorf("forged %+v", peer)
		}
	})
}

func FuzzUnmarshalCA(f *testing.F) {
	text, _ := newTestCluster(f).ca.MarshalText()
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var ca CA
		if ca.UnmarshalText(text) == nil {
			if _, _, _, err := ca.NodeTLS(1); err != nil {
				t.Errorf("accepted a CA that cannot sign: %v", err)
			}
		}
	})
}
