package blob

import (
	"bytes"
	"os"
	"testing"
	"time"
)

func TestACopyThatRotsUnreadIsReplaced(t *testing.T) {
	b := newSample(1, 1000)
	inCluster(t, 3, func(t *testing.T, m []*member) {
		for _, node := range m {
			node.put(t, b)
		}
		for _, node := range m[:2] {
			rot(t, node.store, b)
			time.Sleep(2 * scrubGap)
			if data, err := os.ReadFile(node.store.path(b.digest)); err != nil || !bytes.Equal(data, b.data) {
				t.Errorf("the copy is still rotten, or gone: %v", err)
			}
		}
	})
}
