// Package trust says whose word counts, and what a worker, its owner and its party lose when it is found wrong.
// It reads records and decides. The ledger acts on that.
//
// Colluders get a wrong result accepted only by a gamble. One of them commits a false root, and hopes that the
// party that is drawn to check it is an accomplice. That is nearly always a job's first root. The drawn party takes
// no risk by agreeing with a false root, but it cannot start a gamble itself.
//
// The draw bounds the chance that a gamble is won. [Penalties] bounds how many there are. A lost gamble is exposed,
// and puts its party in doubt. A result is recalled if it rests on a check of a party in doubt, so that party can
// win nothing more by one draw. An invited party is always in doubt, because its volunteers can take a fresh name
// for every gamble. Doubt is not blame, and it costs no runs while other parties start the jobs.
//
// finding.go says which row of that table applies, and word.go whose word still counts afterwards.
package trust

// A Finding is what the referee has shown of one attempt.
type Finding int

const (
	// Exposed is wrong where a delivery need not look, so an accomplice could have had it accepted. The program may yet prove to be the cause.
	Exposed Finding = iota
	// ExposedInExecutable needs no verdict, since an executable cannot drift.
	ExposedInExecutable
	// ExposedAsDrift has a drift verdict. A liar can feign one byte for byte, so it reaches as far as a fault.
	ExposedAsDrift
	// DriftAfterExposure is the same, when the verdict comes second.
	DriftAfterExposure
	// Inherited is wrong in steps that another machine of its owner took. That one's prefix is exposed, but the draw was for the heir.
	// Its results are recalled too, or it could keep what it has won, and make each further gamble as the heir of a fresh name.
	Inherited
	// Unjudged is exposed, and its trace has gone before a verdict. Silence must not earn a liar a shorter recall.
	Unjudged
	// Convicted is exposed, and has a fault verdict.
	Convicted
	// ConvictedLate has a fault verdict in a recall or a late run, though it holds the accepted root.
	ConvictedLate
	// ShownDrift has drifted in its first stretch, and HiddenDrift later.
	ShownDrift
	HiddenDrift
	// SharedWrongRoot is exposed, and another owner has its root. No hardware fault explains that, even in a checker.
	SharedWrongRoot
	// WrongResult holds an accepted root that is refuted, and no drift explains it.
	WrongResult
	// WrongResultOrDrift is the same in a step function, with no verdict. Two honest machines may have drifted alike, or been framed.
	WrongResultOrDrift
	// WrongResultOrChance is the same in a job that is [game.Unsure]. Nobody is blamed, but colluders must not gamble for nothing there.
	WrongResultOrChance
	// WrongStepInResult has had its verdict after its owner was spared for the result.
	WrongStepInResult
)

// Penalties is the whole of what each finding costs. A fault verdict also convicts its worker, as package roster says.
var Penalties = [...]Penalty{
	Exposed:             {Word: EarlierRuns, Untrusted: true, Worker: Latest, Party: IfItGambled},
	ExposedInExecutable: {Word: EarlierRuns, Untrusted: true, Worker: All, Party: IfItGambled},
	ExposedAsDrift:      {Word: EarlierRuns, Mark: ForGood, Worker: All, Party: IfItGambled},
	DriftAfterExposure:  {Mark: ForGood, Worker: All},
	Inherited:           {Worker: All, Party: IfItGambled},
	Unjudged:            {Word: AllRuns, Untrusted: true, Worker: All},
	Convicted:           {Worker: All},
	ConvictedLate:       {Worker: AllLater, Party: SpoiltRecall},
	ShownDrift:          {Mark: Watched},
	HiddenDrift:         {Mark: ForGood},
	SharedWrongRoot:     {Party: Gambles},
	WrongResult:         {Owner: Suspended, Worker: All, Party: LastDay},
	WrongResultOrDrift:  {Owner: Doubted, Mark: FromNowOn, Worker: All, Party: LastDay},
	WrongResultOrChance: {Owner: Unconfirmed, Worker: All, Party: LastDay},
	WrongStepInResult:   {Owner: Suspended},
}

// A Penalty is one row of [Penalties]. A zero field costs nothing.
type Penalty struct {
	Word   Word
	Owner  Sanction
	Mark   Mark
	Worker Reach
	Party  PartyReach
	// Untrusted takes the operator's trust away. The worker could otherwise replay its own results again, with the same fault.
	Untrusted bool
}

// afterAcceptance returns the penalty for a wrong root that came too late to be accepted, and so was no gamble. Its recalls
// let other work go first. Otherwise a party could spend one worker after another on such lies to keep a batch from ending,
// and on bad hardware each wave of recalls would start the next.
func (p Penalty) afterAcceptance() Penalty {
	switch p.Worker {
	case Latest:
		p.Worker = Provisional
	case All:
		p.Worker = AllLater
	}
	if p.Party = 0; p.Word == EarlierRuns { // which each exposure has once
		p.Party = SpoiltRecall
	}
	return p
}

// A Word says which of a worker's runs can no longer end a recall.
type Word int

const (
	EarlierRuns Word = iota + 1
	AllRuns          // until the operator reinstates it
)

// A Sanction is what happens to an owner, until the operator resumes it. Stopping only the worker would let it go on with its others.
type Sanction int

const (
	Unconfirmed Sanction = iota + 1 // no report believes its earlier word
	Doubted                         // also, none of its machines is trusted, and nothing rests on such owners alone
	Suspended                       // it gets no work
)

// A Mark says for how long a worker may share a drift with another (drift.go). Its first has its [Replays] recalled.
type Mark int

const (
	Watched   Mark = iota + 1 // for some results, and its [Alike] results are recalled
	ForGood                   // and its [Alike] results are recalled
	FromNowOn                 // for good, but third parties and not replays check its earlier results
)

// A Reach says which of a worker's accepted results are recalled.
type Reach int

const (
	Replays     Reach = iota + 1 // its trusted replays of step functions, however old
	Alike                        // those within its mark that rest on marked workers alone
	Provisional                  // all, once the program is not found to be the cause
	Latest                       // the last [RecalledOfWorker] within a day, and the rest once the program is not found to be the cause
	All                          // all, however old, since it may have won a gamble at any time
	AllLater                     // the same, after other work, which gives the operator time to reinstate it
)

// A PartyReach says what happens to a worker's party.
type PartyReach int

const (
	Gambles      PartyReach = iota + 1 // it is in doubt, and the results that it has started since that root are recalled
	IfItGambled                        // the same if a party was drawn to check the root, and in the owner's former parties too
	LastDay                            // it is in doubt, and its last [RecalledOfParty] results within a day are recalled
	SpoiltRecall                       // after a second one, it ranks last for recalls
)

// journal/doubt.md has the figures behind these.
const (
	// ResultsPerGamble is for how many of its accepted results a party is in doubt.
	ResultsPerGamble = 2500
	RecalledOfWorker = 256
	RecalledOfParty  = 4096
	// DayMs is counted from when the wrong root was committed, and not from when that was found, since a check may take days.
	DayMs = 24 * 60 * 60 * 1000
)
