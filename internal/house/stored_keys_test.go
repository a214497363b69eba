package house

import (
	"flag"
	"fmt"
	"go/types"
	"maps"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var updateKeys = flag.Bool("update-keys", false, "add new and retired keys to "+storedKeysFile)

const (
	storedKeysFile = "testdata/stored_keys.txt"
	retired        = "retired"
	// formKey is the line of a struct that says whether it is a map or an array.
	formKey = "(form)"
)

// A keyListing gives the type of each stored key, by "STRUCT KEY".
type keyListing map[string]string

// Each key of each stored struct must be explicit, and must keep its meaning for good (docs/formats.md).
func TestStoredKeysKeepTheirMeaning(t *testing.T) {
	l := lister{keys: keyListing{}}
	for _, stored := range storedTypes(t) {
		l.describe(stored)
	}
	text, err := os.ReadFile(storedKeysFile)
	if err != nil {
		t.Fatal(err)
	}
	recorded := keyListing{}
	for line := range strings.Lines(string(text)) {
		name, kind, _ := strings.Cut(strings.TrimSpace(line), ": ")
		recorded[name] = kind
	}
	if faults := append(l.faults, l.keys.breaks(recorded)...); len(faults) > 0 {
		t.Fatalf("see docs/formats.md for how to change a stored struct:\n%s", strings.Join(faults, "\n"))
	}
	if *updateKeys {
		err = os.WriteFile(storedKeysFile, []byte(l.keys.String()), 0o644)
	} else if !maps.Equal(l.keys, recorded) {
		err = fmt.Errorf("keys were added or retired; record them with `go test ./internal/house -run StoredKeys -update-keys`")
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (keys keyListing) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		fmt.Fprintf(&text, "%s: %s\n", name, keys[name])
	}
	return text.String()
}

// breaks lists the changes that would misread what was stored under the recorded keys.
func (keys keyListing) breaks(recorded keyListing) (faults []string) {
	for _, name := range slices.Sorted(maps.Keys(recorded)) {
		owner, key, _ := strings.Cut(name, " ")
		switch was, is := recorded[name], keys[name]; {
		case was == is || is == retired || was == "array" && is == "map, was array":
		case keys[owner+" "+formKey] == "":
			if key == formKey {
				faults = append(faults, fmt.Sprintf("%s has gone: rename it in %s, or delete its lines if nothing stores it", owner, storedKeysFile))
			}
		case is == "":
			faults = append(faults, fmt.Sprintf("%s was removed: declare it with _ struct{} `retired:%q`", name, key))
		case was == retired:
			faults = append(faults, name+" is retired, and may not be used again")
		default:
			faults = append(faults, fmt.Sprintf("%s was %s and is %s: retire the key, and use a new one", name, was, is))
		}
	}
	return faults
}

// A lister collects the keys of the structs that it meets.
type lister struct {
	keys   keyListing
	faults []string
}

// describe names a type by what CBOR sees of it.
func (l *lister) describe(t types.Type) string {
	name := types.TypeString(types.Unalias(t), (*types.Package).Name)
	switch t := t.Underlying().(type) {
	case *types.Pointer:
		return "*" + l.describe(t.Elem())
	case *types.Slice:
		return "[]" + l.describe(t.Elem())
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), l.describe(t.Elem()))
	case *types.Map:
		return fmt.Sprintf("map[%s]%s", l.describe(t.Key()), l.describe(t.Elem()))
	case *types.Basic:
		if t.Kind() == types.Invalid {
			return "foreign" // such as a message of the API, whose keys are those of its .proto file
		}
		return types.Typ[t.Kind()].Name()
	case *types.Struct:
		if name != "time.Time" && name != "kv.ToRewrite" && t.NumFields() > 0 && l.keys[name+" "+formKey] == "" {
			l.keys[name+" "+formKey] = formOf(t)
			l.fields(name, t)
		}
	}
	return name
}

func formOf(s *types.Struct) string {
	for i := range s.NumFields() {
		if tag := reflect.StructTag(s.Tag(i)); strings.Contains(tag.Get("cbor"), ",toarray") {
			return "array"
		} else if tag.Get("was") == "array" {
			return "map, was array"
		}
	}
	return "map"
}

// fields lists a struct's keys as the owner's. CBOR does the same with a struct that is embedded.
func (l *lister) fields(owner string, s *types.Struct) {
	position := 0
	for i := range s.NumFields() {
		field, tags := s.Field(i), reflect.StructTag(s.Tag(i))
		key, options, _ := strings.Cut(tags.Get("cbor"), ",")
		inner, isStruct := field.Type().Underlying().(*types.Struct)
		_, notNumber := strconv.Atoi(key)
		switch isArray := formOf(s) == "array"; {
		case tags.Get(retired) != "":
			if isArray {
				l.faults = append(l.faults, owner+" is an array: make it a map before you retire a key")
			}
			for key := range strings.SplitSeq(tags.Get(retired), ",") {
				l.add(owner, key, retired)
			}
		case key == "" && field.Embedded() && isStruct && !isArray:
			l.fields(owner, inner)
		case key == "-" || !field.Exported():
		case key == "" || (notNumber == nil) != strings.Contains(options, "keyasint"):
			l.faults = append(l.faults, fmt.Sprintf("%v: give %s a key, such as `cbor:\"1,keyasint\"`", files.Position(field.Pos()), field.Name()))
		default:
			if position++; isArray && key != strconv.Itoa(position) {
				l.faults = append(l.faults, fmt.Sprintf("%s is an array, and its key %s has moved to position %d", owner, key, position))
			}
			l.add(owner, key, l.describe(field.Type()))
		}
	}
}

func (l *lister) add(owner, key, kind string) {
	if _, used := l.keys[owner+" "+key]; used {
		l.faults = append(l.faults, fmt.Sprintf("%s uses the key %s twice", owner, key))
	}
	l.keys[owner+" "+key] = kind
}
