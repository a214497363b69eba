package lane

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// requests are like the lines of a web server's log.
var requests = column{"requests", Bytes, 0, func(r *rand.Rand, _ int, _ int64) any {
	word := func() string {
		return []string{"freight", "search", "api", "track", "orders", "invoice", "static", "depots", "account", "v2", "quote"}[r.IntN(1+r.IntN(11))]
	}
	return fmt.Sprintf("GET /%s/%s/%s?%s=%d&%s=%s HTTP/1.1 %d", word(), word(), word(), word(), r.IntN(1000), word(), word(), []int{200, 200, 304, 404}[r.IntN(4)])
}}

func TestDenseIsSmallerOnTextAndNeverLarger(t *testing.T) {
	for _, c := range append([]column{requests}, columns...) {
		b := makeBlock(rand.New(rand.NewPCG(1, 2)), 5000, c)
		tight, dense := len(roundTrip(t, b, Tight)), len(roundTrip(t, b, Dense))
		if dense > tight || c.name == requests.name && 13*dense > 10*tight {
			t.Errorf("%s: %d bytes, and %d if dense", c.name, tight, dense)
		}
	}
}

func TestDenseTextComesBackAtTheEdgesOfItsBlocks(t *testing.T) {
	line := makeBlock(rand.New(rand.NewPCG(1, 2)), 100, requests).Lanes[0].Data
	for _, size := range []int{1, 1023, 1024, 1025, denseBlock + 1} {
		text := bytes.Repeat(line, 1+size/len(line))[:size]
		coded, err := condense(text)
		if err != nil {
			t.Fatal(err)
		}
		if back, err := dilute(coded); err != nil || !bytes.Equal(back, text) {
			t.Errorf("%d bytes came back as %d: %v", size, len(back), err)
		}
		if _, err := dilute(coded[:len(coded)/2]); err == nil {
			t.Errorf("half of the code for %d bytes was taken for all", size)
		}
	}
}

// FuzzDense checks that any text comes back, and that no code makes the library panic or hang.
func FuzzDense(f *testing.F) {
	text := makeBlock(rand.New(rand.NewPCG(1, 2)), 20, requests).Lanes[0].Data
	coded, _ := condense(text)
	f.Add(text)
	f.Add(coded)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = dilute(data)
		if coded, err := condense(data); err == nil {
			if back, err := dilute(coded); err != nil || !bytes.Equal(back, data) {
				t.Errorf("%d bytes came back as %d: %v", len(data), len(back), err)
			}
		}
	})
}
