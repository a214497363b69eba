package sim

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/lab/garble"
	"braid/internal/lab/tier"
	"braid/internal/mesh"
)

// mishear changes a message at random, as it comes off the wire. What its Check
// refuses would break the stream, so only what passes is delivered.
func mishear[M interface{ Check() error }](message *M, rng *rand.Rand) {
	var heard M
	wire, _ := mesh.Codec{}.Marshal(message)
	if (mesh.Codec{}).Unmarshal(wire, &heard) != nil {
		return
	}
	if garble.Fields(&heard, rng.Uint64()); heard.Check() == nil {
		*message = heard
	}
}

var panicker = regexp.MustCompile(`(?s)^at \S+ panic: .*?\npanic\(.*?\nbraid/internal/(sim|job|lead)\.`)

// FuzzPeers garbles the orders, reports, bulletins and news of whole runs. The
// jobs may then hang or go wrong, and the model may stumble, but no decider may panic.
func FuzzPeers(f *testing.F) {
	tier.Slow(f)
	for seed := range uint64(100) {
		f.Add(seed, seed)
	}
	f.Fuzz(func(t *testing.T, seed, draw uint64) {
		violation := playGarbled(seed, draw)
		if in := panicker.FindStringSubmatch(violation); in != nil && in[1] != "sim" {
			t.Error(violation)
		}
	})
}

// playGarbled keeps to one kind of message, or the commonest would end every run.
func playGarbled(seed, draw uint64) (violation string) {
	w, rng := newTrial(seed, nil), rand.New(rand.NewPCG(draw, 0))
	kind, rarity, calls := rng.IntN(6), 1+rng.IntN(8), 0
	w.tamper = func(message any) {
		if calls++; calls > 20_000 {
			w.violate("the run has gone on long enough")
		}
		if rng.IntN(rarity) > 0 {
			return
		}
		switch m := message.(type) {
		case *order.Orders:
			if kind == 0 || kind == 1 && len(m.Feeds)+len(m.Layouts) > 0 {
				mishear(m, rng)
			}
		case *order.Update:
			if r := m.Report; kind == 2 && r == nil || kind == 3 && r != nil || kind == 4 && r != nil && r.Recalled != nil {
				mishear(m, rng)
			}
		case *lead.News:
			if kind == 5 {
				mishear(m, rng)
			}
		}
	}
	return w.play(w.chaos)
}
