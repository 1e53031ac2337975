package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func builtOn(outputs ...string) *pb.Spec {
	spec := Spec(Lasting, 9, 50)
	for _, name := range outputs {
		spec.Files = append(spec.Files, &pb.Mount{OutputOf: name, Pack: content.Of(nil)})
	}
	return spec
}

func TestAnAlarmReachesEveryJobThatWasBuiltOnTheOutput(t *testing.T) {
	y := newYard(t)
	colluder := Player{Kind: Lie, Step: 2500}
	a, b := y.join("bonnie", "b", colluder), y.join("clyde", "c", colluder)
	north, south, pool := y.join("north", "n", truthful), y.join("south", "s", truthful), y.join(game.Referee, "pool", truthful)
	run := func(batch string, index uint32, workers ...*ledger.Worker) {
		id := ledger.JobID{Batch: ledger.ReadBatch(y.Store, batch).Id, Index: index}
		y.Do(y.Grant(id, 0))
		y.finish(y.Job(id), workers...)
	}
	wrong := Spec(Lasting, 1, 5000)
	y.do(Stage("mon", nil, wrong, Spec(Lasting, 2, 50)))
	run("mon", 0, a, b)
	run("mon", 1, north, south)
	y.do(Stage("tue", nil, builtOn("mon/mon0"), builtOn("mon/mon1")))
	run("tue", 0, north, south)
	run("tue", 1, north, south)
	// These have not even started, and the first is reached in two ways.
	y.do(Stage("wed", nil, builtOn("tue/tue0", "mon/mon0"), builtOn("tue/tue1", "tue/tue0"), builtOn("tue/tue1")))

	y.audit(1)
	run("mon", 0, pool)
	var got []string
	for _, alarm := range ledger.ReadAlarms(y.Store, nil, nil) {
		got = append(got, fmt.Sprint(alarm.Job, "<", alarm.BuiltOn))
	}
	if !slices.Equal(got, []string{"mon0<", "tue0<mon/mon0", "wed0<mon/mon0", "wed1<tue/tue0"}) {
		t.Errorf("the alarms are %v", got)
	}
	run("wed", 0, north, south)
	if tue, wed := ledger.ReadBatch(y.Store, "tue"), ledger.ReadBatch(y.Store, "wed"); tue.Alarms != 1 || wed.Alarms != 2 {
		t.Errorf("the batches count %d and %d", tue.Alarms, wed.Alarms)
	}

	// A node may have checked these just before the alarm, or just before a drop.
	gone := builtOn("tue/tue1")
	gone.Files[0].Pack = content.Of(make([]byte, content.MaxInlineBytes+1))
	for name, spec := range map[string]*pb.Spec{"alarmed": builtOn("tue/tue0"), "gone": gone, "sound": builtOn("tue/tue1")} {
		if y.do(Stage(name, nil, spec)); (ledger.ReadBatch(y.Store, name) != nil) != (name == "sound") {
			t.Errorf("the batch that is built on what is %s was wrongly taken or refused", name)
		}
	}
}

func TestACopyOfAWholeBatchMustHaveLeftOutItsEarlierAlarms(t *testing.T) {
	y := newYard(t)
	a, b, pool := y.join("bonnie", "b", Player{Kind: Lie, Step: 2500}), y.join("clyde", "c", Player{Kind: Lie, Step: 2500}), y.join(game.Referee, "pool", truthful)
	y.do(Stage("mon", nil, Spec(Lasting, 1, 5000)))
	y.Do(y.Grant(monday, 0))
	y.finish(y.Job(monday), a, b)
	y.audit(1)
	y.finish(y.Job(monday), pool)
	isTaken := func(name string, copied *pb.Mount) bool {
		stage := Stage(name, nil, Spec(Lasting, 2, 50))
		stage.Jobs[0].Copied = []*pb.Mount{copied}
		y.do(stage)
		return ledger.ReadBatch(y.Store, name) != nil
	}
	if isTaken("unaware", &pb.Mount{OutputOf: "mon/"}) {
		t.Error("a copy that may hold the wrong output was taken")
	}
	if !isTaken("aware", &pb.Mount{OutputOf: "mon/", AlarmsLeftOut: 1}) {
		t.Error("a copy without the wrong output was refused")
	}
}

func TestTheLabsCopyOfAnOutputCountsAsUnreadToo(t *testing.T) {
	job := &ledgerpb.Job{
		Spec:   &pb.Spec{Files: []*pb.Mount{{Name: "table", Root: []byte{1}}, {Name: "restart", Root: []byte{2}}}},
		Copied: []*pb.Mount{{Name: "restart", Root: []byte{2}, OutputOf: "mon/a"}},
	}
	for read, want := range map[uint64]string{0b01: "mon/a", 0b10: ""} {
		if job.Result = (&pb.Result{Files: &pb.Files{MountsRead: read}}); ledger.Unread(job).GetOutputOf() != want {
			t.Errorf("after reading %b, it has left %v unread", read, ledger.Unread(job))
		}
	}
}
