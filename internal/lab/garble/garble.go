// Package garble changes the fields of a message, for fuzzers. Changing its bytes
// mostly breaks the encoding, and seldom reaches what reads the fields.
package garble

import (
	"math"
	"math/rand/v2"
	"reflect"
)

// Fields changes one or two of the fields that a pointer leads to. A draw of 0 changes none.
func Fields(message any, draw uint64) {
	rng := rand.New(rand.NewPCG(draw, 0))
	for range min(draw, 1+rng.Uint64N(2)) {
		spoil(reflect.ValueOf(message).Elem(), rng)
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
			for _, field := range v.Fields() {
				walk(field)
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
