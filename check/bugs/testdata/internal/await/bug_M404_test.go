package await_test

import "testing"

// No site has yesterday. A job that names one millisecond of it, in a spelling of its own, must wait. The control names a whole second.
func TestBugM404(t *testing.T) {
	site := loaded(days(icebergDay, 0, 3))
	judge(t, []story{{"nobody has yesterday", site, site, map[string]string{
		"strftime(seen, '%d.%m.%Y %H.%M.%S.%g') = '04.01.2027 12.34.56.000'": bothLackYesterday,
		"strftime(seen, '%d.%m.%Y %H.%M.%S.%g') = '04.01.2027 12.34.56.789'": bothLackYesterday,
	}}}, waits)
}
