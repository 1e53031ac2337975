package lossy_test

import (
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/lossy"
	"github.com/twinstep/twinstep/internal/worker"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type counter struct {
	worker.Link
	reports, ordersLeft int
}

func (c *counter) Send(*pb.Report) error {
	c.reports++
	return nil
}

func (c *counter) Receive() (*pb.Orders, error) {
	if c.ordersLeft == 0 {
		return nil, io.EOF
	}
	c.ordersLeft--
	return &pb.Orders{}, nil
}

func TestEachDirectionLosesItsShareSilently(t *testing.T) {
	const messages, slack = 10_000, 400 // ten standard deviations
	for _, p := range []float64{0, 0.2, 1} {
		inner := &counter{ordersLeft: messages}
		link := lossy.Wrap(p)(inner)
		for range messages {
			if err := link.Send(&pb.Report{}); err != nil {
				t.Fatal(err)
			}
		}
		orders := 0
		for _, err := link.Receive(); err == nil; _, err = link.Receive() {
			orders++
		}
		want := int((1 - p) * messages)
		if max(orders, inner.reports) > want+slack || min(orders, inner.reports) < want-slack {
			t.Errorf("at %v, %d reports and %d orders got through, want about %d", p, inner.reports, orders, want)
		}
	}
}
