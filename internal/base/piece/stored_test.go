package piece

import "testing"

// The ledger has ids that are hashes of these structs' JSON. If one changed, every attached Iceberg or Delta file would look new.
// So a new field must be `json:",omitzero"`, and none may change its name or its place.
func TestTheIDsOfStoredSchemasAndDeletesDoNotChange(t *testing.T) {
	fields := []Field{{Name: "a", Type: "STRUCT", ID: 1, Stored: []string{"b"}, Fields: []Field{{Name: "c"}}}}
	deletes := []Deletes{{Name: "n", Version: "v", Path: "p", Offset: 1, Inline: []byte{2}, Rows: 3}, {}}
	if got, want := Name(fields, deletes).String(), "464105b8"; got != want {
		t.Errorf("the id is %s, and 571efa79 made it %s", got, want)
	}
}
