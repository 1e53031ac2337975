package coordinator

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A job that gathers a whole night lists every output, which is too much for one entry of the log. But
// the names are much alike, so such a proposal is deflated, behind a byte with which no message can begin.
const deflatedMark, maxInflatedBytes = "\x00", 8 * replica.MaxProposalBytes

func encode(p *ledgerpb.Proposal) ([]byte, error) {
	p.StateVersion = ledger.StateVersion
	data, err := proto.Marshal(p)
	if err != nil || len(data) <= replica.MaxProposalBytes {
		return data, err
	}
	if len(data) <= maxInflatedBytes {
		deflated := bytes.NewBufferString(deflatedMark)
		w, _ := flate.NewWriter(deflated, flate.DefaultCompression) // the level is valid
		_, err := w.Write(data)
		if err := errors.Join(err, w.Close()); err != nil || deflated.Len() <= replica.MaxProposalBytes {
			return deflated.Bytes(), err
		}
	}
	return nil, apierror.Invalid("its %d bytes are too many for one entry of the log; if a job lists very many outputs, gather them in two stages", len(data))
}

func decode(data []byte) (p *ledgerpb.Proposal, err error) {
	if deflated, is := bytes.CutPrefix(data, []byte(deflatedMark)); is {
		if data, err = io.ReadAll(flate.NewReader(bytes.NewReader(deflated))); err != nil {
			return nil, err
		}
	}
	p = new(ledgerpb.Proposal)
	return p, proto.Unmarshal(data, p)
}
