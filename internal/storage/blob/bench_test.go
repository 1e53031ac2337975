package blob

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"testing"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// BenchmarkTransfer uses real sockets, TLS and fsync, and new bytes every time.
func BenchmarkTransfer(b *testing.B) {
	for _, size := range []int64{64 << 10, 64 << 20} {
		for _, protocol := range []string{"h1", "h2"} {
			blob := newSample(1, size)
			var nodes []*node
			for range 3 {
				nodes = append(nodes, newNode(b, protocol == "h2"))
			}
			n := nodes[0]
			cluster := NewCluster(n.store, []string{nodes[1].URL, nodes[2].URL}, n.Client(), slog.New(slog.DiscardHandler))
			var serial uint64
			run := func(name string, stored bool, op func(b *testing.B) error) {
				b.Run(fmt.Sprintf("%s/%dKiB/%s", name, size>>10, protocol), func(b *testing.B) {
					b.SetBytes(size)
					b.ReportAllocs()
					for b.Loop() {
						b.StopTimer()
						for _, n := range nodes {
							must(b, n.store.lose(blob.digest))
						}
						serial++
						binary.BigEndian.PutUint64(blob.data, serial)
						blob.digest = sha256.Sum256(blob.data)
						if stored {
							must(b, n.store.Put(blob.digest, size, blob.reader()))
						}
						b.StartTimer()
						must(b, op(b))
					}
				})
			}
			run("upload", false, func(b *testing.B) error { return n.upload(b, blob) })
			run("download", true, func(b *testing.B) error {
				return transfer.Download(b.Context(), n.Client(), n.URL, blob.digest, size, io.Discard)
			})
			run("spread", true, func(b *testing.B) error { return cluster.Spread(b.Context(), blob.digest, size) })
			run("open", true, func(b *testing.B) error {
				f, err := n.store.Open(blob.digest)
				if err != nil {
					return err
				}
				return f.Close()
			})
		}
	}
}
