package game

// The arrows of an attempt's [State].
var (
	Miss, Bypass, Withdraw, Silence, Release = miss, bypass, withdraw, silence, release
	Close, Finish, Commit, Ask, Answer       = closeRun, finish, commit, ask, answer
)
