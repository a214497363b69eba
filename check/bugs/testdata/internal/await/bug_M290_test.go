package await_test

import "testing"

// No site has yesterday. A job that names one minute of it, in a spelling of its own, must wait. The control spells it with a colon.
func TestBugM290(t *testing.T) {
	const both = "a: seen_day=2027-01-04; c: seen_day=2027-01-04"
	site := loaded(days("seen_day=2006-01-02", 0, 3))
	judge(t, []story{{"nobody has yesterday", site, site, map[string]string{
		"strftime(seen, '%d.%m.%Y %H:%M') = '04.01.2027 12:34'": both,
		"strftime(seen, '%d.%m.%Y %H.%M') = '04.01.2027 12.34'": both,
	}}}, waits)
}
