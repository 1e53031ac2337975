package show

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestNoVerifiedLineIsShownTwiceWhenAJobInLegsEnds(t *testing.T) {
	var shown bytes.Buffer
	logs := Logs{Out: &terminal.Output{Writer: bufio.NewWriter(&shown)}}
	logs.Print(&client.Log{Origin: "the legs so far", Verified: true, InLegs: true, Stdout: &pb.Tail{Data: []byte("1\n2\n")}})
	logs.Print(&client.Log{Origin: "its output", Verified: true, Final: true, Stdout: &pb.Tail{Data: []byte("1\n2\n3\n")}})
	if shown.String() != "1\n2\n3\n" {
		t.Errorf("it has shown %q", shown.String())
	}
}
