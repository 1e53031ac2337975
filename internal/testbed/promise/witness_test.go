package promise

import (
	"errors"
	"testing"

	"github.com/twinstep/twinstep/client"
)

func TestOnlyARecallMayEndADownload(t *testing.T) {
	for end, allowed := range map[error]bool{
		&client.IncompleteError{Jobs: 2, Recalled: 1}:             true,
		&client.IncompleteError{Jobs: 2, Blocked: 1}:              true,
		&client.IncompleteError{Jobs: 2, Recalled: 1, Alarmed: 1}: false,
		&client.IncompleteError{Jobs: 2, Recalled: 1, Lost: 1}:    false,
		errors.New("a wrong digest"):                              false,
	} {
		var b Batch
		err := b.download(func(yield func(client.Output, error) bool) {
			_ = yield(client.Output{Job: "a", Data: []byte("state")}, nil) && yield(client.Output{}, end)
		})
		if (err == nil) != allowed || len(b.Downloads) != 1 || b.Downloads["a"] != digest([]byte("state")) {
			t.Errorf("after %q, it has %v and the error %v", end, b.Downloads, err)
		}
	}
}
