package sim

import (
	"math"
	"math/rand/v2"
	"reflect"
	"regexp"
	"testing"

	"braid/internal/lead"
	"braid/internal/mesh"
	"braid/internal/order"
)

// garble changes a message at random, as it comes off the wire. What its Check
// refuses would break the stream, so only what passes is delivered.
func garble[M interface{ Check() error }](message *M, rng *rand.Rand) {
	var heard M
	wire, _ := mesh.Codec{}.Marshal(message)
	if (mesh.Codec{}).Unmarshal(wire, &heard) != nil {
		return
	}
	for range 1 + rng.IntN(2) {
		spoil(reflect.ValueOf(&heard).Elem(), rng)
	}
	if heard.Check() == nil {
		*message = heard
	}
}

// spoil changes one field, however deep. Long lists get no more than their turn.
func spoil(root reflect.Value, rng *rand.Rand) {
	var spots []reflect.Value
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		switch {
		case !v.CanSet():
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case v.Kind() == reflect.Pointer && !v.IsNil():
			spots = append(spots, v)
			walk(v.Elem())
		case v.Kind() == reflect.Slice && v.Len() > 0:
			spots = append(spots, v)
			walk(v.Index(rng.IntN(v.Len())))
		default:
			spots = append(spots, v)
		}
	}
	walk(root)
	spoilValue(spots[rng.IntN(len(spots))], rng)
}

func spoilValue(v reflect.Value, rng *rand.Rand) {
	odd := []int64{-1, 1, 2, 3, 7, 64, 1 << 20, 1 << 40, math.MaxInt64, math.MinInt64}[rng.IntN(10)]
	switch kind := v.Kind(); {
	case !v.IsZero() && rng.IntN(4) == 0:
		v.SetZero()
	case v.CanInt():
		v.SetInt(odd)
	case v.CanUint():
		v.SetUint(uint64(odd))
	case v.CanFloat():
		v.SetFloat([]float64{float64(odd), math.NaN(), math.Inf(1)}[rng.IntN(3)])
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.String:
		v.SetString([]string{"a", "b", "nowhere"}[rng.IntN(3)])
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Slice && v.Len() > 0 && odd < 3:
		v.Set(v.Slice(1, v.Len()))
	case kind == reflect.Slice && v.Len() > 0 && odd < 1<<20:
		v.Set(reflect.Append(v, v.Index(0)))
	case kind == reflect.Slice:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	case kind == reflect.Map:
		for _, key := range v.MapKeys() {
			entry := reflect.New(v.Type().Elem()).Elem()
			entry.Set(v.MapIndex(key))
			spoil(entry, rand.New(rand.NewPCG(uint64(odd), 0))) // the same in any order of keys
			v.SetMapIndex(key, entry)
		}
	default:
		v.SetZero()
	}
}

var panicker = regexp.MustCompile(`(?s)^at \S+ panic: .*?\npanic\(.*?\nbraid/internal/(sim|job|lead)\.`)

// FuzzPeers garbles the orders, reports, bulletins and news of whole runs. The
// jobs may then hang or go wrong, and the model may stumble, but no decider may panic.
func FuzzPeers(f *testing.F) {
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
	w, rng := newWorld(seed, nil), rand.New(rand.NewPCG(draw, 0))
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
				garble(m, rng)
			}
		case *order.Update:
			if r := m.Report; kind == 2 && r == nil || kind == 3 && r != nil || kind == 4 && r != nil && r.Recalled != nil {
				garble(m, rng)
			}
		case *lead.News:
			if kind == 5 {
				garble(m, rng)
			}
		}
	}
	return w.play(w.chaos).Violation
}
