package ledger

import (
	"bytes"
	"iter"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxVersions bounds the versions under one name.
const MaxVersions = 1000

// addProgram makes a version the one that its name stands for. Its bundle is kept
// for ever, since jobs, audits and evidence all name it by digest.
func (t *tx) addProgram(c *pb.Program) {
	versions := ReadVersions(t.store, c.Name)
	switch i := slices.IndexFunc(versions, func(p *pb.Program) bool { return bytes.Equal(p.Digest, c.Digest) }); {
	case i > 0:
		versions = slices.Delete(versions, i, i+1)
	case i == 0 || len(versions) >= MaxVersions:
		return
	default:
		t.useBlob(&pb.Content{Sha256: c.Digest, Size: c.Bundle.GetSize()}, c.Name)
	}
	latest := &pb.Program{Name: c.Name, Digest: c.Digest, Bundle: c.Bundle, AddedMs: t.nowMs}
	put(t.store, programs.key().name(c.Name), &ledgerpb.Versions{Programs: slices.Insert(versions, 0, latest)})
}

// ReadVersions returns the programs that have had this name, the latest first.
func ReadVersions(r Reader, name string) []*pb.Program {
	return get[ledgerpb.Versions](r, programs.key().name(name)).GetPrograms()
}

// ReadPrograms yields the versions of each name, from a page on.
func ReadPrograms(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Versions] {
	return scan[ledgerpb.Versions](r, programs.key(), page)
}
