package cluster

import "testing"

func TestClustersThatDrawTheSameAddressesGetDifferentOnes(t *testing.T) {
	var claimed [2]*loopbackRange
	for i := range claimed {
		var err error
		if claimed[i], err = claimLoopback(loopbackRanges - 1); err != nil {
			t.Fatal(err)
		}
		defer claimed[i].claim.Close()
	}
	if claimed[0].addr(1) == claimed[1].addr(1) {
		t.Errorf("both have %s", claimed[0].addr(1))
	}
}
