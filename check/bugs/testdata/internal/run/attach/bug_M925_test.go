package attach_test

import "testing"

// An attached folder gains a file that spells its column with a dotted capital, as Turkish does.
func TestBugM925(t *testing.T) {
	w := start(t)
	w.write("scans/a.csv", "id,il\n1,Van\n")
	w.Do("b", "attach", "scans", w.shared+"/scans")
	w.write("scans/b.csv", "id,IL\n2,Kars\n")
	w.counts(countScans, 2) // the control
	w.write("scans/c.csv", "id,İl\n3,Rize\n")
	w.counts(countScans, 3)
}

// Shows as: have one name in lower case
