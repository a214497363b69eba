package await_test

import "testing"

// No site has yesterday. A job that names one millisecond of it, in a spelling of its own, must wait. The control names a whole second.
func TestBugM404(t *testing.T) {
	site := loaded(days(icebergDay, 0, 3))
	judge(t, []story{{"nobody has yesterday", site, site, map[string]string{
		"replace(seen::VARCHAR, ':', '') = '2027-01-04 123456+00'":     bothLackYesterday,
		"replace(seen::VARCHAR, ':', '') = '2027-01-04 123456.789+00'": bothLackYesterday,
	}}}, waits)
}
