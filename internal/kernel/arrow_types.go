package kernel

import (
	"bytes"
	"cmp"
	"context"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// ArrowFields gives, for each of some types, the field that SpoolArrow would give a column of it. The fields have no names.
func ArrowFields(ctx context.Context, p *Pool, types []string, zone string) ([]arrow.Field, error) {
	if len(types) == 0 {
		return nil, nil
	}
	encoded, err := arrowFields.Call(ctx, p, arrowTypes{types, zone})
	if err != nil {
		return nil, err
	}
	reader, err := ipc.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema().Fields(), nil
}

type arrowTypes struct {
	Types    []string
	TimeZone string
}

// typeSandbox belongs to a child, which answers one call at a time.
var typeSandbox *Sandbox

var arrowFields = Define("kernel.ArrowFields", func(db *Database, in arrowTypes) ([]byte, error) {
	if typeSandbox == nil {
		opened, err := db.NewSandbox()
		if err != nil {
			return nil, err
		}
		typeSandbox = opened
	}
	if err := typeSandbox.Exec("SET TimeZone = " + sqltext.Quote(cmp.Or(in.TimeZone, "UTC"))); err != nil {
		return nil, err
	}
	for i, typ := range in.Types {
		in.Types[i] = arrowType(typ)
	}
	types, err := typeSandbox.db.Types(in.Types)
	if err != nil {
		return nil, classified(err)
	}
	schema, err := duck.ArrowSchema(typeSandbox.db, make([]string, len(types)), types)
	if err != nil {
		return nil, classified(err)
	}
	var encoded bytes.Buffer
	err = ipc.NewWriter(&encoded, ipc.WithSchema(schema)).Close()
	return encoded.Bytes(), err
})
