package tabledb

// A JobID is derived from the user and the request id, so a repeated submission
// finds its own record and no counter is needed.
type JobID string

// A Pin fixes one table's input.
type Pin struct {
	_       struct{} `was:"array"`
	Table   string   `cbor:"1,keyasint"`
	Version int64    `cbor:"2,keyasint"`
	Reading *Reading `cbor:"3,keyasint"` // if the table is a job's output
}
