package lake

import (
	"reflect"
	"strings"
	"testing"

	"braid/internal/source/origin"
)

func TestAnEmptyDeltaPartitionValueIsNull(t *testing.T) {
	for _, typ := range []string{`"string"`, `"long"`, `"date"`} {
		read := func(value string) File {
			log := strings.NewReplacer(`"format":`, `"partitionColumns": ["k"], "format":`, `"size":`, `"partitionValues": {"k": `+value+`}, "size":`).Replace(deltaCommit(typ))
			_, files, err := list(t, origin.Delta, map[string]string{firstCommit: log})
			file := must(files, err)[0]
			file.Name, file.readStats = "", nil // each log has its own folder, and functions cannot be compared
			return file
		}
		if empty, null := read(`""`), read("null"); !reflect.DeepEqual(empty, null) {
			t.Errorf("as %s, an empty value gives %+v, and NULL gives %+v", typ, empty, null)
		}
	}
}
