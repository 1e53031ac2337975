package coordinator_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/sandbox/native"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
	api "github.com/twinstep/twinstep/proto/twinstep/v1/twinstepv1connect"
)

func TestAPackThatIsNamedWithAFalseSizeIsRefusedWhereverItStands(t *testing.T) {
	jailtest.Require(t, native.Probe())
	build := whole.Build{Function: "day", Every: 1}
	build.Executable = must(os.ReadFile(jailtest.Compile(t, "../../cmd/twinstep/testdata/river.c", "-static")))
	r := newRig(t, 1)
	must(r.AddProgram(r.ctx, "river", client.Program{Builds: map[string][]byte{"linux/amd64": build.Pack()}, MemoryBytes: 16 << 20, DiskBytes: 1 << 20}))
	web := r.web(&r.admin, nil)
	pack := must(spool.InputOfBytes([]byte(strings.Repeat("rain", content.MaxInlineBytes))))
	must(0, transfer.Upload(r.ctx, web, r.url(), content.Digest(pack.Content), int64(pack.Content.Size), pack))

	// The longer job enters the ledger first, and so gives the blob its size there.
	honest := &pb.NewJob{Name: "honest", Program: "river", Steps: 1, Files: []*pb.Mount{pack.Mount("rain")}}
	honest.Files[0].From = "."
	lying := proto.CloneOf(honest)
	lying.Name, lying.Steps = "lying", 2
	lying.Files[0].Pack.Size++
	submit := func(batch string, jobs ...*pb.NewJob) error {
		_, err := api.NewLabServiceClient(web, r.url()).Submit(r.ctx, &pb.SubmitRequest{Batch: batch, Jobs: jobs})
		return err
	}
	for _, named := range []bool{false, true} {
		if named {
			must(0, submit("first", honest))
		}
		for _, jobs := range [][]*pb.NewJob{{lying}, {honest, lying}} {
			if err := submit("second", jobs...); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "bytes, not") {
				t.Fatalf("with %d jobs, and the pack in the ledger (%v): %v", len(jobs), named, err)
			}
		}
	}
	must(r.Backup(r.ctx, filepath.Join(r.dir, "backup.tar")))
}
