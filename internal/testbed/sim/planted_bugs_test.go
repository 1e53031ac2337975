package sim

// A plantedBug is one replacement in one file of the real code.
type plantedBug struct{ name, file, right, wrong string }

var plantedBugs = []plantedBug{
	{
		"accept the dispute's winner", "game/accept.go",
		"if g.checksLacking(vouchers) > 0 ||", "if len(vouchers) == 0 || g.checksLacking(vouchers) > 0 && len(g.Job.Disputes) == 0 ||",
	},
	{
		"accept over an unrefuted attempt", "game/accept.go",
		"\t\tif first == nil {",
		"if Count(g.Job.Attempts, func(b *Attempt) bool { return Stands(g.Job, b) && !Differ(a, b) }) < 2 {\ncontinue\n}\nif first == nil {",
	},
	{
		"stop counting a worker that has lost its attempt", "game/heard.go",
		"!Trusted(a) && !a.Excused &&", "!Trusted(a) && !a.Excused && !Is(a, Closed) &&",
	},
	{
		"stop counting a worker that is late", "game/heard.go",
		"!Trusted(a) && !a.Excused &&", "!Trusted(a) && !a.Excused && !a.Late &&",
	},
	{
		"take a drift for its worker's word", "game/heard.go",
		"return AtFault(a) ||", "return a.Refuted == nil || AtFault(a) ||",
	},
	{
		"skip the fence on attempts", "ledger/attempt.go",
		"return h, ok && game.Granted(h.Attempt)", "return h, ok",
	},
	{
		"skip the fence on rounds", "ledger/attempt.go",
		"Awaited(h.Attempt) && h.Serial == serial", "Awaited(h.Attempt)",
	},
	{
		"skip the fence on leaders", "ledger/ledger.go",
		"term != 0 && term != e.Term", "term != 0 && term > e.Term",
	},
	{
		"blame on timeout", "ledger/ledger.go",
		"t.turn(h.Job).Silence(h.Attempt, c.Silence.Unjudged)",
		"blamed := h.Purpose != game.DeliveringEarly && !c.Silence.Unjudged\nif t.turn(h.Job).Silence(h.Attempt, c.Silence.Unjudged); blamed {\nt.edit.Convict(t.Worker(h.Worker).Member)\n}",
	},
	{
		"free a trace early, on the node", "messaging/nodeside/orders.go",
		"orders.Keep = append(orders.Keep, h.Id)",
		"if h.Job.Result == nil {\n\t\t\torders.Keep = append(orders.Keep, h.Id)\n\t\t}",
	},
	{
		"free a trace early, on the worker", "messaging/workerside/attempts.go",
		"over := !t.mentioned && t.id < o.Horizon", "over := !t.mentioned",
	},
	{
		"apply a verdict twice", "game/attempt.go",
		"Is(a, Ready) && a.Verdict == 0", "Is(a, Ready)",
	},
	{
		"forget on restart that a job is open", "ledger/attempt.go",
		"t.store.Set(openJobs.key().job(id), nil)", "",
	},
}

// subtleBugs need a rarer order of events than a night is sure to bring.
var subtleBugs = []plantedBug{
	{
		"accept while a run is under way", "game/accept.go",
		" || !allHeard(g.Job, vouchers) {", " {",
	},
	{
		"take silence for a refutation", "game/accept.go",
		"return a.Verdict != 0 || a.Refuted != nil", "return a.Verdict != 0 || a.Refuted != nil || a.Silent",
	},
	{
		"refute the absent side whatever the section shows", "game/absence.go",
		"!bytes.Equal(outline.Section(i), hash)", "!bytes.Equal(outline.Section(i), opened.Section(i))",
	},
	{
		"take the side that was evaded for silent", "game/dispute.go",
		"// One side has evaded", "left.Silent, right.Silent = true, true // One side has evaded",
	},
	{
		"let two attempts meet again", "game/dispute.go",
		"&& !haveMet(job, a, b) ", "",
	},
	{
		"call no witness when a dispute is evaded", "game/absence.go",
		"(unresponsive(a) || haveMet(job, a, witness))", "unresponsive(a)",
	},
	{
		"give both-wrong over an honest worker's head", "game/dispute.go",
		"AtFault(right) && !preceded", "AtFault(right) && (preceded || true)",
	},
	{
		"raise an alarm on the word of the new run", "game/recheck.go",
		"switch recheckers := t.recheckers(); {", "switch recheckers := t.recheckers(); {\ncase challenged(job):\nt.condemn(\"\")",
	},
	{
		"accept two parties of which neither was drawn", "game/accept.go",
		"if g.bothAtOnce() || slices.ContainsFunc(vouchers, Trusted) {", "if true {",
	},
	{
		"count a draw that was held before the root was logged", "game/accept.go",
		"case checked == nil || len(vouchers) == 0 || Differ(checked, vouchers[0]):",
		"case checked == nil && len(vouchers) > 1 && slices.Contains(vouchers, checker):\nlacking--\ncase checked == nil || len(vouchers) == 0 || Differ(checked, vouchers[0]):",
	},
	{
		"count a draw that was held for another root", "game/accept.go",
		"case checked == nil || len(vouchers) == 0 || Differ(checked, vouchers[0]):",
		"case checked != nil && len(vouchers) > 1 && Differ(checked, vouchers[0]) && slices.Contains(vouchers, checker):\nlacking--\ncase checked == nil || len(vouchers) == 0 || Differ(checked, vouchers[0]):",
	},
	{
		"forget a draw that came to nothing", "game/heard.go",
		"d.Attempt == 0 && !d.Excused {", "Owed(d) {",
	},
	{
		"let a party check itself", "ledger/draw.go",
		"return checked != nil && l.Independent(checked.Party, party) ||", "return checked != nil ||",
	},
	{
		"let another machine of its owner speak for a worker", "game/heir.go",
		"a.Worker == b.Worker && a.KeyChanges == b.KeyChanges", "a.Owner == b.Owner",
	},
	{
		"let a faked drift expose nobody", "game/wrong.go",
		"news := !a.Exposed &&", "news := !a.Exposed && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT &&",
	},
}

