package identity

import (
	"crypto/ed25519"
	"slices"
)

// SignEnrolment returns a worker's public key, and proof that whoever enrols it
// holds the private one. Public keys appear in evidence, so without the proof
// anyone with a join token could enrol as the holder of another's key.
func SignEnrolment(key ed25519.PrivateKey, token Secret, name string) (public ed25519.PublicKey, signature []byte) {
	digest := token.Digest()
	return key.Public().(ed25519.PublicKey), ed25519.Sign(key, enrolmentMessage(digest[:], name))
}

// EnrolmentSigned checks what [SignEnrolment] returned.
func EnrolmentSigned(key ed25519.PublicKey, tokenDigest []byte, name string, signature []byte) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, enrolmentMessage(tokenDigest, name), signature)
}

func enrolmentMessage(tokenDigest []byte, name string) []byte {
	return slices.Concat([]byte("twinstep enrolment 1\n"), tokenDigest, []byte(name))
}
