package main

import (
	"strings"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAHoldThatWasLiftedAtOnceIsSaidToBe(t *testing.T) {
	if said := holdInForce(&pb.Worker{}); !strings.Contains(said, "reinstated") {
		t.Errorf("a worker that was drained and then reinstated is %q", said)
	}
}
