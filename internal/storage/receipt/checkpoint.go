package receipt

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/twinstep/twinstep/internal/network/identity"
)

// A Checkpoint is the size and root hash of a cluster's receipt log at one moment.
type Checkpoint struct {
	tlog.Tree
	CA identity.Pin
	// Signed is the checkpoint as in c2sp.org/tlog-checkpoint.
	Signed string

	// These are set only if it has just come from the cluster. LogKey verifies it, as in
	// c2sp.org/signed-note. Proofs are for [Checkpoint.Extends], one for each earlier
	// checkpoint that the cluster was asked about.
	LogKey string
	Proofs [][]byte
}

// A log is named after its cluster's CA.
const originPrefix = "twinstep/"

// format returns the text that is signed.
func (c *Checkpoint) format() string {
	return fmt.Sprintf("%s%s\n%d\n%s\n", originPrefix, c.CA, c.N, c.Hash)
}

// ParseCheckpoint reads a checkpoint whose signature was checked before it was stored.
func ParseCheckpoint(signed string) (*Checkpoint, error) {
	c := &Checkpoint{Signed: signed}
	var pin, hash string
	_, scanErr := fmt.Sscanf(signed, originPrefix+"%s\n%d\n%s\n", &pin, &c.N, &hash)
	var pinErr, hashErr error
	c.CA, pinErr = identity.ParsePin(pin)
	c.Hash, hashErr = tlog.ParseHash(hash)
	if errors.Join(scanErr, pinErr, hashErr) != nil || c.N < 0 || !strings.HasPrefix(signed, c.format()+"\n") {
		return nil, errors.New("the checkpoint is malformed")
	}
	return c, nil
}

// OpenCheckpoint returns a checkpoint if the key that the CA certified for its log has
// signed it. Whether that CA is the right one is for the caller to say.
func OpenCheckpoint(signed string, caDER, logDER []byte) (*Checkpoint, error) {
	key, pin, err := identity.CheckLog(caDER, logDER)
	if err != nil {
		return nil, err
	}
	c, err := ParseCheckpoint(signed)
	if err != nil {
		return nil, err
	}
	verifier, logKey, err := verifierOf(pin, key)
	if err != nil {
		return nil, err
	}
	opened, err := note.Open([]byte(signed), note.VerifierList(verifier))
	if err != nil || c.CA != pin {
		return nil, errors.New("the cluster's log did not sign the checkpoint")
	}
	// A signed note may have further lines and signatures, and base64 has spare bits.
	signature := opened.Sigs[0].Base64
	if _, err := base64.StdEncoding.Strict().DecodeString(signature); err != nil || signed != fmt.Sprintf("%s\n— %s %s\n", c.format(), verifier.Name(), signature) {
		return nil, errors.New("the checkpoint has been altered")
	}
	c.LogKey = logKey
	return c, nil
}

func verifierOf(pin identity.Pin, key ed25519.PublicKey) (verifier note.Verifier, encoded string, err error) {
	if encoded, err = note.NewEd25519VerifierKey(originPrefix+pin.String(), key); err != nil {
		return nil, "", err
	}
	verifier, err = note.NewVerifier(encoded)
	return verifier, encoded, err
}

// Extends reports whether a proof from [Issuer.Checkpoint] shows that c's log begins
// with the whole of an earlier one.
func (c *Checkpoint) Extends(earlier *Checkpoint, proof []byte) bool {
	if c.CA != earlier.CA || len(proof)%tlog.HashSize != 0 {
		return false
	}
	var hashes tlog.TreeProof
	for hash := range slices.Chunk(proof, tlog.HashSize) {
		hashes = append(hashes, tlog.Hash(hash))
	}
	return earlier.N == 0 || tlog.CheckTree(hashes, c.N, c.Hash, earlier.N, earlier.Hash) == nil
}
