package asked

import (
	"fmt"
	"testing"
)

func TestAReportTellsWhatWasAskedFromWhatWasNot(t *testing.T) {
	r := Nothing()
	r.AddMissing("out")
	r.AddMissing("out/1")
	r.AddMissing("/tmp/lock")
	r.AddListed("data")
	r.AddTime("/obs")
	r = Parse(r.Bytes())
	got := fmt.Sprint(len(r), r.MayMiss("out/2"), r.MayMiss("/tmp/lock"), r.MayList("data"), r.MayKnowTime("/obs"), r.IsWhole(),
		r.MayMiss("data"), r.MayMiss("tmp/lock"), r.MayList("."), r.MayKnowTime("out"))
	if got != "5 true true true true true false false false false" {
		t.Error(got)
	}
}

func TestTooManyQuestionsOfOneKindStandForAllOfThatKind(t *testing.T) {
	r := Nothing()
	for i := range 1000 {
		r.AddTime(fmt.Sprint(i % maxOfKind))
		if r.AddMissing(fmt.Sprint("dump.", i)); len(r) > MaxLength || !r.MayMiss("dump.0") || r.MayMiss("override") != (i >= maxOfKind) {
			t.Fatalf("after %d names it is %x", i+1, r)
		}
	}
	if r.IsWhole() || !r.MayList(".") || r.MayMiss("/tmp/lock") || r.MayKnowTime("other") {
		t.Errorf("it is %x", r)
	}
}

func TestAJobWithNoReportMayHaveAskedAnything(t *testing.T) {
	for _, r := range []Report{nil, Join(Nothing(), nil), Parse([]byte{0, 0, 0, 0, 1}), Parse(Report{7, 0}.Bytes()), Parse(Report{7}.Bytes())} {
		if r.AddMissing("a"); !r.MayMiss("b") || !r.MayMiss("/b") || !r.MayList(".") || !r.MayKnowTime("b") || r.IsWhole() {
			t.Errorf("%x has not", r)
		}
	}
}
