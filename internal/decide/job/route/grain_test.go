package route

import "testing"

func TestManyBatchesStillLeaveEverySlotAShortBand(t *testing.T) {
	for _, c := range []struct {
		bytes          int64
		batches, slots int
		least, most    int
	}{
		{5500 << 20, 700, 112, 112, 240},
		{5500 << 20, 3136, 112, 100, 120}, // any finer, and each block would be read several times
		{2 << 40, 4096, 3200, 16000, 22000},
	} {
		if got := len(bands(c.bytes, c.batches, c.slots, 1, make([]int64, 100_000))) + 1; got < c.least || got > c.most {
			t.Errorf("%+v: %d bands", c, got)
		}
	}
}
