package identity

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// MarkHeader is on a node's answers, and has the cluster's signed word on how far it has come. Callers send
// the latest back, so that the nodes can learn that all of their disks are old or empty.
const MarkHeader = "Twinstep-Mark"

const maxMarkBytes = 1024

// FormatMark puts in front of a mark all that its holder needs to tell which of two is the later.
func FormatMark(series string, number uint64, signed string) string {
	return fmt.Sprintf("%s.%d.%s", series, number, signed)
}

// LaterMark returns the mark to keep, of the one that is held and one that has just come.
// Answers may overtake each other. Text that could not be sent in a header counts as no mark.
func LaterMark(held, come string) string {
	parse := func(mark string) (series string, number uint64, ok bool) {
		parts := strings.Split(mark, ".")
		if len(parts) != 3 || len(mark) > maxMarkBytes || strings.ContainsFunc(mark, func(r rune) bool { return r <= ' ' || r > '~' }) {
			return "", 0, false
		}
		number, err := strconv.ParseUint(parts[1], 10, 64)
		return parts[0], number, err == nil
	}
	heldSeries, heldNumber, heldOK := parse(held)
	switch series, number, ok := parse(come); {
	case ok && (!heldOK || series != heldSeries || number >= heldNumber):
		return come
	case heldOK:
		return held
	}
	return ""
}

// MarkKey returns the secret with which nodes sign marks. Only nodes check them.
func (ca *CA) MarkKey() ([]byte, error) { return ca.derive("twinstep mark 1") }

// GateKey returns the secret from which nodes make the names of blobs in a site's cache, and its tickets.
func (ca *CA) GateKey() ([]byte, error) { return ca.derive("twinstep gate 1") }

// OperatorSecret returns the secret of an operator's token that every node makes alike, for an occasion that never comes again.
func (ca *CA) OperatorSecret(occasion string) (secret Secret, _ error) {
	key, err := ca.derive("twinstep operator 1 " + occasion)
	copy(secret[:], key)
	return secret, err
}

func (ca *CA) derive(purpose string) ([]byte, error) {
	secret, err := ca.key.Bytes()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, nil, purpose, sha256.Size)
}
