package codec

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

type (
	short struct {
		_    struct{} `cbor:",toarray"`
		Name string
	}
	long struct {
		_    struct{} `cbor:",toarray"`
		Name string
		More []int
	}
	mapped struct {
		_    struct{} `was:"array"`
		Name string   `cbor:"1,keyasint"`
		More []int    `cbor:"2,keyasint,omitempty"`
	}
	embedded struct {
		At time.Time `cbor:"At"`
	}
	// A holder has its T in each of the places that a struct can be.
	holder[T comparable] struct {
		embedded
		One  T              `cbor:"1,keyasint"`
		Some []*T           `cbor:"Some"`
		By   map[string][]T `cbor:"By"`
	}
)

func roundTrip[To any](t *testing.T, from any) (to To, unknown string) {
	t.Helper()
	data := must(Canonical.Marshal(from))
	if err := Canonical.Unmarshal(data, &to); err != nil {
		t.Fatalf("read a %T as a %T: %v", from, to, err)
	}
	return to, must(Canonical.Unknown(data, reflect.TypeFor[To]()))
}

func holding[T any](v T) holder[*T] {
	p := &v
	return holder[*T]{embedded{time.Unix(5, 6).UTC()}, p, []**T{nil, &p}, map[string][]*T{"\xff": {p}}}
}

func TestAnArrayCanGrowOrBecomeAMap(t *testing.T) {
	if got, unknown := roundTrip[holder[*long]](t, holding(short{Name: "a"})); !reflect.DeepEqual(got, holding(long{Name: "a"})) || unknown != "" {
		t.Errorf("a newer reader got %+v, and did not know %q", got, unknown)
	}
	newer := holding(long{Name: "a", More: []int{1}})
	if got, unknown := roundTrip[holder[*short]](t, newer); !reflect.DeepEqual(got, holding(short{Name: "a"})) || unknown != `field "2" of codec.short` {
		t.Errorf("an older reader got %+v, and did not know %q", got, unknown)
	}
	if got, unknown := roundTrip[holder[*mapped]](t, newer); !reflect.DeepEqual(got, holding(mapped{Name: "a", More: []int{1}})) || unknown != "" {
		t.Errorf("a reader of maps got %+v, and did not know %q", got, unknown)
	}
}

func TestOnlyAFormerArrayIsReadFromOne(t *testing.T) {
	if err := Canonical.Unmarshal(must(Canonical.Marshal(short{Name: "a"})), new(embedded)); err == nil {
		t.Error("an array was read as a struct that has always been a map")
	}
	if err := Canonical.Unmarshal(must(Canonical.Marshal([]int{1, 2})), new(short)); err == nil {
		t.Error("a number was read as a name")
	}
}

func TestAnUnknownKeyIsFoundAtAnyDepthUnlessItIsRetired(t *testing.T) {
	type before struct {
		Name  string `cbor:"Name"`
		Lacks int    `cbor:"Lacks,omitempty"`
		Old   int    `cbor:"17,keyasint,omitempty"`
	}
	type unaware struct {
		Name string `cbor:"Name"`
	}
	type after struct {
		_       struct{} `retired:"Lacks,17"`
		Renamed string   `cbor:"Name"`
	}
	deep := holder[before]{By: map[string][]before{"k": {{Name: "a"}, {Name: "b", Old: 1}}}, Some: []*before{{Lacks: 2}}}
	if _, unknown := roundTrip[holder[unaware]](t, deep); unknown != `field "17" of codec.unaware` {
		t.Errorf("the unknown field is %q", unknown)
	}
	if got, unknown := roundTrip[holder[after]](t, deep); unknown != "" || got.By["k"][1].Renamed != "b" {
		t.Errorf("got %+v, and did not know %q", got, unknown)
	}
}

func TestANewerVersionIsRefusedByName(t *testing.T) {
	var got struct{ Name string }
	if err := Canonical.UnmarshalStored("a list", 1, must(Canonical.Marshal(map[any]any{"Name": "a"})), &got); err != nil || got.Name != "a" {
		t.Errorf("a value with no version gave %+v, %v", got, err)
	}
	err := Canonical.UnmarshalStored("a list", 1, must(Canonical.Marshal(map[any]any{"Name": 1, 0: 2, 1: 0})), &got)
	if !errors.Is(err, ErrNewer) || !strings.Contains(err.Error(), "a list is in format 2") {
		t.Errorf("a value of version 2 gave %v", err)
	}
}

func FuzzAnyBytesAreReadOrRefused(f *testing.F) {
	f.Add(must(Canonical.Marshal(holding(long{Name: "a", More: []int{1}}))))
	f.Add(must(Canonical.Marshal(holding(mapped{Name: "a"}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = Canonical.UnmarshalStored("it", 1, data, new(holder[*short]))
		if _, err := Canonical.Unknown(data, reflect.TypeFor[holder[*mapped]]()); err == nil {
			if err := Canonical.decoding.Wellformed(fit(data, reflect.TypeFor[holder[*mapped]]()).out); err != nil {
				t.Errorf("%x was made malformed: %v", data, err)
			}
		}
	})
}
