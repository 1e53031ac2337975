// Package lossy rehearses a bad network, by losing a worker's messages.
package lossy

import (
	"math/rand/v2"

	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Wrap makes a link lose each report, and separately each of the orders, with
// probability p. Neither end is told.
func Wrap(p float64) func(worker.Link) worker.Link {
	return func(inner worker.Link) worker.Link { return link{inner, p} }
}

type link struct {
	worker.Link
	p float64
}

func (l link) lose() bool { return rand.Float64() < l.p }

func (l link) Send(report *pb.Report) error {
	if l.lose() {
		return nil
	}
	return l.Link.Send(report)
}

func (l link) Receive() (*pb.Orders, error) {
	for {
		orders, err := l.Link.Receive()
		if err != nil || !l.lose() {
			return orders, err
		}
	}
}
