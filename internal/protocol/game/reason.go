package game

// A Reason says why a job has a [Want].
type Reason uint8

const (
	// For runs by untrusted workers.
	NoRoot Reason = iota + 1
	Unchecked
	InDoubt
	OutputLost

	// For an heir, or a trusted worker.
	MemberUnheard

	// For a trusted worker.
	SavesTime
	AllMarked
	Upgraded
	ReplayRequested
	MayErrAlike
	TrustInDoubt
	TwoDefeated
	DrawnForReferee
	MuchTried
	LiarDrawnAgain
	Stonewalled
	Audit
	NoThirdParty
	NoPartyLeft
	OpponentLacking
	JudgedByOutput

	// For a block.
	Paused
	InputLost
	InputsDropped
	StartAwaited
	OutOfTries
	NobodyCanCheck
	NotRepeated
)

var reasons = [...]string{
	NoRoot:          "it has no root yet",
	Unchecked:       "its root has yet to be checked",
	InDoubt:         "its result is in doubt",
	OutputLost:      "its output must be computed again",
	MemberUnheard:   "a worker that was given the job has not been heard",
	SavesTime:       "a replay could save time",
	AllMarked:       "all who agree on it have drifted lately",
	Upgraded:        "its earlier runs were made before an upgrade",
	ReplayRequested: "its batch asks for a replay of every job",
	MayErrAlike:     "those who agree on it may be wrong in the same way",
	TrustInDoubt:    "the steps that a trusted worker took for it are in doubt",
	TwoDefeated:     "two parties could not finish it",
	DrawnForReferee: "the draw for its check fell to a trusted worker",
	MuchTried:       "many runs have not decided it",
	LiarDrawnAgain:  "a party whose run was refuted has had to be drawn again",
	Stonewalled:     "run after run has given a root, and then no answer",
	Audit:           "it is being audited",
	NoThirdParty:    "its result is in doubt, and there is no third party",
	NoPartyLeft:     "every party has run it",
	OpponentLacking: "a refuted run needs an opponent for its verdict",
	JudgedByOutput:  "only a trusted replay's output can bear out its result",
	Paused:          "its batch is paused",
	InputLost:       "its program or an input is lost",
	InputsDropped:   "its inputs have been dropped",
	StartAwaited:    "the leg before is being run again",
	OutOfTries:      "it has had all the runs that it may",
	NobodyCanCheck:  "no third party and no trusted worker can run it",
	NotRepeated:     "no trusted replay has given its output again",
}

// String returns words for people, about "it", the job.
func (r Reason) String() string { return reasons[r] }