// closingBugs are the mistakes that closing, finishing and heirs invite. See journal/finishing.md.
var closingBugs = []plantedBug{
	{
		"let an heir keep the draw that checks its prefix", "game/heir.go",
		"earlier := WithID(job.Attempts, d.Attempt)",
		"if c := WithID(job.Attempts, d.Checks); c != nil && Partial(c) && SameMember(c, a) {\nd.Checks = a.Id\n}\nearlier := WithID(job.Attempts, d.Attempt)",
	},
	{
		"count a draw for a prefix that was never finished", "game/accept.go",
		"case slices.Contains(vouchers, checked) &&", "case (slices.Contains(vouchers, checked) || Partial(checked) && len(vouchers) > 1) &&",
	},
	{
		"take a finish for a replay", "game/replay.go",
		"return Trusted(a) && Stands(job, a) })", "return Trusted(a) && Stands(job, a) || Is(a, Finished) })",
	},
	{
		"give a closed attempt the opener's root, whatever its finish came to", "game/finish.go",
		"if !CommitmentOf(c).continues(closed) {", "if c = (&ledgerpb.Commit{Root: closed.ContinuedBy[0]}); false {",
	},
	{
		"blame a worker for the steps after its prefix", "game/steps.go",
		"return Is(a, Finished) && a.Refuted", "return false && a.Refuted",
	},
	{
		"never judge a prefix", "game/absence.go",
		"return (Committed(a) || Partial(a)) &&", "return Committed(a) &&",
	},
	{
		"let a false prefix cost nothing", "game/wrong.go",
		"news := !a.Exposed &&", "news := !a.Exposed && !Partial(a) &&",
	},
	{
		"let the longer prefix speak for the shorter", "game/heard.go",
		"		return Committed(a)\n", "return Committed(a) || Partial(a) && has(job, func(b *Attempt) bool { return len(PrefixOf(b)) > len(PrefixOf(a)) && !Differ(a, b) })\n",
	},
	{
		"let any root overrule a prefix", "game/wrong.go",
		"(Committed(a) || Replayed(job)) && refutable", "refutable",
	},
	{
		"let a cancel spare a false prefix", "game/heard.go",
		"(Committed(a) || Partial(a)) &&", "Committed(a) &&",
	},
	{
		"pay for a prefix", "game/standing.go",
		"&& !Is(a, Finished) ", "",
	},
	{
		"keep a finish whose machine has lost its trust", "trust/word.go",
		"len(attempts) > 0 && f.BadlyFinished(job)", "false",
	},
	{
		"suspect a finisher whose state never ends", "game/run.go",
		"case a.Finishes != 0:", "case false:",
	},
	{
		"let a refuted heir speak for the machine that it inherits from", "game/heard.go",
		"(sameWorker(a, b) || !Refuted(b) ||", "(true ||",
	},
}

// beliefBugs let a result rest on a machine that is found out. See journal/who-took-the-steps.md.
var beliefBugs = []plantedBug{
	{"forget the leavers", "game/steps.go", "for heir := a; heir.InheritedSections > 0; {", "for heir := a; false; {"},
	{"accept an earlier run of a machine that is found wrong", "ledger/vouchers.go", "t.fleet().FoundWrongSince(job, a) ||", ""},
	{"let a lie in a recall recall nothing", "game/wrong.go", "!(HoldsAccepted(job, a) && (", "!(("},
}

// The exhaustive search has one job, one leader and no messages, so it cannot find these.
var beyondTheSearch = []string{"skip the fence on leaders", "free a trace early, on the node", "free a trace early, on the worker"}

// A search is some of the ledger's tests, in one scope.
type search struct{ scope, tests string }

// lastFoundBy names the part of the search that finds a bug, where other parts take long before it. If that changes, all is searched.
var lastFoundBy = map[string]search{
	"forget a draw that came to nothing":                  {"three", "OrderOfMoves/^3_attempts#02$/^TTT$"},
	"take a drift for its worker's word":                  {"three", "OrderOfMoves/^3_attempts#01$/^TDT$"},
	"let a faked drift expose nobody":                     {"three", "OrderOfMoves/^3_attempts#01$/^DTT$"},
	"give both-wrong over an honest worker's head":        {"three", "OrderOfMoves/^3_attempts$/^TAB$"},
	"let another machine of its owner speak for a worker": {"quick", "OrderOfMoves/^3_attempts#02$/^TAA$"},
	"stop counting a worker that is late":                 {"quick", "OrderOfMoves/^3_attempts#01$/^TAA$"},
}
