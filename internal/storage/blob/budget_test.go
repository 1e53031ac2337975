package blob

import (
	"crypto/rand"
	"io"
	"os"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/storage/quota"
)

func TestACorruptCopyMakesWayOnlyForASoundOne(t *testing.T) {
	b := newSample(1, 9*unit)
	for _, othersAreSound := range []bool{true, false} {
		inCluster(t, 3, func(t *testing.T, m []*member) {
			m = []*member{{Cluster: NewCluster(newStore(t), m[0].peers, m[0].client, m[0].log)}, m[1], m[2]} // the first does not run, so that its disk can be changed
			shrink(m[0].store)
			for i, node := range m {
				if node.put(t, b); i == 0 || !othersAreSound {
					rot(t, node.store, b)
				}
			}
			_, err := m[0].store.Open(b.digest)
			wantError(t, err, transfer.ErrMissing)
			err = m[0].Fetch(t.Context(), b.digest)
			_, gone := os.Stat(m[0].store.path(b.digest) + corruptSuffix)
			if (err == nil) != othersAreSound || (gone != nil) != othersAreSound {
				t.Errorf("the others are sound: %v. The fetch gave %v, and the corrupt copy %v", othersAreSound, err, gone)
			}
		})
	}
}

func TestTemporaryFilesAndReplaysLeaveTheLedgersReserve(t *testing.T) {
	s := newStore(t)
	free := shrink(s)
	f, err := os.CreateTemp(s.DraftsDir(), "")
	must(t, err)
	defer f.Close()
	for err == nil && free() > 0 {
		_, err = io.CopyN(quota.File{File: f, Budget: s.AllowTemporary}, rand.Reader, unit)
	}
	if wantError(t, err, ErrFull); free() != 2 {
		t.Errorf("it has left %d units free", free())
	}
}

func TestATemporaryFileThatDoesNotFitPushesNoUploadOut(t *testing.T) {
	s, b := newStore(t), newSample(1, unit)
	shrink(s)
	must(t, send(s, "lab", b))
	_, err := s.AllowTemporary(20 * unit)
	if wantError(t, err, ErrFull); !holds(s, b) {
		t.Error("the lab's upload is gone")
	}
}
